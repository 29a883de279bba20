package fs_test

// The overwrites of a busy file leave its inode alone.

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func (s *scene) busyFile(name string) fs.Ino {
	ino := s.largeFile(name)
	s.Must(s.b.BeginTerm(s.Context(), ino))
	return ino
}

func TestAnOverwriteOfABusyFileRefusesEveryOlderChange(t *testing.T) {
	testtier.Heavy(t)
	for name, older := range map[string]func(*scene) request{
		"truncate": func(s *scene) request { return s.truncate("f", 0) },
		"remove":   func(s *scene) request { return s.remove("f") },
		"delete":   func(s *scene) request { return s.delete("f") },
		"put":      func(s *scene) request { return s.put("f", "stale") },
		"rename":   func(s *scene) request { return s.rename("g", "f") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "g=stale", func(s *scene, pause stack.Pause) {
				s.busyFile("f")
				write := s.write("f", 1024, "new")
				held := s.interrupt(pause, older(s), s.receivedCaller())
				time.Sleep(20 * time.Millisecond)
				isWritten := s.either(write(s.b, s.receivedCaller()), fs.ErrStale)
				s.either(held.Wake(), fs.ErrTooOld)
				if isWritten && !strings.Contains(s.picture(), "new") {
					s.Error("an acked write has been undone")
				}
			})
		})
	}
}

// The write is paused at each step, for longer than the term.
func TestNoWriteLandsUnderTheCtimeOfATermThatHasEnded(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		ino := s.busyFile("f")
		writing := s.interrupt(pause, s.write("f", 1024, "new"), fs.Caller{OpID: 1000})
		time.Sleep(2 * time.Second)
		before, err := s.b.Head(s.Context(), root, bucket, "f")
		if s.Must(err); before.Nonce != 0 || s.b.IsBusyFile(s.Context(), ino) {
			s.Fatal("a HEAD has not ended the term")
		}
		picture := s.picture()
		s.either(writing.Wake(), fs.ErrTooOld)
		if s.picture() != picture && s.stat("f").Ctime == before.Ctime {
			s.Error("the bytes have changed, and the ctime has not")
		}
	})
}

func TestAChangeThatRestsOnTheCtimeLosesNoWriteToABusyFile(t *testing.T) {
	for name, prepare := range changesThatRestOnTheCtime {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				ino := s.largeFile("f")
				s.Must(s.b.BeginTerm(s.Context(), ino))
				change := prepare(s, s.b.StoredCtime(s.Context(), ino))
				s.do(s.write("f", 1024, "new"))
				s.either(change(s.b, root), errETagChanged, fs.ErrChanged)
				if !strings.Contains(s.picture(), "new") {
					s.Error("the write was acked, and the change did not know of it")
				}
			})
		})
	}
}

func TestWritersOfABusyFileSeeEachOthersBytes(t *testing.T) {
	play(t, func(s *scene) {
		ino := s.busyFile("f")
		seen := map[fs.Time]bool{s.stat("f").Ctime: true}
		for i, f := range []*stack.Frontend{s.a, s.b, s.b} {
			delta, err := f.Write(s.Context(), s.caller(), ino, int64(4095*i+1), []byte("new")) // The last extends the file.
			s.Must(err)
			after := s.stat("f").Ctime
			if seen[delta.Before.Ctime] || seen[after] || after == delta.After.Ctime {
				s.Errorf("after write %d, a client would keep its pages", i)
			}
			seen[delta.After.Ctime], seen[after] = true, true
		}
	})
}

func TestATermThatNobodyEndsIsEndedByALook(t *testing.T) {
	const size = 1 << 20
	play(t, func(s *scene) {
		ino := s.largeFile("f")
		s.do(s.truncate("f", size))
		s.Must(s.b.BeginTerm(s.Context(), ino))
		s.do(s.write("f", size/2, "new"))
		written := s.stat("f")
		time.Sleep(time.Minute)
		s.stat("f")
		time.Sleep(time.Second)
		ended := s.stat("f")
		time.Sleep(time.Second)
		if ended != s.stat("f") || ended.Mtime-written.Mtime > fs.Time(2*time.Second) || ended.Used() != 8192+3 {
			s.Errorf("the file was %+v, then %+v, and is %+v", written, ended, s.stat("f"))
		}
	})
}

// The session that began the term has died, so the mtime has stopped. The writer's
// front-end stops at each step, and its client sends the write to another.
func TestAnAckedWriteMovesTheMtimeOfAnAbandonedTerm(t *testing.T) {
	for name, beforeResending := range map[string]time.Duration{"in the term": 0, "after the term": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				s.busyFile("f")
				write, c := s.write("f", 1024, "new"), fs.Caller{OpID: 1000}
				time.Sleep(3 * time.Second)
				before := s.stat("f")
				first := s.interrupt(pause, write, c)
				time.Sleep(beforeResending)
				s.Must(write(s.b, c))
				if s.stat("f").Mtime < before.Mtime+fs.Time(time.Second) {
					s.Error("the mtime is from before the write")
				}
				s.either(first.Wake(), fs.ErrTooOld)
			})
		})
	}
}

// The write is paused at each step, until the mtime has stopped.
func TestAWriteThatLandsLateInAnAbandonedTermMovesTheMtime(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		s.busyFile("f")
		writing := s.interrupt(pause, s.write("f", 1024, "new"), fs.Caller{OpID: 1000})
		time.Sleep(1450 * time.Millisecond)
		before, picture := s.stat("f"), s.picture()
		s.either(writing.Wake(), fs.ErrTooOld)
		if s.stat("f").Mtime == before.Mtime && s.picture() != picture {
			s.Error("the bytes have changed, and the mtime has not")
		}
	})
}

// overwriteInCrowd has several front-ends write a file for a while, and reports whether that was busy in the end.
func (s *scene) overwriteInCrowd(ino fs.Ino, callerOf func(writer int) fs.Caller, meanwhile func()) (isBusy bool) {
	const frontends, spacing = 6, 1 << 20
	for i := range int64(frontends) {
		_, err := s.b.Write(s.Context(), root, ino, i*spacing, make([]byte, 8))
		s.Must(err)
	}
	s.scatter()
	stop := make(chan struct{})
	var writers sync.WaitGroup
	for i := range frontends {
		f := s.Start()
		writers.Go(func() {
			var last []byte
			for turn := 0; !isClosed(stop); turn++ {
				last = fmt.Appendf(nil, "%08d", turn)
				c := callerOf(i)
				write := func(f *stack.Frontend, c fs.Caller) error {
					_, err := f.Write(s.Context(), c, ino, int64(i)*spacing, last)
					return err
				}
				if err := insisting(write)(f, c); err != nil {
					s.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
			}
			found := make([]byte, len(last))
			if _, _, err := s.b.Read(s.Context(), root, ino, int64(i)*spacing, found); err != nil || !bytes.Equal(found, last) {
				s.Errorf("writer %d wrote %q last, and reads %q, %v", i, last, found, err)
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	isBusy = s.b.IsBusyFile(s.Context(), ino)
	meanwhile()
	close(stop)
	writers.Wait()
	return isBusy
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestAFileIsBusyOnlyWhileSeveralClientsWriteIt(t *testing.T) {
	for name, c := range map[string]struct {
		mountOf func(writer int) fs.MountID
		isBusy  bool
	}{
		"Linux clients": {func(int) fs.MountID { return 0 }, true},
		"mounts":        {func(writer int) fs.MountID { return fs.MountID(writer + 1) }, true},
		"one mount":     {func(int) fs.MountID { return 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stage(t, func(s *scene) {
				ino := s.largeFile("f")
				callerOf := func(writer int) fs.Caller { return fs.Caller{Mount: c.mountOf(writer)} }
				if isBusy := s.overwriteInCrowd(ino, callerOf, func() {}); isBusy != c.isBusy {
					s.Errorf("it was busy: %t", isBusy)
				}
				if time.Sleep(time.Second); s.b.IsBusyFile(s.Context(), ino) {
					s.Error("it is still busy")
				}
			})
		})
	}
}

func TestAChmodOfABusyFileGetsThrough(t *testing.T) {
	const maxTries = 6
	play(t, func(s *scene) {
		ino := s.largeFile("f")
		arriving := func(int) fs.Caller { return fs.Caller{Arrived: time.Now()} }
		s.overwriteInCrowd(ino, arriving, func() {
			for range maxTries {
				c := arriving(0)
				time.Sleep(10 * time.Millisecond)
				if _, err := s.a.SetAttr(s.Context(), c, ino, fs.Change{Mode: new(uint32(0o600))}); s.either(err, fs.ErrTooOld) {
					return
				}
			}
			s.Errorf("it has been refused %d times", maxTries)
		})
	})
}

func TestARemovedTreeSparesABusyFileOnlyForALaterWrite(t *testing.T) {
	for _, isWrittenLater := range []bool{false, true} {
		stage(t, func(s *scene) {
			s.build("d/")
			s.busyFile("d/f")
			top, write := s.ino("d"), s.write("d/f", 1024, "new")
			s.do(write)
			_, err := s.b.RemoveTree(s.Context(), s.receivedCaller(), s.ino("."), "d")
			if s.Must(err); isWrittenLater {
				s.do(write)
			}
			s.Must(s.b.FinishRemoval(s.Context(), top))
			if isKept := strings.Contains(s.picture(), "new"); isKept != isWrittenLater {
				s.Errorf("written later: %t; kept: %t", isWrittenLater, isKept)
			}
		})
	}
}

// Its seal swaps so many leaves that it outlasts every gap between writes.
func TestAChmodOfALargeBusyFileGetsThrough(t *testing.T) {
	stage(t, func(s *scene) {
		ino := s.largeFile("f")
		for i := range int64(100) {
			s.do(s.write("f", i<<20, "block"))
		}
		s.scatter()
		s.Must(s.b.BeginTerm(s.Context(), ino))
		for i := range int64(6) {
			write := s.write("f", i<<20, "rival")
			defer s.keepDoing(func(f *stack.Frontend, c fs.Caller) error {
				s.either(write(f, c), fs.ErrTooOld)
				return nil
			}, 100*time.Microsecond)()
		}
		ctx, cancel := context.WithTimeout(s.Context(), 2*time.Second)
		defer cancel()
		chmod := func(f *stack.Frontend, c fs.Caller) error {
			_, err := f.SetAttr(ctx, c, ino, fs.Change{Mode: new(uint32(0o600))})
			return err
		}
		if tries := s.triesOf(chmod, 0, time.Millisecond); tries > 5 {
			s.Errorf("it took %d tries or more", tries)
		}
	})
}
