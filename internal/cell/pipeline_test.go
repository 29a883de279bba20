package cell_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/test/stack"
)

// hintsAge is long enough for the hint of a shared page to be doubted.
const hintsAge = 10 * time.Millisecond

// playShared plays a script on a cell that holds 1 and 2. Both front-ends have old hints that show it to be shared.
func playShared(t *testing.T, script func(*scene)) {
	t.Parallel()
	playOn(t, clustertest.Options{}, func(s *scene) {
		s.add(s.a, 1)
		s.add(s.b, 2)
		s.expect(s.a, 1, 2)
		time.Sleep(hintsAge)
		script(s)
	})
}

// readOf matches a read of a member's copy.
func (m member) readOf(enclosure int, op *fabric.Op) bool {
	return enclosure == m.enclosure && op.Offset == m.offset && op.Space == fabric.Fast && len(op.Patches) == 0
}

// addWithout is add, and fails if that sends an Op which matches.
func (s *scene) addWithout(f *frontend, entry uint32, match sim.Match) {
	s.Helper()
	var wasSent atomic.Bool
	f.host.PauseBefore(func(enclosure int, op *fabric.Op) bool {
		wasSent.CompareAndSwap(false, match(enclosure, op))
		return false
	})
	defer f.host.Disarm()
	if s.add(f, entry); wasSent.Load() {
		s.Error("the update has made a read that it could do without")
	}
}

func TestAnUpdateOfASharedPageReadsOnlyTheFirstMember(t *testing.T) {
	playShared(t, func(s *scene) {
		s.add(s.a, 3)
		s.addWithout(s.b, 4, func(e int, op *fabric.Op) bool { return s.members[1].readOf(e, op) || s.members[2].readOf(e, op) })
		s.expect(s.a, 1, 2, 3, 4)
	})
}

func TestAPipelinedUpdateCompletesTheOneOfAWriterThatHasPaused(t *testing.T) {
	playShared(t, func(s *scene) {
		sleeper := s.addUpTo(0, 3)
		s.add(s.b, 4)
		s.Must(sleeper.Wake())
		s.members[0].Empty()
		s.members[1].Empty()
		s.expect(join(s.World), 1, 2, 3, 4)
	})
}

func TestAnEditThatChangesNothingIsShownOnlyWhatIsComplete(t *testing.T) {
	playShared(t, func(s *scene) {
		s.addUpTo(0, 3)
		page, err := s.b.Update(s.Context(), s.addr, func([]byte) bool { return false })
		s.Must(err)
		s.a.host.Kill()
		s.members[0].Empty()
		s.expect(join(s.World), entries(page)...)
	})
}

// The first member is two versions ahead, and the others hold a rival of the earlier one, which went to all at once.
func TestAReaderDoesNotPassAPipelinedUpdateForARivalOfItsBase(t *testing.T) {
	t.Parallel()
	playOn(t, clustertest.Options{}, func(s *scene) {
		c, reader := join(s.World), join(s.World)
		s.add(s.a, 1)
		for _, f := range []*frontend{s.a, s.b, c, reader} {
			s.Must(refresh(f))
			s.expect(f, 1)
		}
		time.Sleep(hintsAge)
		for i, f := range []*frontend{s.b, c} {
			stack.Interrupt(f.host, f.host.PauseAfter(s.members[0].swapOf), s.adding(f, uint32(2+i)))
		}
		s.addUpTo(2, 4)
		time.Sleep(hintsAge)
		page, err := reader.Read(s.Context(), s.addr)
		s.Must(err)
		_, err = reader.Settle(s.Context(), s.addr)
		s.Must(err)
		s.expect(reader, entries(page)...)
	})
}

// Two updates in a row would outrank the acked one.
func TestNoUpdateIsPipelinedOnAnEnclosureOfAnEarlierRelease(t *testing.T) {
	playShared(t, func(s *scene) {
		host := s.NewHost()
		session, err := cluster.Join(s.Context(), earlierRelease{host}, cluster.Options{Seeds: s.Seeds(), Logger: s.a.session.Logger()})
		s.Must(err)
		s.Cleanup(session.Close)
		writer := &frontend{Store: cell.Open(session, 0), host: host}
		s.Must(refresh(s.a))
		s.Must(refresh(s.b))
		s.expect(writer, 1, 2)
		old := s.members[0].page()
		s.add(s.b, 3)
		s.members[0].hold(old) // Such a drive does not notice that it has lost a write.
		s.addUpTo(0, 4)        // from a's hint, which lacks the 3
		time.Sleep(hintsAge)
		s.add(writer, 5)
		page, err := s.b.Read(s.Context(), s.addr)
		s.Must(err)
		if !slices.Contains(entries(page), 3) {
			s.Fatalf("the cell holds %v, and has lost the acked 3", entries(page))
		}
	})
}

func TestAScoutSparesAnUpdateItsRead(t *testing.T) {
	playShared(t, func(s *scene) {
		s.add(s.a, 3)
		defer s.b.Scout(s.addr).End()
		time.Sleep(hintsAge)
		s.addWithout(s.b, 4, s.members[0].readOf)
		s.expect(s.a, 1, 2, 3, 4)
	})
}

func TestAnUpdateGoesOnFromWhatHasChangedSinceItsScout(t *testing.T) {
	playShared(t, func(s *scene) {
		defer s.b.Scout(s.addr).End()
		time.Sleep(hintsAge)
		s.add(s.a, 3)
		s.add(s.b, 4)
		s.expect(s.a, 1, 2, 3, 4)
	})
}

// This is the bound that the known issues give for LIMIT11. The old disk is from each place between two multiples of the depth.
func TestWithThreeDrivesAtFaultAPageGoesBackByAtMostSixteenUpdates(t *testing.T) {
	t.Parallel()
	const depth = 16
	for _, isReissued := range []bool{false, true} {
		for kept := range uint32(depth) {
			playOn(t, clustertest.Options{}, func(s *scene) {
				var old sim.Snapshot
				for entry := range kept + depth + 1 {
					if entry == kept {
						old = s.members[2].Snapshot()
					}
					time.Sleep(hintsAge)
					s.add([]*frontend{s.a, s.b}[entry%2], entry)
				}
				if isReissued {
					s.members[0].RollBack(s.members[0].Snapshot())
					letTheMapNotice()
					s.settle(s.b)
					s.Rebuild(s.b.session, s.b.Store)
				}
				s.members[2].RollBack(old)
				letTheMapNotice()
				s.rotAlike(5000)
				if page, err := join(s.World).Read(s.Context(), s.addr); err == nil {
					s.Errorf("the page went back from %d entries to %v", kept+depth+1, entries(page))
				} else if !errors.Is(err, cell.ErrDamaged) {
					s.Error(err)
				}
			})
		}
	}
}

// The writers' swaps of the last member never land, so it is three versions behind through no fault of its own.
func TestTwoRottenCopiesOfPipelinedUpdatesDoNotCondemnTheThird(t *testing.T) {
	playShared(t, func(s *scene) {
		acked := s.members[2].page()
		var writers []*frontend
		for range 3 {
			writers = append(writers, join(s.World))
		}
		for _, f := range writers {
			s.Must(refresh(f))
			s.expect(f, 1, 2)
		}
		time.Sleep(hintsAge)
		for i, f := range writers {
			stack.Interrupt(f.host, f.host.PauseAfter(s.members[1].swapOf), s.adding(f, uint32(3+i)))
			f.host.Kill()
		}
		if !slices.Equal(s.members[2].page(), acked) || slices.Equal(s.members[1].page(), acked) {
			s.Fatal("the updates have not piled up")
		}
		s.members[2].RollBack(s.members[2].Snapshot()) // a restart
		letTheMapNotice()
		s.rotAlike(5000)
		s.expect(join(s.World), 1, 2)
	})
}
