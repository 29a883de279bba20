package tcp_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/internal/fabric/tcp"
	"shoal/internal/fabric/wire"
	"shoal/internal/server"
)

// A flipper changes a bit wherever it meets a long run of 'x', as a server's bad memory might.
type flipper struct {
	io.Writer
	flips *atomic.Int64
}

func (f flipper) Write(p []byte) (int, error) {
	if at := bytes.Index(p, bytes.Repeat([]byte("x"), 64)); at >= 0 {
		p = bytes.Clone(p)
		p[at] ^= 1
		f.flips.Add(1)
	}
	return f.Writer.Write(p)
}

// spoil has a server reach the enclosure through a flipper.
func (r *rig) spoil(t *testing.T, s *process) (flips *atomic.Int64) {
	flips = new(atomic.Int64)
	r.interpose(t, s, func(w io.Writer) io.Writer { return flipper{w, flips} })
	return flips
}

// interpose has a server's requests reach the enclosure through a wrapper.
func (r *rig) interpose(t *testing.T, s *process, wrap func(io.Writer) io.Writer) {
	ln, err := net.Listen("unix", "@shoal-test-"+rand.Text())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	enclosure := s.role.Server.Enclosure
	go func() {
		for near, err := ln.Accept(); err == nil; near, err = ln.Accept() {
			far, err := net.Dial("unix", enclosure)
			if err != nil {
				near.Close()
				continue
			}
			go func() { io.Copy(near, far); near.Close() }()
			go func() { io.Copy(wrap(far), near); far.Close() }()
		}
	}()
	s.role.Server = &server.Options{Enclosure: ln.Addr().String(), Key: key}
	s.Restart()
}

func TestAWriteThatIsDamagedOnItsWayGoesThroughTheOtherServer(t *testing.T) {
	t.Parallel()
	r := smallRig(t, false)
	flips := r.spoil(t, r.servers[0])
	link := r.Dial()
	defer link.Close()
	data := bytes.Repeat([]byte("x"), 256<<10)
	for range 4 { // Large writes alternate between the servers.
		write := fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Data: data}}}
		if err := fabrictest.Do(link, &write); err != nil {
			t.Fatal(err)
		}
		read := fabric.Op{Space: fabric.Bulk, Into: make([]byte, len(data))}
		if err := fabrictest.Do(link, &read); err != nil || !bytes.Equal(read.Into, data) {
			t.Fatalf("a write was acked, and reads back as other bytes, with %v", err)
		}
	}
	if flips.Load() == 0 {
		t.Error("nothing went through the faulty server")
	}
}

// An enclosure of version 4 knows neither the verb nor the form.
func TestAnOlderEnclosureIsSentNoDataSums(t *testing.T) {
	t.Parallel()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() {
		wire.NewCredentials(key, false).Serve(t.Context(), ln, slog.New(slog.DiscardHandler), func(_ context.Context, conn net.Conn, _ wire.Traffic) {
			var r wire.Request
			for in := bufio.NewReader(conn); r.Decode(in, func(n int) []byte { return make([]byte, n) }) == nil; {
				reply := wire.Reply{Tag: r.Tag}
				if r.Verb >= wire.DataSums || r.HasDataSum {
					reply.Err = fabric.ErrInvalid
				}
				conn.Write(reply.Append(nil))
			}
		})
	})
	link := tcp.New(tcp.Options{Key: key}).Dial([]string{ln.Addr().String()})
	defer link.Close()
	write := fabric.Op{Verb: fabric.Write, Space: fabric.Bulk, Patches: []fabric.Patch{{Data: make([]byte, fabric.BulkBlock)}}}
	if err := fabrictest.Do(link, &write); err != nil {
		t.Fatal(err)
	}
}
