package restart

import (
	"context"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// copyCluster returns a function that puts every drive back as it is now.
func copyCluster(w *stack.World, m *cluster.Map) (restore func()) {
	var ids []cluster.DriveID
	for id := range cluster.DriveID(len(m.Drives)) {
		ids = append(ids, id)
	}
	copies := snapshots(w, m, ids)
	return func() {
		for drive, old := range copies {
			drive.RollBack(old)
		}
	}
}

func TestAFrontendThatOutlivesARestoreDoesNotPutItsMapBack(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		old, _ := w.Join(w.T)
		restore := copyCluster(w, old.Map())
		for range 8 {
			w.Must(old.Renew(old.Map()))
		}
		lost := old.Map()
		restore()
		time.Sleep(2 * time.Second)
		fresh, _ := w.Join(w.T)
		for fresh.Map().Epoch < lost.Epoch {
			w.Must(fresh.Renew(fresh.Map()))
		}
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if m, err := old.Refresh(ctx); err == nil && !m.Live(fresh.ID()) {
			w.Errorf("it has gone on with a map of the lost history, in epoch %d", m.Epoch)
		}
	})
}

func TestFrontendsThatRunOnThroughARestoreServeAgainOrEnd(t *testing.T) {
	openbug.OnRequest(t, "WINCH4", "it neither serves nor ends")
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		old, _ := w.Join(w.T)
		restore := copyCluster(w, old.Map())
		w.Must(old.Renew(old.Map()))
		restore()
		ctx, cancel := context.WithTimeout(w.Context(), 5*time.Minute)
		defer cancel()
		if _, err := old.Refresh(ctx); err != nil && old.Context().Err() == nil {
			w.Errorf("it neither serves nor ends: %v", err)
		}
	})
}

// It never sees the witnesses go back, and a newcomer has been given its number.
func TestAFrontendThatSleepsThroughARestoreEnds(t *testing.T) {
	for _, epochsBeyond := range []uint64{0, 1, 5} {
		stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
			first, _ := w.Join(w.T)
			first.Close()
			restore := copyCluster(w, first.Map())
			old, host := w.Join(w.T)
			for range 8 {
				w.Must(old.Renew(old.Map()))
			}
			host.Pause()
			time.Sleep(time.Second)
			restore()
			fresh, _ := w.Join(w.T)
			for fresh.Map().Epoch < old.Map().Epoch+epochsBeyond {
				w.Must(fresh.Renew(fresh.Map()))
			}
			host.Resume()
			ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
			defer cancel()
			if m, err := old.Refresh(ctx); err == nil || old.Context().Err() == nil {
				w.Errorf("%d epochs beyond its own, session %d goes on beside session %d: %v, %v", epochsBeyond, old.ID(), fresh.ID(), m != nil, err)
			}
		})
	}
}

func TestNoInodeNumberIsUsedAgainAfterARestore(t *testing.T) { checkNumbersAcrossARestore(t, false) }

func TestNoInodeNumberIsUsedAgainAfterARestoreThatPutsTheClocksBack(t *testing.T) {
	openbug.OnRequest(t, "RUDDER5", "a new file has the number of a lost one")
	checkNumbersAcrossARestore(t, true)
}

func checkNumbersAcrossARestore(t *testing.T, putsClocksBack bool) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		createAndStop := func(name string) (fs.Ino, *cluster.Map) {
			f := w.Start()
			attr, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, name, fs.Spec{Kind: fs.Regular})
			w.Must(err)
			f.Session.Abandon(context.Canceled)
			time.Sleep(10 * time.Second)
			return attr.Ino, f.Session.Map()
		}
		_, m := createAndStop("kept")
		restore, copied := copyCluster(w, m), time.Now()
		lost, _ := createAndStop("lost")
		restore()
		if putsClocksBack {
			for e := range m.Enclosures {
				w.Enclosure(e).SkewClock(-time.Since(copied))
			}
		}
		if made, _ := createAndStop("new"); made == lost {
			w.Errorf("a new file has the number of a lost one: %v", made)
		}
	})
}
