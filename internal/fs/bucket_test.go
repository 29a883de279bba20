package fs_test

// The removal of a bucket, against what may appear in it.

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/openbug"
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
		s.either(mkdir(s.b, root), fs.ErrStale)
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
	openbug.OnRequest(t, "SEC6", `the bucket holds "f=1", want`)
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		sleeper := s.interrupt(pause, s.removeBucket, root)
		isPut := s.either(s.put("f", "1")(s.b, root), fs.ErrNoBucket)
		s.either(sleeper.Wake(), fs.ErrNotEmpty, fs.ErrTooOld)
		if isPut {
			s.expect("d/ f=1")
		}
	})
}

func TestAnObjectThatArrivesWhileABucketIsEmptiedWaitsForTheOutcome(t *testing.T) {
	play(t, func(s *scene) {
		const links = 1000
		for i := range links {
			s.do(s.making(fmt.Sprint(i), fs.Spec{Kind: fs.Symlink, Target: "/elsewhere"}))
		}
		dir := s.ino(".")
		removed := make(chan error)
		go func() { removed <- s.removeBucket(s.a, root) }()
		for left := links; left == links; {
			page, err := s.b.ReadDir(s.Context(), root, dir, 0, links)
			s.Must(err)
			left = len(page.Entries)
		}
		began := time.Now()
		err := s.put("f", "1")(s.b, root)
		s.Must(<-removed)
		if waited := time.Since(began); !errors.Is(err, fs.ErrNoBucket) || waited < 400*time.Millisecond {
			s.Errorf("after %v, the put got %v", waited, err)
		}
	})
}

func TestABucketOpensAgainIfItsRemovalDies(t *testing.T) {
	atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
		s.interrupt(pause, s.removeBucket, root)
		s.a.Host.Kill()
		s.either(s.put("d/f", "1")(s.b, s.caller()), fs.ErrNoBucket)
	})
}
