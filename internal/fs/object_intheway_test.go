package fs_test

import (
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// A put at a directory's name prunes that first. An older put of a key below it must not imply
// it again in between, or the newer one would be refused after it had removed the directory.
func TestAnOlderPutDoesNotImplyADirectoryThatANewerHasPrunedForItsName(t *testing.T) {
	t.Parallel()
	for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 }) {
		stage(t, func(s *scene) {
			s.build("d/f=")
			s.do(s.remove("d/f"))
			before := s.ino("d")
			older := s.caller()
			older.Arrived = time.Now()
			time.Sleep(2 * time.Second)

			newer := s.interrupt(pause, s.put("d", "newer"), s.caller())
			s.either(s.put("d/sibling", "older")(s.b, older), fs.ErrTooOld, fs.ErrNotDir)
			if isPut := s.either(newer.Wake(), fs.ErrIsDir, fs.ErrTooOld); !isPut && s.ino("d") != before {
				s.Errorf("paused at step %d, the put is refused, and the directory is another: %s", step, s.picture())
			}
		})
	}
}
