package fs_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// changesThatRestOnTheCtime each destroy the bytes of the file f, provided that it has the given ctime.
var changesThatRestOnTheCtime = map[string]func(*scene, fs.Time) request{
	"put": func(_ *scene, ctime fs.Time) request {
		return func(f *stack.Frontend, c fs.Caller) error { return putIf(f, c, "f", ifCtime(ctime)) }
	},
	"delete": func(s *scene, ctime fs.Time) request {
		return func(f *stack.Frontend, c fs.Caller) error {
			return f.Delete(s.Context(), c, bucket, "f", ifCtime(ctime))
		}
	},
	"copy": func(s *scene, _ fs.Time) request { return s.copy("f", "f", "old") },
	"truncate": func(s *scene, ctime fs.Time) request {
		ino := s.ino("f")
		return func(f *stack.Frontend, c fs.Caller) error {
			_, err := f.SetAttr(s.Context(), c, ino, fs.Change{Size: new(int64(1)), IfCtime: &ctime})
			return err
		}
	},
	"expiry": func(s *scene, ctime fs.Time) request {
		s.Must(s.b.SetSetting(s.Context(), root, bucket, fs.Lifecycle, []byte("rules")))
		rules, err := s.b.Settings(s.Context(), fs.Lifecycle)
		s.Must(err)
		return func(f *stack.Frontend, _ fs.Caller) error {
			return f.Expire(s.Context(), rules[0], bucket, "f", func(o fs.Object) bool { return o.Ctime == ctime })
		}
	},
}

// The write is paused at each of its steps. It never ages, so no stamp refuses it.
func TestAChangeThatRestsOnTheCtimeLosesNoAckedWrite(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	for name, prepare := range changesThatRestOnTheCtime {
		t.Run(name, func(t *testing.T) {
			atEveryStep(t, "", func(s *scene, pause stack.Pause) {
				s.largeFile("f")
				change := prepare(s, s.stat("f").Ctime)
				writing := s.interrupt(pause, s.write("f", 1024, "new"), fs.Caller{OpID: 1000})
				s.either(change(s.b, root), errETagChanged, fs.ErrChanged)
				if s.either(writing.Wake(), fs.ErrStale) && !strings.Contains(s.picture(), "new") {
					s.Error("the write was acked, and the change did not know of it")
				}
			})
		})
	}
}

// Both are paused at each of their steps. The write then makes one more swap, and the delete ends first.
func TestADeleteThatIsPausedWhileItSealsLosesNoAckedWrite(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	for step, pauseDelete := range stack.PausesAt(swapsOnly) {
		for _, pauseWrite := range stack.PausesAt(swapsOnly) {
			stage(t, func(s *scene) {
				s.largeFile("f")
				deleter, remove := s.Start(), changesThatRestOnTheCtime["delete"](s, s.stat("f").Ctime)
				writing := s.interrupt(pauseWrite, s.write("f", 1024, "new"), fs.Caller{OpID: 1000})
				deleting := pauseDelete(deleter.Host, func() error { return remove(deleter, root) })
				if writing.Caught {
					s.a.Host.Resume()
					time.Sleep(300 * time.Microsecond) // about one round trip
					s.a.Host.Pause()
				}
				hasPassed := s.either(deleting.Wake(), errETagChanged)
				if s.either(writing.Wake(), fs.ErrStale) && hasPassed {
					s.Errorf("paused at step %d, the delete did not know of a write that was acked", step)
				}
			})
		}
	}
}

// sealFile leaves f sealed, as the source of a copy that may have replaced it.
func (s *scene) sealFile() {
	s.do(s.making("g", fs.Spec{Kind: fs.Symlink, Target: "f"}))
	s.do(s.copy("f", "g", "copy"))
	if !s.b.IsSealed(s.Context(), s.ino("f")) {
		s.Fatal("the file is not sealed")
	}
}

func TestASealTakesNoRoomAndLastsUntilTheNextWrite(t *testing.T) {
	play(t, func(s *scene) {
		ino := s.largeFile("f")
		describe := func() string { return fmt.Sprint(s.stat("f"), s.b.InodeSize(s.Context(), ino)) }
		before := describe()
		s.sealFile()
		if after := describe(); after != before {
			s.Errorf("the inode was %s, and is %s", before, after)
		}
		s.do(s.write("f", 1024, "new"))
		if s.b.IsSealed(s.Context(), ino) {
			s.Error("the seal has outlived a write")
		}
	})
}

func TestASealDropsNoUnstableWrite(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.create("f"))
		s.do(s.truncate("f", 2*piece))
		s.scatter()
		ino := s.ino("f")
		verifier := s.hold(s.a, ino, 0, "a")
		s.sealFile()
		if s.commit(s.a, ino) != verifier {
			s.Error("the client is told to write again")
		}
		s.expectPieces(s.b, ino, "a.")
	})
}

func TestASealOutlivesItsRequest(t *testing.T) {
	t.Parallel()
	interrupted := 0
	for step, pause := range stack.PausesAt(swapsOnly) {
		stage(t, func(s *scene) {
			ino := s.largeFile("f")
			cond := ifCtime(s.stat("f").Ctime)
			ctx, giveUp := context.WithCancel(s.Context())
			deleting := pause(s.a.Host, func() error { return s.a.Delete(ctx, root, bucket, "f", cond) })
			hasBegun := s.b.IsBeingSealed(s.Context(), ino)
			giveUp()
			if s.either(deleting.Wake(), context.Canceled) || !hasBegun {
				return
			}
			interrupted++
			time.Sleep(time.Second)
			if !s.b.IsSealed(s.Context(), ino) {
				s.Errorf("given up at step %d, the repetition would have to seal the file again", step)
			}
		})
	}
	if interrupted == 0 {
		t.Error("no request was given up while it sealed")
	}
}

// Its client has lost the right to write, so the repetition may only ask what became of the first copy.
func TestAHalfDoneWriteIsRecalledAsDone(t *testing.T) {
	play(t, func(s *scene) {
		ino := s.largeFile("f")
		before := s.stat("f")
		s.leaveHalfWritten(ino)
		isDone, err := s.b.RecallWrite(s.Context(), fs.Caller{OpID: s.ids}, ino, 1024, false)
		s.Must(err)
		if hasMoved := s.stat("f").Ctime > before.Ctime; !isDone || !hasMoved {
			s.Errorf("the write counts as done: %t, and the ctime has moved: %t", isDone, hasMoved)
		}
	})
}
