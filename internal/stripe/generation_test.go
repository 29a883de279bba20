package stripe

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

func isStrip(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk && len(op.Patches) > 0 }

// writeAcrossAnEpoch has other begin a new epoch while the strips of a file are on their way from owner.
func writeAcrossAnEpoch(owner, other *frontEnd, size int) (acked <-chan error) {
	owner.create(100 * kib)
	letMapSettle()
	paused := owner.host.PauseBefore(isStrip)
	acked = start(func() error { _, err := owner.tryCreate(size); return err })
	<-paused
	owner.rig.must(other.session.Renew(other.session.Map()))
	return acked
}

func TestANewEpochHasNoStripSentAgain(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		acked := writeAcrossAnEpoch(owner, other, mib)
		before := owner.host.Stats().BytesWritten
		owner.host.Resume()
		r.must(<-acked)
		if sent := owner.host.Stats().BytesWritten - before; sent > 3*mib/2 {
			r.Errorf("%d bytes were sent for a file of 1 MiB, at 6+2", sent)
		}
		other.verifyAll()
		r.must(other.sound())
	})
}

// The segment's record will have the owner's epoch, and a restart verifies only what is as late as the drive's.
func TestALateStripIsAckedOnlyUnderTheDrivesEpoch(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg, before := owner.segmentOf(owner.create(100*kib)), owner.session.Map()
		r.must(other.session.Renew(other.session.Map()))
		op := seg.strips[0].write(before, bulk, appending, seg.rows-1, make([]byte, fabric.BulkBlock))
		op.MayLandLate = true
		r.must(owner.doAll(r.ctx, before, []cluster.Op{op}))
		if known, reached := owner.session.Map().Epoch, other.session.Map().Epoch; known < reached {
			r.Errorf("it was acked in epoch %d, by a drive in %d", known, reached)
		}
	})
}

func TestALateStripIsNotAckedIfItsZoneIsSeizedMeanwhile(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg, before := owner.segmentOf(owner.create(100*kib)), owner.session.Map()
		r.must(other.session.Renew(other.session.Map()))
		acked := landLate(owner, seg, before)
		r.must(other.seize(r.ctx, other.session.Map(), seg.id, seg.places(), mending))
		owner.host.Resume()
		if err := <-acked; !errors.Is(err, fabric.ErrMismatch) {
			r.Errorf("the write ended with %v", err)
		}
	})
}

func TestTheLateStripsOfAnEvictedOwnerDoNoHarm(t *testing.T) {
	for name, wait := range map[string]time.Duration{"adopted": 15 * time.Second, "freed and reused": time.Minute} {
		t.Run(name, func(t *testing.T) {
			scenario(t, tiny, func(r *rig) {
				owner, other := r.join(), r.join().tending()
				acked := writeAcrossAnEpoch(owner, other, mib)
				if wait == time.Minute {
					r.model.forget(r.model.files()[0])
				}
				time.Sleep(wait)
				other.createMany(24, mib)
				owner.host.Resume()
				if err := <-acked; err == nil {
					r.Error("an evicted session has acked a write")
				}
				time.Sleep(time.Second)
				other.verifyAll()
				r.must(other.sound())
			})
		})
	}
}

// landLate has a strip land late, and pauses its owner before it has compared the word again.
func landLate(owner *frontEnd, seg *segment, before *cluster.Map) (acked <-chan error) {
	op := seg.strips[0].write(before, bulk, appending, seg.rows-1, make([]byte, fabric.BulkBlock))
	op.MayLandLate = true
	landed := owner.host.PauseAfter(isStrip)
	acked = start(func() error { return owner.doAll(owner.rig.ctx, before, []cluster.Op{op}) })
	<-landed
	time.Sleep(100 * time.Millisecond)
	return acked
}

// The copy has the same word and the same epoch, and lacks only the strip.
func TestALateStripIsNotAckedByAnOldCopyOfItsDrive(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg, before := owner.segmentOf(owner.create(100*kib)), owner.session.Map()
		r.must(other.session.Renew(other.session.Map()))
		drive := other.drive(seg.strips[0].drive)
		copied := drive.Snapshot()
		acked := landLate(owner, seg, before)
		drive.RollBack(copied)
		r.must(other.session.Reconcile(r.ctx))
		owner.host.Resume()
		if err := <-acked; !errors.Is(err, fabric.ErrIncarnation) {
			r.Errorf("the write ended with %v", err)
		}
	})
}

// The strip has left its backlog, so its stripe cannot become overdue.
func TestALateStripDoesNotWaitForADiskThatHangsBeforeItsComparison(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg, before := owner.segmentOf(owner.create(100*kib)), owner.session.Map()
		r.must(other.session.Renew(other.session.Map()))
		acked := landLate(owner, seg, before)
		other.drive(seg.strips[0].drive).Hang(time.Minute, true)
		began := time.Now()
		owner.host.Resume()
		if err := <-acked; err == nil || time.Since(began) > 3*time.Second {
			r.Errorf("the write ended after %v, with %v", time.Since(began), err)
		}
	})
}
