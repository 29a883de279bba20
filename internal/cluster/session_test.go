package cluster_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

func TestFailedEnclosureLeavesTheMapAndComesBack(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		play(t, 3, func(s *scene) {
			e := s.Enclosure(1)
			fail, repair := e.Kill, e.Restart
			if frozen {
				fail, repair = e.Freeze, e.Thaw
			}
			fail()
			took := s.within(2*time.Second, "enclosure silent, members replaced", func(m *Map) bool {
				return enclosureIs(1, Silent)(m) && allUsable(m)
			})
			s.Logf("frozen=%v: out of the map after %v", frozen, took)
			if m := s.settle(s.sessions[0]); m.CopyTolerance() != 2 {
				s.Errorf("tolerance is %d after the rebuild", m.CopyTolerance())
			}
			repair()
			s.within(time.Second, "enclosure up", enclosureIs(1, Up))
			m := s.settle(s.sessions[1])
			for id := range m.Drives {
				if members, _ := m.Holds(DriveID(id)); members < 4 || members > 5 {
					s.Errorf("drive %d ends with %d members", id, members)
				}
			}
			for _, session := range s.sessions {
				s.must(session.Serving())
			}
		})
	}
}

func TestWorksOutsideABubble(t *testing.T) {
	c := clustertest.New(t, clustertest.Options{Instant: true})
	a, _ := c.Join(t)
	b, _ := c.Join(t)
	if err := b.Serving(); err != nil {
		t.Fatal(err)
	}
	b.Close()
	if m, err := a.Refresh(t.Context()); err != nil || !m.Evicted(b.ID()) {
		t.Fatalf("a closed session is still in the map, or %v", err)
	}
}

func TestFormatRefusals(t *testing.T) {
	for reason, o := range map[string]sim.Options{
		"3 to 256 enclosures": {Enclosures: 2, Drives: 4},
		"at least 7 drives":   {Enclosures: 3, Drives: 2},
		"too small":           {DriveSize: 16 << 20},
	} {
		o.Instant = true
		w := sim.New(o)
		defer w.Close()
		if err := Format(t.Context(), w.NewHost(), FormatOptions{Enclosures: w.Addresses()}); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
		if _, err := Join(t.Context(), w.NewHost(), Options{Seeds: w.Addresses()[0]}); !errors.Is(err, ErrNotFormatted) {
			t.Errorf("join: %v", err)
		}
	}
	c := clustertest.New(t, clustertest.Options{Instant: true})
	if err := Format(t.Context(), c.NewHost(), FormatOptions{Enclosures: c.Addresses()}); !errors.Is(err, ErrFormatted) {
		t.Errorf("second format: %v", err)
	}
}

func TestRotInTheReservedSpaceIsRepaired(t *testing.T) {
	play(t, 2, func(s *scene) {
		m := s.latest()
		s.Drive(m, m.Witnesses[2]).Flip(fabric.Fast, HeaderOffset+20)
		s.Drive(m, m.Witnesses[5]).Flip(fabric.Fast, HeaderOffset+200)
		for _, id := range m.DrivesOf(3) {
			s.Drive(m, id).Flip(fabric.Fast, 10)
		}
		time.Sleep(5 * time.Second)
		in, err := Inspect(s.Context(), s.NewHost(), s.Addresses()[3][:1])
		s.must(err)
		if in.Map.Epoch != m.Epoch+1 || slices.ContainsFunc(in.Witnesses, func(w WitnessStatus) bool { return w.Err != nil }) {
			s.Errorf("from epoch %d: %+v", m.Epoch, in.Witnesses)
		}
	})
}

func TestUpkeepIsSharedAndHandedOver(t *testing.T) {
	const pieces = 900
	play(t, 3, func(s *scene) {
		check := func(sessions ...*Session) {
			s.Helper()
			owners := make([]int, pieces)
			for _, session := range sessions {
				owned := 0
				for piece := range owners {
					if session.Owns(uint64(piece)) {
						owners[piece]++
						owned++
					}
				}
				if owned < pieces/len(sessions)*8/10 {
					s.Errorf("session %d owns only %d pieces", session.ID(), owned)
				}
			}
			if slices.Min(owners) != 1 || slices.Max(owners) != 1 {
				s.Errorf("pieces have %d to %d owners", slices.Min(owners), slices.Max(owners))
			}
		}
		check(s.sessions...)
		s.hosts[0].Kill()
		time.Sleep(2200 * time.Millisecond)
		check(s.sessions[1:]...)
	})
}

func TestFrozenWitnessesDoNotMakeSessionsLookSilent(t *testing.T) {
	play(t, 3, func(s *scene) {
		s.Enclosure(0).Freeze()
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			for _, session := range s.sessions {
				s.must(session.Serving())
				if slices.ContainsFunc(session.Peers(), func(p Peer) bool { return p.Silent > time.Second }) {
					s.Fatalf("%+v", session.Peers())
				}
			}
		}
	})
}

func TestClockFollowsMostEnclosures(t *testing.T) {
	play(t, 0, func(s *scene) {
		skew := func(by ...time.Duration) {
			for e, d := range by {
				s.Enclosure(e).SkewClock(d)
			}
			time.Sleep(time.Second)
		}
		const day = 24 * time.Hour
		skew(-day, -day, day, -day) // so the front-ends' own clocks are a day ahead
		a, b := s.join(), s.join()
		for _, session := range s.sessions {
			if s.must(session.Serving()); session.Now().Sub(time.Now().Add(-day)).Abs() > 5*time.Millisecond {
				s.Errorf("at %v the session says %v", time.Now(), session.Now())
			}
		}
		skew(-day, 0, day, -day)
		if a.Serving() == nil || a.Now().Sub(b.Now()).Abs() > 5*time.Millisecond {
			s.Errorf("with no majority: %v, %v", a.Serving(), a.Now().Sub(b.Now()))
		}
		before := a.Now()
		back := -day - 5*time.Second
		if skew(back, back, back, back); a.Now().Before(before) || a.Serving() == nil {
			s.Errorf("with the clocks set back: %v after %v, %v", a.Now(), before, a.Serving())
		}
		time.Sleep(6 * time.Second)
		s.must(a.Serving())
	})
}

func TestFullHostDiskDoesNotStopService(t *testing.T) {
	play(t, 2, func(s *scene) {
		m := s.latest()
		for id := range m.Drives {
			s.Drive(m, DriveID(id)).SetFull(true)
		}
		time.Sleep(20 * time.Second)
		if s.must(s.sessions[0].Serving()); s.latest() != m {
			s.Error(Describe(m, s.latest()))
		}
	})
}

// stingy is a fabric on which slot 0 has no space to wipe a slab.
func stingy(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
	if op.Slot == 0 && len(op.Patches) > 0 && op.Patches[0].Zeros > 0 {
		op.Err = fabric.ErrNoSpace
		done.Done()
	} else {
		link.Start(op, done)
	}
}

func TestReplacementPassesOverAFullDisk(t *testing.T) {
	play(t, 0, func(s *scene) {
		session := s.joinThrough(stingy)
		s.Drive(session.Map(), 4).Lose()
		s.within(time.Second, "members replaced", func(m *Map) bool { return m.Drives[4].State == Lost && allUsable(m) })
	})
}

// joinAtOnce starts n front-ends together, and returns how long the last took.
func (s *scene) joinAtOnce(n int) time.Duration {
	start, first := time.Now(), len(s.sessions)
	s.sessions = append(s.sessions, make([]*Session, n)...)
	var joining sync.WaitGroup
	for i := first; i < first+n; i++ {
		host := s.NewHost()
		s.hosts = append(s.hosts, host)
		joining.Go(func() {
			var err error
			if s.sessions[i], err = s.JoinFrom(s.Context(), s.T, host, Options{}); err != nil {
				s.Error(err)
			}
		})
	}
	joining.Wait()
	return time.Since(start)
}

func TestFullSize(t *testing.T) {
	playOn(t, clustertest.Options{Seed: 1, Enclosures: 24}, 0, func(s *scene) {
		took := s.joinAtOnce(80)
		s.Logf("80 joined in %v", took)
		time.Sleep(time.Second)
		joined := s.latest()
		if took > 5*time.Second || joined.Epoch > 21 || joined.NextSession != 81 || len(joined.Sessions) != 80 {
			s.Errorf("joining took %v and %d epochs, and left %d sessions", took, joined.Epoch-1, len(joined.Sessions))
		}

		before := s.hosts[40].Stats()
		time.Sleep(4 * time.Second)
		after := s.hosts[40].Stats()
		s.Logf("idle, per front-end and second: %d ops, %d bytes, %d probes",
			(after.UrgentOps-before.UrgentOps)/4, (after.UrgentBytes-before.UrgentBytes)/4, (after.Probes-before.Probes)/4)

		for _, h := range s.hosts[:20] {
			h.Kill()
		}
		took = s.within(8*time.Second, "20 evicted", func(m *Map) bool { return len(m.Sessions) == 60 })
		s.Logf("20 evicted after %v", took)
		if epochs := s.latest().Epoch - joined.Epoch; epochs != 1 {
			s.Errorf("20 evictions took %d epochs", epochs)
		}

		s.Enclosure(3).Freeze()
		s.Logf("a frozen enclosure was out after %v", s.within(2500*time.Millisecond, "enclosure out", func(m *Map) bool {
			return enclosureIs(3, Silent)(m) && allUsable(m)
		}))
	})
}

func TestRestartOfEverythingTakesFewEpochs(t *testing.T) {
	play(t, 8, func(s *scene) {
		before := s.latest().Epoch
		s.powerCut()
		took := s.joinAtOnce(8)
		for _, session := range s.sessions[8:] {
			s.must(session.Serving())
		}
		time.Sleep(10 * time.Second)
		// One for the drives, one for each session, and one to evict the old ones.
		if m := s.latest(); took > time.Second || m.Epoch > before+10 || len(m.Sessions) != 8 {
			s.Errorf("took %v and %d epochs, and left %d sessions", took, m.Epoch-before, len(m.Sessions))
		}
	})
}

// free is a fabric whose ordinary Ops cost nothing.
func free(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
	if op.Urgent {
		link.Start(op, done)
	} else {
		done.Done()
	}
}

func BenchmarkDo(b *testing.B) {
	c := clustertest.New(b, clustertest.Options{Instant: true})
	s, err := Join(b.Context(), detoured{c.NewHost(), free}, Options{Seeds: c.Seeds()})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	ops := []Op{{Drive: 0}, {Drive: 4}, {Drive: 8}}
	b.ReportAllocs()
	for b.Loop() {
		s.Do(s.Map(), ops)
	}
}
