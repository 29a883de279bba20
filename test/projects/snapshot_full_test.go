package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

// A delete may have to write a change mark first, even outside the project that has the snapshots.
func TestDeletesAreMarkedWhileMetadataIsFull(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start().WithUpkeep(), root}}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/", "filler/ p/f=1 p/g=2 a=3")))
		l.Must(errors.Join(l.b.link("/a", "/b"), l.b.snapshot("/p", "v1"), l.b.snapshot("/p", "v2")))
		for i := 0; l.either(l.b.write(fmt.Sprint("/filler/", i), fmt.Sprintf("%400d", i)), fs.ErrNoSpace); i++ {
		}
		fresh := user{w.Start(), root}
		l.Must(errors.Join(fresh.remove("/p/f"), fresh.remove("/b"), fresh.remove("/filler/0"), fresh.deleteSnapshot("/p", "v2")))
		l.Must(errors.Join(fresh.removeTree("/filler"), fresh.finishRemovals()))
		l.Within(10*time.Minute, func() error { return l.b.snapshot("/p", "v3") })
		got, err := l.a.DiffSnapshots(l.Context(), l.attr("/p").Ino, "v1", "v3", fs.DiffOptions{})
		if want := "[{removed f}]"; err != nil || fmt.Sprint(got) != want {
			l.Errorf("the diff is %v (%v), want %s", got, err, want)
		}
	})
}
