package project_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/project"
	"shoal/test/stack"
)

// inodes each have a size, which every change raises.
type inodes struct {
	mu             sync.Mutex
	sizes, counted map[uint64]int64
	// beforeCount, unless nil, is called once.
	beforeCount func()
}

func (*inodes) FirstOf(cluster.SessionID) uint64 { return 0 }

func (n *inodes) Count(_ context.Context, _ project.Scanner, s project.Span, visit func(uint64, project.ID, project.Usage)) error {
	if before := n.beforeCount; before != nil {
		n.beforeCount = nil
		before()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	for ino, size := range n.sizes {
		if s.From <= ino && ino < s.To {
			n.counted[ino] = size
			visit(ino, 1, project.Usage{Bytes: size})
		}
	}
	return nil
}

// A round of counts goes zone by zone. A range is changed while it waits for its turn, and has fallen
// quiet again when that comes. It has a receipt from after its earlier change, which must not stand for this one.
func TestAChangeDuringASlowRoundOfCountsIsCounted(t *testing.T) {
	stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
		const zones, zoneSize, secondRange = 3, 1 << 20, 1 << 10
		f, n := w.Start(), &inodes{sizes: map[uint64]int64{}, counted: map[uint64]int64{}}
		ledger := project.Open(f.Session, f.DB, n)
		changeInEachZone := func(offset uint64) {
			for zone := range uint64(zones) {
				ino := (1+zone)*zoneSize + offset
				for !ledger.Hold(ino) {
					w.Must(ledger.Mark(ino))
				}
				n.sizes[ino]++
				ledger.Release(ino)
			}
		}
		changeInEachZone(0)
		time.Sleep(time.Second / 2)
		w.Must(ledger.Recount(w.Context()))
		changeInEachZone(secondRange)
		n.beforeCount = func() {
			changeInEachZone(0)
			time.Sleep(2 * time.Second)
		}
		for range 3 {
			time.Sleep(2 * time.Second)
			w.Must(ledger.RecountDue(w.Context()))
		}
		for ino, size := range n.sizes {
			if n.counted[ino] != size {
				t.Errorf("inode %#x has %d bytes, and was last counted with %d", ino, size, n.counted[ino])
			}
		}
	})
}
