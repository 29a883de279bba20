package fs_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

func TestACreateThatWasRefusedForSpaceMakesNothingLater(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.fillWith(fs.Spec{Kind: fs.Regular})
		s.a, s.b = s.b, s.a // The one that is stopped has yet to find that space is short.
		create := s.create("refused")
		err := s.stopWith(create, time.Second, func() {
			time.Sleep(patience)
			if err := create(s.b, s.caller()); !errors.Is(err, fs.ErrNoSpace) {
				s.Fatalf("the second copy got: %v", err)
			}
		})
		if err == nil {
			s.Error("the held copy has made the file")
		}
	})
}

// The first copy is paused at each of its steps, in a front-end that has yet to find that space is short.
func TestARefusalForLackOfMetadataSpaceIsFinal(t *testing.T) {
	// S3 stages a body before it has a transaction, and so must make the refusal final itself.
	put := func(s *scene, key string) request {
		return func(f *stack.Frontend, c fs.Caller) error {
			err := s.put(key, "new")(f, c)
			if fs.IsShortage(err) {
				s.Must(f.RefusePut(s.Context(), c, bucket, key))
			}
			return err
		}
	}
	for name, tell := range map[string]func(*scene) request{
		"create":          func(s *scene) request { return s.create("d/new") },
		"rename":          func(s *scene) request { return s.rename("f", "d/new") },
		"write":           func(s *scene) request { return s.write("f", 0, "new") },
		"shorten":         func(s *scene) request { return s.truncate("f", 1) },
		"lengthen":        func(s *scene) request { return s.truncate("f", 5) },
		"put":             func(s *scene) request { return put(s, "d/new") },
		"put, with mkdir": func(s *scene) request { return put(s, "e/new") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ f=old", func(s *scene, pause stack.Pause) {
				time.Sleep(time.Second)
				held, c := tell(s), s.caller()
				sleeper := s.interrupt(pause, held, c)
				time.Sleep(patience)
				s.b.PretendMetadataIsFull(true, true)
				if s.either(held(s.b, fs.Caller{Arrived: time.Now(), OpID: c.OpID}), fs.ErrNoSpace) {
					s.Must(sleeper.Wake()) // It had taken effect already.
					return
				}
				s.wakeToNoEffect(sleeper)
			})
		})
	}
}

// The drives are slow, so every request is overdue.
func TestRefusalsForLackOfSpaceStarveNothingThatMakesRoom(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, 100*time.Millisecond, func(s *scene) {
		s.build("d/ d/f=old d/g=old")
		s.scatter()
		s.b.PretendMetadataIsFull(true, false)
		var stop atomic.Bool
		var refused sync.WaitGroup
		for i := range 24 {
			f := s.Start()
			f.PretendMetadataIsFull(true, false)
			create := s.making("d/"+[]string{"f.tmp", "g.tmp"}[i%2], fs.Spec{Kind: fs.Regular})
			refused.Go(func() {
				for !stop.Load() {
					if err := create(f, fs.Caller{Arrived: time.Now()}); !errors.Is(err, fs.ErrNoSpace) {
						s.Errorf("a create got %v", err)
						return
					}
				}
			})
		}
		defer refused.Wait()
		defer stop.Store(true)
		time.Sleep(2 * time.Second)
		for i, makeRoom := range []request{s.truncate("d/f", 0), s.remove("d/f"), s.delete("d/g")} {
			c := s.caller()
			time.Sleep(time.Second)
			s.Must(makeRoom(s.b, c))
			if took := time.Since(c.Arrived); took > 4*time.Second {
				s.Errorf("change %d took %v", i, took)
			}
		}
	})
}

// One fence takes long, and another front-end then keeps fencing that leaf.
func TestOneSlowFenceDoesNotDelayEveryLaterRefusal(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.scatter()
		create := s.create("d/new")
		refuse := func(f *stack.Frontend) time.Duration {
			began := time.Now()
			s.expectError(create(f, fs.Caller{Arrived: began}), fs.ErrNoSpace)
			return time.Since(began)
		}
		s.a.PretendMetadataIsFull(true, true)
		s.b.PretendMetadataIsFull(true, true)
		var stop atomic.Bool
		var refused sync.WaitGroup
		defer refused.Wait()
		defer stop.Store(true)

		s.a.DB.PretendFenceTook(1300 * time.Millisecond)
		refused.Go(func() {
			for !stop.Load() {
				refuse(s.b)
			}
		})
		for range 3 {
			if took := refuse(s.a); took > time.Second {
				s.Errorf("a refusal took %v", took)
			}
		}
	})
}

// The refusal cannot even stamp the record that all such refusals share, so its client must try again.
func TestARefusalIsFinalWhenNotOneCellIsLeft(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.build("d/")
		s.scatter()
		create := s.create("d/refused")
		s.Must(s.b.UseEveryCell(s.Context()))
		s.b.PretendMetadataIsFull(true, true)
		time.Sleep(time.Second)
		var refusal error
		err := s.stopWith(create, time.Second, func() {
			time.Sleep(patience)
			refusal = create(s.b, s.caller())
		})
		if errors.Is(refusal, fs.ErrTooOld) {
			return
		}
		s.expectError(refusal, fs.ErrNoSpace)
		if err == nil {
			s.Error("the held copy has made the file")
		}
	})
}

// The request that removes the reason is older than the held copy, so its stamp does not stop that.
func TestARefusalForAnotherReasonIsFinalWhenMetadataIsShort(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/ d/f=old")
		time.Sleep(time.Second)
		rmdir, remover := s.rmdir("d"), s.receivedCaller()
		time.Sleep(patience)
		held := s.receivedCaller()
		time.Sleep(patience)
		s.b.PretendNoRoomForGuards()
		s.expectError(rmdir(s.b, s.receivedCaller()), fs.ErrTooOld)

		_, err := s.b.Usage(s.Context())
		s.Must(err)
		s.b.PretendMetadataIsFull(true, true)
		s.expectError(rmdir(s.b, s.receivedCaller()), fs.ErrNotEmpty)
		s.either(s.remove("d/f")(s.b, remover), fs.ErrTooOld)
		if s.either(rmdir(s.a, held), fs.ErrTooOld, fs.ErrNotEmpty) {
			s.Error("the held copy has removed the directory")
		}
	})
}

// A front-end that has yet to find that space is short holds a create, and the first copy of a rename of its file.
func TestARefusalOnAMissingNameIsFinalWhenMetadataIsShort(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		create, rename := s.create("d/x"), s.rename("d/x", "d/y")
		time.Sleep(time.Second)
		creator := s.receivedCaller()
		time.Sleep(patience)
		held := s.receivedCaller()
		time.Sleep(patience)
		s.b.PretendMetadataIsFull(true, false)
		s.expectError(rename(s.b, s.receivedCaller()), fs.ErrNotFound)
		s.either(create(s.a, creator), fs.ErrTooOld)
		if s.either(rename(s.a, held), fs.ErrTooOld, fs.ErrNotFound) {
			s.Error("the held copy has made the rename")
		}
	})
}

// As above, but the create has begun, and is paused at each of its steps.
func TestARefusalOnAMissingNameStopsACreateThatIsUnderWay(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		create, rename := s.create("d/x"), s.rename("d/x", "d/y")
		time.Sleep(time.Second)
		creating := s.interrupt(pause, create, s.receivedCaller())
		time.Sleep(patience)
		held := s.receivedCaller()
		time.Sleep(patience)
		s.b.PretendMetadataIsFull(true, false)
		s.either(rename(s.b, s.receivedCaller()), fs.ErrNotFound, fs.ErrNoSpace)
		s.either(creating.Wake(), fs.ErrTooOld)
		if s.either(rename(s.a, held), fs.ErrTooOld, fs.ErrNotFound) {
			s.Error("the held copy has made the rename")
		}
	})
}
