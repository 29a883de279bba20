package fs_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

func (s *scene) deleteAll(keys ...string) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		batch := f.NewDeleteBatch(bucket)
		var deletes errgroup.Group
		for _, key := range keys {
			deletes.Go(func() error { return batch.Delete(s.Context(), c, key, nil) })
		}
		return cmp.Or(deletes.Wait(), batch.Prune())
	}
}

func keysIn(dir string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprint(dir, "/", i))
	}
	return keys
}

// wideKeys makes a wide directory that its keys imply.
func (s *scene) wideKeys(dir string, n int) []string {
	keys := keysIn(dir, n)
	s.do(s.put(keys[0], "x"))
	s.Must(s.b.Widen(s.Context(), s.ino(dir)))
	for _, key := range keys[1:] {
		s.do(s.put(key, "x"))
	}
	return keys
}

func TestABatchPrunesADirectoryOnce(t *testing.T) {
	play(t, func(s *scene) {
		keys := s.wideKeys("d", 16)
		c, batch := s.caller(), s.a.NewDeleteBatch(bucket)
		for _, key := range slices.Concat(keys, keys) {
			s.Must(batch.Delete(s.Context(), c, key, nil))
		}
		s.expect("d/")
		if due := batch.Due(); due != 2 {
			s.Errorf("%d prunings are due, not one for the keys that went and one for those that had gone", due)
		}
		s.Must(batch.Prune())
		s.expect("")
	})
}

func TestABatchPrunesAllThatItsKeysImplied(t *testing.T) {
	play(t, func(s *scene) {
		s.build("a/b/f=x a/b/g=x a/c/f=x a/f=x d/= d/f=x e/= e/f=x h/f=x h/stays=x")
		s.do(s.deleteAll("a/b/f", "a/b/g", "a/c/f", "a/f", "d/", "d/f", "e/f", "h/f", "h/absent", "absent/f"))
		s.expect("e/ h/ h/stays=x")
	})
}

// NFS has made some of the directories, so only their own keys remove those.
func TestABatchRemovesNestedDirectoriesThatItNames(t *testing.T) {
	play(t, func(s *scene) {
		s.build("a/ a/b/ a/b/implied/f=x a/b/implied/c/ a/b/implied/c/f=x d/ d/implied/f=x e/ e/unnamed/ e/unnamed/f=x")
		s.do(s.deleteAll("a/b/implied/c/f", "a/b/implied/c/", "a/b/implied/f", "a/b/", "a/", "d/implied/f", "d/", "e/unnamed/f", "e/"))
		s.expect("e/ e/unnamed/")
	})
}

// The first copy has been cut short between its deletes and its pruning.
func TestARepeatedBatchFinishesThePruning(t *testing.T) {
	play(t, func(s *scene) {
		keys := s.wideKeys("d/e", 4)
		c, first := s.caller(), s.a.NewDeleteBatch(bucket)
		for _, key := range keys {
			s.Must(first.Delete(s.Context(), c, key, nil))
		}
		s.do(s.deleteAll(keys...))
		s.expect("")
	})
}

// That is what a batch finds when it is sent again. If it is much slower than the
// first copy, a client that has timed out once will do so for ever.
func TestDeletesOfAbsentKeysDoNotQueue(t *testing.T) {
	const keys, latency = 200, 100 * time.Millisecond
	for name, picture := range map[string]string{"the directory has gone": "other=x", "it is still there": "d/stays=x"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stageOn(t, clustertest.Options{Enclosures: 3, Latency: latency}, func(s *scene) {
				s.build(picture)
				s.putNamesApartFromDeadEnds()
				if picture == "d/stays=x" {
					s.do(s.widen("d"))
				}
				s.Must(s.deleteAll("d/first")(s.a, s.receivedCaller())) // for its hints
				start := time.Now()
				s.Must(s.deleteAll(keysIn("d", keys)...)(s.a, s.receivedCaller()))
				if took := time.Since(start); took > 5*keys*latency {
					s.Errorf("%d keys took %v", keys, took)
				}
			})
		})
	}
}

func (s *scene) putNamesApartFromDeadEnds() {
	s.Must(s.b.Widen(s.Context(), s.ino(".")))
	s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
}

func TestAnOlderPutLosesToADeleteThatIsPausedBelowAMissingDirectory(t *testing.T) {
	atEveryStep(t, "other=x", func(s *scene, pause stack.Pause) {
		s.putNamesApartFromDeadEnds()
		older := s.receivedCaller()
		time.Sleep(patience)
		sleeper := s.interrupt(pause, s.delete("d/f"), s.receivedCaller())
		s.either(s.put("d/f", "stale")(s.b, older), fs.ErrTooOld)
		if !s.either(sleeper.Wake(), fs.ErrTooOld) {
			s.do(s.delete("d/f"))
		}
		s.expect("other=x", "d/ other=x")
	})
}
