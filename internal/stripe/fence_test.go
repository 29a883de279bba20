package stripe

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/keyspace"
)

func TestASegmentIsNotFreedWhileAPublishIsUndecided(t *testing.T) {
	for _, size := range []int{kib, mib} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			scenario(t, clustertest.Options{}, func(r *rig) {
				slow, other := r.join().tending(), r.join().tending()
				data := noise(1, size)
				w, err := slow.Write(r.ctx, 1, 0, data)
				r.must(err)
				time.Sleep(2 * time.Minute) // nothing points at the data
				r.must(slow.publish(w, data))
				other.verifyAll()
				time.Sleep(time.Minute)
				other.verifyAll()
			})
		})
	}
}

// A watchedIndex tells of each question before it is answered.
type watchedIndex struct {
	Index
	asked func([]Piece)
}

func (w watchedIndex) Live(ctx context.Context, pieces []Piece) ([]Piece, error) {
	w.asked(pieces)
	return w.Index.Live(ctx, pieces)
}

func TestAnOwnerIsEvictedOnEveryDriveBeforeItsSegmentIsJudged(t *testing.T) {
	// With so many drives, other traffic does not reach them all.
	scenario(t, clustertest.Options{Enclosures: 6, Drives: 6}, func(r *rig) {
		owner, other := r.join(), r.join()
		_, err := owner.Write(r.ctx, 1, 0, noise(1, mib))
		r.must(err)
		owner.host.Pause()
		var evicted *cluster.Map
		r.within(time.Minute, func() error {
			if evicted = other.session.Map(); !evicted.Evicted(owner.session.ID()) {
				return errors.New("the owner is not evicted")
			}
			return nil
		})

		index := watchedIndex{other, func([]Piece) {
			for e, servers := range r.Addresses() {
				link := other.host.Dial(servers)
				report, _ := link.Probe()
				link.Close()
				if slices.ContainsFunc(report.Drives, func(d fabric.DriveReport) bool { return d.Epoch < evicted.Epoch }) {
					r.Errorf("enclosure %d would still take the owner's publish", e)
				}
			}
		}}
		r.upkeep.Go(func() { other.Tend(r.ctx, index) })
		r.within(time.Minute, other.vacant)
	})
}

func TestAHalfWrittenBackReferenceDoesNotOutliveItsSegment(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join().tending()
		// Keep the back-references out of any leaf that other changes would settle.
		for i := range byte(40) {
			r.must(other.put(r.ctx, []byte{keyspace.Segments, 0xff, i}, noise(0, kib)))
			r.must(other.put(r.ctx, []byte{keyspace.Uploads, i}, noise(0, kib)))
		}
		r.model.forget(owner.create(100 * kib))
		time.Sleep(time.Second)
		paused := owner.host.PauseAfter(func(_ int, op *fabric.Op) bool {
			return !op.Urgent && op.Space == fabric.Fast && len(op.Patches) > 0
		})
		go owner.Write(r.ctx, 1, 0, noise(1, 100*kib))
		<-paused
		owner.host.Kill()
		r.within(time.Minute, other.vacant)
		r.must(other.db.Settle(r.ctx, []byte{keyspace.BackRefs}, []byte{keyspace.BackRefs + 1}, func(key, _ []byte) bool {
			r.Errorf("%x is left", key)
			return true
		}))
	})
}

// reuse frees a segment behind its owner's back, as if the owner had closed it
// while a write was still on its way, and writes other files over its zones.
func (f *frontEnd) reuse(seg *segment) {
	f.rig.must(f.newMaintainer(f).free(f.rig.ctx, seg.id))
	for len(f.rig.model.files()) < 100 {
		f.createMany(6, mib)
		var taken []place
		for _, other := range f.segments(bulk) {
			taken = append(taken, other.places()...)
		}
		if slices.ContainsFunc(taken, func(p place) bool {
			return slices.ContainsFunc(seg.strips, func(st strip) bool { return st.drive == p.drive && st.zone == p.zone })
		}) {
			return
		}
	}
	f.rig.Fatal("the zones were not reused")
}

// staleWrites returns ops that would spoil the first row of seg's zones.
func staleWrites(m *cluster.Map, seg *segment, as role) (ops []cluster.Op) {
	for _, st := range seg.strips {
		ops = append(ops, st.write(m, bulk, as, 0, make([]byte, fabric.BulkBlock)))
	}
	return ops
}

func TestALateWriteDoesNotLandInAReusedZone(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(100 * kib)
		old := f.segmentOf(file)
		r.letClose()
		r.model.forget(file)
		f.reuse(old)

		m := f.session.Map()
		f.session.Do(m, staleWrites(m, old, appending))
		if err := f.seize(r.ctx, m, old.id, old.places(), mending); !errors.Is(err, ErrGone) {
			r.Errorf("seizing the zones of a freed segment: %v", err)
		}
		f.session.Do(m, staleWrites(m, old, mending))
		r.must(f.sound())
	})
}

func TestAnOldCopyOfADriveRevivesNoClaim(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		file := f.create(100 * kib)
		old, before := f.segmentOf(file), f.session.Map()
		drive := f.drive(old.strips[0].drive)
		copied := drive.Snapshot()
		r.letClose()
		r.model.forget(file)
		f.reuse(old)
		drive.RollBack(copied)
		letMapSettle()
		_, err := f.session.Seal(r.ctx)
		r.must(err)

		// The drive's word admits the old claim again. A write from before must not
		// land: neither as it is, nor sent again because its epoch was refused first.
		refused, d := *before, old.strips[0].drive
		refused.Drives = slices.Clone(before.Drives)
		refused.Drives[d].Incarnation = f.session.Map().Drives[d].Incarnation
		for _, m := range []*cluster.Map{before, &refused} {
			ops := staleWrites(m, old, appending)[:1]
			if r.must(f.do(r.ctx, m, ops)); ops[0].Err == nil {
				r.Error("a write followed the map to a restarted drive")
			}
		}
		// What the drive has forgotten, the tree has not: no zone is granted twice.
		f.tending().createMany(24, mib)
		r.within(10*time.Second, f.sound)
		f.verifyAll()
	})
}

func TestRottenGenerationsStopNobody(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		first := f.create(mib)
		m := f.session.Map()
		for d := range m.Drives {
			f.drive(cluster.DriveID(d)).Poke(fabric.Fast, m.Layout.GenerationOffset(0), bytes.Repeat([]byte{0xff}, 8*1024))
		}
		f.createMany(8, mib)
		f.rot(f.segmentOf(first), 0, 0)
		f.verifyAll()
		r.within(5*time.Second, f.sound)
	})
}

// One whose stripes may skip columns is left until it is closed: see TestNoStripOfAnOpenSegmentIsMovedWhileAMaskMayArrive.
func TestRebuildFencesAnOpenSegment(t *testing.T) {
	scenario(t, withoutColumns, func(r *rig) {
		owner, other := r.join(), r.join()
		seg := owner.segmentOf(owner.create(100 * kib))

		// Another front-end moves a strip away from a drive that still works.
		mover := other.newMaintainer(other)
		_, err := mover.rehome(r.ctx, other.session.Map(), seg, 0, func(cluster.DriveID) bool { return true })
		r.must(err)
		r.must(mover.mend(r.ctx, seg.id, false))

		// The owner knows nothing of it, and must not ack a stripe in the old zone.
		owner.create(100 * kib)
		r.must(other.sound())
	})
}

// A writer is paused with its stripe on the drives, and its back-reference not yet sent. One
// drive of the stripe restarts as an old copy, and the disks of two others pause while it is
// verified. The writer then wakes, and acks.
func TestAWriteThatIsAckedAfterAMendHasAllItsStrips(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg := owner.segmentOf(owner.create(64 * kib))
		letMapSettle()
		rolledBack := other.drive(seg.strips[0].drive)
		old := rolledBack.Snapshot()
		owner.db.Cells().ForgetHints() // so that the stripe is sent before its back-reference
		paused := owner.host.PauseBefore(func(_ int, op *fabric.Op) bool {
			return !op.Urgent && op.Space == fabric.Fast && len(op.Patches) > 0
		})
		acked := start(func() error { _, err := owner.tryCreate(512 * kib); return err })
		<-paused
		time.Sleep(10 * time.Millisecond)

		rolledBack.RollBack(old)
		other.stall(seg.strips[1:3], 2500*time.Millisecond)
		other.tending()
		time.Sleep(2500 * time.Millisecond)
		owner.host.Resume()
		r.must(<-acked)

		owner.tending()
		r.within(25*time.Second, func() error { // which is before the first scrub
			if h, err := other.Health(r.ctx); err != nil || h.MostDoubted > 0 {
				return fmt.Errorf("health is %+v, %v", h, err)
			}
			return nil
		})
		if problems := other.problems(); problems != nil {
			r.Errorf("every strip is said to be whole, but: %v", problems)
		}
	})
}
