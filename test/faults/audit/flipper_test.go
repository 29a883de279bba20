package audit

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"shoal/test/faults/rig"
)

// A bitFlipper relays to servers. While it is on, it flips a bit in each marker that it sees in a
// request. So it damages clients' bytes, and need not know the protocol.
type bitFlipper struct {
	marker  []byte
	isOn    atomic.Bool
	flipped atomic.Int64
}

// interpose moves an enclosure's first server to another address, and relays from its own.
func (f *bitFlipper) interpose(t *testing.T, r *rig.Rig, enclosure int) {
	server := r.File.Enclosures[enclosure].Servers[0]
	r.Kill(r.Servers[enclosure][0])
	listener, err := net.Listen("tcp", server.Addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	hidden := strings.Replace(server.Addr, "127.0.0.1", "127.0.0.2", 1)
	server.Argv[slices.Index(server.Argv, "--listen")+1] = hidden
	r.Restart(r.Servers[enclosure][0])
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go f.relay(r, near, hidden)
		}
	}()
}

func (f *bitFlipper) relay(r *rig.Rig, near net.Conn, to string) {
	defer near.Close()
	far, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	defer far.Close()
	if _, err := r.Greet(near, far); err != nil {
		return
	}
	go func() {
		defer near.Close()
		io.Copy(near, far)
	}()
	buffer := make([]byte, 256<<10)
	for {
		n, err := near.Read(buffer)
		if err != nil {
			return
		}
		if f.isOn.Load() {
			f.damage(buffer[:n])
		}
		if _, err := far.Write(buffer[:n]); err != nil {
			return
		}
	}
}

func (f *bitFlipper) damage(data []byte) {
	for at := bytes.Index(data, f.marker); at >= 0; at = bytes.Index(data, f.marker) {
		data[at] ^= 1
		data = data[at+1:]
		f.flipped.Add(1)
	}
}
