package socket

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

func pair(t *testing.T, network, address string) (near, far *Socket) {
	ln, err := net.Listen(network, address)
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	adopt := func(conn net.Conn, err error) (s *Socket) {
		if err == nil {
			s, err = Adopt(conn)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		return s
	}
	return adopt(net.Dial(network, ln.Addr().String())), adopt(ln.Accept())
}

func unixPair(t *testing.T) (near, far *Socket) { return pair(t, "unix", "@"+rand.Text()) }

func takeAllPipes(t *testing.T) {
	for p := getPipe(); p != nil; p = getPipe() {
		t.Cleanup(p.release)
	}
}

func TestRelayKeepsOrderWithAndWithoutPipes(t *testing.T) {
	for _, starved := range []bool{false, true} {
		if starved {
			takeAllPipes(t)
		}
		sender, in := pair(t, "tcp", "127.0.0.1:0")
		out, receiver := unixPair(t)
		want := make([]byte, 16<<20)
		rand.Read(want)
		var pieces [][]byte
		for rest, n := want, 0; len(rest) > 0; n++ {
			size := min(n, len(rest))
			pieces, rest = append(pieces, rest[:size]), rest[size:]
		}
		go func() {
			sender.WriteVector(len(want), func(use func([][]byte)) { use(pieces) })
			sender.Close()
		}()
		go func() { Relay(out, in, func(float64) {}); out.Close() }()
		if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("got %d bytes and %v", len(got), err)
		}
	}
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	near, far := unixPair(t)
	ended := make(chan error)
	go func() { _, err := near.Read(make([]byte, 1)); ended <- err }()
	go func() { _, err := near.Write(make([]byte, 16*sendBuffer)); ended <- err }()
	far.Read(make([]byte, 1))
	near.Close()
	for range 2 {
		if <-ended == nil {
			t.Fatal("a call succeeded")
		}
	}
}
