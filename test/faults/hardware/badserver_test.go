package hardware

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

var badServer = flag.Bool("bad-server", false, "count PUTs beside a server that loses large packets, which needs a quiet machine")

// relaySmallPackets relays to a server. Once isBroken is set, it passes only what fits a small
// packet, as a port with the wrong MTU does: a connection stalls at its first large one.
func relaySmallPackets(t *testing.T, listener net.Listener, to string, isBroken *atomic.Bool) {
	const mtu = 1400
	// The relay itself makes the two ends turn to TLS, whose handshake a real port would not see.
	const handshakeBytes = 4 << 10
	carry := func(to, from net.Conn) {
		defer to.Close()
		for buffer, carried := make([]byte, 64<<10), 0; ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			carried += n
			if n > mtu && carried > handshakeBytes && isBroken.Load() {
				_, _ = io.Copy(io.Discard, from) // until it hangs up
				return
			}
			if _, err := to.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	defer context.AfterFunc(t.Context(), func() { listener.Close() })()
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		if far, err := net.Dial("tcp", to); err != nil {
			near.Close()
		} else {
			go carry(near, far)
			go carry(far, near)
		}
	}
}

// One server of one enclosure answers pings, and loses everything larger. The other is well.
func TestOneBadServerDoesNotStopTheCluster(t *testing.T) {
	if !*badServer {
		t.Skip("needs -bad-server")
	}
	for name, isKilled := range map[string]bool{"control: it is killed": true, "it loses large packets": false} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, local.Options{})
			server := r.File.Enclosures[1].Servers[0]
			r.Kill(r.Servers[1][0])
			listener, err := net.Listen("tcp", server.Addr)
			if err != nil {
				t.Fatal(err)
			}
			hidden := strings.Replace(server.Addr, "127.0.0.1", "127.0.0.2", 1)
			server.Argv[slices.Index(server.Argv, "--listen")+1] = hidden
			r.Launch(r.Servers[1][0])
			var isBroken atomic.Bool
			go relaySmallPackets(t, listener, hidden, &isBroken)
			r.AwaitHealth()
			dir := r.Client().Dir("large")

			r.Phase("one server is bad", rig.Dropped)
			if isBroken.Store(true); isKilled {
				r.Kill(r.Servers[1][0])
			}
			const grace, measured = 35 * time.Second, 15 * time.Second
			var acked atomic.Int64
			start := time.Now()
			r.Together(6, func(i int, c *rig.Client) {
				for n := 0; time.Since(start) < grace+measured; n++ {
					key := rig.Key{Dir: dir, Name: fmt.Sprint(i, "-", n)}
					if c.Try(func() { c.Must("put", c.Put(rig.OverS3, key, 1<<20)) }) && time.Since(start) > grace {
						acked.Add(1)
					}
					r.Sleep(500 * time.Millisecond)
				}
			})
			t.Logf("%d PUTs of 1 MiB were acked in %v, after %v of grace", acked.Load(), measured, grace)
			if acked.Load() < 90 { // half of what the writers offer
				t.Errorf("the cluster all but stands still, and status says: %v", r.Tool("status"))
			}
		})
	}
}
