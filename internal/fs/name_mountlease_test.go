package fs_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func (s *scene) view(dir fs.Ino) fs.DirView {
	views, err := s.b.ViewDirs(s.Context(), []fs.Ino{dir}, true)
	s.Must(err)
	return views[0]
}

// getsLease asks about a directory as often as a mount would that keeps walking through it.
func (s *scene) getsLease(dir fs.Ino) bool {
	for range 200 {
		if s.view(dir).IsLeased {
			return true
		}
		time.Sleep(3 * time.Millisecond)
	}
	return false
}

// watchLeases fails the test if a directory is seen to change under a lease, before stop is called.
func (s *scene) watchLeases(dir fs.Ino) (stop func()) {
	stopping := make(chan struct{})
	go func() {
		var promised fs.DirView
		var until time.Time
		for {
			askedAt := time.Now()
			view := s.view(dir)
			seen := view
			seen.IsLeased, seen.IsBusy = true, promised.IsBusy
			if promised.IsBusy && seen.Mtime == seen.Ctime && seen.Ctime > promised.Ctime {
				seen.Mtime, seen.Ctime = promised.Mtime, promised.Ctime
			}
			if time.Now().Before(until) && seen != promised {
				s.Errorf("the directory is %+v, under a lease of %+v", view, promised)
			}
			if view.IsLeased {
				promised, until = view, askedAt.Add(fs.MountLeaseTerm)
			}
			select {
			case <-stopping:
				return
			case <-time.After(3 * time.Millisecond):
			}
		}
	}()
	return func() {
		time.Sleep(fs.MountLeaseTerm)
		stopping <- struct{}{}
	}
}

func (s *scene) changingDir(p string, change fs.Change) request {
	dir := s.ino(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.SetAttr(s.Context(), c, dir, change)
		return err
	}
}

var changesToLeasedDir = map[string]func(*scene) request{
	"rename":  func(s *scene) request { return s.rename("d", "other/e") },
	"replace": func(s *scene) request { return s.rename("other", "d") },
	"rmdir":   func(s *scene) request { return s.rmdir("d") },
	"chmod":   func(s *scene) request { return s.changingDir("d", fs.Change{Mode: new(uint32(0o700))}) },
	"utimes":  func(s *scene) request { return s.changingDir("d", fs.Change{Mtime: new(fs.Time(1))}) },
	"create":  func(s *scene) request { return s.create("d/file") },
	"mkdir":   func(s *scene) request { return s.mkdir("d/below") },
	"put":     func(s *scene) request { return s.put("d/key", "1") },
}

func TestNothingChangesADirectoryUnderItsLease(t *testing.T) {
	for name, change := range changesToLeasedDir {
		for kind, isBusy := range map[string]bool{"quiet": false, "busy": true} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				play(t, func(s *scene) {
					s.build("d/ other/")
					if isBusy {
						s.makeBusy("d")
					}
					dir := s.ino("d")
					if !s.getsLease(dir) || s.view(dir).IsBusy != isBusy {
						t.Fatalf("the directory is %+v", s.view(dir))
					}
					defer s.watchLeases(dir)()
					time.Sleep(fs.MountLeaseTerm)
					s.do(insisting(change(s)))
				})
			})
		}
	}
}

// The pause is long enough for the directory to be leased again.
func TestAPausedRenameBreaksNoLease(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	for _, pause := range stack.EveryPause() {
		stage(t, func(s *scene) {
			s.build("d/")
			dir, rename := s.ino("d"), s.rename("d", "e")
			s.getsLease(dir)
			defer s.watchLeases(dir)()
			sleeper := pause(s.a.Host, func() error { return rename(s.a, s.caller()) })
			if !s.getsLease(dir) {
				t.Error("a paused front-end keeps a directory from being leased")
			}
			time.Sleep(fs.MountLeaseTerm)
			s.orAgain(sleeper.Wake(), rename)
			s.expect("e/")
		})
	}
}

func TestABusyDirectoryKeepsItsLeaseWhileFilesAreMade(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		s.makeBusy("d")
		s.getsLease(s.ino("d"))
		for range 30 {
			s.do(s.create("d/file"), s.remove("d/file"))
			time.Sleep(100 * time.Millisecond)
			if !s.view(s.ino("d")).IsLeased {
				t.Fatal("the lease has been revoked")
			}
		}
	})
}

// The revocation makes a try too old, so the leases must stay away until the next.
func TestLeasesDoNotKeepATreeOnSlowDrivesFromBeingRemoved(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, 60*time.Millisecond, func(s *scene) {
		s.build("d/ d/e/ d/e/f=x")
		s.scatter()
		top, dir := s.ino("."), s.ino("d")
		defer s.watchLeases(top)()
		defer s.watchLeases(dir)()
		err := fs.ErrTooOld
		for tries := 0; errors.Is(err, fs.ErrTooOld) && tries < 12; tries++ {
			time.Sleep(5 * time.Second) // as Linux does
			_, err = s.a.RemoveTree(s.Context(), s.caller(), top, "d")
		}
		s.Must(err)
	})
}

// Each revocation takes so long that the other directory is leased again meanwhile.
func TestLeasesDoNotKeepAnImpatientClientFromRenamingOnSlowDrives(t *testing.T) {
	t.Parallel()
	stageWithSyncs(t, 250*time.Millisecond, func(s *scene) {
		s.build("p/ p/d/ p/d/f=x")
		s.scatter()
		parent := s.ino("p")
		defer s.watchLeases(parent)()
		defer s.watchLeases(s.ino("p/d"))()
		time.Sleep(5 * time.Second)
		err := context.DeadlineExceeded
		for tries := 0; errors.Is(err, context.DeadlineExceeded) && tries < 4; tries++ {
			ctx, cancel := context.WithTimeout(s.Context(), 8*time.Second)
			_, _, err = s.a.Rename(ctx, s.caller(), parent, "d", parent, "e")
			cancel()
		}
		if !errors.Is(err, fs.ErrNotFound) { // A try that was given up may have been made.
			s.Must(err)
		}
	})
}

// The old name has changed so often that the rename looks for its own id beside the directory. That record and
// the new name are both absent, in two leaves, and the lease stops the commit when both have had its intents.
func TestALeasedDirectoryIsRenamedFromANameThatHasOftenChanged(t *testing.T) {
	play(t, func(s *scene) {
		s.build("p/ p/current/")
		for range 10 {
			s.do(s.rename("p/current", "p/old"), s.rename("p/old", "p/current"))
		}
		s.scatter()
		time.Sleep(5 * time.Second)
		parent := s.ino("p")
		if !s.getsLease(s.ino("p/current")) {
			t.Fatal("the directory is not leased")
		}
		ctx, cancel := context.WithTimeout(s.Context(), 16*time.Second)
		defer cancel()
		_, _, err := s.a.Rename(ctx, s.caller(), parent, "current", parent, "new")
		s.Must(err)
		s.expect("p/ p/new/")
	})
}

// A refusal is confirmed by asking its edit again if the inode has changed, and that must not count as contention.
func TestALeasedDirectoryIsChangedWhileItsInodeKeepsBeingRewritten(t *testing.T) {
	for gap := 100 * time.Microsecond; gap <= 500*time.Microsecond; gap += 100 * time.Microsecond {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			play(t, func(s *scene) {
				s.build("d/")
				s.do(s.create("d/file"))
				s.scatter()
				time.Sleep(5 * time.Second)
				dir, unlink := s.ino("d"), insisting(s.remove("d/file"))
				if !s.getsLease(dir) {
					s.Fatal("the directory is not leased")
				}
				unlinked := make(chan error, 1)
				time.AfterFunc(5*time.Millisecond, func() { unlinked <- unlink(s.b, s.caller()) })
				for began := time.Now(); len(unlinked) == 0; time.Sleep(gap) {
					if time.Since(began) > time.Second {
						s.Error("the unlink does not end")
						break
					}
					s.Must(s.b.LimitLease(s.Context(), dir, time.Hour))
				}
				s.Must(<-unlinked)
			})
		})
	}
}
