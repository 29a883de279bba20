package tcp_test

import (
	"errors"
	"sync"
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
