package fs_test

// Changes by key claim nothing in a directory that is on the fence lists.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const listedTree = "tmp/ tmp/e/ tmp/e/f=good"

// listTree leaves tmp/e as a crowd of puts would. Its name f is at home, and g is in a lane.
func (s *scene) listTree() {
	s.Must(s.b.Widen(s.Context(), s.ino("tmp/e")))
	s.Must(s.b.ListForFences(s.Context(), s.ino("."), s.ino("tmp"), s.ino("tmp/e")))
	s.do(s.put("tmp/e/g", "good"))
	s.scatter()
}

func (s *scene) fenceListOf(dir fs.Ino) []fs.Ino {
	listed, err := s.b.FenceListOf(s.Context(), dir)
	s.Must(err)
	return listed
}

func (s *scene) setMode(p string, mode uint32) {
	_, err := s.b.SetAttr(s.Context(), s.caller(), s.ino(p), fs.Change{Mode: &mode})
	s.Must(err)
}

func TestNoUnclaimedChangeLandsAfterWhatForbidsIt(t *testing.T) {
	testtier.Heavy(t)
	first := fs.Attempt{Request: 77, Number: 1, FencesKey: true}
	forbidders := map[string]func(s *scene, key string){
		"a rename above": func(s *scene, _ string) { s.do(s.rename("tmp", "final")) },
		"its own rename": func(s *scene, _ string) { s.do(s.rename("tmp/e", "tmp/final")) },
		"a chmod above":  func(s *scene, _ string) { s.setMode("tmp", 0o700) },
		"a chmod of the root": func(s *scene, _ string) {
			_, err := s.b.SetAttr(s.Context(), s.caller(), fs.Root, fs.Change{Mode: new(uint32(0o700))})
			s.Must(err)
		},
		"a retry": func(s *scene, key string) {
			s.Must(s.b.VoidEarlierAttempts(s.Context(), fs.Attempt{Request: first.Request, Number: 2}, time.Hour))
			s.Must(s.b.FenceKey(s.Context(), bucket, key))
		},
	}
	changes := map[string]func(s *scene, key string) request{
		"tmp/e/f": func(s *scene, key string) request { return s.put(key, "stale") },
		"tmp/e/g": (*scene).delete,
		"tmp/e/h": func(s *scene, key string) request { return s.put(key, "stale") },
	}
	for name, forbid := range forbidders {
		for key, change := range changes {
			t.Run(name+" "+key, func(t *testing.T) {
				atEveryStep(t, listedTree, func(s *scene, pause stack.Pause) {
					s.setMode("tmp/e", 0o777)
					s.listTree()
					c := s.caller()
					c.UID, c.Attempt = 1000, first
					sleeper := s.interrupt(pause, change(s, key), c)
					time.Sleep(20 * time.Millisecond)
					forbid(s, key)
					s.wakeToNoEffect(sleeper)
				})
			})
		}
	}
}

// The rename is paused at each step, also after it has emptied the list.
func TestADirectoryThatIsListedDuringARenameIsFencedToo(t *testing.T) {
	atEveryStep(t, listedTree, func(s *scene, pause stack.Pause) {
		tmp, e := s.ino("tmp"), s.ino("tmp/e")
		sleeper := s.interrupt(pause, s.rename("tmp", "final"), root)
		s.Must(s.b.ListForFences(s.Context(), tmp, e))
		_, _, err := s.b.Lookup(s.Context(), root, s.ino("."), "tmp")
		wasListedBefore := s.either(err, fs.ErrNotFound)
		s.Must(sleeper.Wake())
		if wasListedBefore && len(s.fenceListOf(tmp)) > 0 {
			s.Error("the directory has moved, with a listing in force")
		}
	})
}

// putWhileBusy reports whether a few puts into a wide directory of the bucket get it listed.
func (s *scene) putWhileBusy(dir string) (isListed bool) {
	for i := range 4 {
		s.do(s.put(fmt.Sprint(dir, "/", i), "x"))
		s.Must(s.b.Widen(s.Context(), s.ino(dir)))
		time.Sleep(100 * time.Millisecond)
	}
	ino := s.ino(dir)
	return slices.Contains(s.fenceListOf(s.ino(".")), ino) && slices.Contains(s.fenceListOf(ino), ino)
}

func TestAFullFenceListGivesUpOnlyAnIdleDirectory(t *testing.T) {
	const maxListed = 16
	play(t, func(s *scene) {
		for i := range maxListed + 1 {
			if isListed := s.putWhileBusy(fmt.Sprint("d", i)); isListed != (i < maxListed) {
				s.Errorf("directory %d is listed: %t", i, isListed)
			}
		}
		list := func() []fs.Ino {
			s.Must(s.b.ListForFences(s.Context(), s.ino("."), s.ino("d16")))
			return s.fenceListOf(s.ino("."))
		}
		if slices.Contains(list(), s.ino("d16")) {
			s.Error("a busy directory has been given up")
		}
		time.Sleep(time.Minute)
		s.putWhileBusy("d0")
		if listed := list(); len(listed) != maxListed || !slices.Contains(listed, s.ino("d16")) || slices.Contains(listed, s.ino("d1")) {
			s.Errorf("the bucket lists %x", listed)
		}
	})
}

func TestADirectoryIsListedAgainIfItsRenameHasDied(t *testing.T) {
	atEveryStep(t, "d/ d/f=1", func(s *scene, pause stack.Pause) {
		s.Must(s.b.ListForFences(s.Context(), s.ino("."), s.ino("d")))
		s.interrupt(pause, s.rename("d", "x"), s.caller())
		s.evict()
		if !s.putWhileBusy("d") {
			s.Error("its puts go on claiming")
		}
	})
}

func TestAFenceListGoesWithItsDirectory(t *testing.T) {
	play(t, func(s *scene) {
		s.build("d/")
		d := s.ino("d")
		s.Must(s.b.ListForFences(s.Context(), d))
		s.do(s.rmdir("d"))
		time.Sleep(time.Second)
		if len(s.fenceListOf(d)) > 0 {
			s.Error("the list is still there")
		}
	})
}
