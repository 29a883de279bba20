package stripe

import (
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
