package fs_test

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func (s *scene) append(p, data string) request {
	ino := s.ino(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.Append(s.Context(), c, ino, []byte(data))
		return err
	}
}

func TestAPausedAppendOverwritesNoOther(t *testing.T) {
	atEveryStep(t, "f=0", func(s *scene, pause stack.Pause) {
		appending := s.interrupt(pause, s.append("f", "a"), s.caller())
		s.do(s.append("f", "b"))
		s.Must(appending.Wake())
		s.expect("f=0ab", "f=0ba")
	})
}

// The second copy finds the file longer than the first did, and the first may wake after it.
func TestAResentAppendTakesEffectOnce(t *testing.T) {
	atEveryStep(t, "f=0", func(s *scene, pause stack.Pause) {
		add, first := s.append("f", "a"), s.caller()
		appending := s.interrupt(pause, add, first)
		time.Sleep(time.Second)
		s.do(s.append("f", "b"))
		s.Must(add(s.b, resent(first)))
		s.either(appending.Wake(), fs.ErrTooOld)
		s.expect("f=0ab", "f=0ba")
	})
}

func TestAPausedAppendLeavesNoHoleInATruncatedFile(t *testing.T) {
	atEveryStep(t, "f=old", func(s *scene, pause stack.Pause) {
		appending := s.interrupt(pause, s.append("f", "a"), s.caller())
		s.do(s.truncate("f", 0))
		s.either(appending.Wake(), fs.ErrTooOld)
		s.expect("f=", "f=a")
	})
}

// eachLargeWriteOnce does not match an Op again when it is sent after its pause.
func eachLargeWriteOnce() sim.Match {
	matched := map[*fabric.Op]bool{}
	return func(_ int, op *fabric.Op) bool {
		if matched[op] || len(op.Patches) == 0 || op.Patches[0].DataLength() < 64<<10 {
			return false
		}
		matched[op] = true
		return true
	}
}

// Storing the long append takes longer than making several short ones.
func TestASlowAppendGetsItsTurnAmongQuickOnes(t *testing.T) {
	play(t, func(s *scene) {
		s.build("f=")
		long, short := strings.Repeat("L", fs.MaxWrite), "short\n"
		addLong, addShort := s.append("f", long), s.append("f", short)
		var shorts atomic.Int64
		var isDone atomic.Bool
		var rivals sync.WaitGroup
		const maxShorts = 2000
		for _, frontend := range []*stack.Frontend{s.b, s.Start()} {
			rivals.Go(func() {
				for !isDone.Load() && shorts.Load() < maxShorts {
					if err := addShort(frontend, fs.Caller{Arrived: time.Now(), OpID: uint64(1000 + shorts.Add(1))}); err != nil {
						s.Error(err)
					}
				}
			})
		}
		done := make(chan error, 1)
		go func() { done <- addLong(s.a, s.caller()) }()
		var err error
		largeWrites := eachLargeWriteOnce()
		for isWaiting := true; isWaiting; {
			select {
			case <-s.a.Host.PauseBefore(largeWrites):
				time.Sleep(2 * time.Millisecond)
				s.a.Host.Resume()
			case err = <-done:
				isWaiting = false
			}
		}
		s.a.Host.Disarm()
		isDone.Store(true)
		rivals.Wait()
		s.Must(err)
		if shorts.Load() >= maxShorts {
			s.Errorf("the long append waited for all %d short ones", maxShorts)
		}

		var got []byte
		for part := make([]byte, fs.MaxWrite); int64(len(got)) < s.stat("f").Size; {
			n, _, err := s.b.Read(s.Context(), root, s.ino("f"), int64(len(got)), part)
			s.Must(err)
			got = append(got, part[:n]...)
		}
		rest := bytes.Replace(got, []byte(long), nil, 1)
		if string(rest) != strings.Repeat(short, int(shorts.Load())) {
			s.Errorf("the file's %d bytes are not the appends, each whole and once", len(got))
		}
		s.expectSound()
	})
}
