package fs_test

// Directories that only keys imply, and requests that are dated.

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// vacate removes files as over NFS, which leaves their directories behind.
func (s *scene) vacate(files ...string) {
	for _, file := range files {
		s.do(s.remove(file))
	}
	time.Sleep(time.Millisecond) // beyond the error in the cluster's clock
}

func TestAnOldRequestIsNotRefusedForItsOwnPruning(t *testing.T) {
	for name, pruning := range map[string]func(*scene) request{
		"put":      func(s *scene) request { return s.put("d", "new") },
		"complete": func(s *scene) request { return s.complete("d", "n", "ew") },
		"remove the bucket": func(s *scene) request {
			return func(f *stack.Frontend, c fs.Caller) error { return f.RemoveBucket(s.Context(), c, bucket) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/e/f/g=old d/h/i=old")
				s.vacate("d/e/f/g", "d/h/i")
				r, old := pruning(s), fs.Caller{Arrived: time.Now()}
				time.Sleep(patience)
				s.Must(r(s.a, old))
			})
		})
	}
}

func TestAPutPausedAtAnyStepOfItsPruningIsServed(t *testing.T) {
	atEveryStep(t, "d/e/f=old", func(s *scene, pause stack.Pause) {
		s.vacate("d/e/f")
		sleeper := s.interrupt(pause, s.put("d", "new"), fs.Caller{Arrived: time.Now()})
		time.Sleep(patience)
		s.Must(sleeper.Wake())
		s.expect("d=new")
	})
}

// The put was refused elsewhere for a key that is deleted without a tombstone.
func TestAnOldPutPrunesNoDirectoryThatWasAKeySinceItArrived(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/e/f=old d/=")
		s.vacate("d/e/f")
		old := fs.Caller{Arrived: time.Now()}
		time.Sleep(patience)
		s.do(s.delete("d/"))
		if err := s.put("d", "old")(s.a, old); !errors.Is(err, fs.ErrTooOld) {
			s.Errorf("got %v", err)
		}
	})
}

func TestPruningSparesADirectoryThatHasJustBecomeAKey(t *testing.T) {
	atEveryStep(t, "d/e/f=old d/g/h=old", func(s *scene, pause stack.Pause) {
		s.vacate("d/e/f", "d/g/h")
		sleeper := s.interrupt(pause, s.put("d", "new"), root)
		e, g := s.put("d/e/", "")(s.b, root), s.put("d/g/", "")(s.b, root)
		if s.either(sleeper.Wake(), fs.ErrIsDir) && (e == nil || g == nil) {
			s.Error("a file has replaced a directory that held a key")
		}
	})
}

// A put is sent again if a later delete has pruned its directory, and so taken away the stamps of its keys.
func TestPruningNeitherLosesNorStarvesAKey(t *testing.T) {
	play(t, func(s *scene) {
		var clients sync.WaitGroup
		for i, f := range []*stack.Frontend{s.a, s.b, s.a, s.b} {
			clients.Go(func() {
				key := fmt.Sprint("x/y/z/", i)
				for n := 0; n < 40 && !s.Failed(); n++ {
					putErr := insisting(s.put(key, "x"))(f, fs.Caller{Arrived: time.Now()})
					_, headErr := f.Head(s.Context(), root, bucket, key)
					if err := errors.Join(putErr, headErr, insisting(s.delete(key))(f, fs.Caller{Arrived: time.Now()})); err != nil {
						s.Errorf("%s: %v", key, err)
					}
				}
			})
		}
		clients.Wait()
		s.Must(s.b.RemoveBucket(s.Context(), s.caller(), bucket))
		s.expectSound()
	})
}

func TestAPutIsNotRefusedForALaterDeleteOfAnotherKey(t *testing.T) {
	for name, keys := range map[string]string{"the last key": "d/f", "control": "d/f d/stays"} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				for key := range strings.FieldsSeq(keys) {
					s.do(s.put(key, "old"))
				}
				putter := s.receivedCaller()
				time.Sleep(5 * time.Millisecond)
				s.do(s.delete("d/f"))
				if err := s.put("d/g", "new")(s.a, putter); err != nil {
					s.Errorf("the put got: %v", err)
				}
			})
		})
	}
}

func TestASlowPutIsNotRefusedForALaterDeleteOfAnotherKey(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.put("d/f", "old"))
		putter := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.delete("d/f"))
		s.Must(s.put("d/g", "new")(s.a, putter))
	})
}

func TestAPutIsNotRefusedForThePruningOfADirectoryThatWasOnceAKey(t *testing.T) {
	openbug.Certain(t, "ORDER2", "request is older")
	play(t, func(s *scene) {
		s.do(s.put("d/", ""), s.put("d/f", "old"), s.delete("d/"))
		time.Sleep(patience)
		putter := s.receivedCaller()
		time.Sleep(5 * time.Millisecond)
		s.do(s.delete("d/f"))
		s.Must(s.put("d/g", "new")(s.a, putter))
	})
}

func TestAPutIsNotRefusedHoweverOftenItsDirectoryIsPruned(t *testing.T) {
	openbug.Certain(t, "ORDER2", "request is older")
	t.Parallel()
	for name, c := range map[string]struct {
		prunings int
		pause    time.Duration
	}{"control": {16, 0}, "quickly": {17, 0}, "slowly": {17, 100 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				putter := s.receivedCaller()
				for range c.prunings {
					time.Sleep(time.Millisecond + c.pause)
					s.do(s.put("d/lock", ""), s.delete("d/lock"))
				}
				s.Must(s.put("d/g", "new")(s.a, putter))
			})
		})
	}
}

// A lock file's directory is pruned more often than its parent can remember.
func TestAPutPassesThePruningOfADirectoryThatKeepsComingAndGoing(t *testing.T) {
	play(t, func(s *scene) {
		held := s.receivedCaller()
		time.Sleep(time.Millisecond)
		s.do(s.put("d/g", "newer"), s.delete("d/g"))
		var slow fs.Caller
		for range 20 {
			slow = s.receivedCaller()
			time.Sleep(100 * time.Millisecond)
			s.do(s.put("d/lock", ""), s.delete("d/lock"))
		}
		if err := s.put("d/g", "held")(s.a, held); !errors.Is(err, fs.ErrTooOld) {
			s.Errorf("the put of a key that was deleted later got %v", err)
		}
		s.Must(s.put("d/f", "slow")(s.a, slow))
		s.expect("d/ d/f=slow")
	})
}

// It must not take its own refusal for another put's, and try again until it is too old for anything.
func TestASlowPutIntoAPrunedDirectoryIsAnsweredWithoutSpinning(t *testing.T) {
	stage(t, func(s *scene) {
		s.do(s.put("d/f", "old"))
		putter := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.delete("d/f"))
		s.either(s.put("d/g", "new")(s.a, putter), fs.ErrTooOld)
		if age := time.Since(putter.Arrived); age > time.Minute {
			s.Errorf("the put was answered after %v", age)
		}
	})
}

// While a put is held, keys come and go at random, and their directories with them.
func TestAHeldPutIsRefusedOnlyForALaterChangeOfItsOwnKey(t *testing.T) {
	t.Parallel()
	keys := []string{"d/f", "d/g", "d/e/f", "d/e/g", "d/e/h/f", "d/i/f"}
	for seed := range uint64(40) {
		stage(t, func(s *scene) {
			random := rand.New(rand.NewPCG(seed, 0))
			anyKey := func() string { return keys[random.IntN(len(keys))] }
			present, own := anyKey(), anyKey()
			s.do(s.put(present, "old"))
			putter := s.receivedCaller()
			time.Sleep(time.Millisecond)
			if seed%4 >= 2 {
				time.Sleep(patience)
			}
			var changed []string
			for range 1 + random.IntN(3) {
				absent, next := anyKey(), anyKey()
				s.do(s.delete(absent), s.delete(present), s.put(next, "newer"))
				changed, present = append(changed, absent, present, next), next
			}
			if seed%2 == 0 {
				s.do(s.delete(present))
			}
			before := s.picture()
			isPut := s.either(s.put(own, "held")(s.a, putter), fs.ErrTooOld)
			isRight := isPut && strings.Contains(s.picture(), own+"=held")
			if slices.Contains(changed, own) {
				mayGiveWay := strings.Contains(before, own+"=newer")
				isRight = s.picture() == before && (!isPut || mayGiveWay)
			}
			if !isRight {
				s.Errorf("seed %d: after %q, the put of %s has turned %q into %q", seed, changed, own, before, s.picture())
			}
		})
	}
}

func TestPruningDoesNotOvertakeAPutThatQueuedWithTheDelete(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=old")
		deleter := s.receivedCaller()
		time.Sleep(time.Millisecond) // Two clocks could put one instant in either order.
		putter := s.receivedCaller()
		time.Sleep(time.Second)
		s.Must(s.delete("d/f")(s.b, deleter))
		s.Must(s.put("d/g", "new")(s.a, putter))
	})
}

// The delete that was received first is served last.
func TestTheLastOfManySlowDeletesPrunes(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/e/f=old d/e/g=old d/h/i=old")
		last := s.receivedCaller()
		time.Sleep(patience)
		putter := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.delete("d/e/g"), s.delete("d/e/absent"), s.delete("d/h/i"))
		s.Must(s.delete("d/e/f")(s.a, last))
		s.expect("")

		// The pruning has taken away the stamp of a newer delete, and must have passed it on.
		s.either(s.put("d/e/g", "stale")(s.a, putter), fs.ErrTooOld)
		s.expect("")
	})
}

func TestASlowDeleteDoesNotPruneADirectoryThatANewerRemoveHasEmptied(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=old d/g=old")
		slow := s.receivedCaller()
		time.Sleep(patience)
		s.do(s.remove("d/g"))
		s.Must(s.delete("d/f")(s.a, slow))
		s.expect("d/")
	})
}

func TestADirectoryWhoseModeOrOwnerWasSetOutlastsItsLastKey(t *testing.T) {
	for name, change := range map[string]fs.Change{"mode": {Mode: new(uint32(0o755))}, "owner": {UID: &alice.UID}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/f=1")
				_, err := s.b.SetAttr(s.Context(), root, s.ino("d"), change)
				s.Must(err)
				// Some clients delete the keys of the directories above each object that they put.
				s.do(s.delete("d/"), s.delete("d/f"))
				s.expect("d/")
				s.do(s.delete("d/"))
				s.expect("")
			})
		})
	}
}

func TestADirectoryThatWasMadePrivateUnderAnEarlierBuildOutlastsItsLastKey(t *testing.T) {
	for name, c := range map[string]struct {
		bucket fs.Spec
		change fs.Change
	}{
		"chmod 700":       {fs.Spec{}, fs.Change{Mode: new(uint32(0o700))}},
		"chmod +t":        {fs.Spec{}, fs.Change{Mode: new(uint32(0o1755))}},
		"chgrp":           {fs.Spec{Attrs: fs.Change{Mode: new(uint32(0o770))}}, fs.Change{GID: &alice.GID}},
		"an end of grant": {fs.Spec{Shared: true}, fs.Change{Mode: new(uint32(0o755))}},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				c.bucket.Kind = fs.Directory
				s.Must(s.b.RemoveBucket(s.Context(), root, bucket))
				_, _, err := s.b.Create(s.Context(), root, fs.Root, bucket, c.bucket)
				s.Must(err)
				s.build("private/sub/f=1 plain/f=1")
				_, err = s.b.SetAttr(s.Context(), root, s.ino("private"), c.change)
				s.Must(errors.Join(err, s.b.LeaveImplied(s.Context(), s.ino("private"))))
				s.do(s.delete("private/sub/f"), s.delete("plain/f"))
				if !strings.HasPrefix(s.picture(), "private/") {
					s.Fatalf("the bucket holds %q", s.picture())
				}
			})
		})
	}
}

func TestADirectoryThatWasGivenAwayUnderAnEarlierBuildOutlastsItsLastKey(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/f=1")
		_, err := s.b.SetAttr(s.Context(), root, s.ino("d"), fs.Change{UID: &alice.UID})
		s.Must(errors.Join(err, s.b.LeaveImplied(s.Context(), s.ino("d"))))
		s.do(s.delete("d/f"))
		s.expect("d/")
	})
}

func TestAPutJustAfterTheDeleteOfADeepKeyIsNotMuchSlower(t *testing.T) {
	stage(t, func(s *scene) {
		key := strings.Repeat("d/", 40) + "f"
		timePut := func() time.Duration {
			began := time.Now()
			s.do(s.put(key, "new"))
			return time.Since(began)
		}
		first := timePut()
		s.do(s.delete(key))
		if again := timePut(); again > 3*first {
			s.Errorf("the first put took %v, and the second %v", first, again)
		}
	})
}
