package projects

import (
	"errors"
	"testing"

	"shoal/internal/fs"
	"shoal/test/openbug"
)

func TestASubdirectoryThatHeldOnlyAnOpenFileIsRestoredWithItsTree(t *testing.T) {
	openbug.Certain(t, "DOCK6", `no such file or directory`)
	const log, logs, run = fs.HiddenPrefix + "1", fs.HiddenPrefix + "2", fs.HiddenPrefix + "3"
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "run/ run/w=1 run/logs/ run/logs/log=3")))
		l.Must(errors.Join(l.b.remove("/p/run/w"), l.b.rename("/p/run/logs/log", "/p/run/logs/"+log)))
		l.Must(errors.Join(l.b.rename("/p/run/logs", "/p/run/"+logs), l.b.rename("/p/run", "/p/"+run)))
		l.Must(l.b.restore("/p/run"))
		l.Must(l.b.write("/p/run/logs/new", "4"))
	})
}
