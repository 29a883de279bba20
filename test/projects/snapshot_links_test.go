package projects

// Which snapshots hold a file with hard links.

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/project"
	"shoal/test/stack"
)

// A tangle is one file whose names come and go at random, in three trees that become projects and in one that does not.
type tangle struct {
	*lab
	random        *rand.Rand
	live, deleted []string
	steps         int
}

var tangledDirs = []string{"/p", "/p/d", "/q", "/q/d", "/r", "/r/d", "/out"}

func (g *tangle) newName() string {
	g.steps++
	return path.Join(tangledDirs[g.random.IntN(len(tangledDirs))], fmt.Sprint(g.steps))
}

// step tries one change. Many are refused, since they would cross a project's edge.
func (g *tangle) step() {
	i, name := g.random.IntN(len(g.live)), g.newName()
	switch choice := g.random.IntN(5); {
	case choice < 2:
		if g.b.link(g.live[i], name) == nil {
			g.live = append(g.live, name)
		}
	case choice == 2:
		if g.b.rename(g.live[i], name) == nil {
			g.live[i] = name
		}
	case choice == 3 && len(g.live) > 1:
		g.Must(g.b.remove(g.live[i]))
		g.deleted = append(g.deleted, g.live[i])
		g.live = slices.Delete(g.live, i, i+1)
	case len(g.deleted) > 0:
		name, g.deleted = g.deleted[0], g.deleted[1:]
		_ = g.b.restore(name)
		if _, err := g.b.find(name); err == nil {
			g.live = append(g.live, name)
		}
	}
}

// expectHeldBy makes one project's snapshot the only one, and overwrites the file.
func (g *tangle) expectHeldBy(top string) {
	g.Helper()
	want, err := g.b.readTree(top)
	g.Must(errors.Join(err, g.b.snapshot(top, "s"), g.b.write(g.live[0], noise(g.random.Uint64(), 5000))))
	g.trim()
	if got, err := g.b.readTree(top + "/.snapshot/s"); err != nil || !maps.Equal(got, want) {
		g.Fatalf("with the names %q, the snapshot of %s has %v (%v), want %v", g.live, top, got, err, want)
	}
	g.Must(g.b.deleteSnapshot(top, "s"))
}

// The names also change while each adoption is paused.
func TestASnapshotHoldsAFileWhereverItsOtherNamesAre(t *testing.T) {
	t.Parallel()
	pauses := stack.PausesAt(func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent })
	for seed, pause := range pauses {
		playWithoutUpkeep(t, func(l *lab) {
			g := &tangle{lab: l, random: rand.New(rand.NewPCG(uint64(seed), 0)), live: []string{"/out/f"}}
			l.Must(errors.Join(l.b.build("/", "p/ p/d/ q/ q/d/ r/ r/d/ out/"), l.b.write("/out/f", noise(0, 5000))))
			tangleUp := func() {
				for range 6 {
					g.step()
				}
			}
			tops := []string{"/p", "/q", "/r"}
			for i, top := range tops {
				tangleUp()
				adding := pause(l.a.Host, func() error { return l.a.addProject(top, withTrash) })
				tangleUp()
				l.Must(adding.Wake())
				for _, added := range tops[:i+1] {
					g.expectHeldBy(added)
				}
			}
		})
	}
}

// Files that were adopted by an early build do not say that they have names in other projects.
func TestASnapshotKeepsAFileWhoseLinksAnUpgradeHasCounted(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		old := noise(1, 5000)
		l.Must(errors.Join(l.b.build("/", "p/ q/"), l.b.write("/p/f", old), l.b.link("/p/f", "/q/f")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{})))
		l.forgetNamesOutside()
		l.Must(errors.Join(l.b.Migrate(l.Context()), l.b.snapshot("/q", "s"), l.b.write("/p/f", noise(2, 5000))))
		l.trim()
		l.expectContents(l.b, "/q/.snapshot/s", contents{"f": old})
	})
}
