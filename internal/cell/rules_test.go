package cell_test

// Each test here fails without one rule. journal/design/simulation.md has the list.

import (
	"context"
	"errors"
	"slices"
	"sync"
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

type frontend struct {
	*cell.Store
	w       *stack.World
	session *cluster.Session
	host    *sim.Host
}

func join(w *stack.World) *frontend {
	session, host := w.Join(w.T)
	return &frontend{cell.Open(session, 0), w, session, host}
}

// claim makes an empty log.
func (f *frontend) claim() cell.Addr {
	body := make([]byte, cell.BodySize)
	body[len(body)-1] = 1
	a, err := f.Claim(f.w.Context(), body)
	f.w.Must(err)
	return a
}

// A scene is one cell, the drives that hold it, and two front-ends.
type scene struct {
	*stack.World
	a, b    *frontend
	addr    cell.Addr
	members [cluster.Copies]member
}

type member struct {
	*sim.Drive
	enclosure int
	offset    int64 // of the cell
}

// play runs a script twice: with lookups, and with reads that ask every member.
func play(t *testing.T, script func(*scene)) {
	playOnThreeCopies(t, script)
	playOn(t, clustertest.Options{}, script)
}

// playOnThreeCopies is for a script in which a drive loses a write and does not notice, as one of an earlier release may.
func playOnThreeCopies(t *testing.T, script func(*scene)) {
	t.Parallel()
	playOn(t, clustertest.Options{Without: []cluster.Feature{cluster.OneCopy}}, script)
}

func playOn(t *testing.T, o clustertest.Options, script func(*scene)) {
	stack.Run(t, o, func(w *stack.World) {
		s := &scene{World: w, a: join(w), b: join(w)}
		s.addr = s.a.claim()
		m, err := s.a.session.Refresh(w.Context()) // or b's epoch would stop a, before any rule could
		w.Must(err)
		for i, x := range m.Groups[s.addr.Group()].Members {
			offset := m.Layout.SlabOffset(x.Slab) + int64(uint32(s.addr))*cell.Size
			s.members[i] = member{w.Drive(m, x.Drive), int(m.Drives[x.Drive].Enclosure), offset}
		}
		script(s)
	})
}

func (s *scene) adding(f *frontend, entry uint32) func() error {
	return func() error {
		_, err := f.Update(s.Context(), s.addr, appending(entry))
		return err
	}
}

func (s *scene) add(f *frontend, entry uint32) {
	s.Helper()
	s.Must(s.adding(f, entry)())
}

func (s *scene) expect(f *frontend, want ...uint32) {
	s.Helper()
	page, err := f.Read(s.Context(), s.addr)
	s.Must(err)
	if got := entries(page); !slices.Equal(got, want) {
		s.Fatalf("the cell holds %v, want %v", got, want)
	}
}

// swapOf matches a change to a member's copy.
func (m member) swapOf(enclosure int, op *fabric.Op) bool {
	return enclosure == m.enclosure && op.Offset == m.offset && len(op.Patches) > 0
}

// addUpTo pauses a's update once it has reached the given member, and no further.
func (s *scene) addUpTo(member int, entry uint32) *stack.Sleeper {
	return stack.Interrupt(s.a.host, s.a.host.PauseAfter(s.members[member].swapOf), s.adding(s.a, entry))
}

func (m member) rot() { m.Flip(fabric.Fast, m.offset+cell.Size-cell.BodySize) }

func letTheMapNotice() { time.Sleep(time.Second) }

func TestAReaderPassesAnUpdateThatOnlyTheFirstMemberHas(t *testing.T) {
	play(t, func(s *scene) {
		sleeper := s.addUpTo(0, 1)
		s.expect(s.b)
		_, err := s.b.Settle(s.Context(), s.addr)
		s.Must(err)
		s.expect(s.b, 1)
		s.Must(sleeper.Wake())
		s.expect(s.a, 1)
	})
}

func TestWhatAReaderWasShownSurvivesTwoDrives(t *testing.T) {
	play(t, func(s *scene) {
		s.addUpTo(1, 1)
		s.expect(s.b, 1)
		s.a.host.Kill()
		s.members[0].Empty()
		s.members[1].Empty()
		s.expect(join(s.World), 1)
	})
}

// replaceThenLoseTheRest has the first member replaced while it is silent, and
// then empties the two others before anything is rebuilt. It returns a second
// cell of the group, which only the silent member still has.
func (s *scene) replaceThenLoseTheRest() (untouched cell.Addr) {
	for untouched = s.a.claim(); untouched.Group() != s.addr.Group(); {
		untouched = s.a.claim()
	}
	s.add(s.a, 1)
	s.Enclosure(s.members[0].enclosure).Freeze()
	s.add(s.a, 2)
	time.Sleep(5 * time.Second) // for the witnesses to move
	s.members[1].Empty()
	s.members[2].Empty()
	letTheMapNotice()
	s.expectDamage(untouched)
	s.Enclosure(s.members[0].enclosure).Thaw()
	time.Sleep(5 * time.Second)
	return untouched
}

func (s *scene) expectDamage(a cell.Addr) {
	s.Helper()
	if _, err := s.b.Read(s.Context(), a); !errors.Is(err, cell.ErrDamaged) {
		s.Fatalf("read: %v, want ErrDamaged", err)
	}
}

func TestAReplacedMemberIsRecalledIfTheOthersFail(t *testing.T) {
	play(t, func(s *scene) {
		untouched := s.replaceThenLoseTheRest()
		s.expect(s.b, 1, 2)
		if page, err := s.b.Read(s.Context(), untouched); err != nil || page.Empty() {
			s.Fatalf("the page that only the recalled member had is gone: %v", err)
		}
	})
}

func TestARecalledMemberDoesNotCountWithoutItsSuccessor(t *testing.T) {
	play(t, func(s *scene) {
		s.replaceThenLoseTheRest()
		m := s.b.session.Map()
		for _, x := range m.Groups[s.addr.Group()].Members {
			if isSuccessor := !slices.ContainsFunc(s.members[:], func(o member) bool { return o.Drive == s.Drive(m, x.Drive) }); isSuccessor {
				s.Drive(m, x.Drive).Empty()
			}
		}
		letTheMapNotice()
		s.expectDamage(s.addr)
	})
}

// replaceTwiceThenLoseTheRest has the first member, and later its successor,
// replaced while silent. Both return before the two others are emptied. It returns
// two more cells of the group: only the first member has one, and only its
// successor the latest of the other.
func (s *scene) replaceTwiceThenLoseTheRest() (untouched, between cell.Addr, successor *sim.Drive) {
	for _, a := range []*cell.Addr{&untouched, &between} {
		for *a = s.a.claim(); a.Group() != s.addr.Group(); {
			*a = s.a.claim()
		}
	}
	whileSilent := func(enclosure int, do func()) {
		s.Enclosure(enclosure).Freeze()
		do()
		time.Sleep(5 * time.Second)
		s.Enclosure(enclosure).Thaw()
		time.Sleep(5 * time.Second)
	}
	whileSilent(s.members[0].enclosure, func() {
		_, err := s.a.Update(s.Context(), between, appending(7))
		s.Must(err)
		s.add(s.a, 1)
	})
	m := s.a.session.Map()
	successorDrive := m.Groups[s.addr.Group()].Members[2].Drive
	whileSilent(int(m.Drives[successorDrive].Enclosure), func() { s.add(s.a, 2) })
	s.members[1].Empty()
	s.members[2].Empty()
	letTheMapNotice()
	return untouched, between, s.Drive(m, successorDrive)
}

func TestASuccessorThatIsReplacedIsRecalledToo(t *testing.T) {
	play(t, func(s *scene) {
		untouched, between, _ := s.replaceTwiceThenLoseTheRest()
		s.expect(s.b, 1, 2)
		if page, err := s.b.Read(s.Context(), untouched); err != nil || page.Empty() {
			s.Fatalf("the page that only the first member had is gone: %v", err)
		}
		s.addr = between
		s.expect(s.b, 7)
	})
}

func TestARecalledMemberDoesNotCountWithAGapInItsLine(t *testing.T) {
	play(t, func(s *scene) {
		_, between, successor := s.replaceTwiceThenLoseTheRest()
		successor.Empty()
		letTheMapNotice()
		s.expectDamage(between)
	})
}

func TestAnUpdateIsAppliedOnceWhereverItsWriterPauses(t *testing.T) {
	play(t, func(s *scene) {
		for step, pause := range stack.EveryPause() {
			mine, theirs := uint32(2*step), uint32(2*step+1)
			sleeper := pause(s.a.host, s.adding(s.a, mine))
			s.add(s.b, theirs)
			s.Must(sleeper.Wake())
			page, err := s.b.Read(s.Context(), s.addr)
			s.Must(err)
			if log := entries(page); len(log) != 2*step+2 || !slices.Contains(log, mine) || !slices.Contains(log, theirs) {
				s.Fatalf("step %d: the cell holds %v", step, log)
			}
		}
	})
}

func TestALaterConfigurationWinsATieOfCounters(t *testing.T) {
	play(t, func(s *scene) {
		first, second, third := s.members[0], s.members[1], s.members[2]
		oldFirst, oldThird := first.Snapshot(), third.Snapshot()
		// An update reaches the first member and the third, and its writer dies.
		untouched := second.Peek(fabric.Fast, second.offset, cell.Size)
		s.addUpTo(2, 1)
		s.a.host.Kill()
		second.Poke(fabric.Fast, second.offset, untouched)
		withUnacked := third.Snapshot()
		// Both forget it, so its counter is used again.
		first.RollBack(oldFirst)
		third.RollBack(oldThird)
		s.add(s.b, 2)
		s.Rebuild(s.b.session, s.b.Store)

		third.RollBack(withUnacked)
		s.expect(join(s.World), 2)
	})
}

func TestAHintFromAnEarlierConfigurationIsNoBaseForAnUpdate(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		asHinted := s.members[0].Snapshot()
		s.add(s.b, 2)
		s.members[0].RollBack(asHinted)
		letTheMapNotice()
		s.add(s.a, 3)
		s.expect(s.b, 1, 2, 3)
	})
}

func TestARottenCopyIsNeverASource(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		for spared := range s.members {
			for i, m := range s.members {
				if i != spared {
					m.rot()
				}
			}
			reader := join(s.World)
			s.expect(reader, 1)
			_, err := reader.Scrub(s.Context(), s.addr)
			s.Must(err)
			if _, bad, err := reader.Audit(s.Context(), s.addr); bad > 0 || err != nil {
				s.Fatalf("after a scrub, %d copies are bad: %v", bad, err)
			}
		}
	})
}

func TestARottenCopyMakesItsDriveSuspect(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		s.members[1].rot()
		_, err := s.b.Scrub(s.Context(), s.addr)
		s.Must(err)
		letTheMapNotice()
		for i, x := range s.b.session.Map().Groups[s.addr.Group()].Members {
			if (x.State == cluster.Suspect) != (i == 1) {
				s.Errorf("member %d is %v", i, x.State)
			}
		}
		s.expect(s.b, 1)
	})
}

// Were the old version simply put back, the writer would wake, finish, and ack
// an update that only two members have.
func TestARottenFirstMemberIsOutbid(t *testing.T) {
	play(t, func(s *scene) {
		sleeper := s.addUpTo(0, 1)
		s.members[0].rot()
		_, err := s.b.Scrub(s.Context(), s.addr)
		s.Must(err)
		s.Must(sleeper.Wake())
		s.members[1].Empty()
		s.members[2].Empty()
		s.expect(join(s.World), 1)
	})
}

func TestThreeBadCopiesAreAnErrorNotAnEmptyCell(t *testing.T) {
	play(t, func(s *scene) {
		s.add(s.a, 1)
		s.members[0].rot()
		s.members[1].Empty()
		s.members[2].Empty()
		if _, err := s.b.Read(s.Context(), s.addr); !errors.Is(err, cell.ErrDamaged) {
			s.Errorf("got %v", err)
		}
	})
}

func TestAnUpdateInDoubtIsFoundInItsReceipt(t *testing.T) {
	play(t, func(s *scene) {
		sleeper, want := s.addUpTo(0, 0), []uint32{0}
		for entry := range uint32(1000) { // a hot page, which receipts must outlast
			s.add(s.b, entry+1)
			want = append(want, entry+1)
		}
		s.Must(sleeper.Wake())
		s.expect(s.b, want...)
	})
}

func TestAnUpdateBeyondTheReceiptsEndsItsSession(t *testing.T) {
	play(t, func(s *scene) {
		sleeper, want := s.addUpTo(0, 0), []uint32{0}
		for entry := range uint32(100) {
			passer := join(s.World)
			s.add(passer, entry+1)
			passer.session.Close()
			want = append(want, entry+1)
		}
		if !s.b.session.Map().Live(s.a.session.ID()) {
			s.Fatal("the sleeper was evicted, which proves nothing")
		}
		if err := sleeper.Wake(); err == nil || s.a.session.Context().Err() == nil {
			s.Errorf("the session carries on, after %v", err)
		}
		s.expect(s.b, want...)
	})
}

// A meddler is a fabric whose Ops pass through a function, while it has one.
type meddler struct {
	fabric.Fabric
	meddle atomic.Pointer[meddling]
}

// A meddling is given an Op, and what sends one and waits.
type meddling func(op *fabric.Op, send func(*fabric.Op))

type meddledLink struct {
	fabric.Link
	*meddler
}

func (m *meddler) Dial(servers []string) fabric.Link { return meddledLink{m.Fabric.Dial(servers), m} }

func (l meddledLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	meddle := l.meddle.Load()
	if meddle == nil || op.Urgent || op.Space == fabric.Scratch {
		l.Link.Start(op, done)
		return
	}
	go func() {
		defer done.Done()
		(*meddle)(op, func(op *fabric.Op) {
			var landed sync.WaitGroup
			landed.Add(1)
			l.Link.Start(op, &landed)
			landed.Wait()
		})
	}()
}

// joinMeddled returns a front-end, and what sets or clears the meddling with its Ops.
func (s *scene) joinMeddled() (*frontend, func(meddling)) {
	network := &meddler{Fabric: s.NewHost()}
	session, err := cluster.Join(s.Context(), network, cluster.Options{Seeds: s.Seeds(), Logger: s.a.session.Logger()})
	s.Must(err)
	s.Cleanup(session.Close)
	return &frontend{Store: cell.Open(session, 0)}, func(m meddling) {
		if network.meddle.Store(nil); m != nil {
			network.meddle.Store(&m)
		}
	}
}

func TestAnUpdateInDoubtIsBumpedBeforeItIsGivenUp(t *testing.T) {
	play(t, func(s *scene) {
		f, meddle := s.joinMeddled()
		s.expect(f)
		var land func()
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			meddle(nil)
			if len(op.Patches) == 0 {
				s.Errorf("the Op held back is not the swap")
			}
			late := *op
			late.Into = nil // The buffer goes back to its owner, and then to a pool that other tests share.
			land, op.Err = func() { send(&late) }, fabric.ErrUnreachable
		})
		// The edit is called again, and then declines: its caller is told that nothing changed.
		_, err := f.Update(s.Context(), s.addr, func(body []byte) bool { return land == nil && appending(1)(body) })
		s.Must(err)
		land()
		s.add(s.b, 2)
		s.expect(s.b, 2)
	})
}

// A second update from the same hint would have the same counter as the first,
// and if it were in doubt, would take the first one's receipt for its own.
func TestASlowReadLeavesNoHintFromBeforeTheSessionsOwnUpdate(t *testing.T) {
	play(t, func(s *scene) {
		f, meddle := s.joinMeddled()
		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			send(op)
			time.Sleep(time.Second)
		})
		var slow sync.WaitGroup
		slow.Go(func() { _, _ = f.Read(s.Context(), s.addr) })
		time.Sleep(10 * time.Millisecond)
		meddle(nil)
		s.add(f, 1)
		f.ForgetHints()
		slow.Wait()

		meddle(func(op *fabric.Op, send func(*fabric.Op)) {
			send(op)
			op.Resent = true
		})
		s.add(f, 2)
		s.expect(s.b, 1, 2)
	})
}

func TestAClaimIsRefusedIfALaterMemberHasNoRoom(t *testing.T) {
	play(t, func(s *scene) {
		// Every group has a member in one of any two of the four enclosures.
		for _, e := range s.Enclosures()[:2] {
			for slot := range 3 {
				e.Drive(slot).SetFull(true)
			}
		}
		body := slices.Repeat([]byte{1}, cell.BodySize)
		for range 8 {
			ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
			time.AfterFunc(time.Minute, s.b.host.Kill) // an update in doubt outlasts its context
			if _, err := s.b.Claim(ctx, body); !errors.Is(err, cell.ErrFull) {
				s.T.Fatalf("claim: %v, want ErrFull", err)
			}
			cancel()
		}
	})
}

func TestClaimsGoRoundAFullHost(t *testing.T) {
	play(t, func(s *scene) {
		body := slices.Repeat([]byte{1}, cell.BodySize)
		claim := func(count int) {
			for range count {
				if _, err := s.b.Claim(s.Context(), body); err != nil {
					s.T.Fatalf("claim: %v", err)
				}
			}
		}
		claim(200) // so that most ledgers have been written
		for slot := range 3 {
			s.Enclosure(0).Drive(slot).SetFull(true)
		}
		claim(200)
	})
}
