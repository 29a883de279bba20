package projects

import (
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
