package cluster_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	. "shoal/internal/cluster"
)

func TestSessionsHearEachOthersLoads(t *testing.T) {
	play(t, 3, func(s *scene) {
		told, note := Load{Busy: 25, Rate: 3e9, Withheld: 0.6, IsAside: true}, bytes.Repeat([]byte{0xff}, MaxNote)
		s.sessions[0].SetLoad(Load{Busy: 1})
		s.sessions[1].SetLoad(told)
		s.sessions[1].SetNote(note)
		time.Sleep(time.Second)
		loads := s.sessions[0].PeerLoads()
		if len(loads) != 1 || loads[0].Busy != told.Busy || math.Abs(loads[0].Rate/told.Rate-1) > 0.01 || loads[0].Age > time.Second {
			s.Errorf("one other session has told %+v, and the loads are %+v", told, loads)
		}
		if len(loads) == 1 && (math.Abs(loads[0].Withheld-told.Withheld) > 0.01 || !loads[0].IsAside) {
			s.Errorf("it is heard as %+v", loads[0])
		}
		if heard := s.sessions[0].Peers()[1].Note; !bytes.Equal(heard, note) {
			s.Errorf("its note is heard as %x", heard)
		}
	})
}
