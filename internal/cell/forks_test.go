package cell_test

// The rules that let an update go to all members at once. Each test fails
// without one; journal/design/simulation.md has the list.

import (
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

func (m member) page() []byte { return m.Peek(fabric.Fast, m.offset, cell.Size) }

// hold sets a member's copy, as if just those Ops had landed there that lead to it.
func (m member) hold(page []byte) { m.Poke(fabric.Fast, m.offset, page) }

func (m member) zero() { m.hold(make([]byte, cell.Size)) }

func (s *scene) hold(pages ...[]byte) {
	for i, page := range pages {
		s.members[i].hold(page)
	}
}

// rivals returns the cell's page, and what updates 1 and 2 would each make of it.
func (s *scene) rivals() (base, one, two []byte) {
	base = s.members[0].page()
	successor := func(entry uint32) []byte {
		defer s.hold(base, base, base)
		s.add(join(s.World), entry)
		return s.members[0].page()
	}
	return base, successor(1), successor(2)
}

func (s *scene) settle(f *frontend) []uint32 {
	s.Helper()
	page, err := f.Settle(s.Context(), s.addr)
	s.Must(err)
	return entries(page)
}

// stall starts a call, whose Ops each wait if late says so. It returns what lets
// them go, and waits for the call.
func (s *scene) stall(late func(*fabric.Op) bool, call func(*frontend)) (finish func()) {
	f, meddle := s.joinMeddled()
	released := make(chan struct{})
	meddle(func(op *fabric.Op, send func(*fabric.Op)) {
		if late(op) {
			<-released
		}
		send(op)
	})
	var done sync.WaitGroup
	done.Go(func() { call(f) })
	time.Sleep(10 * time.Millisecond)
	return func() {
		close(released)
		done.Wait()
	}
}

func isSwap(op *fabric.Op) bool { return len(op.Patches) > 0 }

// Were a rival copied, a slow reader who chose the other could still copy that over it.
func TestAForkIsReissuedNotCopied(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		var seen []uint32
		finish := s.stall(isSwap, func(f *frontend) { seen = s.settle(f) })
		s.members[2].hold(two) // its writer's last Op
		shown := s.settle(s.b)
		if finish(); !slices.Equal(seen, shown) {
			s.Fatalf("one reader saw %v, and another %v", shown, seen)
		}
		s.members[0].hold(one) // as an old disk would
		s.members[1].Empty()
		s.expect(join(s.World), shown...)
	})
}

// The member that is away holds a rival of what the others would otherwise copy.
func TestAVersionIsReissuedInALaterConfiguration(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		away := s.Enclosure(s.members[0].enclosure)
		away.Freeze()
		time.Sleep(5 * time.Second)
		s.expect(s.b, 2)
		away.Thaw()
		time.Sleep(5 * time.Second)
		s.members[1].Empty()
		s.members[2].Empty()
		letTheMapNotice() // and recall it
		s.expect(join(s.World), 2)
	})
}

// An update in doubt counts as refused once the counter has reached its own.
func TestAReissueIsAboveWhatAMemberHasForgotten(t *testing.T) {
	play(t, func(s *scene) {
		_, one, _ := s.rivals()
		s.members[0].hold(one)
		withUpdate := s.members[0].Snapshot()
		s.members[0].zero()
		s.settle(s.b)
		s.members[0].RollBack(withUpdate)
		s.members[1].Empty()
		s.expect(join(s.World))
	})
}

// Menders that die one after another can take a member's counter anywhere.
func TestALaterConfigurationBeatsAHigherCounter(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		s.expect(s.b, 1)
		s.hold(s.members[0].page(), two, base) // the mender got no further than its bid
		withBid := s.members[0].Snapshot()
		s.hold(base, base, base) // two old disks
		s.members[0].RollBack(s.members[0].Snapshot())
		s.members[1].RollBack(s.members[1].Snapshot())
		letTheMapNotice()
		s.add(join(s.World), 3)
		s.Rebuild(s.b.session, s.b.Store)

		s.members[0].RollBack(withBid)
		s.expect(join(s.World), 3)
	})
}

// A member that has been zeroed grants a late claim of a cell that is taken.
func TestOfRivalsTheOneWithMostMembersWins(t *testing.T) {
	play(t, func(s *scene) {
		blank := make([]byte, cell.Size)
		s.hold(blank, blank, blank)
		_, acked, late := s.rivals()
		s.hold(late, acked, acked)
		s.expect(join(s.World), 1)
	})
}

func TestAReaderPassesOnlyOneMemberThatIsAhead(t *testing.T) {
	playOnThreeCopies(t, func(s *scene) {
		for behind := range s.members {
			old := s.members[behind].page()
			s.settle(s.b) // so that b has the old page to hand
			s.add(s.a, uint32(behind))
			s.members[behind].hold(old) // a write that the drive lost
			s.expect(s.b, []uint32{0, 1, 2}[:behind+1]...)
		}
	})
}

// A reader does not see the members at one instant. In the next three tests they
// hold what it may see, and the version that two seem to agree on has lost.

func TestAReaderPassesNoReissuedVersion(t *testing.T) {
	play(t, func(s *scene) {
		_, one, _ := s.rivals()
		s.members[2].zero()
		s.settle(s.b)
		s.hold(s.members[0].page(), one, one)
		s.expect(join(s.World))
	})
}

func TestAReaderPassesOnlyTheVeryNextVersion(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		s.add(s.b, 3)
		s.hold(s.members[0].page(), two, two)
		s.expect(join(s.World), 1, 3)
	})
}

func TestAReaderPassesNothingIfTheOthersDisagree(t *testing.T) {
	playOnThreeCopies(t, func(s *scene) {
		_, one, two := s.rivals()
		for range 2 { // sessions differ in whom they ask for the page
			s.hold(one, one, one)
			reader := join(s.World)
			s.expect(reader, 1)
			s.add(join(s.World), 3)
			s.hold(s.members[0].page(), one, two) // the third lost a write, and took a late rival
			s.expect(reader, 1, 3)
			join(s.World)
		}
	})
}

// What two old disks agree on need not be the version before the third's.
func TestAReaderPassesNoUpdateFromAnEarlierConfiguration(t *testing.T) {
	play(t, func(s *scene) {
		second, third := s.members[1].Snapshot(), s.members[2].Snapshot()
		s.add(s.a, 1)
		s.members[1].RollBack(second)
		s.members[2].RollBack(third)
		s.expect(join(s.World), 1)
	})
}

func TestAReaderTakesNoWordFromBlankMembers(t *testing.T) {
	play(t, func(s *scene) {
		s.members[1].zero()
		s.members[2].zero()
		if page, err := s.b.Read(s.Context(), s.addr); err != nil || page.Empty() {
			s.Fatalf("a cell that was claimed reads as free: %v", err)
		}
	})
}

// Were the old version simply put back, the writer would wake, finish, and ack
// an update that only two members have.
func TestAFullMemberThatHasForgottenItsVersionIsOutbid(t *testing.T) {
	for name, forget := range map[string]func(member){
		"blank":   member.zero,
		"garbled": func(m member) { m.hold(make([]byte, 12)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				sleeper := s.addUpTo(0, 1)
				forget(s.members[0])
				s.settle(s.b)
				s.Must(sleeper.Wake())
				s.members[1].Empty()
				s.members[2].Empty()
				s.expect(join(s.World), 1)
			})
		})
	}
}

// The swap loses the first member and wins the others, and so is reissued.
func TestASwapThatLandsInPartIsInDoubt(t *testing.T) {
	play(t, func(s *scene) {
		_, one, _ := s.rivals()
		s.members[0].hold(one)
		s.add(s.a, 2)
		s.expect(s.b, 2)
	})
}

func TestTwoRottenRivalsDoNotCondemnASuspectMember(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		s.members[2].RollBack(s.members[2].Snapshot()) // a restart
		s.members[0].rot()
		s.members[1].rot()
		letTheMapNotice()
		s.expect(join(s.World))
	})
}

// The sound member is read before two updates, and the rotten ones after.
func TestACellIsNotCondemnedOnOneSurvey(t *testing.T) {
	play(t, func(s *scene) {
		s.members[2].RollBack(s.members[2].Snapshot()) // a restart
		letTheMapNotice()
		m := s.a.session.Map()
		if m.Groups[s.addr.Group()].Members[2].State != cluster.Suspect {
			s.Fatal("the member is not suspect, which proves nothing")
		}
		f, meddle := s.joinMeddled()
		stale := s.members[2].page()
		s.add(s.a, 1)
		s.add(s.a, 2)
		s.members[0].rot()
		s.members[1].rot()
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			if send(op); slices.Equal(op.Into, s.members[2].page()) {
				meddle(nil)
				copy(op.Into, stale)
			}
		})
		_, err := f.Scrub(s.Context(), s.addr)
		s.Must(err)
		s.expect(f, 1, 2)
	})
}

func TestAStaleWriterCannotUndoAnUpdateThatTwoDrivesHaveLost(t *testing.T) {
	play(t, func(s *scene) {
		s.expect(s.b)
		before := []sim.Snapshot{s.members[0].Snapshot(), s.members[1].Snapshot()}
		s.add(s.a, 1)
		for i, old := range before {
			s.members[i].LoseWrites(old, s.members[i].offset, cell.Size)
		}
		s.add(s.b, 2)
		s.expect(join(s.World), 1, 2)
	})
}
