package fs_test

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/pagehash"
	"shoal/test/stack"
)

// replaceBytes writes at the start of a file, if that has the old bytes.
func (s *scene) replaceBytes(p, old, data string) request {
	ino := s.ino(p)
	cond := fs.WriteCondition{MinSize: int64(len(old)), Hashes: []pagehash.Hash{pagehash.Of([]byte(old))}}
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.WriteIf(s.Context(), c, ino, 0, []byte(data), cond)
		return err
	}
}

func TestOnlyOneOfTwoConditionalWritesSucceeds(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		first := s.interrupt(pause, s.replaceBytes("f", "old", "one"), s.caller())
		if s.either(s.replaceBytes("f", "old", "two")(s.b, s.caller()), fs.ErrChanged) {
			if s.either(first.Wake(), fs.ErrChanged, fs.ErrTooOld) {
				s.Fatal("both writes have succeeded")
			}
			s.expect("f=two")
		} else {
			s.Must(first.Wake())
			s.expect("f=one")
		}
	})
}

func TestAPausedConditionalWriteUndoesNoTruncation(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		writing := s.interrupt(pause, s.replaceBytes("f", "old", "new"), s.caller())
		s.do(s.truncate("f", 0))
		s.either(writing.Wake(), fs.ErrChanged, fs.ErrTooOld)
		s.expect("f=")
	})
}

func TestAResentConditionalWriteGetsItsFirstAnswer(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		write, first := s.replaceBytes("f", "old", "one"), s.caller()
		writing := s.interrupt(pause, write, first)
		time.Sleep(time.Second)
		s.Must(write(s.b, resent(first)))
		s.do(s.replaceBytes("f", "one", "two"))
		s.Must(write(s.b, resent(first)))
		s.either(writing.Wake(), fs.ErrTooOld)
		s.expect("f=two")
	})
}
