package fs_test

import (
	"strings"
	"testing"
	"time"

	"shoal/test/openbug"
	"shoal/test/stack"
)

// A front-end dies in an append, which leaves the size as it was. Another client then extends the file.
func TestAKilledAppendLeavesNoBytesInALaterHole(t *testing.T) {
	openbug.OnRequest(t, "LATE1", `the hole holds the bytes of the killed append`)
	for _, how := range []string{"write", "truncate"} {
		t.Run(how, func(t *testing.T) {
			atEveryStep(t, "f=good", func(s *scene, pause stack.Pause) {
				s.interrupt(pause, s.write("f", 4, "evil"), resent(s.caller()))
				s.a.Host.Kill()
				time.Sleep(time.Minute)
				if s.picture() != "f=good" {
					return
				}
				if how == "write" {
					s.do(s.write("f", 8, "!"))
				} else {
					s.do(s.truncate("f", 9))
				}
				if got := s.picture(); strings.Contains(got, "evil") {
					s.Errorf("the hole holds the bytes of the killed append: %q", got)
				}
			})
		})
	}
}
