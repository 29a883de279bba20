package cell_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/test/stack"
)

func groupOfScene(s *scene) cluster.Group { return s.b.session.Map().Groups[s.addr.Group()] }

// beginMove drains the drive of the cell's last member, which gives its group a fourth.
// Nobody fills that one, as on large drives it takes hours.
func beginMove(s *scene) {
	_, err := s.b.session.Apply(s.Context(), cluster.Drain(groupOfScene(s).Members[2].Drive))
	s.Must(err)
	s.Within(time.Minute, func() error {
		if len(groupOfScene(s).Members) == cluster.Copies {
			return errors.New("the move has not begun")
		}
		return nil
	})
	time.Sleep(3 * time.Second) // for the map to rest
}

// rebuildGroup does what upkeep does for the cell's group.
func rebuildGroup(s *scene) {
	m, id := s.b.session.Map(), s.addr.Group()
	for _, t := range cell.Tracts(m, id) {
		s.Must(s.b.ScrubRecent(s.Context(), t, m.Groups[id].RecentFrom()))
	}
	s.Must(s.b.session.Rebuilt(s.Context(), map[cluster.GroupID]uint32{id: m.Groups[id].Config}))
}

func entriesSeenBy(s *scene, f *frontend) []uint32 {
	page, err := f.Read(s.Context(), s.addr)
	s.Must(err)
	return entries(page)
}

// While a drive is being drained, an enclosure is out of reach for two seconds, and an update
// is in flight. Once every member of the group is full again, two drives are lost.
func TestAMemberThatReturnsHasEveryAckedUpdate(t *testing.T) {
	for _, way := range []string{"control: no epoch begins meanwhile", "an epoch begins meanwhile"} {
		t.Run(way, func(t *testing.T) {
			play(t, func(s *scene) {
				beginMove(s)
				s.add(s.b, 1)

				away := groupOfScene(s).Members[1].Drive
				enclosure := s.Enclosure(s.members[1].enclosure)
				enclosure.Server(0).Kill()
				enclosure.Server(1).Kill()
				added := make(chan error, 1)
				go func() { added <- s.adding(s.b, 2)() }()
				if way == "an epoch begins meanwhile" { // as one does every few seconds under load
					time.Sleep(2 * time.Millisecond)
					s.renew()
				}
				s.Must(<-added)
				time.Sleep(2 * time.Second)
				enclosure.Server(0).Restart()
				enclosure.Server(1).Restart()
				time.Sleep(2 * time.Second)

				rebuildGroup(s)
				m, g := s.b.session.Map(), groupOfScene(s)
				if m.GroupTolerance(g) < 2 {
					s.Fatalf("the group is not whole: %+v", g)
				}
				others := slices.DeleteFunc(slices.Clone(g.Members), func(x cluster.Member) bool { return x.Drive == away })
				for _, x := range others[:2] {
					s.Drive(m, x.Drive).Empty()
				}
				letTheMapNotice()
				if got := entriesSeenBy(s, join(s.World)); !slices.Equal(got, []uint32{1, 2}) {
					s.Errorf("updates 1 and 2 were acked, every member was full, and two drives were lost: the cell holds %v", got)
				}
			})
		})
	}
}

// No drive is lost here. One front-end dies, and one enclosure is silent for two seconds,
// while a drive is being drained.
func TestAMemberThatReturnsUndoesNoAckedUpdate(t *testing.T) {
	play(t, func(s *scene) {
		reader := join(s.World)
		beginMove(s)
		for _, f := range []*frontend{s.a, s.b, reader} {
			s.expect(f)
		}
		first, second := s.members[0], s.members[1]

		// a's update reaches the first member, and a dies. b's is refused there, and reaches the second.
		stack.Interrupt(s.a.host, s.a.host.PauseAfter(first.swapOf), s.adding(s.a, 1))
		s.a.host.Kill()
		writer := stack.Interrupt(s.b.host, s.b.host.PauseAfter(second.swapOf), s.adding(s.b, 2))

		// A reader sees the fork, picks a's side, and places its bid on the first member. That
		// member's enclosure then falls silent, and the rest of b's update lands.
		mender := stack.Interrupt(reader.host, reader.host.PauseAfter(first.swapOf), func() error {
			_, err := reader.Read(s.Context(), s.addr)
			return err
		})
		s.Enclosure(first.enclosure).Freeze()
		s.b.host.Resume()
		time.Sleep(10 * time.Millisecond)
		s.Must(mender.Wake())
		s.Must(writer.Wake())
		acked := entriesSeenBy(s, s.b)

		s.Enclosure(first.enclosure).Thaw()
		time.Sleep(2 * time.Second)
		if got := entriesSeenBy(s, s.b); !slices.Contains(got, 2) {
			s.Errorf("update 2 was acked, and the cell held %v. Now that the enclosure is back, it holds %v", acked, got)
		}
	})
}

// plantLeftovers puts what looks like another group's pages into the first member, in every cell
// that the scene's group has never written. It returns the first of them.
func (s *scene) plantLeftovers() cell.Addr {
	m, g := s.b.session.Map(), groupOfScene(s)
	tract := cell.Tracts(m, s.addr.Group())[0]
	ledger, err := s.b.Read(s.Context(), tract.Ledger)
	s.Must(err)
	first := int64(len(tract.Written(ledger.Body())) + 1)
	count := cell.Count(m) / int64(len(m.Groups))
	slab, drive := m.Layout.SlabOffset(g.Members[0].Slab), s.members[0]
	page := drive.Peek(fabric.Fast, drive.offset, cell.Size)
	for i := first; i < count; i++ {
		drive.Poke(fabric.Fast, slab+i*cell.Size, page)
		drive.Poke(fabric.Fast, slab+count*cell.Size+4*i, []byte{1, 0, 0, 0})
	}
	return tract.Ledger + cell.Addr(first)
}

func TestAnOldDiskKeepsNoPagesOfAnotherGroup(t *testing.T) {
	play(t, func(s *scene) {
		unused := s.plantLeftovers()
		s.members[0].Touch()
		letTheMapNotice()
		rebuildGroup(s)
		s.members[1].Empty()
		s.members[2].Empty()
		letTheMapNotice()
		if page, err := s.b.Read(s.Context(), unused); err != nil || !page.Empty() {
			s.Errorf("two drives are lost, and a cell that was never written gives: %v", err)
		}
	})
}

func TestAGarbledHeaderInAnUnusedCellCastsNoDoubtOnOtherDrives(t *testing.T) {
	play(t, func(s *scene) {
		_, err := s.b.Read(s.Context(), s.plantLeftovers())
		s.Must(err)
		letTheMapNotice()
		for _, x := range groupOfScene(s).Members[1:] {
			if x.State != cluster.Full {
				s.Errorf("drive %d is %v", x.Drive, x.State)
			}
		}
	})
}

func TestLeftoversDoNotMakeAGroupWaitForItsAbsentee(t *testing.T) {
	play(t, func(s *scene) {
		unused := s.plantLeftovers()
		s.members[0].Touch()
		s.Enclosure(s.members[1].enclosure).Freeze()
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		_, err := s.b.Read(ctx, unused)
		s.Must(err)
	})
}

// Two enclosures are silent, and the third copy of a page is zeroed. Each call must wait for them.
func TestAZeroedPageIsNotTakenForBlankWhileItsOtherCopiesAreAway(t *testing.T) {
	for name, call := range map[string]func(context.Context, *frontend, cell.Addr) (*cell.Page, error){
		"read":  func(ctx context.Context, f *frontend, a cell.Addr) (*cell.Page, error) { return f.Read(ctx, a) },
		"scrub": func(ctx context.Context, f *frontend, a cell.Addr) (*cell.Page, error) { return f.Scrub(ctx, a) },
		"update": func(ctx context.Context, f *frontend, a cell.Addr) (*cell.Page, error) {
			return f.Update(ctx, a, cell.IsEmpty)
		},
	} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 8}, func(w *stack.World) {
				f := join(w)
				a, m := f.claim(), f.session.Map()
				members := m.Groups[a.Group()].Members
				for _, x := range members[:2] {
					enclosure := w.Enclosure(int(m.Drives[x.Drive].Enclosure))
					enclosure.Freeze()
					time.AfterFunc(20*time.Second, enclosure.Thaw)
				}
				time.Sleep(5 * time.Second)
				at := m.Layout.SlabOffset(members[2].Slab) + int64(uint32(a))*cell.Size
				w.Drive(m, members[2].Drive).Poke(fabric.Fast, at, make([]byte, cell.Size))

				ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
				defer cancel()
				page, err := call(ctx, f, a)
				w.Must(err)
				if page.Empty() {
					w.Error("a page that was acked reads as never written")
				}
			})
		})
	}
}

// A front-end has reserved a new cell, and dies with the enclosure of one member. That is no damage.
func TestAFirstWriteThatWasCutShortMakesNobodyWaitForAnAbsentee(t *testing.T) {
	play(t, func(s *scene) {
		unused := s.addr + 30
		isVersion := func(_ int, op *fabric.Op) bool { return len(op.Patches) > 0 && len(op.Patches[0].Data) == cell.Size }
		stack.Interrupt(s.a.host, s.a.host.PauseBefore(isVersion), func() error {
			_, err := s.a.Update(s.Context(), unused, cell.IsEmpty)
			return err
		})
		s.a.host.Kill()
		s.Enclosure(s.members[0].enclosure).Kill()
		time.Sleep(5 * time.Second)

		ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
		defer cancel()
		_, err := s.b.Update(ctx, unused, cell.IsEmpty)
		s.Must(err)
	})
}
