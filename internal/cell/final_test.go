package cell_test

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/test/stack"
)

func (s *scene) makeCut() uint64 {
	cut, err := s.b.session.MakeCut(s.Context())
	s.Must(err)
	return cut
}

func (s *scene) expectFinal(cut uint64, want ...uint32) {
	s.Helper()
	pages, err := s.b.ReadAllFinal(s.Context(), []cell.Addr{s.addr}, cut)
	s.Must(err)
	if got := entries(pages[0]); !slices.Equal(got, want) {
		s.Errorf("the cell holds %v, want %v", got, want)
	}
	if !pages[0].FinalFor(cut) || !s.b.Hint(s.addr).FinalFor(cut) {
		s.Error("the page or its hint is not final")
	}
}

func TestAFinalReadCompletesAnUpdateFromBeforeTheCut(t *testing.T) {
	play(t, func(s *scene) {
		s.addUpTo(0, 1)
		cut := s.makeCut()
		s.expect(s.b)
		if s.b.Hint(s.addr).FinalFor(cut) {
			s.Error("a read that passed the update is final")
		}
		s.expectFinal(cut, 1)
		if s.b.Hint(s.addr).FinalFor(s.makeCut()) {
			s.Error("the page is final for a later cut")
		}
	})
}

func TestAnUpdateThatWasHeldOverACutIsEditedAgain(t *testing.T) {
	play(t, func(s *scene) {
		var cutAtLastEdit uint64
		held := stack.Interrupt(s.a.host, s.a.host.PauseBefore(s.members[0].swapOf), func() error {
			_, err := s.a.Update(s.Context(), s.addr, func(body []byte) bool {
				cutAtLastEdit = s.a.session.Map().Cut
				return appending(1)(body)
			})
			return err
		})
		cut := s.makeCut()
		s.expectFinal(cut)
		s.Must(held.Wake())
		if cutAtLastEdit != cut {
			s.Errorf("the update took effect after cut %d, as one of cut %d", cut, cutAtLastEdit)
		}
	})
}

func TestAFinalReadNeedsNoRoomForAThirdCopy(t *testing.T) {
	play(t, func(s *scene) {
		s.addUpTo(0, 1)
		cut := s.makeCut()
		s.a.host.Kill()
		s.setHostsFull(true)
		s.members[2].Lose()
		time.Sleep(10 * time.Second)
		s.expectFinal(cut, 1)
	})
}
