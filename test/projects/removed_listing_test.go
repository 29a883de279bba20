package projects

import (
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/test/stack"
)

// The remover's link is slow, so that its time for marking the tree runs out.
func TestNoDirectoryOfALargeRemovedTreeListsInPart(t *testing.T) {
	playWithoutUpkeep(t, func(l *lab) {
		const files = 200
		l.Must(l.b.build("/", "top/"))
		deepest := l.dig("/top", "d", 300)
		for i := range files {
			l.Must(errorOf2(l.b.Create(l.Context(), root, deepest, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})))
		}
		l.b.Host.Delay(20*time.Millisecond, 0)
		l.Must(l.b.removeTree("/top"))
		l.b.Host.Delay(0, 0)

		finished := make(chan error, 1)
		go func() { finished <- l.b.finishRemovals() }()
		for len(finished) == 0 {
			if page, err := l.a.ReadDir(l.Context(), root, deepest, 0, 2*files); err == nil && len(page.Entries) < files {
				l.Errorf("a listing has %d of the %d files", len(page.Entries), files)
				break
			}
			time.Sleep(time.Millisecond)
		}
		l.Must(<-finished)
	})
}

// The listing is paused at each of its reads, while the tree is removed and its files are deleted.
func TestAListingThatIsUnderWayShowsNoPartOfARemovedTree(t *testing.T) {
	for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return !op.Urgent }) {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
				l := &lab{w, user{w.Start(), root}, user{w.Start(), root}}
				l.Must(l.b.build("/", "top/ top/d/ top/d/f=1 top/d/g=2"))
				dir := l.attr("/top/d").Ino
				l.Must(l.b.Scatter(l.Context(), func(key []byte) bool { return len(key) > schema.InodeKeySize }))
				var page fs.DirPage
				listing := pause(l.a.Host, func() (err error) {
					page, err = l.a.ReadDir(l.Context(), root, dir, 0, 10)
					return err
				})
				l.Must(l.b.removeTree("/top"))
				l.Must(l.b.finishRemovals())
				if l.either(listing.Wake(), fs.ErrStale) && len(page.Entries) != 2 {
					l.Errorf("the listing has %v", page.Entries)
				}
			})
		})
	}
}
