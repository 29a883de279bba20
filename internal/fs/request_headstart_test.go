package fs_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Each copy of this put waits in an overloaded front-end, while the file is written through another.
func TestAPutOfAHotKeyGetsThroughAnOverloadedFrontend(t *testing.T) {
	play(t, func(s *scene) {
		const queued, patience = 400 * time.Millisecond, 2 * time.Minute
		s.build("hot=first")
		defer s.keepWriting("hot", 200*time.Millisecond)()
		for start := time.Now(); time.Since(start) < patience; {
			c := fs.Caller{Arrived: time.Now(), Received: time.Now()}
			time.Sleep(queued)
			if s.either(s.put("hot", "queued")(s.a, c), fs.ErrTooOld) {
				return
			}
		}
		s.Errorf("it was refused for %v", patience)
	})
}

// keepWriting writes to a file through its handle, which goes stale once the file is replaced.
func (s *scene) keepWriting(p string, every time.Duration) (stop func()) {
	write := s.write(p, 0, "rival")
	return s.keepDoing(func(f *stack.Frontend, c fs.Caller) error {
		s.either(write(f, c), fs.ErrStale, fs.ErrTooOld)
		return nil
	}, every)
}

// triesOf sends a request to a until it is served. Each copy waits there, and the client backs off in between.
func (s *scene) triesOf(r request, queued, backOff time.Duration) (tries int) {
	const maxTries = 10
	for tries = 1; tries < maxTries; tries++ {
		c := fs.Caller{Arrived: time.Now(), Received: time.Now(), Fingerprint: 1 << 40}
		time.Sleep(queued)
		if s.either(r(s.a, c), fs.ErrTooOld) {
			break
		}
		time.Sleep(backOff)
	}
	return tries
}

// An S3 SDK makes only three attempts.
func TestASlowChangeToAHotFileGetsThroughAtItsThirdTry(t *testing.T) {
	for name, change := range map[string]func(*scene) request{
		"write":    func(s *scene) request { return s.write("hot", 0, "slow") },
		"truncate": func(s *scene) request { return s.truncate("hot", 0) },
		"rename":   func(s *scene) request { return s.rename("hot", "rotated") },
		"delete":   func(s *scene) request { return s.delete("hot") },
	} {
		for _, backOff := range []time.Duration{time.Millisecond, 5 * time.Second} {
			t.Run(name+"/"+backOff.String(), func(t *testing.T) {
				play(t, func(s *scene) {
					s.build("hot=first")
					defer s.keepWriting("hot", 100*time.Millisecond)()
					if tries := s.triesOf(change(s), 400*time.Millisecond, backOff); tries != 3 {
						s.Errorf("it took %d tries", tries)
					}
				})
			})
		}
	}
}

func TestAHeadStartThatIsNeverUsedShutsNobodyOut(t *testing.T) {
	play(t, func(s *scene) {
		const queued = 400 * time.Millisecond
		s.build("hot=first")
		write, truncate := s.write("hot", 0, "rival"), s.truncate("hot", 0)
		for range 2 {
			c := s.receivedCaller()
			time.Sleep(queued)
			s.do(write)
			s.expectError(truncate(s.a, c), fs.ErrTooOld)
		}
		s.a.Host.Kill()
		writeTakes := func() time.Duration {
			began := time.Now()
			s.do(write)
			return time.Since(began)
		}
		if took := writeTakes(); took < queued || took > 3*queued {
			s.Errorf("during the head start, a write took %v", took)
		}
		time.Sleep(7 * time.Second)
		if took := writeTakes(); took > queued/10 {
			s.Errorf("after it, a write took %v", took)
		}
	})
}

// Half of the front-ends are overloaded.
func TestRanksThatAllRewriteOneFileAllEnd(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	stageWithSyncs(t, 100*time.Microsecond, func(s *scene) {
		const ranks = 128
		s.build("hot=old")
		frontends := []*stack.Frontend{s.a, s.b, s.Start(), s.Start(), s.Start(), s.Start(), s.Start(), s.Start()}
		steps := []request{s.truncate("hot", 0), s.write("hot", 0, "config")}
		random := rand.New(rand.NewPCG(1, 2))
		tries, began := make([]int, ranks), time.Now()
		var running sync.WaitGroup
		for rank := range ranks {
			late := time.Duration(random.Int64N(int64(20 * time.Millisecond)))
			queued := time.Duration(rank%2) * 400 * time.Millisecond
			running.Go(func() {
				time.Sleep(late)
				for step := 0; step < len(steps); tries[rank]++ {
					c := fs.Caller{Arrived: time.Now(), Received: time.Now(), Fingerprint: uint64(1000 + 2*rank + step)}
					time.Sleep(queued)
					if s.either(steps[step](frontends[rank%len(frontends)], c), fs.ErrTooOld) {
						step++
					} else {
						time.Sleep(10 * time.Millisecond)
					}
				}
			})
		}
		running.Wait()
		s.Logf("the last rank ended after %v, and the most tries were %d", time.Since(began), slices.Max(tries))
		if slices.Max(tries) > 2*ranks {
			s.Error("some round had no winner")
		}
		s.expect("hot=config")
	})
}
