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

func TestAFileWithNamesInTwoProjectsPassesToTheSecond(t *testing.T) {
	openbug.Certain(t, "ADMIN4", `/q is said to use {Bytes:0`)
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ p/f=123 q/"), l.b.link("/p/f", "/q/f")))
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.addProject("/q", project.Settings{}), l.b.remove("/p/f")))
		l.learnUsage()
		l.expectUsage("/q", project.Usage{Bytes: 3, Files: 1})
	})
}
