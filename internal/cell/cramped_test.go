package cell_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/test/openbug"
)

func (s *scene) setHostsFull(full bool) {
	for _, e := range s.Enclosures() {
		for slot := range 3 {
			e.Drive(slot).SetFull(full)
		}
	}
}

// An update that is never acked reaches the first two members. The third is away when a
// reader is shown it, and no other drive has room for a copy. Then the two drives fail.
func TestWhatAReaderWasShownWithoutRoomSurvivesTwoDrives(t *testing.T) {
	openbug.OnRequest(t, "CORE3", `a reader was shown \[1\], and the next is shown \[\]`)
	for name, full := range map[string]bool{"control: with room": false, "control: the third catches up": true, "without room": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.addUpTo(1, 1)
				s.a.host.Kill()
				s.setHostsFull(full)
				s.members[2].Lose()
				time.Sleep(10 * time.Second)
				shown := entriesSeenBy(s, s.b)

				s.members[2].Recover()
				time.Sleep(10 * time.Second)
				if name == "control: the third catches up" {
					rebuildGroup(s)
				}
				s.members[0].Lose()
				s.members[1].Lose()
				time.Sleep(10 * time.Second)
				if next := entriesSeenBy(s, join(s.World)); !slices.Equal(next, shown) {
					s.Errorf("a reader was shown %v, and the next is shown %v", shown, next)
				}
			})
		})
	}
}

// This and the next test are why the one above cannot pass: see journal/bugs/core3-reads-without-room.md.
func TestTwoMembersCannotTellWhetherAnUpdateWasAcked(t *testing.T) {
	play(t, func(s *scene) {
		slabs := func() (both []byte) {
			m := s.a.session.Map()
			for i, x := range m.Groups[s.addr.Group()].Members[:2] {
				both = append(both, s.members[i].Peek(fabric.Fast, m.Layout.SlabOffset(x.Slab), int(m.Layout.SlabSize))...)
			}
			return both
		}
		writer := s.addUpTo(1, 1)
		unacked := slabs()
		s.Must(writer.Wake())
		if !bytes.Equal(slabs(), unacked) {
			s.Error("an ack leaves a trace, which a reader without room could go by")
		}
	})
}

func TestWhatWasAckedSurvivesReadsWithoutRoomAndTwoDrives(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		s.a.host.Kill()
		s.setHostsFull(true)
		s.members[2].Lose()
		time.Sleep(10 * time.Second)
		s.expect(s.b, 1)

		s.members[2].Recover()
		time.Sleep(10 * time.Second)
		s.members[0].Lose()
		s.members[1].Lose()
		time.Sleep(10 * time.Second)
		s.expect(join(s.World), 1)
	})
}
