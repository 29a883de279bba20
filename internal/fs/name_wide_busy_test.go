package fs_test

// The first change to a quiet wide directory declares it busy, by a CAS of its own.

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

// widenAndRest leaves d wide and quiet, with the lanes in a leaf of their own.
func (s *scene) widenAndRest() {
	s.do(s.widen("d"))
	s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
	time.Sleep(10 * time.Second)
}

// Each write is answered so late that a term is over before its maker can use it.
func TestAChangeToAWideDirectoryEndsThoughEveryWriteIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{400 * time.Millisecond, 1100 * time.Millisecond, 1600 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			play(t, func(s *scene) {
				const mostWrites = 60
				s.build("d/")
				s.widenAndRest()
				create := s.create("d/f")
				caller := s.caller()
				// Pausing a also holds up its heartbeats, for which b would evict it.
				s.b.Host.Kill()
				isWrite := func(_ int, op *fabric.Op) bool { return !op.Urgent && len(op.Patches) > 0 }
				trap := s.a.Host.PauseAfter(isWrite)
				done := make(chan error, 1)
				go func() { done <- create(s.a, caller) }()
				for range mostWrites {
					select {
					case err := <-done:
						s.Must(err)
						return
					case <-trap:
					}
					time.Sleep(delay)
					trap = s.a.Host.PauseAfter(isWrite)
					s.a.Host.Resume()
				}
				s.Errorf("the create has not ended after %d writes", mostWrites)
			})
		})
	}
}

func TestAHeldChangeToAQuietWideDirectoryKeepsANewerMtime(t *testing.T) {
	for _, held := range []time.Duration{600 * time.Millisecond, 2 * time.Second} {
		t.Run(fmt.Sprint(held), func(t *testing.T) {
			atEveryStep(t, "d/", func(s *scene, pause stack.Pause) {
				s.widenAndRest()
				sleeper := s.interrupt(pause, s.create("d/f"), s.caller())
				time.Sleep(held)
				s.do(s.pinMtime("d"))
				s.either(sleeper.Wake(), fs.ErrTooOld)
				time.Sleep(time.Second)
				if s.stat("d").Mtime != pinnedMtime {
					s.Error("the mtime has moved")
				}
			})
		})
	}
}

func TestAWideDirectoryCanBeEmptiedInAFullTree(t *testing.T) {
	playFull(t, func(s *fullScene) {
		s.Must(s.a.Widen(s.Context(), s.dir))
		s.fillWith(fs.Spec{Kind: fs.Regular})
		time.Sleep(time.Minute)
		s.deleteAll(fs.Regular)
	})
}
