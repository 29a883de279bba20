package projects

import (
	"errors"
	"testing"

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

// The name outside is moved from a directory that the walk has yet to read to one that it has read.
func TestTheCountAfterAnUpgradeFindsANameThatIsMovedMeanwhile(t *testing.T) {
	openbug.OnRequest(t, "ADMIN4", `/p is said to use {Bytes:3`)
	for _, pause := range stack.EveryPause() {
		beforeUpgrade(t, func(l *lab) {
			l.Must(errors.Join(l.b.build("/", "p/ p/f=123 out/"), l.b.link("/p/f", "/out/f"), l.b.addProject("/p", project.Settings{})))
			l.enableFeatures()
			counting := pause(l.a.Host, func() error { return l.a.CountNamesOutside(l.Context()) })
			l.Must(errors.Join(l.b.rename("/out/f", "/f"), counting.Wake(), l.b.remove("/p/f")))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{})
		})
	}
}
