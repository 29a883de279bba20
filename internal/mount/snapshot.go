package mount

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// A snapshot never changes, so the kernel may keep its names, attributes, listings and pages for as long as it likes.
// Only the snapshot's own name can change its meaning. The mount has a lease on that for nfsclient.SnapshotNameLease, which
// a deletion waits out: see clock.go. It does not leave that to the kernel, which would count from when the reply reached it.

// forEver is a timeout that no mount outlives.
const forEver = 100 * 365 * 24 * time.Hour

// isFrozen reports whether a node is in a snapshot.
func (n *node) isFrozen() bool { return n.handle.IsInSnapshot() }

// isOpenToAll reports whether nobody can be refused a look into a directory, as far as the mount knows.
// Otherwise the cluster may refuse root, whom the kernel lets through.
func (n *node) isOpenToAll() bool {
	const readAndSearch = 0o555
	attr, _, _ := n.latest()
	return attr.Mode&readAndSearch == readAndSearch
}

// attrOfSnapshotList returns the attributes of the request's .snapshot.
func (r *request) attrOfSnapshotList() (nfsclient.Attr, error) {
	list := r.node
	if r.fs.clock.left(instant(list.listLeaseStart.Load()), nfsclient.SnapshotNameLease) > 0 && list.isOpenToAll() {
		attr, _, _ := list.latest()
		return attr, nil
	}
	start := currentInstant()
	attr, err := r.fs.refresh(r.ctx, list)
	if err == nil {
		list.listLeaseStart.Store(int64(start))
	}
	return attr, err
}

// snapshotNames are the recent lookups of .snapshot, and of the names in it. The cluster judges those for each caller.
type snapshotNames struct {
	mu      sync.Mutex
	lookups map[snapshotName]snapshotLookup
}

// maxSnapshotNames bounds them.
const maxSnapshotNames = 1024

type snapshotName struct {
	dir      uint64
	name     string
	uid, gid uint32
}

type snapshotLookup struct {
	groups     []uint32
	found      nfsclient.Object
	askedAt    time.Time
	leaseStart instant
}

// leadsToSnapshot reports whether a name is one of those.
func (dir *node) leadsToSnapshot(name string) bool {
	return (name == ".snapshot" || dir.handle.IsSnapshotList()) && dir.isOpenToAll()
}

// lookupSnapshot is lookup for such a name.
func (r *request) lookupSnapshot(name string) (_ nfsclient.Object, askedAt time.Time, err error) {
	names, cred := &r.fs.snapshotNames, r.credential()
	key := snapshotName{r.node.ino, name, cred.UID, cred.GID}
	names.mu.Lock()
	last := names.lookups[key]
	names.mu.Unlock()
	isLeased := r.fs.clock.left(last.leaseStart, nfsclient.SnapshotNameLease) > 0
	if isLeased && slices.Equal(last.groups, cred.Groups) {
		return last.found, last.askedAt, nil
	}

	next := snapshotLookup{groups: cred.Groups, askedAt: time.Now(), leaseStart: currentInstant()}
	next.found, err = r.client(r.node.affinityOf(name)).Lookup(r.ctx, r.node.handle, name)
	if handle := next.found.Handle; err == nil && (handle.IsInSnapshot() || handle.IsSnapshotList()) {
		names.mu.Lock()
		defer names.mu.Unlock()
		if names.lookups == nil || len(names.lookups) == maxSnapshotNames {
			names.lookups = map[snapshotName]snapshotLookup{}
		}
		names.lookups[key] = next
	}
	return next.found, next.askedAt, err
}
