package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/bench/relay"
	"shoal/internal/bench/table"
	"shoal/internal/pace"
)

// The least that any cluster must send for each operation of the main job.
var (
	// A MiB goes whole to one sink, with its share of the parity of the widest stripe, which is 22+2.
	bareWrite = []relay.Call{{Size: maxTransfer, Sinks: 1, Forward: maxTransfer * 24 / 22}}
	bareRead  = []relay.Call{{Reply: maxTransfer, Sinks: 1}}
	// A small file's name, and then its bytes, go to three sinks.
	bareFile = []relay.Call{{Sinks: 3}, {Size: smallFileSize, Sinks: 3, Forward: smallFileSize}}
)

// A bareRate is what the bare relay did in one measurement.
type bareRate struct {
	Operations, CorpusBytes float64 // a second
	Failure                 string
}

// A bareLoad is one machine's clients of the relays.
type bareLoad struct {
	*Train
	r                *run
	writers, readers []*relay.Link
}

// measureLimit runs the bare relay on all machines at once. Only the leader gets the limit.
// If the relays fail, it says so in the table, and the run goes on.
func (o *observer) measureLimit(ctx context.Context, l *Train) error {
	r, load := o.r, &bareLoad{Train: l, r: o.r}
	defer load.close()
	r.show("bare relay", nil)
	failure := load.dial(ctx, o.relays)

	var rates [3]bareRate
	for i, m := range []struct {
		calls    []relay.Call
		depth    int
		duration time.Duration
	}{
		{bareWrite, r.options.Depth, l.RelayTime},
		{bareRead, r.options.Depth, l.RelayTime},
		{bareFile, 1, l.RelayTime / 3},
	} {
		if err := r.team.barrier(ctx); err != nil {
			return err
		}
		// Queues fill and windows open during the first third, which is not counted.
		counted := stretch{time.Now().Add(m.duration / 3), time.Now().Add(m.duration)}
		if i == 0 {
			o.bareSave = counted
		}
		var own bareRate
		if failure == nil {
			own, failure = load.drive(ctx, m.calls, m.depth, counted)
		}
		if failure != nil {
			own.Failure = fmt.Sprintf("client %d: %v", r.team.index, failure)
		}
		parts, err := gather(ctx, r.team, own)
		if err != nil {
			return err
		}
		for _, part := range parts {
			rates[i].Operations += part.Operations
			rates[i].CorpusBytes += part.CorpusBytes
			rates[i].Failure = cmp.Or(rates[i].Failure, part.Failure)
		}
	}

	save, restore, files := rates[0], rates[1], rates[2]
	switch {
	case files.Failure != "": // A failure lasts to the last measurement.
		o.miss("the limit, since the bare relay failed for %s", files.Failure)
	case min(save.Operations, restore.Operations, files.Operations) == 0:
		o.miss("the limit, since --relay-time was too short for any call to end")
	default:
		o.table.Limit = &table.Limit{
			Relays: len(o.relays), Sinks: o.sinks,
			SaveMBPerSecond:    save.Operations * maxTransfer / 1e6,
			RestoreMBPerSecond: restore.Operations * maxTransfer / 1e6,
			FilesPerSecond:     files.Operations,
			CorpusMBPerSecond:  min(save.CorpusBytes, restore.CorpusBytes, files.CorpusBytes) / 1e6,
			Files:              l.Writers * (1 + l.SmallFiles),
		}
	}
	return nil
}

// dial gives each writer a connection. The readers share one to each relay.
func (b *bareLoad) dial(ctx context.Context, relays []string) error {
	team := b.r.team
	writers := team.share(b.Writers)
	links := make([]*relay.Link, writers+len(relays))
	b.writers, b.readers = links[:writers], links[writers:]
	first := team.index*(b.Writers/team.size) + min(team.index, b.Writers%team.size)
	return inFlight(ctx, len(links), dialDepth, func(ctx context.Context, i int) (err error) {
		links[i], err = relay.Dial(ctx, relays[(first+i)%len(relays)])
		return err
	})
}

func (b *bareLoad) close() {
	for _, links := range [][]*relay.Link{b.writers, b.readers} {
		for _, link := range links {
			if link != nil {
				link.Close()
			}
		}
	}
}

// drive has every writer repeat an operation beside the reads of the corpus, and counts those that end
// within a stretch of time. A writer with a slow relay does fewer, so the rate is that of all relays together.
func (b *bareLoad) drive(ctx context.Context, operation []relay.Call, depth int, counted stretch) (bareRate, error) {
	o := &b.r.options
	ctx, cancel := context.WithDeadline(ctx, counted.to.Add(o.Timeout+o.Patience))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var operations, corpusBytes atomic.Int64
	for _, link := range b.writers {
		for range depth {
			group.Go(func() error {
				for time.Now().Before(counted.to) {
					for _, call := range operation {
						if err := link.Call(ctx, call); err != nil {
							return err
						}
					}
					if counted.has(time.Now()) {
						operations.Add(1)
					}
				}
				return nil
			})
		}
	}
	if b.Readers > 0 {
		// Samples that are too large for one call take several.
		pieces := max(1, span{0, b.Corpus.FileSize}.pieces(maxTransfer))
		group.Go(func() error {
			return b.read(ctx, b.SampleRate*float64(pieces), b.Corpus.FileSize/int64(pieces), counted, &corpusBytes)
		})
		group.Go(func() error {
			return b.read(ctx, float64(b.StreamRate)/streamSegment, streamSegment, counted, &corpusBytes)
		})
	}
	err := group.Wait()
	return bareRate{Operations: float64(operations.Load()) / counted.seconds(), CorpusBytes: float64(corpusBytes.Load()) / counted.seconds()}, err
}

// read makes this machine's share of rate reads a second, each when it is due.
func (b *bareLoad) read(ctx context.Context, rate float64, size int64, counted stretch, bytes *atomic.Int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, b.r.team.share(b.Readers)))
	start, numbers := time.Now(), b.r.dealer()
	for turn := 0; rate > 0 && time.Now().Before(counted.to); turn++ {
		due := start.Add(time.Duration(float64(numbers()) / rate * float64(time.Second)))
		if due.After(counted.to) || pace.Sleep(ctx, time.Until(due)) != nil {
			break
		}
		group.Go(func() error {
			err := b.readers[turn%len(b.readers)].Call(ctx, relay.Call{Reply: uint32(size), Sinks: 1})
			if counted.has(time.Now()) {
				bytes.Add(size)
			}
			return err
		})
	}
	return group.Wait()
}

// A stretch is a time between two moments.
type stretch struct{ from, to time.Time }

func (s stretch) has(t time.Time) bool { return t.After(s.from) && t.Before(s.to) }
func (s stretch) seconds() float64     { return s.to.Sub(s.from).Seconds() }
