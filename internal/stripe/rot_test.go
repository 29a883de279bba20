package stripe

import (
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

func (f *frontEnd) rotted() (drives []cluster.DriveID) {
	for id, d := range f.session.Map().Drives {
		if d.Rotted != 0 {
			drives = append(drives, cluster.DriveID(id))
		}
	}
	return drives
}

func TestOneBadBlockHasItsWholeDriveVerified(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		file := f.create(mib) // alone, so that it starts in the first strip
		f.createMany(39, mib)
		r.letClose()
		seg := f.segmentOf(file)
		victim := seg.strips[0].drive
		f.drive(victim).Rot(fabric.Bulk, 200)
		f.rot(seg, 0, int(r.model.pieces(file)[0].Ref.Row))

		r.must(f.verify(r.ctx, file))
		letMapSettle() // which ends before the first scrub
		if rotted := f.rotted(); len(rotted) != 1 || rotted[0] != victim {
			r.Errorf("drive %d has rot, but the map doubts %v", victim, rotted)
		}
		r.must(f.sound())
	})
}

func TestATornStripeIsNoRot(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		doomed, other := r.join(), r.join().tending()
		seg := doomed.segmentOf(doomed.create(100 * kib))
		w, err := doomed.Write(r.ctx, 99, 0, noise(1, 100*kib))
		r.must(err)
		doomed.rot(seg, 0, int(w.Pieces[0].Ref.Row))
		doomed.host.Kill()
		time.Sleep(3 * scrubTime)
		if rotted := other.rotted(); rotted != nil {
			r.Errorf("the map doubts %v", rotted)
		}
	})
}

func TestADriveThatKeepsRottingStopsNoRebuild(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join().tending()
		file := f.create(mib) // alone, so that it starts in the first strip
		f.createMany(19, mib)
		r.letClose()
		seg, began := f.segmentOf(file), f.session.Map().Epoch
		f.drive(seg.strips[1].drive).Empty()
		for i := range 300 {
			f.rot(seg, 0, int(r.model.pieces(file)[0].Ref.Row))
			r.must(f.verify(r.ctx, file))
			time.Sleep(100 * time.Millisecond)
			if i > 100 && !f.session.Map().Drives[seg.strips[0].drive].OnProbation(f.session.Now()) {
				r.Fatal("the drive is trusted")
			}
		}
		health, err := f.Health(r.ctx)
		r.must(err)
		if epochs := f.session.Map().Epoch - began; health.ToRebuild > 0 || epochs > 50 {
			r.Errorf("after %d epochs: %+v", epochs, health)
		}
		r.within(15*time.Second, f.sound)
	})
}

// A host's cache can hide rot from ordinary reads.
func TestWhatVouchesForADriveReadsItsDisk(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		f.createMany(4, mib)
		r.letClose()
		tract := cell.Tracts(f.session.Map(), 0)[0]
		for _, c := range []struct {
			name  string
			space fabric.Space
			vouch func() error
		}{
			{"the check of metadata", fabric.Fast, func() error { _, _, err := f.db.Cells().Audit(r.ctx, tract.Ledger); return err }},
			{"the scrub of metadata", fabric.Fast, func() error { _, err := f.db.Cells().Scrub(r.ctx, tract.Ledger); return err }},
			{"the check of data", fabric.Bulk, f.sound},
			{"the scrub of data", fabric.Bulk, func() error { f.tending(); time.Sleep(3 * scrubTime); return nil }},
		} {
			var fromDisk atomic.Int64
			f.host.PauseBefore(func(_ int, op *fabric.Op) bool {
				if op.Verb == fabric.Read && op.Space == c.space && op.Verifies {
					fromDisk.Add(1)
				}
				return false
			})
			r.must(c.vouch())
			if fromDisk.Load() == 0 {
				r.Errorf("%s trusts the host's cache", c.name)
			}
		}
	})
}
