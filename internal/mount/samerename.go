package mount

import (
	"errors"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/nfsclient"
)

// In a rename the kernel looks up the old name, and then the new. If both lead to one file, it reports success
// without a call to the mount. So it does if another machine has made the same rename between those lookups,
// and two workers would then both have claimed one task.
//
// So if a rename finds the file of its old name under the new one, and the old has gone, the file is lent
// another id: see ids.go. The kernel then asks for the rename, and the cluster gives the true answer.
//
// Only a rename looks up two names with no check of a directory between them. But the mount sees those checks
// only while the kernel may keep no directory's attributes. Otherwise two calls would pass for one rename.

// maxLookupPairs bounds the threads whose lookups are remembered.
const maxLookupPairs = 4096

// A sighting is the inode that a name led to.
type sighting struct {
	dir  *node
	name string
	ino  uint64
}

// lookupPairs has the last two names that each thread has found since it checked a directory.
type lookupPairs struct {
	mu       sync.Mutex
	byThread map[uint32]lookupPair
}

type lookupPair struct{ earlier, later sighting }

// add returns the sighting of the name before, or the zero one. The kernel may look up each name twice.
func (all *lookupPairs) add(thread uint32, s sighting) sighting {
	all.mu.Lock()
	defer all.mu.Unlock()
	pair, isKnown := all.byThread[thread]
	if all.byThread == nil || (!isKnown && len(all.byThread) == maxLookupPairs) {
		all.byThread = map[uint32]lookupPair{}
	}
	if pair.later.dir != s.dir || pair.later.name != s.name {
		pair.earlier = pair.later
	}
	pair.later = s
	all.byThread[thread] = pair
	return pair.earlier
}

func (all *lookupPairs) forget(thread uint32) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.byThread, thread)
}

// exposeLostRename finishes the entry of a lookup that has found n.
func (r *request) exposeLostRename(name string, n *node, out *fuse.EntryOut) {
	fs, thread := r.fs, r.caller.Pid
	// Threads that this process cannot see all have the number 0.
	if thread == 0 || fs.dirCache > 0 {
		return
	}
	old := fs.lookupPairs.add(thread, sighting{r.node, name, n.ino})
	isLentAlready := out.NodeId != n.id()
	if old.ino != n.ino || isLentAlready {
		return
	}
	found, err := r.client(old.dir.affinityOf(old.name)).Lookup(r.ctx, old.dir.handle, old.name)
	isGone := errors.Is(err, nfsclient.ErrNoEnt) || errors.Is(err, nfsclient.ErrStale)
	isReplaced := err == nil && found.Attr.FileID != n.ino
	if !isGone && !isReplaced {
		return // They are two links to one file.
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	out.NodeId = fs.addSpareID(n)
	out.SetEntryTimeout(0)
}
