package cell_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
)

// notesTime is long enough for a writer's notes to be sent.
const notesTime = 200 * time.Millisecond

func playOnMany(t *testing.T, script func(*scene)) {
	playOn(t, clustertest.Options{Enclosures: 16, Drives: 2}, script)
}

// forEachMember plays a script for each of the cell's members.
func forEachMember(t *testing.T, script func(*scene, member)) {
	t.Parallel()
	for i := range cluster.Copies {
		playOnMany(t, func(s *scene) { script(s, s.members[i]) })
	}
}

// cutFromOthers leaves a host only one of the cell's members.
func (s *scene) cutFromOthers(host *sim.Host, left member) {
	for _, other := range s.members {
		if other != left {
			host.Cut(other.enclosure)
		}
	}
}

// bystanders returns the enclosures that hold neither a member nor a witness.
func (s *scene) bystanders() (enclosures []int) {
	m := s.a.session.Map()
	for e := range m.Enclosures {
		isMember := slices.ContainsFunc(s.members[:], func(x member) bool { return x.enclosure == e })
		isWitness := slices.ContainsFunc(m.Witnesses, func(id cluster.DriveID) bool { return int(m.Drives[id].Enclosure) == e })
		if !isMember && !isWitness {
			enclosures = append(enclosures, e)
		}
	}
	return enclosures
}

func TestALookupDoesNotWaitForTwoCopiesThatAreSilent(t *testing.T) {
	forEachMember(t, func(s *scene, left member) {
		s.add(s.a, 1)
		time.Sleep(notesTime)
		for _, reader := range []*frontend{s.a, s.b} { // by its hint, and by a note
			s.cutFromOthers(reader.host, left)
			start := time.Now()
			if s.expect(reader, 1); time.Since(start) > 50*time.Millisecond {
				s.Errorf("the lookup took %v", time.Since(start))
			}
		}
	})
}

func TestABusySessionsLookupsAskOneMemberEach(t *testing.T) {
	const readers, each = 32, 50
	playOnMany(t, func(s *scene) {
		addrs := make([]cell.Addr, readers*each)
		for i := range addrs {
			addrs[i] = s.a.claim()
		}
		time.Sleep(notesTime)
		for _, temperature := range []string{"cold", "warm"} {
			before := s.b.host.Stats().Ops
			var done sync.WaitGroup
			for own := range slices.Chunk(addrs, each) {
				done.Go(func() {
					for i := range own {
						if temperature == "warm" {
							i = 0
						}
						if _, err := s.b.Read(s.Context(), own[i]); err != nil {
							s.Error(err)
						}
					}
				})
			}
			done.Wait()
			if ops := float64(s.b.host.Stats().Ops-before) / float64(len(addrs)); ops > 2.3 { // for the page and its note
				s.Errorf("a %s lookup takes %.2f ops", temperature, ops)
			}
		}
	})
}

func TestALookupIsNotDeceivedByADriveThatHasLostAWrite(t *testing.T) {
	forEachMember(t, func(s *scene, x member) {
		s.expect(s.b)
		before := x.Snapshot()
		s.add(s.a, 1)
		x.LoseWrites(before, x.offset, cell.Size)
		s.cutFromOthers(s.b.host, x)
		time.AfterFunc(100*time.Millisecond, s.b.host.Heal)
		s.expect(s.b, 1)
	})
}

// The reader knows nothing of the new map. It reaches the member that was replaced, and
// two enclosures that the writer has no need of, or else only one, which the writer cannot reach.
func TestALookupIsNotDeceivedByAMemberThatWasReplaced(t *testing.T) {
	for _, reachesTwo := range []bool{true, false} {
		t.Run("", func(t *testing.T) {
			forEachMember(t, func(s *scene, x member) {
				s.expect(s.b)
				reached := []int{x.enclosure, s.bystanders()[0], s.bystanders()[1]}
				unreached := reached[:1]
				if !reachesTwo {
					reached, unreached = reached[:2], reached[:2]
				}
				for _, writer := range []*frontend{s.a, join(s.World), join(s.World)} { // a majority
					writer.host.Cut(unreached...)
				}
				s.Must(refresh(s.b))
				s.expect(s.b)
				for e := range s.Enclosures() {
					if !slices.Contains(reached, e) {
						s.b.host.Cut(e)
					}
				}
				s.add(s.a, 1)

				ctx, cancel := context.WithTimeout(s.Context(), time.Second)
				defer cancel()
				if page, err := s.b.Read(ctx, s.addr); err == nil {
					s.Errorf("a front-end with the old map has read %v", entries(page))
				}
			})
		})
	}
}

func refresh(f *frontend) error {
	_, err := f.session.Refresh(f.w.Context())
	return err
}

func TestUpdatesGoOnWhileEnclosuresDieOneAfterAnother(t *testing.T) {
	t.Parallel()
	playOnMany(t, func(s *scene) {
		for entry := range uint32(5) {
			m := s.a.session.Map()
			group := m.Groups[s.addr.Group()]
			s.Enclosure(int(m.Drives[group.Members[0].Drive].Enclosure)).Kill()
			s.add(s.a, entry)
			s.Must(s.a.session.Rebuilt(s.Context(), map[cluster.GroupID]uint32{s.addr.Group(): s.a.session.Map().Groups[s.addr.Group()].Config}))
			time.Sleep(15 * time.Second) // The witnesses move.
		}
		s.expect(join(s.World), 0, 1, 2, 3, 4)
	})
}

// silenceThree freezes two enclosures and that of a member, and returns them once the map knows.
func (s *scene) silenceThree() (silent []int) {
	silent = append(s.bystanders()[:2], s.members[0].enclosure)
	for _, e := range silent {
		s.Enclosure(e).Freeze()
	}
	s.awaitMap((*cluster.Map).LacksFence)
	return silent
}

func TestAfterThreeEnclosuresFallSilentTogetherAGroupGoesOnOnceEverySessionKnows(t *testing.T) {
	t.Parallel()
	playOnMany(t, func(s *scene) {
		join(s.World).host.Kill() // It must not be waited for, since it was evicted before the outage.
		time.Sleep(20 * time.Second)
		s.silenceThree()
		ctx, cancel := context.WithTimeout(s.Context(), 3*time.Second)
		defer cancel()
		_, err := s.a.Update(ctx, s.addr, appending(1))
		s.Must(err)
		s.expect(s.b, 1)
		s.expect(join(s.World), 1)
	})
}

// The front-end that is cut off might reach those three. It is evicted meanwhile, and cannot know that either.
func TestAfterThreeEnclosuresAndAFrontEndFallSilentTogetherAGroupWaitsForOne(t *testing.T) {
	t.Parallel()
	comesBack := func(s *scene, e int) { s.Enclosure(e).Thaw() }
	isDeclaredLost := func(s *scene, e int) {
		tool := s.Observe(s.T)
		_, err := tool.Apply(s.Context(), cluster.DeclareLost(tool.Map().DrivesOf(cluster.EnclosureID(e))...))
		s.Must(err)
	}
	for _, relieve := range []func(*scene, int){comesBack, isDeclaredLost} {
		playOnMany(t, func(s *scene) {
			join(s.World).host.Cut()
			silent := s.silenceThree()
			ctx, cancel := context.WithTimeout(s.Context(), 20*time.Second)
			defer cancel()
			if _, err := s.a.Update(ctx, s.addr, appending(1)); err == nil {
				s.Fatal("an update was acked, which a lookup on those three would miss")
			}
			relieve(s, silent[0])
			s.add(s.a, 2)
			s.expect(s.b, 2)
		})
	}
}

func (s *scene) awaitMap(holds func(*cluster.Map) bool) {
	for !holds(s.a.session.Map()) {
		time.Sleep(100 * time.Millisecond)
	}
}

// An earlierRelease is a fabric whose enclosures have no Scratch.
type earlierRelease struct{ fabric.Fabric }

type earlierLink struct{ fabric.Link }

func (f earlierRelease) Dial(servers []string) fabric.Link {
	return earlierLink{f.Fabric.Dial(servers)}
}

func (l earlierLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	if op.Space != fabric.Scratch {
		l.Link.Start(op, done)
		return
	}
	op.End(fabric.ErrInvalid)
	done.Done()
}

func TestALookupDoesNotBelieveAnEnclosureOfAnEarlierReleaseAlone(t *testing.T) {
	forEachMember(t, func(s *scene, x member) {
		host := s.NewHost()
		session, err := cluster.Join(s.Context(), earlierRelease{host}, cluster.Options{Seeds: s.Seeds(), Logger: s.a.session.Logger()})
		s.Must(err)
		s.Cleanup(session.Close)
		reader := &frontend{Store: cell.Open(session, 0)}
		s.expect(reader)
		old := x.page()
		s.add(s.a, 1)
		x.hold(old) // Such a drive does not notice that it has lost a write.
		s.cutFromOthers(host, x)
		time.AfterFunc(100*time.Millisecond, host.Heal)
		s.expect(reader, 1)
	})
}
