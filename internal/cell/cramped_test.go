package cell_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

func (s *scene) setHostsFull(full bool) {
	for _, e := range s.Enclosures() {
		for slot := range 3 {
			e.Drive(slot).SetFull(full)
		}
	}
}

// readWhileTheThirdIsAway returns what a reader is shown meanwhile.
func (s *scene) readWhileTheThirdIsAway() []uint32 {
	s.a.host.Kill()
	s.members[2].Lose()
	time.Sleep(10 * time.Second)
	shown := entriesSeenBy(s, s.b)
	s.members[2].Recover()
	time.Sleep(10 * time.Second)
	return shown
}

func (s *scene) strikeTheFirstTwo(fault func(*sim.Drive)) {
	fault(s.members[0].Drive)
	fault(s.members[1].Drive)
	time.Sleep(10 * time.Second)
}

func (s *scene) expectReadToFail() {
	s.Helper()
	if _, err := join(s.World).Read(s.Context(), s.addr); !errors.Is(err, cell.ErrDamaged) {
		s.Errorf("a read from the member that was away ended with %v", err)
	}
}

// An update that is never acked reaches the first two members. The third is away when a
// reader is shown it, and no other drive has room for a copy. Then the two drives fail.
func TestWhatAReaderWasShownWithoutRoomIsNeverUndone(t *testing.T) {
	for name, full := range map[string]bool{"with room": false, "the third catches up": true, "without room": true} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.addUpTo(1, 1)
				s.setHostsFull(full)
				shown := s.readWhileTheThirdIsAway()
				if name == "the third catches up" {
					rebuildGroup(s)
				}
				s.strikeTheFirstTwo((*sim.Drive).Lose)
				if name == "without room" {
					s.expectReadToFail()
					s.members[1].Recover()
					time.Sleep(10 * time.Second)
				}
				if next := entriesSeenBy(s, join(s.World)); !slices.Equal(next, shown) {
					s.Errorf("a reader was shown %v, and the next is shown %v", shown, next)
				}
			})
		})
	}
}

// The two drives are not lost, but put back from images that were taken before the update.
func TestWhatAReaderWasShownWithoutRoomIsNotUndoneByOldDisks(t *testing.T) {
	play(t, func(s *scene) {
		images := make(map[*sim.Drive]sim.Snapshot)
		for _, x := range s.members[:2] {
			images[x.Drive] = x.Snapshot()
		}
		s.addUpTo(1, 1)
		s.setHostsFull(true)
		if shown := s.readWhileTheThirdIsAway(); !slices.Equal(shown, []uint32{1}) {
			s.Fatalf("a reader was shown %v", shown)
		}
		s.strikeTheFirstTwo(func(d *sim.Drive) { d.RollBack(images[d]) })
		s.expectReadToFail()
	})
}

// The update reaches only the first drive, and the reader copies it to the second. Then the
// first is lost, and the second is put back from an image that was taken just before the read.
func TestWhatAReaderCopiedWithoutRoomIsNotUndoneByARecentImage(t *testing.T) {
	play(t, func(s *scene) {
		s.addUpTo(0, 1)
		s.setHostsFull(true)
		s.a.host.Kill()
		s.members[2].Lose()
		for range 10 {
			_, err := s.b.session.Seal(s.Context())
			s.Must(err)
			time.Sleep(time.Second)
		}
		image := s.members[1].Snapshot()
		s.expect(s.b, 1)
		s.members[2].Recover()
		time.Sleep(10 * time.Second)

		s.members[0].Lose()
		s.members[1].RollBack(image)
		time.Sleep(10 * time.Second)
		s.expectReadToFail()
	})
}

func TestARestartOfTheSoleHoldersNeedsNoOperator(t *testing.T) {
	play(t, func(s *scene) {
		s.addUpTo(1, 1)
		s.setHostsFull(true)
		s.readWhileTheThirdIsAway()
		for range 2 {
			s.strikeTheFirstTwo(func(d *sim.Drive) { d.RollBack(d.Snapshot()) })
		}
		s.expect(join(s.World), 1)
	})
}

// The hosts fill up after the successor has been chosen, so it is a reader that finds out.
func TestAReadWithoutRoomWaitsForTheMapToListItsCopies(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		s.members[2].Lose()
		time.Sleep(10 * time.Second)
		s.setHostsFull(true)
		s.expect(s.b, 1)
		if g := s.b.session.Map().Groups[s.addr.Group()]; len(g.Sole) == 0 {
			s.Errorf("the page was read, and the group is %+v", g)
		}
	})
}

// This is why the member that was away cannot be trusted even if it has everything: see journal/bugs/core3-reads-without-room.md.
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
	for name, fault := range map[string]func(*sim.Drive){"lost": (*sim.Drive).Lose, "emptied": (*sim.Drive).Empty} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				members := s.a.session.Map().Groups[s.addr.Group()].Members
				s.add(s.a, 1)
				s.setHostsFull(true)
				if shown := s.readWhileTheThirdIsAway(); !slices.Equal(shown, []uint32{1}) {
					s.Errorf("a reader was shown %v", shown)
				}
				s.strikeTheFirstTwo(fault)
				s.expectReadToFail()
				_, err := s.b.session.Apply(s.Context(), cluster.DeclareLost(members[0].Drive, members[1].Drive))
				s.Must(err)
				s.expect(join(s.World), 1)
			})
		})
	}
}
