package mount

import (
	"time"

	"shoal/internal/nfsclient"
)

// The kernel answers ".." by itself, with the parent under which it last found a directory. Only a lookup of the new
// path moves that entry. But just before it follows "..", the kernel asks for the directory's attributes. So then:
//
//  1. The mount checks that the directory is still in that parent.
//  2. If not, it has the kernel move the entry, and the request waits for that. See follow.go.
//  3. The move may need a lock that the caller holds, as in a rename. So all requests together wait for
//     only dropLimit. After that they are answered, and their threads are watched.
//  4. If such a thread turns next to the old parent, it may have come by "..", and gets ESTALE. The kernel gives
//     up its locks and starts the call again, so this time the thread can wait for as long as it takes.
//
// To let each request wait by itself would hold up every rename that is queued for those locks.

// failedFollowLife is how long a directory is left where it is, after an attempt to move it has failed.
const failedFollowLife = time.Second

// A detour says that ".." may be about to lead a thread to a wrong parent.
type detour struct {
	parent *node
	follow *follow // or nil
	// isRefused says that the thread has had ESTALE for that.
	isRefused bool
}

// refuseWrongParent takes step 4. It must come first in each request for a directory that can follow "..".
func (r *request) refuseWrongParent() error {
	d := r.fs.trails.swapDetour(r.caller.Pid, nil)
	switch {
	case d == nil:
	case d.isRefused && d.follow != nil && r.fs.seesRenames():
		awaitClose(r.ctx, d.follow.ended, d.follow.began.Add(ownLookupLimit))
	case !d.isRefused && d.parent == r.node:
		r.fs.trails.swapDetour(r.caller.Pid, &detour{follow: d.follow, isRefused: true})
		return nfsclient.ErrStale
	}
	return nil
}

// isMisplacedLocked reports whether the cluster has the directory elsewhere. A view that may be older than the alias's place tells nothing.
func (a *alias) isMisplacedLocked(v *dirView) bool {
	if v.Parent == 0 || a.renaming.isUnderWay || !v.askedAt.After(a.placedAt) {
		return false
	}
	hasOtherName := v.Name != "" && a.at.name != "" && v.Name != a.at.name
	return v.Parent != a.parent.ino || hasOtherName
}

// checkPlace takes steps 1 to 3 for the request's directory. It reports whether ".." is now right.
// A new name is followed too, for the sake of getcwd.
func (r *request) checkPlace(v *dirView) bool {
	fs := r.fs
	fs.mu.Lock()
	a := fs.aliases[r.nodeID]
	isMisplaced := a != nil && a.isMisplacedLocked(v)
	hasJustFailed := a != nil && time.Since(a.failedAt) < failedFollowLife
	fs.mu.Unlock()
	if !isMisplaced {
		return true
	}
	if _, isFollowing := fs.followers.Load(r.caller.Pid); isFollowing {
		return false
	}
	d := new(detour)
	if !hasJustFailed {
		d.follow = r.startFollowing(a)
		awaitClose(r.ctx, d.follow.ended, d.follow.began.Add(dropLimit))
	}
	fs.mu.Lock()
	d.parent = a.parent
	fs.mu.Unlock()
	if d.parent.ino == v.Parent { // It may have been moved again since that attempt began.
		return true
	}
	if fs.dirCache > 0 {
		fs.dropAttributes(d.parent)
	}
	fs.trails.swapDetour(r.caller.Pid, d)
	return false
}
