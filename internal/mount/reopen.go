package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// An open is a lookup and then an OPEN, and the file may lose its name in between. The OPEN then
// fails with ErrStale, and the kernel starts again, but only once. So the file that the thread finds
// next counts as open from its lookup on, and a rename or an unlink on this mount keeps it.
//
// Doing so for every lookup would be simpler. But the kernel looks up whatever it removes.

// reopenLimit ends the wait for an OPEN that never comes, as when the caller lacks the right.
const reopenLimit = 10 * time.Second

// reopens are the opens that the kernel is starting again, by their threads.
type reopens struct {
	mu       sync.Mutex
	byThread map[uint32]*reopen
}

type reopen struct {
	found  *node // counts as open, unless it is nil
	expiry *time.Timer
}

func (fs *fileSystem) expectReopen(thread uint32) {
	all := &fs.reopens
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byThread[thread] == nil {
		all.byThread[thread] = &reopen{expiry: time.AfterFunc(reopenLimit, func() { fs.endReopen(thread) })}
	}
}

func (fs *fileSystem) isReopening(thread uint32) bool {
	fs.reopens.mu.Lock()
	defer fs.reopens.mu.Unlock()
	return fs.reopens.byThread[thread] != nil
}

// keepForReopen returns false if the file has gone already. It keeps nothing for a caller that is killed.
func (fs *fileSystem) keepForReopen(ctx context.Context, thread uint32, n *node) bool {
	if err := fs.noteOpened(ctx, n, false); err != nil {
		return !errors.Is(err, nfsclient.ErrStale)
	}
	unwanted := n
	fs.reopens.mu.Lock()
	if r := fs.reopens.byThread[thread]; r != nil {
		unwanted, r.found = r.found, n
	}
	fs.reopens.mu.Unlock()
	if unwanted != nil {
		fs.noteClosed(context.Background(), unwanted)
	}
	return true
}

func (fs *fileSystem) endReopen(thread uint32) {
	fs.reopens.mu.Lock()
	r := fs.reopens.byThread[thread]
	delete(fs.reopens.byThread, thread)
	fs.reopens.mu.Unlock()
	if r == nil {
		return
	}
	r.expiry.Stop()
	if r.found != nil {
		fs.noteClosed(context.Background(), r.found)
	}
}

func (fs *fileSystem) endAllReopens() {
	fs.reopens.mu.Lock()
	threads := slices.Collect(maps.Keys(fs.reopens.byThread))
	fs.reopens.mu.Unlock()
	for _, thread := range threads {
		fs.endReopen(thread)
	}
}
