package stripe

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/pace"
)

// A countingIndex counts the bytes that are moved out of bulk segments.
type countingIndex struct {
	*frontEnd
	moved *atomic.Int64
	delay time.Duration // of each move
}

func (x countingIndex) Move(ctx context.Context, from Piece, to Ref) error {
	if from.Ref.Segment.tier() == bulk {
		x.moved.Add(int64(from.Ref.Length))
	}
	time.Sleep(x.delay)
	return x.frontEnd.Move(ctx, from, to)
}

// tendCounting starts f's upkeep, and returns the count of what it cleans.
func (f *frontEnd) tendCounting(delay time.Duration) *atomic.Int64 {
	index := countingIndex{f, new(atomic.Int64), delay}
	f.rig.upkeep.Go(func() { f.Tend(f.rig.ctx, index) })
	return index.moved
}

// createHalfFull writes files that take half of each of so many segments, as a checkpoint may leave those that it set aside.
func (f *frontEnd) createHalfFull(segments int) (files []uint64) {
	for range segments {
		files = append(files, f.createMany(3, 1000*kib)...)
		f.large.mu.Lock()
		f.large.retire(f.large.open[0])
		f.large.mu.Unlock()
	}
	return files
}

// takeAllBut makes half-full segments until only the given share of the capacity is free.
func (f *frontEnd) takeAllBut(freeShare float64) {
	for u := f.usage(); float64(u.Free) > freeShare*float64(u.Capacity); u = f.usage() {
		f.createHalfFull(1)
	}
}

// trickle has a client write now and then, until the test ends.
func (f *frontEnd) trickle() {
	f.create(smallWrite)
	f.rig.upkeep.Go(func() {
		for pace.Sleep(f.rig.ctx, writeLull/2) == nil {
			_, _ = f.tryCreate(smallWrite) // It fails when the test ends.
		}
	})
}

func TestCheckpointsThatAreSoonDeletedAreNotCopied(t *testing.T) {
	scenario(t, clustertest.Options{DriveSize: 128 * mib}, func(r *rig) {
		const rounds, kept, segmentsEach = 8, 3, 3
		f := r.join()
		cleaned := f.tendCounting(0)
		var checkpoints [][]uint64
		for round := range rounds {
			time.Sleep(25 * time.Second)
			checkpoints = append(checkpoints, f.createHalfFull(segmentsEach))
			if round >= kept {
				for _, file := range checkpoints[round-kept] {
					f.remove(file)
				}
			}
		}
		if cleaned.Load() > 0 {
			r.Errorf("%d MiB were copied among the checkpoints", cleaned.Load()/mib)
		}
		time.Sleep(2 * idleTime) // for the stock to settle
		// The last that was deleted has yet to have its grace.
		if taken := len(f.segments(bulk)); taken > (kept+1)*segmentsEach {
			r.Errorf("%d checkpoints of %d segments take %d", kept, segmentsEach, taken)
		}

		time.Sleep(writeLull + 2*bulkGrace)
		if taken := len(f.segments(bulk)); taken > divideUp(kept*segmentsEach, 2) {
			r.Errorf("after a lull, what filled half of %d segments takes %d", kept*segmentsEach, taken)
		}
		f.verifyAll()
	})
}

func TestCleaningStopsWhenClientsBeginToWrite(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		f.createHalfFull(10)
		time.Sleep(writeLull)
		cleaned := f.tendCounting(time.Second)
		for cleaned.Load() == 0 && r.ctx.Err() == nil {
			time.Sleep(100 * time.Millisecond)
		}
		f.trickle()
		time.Sleep(2 * time.Minute)
		if copied := cleaned.Load(); copied == 0 || copied > 6*mib {
			r.Errorf("%d MiB were copied, not the one segment's worth that had been begun", copied/mib)
		}
	})
}

func TestCleaningGoesOnAmongWriters(t *testing.T) {
	for name, c := range map[string]struct {
		freeShare float64
		after     time.Duration
	}{
		"that never pause":     {0.6, busyPatience + time.Minute},
		"when room runs short": {0.1, bulkGrace},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, small, func(r *rig) {
				f := r.join()
				f.takeAllBut(c.freeShare)
				before := len(f.segments(bulk))
				f.trickle()
				f.tending()
				time.Sleep(c.after)
				if after := len(f.segments(bulk)); after > before-3 {
					r.Errorf("what filled half of %d segments takes %d", before, after)
				}
				f.verifyAll()
			})
		})
	}
}

// avoid has every front-end steer round some enclosures, and no others.
func (c crowd) avoid(enclosures ...cluster.EnclosureID) {
	for _, f := range c {
		slow := make(slowDrives)
		for _, e := range enclosures {
			for _, d := range f.session.Map().DrivesOf(e) {
				slow[d] = true
			}
		}
		f.lag.current.Store(&slow)
		f.steerAll()
	}
}

func TestFewSegmentsAreGivenUpWhileRoomIsShort(t *testing.T) {
	scenario(t, small, func(r *rig) {
		f := r.join()
		f.takeAllBut(0.1)
		givesUp := func(e cluster.EnclosureID) bool {
			before := f.segmentOf(f.create(smallWrite))
			crowd{f}.avoid(e)
			return f.segmentOf(f.create(smallWrite)).id != before.id
		}
		if !givesUp(0) {
			r.Error("the first slow enclosure was not steered round")
		}
		if givesUp(1) {
			r.Error("a second segment was given up at once")
		}
		kept := f.segmentOf(f.create(smallWrite))
		time.Sleep(giveUpPause + time.Second)
		if f.segmentOf(f.create(smallWrite)).id == kept.id {
			r.Error("the second slow enclosure was never steered round")
		}
	})
}

// Each enclosure in turn is avoided, and every front-end then closes a segment that is nearly empty.
func TestEnclosuresThatComeAndGoDoNotFillACluster(t *testing.T) {
	skipIfShort(t)
	o := clustertest.Options{Enclosures: 8, Drives: 1, DriveSize: 96 * mib, BufferSize: 6 * mib}
	scenario(t, o, func(r *rig) {
		const spell, fileSize = 300 * time.Millisecond, 256 * kib
		for _, e := range r.Enclosures() {
			e.SetSpeed(2 * usualSpeed)
		}
		c := r.joinCrowd(6)
		r.upkeep.Go(func() {
			for turn := 0; pace.Sleep(r.ctx, spell) == nil; turn++ {
				c.avoid(cluster.EnclosureID(turn % o.Enclosures))
				_ = pace.Sleep(r.ctx, spell) // The loop watches ctx.
				c.avoid()
			}
		})
		filesEach := int(c[0].usage().Capacity) / 3 / len(c) / fileSize
		c.together(func(_ int, f *frontEnd) error {
			for range filesEach {
				if _, err := f.tryCreate(fileSize); err != nil {
					return err
				}
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		c[0].verifyAll()
	})
}
