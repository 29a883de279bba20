package floating

import (
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func (s *station) addresses() (held []netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for addr, holder := range s.holders {
		if holder == s {
			held = append(held, addr)
		}
	}
	return held
}

func (s *station) handOver(count int) {
	for _, addr := range s.addresses()[:count] {
		if !s.host.CanHandOver(addr) {
			s.Fatalf("%v cannot be handed over", addr)
		}
		s.host.HandOver(addr)
	}
}

func TestAddressesThatAreHandedOverStayAwayForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 16)
		stations := s.start(4)
		s.after(rebalanced, 4, 4, 4, 4)
		stations[0].handOver(3)
		if moved := s.after(2*time.Second, 1, 5, 5, 5); moved != 3 {
			t.Errorf("%d addresses moved, want 3", moved)
		}
		if moved := s.after(declineFor-3*time.Second, 1, 5, 5, 5); moved != 0 {
			t.Errorf("%d more addresses moved", moved)
		}
		s.after(rebalanced, 4, 4, 4, 4)
	})
}

func TestNoAddressIsLeftWithoutAHolderAfterAHandOver(t *testing.T) {
	for name, killed := range map[string][]int{"the giver dies": {0}, "an heir dies": {1}, "all heirs die": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 250 * time.Millisecond {
				synctest.Test(t, func(t *testing.T) {
					s := newSegment(t, 6)
					stations := s.start(3)
					s.after(rebalanced, 2, 2, 2)
					stations[0].handOver(2)
					time.Sleep(delay)
					for _, i := range killed {
						stations[i].machine.Kill()
					}
					time.Sleep(3 * time.Second)
					held := 0
					for i, station := range stations {
						if !slices.Contains(killed, i) {
							held += len(station.addresses())
						}
					}
					if held != 6 {
						t.Errorf("after a death %v into the hand-over, the living hold %d addresses of 6", delay, held)
					}
				})
			}
		})
	}
}

func TestNoHandOverBreaksAConnectionThatIsSpared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const port = 9000
		s := newSegment(t, 4)
		stations := s.start(2)
		s.after(rebalanced, 2, 2)
		stations[0].handOver(1)
		s.after(2*time.Second, 1, 3)
		for _, st := range stations {
			st.host.Spare(port)
			for _, addr := range st.addresses() {
				st.host.Track(openConn{local: netip.AddrPortFrom(addr, port)})
				if st.host.CanHandOver(addr) {
					t.Errorf("%v can be handed over", addr)
				}
			}
		}
		if moved := s.after(2*declineFor, 1, 3); moved != 0 {
			t.Errorf("%d addresses moved", moved)
		}
	})
}

type openConn struct {
	Conn
	local netip.AddrPort
}

func (c openConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c openConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{10, 0, 0, 20}, Port: 5000} }

func (c openConn) SyscallConn() (syscall.RawConn, error) { return openSocket{}, nil }
func (c openConn) SetLinger(int) error                   { return nil }
func (c openConn) Close() error                          { return nil }

type openSocket struct{ syscall.RawConn }

func (openSocket) Control(func(uintptr)) error { return nil }
