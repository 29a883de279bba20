package fs_test

import (
	"errors"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func (s *scene) closeRoot(f *stack.Frontend, c fs.Caller) error {
	_, err := f.SetAttr(s.Context(), c, fs.Root, fs.Change{Mode: new(uint32(0o700))})
	return err
}

func (s *scene) headAsAlice(f *stack.Frontend, bucket string) error {
	_, err := f.Head(s.Context(), alice, bucket, "f")
	return err
}

func TestAReaderWithHintsLosesABucketThatHasLostItsName(t *testing.T) {
	for name, takeAway := range map[string]func(*scene) error{
		"rename": func(s *scene) error {
			_, _, err := s.b.Rename(s.Context(), root, fs.Root, bucket, fs.Root, "other")
			return err
		},
		"removal": func(s *scene) error { return s.b.RemoveBucket(s.Context(), root, bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				s.either(s.headAsAlice(s.a, bucket), fs.ErrNotFound)
				s.Must(takeAway(s))
				if err := s.headAsAlice(s.a, bucket); !errors.Is(err, fs.ErrNoBucket) {
					s.Errorf("got %v", err)
				}
			})
		})
	}
}

// While the chmod is paused a bucket is made, and a reader takes hints of that too.
func TestReadersAgreeOnAChmodOfTheRootThatIsPausedAtAnyStep(t *testing.T) {
	t.Parallel()
	for _, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }) {
		stage(t, func(s *scene) {
			reader := s.Start()
			s.either(s.headAsAlice(reader, bucket), fs.ErrNotFound)
			sleeper := s.interrupt(pause, s.closeRoot, root)
			isShutOut := func(f *stack.Frontend, bucket string) bool { return errors.Is(s.headAsAlice(f, bucket), fs.ErrAccess) }
			_, _, err := s.b.Create(s.Context(), root, fs.Root, "later", fs.Spec{Kind: fs.Directory})
			s.Must(err)
			if isShutOut(s.b, "later") != isShutOut(reader, bucket) {
				s.Error("one reader is shut out, and another is not")
			}
			s.Must(sleeper.Wake())
			if !isShutOut(reader, bucket) || !isShutOut(s.b, "later") {
				s.Error("a reader is let in after the chmod's ack")
			}
			s.expectSound()
		})
	}
}
