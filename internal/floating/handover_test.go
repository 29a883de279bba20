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

func TestNoHandOverBreaksAConnectionThatMightNotSurvive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 4)
		stations := s.start(2)
		s.after(rebalanced, 2, 2)
		for _, addr := range stations[0].addresses() {
			stations[0].host.Track(openConn{local: netip.AddrPortFrom(addr, 2049), survives: true})
		}
		stations[0].handOver(1)
		s.after(2*time.Second, 1, 3)
		for _, st := range stations {
			for _, addr := range st.addresses() {
				st.host.Track(openConn{local: netip.AddrPortFrom(addr, 9000)})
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

func TestAnAddressStaysForAClientThatConnectsAsItGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 4)
		giver := s.start(2)[0]
		s.after(rebalanced, 2, 2)
		connect := func(client netip.AddrPort) {
			s.mu.Lock()
			defer s.mu.Unlock()
			giver.lastMoment = client
		}
		connect(netip.MustParseAddrPort("10.0.0.21:5000"))
		giver.handOver(1)
		if raises := s.after(2*time.Second, 2, 2); raises == 0 {
			t.Error("no hand-over was tried")
		}
		connect(netip.AddrPort{})
		s.after(2*time.Second, 1, 3)
	})
}

// The manual gives S3 a part of the pool. Its clients never hang up.
func TestAnAddressReturnsFromAnHeirThatServesS3AtAnother(t *testing.T) {
	for ofS3 := range 3 {
		synctest.Test(t, func(t *testing.T) {
			s := newSegment(t, 4)
			stations := s.start(2)
			s.after(rebalanced, 2, 2)
			stations[0].handOver(1)
			s.after(2*time.Second, 1, 3)
			addr := slices.SortedFunc(slices.Values(stations[1].addresses()), netip.Addr.Compare)[ofS3]
			stations[1].host.Track(openConn{local: netip.AddrPortFrom(addr, 9000)})
			if moved := s.after(declineFor+rebalanced, 2, 2); moved != 1 || !stations[1].host.answers(addr) {
				t.Errorf("%d addresses moved, and the heir has %v; want one, and not %v", moved, stations[1].addresses(), addr)
			}
		})
	}
}

// A front-end lowers all its addresses whenever it is in doubt, but keeps their connections.
func TestAPauseLetsNoAddressGoThatMustStay(t *testing.T) {
	for delay := time.Duration(0); delay < roundInterval; delay += vouchInterval / 2 {
		synctest.Test(t, func(t *testing.T) {
			s := newSegment(t, 4)
			stations := s.start(2)
			s.after(rebalanced, 2, 2)
			stations[0].handOver(1)
			s.after(2*time.Second, 1, 3)
			heir := stations[1]
			for _, addr := range heir.addresses() {
				heir.host.Track(openConn{local: netip.AddrPortFrom(addr, 9000)})
			}
			s.after(declineFor+rebalanced+delay, 1, 3)
			heir.host.vouch(errPaused)
			s.after(rebalanced, 1, 3)
		})
	}
}

// The kernel also has the connections of the portmapper, of the admin port and of other programs.
func TestAnAddressIsNotLoweredForAConnectionThatOnlyTheKernelKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 4)
		stations := s.start(2)
		s.after(rebalanced, 2, 2)
		stations[0].handOver(1)
		s.after(2*time.Second, 1, 3)
		heir := stations[1]
		s.mu.Lock()
		heir.untracked = []flow{{netip.MustParseAddrPort("10.0.0.21:5000"), 9002}}
		s.mu.Unlock()
		if heir.host.CanHandOver(heir.addresses()[0]) {
			t.Error("its other clients would be stopped for a hand-over that cannot be made")
		}
		if raises := s.after(declineFor+rebalanced, 1, 3); raises != 0 {
			t.Errorf("addresses were lowered and raised %d times", raises)
		}
	})
}

func TestAddressesStayAwayForAsLongAsTheyAreKeptAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 4)
		stations := s.start(2)
		s.after(rebalanced, 2, 2)
		stations[0].handOver(1)
		for range 3 {
			s.after(declineFor-time.Second, 1, 3)
			stations[0].host.KeepAway()
		}
		s.after(declineFor+rebalanced, 2, 2)
		if stations[0].host.KeepAway(); stations[0].host.declines() {
			t.Error("one that has all its addresses declines more")
		}
	})
}

func TestTheKernelTellsOfAConnectionThatHasYetToBeAccepted(t *testing.T) {
	for _, listenAt := range []string{"127.0.0.1:0", ":0"} {
		l, err := net.Listen("tcp", listenAt)
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		server := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), endpoint(l.Addr()).Port())
		client, err := net.Dial("tcp", server.String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		want := flow{endpoint(client.LocalAddr()), server.Port()}
		flows, err := new(port).flows(server.Addr())
		if err != nil || !slices.Contains(flows, want) {
			t.Errorf("%v is not among the %d connections: %v", want, len(flows), err)
		}
		if slices.ContainsFunc(flows, func(f flow) bool { return f.client.Port() == 0 }) {
			t.Error("a listener is taken for a connection")
		}
	}
}

type openConn struct {
	Conn
	local    netip.AddrPort
	survives bool
}

func (c openConn) SurvivesMove() bool { return c.survives }

func (c openConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c openConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{10, 0, 0, 20}, Port: 5000} }

func (c openConn) SyscallConn() (syscall.RawConn, error) { return openSocket{}, nil }
func (c openConn) SetLinger(int) error                   { return nil }
func (c openConn) Close() error                          { return nil }

type openSocket struct{ syscall.RawConn }

func (openSocket) Control(func(uintptr)) error { return nil }
