package fs_test

import (
	"testing"
	"time"

	"shoal/test/stack"
)

// A front-end dies in the middle of a directory's rename, perhaps with the deciding swap
// on one drive only. Readers may then miss that swap, until somebody next changes its page.
// A PUT below the directory must decide it first, however soon it comes.
func TestTheRenameOfADeadFrontEndDoesNotCarryAwayALaterKey(t *testing.T) {
	t.Parallel()
	const stayed, both = "d/ d/e/ d/e/f=new", "d/ d/e/ d/e/f=new x/ x/e/ x/e/f=old"
	for name, c := range map[string]struct {
		wait    time.Duration
		allowed []string
	}{
		"later":      {patience, []string{stayed, both}},
		"concurrent": {0, []string{stayed, both}},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "d/ d/e/ d/e/f=old", func(s *scene, pause stack.Pause) {
				s.do(s.put("d/e/f", "old"))
				s.interrupt(pause, s.rename("d", "x"), s.caller())
				s.a.Host.Kill()
				time.Sleep(c.wait)
				s.do(s.put("d/e/f", "new"))

				s.evict()
				s.sweep()
				s.do(s.mkdir("neighbour"), s.rmdir("neighbour"))
				s.expect(c.allowed...)
			})
		})
	}
}
