package crowd

// These tests measure lookups, and what one slow enclosure costs them. See journal/design/one-copy-lookups.md.
//
//	SHOAL_TESTS=full go test ./test/crowd -v -run LookupsOf -cycle -three-copies

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
)

var (
	threeCopies = flag.Bool("three-copies", false, "leave the feature one-copy off")
	lookupSpan  = flag.Duration("lookup-span", 200*time.Millisecond, "how long each storm of lookups lasts")
)

// A corpus is files that were made a while ago, in some directories.
type corpus struct {
	crowd
	dirs  []fs.Ino
	files []fs.Ino
}

func (c crowd) newCorpus(top fs.Ino) corpus {
	const dirs, filesEach = 50, 5
	all := corpus{crowd: c, files: make([]fs.Ino, filesEach*writers())}
	for i := range dirs {
		all.dirs = append(all.dirs, c.mkdir(top, fmt.Sprint("dir", i)))
	}
	c.everyWriter(func(rank int) (err error) {
		for n := rank; n < len(all.files) && err == nil; n += writers() {
			all.files[n], err = c.client(rank).create(all.dirs[n%dirs], fmt.Sprint(n), fs.Regular)
		}
		return err
	})
	time.Sleep(2 * time.Second)
	return all
}

func (c corpus) lookUp(rank, n int) error {
	return c.client(rank).request(0, 0, func(ctx context.Context, f *fs.FS) error {
		found, _, err := f.Lookup(ctx, fs.Caller{}, c.dirs[n%len(c.dirs)], fmt.Sprint(n))
		if err == nil && found.Ino != c.files[n] {
			return fmt.Errorf("the name %d leads to another file", n)
		}
		return err
	})
}

// warmUp has each front-end look every file up, or at least one in each leaf.
func (c corpus) warmUp() {
	clientsEach := writers() / len(c.all)
	c.everyWriter(func(rank int) (err error) {
		for n := rank / len(c.all); n < len(c.files) && err == nil; n += 3 * clientsEach {
			err = c.lookUp(rank, n)
		}
		return err
	})
}

// A lookupCost is that of each request in a storm.
type lookupCost struct {
	messages float64
	p99      time.Duration
}

// storm has all clients look up files at random, and change the times of a share of them instead.
func (c corpus) storm(what string, writeShare float64) (cost lookupCost, rate float64) {
	var mu sync.Mutex
	var times []time.Duration
	before, start := c.counters(), time.Now()
	inTime := 0
	c.everyWriter(func(rank int) (err error) {
		random := rand.New(rand.NewPCG(uint64(start.UnixNano()), uint64(rank)))
		for time.Since(start) < *lookupSpan && err == nil {
			began := time.Now()
			if n := random.IntN(len(c.files)); random.Float64() < writeShare {
				err = c.client(rank).touch(c.files[n])
			} else {
				err = c.lookUp(rank, n)
			}
			mu.Lock()
			times = append(times, time.Since(began))
			if time.Since(start) <= *lookupSpan {
				inTime++
			}
			mu.Unlock()
		}
		return err
	})
	slices.Sort(times)
	spent, n := c.counters().since(before), float64(len(times))
	percentile := func(p int) time.Duration { return times[(len(times)-1)*p/100].Round(100 * time.Microsecond) }
	cost, rate = lookupCost{spent[fabricMessages] / n, percentile(99)}, float64(inTime)/lookupSpan.Seconds()
	c.Logf("%s: %.0f a second, median %v, p99 %v; for each %.2f messages, %.2f Ops, %s",
		what, rate, percentile(50), cost.p99, cost.messages, spent[fabricOps]/n, spent.ofLookupsPer(len(times)))
	return cost, rate
}

// ofLookupsPer describes the reads of pages that each of so many operations took.
func (total counters) ofLookupsPer(operations int) string {
	each := func(name string) float64 { return total["shoal_"+name+"_total"] / float64(operations) }
	return fmt.Sprintf("%.2f reads, %.2f from one copy, %.3f hedges, %.3f sentinels, %.3f notes", each("cell_reads"), each("cell_one_copy_reads"),
		each("cluster_lookup_hedges"), each("cluster_sentinel_calls"), each("cell_notes"))
}

func TestLookupsOfACorpus(t *testing.T) {
	runFarApart(t, func(c crowd, top fs.Ino) {
		files := c.newCorpus(top)
		files.storm("cold lookups", 0)
		files.warmUp()
		warm, _ := files.storm("warm lookups", 0)
		files.storm("with 5% of writes, at first", 0.05)
		files.storm("with 5% of writes", 0.05)

		// The pages were placed near. Now other enclosures are far, as they soon are on real machines.
		others := slices.Clone(c.Enclosures())
		slices.Reverse(others)
		makeFar(others)
		files.storm("with 5% of writes, on far pages", 0.05)
		time.Sleep(time.Second)
		files.storm("warm lookups, of far pages", 0)
		makeFar(c.Enclosures())
		frozen := c.Enclosure(0)
		frozen.Freeze()
		thaw := time.AfterFunc(2**lookupSpan, frozen.Thaw)
		defer thaw.Stop()
		files.storm("beside a frozen enclosure", 0)
		if warm.messages > 1.5 && !*threeCopies {
			c.Error("a warm lookup takes over 1.5 messages")
		}
	})
}
