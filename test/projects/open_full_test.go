package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestAHardLinkThatIsRemovedWhileMetadataIsFullComesBack(t *testing.T) {
	openbug.OnRequest(t, "FS14", `the restore has succeeded without the link`)
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start().WithUpkeep(), root}}
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/", "filler/ p/step/ p/step/weights=1 p/best/")))
		l.Must(l.b.link("/p/step/weights", "/p/best/weights"))
		for i := 0; l.either(l.b.write(fmt.Sprint("/filler/", i), fmt.Sprintf("%400d", i)), fs.ErrNoSpace); i++ {
		}
		l.Must(errors.Join(l.b.remove("/p/step/weights"), l.b.rmdir("/p/step")))

		l.Must(errors.Join(l.b.removeTree("/filler"), l.b.finishRemovals()))
		l.Within(10*time.Minute, func() error { return l.b.write("/room", "") })
		l.Must(l.b.restore("/p/step"))
		if _, err := l.b.find("/p/step/weights"); err != nil {
			l.Error("the restore has succeeded without the link:", err)
		}
	})
}
