package stripe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/test/openbug"
	"shoal/test/testtier"
)

func TestEverySizeReadsBackThroughAnotherFrontEnd(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join(), r.join()
		random := rand.New(rand.NewPCG(1, 1))
		for _, size := range []int{1, 507, 508, 509, 4092, smallWrite - 1, smallWrite, 6 * 4092 * 7, mib, MaxWrite, MaxWrite} {
			file := a.create(size)
			for _, p := range r.model.pieces(file) {
				if want := size < smallWrite; (p.Ref.Segment.tier() == buffer) != want {
					r.Errorf("a write of %d bytes went to the %v tier", size, p.Ref.Segment.tier())
				}
				skip := random.Uint32N(p.Ref.Length)
				got := make([]byte, random.Uint32N(p.Ref.Length-skip+1))
				r.must(b.Read(r.ctx, p.Ref.Slice(skip, uint32(len(got))), got))
				if !bytes.HasPrefix(r.model.content(file)[p.Offset+int64(skip):], got) {
					r.Errorf("%d bytes at %d of %+v are wrong", len(got), skip, p)
				}
				r.must(b.CheckPiece(r.ctx, p))
			}
		}
		b.verifyAll()
		r.must(b.sound())
	})
}

func TestSegmentsAreAsWideAsTheHardware(t *testing.T) {
	for _, c := range []struct{ enclosures, drives, width, enclosuresUsed int }{
		{3, 3, 6, 3}, {4, 3, 8, 4}, {7, 1, 7, 7}, {13, 2, 24, 13}, {24, 2, 24, 24},
	} {
		t.Run(fmt.Sprintf("%dx%d", c.enclosures, c.drives), func(t *testing.T) {
			scenario(t, clustertest.Options{Enclosures: c.enclosures, Drives: c.drives}, func(r *rig) {
				f := r.join()
				shape := func(seg *segment) [2]int {
					used := make(map[cluster.EnclosureID]bool)
					for _, st := range seg.strips {
						used[f.session.Map().Drives[st.drive].Enclosure] = true
					}
					return [2]int{len(seg.strips), len(used)}
				}
				if got := shape(f.segmentOf(f.create(mib))); got != [2]int{c.width, c.enclosuresUsed} {
					r.Errorf("strips and enclosures of a bulk segment: %v", got)
				}
				if got := shape(f.segmentOf(f.create(kib))); got != [2]int{3, 3} {
					r.Errorf("strips and enclosures of a buffer segment: %v", got)
				}
				r.must(f.sound())
			})
		})
	}
}

func TestFabricBytesStayNearTheMinimum(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		const count, size = 200, 150_000
		f := r.join()
		start := f.host.Stats()
		f.createMany(count, size)
		written := f.host.Stats()
		f.verifyAll()
		read := f.host.Stats()
		if ratio := float64(written.BytesWritten-start.BytesWritten) / (count * size); ratio > 1.05*8/6 {
			r.Errorf("wrote %.3f bytes for each of the client's", ratio)
		}
		if ratio := float64(read.BytesRead-written.BytesRead) / (count * size); ratio > 1.05 {
			r.Errorf("read %.3f bytes for each of the client's", ratio)
		}
	})
}

func TestManySmallWritesShareAStripe(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		r.must(parallel.Each(make([]int, 2000), 2000, func(int) error {
			_, err := f.tryCreate(100)
			return err
		}))
		stripes := make(map[Ref]bool)
		for _, file := range r.model.files() {
			p := r.model.pieces(file)[0]
			stripes[Ref{Segment: p.Ref.Segment, Row: p.Ref.Row}] = true
		}
		if len(stripes) > 200 {
			r.Errorf("2000 concurrent writes took %d stripes", len(stripes))
		}
		for _, file := range r.model.files()[:50] {
			r.must(f.CheckPiece(r.ctx, r.model.pieces(file * 40)[0]))
		}
		f.verifyAll()
	})
}

func TestAWriteGoesAgainWhenItsDriveFails(t *testing.T) {
	for name, fail := range map[string]func(*frontEnd, cluster.DriveID){
		"lost":    func(f *frontEnd, d cluster.DriveID) { f.drive(d).Lose() },
		"emptied": func(f *frontEnd, d cluster.DriveID) { f.drive(d).Empty() },
		"killed":  func(f *frontEnd, d cluster.DriveID) { f.enclosureOf(d).Kill() },
		"frozen":  func(f *frontEnd, d cluster.DriveID) { f.enclosureOf(d).Freeze() },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				f := r.join()
				earlier := f.create(100 * kib)
				fail(f, f.segmentOf(earlier).strips[7].drive)
				began := time.Now()
				f.create(100 * kib)
				if took := time.Since(began); took > 3*time.Second {
					r.Errorf("the write took %v", took)
				}
				f.verifyAll()
				// The second file may be in the first's segment, if its stripe skips the drive.
				f.remove(earlier)
				if problems := f.problems(); problems != nil {
					r.Errorf("acked without every strip: %v", problems)
				}
			})
		})
	}
}

func TestANewEpochDoesNotCostASegment(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join(), r.join()
		first := a.create(100 * kib)
		paused := a.host.PauseBefore(bulkWrite)
		second := start(func() uint64 { return a.create(100 * kib) })
		<-paused
		r.join()
		_, err := b.session.Refresh(r.ctx)
		r.must(err)
		_, err = b.session.Seal(r.ctx)
		r.must(err)
		a.host.Resume()
		if a.segmentOf(<-second).id != a.segmentOf(first).id {
			r.Error("the stripe was not sent again to the same segment")
		}
		r.must(a.sound())
	})
}

func TestACancelledWriteKeepsNothing(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		for i := range 40 {
			ctx, cancel := context.WithTimeout(r.ctx, time.Duration(i)*50*time.Microsecond)
			data := make([]byte, 300*kib)
			if w, err := f.Write(ctx, 1, 0, data); err == nil {
				w.Done()
			}
			clear(data) // a race, if the store were still reading
			cancel()
		}
		r.within(2*time.Minute, f.vacant)
	})
}

func TestSmallWritesPassAFullBuffer(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		f := r.join() // nobody flushes
		files := f.createMany(300, 40*kib)
		if f.segmentOf(files[len(files)-1]).tier() != bulk {
			r.Error("the buffer never filled")
		}
		f.verifyAll()
		r.must(f.sound())
	})
}

// With nobody flushing, the buffer fills and then the flash.
func TestSmallWritesAreSlowedAndAtLastRefused(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		const size, writers = 40 * kib, 16
		f := r.join()
		u, err := f.Usage(r.ctx)
		r.must(err)
		var stored, passed atomic.Int64
		r.must(parallel.Each(make([]struct{}, writers), writers, func(struct{}) error {
			for stored.Add(size) <= u.Capacity+u.BufferCapacity {
				began := time.Now()
				file, err := f.tryCreate(size)
				took := time.Since(began)
				switch {
				case errors.Is(err, ErrFull) && took < maxFullPatience:
					return nil
				case err != nil || took > time.Second:
					return fmt.Errorf("a write ended with %v after %v", err, took)
				case r.model.pieces(file)[0].Ref.Segment.tier() == bulk:
					if passed.Add(size); took < overflowDelay {
						return fmt.Errorf("a write passed the buffer in %v", took)
					}
				}
			}
			return errors.New("more was acked than there is room for")
		}))
		r.Logf("%d MiB passed the buffer, into a capacity of %d MiB", passed.Load()/mib, u.Capacity/mib)
		if passed.Load() < u.Capacity/2 {
			r.Error("writes were refused while there was room")
		}

		files := r.model.files()
		seg := f.segmentOf(files[slices.IndexFunc(files, func(file uint64) bool { return f.segmentOf(file).tier() == bulk })])
		r.must(f.sound())
		lost := []*sim.Drive{f.drive(seg.strips[0].drive), f.drive(seg.strips[1].drive)}
		for _, d := range lost {
			d.Lose()
		}
		letMapSettle()
		f.verifyAll()
		for _, d := range lost {
			d.Recover()
		}

		f.tending()
		for _, file := range files {
			f.remove(file)
		}
		r.within(time.Minute, func() error { _, err := f.tryCreate(size); return err })
	})
}

// fill writes until it is refused.
func (f *frontEnd) fill() (files []uint64) {
	for {
		file, err := f.tryCreate(mib)
		if errors.Is(err, ErrFull) {
			return files
		}
		f.rig.must(err)
		files = append(files, file)
	}
}

func TestAFullClusterRefusesAndRecovers(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		a, b := r.join().tending(), r.join().tending()
		u, err := a.Usage(r.ctx)
		r.must(err)
		files := a.fill()
		if stored := int64(len(files)) * mib; stored < u.Capacity*9/10 || stored > u.Capacity {
			r.Errorf("stored %d bytes in a capacity of %d", stored, u.Capacity)
		}
		for _, size := range []int{mib, 10 * kib} {
			began := time.Now()
			for err = nil; err == nil; {
				_, err = a.tryCreate(size)
			}
			if took := time.Since(began); !errors.Is(err, ErrFull) || took > time.Second {
				r.Errorf("a cluster known to be full answered %v after %v", err, took)
			}
		}

		// No segment is left wholly dead, so only cleaning can help.
		for i := 0; i < len(files); i += 2 {
			a.remove(files[i])
		}
		a.createMany(len(files)/5, mib)
		b.verifyAll()
	})
}

// Overwrites elsewhere make it seem that space is on its way back, though none comes.
// A client that never waits as long as maxFullPatience must still get its answer.
func TestAWriterThatKeepsTryingIsToldThatTheClusterIsFull(t *testing.T) {
	testtier.Heavy(t)
	for name, frontEnds := range map[string]int{"at one front-end": 1, "at three in turn": 3} {
		t.Run(name, func(t *testing.T) {
			scenario(t, tiny, func(r *rig) {
				const clientPatience = 15 * time.Second
				var fronts []*frontEnd
				for range frontEnds {
					fronts = append(fronts, r.join().tending())
				}
				for _, f := range fronts {
					f.fill()
				}
				time.Sleep(5 * time.Minute) // the refusals are forgotten

				overwriting, stop := context.WithCancel(r.ctx)
				defer stop()
				go func() {
					for pace.Sleep(overwriting, time.Second) == nil {
						fronts[0].alarms.progress()
					}
				}()
				for try := 0; try < 5; try++ {
					ctx, giveUp := context.WithTimeout(r.ctx, clientPatience)
					file := r.lastFile.Add(1)
					err := fronts[try%frontEnds].writeAt(ctx, file, 0, noise(file, mib))
					giveUp()
					if errors.Is(err, ErrFull) {
						return
					}
					if !errors.Is(err, context.DeadlineExceeded) {
						r.Fatalf("a write to a full cluster ended with %v", err)
					}
					time.Sleep(100 * time.Millisecond)
				}
				r.Error("five tries got no answer")
			})
		})
	}
}

func TestACrowdBehindAGateIsToldInTimeThatTheClusterIsFull(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		f := r.join().tending()
		f.fill()
		deleting, stop := context.WithCancel(r.ctx)
		defer stop()
		go func() {
			for pace.Sleep(deleting, 200*time.Millisecond) == nil {
				f.alarms.progress()
			}
		}()
		time.Sleep(time.Second)
		began := time.Now()
		r.must(parallel.Each(make([]struct{}, 60), 4, func(struct{}) error {
			if _, err := f.tryCreate(mib); !errors.Is(err, ErrFull) {
				return err
			}
			return nil
		}))
		if took := time.Since(began); took > maxFullPatience+2*time.Second {
			r.Errorf("the last writer had its answer after %v", took)
		}
	})
}

func TestWritingManyTimesTheCapacityNeverFails(t *testing.T) {
	scenario(t, tiny, func(r *rig) {
		times := int64(3)
		if *seeds > defaultSeeds {
			times = 10
		}
		fronts := []*frontEnd{r.join().tending(), r.join().tending(), r.join().tending()}
		u, err := fronts[0].Usage(r.ctx)
		r.must(err)
		writers := slices.Repeat(fronts, 4)
		r.must(parallel.Each(writers, len(writers), func(f *frontEnd) error {
			var kept []uint64
			for range times * u.Capacity / mib / int64(len(writers)) {
				file, err := f.tryCreate(mib)
				if err != nil {
					return err
				}
				if kept = append(kept, file); len(kept) > int(u.Capacity/2/mib)/len(writers) {
					f.remove(kept[0])
					kept = kept[1:]
				}
			}
			return nil
		}))
		fronts[0].verifyAll()
		for _, file := range r.model.files() {
			fronts[1].remove(file)
		}
		r.within(time.Minute, fronts[2].vacant)
	})
}

// fillHosts leaves no room for data beyond what the drives have written.
func (f *frontEnd) fillHosts() {
	m := f.session.Map()
	for d := range m.Drives {
		// As under a real enclosure, the Fast space is already allocated.
		drive := f.drive(cluster.DriveID(d))
		for slab := range uint8(cluster.SlabsPerDrive) {
			at := m.Layout.SlabOffset(slab)
			drive.Poke(fabric.Fast, at, drive.Peek(fabric.Fast, at, 512*kib))
		}
		drive.SetFull(true)
	}
}

func TestScatteredDeletesBringWritingBackOnFullHosts(t *testing.T) {
	openbug.OnRequest(t, "ROOM1", "data space is full")
	scenario(t, tiny, func(r *rig) {
		f := r.join().tending()
		var files []uint64
		for range 200 {
			files = append(files, f.create(100*kib))
		}
		r.letClose()
		f.fillHosts()
		f.fill()
		for i, file := range files {
			if i%3 != 0 {
				f.remove(file)
			}
		}
		r.within(3*time.Minute, func() error { _, err := f.tryCreate(mib); return err })
	})
}

func TestAFullHostRefusesAndRecovers(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join().tending(), r.join().tending()
		files := a.createMany(40, mib)
		r.letClose()
		a.fillHosts()
		if more := b.fill(); len(more) > 6 {
			r.Errorf("wrote %d MiB to full disks", len(more))
		}
		b.verifyAll()
		for _, file := range files {
			b.remove(file)
		}
		b.createMany(12, mib)
		a.verifyAll()
	})
}

func bulkWrite(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk && len(op.Patches) > 0 }

// start runs f in the background.
func start[T any](f func() T) <-chan T {
	result := make(chan T, 1)
	go func() { result <- f() }()
	return result
}

func TestABusySessionUsesTheBufferAgainAsSoonAsThereIsRoom(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		f.create(mib)
		f.alarms.hearStarving(buffer)
		time.Sleep(idleTime + idleTime/2) // It gives up its stock.
		f.create(kib)
		time.Sleep(100 * time.Millisecond)
		if f.segmentOf(f.create(kib)).tier() != buffer {
			r.Error("a small write passed an empty buffer")
		}
	})
}
