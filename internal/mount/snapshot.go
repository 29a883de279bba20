package mount

import (
	"slices"
	"sync"
	"time"

	"shoal/internal/nfsclient"
)

// A snapshot never changes, so the kernel may keep its names, attributes, listings and pages for as long as it likes.
// Only the snapshot's own name can change its meaning. The mount keeps that for nfsclient.SnapshotNameLease, which
// a deletion waits out. It does not leave that to the kernel, which would count from when the reply reached it.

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

// settledAttr returns the attributes of a node at or below .snapshot, if there is no need to ask for them.
func (n *node) settledAttr() (_ nfsclient.Attr, isSettled bool) {
	if !n.isFrozen() && !n.handle.IsSnapshotList() {
		return nfsclient.Attr{}, false
	}
	attr, askedAt, _ := n.latest()
	return attr, n.isFrozen() || (time.Since(askedAt) < nfsclient.SnapshotNameLease && n.isOpenToAll())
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
	groups  []uint32
	found   nfsclient.Object
	askedAt time.Time
	// leaseEnd and leaps are as in a dirView.
	leaseEnd time.Duration
	leaps    uint64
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
	now, leaps := sinceBoot(), r.fs.pool.ClockLeaps()
	isLeased := now < last.leaseEnd && leaps == last.leaps
	if isLeased && slices.Equal(last.groups, cred.Groups) {
		return last.found, last.askedAt, nil
	}

	next := snapshotLookup{groups: cred.Groups, askedAt: time.Now(), leaseEnd: now + nfsclient.SnapshotNameLease, leaps: leaps}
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
