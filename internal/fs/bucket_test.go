package fs_test

// The removal of a bucket, against what may appear in it.

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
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
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		u, err := s.b.StartUpload(s.Context(), s.caller(), bucket, "f", nil)
		s.Must(err)
		sleeper := s.interrupt(pause, s.removeBucket, s.caller())
		time.Sleep(patience)
		acked := s.either(putPart(s.b, s.caller(), "f", u.ID, 1, []byte("new")), fs.ErrNoBucket)
		s.either(sleeper.Wake(), fs.ErrTooOld)
		if parts, err := s.b.Parts(s.Context(), root, bucket, "f", u.ID); acked && len(parts) != 1 {
			s.Fatalf("the acked part has gone: %v", err)
		}
	})
}

func TestAnEmptyDirectoryThatAppearsMeanwhileDoesNotKeepABucket(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		mkdir := s.mkdir("e")
		sleeper := s.interrupt(pause, s.removeBucket, root)
		s.either(mkdir(s.b, root), fs.ErrStale, fs.ErrTooOld)
		s.Must(sleeper.Wake())
	})
}

func TestARemovalOfABucketThatIsRefusedHasDeletedNothing(t *testing.T) {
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
				s.either(change(s.b, root), fs.ErrStale, fs.ErrTooOld, fs.ErrNoBucket, fs.ErrNotFound)
				if s.either(sleeper.Wake(), fs.ErrNotEmpty, fs.ErrNoBucket) {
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

func TestABucketOpensAgainIfItsRemovalDies(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.interrupt(pause, s.removeBucket, root)
		s.evict()
		s.either(s.put("d/f", "1")(s.b, s.caller()), fs.ErrNoBucket)
	})
}
