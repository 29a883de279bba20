package stripe

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

// A masked stripe is on the drives when a repair of its open segment begins. Its back-reference
// arrives, and it is acked, while the mender reads its rows under no mask.
func TestAMaskThatArrivesDuringAMendIsNotRot(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		owner, other := r.join(), r.join()
		seg := owner.segmentOf(owner.createBands(0b10)[0])
		letMapSettle()
		owner.db.Cells().ForgetHints() // so that the stripe is sent before its back-reference
		ownerPaused := owner.host.PauseBefore(func(_ int, op *fabric.Op) bool {
			return !op.Urgent && op.Space == fabric.Fast && len(op.Patches) > 0
		})
		acked := start(func() error { _, err := owner.tryCreate(512 * kib); return err })
		<-ownerPaused
		time.Sleep(10 * time.Millisecond)

		menderPaused := other.host.PauseBefore(func(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk })
		mended := start(func() error { return other.newMaintainer(other).mend(r.ctx, seg.id, true) })
		<-menderPaused
		owner.host.Resume()
		r.must(<-acked)
		other.host.Resume()
		r.must(<-mended)

		letMapSettle()
		if rotted := other.rotted(); rotted != nil {
			r.Errorf("no drive has rot, but the map doubts %v", rotted)
		}
	})
}

// A dawdler makes a round of cleaning as long as it is with segments of full size.
type dawdler struct {
	*frontEnd
	isMoving *atomic.Bool
}

func (x dawdler) Move(ctx context.Context, from Piece, to Ref) error {
	x.isMoving.Store(true)
	time.Sleep(10 * time.Second)
	return x.frontEnd.Move(ctx, from, to)
}

// An open segment that may skip is rebuilt only once it is closed. If its owner has died, that takes an adoption.
func TestTheRebuildOfADeadOwnersSegmentDoesNotWaitForCleaning(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		for i := range 96 {
			if file := f.create(mib); i%3 != 0 {
				f.remove(file)
			}
		}
		r.letClose()
		index := dawdler{f, new(atomic.Bool)}
		r.upkeep.Go(func() { f.Tend(r.ctx, index) })
		for !index.isMoving.Load() {
			time.Sleep(time.Second)
		}

		owner := r.join()
		file := owner.create(100 * kib)
		seg := f.segmentOf(file)
		owner.host.Kill()
		f.drive(seg.strips[0].drive).Empty()
		f.drive(seg.strips[1].drive).Empty()
		letMapSettle()
		r.within(30*time.Second, func() error {
			if margin := f.segmentOf(file).diagnose(f.session.Map(), time.Now()).margin(); margin < parityStrips {
				return fmt.Errorf("the segment can lose %d drives", margin)
			}
			return nil
		})
	})
}
