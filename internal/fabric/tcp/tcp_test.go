package tcp_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
)

func smallRig(t *testing.T, useTLS bool) *rig {
	return newRig(t, fabrictest.Drives, fabrictest.DriveSize, useTLS)
}

func TestContract(t *testing.T) {
	fabrictest.Run(t, func(t *testing.T) fabrictest.Rig { return smallRig(t, false) })
}

func TestContractOverTLS(t *testing.T) {
	fabrictest.Run(t, func(t *testing.T) fabrictest.Rig { return smallRig(t, true) })
}

func TestSaysWhyItCannotConnect(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	for want, opts := range map[error]tcp.Options{
		fabric.ErrWrongKey: {Key: []byte("another key")},
		fabric.ErrVersion:  {Key: key, TLS: true},
	} {
		link := r.dial(opts)
		if _, err := link.Probe(); !errors.Is(err, want) || !errors.Is(err, fabric.ErrUnreachable) {
			t.Errorf("got %v, want %v", err, want)
		}
		link.Close()
	}
}

// Large writes alternate between the servers, so one of two meets the frozen one.
func TestMarksResentOps(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	patches := []fabric.Patch{{Data: make([]byte, fabric.BulkBlock)}}
	a := fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: patches}
	b := a
	fabrictest.Do(link, &a, &b)
	r.servers[0].Freeze()
	if fabrictest.Do(link, &a, &b); a.Err != nil || b.Err != nil || a.Resent == b.Resent {
		t.Fatalf("got %v and %v, resent %v and %v", a.Err, b.Err, a.Resent, b.Resent)
	}
}

func TestReportsASilenceBeforeTheOpThatItHeldIsDone(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	var reports atomic.Int64
	link := r.dial(tcp.Options{Key: key, OnSilence: func(time.Duration) { reports.Add(1) }})
	defer link.Close()
	var op fabric.Op
	fabrictest.Do(link, &op)
	r.enclosure.Freeze()
	before := reports.Load()
	var done sync.WaitGroup
	done.Add(1)
	link.Start(&op, &done)
	time.Sleep(41 * time.Millisecond)
	r.enclosure.Thaw()
	if done.Wait(); reports.Load() == before {
		t.Error("the silence was not reported")
	}
}

// Neither server is at fault, so nothing is gained by sending anything twice.
func TestWaitsOutAStalledEnclosure(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	var op fabric.Op
	fabrictest.Do(link, &op)
	r.enclosure.Freeze()
	var done sync.WaitGroup
	done.Add(1)
	link.Start(&op, &done)
	time.Sleep(600 * time.Millisecond)
	r.enclosure.Thaw()
	if done.Wait(); op.Err != nil || op.Resent {
		t.Fatalf("got %v, resent %v", op.Err, op.Resent)
	}
}

// The pause is longer than it takes to find an enclosure unreachable, and the
// answer that the front-end is owed comes only after it has woken.
func TestAPausedFrontEndBlamesNobody(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	link := r.Dial()
	defer link.Close()
	count := func() uint64 {
		op := fabric.Op{Into: make([]byte, 8)}
		fabrictest.Do(link, &op)
		return binary.BigEndian.Uint64(op.Into)
	}
	frontEnd := startProcess(t, role{FrontEndOf: []string{r.servers[0].role.Address, r.servers[1].role.Address}})
	fabrictest.Eventually(t, "it writes", func() bool { return count() > 0 })

	r.enclosure.Freeze()
	time.Sleep(100 * time.Millisecond)
	frontEnd.Freeze()
	time.Sleep(2 * time.Second)
	frontEnd.Thaw()
	time.Sleep(100 * time.Millisecond)
	r.enclosure.Thaw()

	woken := count()
	fabrictest.Eventually(t, "it carries on", func() bool { return count() > woken+10 })
}

// Bulk reads travel by reference, and more of them than there are pipes.
func TestManyLargeReads(t *testing.T) {
	t.Parallel()
	link := smallRig(t, false).Dial()
	defer link.Close()
	data := noise(fabric.MaxTransfer)
	fabrictest.Do(link, &fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Data: data}}})
	var ops []*fabric.Op
	for blocks := range 200 {
		ops = append(ops, &fabric.Op{
			Space: fabric.Bulk, Offset: int64(blocks%7) * fabric.BulkBlock, Into: make([]byte, blocks*fabric.BulkBlock),
		})
	}
	fabrictest.Do(link, ops...)
	for _, op := range ops {
		if op.Err != nil || !bytes.HasPrefix(data[op.Offset:], op.Into) {
			t.Fatalf("a read of %d bytes went wrong: %v", len(op.Into), op.Err)
		}
	}
}
