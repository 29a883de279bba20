package fs_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// No upkeep runs, as if its verification had not yet come to the part.
func TestAnUploadIsNotCompletedWithAPartThatFsckHasFoundDamaged(t *testing.T) {
	openbug.OnRequest(t, "SEXTANT4", "fsck has found damage, and the completion got <nil>")
	stage(t, func(s *scene) {
		complete := s.loseAPart()
		report, err := s.b.Fsck(s.Context(), false)
		if s.Must(err); report.Verdict != fsck.Damaged {
			s.Fatalf("%+v", report)
		}
		if err := complete(s.b, s.caller()); !errors.Is(err, fs.ErrDamaged) {
			s.Errorf("fsck has found damage, and the completion got %v", err)
		}
	})
}

// The front-end is stopped before its first write until the directory's term has ended, and dies after one of its later ones.
func TestALateChangeOfABusyDirectoryMovesItsTimesThoughItsFrontendDies(t *testing.T) {
	openbug.OnRequest(t, "NAMES5", "the name has appeared, and the directory's times have not moved")
	isWrite := func(_ int, op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent }
	for writes := 1; writes <= 12; writes++ {
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			stage(t, func(s *scene) {
				s.build("d/")
				s.scatter()
				s.makeBusy("d")
				dir, host := s.ino("d"), s.a.Host
				exists := func() bool {
					_, _, err := s.b.Lookup(s.Context(), root, dir, "late")
					return s.either(err, fs.ErrNotFound)
				}
				sleeper := stack.Interrupt(host, host.PauseBefore(isWrite), func() error {
					_, _, err := s.a.Create(host.Context(), s.receivedCaller(), dir, "late", fs.Spec{Kind: fs.Regular})
					return err
				})
				time.Sleep(2 * time.Second)
				before, existed, nth := s.stat("d"), exists(), sim.Nth(writes)
				host.PauseAfter(func(e int, op *fabric.Op) bool { return isWrite(e, op) && nth(e, op) })
				host.Resume()
				time.Sleep(time.Second)
				host.Kill()
				_ = sleeper.Wake() // Nobody hears its answer.
				s.b.WithUpkeep()
				time.Sleep(30 * time.Second)
				if exists() && !existed && s.stat("d").Ctime == before.Ctime {
					s.Error("the name has appeared, and the directory's times have not moved")
				}
			})
		})
	}
}
