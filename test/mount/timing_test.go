package mount

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"shoal/internal/mount/mounttest"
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

// A machine whose link has a long queue changes the mode of a file that another keeps writing.
func TestTimedChmodBehindASlowLink(t *testing.T) {
	requireQuietMachine(t)
	s, network := newDistantScene(t)
	address := s.delayed(network.listener.Addr().String(), 700*time.Millisecond)
	far := mounttest.Start(t, s.binary, "nfs://"+address+"/", "--dir-cache", "1h", "--wait", "1m").Dir
	s.write(s.there+"/shared", make([]byte, 4*mib))
	busy := s.open(s.there+"/shared", os.O_WRONLY)

	done := make(chan error, 1)
	go func() { done <- os.Chmod(far+"/shared", 0o664) }()
	for start := time.Now(); len(done) == 0 && time.Since(start) < 20*time.Second; {
		must(busy.WriteAt([]byte("x"), 0))
		s.check(busy.Sync())
		time.Sleep(10 * time.Millisecond)
	}
	if len(done) == 0 {
		t.Error("chmod has not ended while the other machine was busy")
	}
	s.check(<-done)
}
