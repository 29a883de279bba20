package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/lifecycle"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A user saves a run from expiry with `mv scratch/run keep/run`, and finds its file there.
func TestAPausedExpirySparesADirectoryThatHasBeenMovedToSafety(t *testing.T) {
	testtier.Heavy(t)
	for step, pause := range stack.EveryPause() {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			play(t, func(s *scene) {
				s.put(owner, "scratch/run/rank0/shard", "weights")
				keep, _, err := s.Create(s.Context(), owner, s.dir, "keep", fs.Spec{Kind: fs.Directory})
				s.Must(err)
				from, _, err := s.Lookup(s.Context(), owner, s.dir, "scratch")
				s.Must(err)
				s.setRules(lifecycle.Rule{Enabled: true, Prefix: "scratch/", Days: 1})
				s.Must(s.Scatter(s.Context(), func([]byte) bool { return true }))
				s.Must(s.DB.Cut(s.Context(), []byte("d"))) // between the settings and the inodes

				expirer := s.Start()
				sleeper := pause(expirer.Host, func() error { return s.walk(expirer, 2*day) })
				time.Sleep(time.Second)
				mover := owner
				mover.Arrived = time.Now()
				_, _, _ = s.Rename(s.Context(), mover, from.Ino, "run", keep.Ino, "run")
				wasSaved := s.keys() == "keep/run/rank0/shard"
				s.Must(sleeper.Wake())
				if wasSaved {
					s.expect("keep/run/rank0/shard")
				}
			})
		})
	}
}
