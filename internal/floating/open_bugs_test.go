package floating

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"shoal/test/openbug"
)

// A floatingConn is a connection over loopback that seems to have come to the first floating address.
type floatingConn struct{ *net.TCPConn }

func (floatingConn) SurvivesMove() bool { return true }

func (floatingConn) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(address(0), 2049))
}

// A successor prompts only the connections that are on record.
func TestANewConnectionIsOnRecordWhenItsHolderDies(t *testing.T) {
	openbug.OnRequest(t, "LOG15", "the connection is not on record")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for name, age := range map[string]time.Duration{"control": time.Second, "new": 10 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 1)
				holder := s.start(1)[0]
				s.after(rebalanced, 1)
				holder.host.Track(floatingConn{conn.(*net.TCPConn)})
				time.Sleep(age)
				holder.machine.Kill()
				flows, err := readFlows(t.Context(), s.db, address(0))
				if s.must(err); len(flows) == 0 {
					t.Error("the connection is not on record")
				}
			})
		})
	}
}
