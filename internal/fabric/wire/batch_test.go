package wire

import (
	"io"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric"
)

func TestBatchesThatShareLoansDoNotDeadlock(t *testing.T) {
	lend := func() *fabric.Loan {
		return fabric.Lend([][]byte{make([]byte, fabric.PayloadSize)}, make([]byte, fabric.TrailerSize), 0)
	}
	first, second := lend(), lend()
	var senders sync.WaitGroup
	for _, loans := range [][]*fabric.Loan{{first, second}, {second, first}, {first, first}} {
		senders.Go(func() {
			var b Batch
			for range 2000 {
				for _, l := range loans {
					b.AddRequest(&Request{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Loan: l}}})
				}
				_ = b.Flush(io.Discard) // It cannot fail.
			}
		})
	}
	ended := make(chan struct{})
	go func() { senders.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the senders wait for each other")
	}
}
