package projects

import (
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
)

// A client overwrites a file through its handle, after the removal of its tree has been acked.
// The chunk is not in the inode's leaf, so the ctime moves only after the bytes have changed.
func TestAnOverwriteThatIsAckedIsNotDeletedWithItsTree(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.addProject("/p", project.Settings{}))
		l.Must(l.b.build("/p", "tree/ tree/file=old"))
		l.Must(l.b.Scatter(l.Context(), func([]byte) bool { return true }))
		ino := l.attr("/p/tree/file").Ino
		l.Must(l.b.removeTree("/p/tree"))

		writer := l.a.caller()
		writer.OpID = 1000
		writing := pause(l.a.Host, func() error { return errorOf(l.a.Write(l.Context(), writer, ino, 0, []byte("new"))) })
		l.Must(l.b.finishRemovals())
		if isAcked := l.either(writing.Wake(), fs.ErrStale); isAcked {
			l.expect("/p/tree", "file=new")
		}
	})
}
