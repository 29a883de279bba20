package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
)

func TestFlushJoinsSmallWritesInFileOrder(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join().tending(), r.join().tending()
		// Until its first claim in the buffer is done, a front-end may put a small
		// write straight into a stripe, where no flush would move it.
		r.within(time.Second, func() error {
			if !a.small.isOpen.Load() {
				return errors.New("no buffer segment is open")
			}
			return nil
		})
		for i := range 50 {
			r.must(a.writeAt(r.ctx, 1, int64(i*37%50)*4*kib, noise(uint64(i), 4*kib)))
		}
		r.must(a.writeAt(r.ctx, 1, 1000, noise(99, 10*kib)))
		for _, p := range r.model.pieces(1) {
			if p.Ref.Segment.tier() != buffer {
				r.Fatalf("%+v has passed the buffer", p)
			}
		}
		r.within(15*time.Second, func() error {
			if left := b.segments(buffer); left != nil {
				return fmt.Errorf("%d buffer segments are left", len(left))
			}
			return nil
		})
		pieces := r.model.pieces(1)
		for _, p := range pieces {
			if !p.Ref.SameStripe(pieces[0].Ref) || int64(p.Ref.Offset-pieces[0].Ref.Offset) != p.Offset {
				r.Fatalf("%+v does not follow on from %+v", p, pieces[0])
			}
			r.must(b.CheckPiece(r.ctx, p))
		}
		b.verifyAll()
	})
}

func TestADeadFrontEndsSpaceComesBack(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		doomed, other := r.join().tending(), r.join().tending()
		doomed.create(kib)
		doomed.create(mib)
		paused := doomed.host.PauseAfter(bulkWrite)
		torn := start(func() error { _, err := doomed.tryCreate(mib); return err })
		<-paused
		doomed.host.Kill()
		<-torn
		time.Sleep(time.Minute)
		other.verifyAll()
		r.must(other.sound())

		// Nor does it depend on notes of what was deleted.
		for _, file := range r.model.files() {
			r.model.forget(file)
		}
		r.within(time.Minute, other.vacant)
	})
}

func TestATornStripeDoesNotHoldUpHealing(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		doomed, other := r.join(), r.join().tending()
		seg := doomed.segmentOf(doomed.create(100 * kib))
		w, err := doomed.Write(r.ctx, 99, 0, noise(1, 100*kib))
		r.must(err)
		for strip := range 5 {
			doomed.rot(seg, strip, int(w.Pieces[0].Ref.Row))
		}
		other.drive(seg.strips[0].drive).Empty()
		time.Sleep(20 * time.Second) // the stripe might yet be published
		doomed.host.Kill()
		r.within(time.Minute, other.sound)
		other.verifyAll()
	})
}

func TestARepeatedReleaseFreesNothing(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		ref := r.model.pieces(f.create(mib))[0].Ref
		f.Release(ref)
		f.Release(ref)
		time.Sleep(time.Minute)
		r.join().verifyAll()
	})
}

func TestCleaningCompactsAndThenRests(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		files := f.createMany(160, 256*kib)
		for i, file := range files {
			if i%5 > 0 {
				f.remove(file)
			}
		}
		time.Sleep(time.Minute)
		if segments := f.segments(bulk); len(segments) > 3 {
			r.Errorf("after a minute, 8 MiB are in %d segments of 6, not in two and the last", len(segments))
		}
		// The last segment was still open, and so takes one more round, with its grace.
		time.Sleep(bulkGrace + 10*time.Second)
		compact := f.segments(bulk)
		if len(compact) != 2 {
			r.Errorf("8 MiB are in %d segments of 6, not in two", len(compact))
		}
		time.Sleep(2 * time.Minute)
		if !slices.EqualFunc(compact, f.segments(bulk), (*segment).samePlaces) {
			r.Error("cleaning went on")
		}
		f.verifyAll()
	})
}

// A sluggishIndex makes each step of a copy take longer than an appender stays open when idle.
type sluggishIndex struct{ *frontEnd }

func (i sluggishIndex) Move(ctx context.Context, from Piece, to Ref) error {
	time.Sleep(2 * idleTime)
	return i.frontEnd.Move(ctx, from, to)
}

// Each segment is over half live, so they are copied one at a time.
func TestSlowCleaningFillsItsSegments(t *testing.T) {
	for name, othersStarve := range map[string]bool{"with room to spare": false, "while another session has no room": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				f := r.join()
				for i := range 5 * 24 {
					if file := f.create(250 * kib); i%5 < 2 {
						f.remove(file)
					}
				}
				r.letClose()
				before := len(f.segments(bulk))
				r.upkeep.Go(func() { f.Tend(r.ctx, sluggishIndex{f}) })
				r.upkeep.Go(func() {
					for othersStarve && pace.Sleep(r.ctx, reportTime) == nil {
						f.alarms.hearStarving(bulk)
					}
				})
				time.Sleep(5 * time.Minute)
				if after := len(f.segments(bulk)); after >= before {
					r.Errorf("two files in five were deleted from %d segments, and the rest take %d", before, after)
				}
				crowd{f}.expectRest()
				f.verifyAll()
			})
		})
	}
}

// A stuckIndex never answers.
type stuckIndex struct{ *frontEnd }

func (stuckIndex) Live(ctx context.Context, _ []Piece) ([]Piece, error) {
	<-ctx.Done()
	return nil, context.Cause(ctx)
}

func TestATaskThatMakesNoProgressIsGivenUp(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		id := f.segmentOf(f.create(mib)).id
		maintainer, began := f.newMaintainer(stuckIndex{f}), time.Now()
		done := maintainer.attempt(r.ctx, "scrub", func(ctx context.Context) error { return maintainer.scrub(ctx, id) }, id)
		if took := time.Since(began); done || took > maxStall+time.Second {
			r.Errorf("the task took %v, and succeeded: %v", took, done)
		}
	})
}

func TestRedundancyReturnsByItself(t *testing.T) {
	type fault func(d *sim.Drive, old sim.Snapshot)
	for name, c := range map[string]struct {
		fault
		limit time.Duration
	}{
		"emptied":     {func(d *sim.Drive, _ sim.Snapshot) { d.Empty() }, 5 * time.Second},
		"rolled back": {(*sim.Drive).RollBack, 5 * time.Second},
		"lost":        {func(d *sim.Drive, _ sim.Snapshot) { d.Lose() }, 5 * time.Second},
		"rotten":      {func(d *sim.Drive, _ sim.Snapshot) { d.Rot(fabric.Bulk, 200) }, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				a, b := r.join().tending(), r.join().tending()
				a.createMany(4, mib)
				var old []sim.Snapshot
				for d := range cluster.DriveID(12) {
					old = append(old, a.drive(d).Snapshot())
				}
				for _, pair := range [][]cluster.DriveID{{0, 3}, {6, 9}} {
					b.createMany(10, mib)
					a.createMany(20, 10*kib)
					for _, d := range pair {
						c.fault(a.drive(d), old[d])
					}
					r.within(c.limit, b.sound)
					a.verifyAll()
					letMapSettle()
				}
			})
		})
	}
}

// fillHost leaves a drive room only for metadata, as a real one's ballast does.
func (f *frontEnd) fillHost(d cluster.DriveID) {
	m, drive := f.session.Map(), f.drive(d)
	keep := func(at int64, length int) { drive.Poke(fabric.Fast, at, drive.Peek(fabric.Fast, at, length)) }
	keep(0, int(m.Layout.SlabOffset(cluster.SlabsPerDrive-1)+m.Layout.SlabSize))
	drive.SetFull(true)
}

// Each enclosure has three drives, of which a stripe takes two.
func TestARebuildGoesRoundAFullHost(t *testing.T) {
	for name, fault := range map[string]func(f *frontEnd){
		"the only drive that fits is on it": func(f *frontEnd) {
			f.fillHost(3)
			f.drive(4).Lose()
		},
		"a blank drive is on it": func(f *frontEnd) {
			f.drive(3).Empty()
			letMapSettle()
			f.fillHost(3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, tiny, func(r *rig) {
				f := r.join()
				f.createMany(30, mib)
				r.letClose()
				fault(f)
				letMapSettle()
				r.within(30*time.Second, f.tending().sound)
				f.verifyAll()
			})
		})
	}
}

func TestLosingAnEnclosureNarrowsTheStripes(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join().tending(), r.join().tending()
		file := a.createMany(20, mib)[0]
		r.letClose()
		before := a.segmentOf(file)
		r.Enclosure(1).Kill()
		time.Sleep(silenceLimit / 2)
		if h, _ := a.Health(r.ctx); h.Margin() != 0 || !a.segmentOf(file).samePlaces(before) {
			r.Errorf("a short silence was not waited out: %+v", h)
		}
		r.within(silenceLimit, b.sound)
		if width := len(a.segmentOf(file).strips); width != 6 {
			r.Errorf("on three enclosures, a segment has %d strips", width)
		}
		b.verifyAll()
	})
}

func TestDrainingEmptiesADrive(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		a, b := r.join().tending(), r.join().tending()
		drive := a.segmentOf(a.createMany(30, mib)[0]).strips[0].drive
		b.createMany(30, kib)
		_, err := b.session.Apply(r.ctx, cluster.Drain(drive))
		r.must(err)
		r.within(20*time.Second, func() error {
			if h, err := a.Health(r.ctx); err != nil || h.DriveBytes[drive] > 0 {
				return fmt.Errorf("health is %+v, %v", h, err)
			}
			return nil
		})
		r.must(a.sound())
	})
}

func TestStripsMoveOntoANewEnclosure(t *testing.T) {
	scenario(t, clustertest.Options{DriveSize: 64 * mib, BufferSize: 6 * mib}, func(r *rig) {
		f := r.join().tending()
		f.createMany(200, mib)
		r.letClose()
		_, err := f.session.Apply(r.ctx, cluster.AddEnclosure(r.AddEnclosure().Addresses()))
		r.must(err)
		time.Sleep(30 * time.Second)
		settled, err := f.Health(r.ctx)
		r.must(err)
		if least, most := slices.Min(settled.DriveBytes), slices.Max(settled.DriveBytes); least < most*2/3 {
			r.Errorf("the drives hold %v", settled.DriveBytes)
		}
		time.Sleep(8 * time.Second)
		if h, _ := f.Health(r.ctx); !slices.Equal(h.DriveBytes, settled.DriveBytes) {
			r.Error("strips are still moving")
		}
		r.must(f.sound())
	})
}

func TestTooManyLossesDestroyNothing(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		file := f.create(mib)
		r.letClose()
		seg := f.segmentOf(file)
		f.rot(seg, 2, 0)
		f.drive(seg.strips[0].drive).Lose()
		f.drive(seg.strips[1].drive).Lose()
		time.Sleep(20 * time.Second)
		if err := f.verify(r.ctx, file); !errors.Is(err, ErrDamaged) {
			r.Errorf("with three blocks of a row gone: %v", err)
		}
		if h, _ := f.Health(r.ctx); h.Damaged.Segments != 1 {
			r.Errorf("health is %+v", h)
		}

		// Had rebuilding given up on the lost strips, this would not help.
		f.drive(seg.strips[0].drive).Recover()
		r.within(20*time.Second, f.sound)
		f.verifyAll()
	})
}

func TestWhatSurvivesThreeLostDrivesIsProtectedAgain(t *testing.T) {
	for _, remedy := range []string{"the damaged files are deleted", "a drive comes back"} {
		t.Run(remedy, func(t *testing.T) {
			scenario(t, clustertest.Options{Enclosures: 5, Seed: 1}, func(r *rig) {
				f := r.join()
				files := f.createMany(120, smallWrite) // enough that the cleaner leaves their segment alone
				r.letClose()
				seg, m := f.segmentOf(files[0]), f.session.Map()
				// These three are in two enclosures, so that the metadata survives them.
				byEnclosure := slices.SortedFunc(slices.Values(seg.strips), func(a, b strip) int {
					return int(m.Drives[a.drive].Enclosure) - int(m.Drives[b.drive].Enclosure)
				})
				for _, st := range byEnclosure[:3] {
					f.drive(st.drive).Lose()
					letMapSettle()
				}
				f.tending()
				time.Sleep(10 * time.Second)

				var damaged []uint64
				for _, file := range files {
					if err := f.verify(r.ctx, file); errors.Is(err, ErrDamaged) {
						damaged = append(damaged, file)
					} else if err != nil || f.segmentOf(file).id == seg.id {
						r.Fatalf("file %d has not been moved, and reads with %v", file, err)
					}
				}
				if len(damaged) == 0 || len(damaged) == len(files) {
					r.Fatalf("%d files of %d are damaged", len(damaged), len(files))
				}
				if remedy == "a drive comes back" {
					f.drive(byEnclosure[0].drive).Recover()
				} else {
					for _, file := range damaged {
						f.remove(file)
					}
				}
				r.within(time.Minute, f.sound)
				f.verifyAll()
			})
		})
	}
}

func TestIdleUpkeepIsCheap(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		f.createMany(20, mib)
		r.letClose()
		before := f.host.Stats().Ops
		time.Sleep(10 * time.Second)
		if ops := f.host.Stats().Ops - before; ops > 300 {
			r.Errorf("%d ops in ten idle seconds", ops)
		}
	})
}
