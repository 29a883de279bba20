package mount

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"shoal/internal/mount/walk"
	"shoal/internal/nfsclient"
)

// The last name of a path is looked up beside the call for its directories' views, so a walk takes one round trip.
//
// The lookup may then be served first, while its directory is not yet where the views will find it. A rename moves a
// directory's ctime. So the answer counts only if each directory has the ctime with which it was last seen in that place.
//
// It would be simpler to put both into one procedure. But the front-end would have to read one after the other,
// and a crowd of threads could not share their views.

// An earlyLookup is a LOOKUP that has been sent ahead of the kernel's.
type earlyLookup struct {
	at      place
	askedAt time.Time
	// before has the views that the directories on the way had then, apart from the first.
	before map[*node]*dirView
	// found and err may be read once done is closed.
	done  chan struct{}
	found nfsclient.Object
	err   error
}

// earlyLookupLimit ends one that the kernel has not come for.
const earlyLookupLimit = 10 * time.Second

// lookUpEarly is given the request's directory, and those that are likely to follow it.
func (r *request) lookUpEarly(dirs []*node) {
	fs, dir, purpose := r.fs, dirs[len(dirs)-1], r.walk.Call.Purpose
	isWanted := purpose == walk.Inspect || (purpose == walk.Create && dir.hasTakenNames.Load())
	// A second try has no third, so its file must have as little time as can be to go before it is opened.
	if !isWanted || r.walk.Early != nil || fs.trails.mayBeSecondTry(r.caller.Pid) {
		return
	}
	early := &earlyLookup{before: map[*node]*dirView{}, done: make(chan struct{})}
	for _, passed := range dirs[1:] {
		v := passed.view.Load()
		if v == nil || v.isChanging {
			return
		}
		early.before[passed] = v
	}
	fs.mu.Lock()
	id, name, isLikely := r.walk.LastName(r.walk.Ahead(fs.subdirectoryLocked), fs.nameOfLocked)
	isLikely = isLikely && fs.subdirectoryLocked(id, name) == 0 && fs.nodeLocked(id) == dir
	fs.mu.Unlock()
	if !isLikely || dir.leadsToSnapshot(name) || name == fs.ownDirectory {
		return
	}

	client := r.client(dir.affinityOf(name))
	ctx, cancel := context.WithCancelCause(context.Background())
	limit := time.AfterFunc(earlyLookupLimit, func() { cancel(nfsclient.ErrUnwanted) })
	early.at, early.askedAt = place{id, name}, time.Now()
	r.walk.Early = early
	go func() {
		defer close(early.done)
		defer cancel(nil)
		defer limit.Stop()
		early.found, early.err = client.Lookup(ctx, dir.handle, name)
	}()
}

// nameOfLocked returns the name by which paths reach a directory. That of the root is a guess.
func (fs *fileSystem) nameOfLocked(dir walk.ID) string {
	if a := fs.aliases[dir]; a != nil {
		return a.at.name
	}
	return filepath.Base(fs.dir)
}

// earlyLookupOf returns nil unless the walk has an answer for a name in the request's directory, which is as good as a new one.
func (r *request) earlyLookupOf(name string) *earlyLookup {
	early, _ := r.walk.Early.(*earlyLookup)
	if early == nil || early.at != (place{r.nodeID, name}) || early.askedAt.Before(r.walk.Since) {
		return nil
	}
	select {
	case <-early.done:
	case <-r.ctx.Done():
		return nil
	}
	for passed, before := range early.before {
		now := passed.viewSince(r.walk.Since)
		if now == nil || now.Attr.Ctime != before.Attr.Ctime || now.Parent != before.Parent || now.Name != before.Name {
			return nil
		}
	}
	// The kernel takes the answer for newer than whatever this mount has done before its own request.
	if r.node.changedNameSince(early.askedAt) {
		return nil
	}
	if errors.Is(early.err, nfsclient.ErrNoEnt) {
		return early
	}
	if early.err != nil || early.found.Attr.Type == nfsclient.Directory {
		return nil
	}
	if n := r.fs.retainIfKnown(early.found.Attr.FileID); n != nil {
		defer r.fs.forget(n, 1)
		if attr, _, _ := n.latest(); early.found.Attr.Ctime.Before(attr.Ctime) {
			return nil
		}
	}
	return early
}
