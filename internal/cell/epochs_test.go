package cell_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/pace"
	"shoal/test/openbug"
)

// readWhile reads the cell through f, while another goroutine repeats a step with pauses between.
func (s *scene) readWhile(f *frontend, pause time.Duration, step func(context.Context)) error {
	ctx, cancel := context.WithTimeout(s.Context(), 20*time.Second)
	var repeating sync.WaitGroup
	defer repeating.Wait()
	defer cancel()
	repeating.Go(func() {
		for pace.Sleep(ctx, pause) == nil {
			step(ctx)
		}
	})
	time.Sleep(10 * pause)
	_, err := f.Read(ctx, s.addr)
	return err
}

// Each failed attempt to fill an empty member doubles the wait for its reservation, until that outlasts every epoch.
func TestAnEmptyMemberIsFilledAlthoughEachGraceOutlastsItsEpoch(t *testing.T) {
	play(t, func(s *scene) {
		const failedAttempts, epochLength = 8, 200 * time.Millisecond
		s.add(s.a, 1)
		f, meddle := s.joinMeddled()
		s.members[2].Empty()
		letTheMapNotice()
		var bids atomic.Int32
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			isReservation := len(op.Patches) > 1 && op.Patches[1].Offset == op.Offset+cell.Size/2 && len(op.Patches[1].Data) == 1
			if isSwap(op) && !isReservation && bids.Add(1) <= failedAttempts {
				op.Err = fabric.ErrStaleEpoch
				return
			}
			send(op)
		})
		s.Must(s.readWhile(f, epochLength, func(context.Context) { s.Must(s.b.session.Renew(s.b.session.Map())) }))
		if bids.Load() <= failedAttempts {
			s.Errorf("the reader made only %d bids", bids.Load())
		}
		s.expect(f, 1)
	})
}

func TestAFarFrontendFillsAnEmptyMemberWhileSnapshotsFollowEachOther(t *testing.T) {
	openbug.OnRequest(t, "EPOCH1", "the read has waited for as long as the snapshots went on")
	playOn(t, clustertest.Options{}, func(s *scene) {
		const trip = 5 * time.Millisecond
		s.add(s.a, 1)
		far := join(s.World)
		far.host.Delay(10*trip, 0)
		s.b.host.Delay(trip, 0)
		s.members[2].Empty()
		letTheMapNotice()
		err := s.readWhile(far, trip, func(ctx context.Context) { _, _ = s.b.session.MakeCut(ctx) }) // The last is cut short.
		if err != nil {
			s.Errorf("the read has waited for as long as the snapshots went on: %v", err)
		}
		s.expect(far, 1)
	})
}
