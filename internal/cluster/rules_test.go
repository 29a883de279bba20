package cluster_test

// Each test here fails without one of the rules that keep the map safe. The
// register's own rules are in register_test.go, and journal/design/map.md has the list.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

// powerCut kills every process, and starts all the enclosures but those given.
func (s *scene) powerCut(stayDown ...EnclosureID) {
	s.killFrontends()
	for id, e := range s.Enclosures() {
		if e.Kill(); !slices.Contains(stayDown, EnclosureID(id)) {
			e.Restart()
		}
	}
}

func TestColdStartReadsTheMapPastTheGuards(t *testing.T) {
	play(t, 2, func(s *scene) {
		_, err := s.sessions[0].Seal(s.Context())
		s.must(err)
		s.powerCut()
		fresh := s.join()
		m := fresh.Map()
		s.must(fresh.Serving())
		s.must(write(fresh, m, m.Groups[0].Members[0], "hello"))
	})
}

func TestEveryRestartRewritesTheWitnesses(t *testing.T) {
	play(t, 0, func(s *scene) {
		first := s.inspect().Map
		var old []sim.Snapshot
		for _, id := range first.Witnesses {
			old = append(old, s.Drive(first, id).Snapshot())
		}
		s.join()
		// Two at a time, every witness forgets everything since the format.
		for pair := range slices.Chunk([]int{0, 1, 2, 3, 4, 5, 6}, 2) {
			before := s.latest().Epoch
			for _, i := range pair {
				if d := s.Drive(first, first.Witnesses[i]); i%2 == 0 {
					d.RollBack(old[i])
				} else {
					d.Empty()
				}
			}
			time.Sleep(500 * time.Millisecond)
			for _, w := range s.inspect().Witnesses {
				if w.Err != nil || w.Epoch <= before {
					s.Fatalf("witnesses %v forgot in epoch %d, and now %+v", pair, before, w)
				}
			}
		}
	})
}

// congested is a fabric in which ordinary Ops wait a long time.
func congested(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
	if op.Urgent {
		link.Start(op, done)
	} else {
		time.AfterFunc(10*time.Second, func() { link.Start(op, done) })
	}
}

func TestOverloadDoesNotEvict(t *testing.T) {
	play(t, 2, func(s *scene) {
		busy := s.joinThrough(congested)
		time.Sleep(30 * time.Second)
		if !s.latest().Live(busy.ID()) || busy.Serving() != nil {
			s.Errorf("the busy front-end: %v", busy.Serving())
		}
	})
}

func TestSlowDrivesAreToldFromACut(t *testing.T) {
	play(t, 0, func(s *scene) {
		var slow atomic.Bool
		session := s.joinThrough(func(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
			if slow.Load() {
				time.AfterFunc(10*time.Second, func() { link.Start(op, done) })
			} else {
				link.Start(op, done)
			}
		})
		slow.Store(true)
		time.Sleep(5 * time.Second)
		if session.Serving() == nil || !session.Stalled() {
			s.Errorf("slow drives are taken for: %v", session.Serving())
		}
		s.Enclosure(0).SkewClock(-time.Second)
		s.Enclosure(1).SkewClock(time.Second)
		time.Sleep(5 * time.Second)
		if session.Stalled() {
			s.Error("slow drives excuse clocks that disagree")
		}
		s.Enclosure(0).SkewClock(0)
		s.Enclosure(1).SkewClock(0)
		time.Sleep(5 * time.Second)
		if !session.Stalled() {
			s.Errorf("with the clocks right again: %v", session.Serving())
		}
		s.hosts[0].Cut()
		time.Sleep(3 * time.Second)
		if session.Stalled() {
			s.Error("a cut is taken for slow drives")
		}
		slow.Store(false)
		time.Sleep(10 * time.Second)
	})
}

func TestSilenceCountsOnlyWhileTheObserverBeats(t *testing.T) {
	for name, outage := range map[string]struct{ begin, end func(*sim.Host) }{
		"cut off": {func(h *sim.Host) { h.Cut() }, (*sim.Host).Heal},
		"paused":  {(*sim.Host).Pause, (*sim.Host).Resume},
	} {
		play(t, 3, func(s *scene) {
			for _, h := range s.hosts {
				outage.begin(h)
			}
			time.Sleep(time.Minute)
			if s.sessions[0].Serving() == nil {
				s.Errorf("%s, and serving", name)
			}
			outage.end(s.hosts[0])
			time.Sleep(3 * time.Second)
			outage.end(s.hosts[1])
			outage.end(s.hosts[2])
			time.Sleep(10 * time.Second)
			if m := s.latest(); len(m.Sessions) != 3 || m.Tolerance() != 2 {
				s.Errorf("after all were %s: sessions %v, tolerance %d", name, m.Sessions, m.Tolerance())
			}
		})
	}
}

func TestEvictedSessionNeverLearnsALaterEpoch(t *testing.T) {
	play(t, 2, func(s *scene) {
		awake, sleeper := s.sessions[0], s.sessions[1]
		before := sleeper.Map()
		s.hosts[1].Pause()
		if took := s.within(7*time.Second, "evicted", func(m *Map) bool { return m.Evicted(sleeper.ID()) }); took < 4500*time.Millisecond {
			s.Errorf("evicted after only %v", took)
		}
		_, err := awake.Seal(s.Context())
		s.must(err)

		s.hosts[1].Resume()
		// It does what the layers above would: write, wait for the map, write again.
		for range 10 {
			m := sleeper.Map()
			err := write(sleeper, m, m.Groups[0].Members[0], "stale")
			if err == nil {
				s.Fatalf("the evicted session wrote in epoch %d", m.Epoch)
			}
			_ = sleeper.Await(s.Context(), m, err)
		}
		if cause := context.Cause(sleeper.Context()); cause != ErrEvicted || sleeper.Map() != before {
			s.Errorf("it ended with %v, in epoch %d", cause, sleeper.Map().Epoch)
		}
	})
}

func TestMinorityTakesItselfOutOfService(t *testing.T) {
	for _, frontends := range []int{2, 3} {
		play(t, frontends, func(s *scene) {
			before := s.latest()
			s.hosts[0].Cut(2)
			time.Sleep(30 * time.Second)
			if s.latest() != before {
				s.Errorf("the map changed: %v", Describe(before, s.latest()))
			}
			if err := s.sessions[0].Serving(); err == nil || !strings.Contains(err.Error(), "enclosure 2") {
				s.Errorf("the cut-off front-end: %v", err)
			}
			s.must(s.sessions[1].Serving())
			if peer := s.sessions[1].Peers()[0]; peer.Serving || !slices.Equal(peer.Unreachable, []EnclosureID{2}) {
				s.Errorf("its peers see %+v", peer)
			}
			s.hosts[0].Heal()
			time.Sleep(time.Second)
			s.must(s.sessions[0].Serving())
		})
	}
}

func TestRestartedMemberIsSuspectUntilRebuilt(t *testing.T) {
	play(t, 1, func(s *scene) {
		session, before := s.sessions[0], s.latest()
		member := before.Groups[0].Members[0]
		drive := s.Drive(before, member.Drive)
		old := drive.Snapshot()
		s.must(write(session, before, member, "acked"))
		drive.RollBack(old)

		err := write(session, before, member, "after")
		if !errors.Is(err, fabric.ErrIncarnation) {
			s.Fatalf("a write to the old disk: %v", err)
		}
		s.within(50*time.Millisecond, "restart recorded", func(m *Map) bool { return m != before })
		g := s.latest().Groups[0]
		if g.Members[0].State != Suspect || g.Config <= before.Groups[0].Config {
			s.Errorf("after the restart: %+v", g)
		}
		s.must(session.Rebuilt(s.Context(), map[GroupID]uint32{0: before.Groups[0].Config}))
		if s.latest().Groups[0].Whole() {
			s.Error("a rebuild from before the restart counted")
		}
	})
}

func TestSilentMemberIsKeptWhileNoneIsFull(t *testing.T) {
	play(t, 1, func(s *scene) {
		before := s.latest()
		keeper := before.Groups[0].Members[0].Drive // perhaps the only one that is not an old disk
		away := before.Drives[keeper].Enclosure
		s.powerCut(away)
		s.join()
		time.Sleep(time.Minute)
		m := s.latest()
		if members, _ := m.Holds(keeper); members == 0 || m.Usable(m.Groups[0]) || m.Drives[keeper].State != Silent {
			s.Fatalf("the group did not wait: %+v", m.Groups[0])
		}
		s.apply(s.Observe(s.T), DeclareLost(m.DrivesOf(away)...))
		if !allUsable(s.latest()) {
			s.Error("groups still wait for drives that an operator declared lost")
		}
	})
}

func TestFullMemberMustBeSeenAgainBeforeASilentOneIsDropped(t *testing.T) {
	playOn(t, clustertest.Options{Enclosures: 12}, 1, func(s *scene) {
		before := s.latest()
		members := before.Groups[0].Members
		// The watcher has found one member's enclosure silent, and starts on the map...
		s.Enclosure(int(before.Drives[members[0].Drive].Enclosure)).Kill()
		<-s.hosts[0].PauseBefore(func(_ int, op *fabric.Op) bool { return op.Verb == fabric.Read && op.Offset == HeaderOffset })
		// ...when the other two restart, perhaps from old disks.
		s.Drive(before, members[1].Drive).Recover()
		s.Drive(before, members[2].Drive).Recover()
		s.hosts[0].Resume()
		time.Sleep(5 * time.Second)
		if g := s.latest().Groups[0]; g.Members[0] != members[0] {
			s.Errorf("dropped on the word of members that had restarted: %+v", g)
		}
	})
}

func TestThreeWipedMembersAreLostNotEmpty(t *testing.T) {
	playOn(t, clustertest.Options{Enclosures: 8}, 1, func(s *scene) {
		before := s.latest()
		id := slices.IndexFunc(before.Groups, func(g Group) bool {
			return !slices.ContainsFunc(g.Members, func(x Member) bool { return slices.Contains(before.Witnesses, x.Drive) })
		})
		members := before.Groups[id].Members
		copied := s.Drive(before, members[1].Drive).Snapshot()
		s.hosts[0].Pause()
		for _, x := range members {
			s.Drive(before, x.Drive).Empty()
		}
		s.hosts[0].Resume()
		time.Sleep(time.Second)
		s.must(s.sessions[0].Rebuilt(s.Context(), map[GroupID]uint32{GroupID(id): s.latest().Groups[id].Config}))
		if m := s.latest(); m.Usable(m.Groups[id]) || m.Groups[id].Whole() {
			s.Fatalf("the group reads as empty: %+v", m.Groups[id])
		}
		s.Drive(before, members[1].Drive).RollBack(copied)
		s.within(time.Second, "service back", allUsable)
	})
}

func TestLateWipeCannotTouchASlabInUse(t *testing.T) {
	play(t, 2, func(s *scene) {
		before := s.latest()
		failed := before.Groups[0].Members[0].Drive
		for id := range before.Drives { // what former groups left in the free slabs
			for slab := range uint8(SlabsPerDrive) {
				s.Drive(before, DriveID(id)).Poke(fabric.Fast, before.Layout.SlabOffset(slab)+100, []byte("junk"))
			}
		}
		paused := s.hosts[0].PauseBefore(func(_ int, op *fabric.Op) bool { return len(op.Patches) > 0 && op.Patches[0].Zeros > 0 })
		s.hosts[1].Pause()
		s.Drive(before, failed).Lose()
		<-paused
		s.hosts[1].Resume()
		s.within(2*time.Second, "replaced by the second front-end", func(m *Map) bool { return m != before && allUsable(m) })

		m := s.sessions[1].Map()
		fresh := m.Groups[0].Members[2]
		s.must(write(s.sessions[1], m, fresh, "acked"))
		s.hosts[0].Resume()
		time.Sleep(time.Second)
		slab := s.Drive(m, fresh.Drive).Peek(fabric.Fast, m.Layout.SlabOffset(fresh.Slab), 200)
		if got := strings.Trim(string(slab), "\x00"); got != "acked" {
			s.Errorf("the new member holds %q", got)
		}
	})
}

// A plan that records a restart may also give the drive a slab. If the wipe of that slab
// raised the drive's epoch, and the plan were not chosen, an old copy would look recent.
func TestAWipeDoesNotRaiseTheEpochOfAnOldCopy(t *testing.T) {
	play(t, 1, func(s *scene) {
		session := s.sessions[0]
		s.must(session.Renew(session.Map()))
		copied := session.Map()
		var copies []sim.Snapshot
		for id := range copied.Drives {
			copies = append(copies, s.Drive(copied, DriveID(id)).Snapshot())
		}
		s.must(session.Renew(copied))
		s.hosts[0].Kill()
		s.Drive(copied, 0).Lose()
		for id := 1; id <= 2; id++ { // where its members will go
			s.Drive(copied, DriveID(id)).RollBack(copies[id])
		}

		wipes := 0
		s.joinThrough(func(link fabric.Link, op *fabric.Op, done *sync.WaitGroup) {
			isWipe := len(op.Patches) == 1 && op.Patches[0].Zeros != 0
			if isWipe && (op.Owner == copied.Drives[1].Owner || op.Owner == copied.Drives[2].Owner) {
				wipes++
				if op.Guard.Epoch > copied.Epoch {
					s.Errorf("a copy from epoch %d is wiped under epoch %d", copied.Epoch, op.Guard.Epoch)
				}
			}
			link.Start(op, done)
		})
		if wipes == 0 {
			s.Error("neither old copy was given a slab")
		}
	})
}
