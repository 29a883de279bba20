package fs_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// longPause is long for a client, and too short for a front-end to be evicted.
const longPause = 3 * time.Second

// wakeToNoEffect wakes a sleeper, which must leave the bucket as readers have seen it.
func (s *scene) wakeToNoEffect(sleeper *stack.Sleeper) {
	s.Helper()
	want := s.picture()
	err := sleeper.Wake()
	if got := s.picture(); got != want {
		s.Fatalf("the woken front-end changed %q into %q, and answered: %v", want, got, err)
	}
}

// A front-end is paused in the middle of an update. 200 ms later, which is twice what the clocks
// may differ by, a newer change goes through another front-end and is acked.
func TestAPausedRequestKeepsWhatCameJustAfter(t *testing.T) {
	for name, tell := range map[string]func(*scene) (held, newer request){
		"put":      func(s *scene) (request, request) { return s.put("f", "stale"), s.put("f", "new") },
		"delete":   func(s *scene) (request, request) { return s.delete("f"), s.put("f", "new") },
		"write":    func(s *scene) (request, request) { return s.write("f", 0, "STA"), s.write("f", 0, "new") },
		"truncate": func(s *scene) (request, request) { return s.truncate("f", 0), s.write("f", 0, "new") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
				time.Sleep(time.Second)
				held, newer := tell(s)
				sleeper := s.interrupt(pause, held, s.caller())
				time.Sleep(200 * time.Millisecond)
				s.do(newer)
				time.Sleep(longPause)
				s.wakeToNoEffect(sleeper)
			})
		})
	}
}

// The newer change replaces a record that the held one only depends on.
func TestAPausedRequestUndoesNoChangeThatItOnlyDependsOn(t *testing.T) {
	for name, tell := range map[string]func(*scene) (held, newer request){
		"write, then truncate": func(s *scene) (request, request) { return s.write("f", 0, "STALE"), s.truncate("f", 0) },
		"put, then rmdir":      func(s *scene) (request, request) { return s.put("m/y", "stale"), s.rmdir("m") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "f=old m/", func(s *scene, pause stack.Pause) {
				time.Sleep(time.Second)
				held, newer := tell(s)
				sleeper := s.interrupt(pause, held, s.caller())
				time.Sleep(200 * time.Millisecond)
				s.either(newer(s.b, s.caller()), fs.ErrNotEmpty)
				time.Sleep(longPause)
				want := s.picture()
				err := sleeper.Wake()
				if got := s.picture(); got != want {
					s.Fatalf("the woken front-end changed %q into %q, and answered: %v", want, got, err)
				}
			})
		})
	}
}

// A virtual machine is paused for 3 s, and its monotonic clock stands still meanwhile. Seen from
// inside, no time passes, and every other clock jumps ahead. That is how it is played here.
func TestAFrontendWhoseMachineWasPausedOverwritesNothing(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		time.Sleep(time.Second)
		sleeper := s.interrupt(pause, s.put("f", "stale"), s.caller())
		for e := range 3 {
			s.Enclosure(e).SkewClock(longPause)
		}
		s.b = s.Start() // It has the true time.
		s.do(s.put("f", "new"))
		s.wakeToNoEffect(sleeper)
	})
}

// The request comes just after the machine has woken, before or after the session has found the leap.
func TestARequestThatWasSentToAPausedMachineOverwritesNothing(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second} {
		t.Run(wait.String(), func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("f=old")
				time.Sleep(time.Second)
				for e := range 3 {
					s.Enclosure(e).SkewClock(longPause)
				}
				s.b = s.Start()
				s.do(s.put("f", "new"))
				time.Sleep(wait)
				s.either(s.put("f", "stale")(s.a, s.caller()), fs.ErrTooOld)
				s.expect("f=new")

				time.Sleep(2 * longPause)
				s.Must(s.put("f", "later")(s.a, s.caller()))
			})
		})
	}
}

// By the sleeper's clock, the newer stamp is older than its own request.
func TestAFrontendThatSleptWhileTheClocksWentBackOverwritesNothing(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		time.Sleep(5 * time.Second)
		write := s.write("f", 0, "STA")
		s.a.Host.Pause()
		for e := range 3 {
			s.Enclosure(e).SkewClock(-time.Second)
		}
		time.Sleep(2 * time.Second)
		held, c := make(chan error, 1), s.caller()
		go func() { held <- write(s.a, c) }()
		time.Sleep(patience)
		s.do(s.write("f", 0, "new"))
		s.a.Host.Resume()
		s.either(<-held, fs.ErrTooOld)
		s.expect("f=new")
	})
}

// stopWith holds a request unread in a's socket while a is stopped, and then serves it.
func (s *scene) stopWith(held request, length time.Duration, meanwhile func()) error {
	var stops stack.Stops
	s.a.DB.Watch(&stops)
	c := s.caller()
	meanwhile()
	time.Sleep(length - time.Since(c.Arrived))
	stops.Add(length)
	return held(s.a, c)
}

func TestAStoppedFrontendKeepsWhatCameAMomentAfterAnUnreadRequest(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		time.Sleep(time.Second)
		s.either(s.stopWith(s.delete("f"), patience, func() {
			time.Sleep(5 * time.Millisecond)
			s.do(s.put("f", "new"))
		}), fs.ErrTooOld)
		s.expect("f=new")
	})
}

// A copy looks at its target every 20 s. A newer delete takes so long that its own stamp would
// expire between two looks.
func TestALongCopyUndoesNoNewerDeleteThatTakesAlmostTwoMinutes(t *testing.T) {
	play(t, func(s *scene) {
		time.Sleep(time.Second)
		copier := s.caller()
		copier.Received = copier.Arrived
		time.Sleep(time.Second)
		deleter := s.caller()
		deleter.Received = deleter.Arrived
		time.AfterFunc(110*time.Second, func() { s.Must(s.delete("f")(s.b, deleter)) })
		time.Sleep(5 * time.Second)
		for range 7 {
			time.Sleep(20 * time.Second)
			s.sweep()
			s.a.DB.Cells().ForgetHints()
			looking := time.Now()
			if !s.either(s.a.CheckPut(s.Context(), copier, bucket, "f"), fs.ErrTooOld) {
				return
			}
			copier.Checked = looking
		}
		s.either(s.put("f", "stale")(s.a, copier), fs.ErrTooOld)
		s.expect("")
	})
}

// Another copy may have been refused meanwhile for lack of a right, which leaves no stamp.
func TestOnlyALongStopRefusesARequestThatMeetsNoStamp(t *testing.T) {
	play(t, func(s *scene) {
		time.Sleep(patience) // The bucket's own stamp must be well in the past.
		s.Must(s.stopWith(s.create("brief"), time.Second, func() {}))
		s.either(s.stopWith(s.create("long"), 2*time.Second, func() {}), fs.ErrTooOld)
		s.expect("brief=")
		s.Must(s.create("next")(s.a, s.caller()))
	})
}

func TestACreateThatOutlivesAStopMovesItsDirectorysTimes(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		var stops stack.Stops
		s.a.DB.Watch(&stops)
		s.makeBusy("d")
		creating := s.interrupt(pause, s.create("d/new"), s.caller())
		time.Sleep(longPause)
		cached := s.listing("d")
		stops.Add(longPause)
		if s.either(creating.Wake(), fs.ErrTooOld) {
			s.expectRenewed(cached, "d")
		}
	})
}

func (s *scene) listing(dir string) fs.DirPage {
	page, err := s.b.ReadDir(s.Context(), root, s.ino(dir), 0, 100)
	s.Must(err)
	return page
}

// expectRenewed checks that a client which has cached a listing would see any change to it.
func (s *scene) expectRenewed(cached fs.DirPage, dir string) {
	s.Helper()
	now := s.listing(dir)
	hasSameTimes := now.Dir.Mtime == cached.Dir.Mtime && now.Dir.Ctime == cached.Dir.Ctime
	if hasSameTimes && !slices.Equal(now.Entries, cached.Entries) {
		s.Errorf("the directory had %v and has %v, under the same mtime and ctime", cached.Entries, now.Entries)
	}
}

// Each client writes a file of its own and renames it to one name, again and again. It repeats a refused call at once.
func TestRenamesOntoOneNameDoNotStarve(t *testing.T) {
	renameOntoOneName(t, 4, 0, 4*time.Second)
}

// Linux's client sleeps for 5 s after each refusal.
func TestRenamesOntoOneNameDoNotStarveClientsThatSleep(t *testing.T) {
	renameOntoOneName(t, 4, 5*time.Second, 10*time.Second)
}

func TestRenamesOntoOneNameThroughManyFrontendsDoNotStarve(t *testing.T) {
	if testtier.Quick() {
		t.Skip("it simulates many front-ends")
	}
	renameOntoOneName(t, 12, 5*time.Second, 10*time.Second)
}

// The front-end's renames have taken tickets, since they wait for each other.
func TestTheTicketsOfALostFrontendHoldARenameUpOnlyBriefly(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, 2*time.Millisecond, func(s *scene) {
		s.build("latest=old mine=new")
		renames := s.renamesOnto("latest", 30)
		for _, rename := range renames {
			go rename(s.a, s.caller())
		}
		time.Sleep(50 * time.Millisecond)
		s.a.Host.Kill()
		began := time.Now()
		s.do(s.rename("mine", "latest"))
		if took := time.Since(began); took < time.Second || took > 3*time.Second {
			s.Errorf("the rename took %v", took)
		}
		s.expectSound()
	})
}

// renameOntoOneName has a crowd do so, whose clients pause after each refusal. No rename may take longer than limit.
func renameOntoOneName(t *testing.T, frontendCount int, pause, limit time.Duration) {
	t.Parallel()
	stageWithSyncs(t, 2*time.Millisecond, func(s *scene) {
		const clients, lasts = 64, 8 * time.Second
		frontends := []*stack.Frontend{s.a, s.b}
		for len(frontends) < frontendCount {
			frontends = append(frontends, s.Start())
		}
		var done, refused atomic.Int64
		dir, end := s.ino("."), time.Now().Add(lasts)
		waits := make([]time.Duration, clients)
		var renaming sync.WaitGroup
		for i := range clients {
			f, name := frontends[i%len(frontends)], fmt.Sprint("rank", i)
			renaming.Go(func() {
				for time.Now().Before(end) {
					_, _, err := f.Create(s.Context(), root, dir, name, fs.Spec{Kind: fs.Regular})
					began := time.Now()
					var c fs.Caller
					for again := err == nil; again; again = errors.Is(err, fs.ErrTooOld) {
						c.Arrived = time.Now()
						_, _, err = f.Rename(s.Context(), c, dir, name, dir, "latest")
						c.InsistsSince = began
						if errors.Is(err, fs.ErrTooOld) {
							refused.Add(1)
							time.Sleep(pause)
						}
					}
					if err != nil {
						s.Error(err)
						return
					}
					done.Add(1)
					waits[i] = max(waits[i], time.Since(began))
				}
			})
		}
		renaming.Wait()
		s.Logf("%d renames were made, with %d refusals", done.Load(), refused.Load())
		if s.Logf("the slowest rename took %v", slices.Max(waits)); slices.Max(waits) > limit {
			s.Fail()
		}
	})
}
