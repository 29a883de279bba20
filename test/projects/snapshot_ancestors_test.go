package projects

import (
	"errors"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Without its ancestors, the snapshot would be refused to those who were granted only /b.
func TestASnapshotKnowsItsAncestorsThoughOneIsRenamedMeanwhile(t *testing.T) {
	testtier.Long(t)
	t.Parallel()
	for _, pause := range stack.EveryPause() {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "b/ b/team/ b/team/runs/"), l.b.addProject("/b/team/runs/p", project.Settings{})))
			top := l.attr("/b/team/runs/p").Ino
			var made fs.Snapshot
			making := pause(l.a.Host, func() (err error) {
				made, err = l.a.CreateSnapshot(l.Context(), top, "s")
				return err
			})
			l.Must(errors.Join(l.b.rename("/b/team", "/b/renamed"), making.Wake()))
			if !made.Ancestors.Has(l.attr("/b").Ino) {
				l.Error("the snapshot does not know that it lay in /b")
			}
		})
	}
}
