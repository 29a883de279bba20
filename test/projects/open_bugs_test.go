package projects

import (
	"errors"
	"testing"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestAFileThatIsNotCountedYetCannotGrowInAFullProject(t *testing.T) {
	openbug.OnRequest(t, "FS5", `a file has grown in a full project`)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", "p/ p/d/ p/d/old="))
		if !l.beginAdding(pause, project.Settings{Quota: 1}) {
			return
		}
		l.Must(l.b.write("/p/f", "full"))
		l.recount(l.b)
		l.Must(errorOf(l.b.Projects(l.Context())))
		if l.either(l.b.write("/p/d/old", "more"), fs.ErrQuota) {
			l.Error("a file has grown in a full project")
		}
	})
}

func TestAFileThatWasAdoptedBeforeTheUpgradeLeavesItsProjectWithItsLastNameThere(t *testing.T) {
	openbug.Certain(t, "ADMIN4", `/p is said to use {Bytes:3`)
	stack.Run(t, clustertest.Options{Enclosures: 3, Without: []cluster.Feature{cluster.NamesOutside}}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start(), root}}
		l.Must(errors.Join(l.b.build("/", "p/ p/f=123"), l.b.link("/p/f", "/f"), l.b.addProject("/p", project.Settings{})))
		l.Must(errorOf(l.b.Session.Apply(l.Context(), cluster.EnableFeatures())))
		l.Must(l.b.remove("/p/f"))
		l.learnUsage()
		l.expectUsage("/p", project.Usage{})
	})
}
