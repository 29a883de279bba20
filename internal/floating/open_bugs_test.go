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

// In the control one address of the heir has no S3 client.
func TestTheSharesAreEvenedAlthoughAllOfAnHeirsAddressesServeS3(t *testing.T) {
	openbug.OnRequest(t, "THRONG3", `the shares are \[1 3\], want \[2 2\]`)
	for name, ofS3 := range map[string]int{"control": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 4)
				stations := s.start(2)
				s.after(rebalanced, 2, 2)
				stations[0].handOver(1)
				time.Sleep(2 * time.Second)
				heir := stations[1]
				if held := heir.addresses(); len(held) != 3 {
					t.Fatalf("the heir has %v", held)
				}
				for _, addr := range heir.addresses()[:ofS3] {
					heir.host.Track(openConn{local: netip.AddrPortFrom(addr, 9000)})
				}
				s.after(5*declineFor, 2, 2)
			})
		})
	}
}
