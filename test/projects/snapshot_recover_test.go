package projects

import (
	"errors"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/project"
)

// rememberMap returns what makes all the witnesses forget every later map.
func (l *lab) rememberMap() (forget func()) {
	const reservedSpace = 2 << 20
	m := l.b.Session.Map()
	saved := map[cluster.DriveID][]byte{}
	for _, id := range m.Witnesses {
		saved[id] = l.Drive(m, id).Peek(fabric.Fast, 0, reservedSpace)
	}
	return func() {
		for id, old := range saved {
			l.Drive(m, id).Poke(fabric.Fast, 0, old)
		}
	}
}

func TestSnapshotsAndClonesOutliveTheMapsThatMadeTheirCuts(t *testing.T) {
	play(t, func(l *lab) {
		version := func(n uint64) contents { return contents{"f": noise(n, 200_000)} }
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", version(1)["f"]), l.b.snapshot("/p", "v1")))
		forget := l.rememberMap()
		l.Must(errors.Join(l.a.write("/p/f", version(2)["f"]), l.b.snapshot("/p", "v2"), l.b.snapshot("/p", "deleted")))
		l.Must(errors.Join(l.a.write("/p/f", version(3)["f"]), l.b.clone("/p", "/clone", false), l.b.deleteSnapshot("/p", "deleted")))
		l.Must(l.a.write("/p/f", version(4)["f"]))
		l.a.Host.Kill()
		l.b.Host.Kill()
		time.Sleep(time.Second)
		forget()
		l.Must(errorOf(cluster.Recover(l.Context(), l.NewHost(), l.Seeds())))

		l.a, l.b = user{l.Start().WithUpkeep(), root}, user{l.Start().WithUpkeep(), root}
		l.Must(errors.Join(l.a.write("/p/f", version(5)["f"]), l.b.snapshot("/p", "v5"), l.a.write("/p/f", version(6)["f"])))
		time.Sleep(time.Minute)
		for dir, n := range map[string]uint64{"/p/.snapshot/v1": 1, "/p/.snapshot/v2": 2, "/clone": 3, "/p/.snapshot/v5": 5, "/p": 6} {
			l.expectContents(l.b, dir, version(n))
		}
		l.expectClean()
		for _, name := range []string{"v1", "v2", "v5"} {
			l.Must(l.b.deleteSnapshot("/p", name))
		}
		l.awaitNothingLeftOf("/clone")
	})
}
