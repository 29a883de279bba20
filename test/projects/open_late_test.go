package projects

import (
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
	"shoal/test/stack"
)

// The client has a handle of a file, which leads to nothing that the removal has claimed or flagged.
func TestAHeldRemovalHidesNothingThatWasWrittenThroughAHandle(t *testing.T) {
	openbug.OnRequest(t, "FS8", `the acked file gives`)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", checkpoint))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		file := l.attr("/p/ckpt/d/b").Ino
		removing := pause(l.a.Host, func() error { return l.a.rename("/p/ckpt", "/p/.trash/ckpt") })
		time.Sleep(time.Second)
		_, err := l.b.Write(l.Context(), l.b.caller(), file, 0, []byte("new"))
		saved := l.either(err, fs.ErrStale)
		l.either(removing.Wake(), fs.ErrTooOld)
		if _, err := l.b.find("/p/ckpt/d/b"); saved && err != nil {
			l.Errorf("after the front-end has woken, the acked file gives: %v", err)
		}
	})
}
