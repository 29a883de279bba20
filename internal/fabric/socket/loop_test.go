package socket

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
)

// joined returns the far ends of two connections that l relays between.
func joined(t *testing.T, ctx context.Context, l *Loop, joins *sync.WaitGroup) (a, b net.Conn) {
	a, nearA := connect(t, "tcp", "127.0.0.1:0")
	b, nearB := connect(t, "unix", "@"+rand.Text())
	joins.Go(func() {
		if err := l.Join(ctx, nearA, nearB, func(float64) {}, func(float64) {}); err != nil {
			t.Error(err)
		}
	})
	return a, b
}

func TestLoop(t *testing.T) {
	l, err := NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var joins sync.WaitGroup
	defer joins.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	// More than the sockets hold, both ways, on a pair that nobody reads yet.
	want := make([]byte, 32<<20)
	rand.Read(want)
	stuckA, stuckB := joined(t, ctx, l, &joins)
	go stuckA.Write(want)
	go stuckB.Write(want)

	expect := func(conns ...net.Conn) {
		got := make([]byte, len(want))
		for _, c := range conns {
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("wrong bytes, or %v", err)
			}
		}
	}
	a, b := joined(t, ctx, l, &joins)
	go a.Write(want)
	go b.Write(want)
	expect(a, b, stuckB, stuckA)

	a.Close()
	if _, err := b.Read(make([]byte, 1)); err == nil {
		t.Error("a hang-up was not passed on")
	}
	cancel()
	if _, err := stuckA.Read(make([]byte, 1)); err == nil {
		t.Error("a pair outlived its context")
	}
}
