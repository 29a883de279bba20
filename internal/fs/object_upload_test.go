package fs_test

import (
	"testing"

	"shoal/internal/fs"
	"shoal/test/stack"
)

func TestTheSweepFreesThePartsThatACompletionLeftOut(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		u, err := s.b.StartUpload(s.Context(), root, bucket, "key", nil)
		s.Must(err)
		for i, data := range []string{"a", "unused", "c"} {
			s.Must(putPart(s.b, root, "key", u.ID, i+1, []byte(data)))
		}
		complete := func(f *stack.Frontend, c fs.Caller) error {
			_, err := f.CompleteUpload(s.Context(), c, bucket, "key", u.ID, func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) {
				return []fs.Part{parts[0], parts[len(parts)-1]}, fs.Label{}, nil
			}, nil)
			return err
		}
		s.interrupt(pause, complete, root)
		s.evict()
		s.do(complete)
		s.do(s.write("key", 2, "d"))
		s.sweep()
		s.expect("key=acd")
		if left, err := s.b.PartsKeptBy(s.Context(), u.ID); err != nil || len(left) != 2 {
			s.Errorf("%d parts are kept, %v", len(left), err)
		}
	})
}

func TestARepeatedCompletionDoesNotFailItsConditionForItsOwnObject(t *testing.T) {
	ifAbsent := func(current *fs.Object) error {
		if current != nil {
			return fs.ErrExists
		}
		return nil
	}
	all := func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) { return parts, fs.Label{}, nil }
	completion := func(s *scene, data string) request {
		u, err := s.b.StartUpload(s.Context(), root, bucket, "key", nil)
		s.Must(err)
		s.Must(putPart(s.b, root, "key", u.ID, 1, []byte(data)))
		return func(f *stack.Frontend, c fs.Caller) error {
			_, err := f.CompleteUpload(s.Context(), c, bucket, "key", u.ID, all, ifAbsent)
			return err
		}
	}
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		complete, rival := completion(s, "first"), completion(s, "rival")
		completing := s.interrupt(pause, complete, root)
		s.Must(complete(s.b, root))
		s.Must(completing.Wake())
		if s.either(rival(s.b, root), fs.ErrExists) {
			s.Error("the completion of another upload has passed")
		}
		s.expect("key=first")
	})
}
