package crowd

// These tests have one client for each front-end write its own 4 KiB of one small file. See journal/design/hot-pages.md.
//
//	SHOAL_TESTS=full go test ./test/crowd -v -run AHotFile -cycle -frontends 160 -enclosures 4 -restarts 3 -span 1s

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs"
	"shoal/test/stack"
)

var restarts = flag.Int("restarts", 8, "how many enclosures restart beside a hot file, one after each -span")

// writeHotFile spreads the clients over so many front-ends until ctx ends. It logs what that cost.
func (c crowd) writeHotFile(ctx context.Context, file fs.Ino, through int) {
	var mu sync.Mutex
	var times []time.Duration
	var clients errgroup.Group
	before, start := c.counters(), time.Now()
	for rank := range c.all {
		clients.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				began := time.Now()
				err = c.client(rank%through).write(file, int64(rank*len(smallFile)), smallFile)
				mu.Lock()
				times = append(times, time.Since(began))
				mu.Unlock()
			}
			return err
		})
	}
	c.Must(clients.Wait())
	slices.Sort(times)
	spent, n := c.counters().since(before), len(times)
	rate, longest := float64(n)/time.Since(start).Seconds(), times[n-1]
	c.Logf("through %d front-ends: %.0f writes a second, median %v, longest %v; for each %.2f swaps, %.2f completions, %.2f reissues, %s",
		through, rate, times[n/2].Round(time.Millisecond), longest.Round(time.Millisecond), spent["shoal_cell_swaps_total"]/float64(n),
		spent["shoal_cell_completions_total"]/float64(n), spent["shoal_cell_reissues_total"]/float64(n), spent.per(n))
}

func runWithAHotFile(t *testing.T, test func(crowd, fs.Ino)) {
	if !*runCycle {
		t.Skip("needs -cycle")
	}
	// Each session holds segments open. With less room, the search for more is all that would be measured.
	o := options(t)
	o.DriveSize, o.BufferSize = 64<<30, 8<<30
	runExactlyOn(t, o, 2*time.Second, func(w *stack.World) {
		c := gather(w)
		file, err := c.client(0).create(fs.Root, "hot", fs.Regular)
		c.Must(err)
		for rank := range c.all {
			c.Must(c.client(rank).write(file, int64(rank*len(smallFile)), smallFile))
		}
		test(c, file)
	})
}

func TestAHotFile(t *testing.T) {
	runWithAHotFile(t, func(c crowd, file fs.Ino) {
		for _, through := range []int{8, len(c.all)} {
			ctx, stop := context.WithTimeout(c.Context(), *span)
			c.writeHotFile(ctx, file, through)
			stop()
		}
		c.mustBeClean()
	})
}

func TestAHotFileWhileEnclosuresRestartInTurn(t *testing.T) {
	runWithAHotFile(t, func(c crowd, file fs.Ino) {
		ctx, stop := context.WithCancel(c.Context())
		go func() {
			defer stop()
			for _, e := range c.Enclosures()[:min(*restarts, enclosures())] {
				time.Sleep(*span)
				e.Kill()
				time.Sleep(1500 * time.Millisecond)
				e.Restart()
				c.Logf("an enclosure has restarted, in epoch %d", c.all[0].Session.Map().Epoch)
			}
		}()
		c.writeHotFile(ctx, file, len(c.all))
	})
}
