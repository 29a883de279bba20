package fs_test

// The removal of a bucket, against what may appear in it.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func TestAHeldRemovalOfABucketKeepsANewerUpload(t *testing.T) {
	play(t, func(s *scene) {
		held := s.caller()
		time.Sleep(patience)
		u, err := s.b.StartUpload(s.Context(), s.caller(), bucket, "f", nil)
		s.Must(err)
		s.Must(putPart(s.b, s.caller(), "f", u.ID, 1, []byte("new")))
		s.either(s.a.RemoveBucket(s.Context(), held, bucket), fs.ErrTooOld)
		if parts, err := s.b.Parts(s.Context(), root, bucket, "f", u.ID); len(parts) != 1 {
			s.Fatalf("the acked part has gone: %v", err)
		}
	})
}

func (s *scene) removeBucket(f *stack.Frontend, c fs.Caller) error {
	return f.RemoveBucket(s.Context(), c, bucket)
}

func TestARemovalOfABucketPausedAtAnyStepKeepsANewerPart(t *testing.T) {
	atEveryStep(t, "", removeBucketUnderANewerPart)
}

func removeBucketUnderANewerPart(s *scene, pause stack.Pause) {
	u, err := s.b.StartUpload(s.Context(), s.caller(), bucket, "f", nil)
	s.Must(err)
	sleeper := s.interrupt(pause, s.removeBucket, s.caller())
	time.Sleep(patience)
	acked := s.either(putPart(s.b, s.caller(), "f", u.ID, 1, []byte("new")), fs.ErrNoBucket)
	s.either(sleeper.Wake(), fs.ErrTooOld)
	if parts, err := s.b.Parts(s.Context(), root, bucket, "f", u.ID); acked && len(parts) != 1 {
		s.Fatalf("the acked part has gone: %v", err)
	}
}

func TestAnEmptyDirectoryThatAppearsMeanwhileDoesNotKeepABucket(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		mkdir := s.mkdir("e")
		sleeper := s.interrupt(pause, s.removeBucket, root)
		s.either(mkdir(s.b, root), fs.ErrStale)
		s.Must(sleeper.Wake())
	})
}

func TestARemovalOfABucketThatIsRefusedHasDeletedNothing(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for name, arrive := range map[string]func(*scene) request{
		"a key":    func(s *scene) request { return s.put("e/new/f", "1") },
		"a marker": func(s *scene) request { return s.put("e/", "") },
		"a file":   func(s *scene) request { return s.create("e/f") },
		"a rename": func(s *scene) request {
			return func(f *stack.Frontend, c fs.Caller) error {
				_, _, err := f.Rename(s.Context(), c, fs.Root, bucket, fs.Root, "moved")
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ e/", func(s *scene, pause stack.Pause) {
				top, d, change := s.ino("."), s.ino("d"), arrive(s)
				sleeper := s.interrupt(pause, s.removeBucket, root)
				s.either(change(s.b, root), fs.ErrStale, fs.ErrNoBucket, fs.ErrNotFound)
				err := sleeper.Wake()
				if s.either(err, fs.ErrNotEmpty, fs.ErrNoBucket, fs.ErrTooOld) || errors.Is(err, fs.ErrTooOld) {
					return
				}
				// Both are still there, and are open again.
				for _, dir := range []fs.Ino{top, d} {
					_, _, err := s.b.Create(s.Context(), root, dir, "later", fs.Spec{Kind: fs.Regular})
					s.Must(err)
				}
			})
		})
	}
}

func TestARemovalOfABucketThatIsPausedAndThenRefusedHasDeletedNothing(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.removeBucket, root)
		isPut := s.either(s.put("f", "1")(s.b, root), fs.ErrNoBucket)
		s.either(sleeper.Wake(), fs.ErrNotEmpty, fs.ErrTooOld)
		if isPut {
			s.expect("d/ f=1")
		}
	})
}

func TestAFileThatIsSavedWhileTheRemovalOfItsBucketIsPausedKeepsAllOfIt(t *testing.T) {
	atEveryStep(t, "d/ d/e/", func(s *scene, pause stack.Pause) {
		s.do(s.making("link", fs.Spec{Kind: fs.Symlink, Target: "/elsewhere"}))
		e, create := s.ino("d/e"), s.create("d/e/f")
		sleeper := s.interrupt(pause, s.removeBucket, root)
		s.either(s.b.CloseLate(s.Context(), e), fs.ErrStale)
		isSaved := s.either(create(s.b, s.caller()), fs.ErrStale)
		if isRemoved := s.either(sleeper.Wake(), fs.ErrNotEmpty); isRemoved == isSaved {
			s.Fatalf("the file was saved: %v; the bucket was removed: %v", isSaved, isRemoved)
		}
		if isSaved {
			s.do(s.remove("link"))
			s.expect("d/ d/e/ d/e/f=")
		}
	})
}

func TestARemovalOfABucketThatDiesLeavesAllOfItOrNone(t *testing.T) {
	atEveryStep(t, "d/ e/", func(s *scene, pause stack.Pause) {
		d := s.ino("d")
		s.interrupt(pause, s.removeBucket, root)
		s.a.Host.Kill()
		if s.either(s.put("f", "1")(s.b, s.caller()), fs.ErrNoBucket) {
			s.expect("d/ e/ f=1")
			return
		}
		s.Must(s.b.FinishRemovalsAround(s.Context(), "/"))
		s.expectError(errorOf(s.b.GetAttr(s.Context(), d)), fs.ErrStale)
	})
}

func TestAHeldRemovalOfABucketTakesNothingThatHasChangedSince(t *testing.T) {
	chown := func(p string) func(*scene) request {
		return func(s *scene) request {
			return func(f *stack.Frontend, c fs.Caller) error {
				return errorOf(f.SetAttr(s.Context(), c, s.ino(p), fs.Change{UID: &alice.UID}))
			}
		}
	}
	for name, change := range map[string]func(*scene) request{
		"a new directory":     func(s *scene) request { return s.mkdir("d/e/new") },
		"a new link":          func(s *scene) request { return s.making("d/e/new", fs.Spec{Kind: fs.Symlink, Target: "t"}) },
		"a directory's owner": chown("d/e"),
		"a link's owner":      chown("d/link"),
		"a new upload": func(s *scene) request {
			return func(f *stack.Frontend, c fs.Caller) error {
				return errorOf(f.StartUpload(s.Context(), c, bucket, "f", nil))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/ d/e/")
				s.do(s.making("d/link", fs.Spec{Kind: fs.Symlink, Target: "/elsewhere"}))
				time.Sleep(patience)
				held := s.caller()
				time.Sleep(patience)
				s.do(change(s))
				s.expectError(s.removeBucket(s.a, held), fs.ErrTooOld)
				s.ino("d/e")
				s.ino("d/link")
			})
		})
	}
}

func TestARemovalOfABucketPausedAtAnyStepKeepsANewerOwner(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	for _, name := range []string{"d", "link"} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
				s.do(s.making("link", fs.Spec{Kind: fs.Symlink, Target: "/elsewhere"}))
				ino := s.ino(name)
				sleeper := s.interrupt(pause, s.removeBucket, s.caller())
				time.Sleep(patience)
				isAcked := s.either(errorOf(s.b.SetAttr(s.Context(), s.caller(), ino, fs.Change{UID: &alice.UID})), fs.ErrStale)
				isRemoved := s.either(sleeper.Wake(), fs.ErrTooOld)
				if isAcked && (isRemoved || s.ino(name) != ino) {
					s.Fatal("the bucket has been removed with a newer change")
				}
				if !isRemoved {
					s.ino("d")
					s.ino("link")
				}
			})
		})
	}
}

func TestARemovalOfABucketWithADirectoryPausedAtAnyStepKeepsANewerPart(t *testing.T) {
	atEveryStep(t, "d/", removeBucketUnderANewerPart)
}

func TestAnObjectThatArrivesInAClosedBucketWaitsForTheOutcome(t *testing.T) {
	play(t, func(s *scene) {
		for i := range 200 {
			s.do(s.mkdir(fmt.Sprint(i)))
		}
		dir := s.ino(".")
		removed := make(chan error, 1)
		go func() { removed <- s.removeBucket(s.a, root) }()
		for isClosed, err := false, error(nil); !isClosed; isClosed, err = s.b.IsClosed(s.Context(), dir) {
			s.Must(err)
		}
		s.expectError(s.put("f", "1")(s.b, root), fs.ErrNoBucket)
		s.Must(<-removed)
	})
}

func TestABucketOpensAgainIfItsRemovalDies(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.interrupt(pause, s.removeBucket, root)
		s.a.Host.Kill()
		s.either(s.put("d/f", "1")(s.b, s.caller()), fs.ErrNoBucket)
	})
}

func errorOf[T any](_ T, err error) error { return err }
