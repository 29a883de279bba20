package fs_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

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

// The writers are so many that a new write comes every 2 ms, however long the others have to wait.
// The client backs off for longer than its head start delays them, so their stream has no gap when it returns.
func TestAChmodOfALargeFileGetsPastACrowdOfWriters(t *testing.T) {
	openbug.OnRequest(t, "NAMES1", "the chmod was refused every time")
	stage(t, func(s *scene) {
		const blocks = 100
		ino := s.largeFile("f")
		for i := range int64(blocks) {
			s.do(s.write("f", i<<20, "block"))
		}
		s.scatter()
		s.Must(s.b.BeginTerm(s.Context(), ino))
		s.a.Host.Delay(10*time.Millisecond, 0)
		var writers sync.WaitGroup
		defer writers.Wait()
		var writes int64
		defer s.keepDoing(func(f *stack.Frontend, c fs.Caller) error {
			writes++
			offset := writes % blocks << 20
			writers.Go(func() {
				_, err := f.Write(s.Context(), c, ino, offset, []byte("rival"))
				s.either(err, fs.ErrTooOld)
			})
			return nil
		}, 2*time.Millisecond)()

		ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
		defer cancel()
		var refusal error
		s.triesOf(func(f *stack.Frontend, c fs.Caller) error {
			_, refusal = f.SetAttr(ctx, c, ino, fs.Change{Mode: new(uint32(0o600))})
			return refusal
		}, 0, 5*time.Second)
		if refusal != nil {
			s.Errorf("the chmod was refused every time: %v", refusal)
		}
	})
}

func TestASlowChangeToAHotFileGetsThroughChangingFrontends(t *testing.T) {
	openbug.OnRequest(t, "LOG37", "it was refused for a minute")
	for name, count := range map[string]int{"control": 1, "many front-ends": 12} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(s *scene) {
				const queued, backOff = 400 * time.Millisecond, 5 * time.Second
				var frontends []*stack.Frontend
				for range count {
					frontends = append(frontends, s.Start())
				}
				s.build("hot=first")
				defer s.keepWriting("hot", 100*time.Millisecond)()
				write := s.write("hot", 0, "slow")
				for try, began := 0, time.Now(); time.Since(began) < time.Minute; try++ {
					c := fs.Caller{Arrived: time.Now(), Received: time.Now(), Fingerprint: 1 << 40}
					time.Sleep(queued)
					if s.either(write(frontends[try%count], c), fs.ErrTooOld) {
						return
					}
					time.Sleep(backOff)
				}
				s.Error("it was refused for a minute")
			})
		})
	}
}
