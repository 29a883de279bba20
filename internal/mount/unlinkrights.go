package mount

import (
	"time"

	"shoal/internal/nfsclient"
)

// The kernel checks a directory's rights once more between steps 2 and 3 of an unlink: see unlink.go. It goes by the
// last reply that it has taken, whichever thread's that was. Had the rights just been narrowed, the unlink would fail with its name gone.
//
// Invariant: the kernel keeps a directory's old rights until those unlinks have been told. No more take step 2 meanwhile.
//
// A check that is known to hold no lock waits a moment for that. The kernel is made to ignore any other reply, and the cluster judges the call.

// endangeredBy returns the ends of the removals that a directory's attributes could fail, and the attributes that they count on.
func (all *removals) endangeredBy(attr nfsclient.Attr) (ends []chan struct{}, old nfsclient.Attr) {
	if attr.Type != nfsclient.Directory {
		return nil, old
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for thread, u := range all.byThread {
		if u.ended != nil && narrows(u.dirAttr, attr) && !hasGone(thread) {
			ends, old = append(ends, u.ended), u.dirAttr
		}
	}
	return ends, old
}

func narrows(old, next nfsclient.Attr) bool {
	const sticky = 0o1000
	return old.UID != next.UID || old.GID != next.GID || old.Mode&^next.Mode&0o333 != 0 || next.Mode&^old.Mode&sticky != 0
}

// awaitEndangeredRemovals is for a check of the request's directory.
func (r *request) awaitEndangeredRemovals(attr nfsclient.Attr) {
	if !r.walk.HoldsNoLock() {
		return
	}
	ends, _ := r.node.removals.endangeredBy(attr)
	deadline := time.Now().Add(dropLimit)
	for _, ended := range ends {
		awaitClose(r.ctx, ended, deadline)
	}
}

// withholdRights comes before each reply with a node's attributes.
func (fs *fileSystem) withholdRights(n *node, attr nfsclient.Attr) {
	if ends, _ := n.removals.endangeredBy(attr); len(ends) > 0 {
		fs.dropAttributes(n)
	}
}

// withRightsOfRemovals is for the reply to a change of attributes, which the kernel never ignores, and shows to nobody.
func (n *node) withRightsOfRemovals(attr nfsclient.Attr) nfsclient.Attr {
	if ends, old := n.removals.endangeredBy(attr); len(ends) > 0 {
		attr.Mode, attr.UID, attr.GID = old.Mode, old.UID, old.GID
	}
	return attr
}
