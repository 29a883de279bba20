package tcp_test

import (
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

// A crawler passes 50 KB a second, so pings are still quick.
type crawler struct{ io.Writer }

func (c crawler) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * 20 * time.Microsecond)
	return c.Writer.Write(p)
}

func TestWritesLeaveAServerThatCrawls(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	r.interpose(t, r.servers[0], func(w io.Writer) io.Writer { return crawler{w} })
	link := r.Dial()
	defer link.Close()
	write := func(bytes int) (wasResent bool) {
		op := fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Data: make([]byte, bytes)}}}
		if err := fabrictest.Do(link, &op); err != nil {
			t.Error(err)
		}
		return op.Resent
	}

	const servers = 2
	var ended, resent atomic.Int32
	for range servers {
		go func() {
			if write(1 << 20) {
				resent.Add(1)
			}
			ended.Add(1)
		}()
	}
	// Short writes show that the other server is quick.
	var writers sync.WaitGroup
	for ended.Load() < servers {
		time.Sleep(100 * time.Millisecond)
		writers.Go(func() { write(fabric.BulkBlock) })
	}
	writers.Wait()
	if resent.Load() == 0 {
		t.Error("a write stayed with the server that crawls")
	}
}
