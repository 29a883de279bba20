package mount

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"
)

// These tests have limits that a busy machine could miss. scripts/audit.sh runs them.

var timed = flag.Bool("timed", false, "run the tests that need a quiet machine")

func requireQuietMachine(t *testing.T) {
	if !*timed {
		t.Skip("needs -timed")
	}
}

func TestTimedSendfileAmongManyOpenFiles(t *testing.T) {
	requireQuietMachine(t)
	s, _ := newDistantScene(t)
	var files []*os.File
	for i := range 1000 {
		s.write(fmt.Sprint(s.there, "/", i), []byte("old"))
		files = append(files, s.open(fmt.Sprint(s.here, "/", i), os.O_RDONLY))
		sent(files[i])
	}
	const changed = 20
	for i := range changed {
		s.write(fmt.Sprint(s.there, "/", i), []byte("new"))
	}
	time.Sleep(3 * time.Second)
	old := 0
	for _, file := range files[:changed] {
		if sent(file) == "old" {
			old++
		}
	}
	if old > 0 {
		t.Errorf("%d files are still old", old)
	}
}
