package fs_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/stack"
)

// A front-end dies in an append, which leaves the size as it was. Another client then extends the file.
func TestAKilledAppendLeavesNoBytesInALaterHole(t *testing.T) {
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

func TestAKilledUnstableAppendLeavesNoBytesInALaterHole(t *testing.T) {
	atEveryStep(t, "", func(s *scene, pause stack.Pause) {
		s.do(s.create("f"))
		s.do(s.write("f", 0, string(pieces("a"))))
		s.scatter()
		ino := s.ino("f")
		s.hold(s.a, ino, 1, "b")
		pause(s.a.Host, func() error {
			_, _, err := s.a.Commit(s.Context(), root, ino)
			return err
		})
		s.evict()
		if s.stat("f").Size == piece {
			s.do(s.truncate("f", 2*piece))
			s.expectPieces(s.b, ino, "a.")
		}
	})
}

func TestAnAppendThatAnEarlierBuildLeftHalfDoneLeavesNoBytesInALaterHole(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.create("f"))
		s.do(s.write("f", 0, "good"))
		s.Must(s.a.AppendHalfway(s.Context(), s.caller(), s.ino("f"), []byte("evil")))
		s.evict()
		before := s.stat("f")
		s.Must(s.b.Migrate(s.Context()))
		if after := s.stat("f"); after != before {
			s.Errorf("the file was %+v, and is %+v", before, after)
		}
		s.expect("f=good")
		s.do(s.write("f", 8, "!"))
		s.expect("f=good....!")
	})
}

// The repetition finds its receipt, and so stores nothing. Whatever clears a file's leftovers must spare its bytes.
func TestAnAppendThatAnEarlierBuildLeftHalfDoneIsKeptIfItIsSentAgain(t *testing.T) {
	play(t, func(s *scene) {
		s.build("old=good")
		s.do(s.rename("old", "f")) // The sweep now knows that it is no draft.
		first := s.caller()
		s.Must(s.a.AppendHalfway(s.Context(), first, s.ino("f"), []byte("more")))
		time.Sleep(4 * time.Minute)
		beforeSwap := func(host *sim.Host, call func() error) *stack.Sleeper {
			return stack.Interrupt(host, host.PauseBefore(func(_ int, op *fabric.Op) bool { return swapsOnly(op) && !op.Urgent }), call)
		}
		writing := s.interrupt(beforeSwap, s.write("f", 4, "more"), resent(first))
		s.sweep()
		s.sweep()
		s.Must(writing.Wake())
		s.expect("f=goodmore")
	})
}

// The repetition comes while the upgrade waits for it, or when the bytes have been cleared.
func TestAnAppendThatIsSentAgainDuringAnUpgradeIsKept(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Minute, 3 * time.Minute} {
		stage(t, func(s *scene) {
			s.build("f=good")
			first := s.caller()
			s.Must(s.a.AppendHalfway(s.Context(), first, s.ino("f"), []byte("more")))
			cleared := make(chan error, 1)
			go func() { cleared <- s.b.Migrate(s.Context()) }()
			time.Sleep(delay)
			write := s.write("f", 4, "more")
			if !s.either(write(s.a, resent(first)), fs.ErrTooOld) {
				s.Must(write(s.a, resent(first)))
			}
			s.Must(<-cleared)
			s.expect("f=goodmore")
		})
	}
}

// A slow body's extents are written while its inode is still empty.
func TestAnUpgradeSparesADraft(t *testing.T) {
	play(t, func(s *scene) {
		data := bytes.Repeat([]byte("slow"), 2*mib)
		body := io.MultiReader(bytes.NewReader(data), lull(6*time.Second), bytes.NewReader(data), lull(6*time.Second))
		draft, err := s.a.Stage(s.Context(), body, -1, nil)
		s.Must(err)
		defer draft.Discard()
		s.Must(s.b.Migrate(s.Context()))
		_, err = s.a.Put(s.Context(), root, bucket, "f", draft, fs.Label{}, nil)
		s.Must(err)
		var got bytes.Buffer
		s.Must(s.download("f", &got))
		if !bytes.Equal(got.Bytes(), bytes.Repeat(data, 2)) {
			s.Error("the object has lost bytes")
		}
	})
}
