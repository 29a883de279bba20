package projects

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// The client has a handle below the top, so it looks nothing up that the removal has claimed.
func TestAHeldRemovalHidesNothingThatWasMadeThroughAHandle(t *testing.T) {
	openbug.OnRequest(t, "FS8", `the acked file gives`)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		inside := l.attr("/p/ckpt/d").Ino
		removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
		time.Sleep(time.Second)
		_, _, err := l.b.Create(l.Context(), l.b.caller(), inside, "new", fs.Spec{Kind: fs.Regular})
		saved := l.either(err, fs.ErrStale)
		l.either(removing.Wake(), fs.ErrTooOld)
		if _, err := l.b.find("/p/ckpt/d/new"); saved && err != nil {
			l.Errorf("after the front-end has woken, the acked file gives: %v", err)
		}
	})
}
