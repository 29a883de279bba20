package fs_test

import (
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

var mapper = fs.Caller{Mount: 1}

func (s *scene) takeMapLease(c fs.Caller, ino fs.Ino) uint64 {
	number, _, err := s.b.TakeMarkedMapLease(s.Context(), c, ino, false)
	s.Must(err)
	return number
}

func (s *scene) wantMapLease(ino fs.Ino, number uint64, want fs.MapLeaseState) {
	s.Helper()
	if got, err := s.b.CheckMapLease(s.Context(), mapper, ino, number); got != want || err != nil {
		s.Errorf("the lease is in state %d, and not %d: %v", got, want, err)
	}
}

func TestAWriteIsReadUnderANewMapLeaseOrCountsIt(t *testing.T) {
	for name, makeFile := range map[string]func(*scene, string) fs.Ino{"large": (*scene).largeFile, "busy": (*scene).busyFile} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				ino := makeFile(s, "f")
				var answer fs.Delta
				writing := s.interrupt(pause, func(f *stack.Frontend, c fs.Caller) (err error) {
					answer, err = f.Write(s.Context(), c, ino, 1024, []byte("new"))
					return err
				}, fs.Caller{OpID: 1000})
				s.takeMapLease(mapper, ino)
				isRead := strings.Contains(s.picture(), "new")
				if s.either(writing.Wake(), fs.ErrTooOld) && !isRead && answer.After.MapLeases.Held == 0 {
					s.Error("a page lacks a write that knows nothing of its lease")
				}
			})
		})
	}
}

func TestARecallWaitsForAMountThatKeepsRenewing(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		ino := s.ino("f")
		number := s.takeMapLease(mapper, ino)
		s.Must(s.a.RecallMapLeases(s.Context(), mapper, ino, fs.Recall{}))
		s.Must(s.a.ReturnMapLease(s.Context(), fs.Caller{Mount: 2}, ino, number))
		s.wantMapLease(ino, number, fs.MapLeaseHeld)

		recalled := make(chan error)
		go func() { recalled <- s.a.RecallMapLeases(s.Context(), root, ino, fs.Recall{}) }()
		for range 3 {
			time.Sleep(fs.MapLeaseTerm / 2)
			s.Must(s.b.RenewMapLease(s.Context(), mapper, ino, number))
		}
		s.wantMapLease(ino, number, fs.MapLeaseRecalled)
		next := s.takeMapLease(mapper, ino)
		s.Must(s.b.ReturnMapLease(s.Context(), mapper, ino, number))
		s.Must(<-recalled)
		s.wantMapLease(ino, next, fs.MapLeaseHeld)
	})
}

func TestARecallEndsTheLeasesOfSilentMounts(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=old")
		ino := s.ino("f")
		first := s.takeMapLease(mapper, ino)
		for mount := range fs.MountID(40) {
			s.takeMapLease(fs.Caller{Mount: 2 + mount}, ino)
		}
		s.Must(s.a.RecallMapLeases(s.Context(), root, ino, fs.Recall{}))
		s.Must(s.b.RenewMapLease(s.Context(), mapper, ino, first))
		s.wantMapLease(ino, first, fs.MapLeaseEnded)
		s.Must(s.b.ReturnMapLease(s.Context(), mapper, ino, first))
		if left := s.stat("f").MapLeases; left.Held != 0 || left.Recalled != 0 {
			s.Errorf("the inode counts %+v", left)
		}
	})
}
