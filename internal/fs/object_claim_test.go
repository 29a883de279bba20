package fs_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A change by key is held, and given up. Its directory is then published under another name, and
// read there. The woken front-end must not change what was published.
func TestAHeldChangeByKeyLeavesARenamedDirectoryAlone(t *testing.T) {
	for name, held := range map[string]func(*scene) request{
		"put":    func(s *scene) request { return s.put("tmp/e/f", "stale") },
		"add":    func(s *scene) request { return s.put("tmp/e/g", "stale") },
		"delete": func(s *scene) request { return s.delete("tmp/e/f") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "tmp/ tmp/e/ tmp/e/f=good", func(s *scene, pause stack.Pause) {
				sleeper := s.interrupt(pause, held(s), s.caller())
				time.Sleep(longPause)
				s.do(s.rename("tmp", "final"))
				s.wakeToNoEffect(sleeper)
			})
		})
	}
}

// The PUT changes no record that the rename does, and comes while the rename is young.
func TestAHeldRenameCarriesAwayNoKeyThatCameJustAfter(t *testing.T) {
	atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
		s.do(s.put("d/e/f", "old"))
		sleeper := s.interrupt(pause, s.rename("d", "x"), s.caller())
		time.Sleep(120 * time.Millisecond)
		s.do(s.put("d/e/f", "new"))
		time.Sleep(longPause)
		s.either(sleeper.Wake(), fs.ErrTooOld)
		s.ino("d/e/f")
	})
}

// A front-end is killed in the middle of a directory's rename. Another client puts a key below
// that directory, and reads it back. No request follows, so the key must stay.
func TestAnAckedKeyIsNotCarriedAwayByADeadFrontend(t *testing.T) {
	atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
		s.do(s.put("d/e/f", "old"))
		s.interrupt(pause, s.rename("d", "x"), s.caller())
		s.a.Host.Kill()
		time.Sleep(200 * time.Millisecond)
		s.do(s.put("d/e/f", "new"))
		_, err := s.b.Head(s.Context(), root, bucket, "d/e/f")
		s.Must(err)

		s.evict()
		s.sweep()
		s.do(s.mkdir("neighbour"), s.rmdir("neighbour"))
		if _, err := s.b.Head(s.Context(), root, bucket, "d/e/f"); err != nil {
			s.Fatalf("the acked key d/e/f: %v; the bucket holds %q", err, s.picture())
		}
	})
}

// A DELETE is held after it has removed its key, and is sent again and acked. The key's directory
// is still there, and an NFS client touches it. The woken front-end must leave it.
func TestAHeldDeleteLeavesADirectoryThatWasTouchedSince(t *testing.T) {
	atEveryStep(t, "d/f=old", func(s *scene, pause stack.Pause) {
		dir := s.ino("d")
		sleeper := s.interrupt(pause, s.delete("d/f"), s.caller())
		time.Sleep(time.Second)
		s.do(s.delete("d/f"))
		_, err := s.b.SetAttr(s.Context(), s.caller(), dir, fs.Change{AtimeNow: true, MtimeNow: true})
		s.either(err, fs.ErrStale)
		time.Sleep(time.Second)
		s.wakeToNoEffect(sleeper)
	})
}

// The first copy is slow to prune, and the second finds no key.
func TestNoDirectoryIsPrunedAfterARetriedDeleteWasAcked(t *testing.T) {
	atEveryStep(t, "a/b/f=old", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.delete("a/b/f"), s.caller())
		time.Sleep(time.Second)
		s.do(s.delete("a/b/f"))
		s.expect("")
		s.wakeToNoEffect(sleeper)
	})
}

func TestARepeatedDeleteKeepsADirectoryThatARemoveHasEmptied(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=old d/g=old")
		s.do(s.delete("d/f"), s.remove("d/g"), s.delete("d/f"))
		s.expect("d/")
	})
}

// The front-end is paused, and dies just after it has woken. The client sends its call again.
func TestAResentChangeMovesItsDirectorysTimes(t *testing.T) {
	testtier.Heavy(t)
	for name, change := range map[string]func(*scene) request{
		"create": func(s *scene) request { return s.create("d/new") },
		"link":   func(s *scene) request { return s.link("d/old", "d/new") },
		"remove": func(s *scene) request { return s.remove("d/old") },
		"rename": func(s *scene) request { return s.rename("d/old", "d/new") },
	} {
		for _, lives := range []time.Duration{300 * time.Microsecond, 900 * time.Microsecond} {
			t.Run(fmt.Sprint(name, "/", lives), func(t *testing.T) {
				atEveryStep(t, "d/ d/old=1", func(s *scene, pause stack.Pause) {
					s.busyElsewhere("d")
					change, c := change(s), s.caller()
					sleeper := s.interrupt(pause, change, c)
					time.Sleep(longPause)
					cached := s.listing("d")
					if sleeper.Caught {
						s.a.Host.Resume()
						time.Sleep(lives)
					}
					s.evict()
					s.Must(change(s.b, resent(c)))
					s.expectRenewed(cached, "d")
				})
			})
		}
	}
}

// The front-end is only paused. Meanwhile the directory is renamed, and then listed.
func TestASlowCreateMovesTheTimesOfARenamedDirectory(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.busyElsewhere("d")
		creating := s.interrupt(pause, s.create("d/f"), s.caller())
		time.Sleep(longPause)
		s.do(s.rename("d", "e"))
		cached := s.listing("e")
		if s.either(creating.Wake(), fs.ErrTooOld) {
			s.expectRenewed(cached, "e")
		}
	})
}

// Syncs take 60 ms. Nothing else changes, but some clients keep looking at the tree that is to go.
func TestReadersDoNotKeepATreeFromBeingRemoved(t *testing.T) {
	testtier.Heavy(t)
	for name, readers := range map[string]int{"readers": 8, "control": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageWithSyncs(t, 60*time.Millisecond, func(s *scene) {
				// A try fails by chance, so the mean of a few removals would now and then be over two.
				const trees, maxTries = 20, 8
				for i := range trees {
					s.do(s.mkdir(fmt.Sprint("d", i)), s.put(fmt.Sprint("d", i, "/e/f"), "x"))
				}
				s.scatter()
				top := s.ino(".")
				var tries []int
				total := 0
				for i := range trees {
					tree, err := fmt.Sprint("d", i), fs.ErrTooOld
					for tries = append(tries, 0); errors.Is(err, fs.ErrTooOld) && tries[i] < maxTries; tries[i]++ {
						time.Sleep(5 * time.Second) // as Linux does
						var done atomic.Bool
						var reading sync.WaitGroup
						for range readers {
							reading.Go(func() {
								for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
									s.b.Head(s.Context(), root, bucket, tree+"/e/f")
									s.b.ReadDir(s.Context(), root, top, 0, 100)
								}
							})
						}
						_, err = s.a.RemoveTree(s.Context(), s.caller(), top, tree)
						done.Store(true)
						reading.Wait()
					}
					s.Must(err)
					total += tries[i]
				}
				if s.Logf("the removals took %v tries, of at most %d", tries, maxTries); total > 2*trees {
					s.Fail()
				}
			})
		})
	}
}

// Every sync takes half a second, which is longer than a reader waits for a claim at first.
func TestReadersDoNotKeepAKeyFromBeingPut(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, time.Second/2, func(s *scene) {
		const readers, limit = 8, 30 * time.Second
		s.do(s.put("d/f", "old"))
		s.scatter()
		var done atomic.Bool
		var reading sync.WaitGroup
		defer reading.Wait()
		defer done.Store(true)
		began := time.Now()
		for range readers {
			reading.Go(func() {
				for ; !done.Load() && time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
					s.b.Head(s.Context(), root, bucket, "d/f")
				}
			})
		}
		s.Must(s.put("d/f", "new")(s.a, s.caller()))
		if s.Logf("the put took %v", time.Since(began)); time.Since(began) > limit {
			s.Fail()
		}
	})
}

// To shorten a file is one of the ways to make room, so it must need none.
func TestATruncateNeedsNoRoom(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.do(s.create("f"))
		ino := s.ino("f")
		for _, chunk := range rand.New(rand.NewPCG(1, 2)).Perm(4000) {
			_, err := s.b.Write(s.Context(), s.caller(), ino, int64(chunk)*256<<10, make([]byte, 600))
			s.Must(err)
		}
		s.fillWith(fs.Spec{Kind: fs.Regular})
		f := s.Start()
		_ = s.Start().DB.Cells().Stock(s.Context(), 1000) // Another front-end takes what is left.
		if err := s.truncate("f", 600)(f, s.caller()); err != nil {
			s.Errorf("the truncate got %q, and the size is %d", err, s.stat("f").Size)
		}
		if _, _, err := f.Read(s.Context(), root, ino, 0, make([]byte, 600)); err != nil {
			s.Errorf("a read got %q", err)
		}
	})
}
