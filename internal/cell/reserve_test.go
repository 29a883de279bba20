package cell_test

// The rules for drives that turn a page to zeros, or that come back from the past.
// Each test fails without one; journal/design/simulation.md has the list.

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/test/stack"
)

// unwrite makes the scene's cell one that was never written.
func (s *scene) unwrite() {
	for _, m := range s.members {
		m.zero()
	}
	s.a.ForgetHints()
}

// writesWholePage matches the Op that puts a version on a member that has none.
func writesWholePage(op *fabric.Op) bool {
	return len(op.Patches) > 0 && len(op.Patches[0].Data) == cell.Size
}

func TestASettledCellStaysSettledWhenAnOldDiskReturns(t *testing.T) {
	for name, settle := range map[string]func(*scene){
		"settle":  func(s *scene) { s.settle(s.b) },
		"rebuild": func(s *scene) { s.Rebuild(s.b.session, s.b.Store) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				_, unacked, _ := s.rivals()
				without := s.members[0].Snapshot()
				s.members[0].hold(unacked)
				with := s.members[0].Snapshot()
				s.members[0].RollBack(without)
				letTheMapNotice()
				settle(s)

				// After a power cut, no member is trusted more than the one that returns.
				s.members[0].RollBack(with)
				s.members[1].RollBack(s.members[1].Snapshot())
				s.members[2].RollBack(s.members[2].Snapshot())
				letTheMapNotice()
				s.expect(join(s.World))
			})
		})
	}
}

func TestALateFirstWriteDoesNotLandOnZeroedMembers(t *testing.T) {
	for name, late := range map[string]func(*fabric.Op) bool{"every swap": isSwap, "the version": writesWholePage} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.unwrite()
				finish := s.stall(late, func(f *frontend) { s.add(f, 2) })
				s.add(s.b, 1)
				s.members[0].zero()
				s.members[1].zero()
				finish()
				s.expect(join(s.World), 1, 2)
			})
		})
	}
}

// A mender is paused while the members that it means to fill are mended by another,
// updated, and zeroed again. If its old version landed there, a reader would take
// the third member's for an update that is still on its way.
func TestALateMenderPutsNoOldVersionOnZeroedMembers(t *testing.T) {
	for name, late := range map[string]func(*fabric.Op) bool{"every swap": isSwap, "the version": writesWholePage} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.members[1].Empty()
				s.members[2].Empty()
				letTheMapNotice()
				finish := s.stall(late, func(f *frontend) { s.settle(f) })
				s.add(s.b, 1)
				s.members[1].zero()
				s.members[2].zero()
				finish()
				s.expect(join(s.World), 1)
			})
		})
	}
}

// Two menders that saw the same make the same reissue. So the late one finds its own
// bid on the first member, although it has not swapped it in. That stops no update
// which is on its way there, and which the others took before they were zeroed.
func TestALateMenderDoesNotTakeARivalsBidForItsOwn(t *testing.T) {
	play(t, func(s *scene) {
		s.members[1].Empty()
		s.members[2].Empty()
		letTheMapNotice()
		writer, meddle := s.joinMeddled() // now, since a new epoch would stop the mender
		finishMending := s.stall(isSwap, func(f *frontend) { s.settle(f) })
		s.settle(s.b)
		var once sync.Once
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			if toFirstMember := len(op.Into) == cell.Size; toFirstMember && isSwap(op) {
				once.Do(func() {
					time.Sleep(10 * time.Millisecond) // for the other members to take the update
					s.members[1].zero()
					s.members[2].zero()
					finishMending()
				})
			}
			send(op)
		})
		s.add(writer, 1)
		s.expect(join(s.World), 1)
	})
}

// The first copy of an Op that was resent may land at any time, and bring the
// reservation back.
func TestAReservationThatWasResentIsNotBuiltOn(t *testing.T) {
	play(t, func(s *scene) {
		s.unwrite()
		f, meddle := s.joinMeddled()
		var resent sync.Map
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			if _, found := resent.Load(string(op.Compare.Data)); found && writesWholePage(op) {
				s.Errorf("a version is written over a reservation that may come back")
			}
			send(op)
			if isSwap(op) && slices.Max(op.Compare.Data) == 0 {
				resent.Store(string(op.Patches[0].Data), true)
				op.Resent = true
			}
		})
		s.add(f, 1)
		s.expect(s.b, 1)
	})
}

// A mender dies after its bid, and the member that took the bid is zeroed. The
// next mender cannot see that bid, but an older image of the drive still has it.
func TestAReissueIsAboveABidThatAMemberHasForgotten(t *testing.T) {
	play(t, func(s *scene) {
		base, one, two := s.rivals()
		s.hold(one, two, base)
		s.expect(s.b, 1)
		s.hold(s.members[0].page(), two, base)
		withBid := s.members[0].Snapshot()
		s.members[0].zero()
		s.expect(join(s.World), 2)

		s.members[0].RollBack(withBid)
		s.members[1].Empty()
		s.expect(join(s.World), 2)
	})
}

func TestAZeroedCopyMakesItsDriveSuspect(t *testing.T) {
	play(t, func(s *scene) {
		s.members[1].zero()
		s.expect(s.b)
		letTheMapNotice()
		for i, x := range s.b.session.Map().Groups[s.addr.Group()].Members {
			if (x.State == cluster.Suspect) != (i == 1) {
				s.Errorf("member %d is %v", i, x.State)
			}
		}
	})
}

// Only the maker of a reservation may build on it, so the others must let it finish.
func TestACrowdFillsAnEmptyMemberOnSlowDrives(t *testing.T) {
	play(t, func(s *scene) {
		const crowd, writeTime = 30, 100 * time.Millisecond
		s.add(s.a, 1)
		var readers []*frontend
		for range crowd {
			f, meddle := s.joinMeddled()
			meddle(func(op *fabric.Op, send func(*fabric.Op)) {
				if isSwap(op) {
					time.Sleep(writeTime)
				}
				send(op)
			})
			readers = append(readers, f)
		}
		s.members[2].Empty()
		letTheMapNotice()
		began := time.Now()
		var done sync.WaitGroup
		for _, f := range readers {
			time.Sleep(writeTime / crowd)
			done.Go(func() { s.expect(f, 1) })
		}
		done.Wait()
		if took := time.Since(began); took > 30*writeTime {
			s.Errorf("the reads took %v", took)
		}
	})
}

// A claim that found no room on one member has left reservations on the others.
func TestAHalfReservedCellDoesNotHoldUpAScrub(t *testing.T) {
	play(t, func(s *scene) {
		// Find a cell for which the drives have not yet made room.
		s.addr += 40
		s.members[2].SetFull(true)
		if err := s.adding(s.a, 1)(); !errors.Is(err, cell.ErrFull) {
			s.Fatalf("update: %v, want ErrFull", err)
		}
		began := time.Now()
		for range 20 {
			_, err := s.b.Scrub(s.Context(), s.addr)
			s.Must(err)
		}
		if took := time.Since(began); took > 100*time.Millisecond {
			s.Errorf("the scrubs took %v", took)
		}
		s.members[2].SetFull(false)
		s.add(s.a, 1)
		s.expect(s.b, 1)
	})
}

// A cell's first writer dies before or after its version has reached one member, and so does
// the scrub that comes upon it. Nothing was acked and no drive has failed, so no copy is bad.
func TestAHalfMendedCellHasNoBadCopies(t *testing.T) {
	isFirstVersion := func(_ int, op *fabric.Op) bool { return writesWholePage(op) }
	play(t, func(s *scene) {
		for _, versionLands := range []bool{false, true} {
			for step, pause := range stack.EveryPause() {
				s.addr++ // one that was never written
				writer := join(s.World)
				trap := writer.host.PauseBefore
				if versionLands {
					trap = writer.host.PauseAfter
				}
				stack.Interrupt(writer.host, trap(isFirstVersion), s.adding(writer, 1))
				writer.host.Kill()

				scrubber := join(s.World)
				pause(scrubber.host, func() error {
					_, err := scrubber.Scrub(s.Context(), s.addr)
					return err
				})
				scrubber.host.Kill()

				if _, bad, err := s.b.Audit(s.Context(), s.addr); bad > 0 || err != nil {
					s.Errorf("version lands: %v, step %d: %d bad copies, %v", versionLands, step, bad, err)
				}
			}
		}
	})
}

// An audit reads some copies before a cell's first write, and the rest after its second.
func TestAnAuditOfANewCellFindsNoBadCopies(t *testing.T) {
	play(t, func(s *scene) {
		for step, pause := range stack.EveryPause() {
			s.addr++ // one that was never written
			var bad int
			auditor := pause(s.b.host, func() (err error) {
				_, bad, err = s.b.Audit(s.Context(), s.addr)
				return err
			})
			s.add(s.a, 1)
			s.add(s.a, 2)
			if err := auditor.Wake(); bad > 0 || err != nil {
				s.Errorf("step %d: %d bad copies, %v", step, bad, err)
			}
		}
	})
}
