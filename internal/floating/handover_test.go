package floating

import (
	"net/netip"
	"slices"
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
		if moved := s.after(1500*time.Millisecond, 1, 5, 5, 5); moved != 3 {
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
