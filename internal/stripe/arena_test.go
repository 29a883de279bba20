package stripe

// A model check of the arenas, on the real code: claims, moves and frees by three
// sessions, in every order of their writes. See clustertest.EverySchedule.

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/parallel"
	"shoal/test/testtier"
)

// An arenaScene is a cluster that is full but for a few segments' zones.
type arenaScene struct {
	*rig
	judge    *frontEnd
	segments []*segment // that fill it
}

// fillArenas claims all there is, and then frees a segment in each of the given arenas.
func (r *rig) fillArenas(withRoom ...int) *arenaScene {
	s := &arenaScene{rig: r, judge: r.join()}
	m := s.judge.session.Map()
	for {
		claimed, err := s.judge.claim(r.ctx, m, bulk, forCleaning, maxOpenSegments)
		if errors.Is(err, errNoRoom) {
			break
		}
		r.must(err)
		s.segments = append(s.segments, claimed...)
	}
	for _, index := range withRoom {
		r.must(s.judge.newMaintainer(s.judge).free(r.ctx, s.take(index).id))
	}
	return s
}

// take returns a segment of an arena, and never the same one again.
func (s *arenaScene) take(index int) *segment {
	i := slices.IndexFunc(s.segments, func(seg *segment) bool { return seg.id.arena().index == index })
	seg := s.segments[i]
	s.segments = slices.Delete(s.segments, i, i+1)
	return seg
}

func (s *arenaScene) freeZones() int64 {
	all, _ := s.judge.everyArena()
	return all.room(s.judge.session.Map()).free
}

// joinActors starts sessions that have heard each other's reports.
func (s *arenaScene) joinActors(count int) (c crowd) {
	for range count {
		c = append(c, s.join())
	}
	time.Sleep(1500 * time.Millisecond)
	return c
}

func (s *arenaScene) allow(err error, refusals ...error) {
	if err != nil && !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		s.Error(err)
	}
}

// cramped drives have five arenas of three segments, and a reserve of three.
var cramped = clustertest.Options{DriveSize: 22 * mib, BufferSize: 6 * mib}

func everySchedule(t *testing.T, test func(*rig, *clustertest.Schedule)) {
	t.Parallel()
	schedules := 0
	for schedule := range clustertest.EverySchedule(1) {
		schedules++
		inBubble(t, cramped, func(r *rig) { test(r, schedule) })
		if t.Failed() {
			t.Fatal("the actors took steps in the order", schedule.Steps)
		}
	}
	t.Log(schedules, "schedules")
}

func TestNoZoneIsGrantedTwiceOrLeakedInAnyOrderOfWrites(t *testing.T) {
	testtier.Heavy(t)
	// Strips of arena 0 can move only to arena 1. That takes intents if the two are apart.
	for _, script := range []string{"claim claim claim", "move claim free", "move move claim", "move move free"} {
		for _, layout := range []string{"together", "apart"} {
			t.Run(script+"/"+layout, func(t *testing.T) {
				everySchedule(t, func(r *rig, schedule *clustertest.Schedule) {
					s := r.fillArenas(1, 1, 1, 2, 2, 3, 3)
					moving := s.take(0)
					if layout == "apart" {
						r.must(s.judge.db.Cut(r.ctx, arenaID{bulk, 1}.key(), arenaID{bulk, 2}.key()))
					}
					verbs := strings.Fields(script)
					var actors []clustertest.Actor
					for i, f := range s.joinActors(len(verbs)) {
						actors = append(actors, clustertest.Actor{Host: f.host, Call: s.call(f, verbs[i], moving)})
					}
					schedule.Run(actors...)
					_, err := s.judge.checkZones(r.ctx, func(p Problem) { r.Error(p) })
					r.must(err)
				})
			})
		}
	}
}

// call goes round the deal, so that all the sessions want the same zones.
func (s *arenaScene) call(f *frontEnd, verb string, seg *segment) func() {
	m := f.session.Map()
	t := f.newMaintainer(f)
	_, err := f.space.scan(s.ctx, bulk.everyArena(m.Layout), nil) // for hints
	s.must(err)
	wanted := arenaID{bulk, 1}
	return map[string]func(){
		"claim": func() {
			_, _, err := f.claimIn(s.ctx, m, arenaChoice{id: wanted, width: minWidth}, 2)
			s.allow(err, errTaken)
		},
		"move": func() {
			drive := cluster.DriveID(0)
			for !seg.fits(m, 0, drive) {
				drive++
			}
			to := place{drive, wanted.zone(m, drive, 1), f.unique()}
			_, err := t.redirect(s.ctx, m, seg, 0, to)
			s.allow(err, errTaken, errFenced, ErrGone)
		},
		"free": func() { s.allow(t.free(s.ctx, seg.id)) },
	}[verb]
}

// Each session sees that the cluster has one segment to spare.
func TestRacingClaimsLeaveTheReserve(t *testing.T) {
	const dataStrips = 6
	for name, c := range map[string]struct {
		withRoom []int
		least    int64
	}{
		// The reserve is dealt to arenas 1, 3 and 4.
		"where it was dealt":          {[]int{1, 3, 4, 4}, 3 * dataStrips},
		"where cleaning has moved it": {[]int{0, 0, 2, 2}, lastResortSegments * dataStrips},
	} {
		t.Run(name, func(t *testing.T) {
			everySchedule(t, func(r *rig, schedule *clustertest.Schedule) {
				s := r.fillArenas(c.withRoom...)
				before := s.freeZones()
				var actors []clustertest.Actor
				for _, f := range s.joinActors(3) {
					m := f.session.Map()
					choice, err := f.space.choose(r.ctx, m, bulk, forClients)
					r.must(err)
					actors = append(actors, clustertest.Actor{Host: f.host, Call: func() {
						_, err := f.claimAs(r.ctx, m, forClients, choice, 1)
						s.allow(err, errNoRoom, errTaken)
					}})
				}
				schedule.Run(actors...)
				if free := s.freeZones(); free < c.least || free == before {
					r.Errorf("of %d zones of data, %d are left", before, free)
				}
				_, err := s.judge.checkZones(r.ctx, func(p Problem) { r.Error(p) })
				r.must(err)
			})
		})
	}
}

func TestClientsLeaveAReserveThatCleaningHasMoved(t *testing.T) {
	scenario(t, cramped, func(r *rig) {
		s := r.fillArenas(0, 0, 2)
		for _, f := range s.joinActors(3) {
			if _, err := f.claim(r.ctx, f.session.Map(), bulk, forClients, 1); !errors.Is(err, errNoRoom) {
				r.Errorf("a claim on the reserve got %v", err)
			}
		}
	})
}

func TestARebuildTakesOnlyZonesThatTheReserveCanSpare(t *testing.T) {
	scenario(t, cramped, func(r *rig) {
		s := r.fillArenas(1, 4) // which is all that upkeep must leave
		f := s.judge
		t := f.newMaintainer(f)
		anyDrive := func(cluster.DriveID) bool { return true }
		seg := s.take(0)
		for strip := range seg.strips {
			if _, err := t.rehome(r.ctx, f.session.Map(), seg, strip, anyDrive); !errors.Is(err, errNoRoom) {
				r.Fatalf("a move into the reserve got %v", err)
			}
		}
		f.addEnclosure(cramped.DriveSize)
		isNew := func(d cluster.DriveID) bool { return f.session.Map().Drives[d].Enclosure == 4 }
		_, err := t.rehome(r.ctx, f.session.Map(), s.take(0), 0, isNew)
		r.must(err)
	})
}

// A session's view may be old, so it is the CAS that must refuse.
func TestAMoveLeavesAnArenasPartOfTheReserve(t *testing.T) {
	scenario(t, cramped, func(r *rig) {
		s := r.fillArenas(0, 1, 2, 3) // Upkeep must leave what is in arena 1.
		f := s.judge
		m := f.session.Map()
		all, _ := f.everyArena()
		reserved := all.id(1)
		for d := range cluster.DriveID(len(m.Drives)) {
			if free := reserved.zonesOn(m, d) &^ all.arenas[1].taken.on(d); free != 0 {
				to := place{d, reserved.zone(m, d, free), f.unique()}
				if _, err := f.newMaintainer(f).redirect(r.ctx, m, s.segments[0], 0, to); !errors.Is(err, errTaken) {
					r.Fatalf("a move into the reserve got %v", err)
				}
			}
		}
	})
}

// Each session sees that upkeep has a segment to spare, and takes it zone by zone.
func TestRacingRebuildsLeaveTheReserve(t *testing.T) {
	for name, withRoom := range map[string][]int{
		"where it was dealt":          {1, 1, 4},
		"where cleaning has moved it": {0, 2, 3},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped, func(r *rig) {
				s := r.fillArenas(withRoom...)
				before := s.freeZones()
				c := s.joinActors(4)
				anyDrive := func(cluster.DriveID) bool { return true }
				c.together(func(i int, f *frontEnd) error {
					own := s.segments[i*len(s.segments)/len(c) : (i+1)*len(s.segments)/len(c)]
					return parallel.Each(own, maxMends, func(seg *segment) error {
						for strip := range seg.strips {
							next, err := f.newMaintainer(f).rehome(r.ctx, f.session.Map(), seg, strip, anyDrive)
							s.allow(err, errNoRoom)
							if err == nil {
								seg = next
							}
						}
						return nil
					})
				})
				if free := s.freeZones(); free < lastResortSegments*6 || free == before {
					r.Errorf("of %d zones of data, %d are left", before, free)
				}
				_, err := s.judge.checkZones(r.ctx, func(p Problem) { r.Error(p) })
				r.must(err)
			})
		})
	}
}

// Every strip of a lost drive needs a zone, and the cluster has only its reserve.
func TestRebuildingAFullClusterLeavesTheReserve(t *testing.T) {
	skipIfShort(t)
	scenario(t, small, func(r *rig) {
		c := r.joinCrowd(30)
		files := slices.Concat(c.fill(256 * kib)...)
		c[0].drive(0).Lose()
		time.Sleep(time.Minute)
		all, _ := c[0].everyArena()
		if free := all.room(c[0].session.Map()).free; free < lastResortSegments*6 {
			r.Errorf("the rebuild has left %d zones of data free", free)
		}
		// No segment is left wholly dead, so only cleaning can help.
		for i, file := range files {
			if i%3 > 0 {
				c[0].remove(file)
			}
		}
		r.within(5*time.Minute, c[0].sound)
		c[0].createMany(8, mib)
	})
}

// What is flushed takes space for good, unlike what is cleaned.
func TestFlushingLeavesCleaningItsReserve(t *testing.T) {
	scenario(t, cramped, func(r *rig) {
		s := r.fillArenas(0, 0, 2, 2)
		c := s.joinActors(3)
		var buffered []SegmentID
		for _, f := range c {
			buffered = append(buffered, f.segmentOf(f.create(kib)).id)
		}
		r.letClose()
		c.together(func(i int, f *frontEnd) error {
			seg, err := f.fetch(r.ctx, buffered[i])
			if err == nil {
				f.newMaintainer(f).flush(r.ctx, []*segment{seg})
			}
			return err
		})
		if free := s.freeZones(); free < lastResortSegments*6 {
			r.Errorf("%d zones of data are left", free)
		}
	})
}

// The deal may change while a scan is under way, as when a front-end joins.
func TestASlowScanDoesNotHideAClaimFromTheView(t *testing.T) {
	for name, dropped := range map[string]int{"of the same share": 0, "of a smaller share": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped, func(r *rig) {
				sp := r.join().space
				m := sp.session.Map()
				all := bulk.everyArena(m.Layout)
				last := arenaID{bulk, all.end - 1}
				slot := &sp.borrowed[bulk] // which nothing else renews
				_, err := sp.refresh(r.ctx, slot, all, 0)
				r.must(err)

				slow, err := sp.scan(r.ctx, arenaRange{bulk, dropped, all.end}, nil)
				r.must(err)
				claimed := place{drive: 0, zone: last.zone(m, 0, 1)}
				sp.note(m, zoneChange{take: []place{claimed}})
				sp.keep(slot, slow)

				sp.mu.Lock()
				defer sp.mu.Unlock()
				if (*slot).arenas[last.index-dropped].taken.on(0) != 1 {
					r.Error("the zone looks free")
				}
			})
		})
	}
}
