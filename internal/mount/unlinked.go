package mount

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// The cluster does not know which files are open, and frees one with its last name.
// So a file that is open here gets a hidden name in place of that, until it is closed.
// This mount does not list or count the hidden name. Other clients see it.
// A directory that holds only such names is hidden in turn: see rmdir.go.

const hiddenPrefix = ".shoal-unlinked-"

// A hiddenName is unique in the cluster.
type hiddenName string

func newHiddenName() hiddenName {
	return hiddenName(fmt.Sprintf("%s%016x", hiddenPrefix, rand.Uint64()))
}

// A hiddenFile says where an unlinked file or directory is kept, and who may remove it.
type hiddenFile struct {
	dir  nfsclient.Handle
	name hiddenName
	cred nfsclient.Cred
	// isCounted says that the cluster may count the name as a link, as one without the feature hidden-links does.
	isCounted bool
}

// A victim is the file that a name leads to, when that name is about to go.
type victim struct {
	node       *node // nil if it cannot be open here
	isLastName bool
}

func (v victim) needsHiding() bool { return v.node != nil && v.isLastName && v.node.opens.Load() > 0 }

// findVictim keeps the file from being opened or closed until done is called.
func (r *request) findVictim(dir *node, name string) (_ victim, done func()) {
	client := r.client(dir.affinityOf(name))
	found, err := client.Lookup(r.ctx, dir.handle, name)
	if err == nil && r.fs.awaitReleases(r.ctx, found.Attr.FileID) {
		found, err = client.Lookup(r.ctx, dir.handle, name)
	}
	if err != nil || found.Attr.Type != nfsclient.Regular {
		return victim{}, func() {} // The call that follows meets the same error.
	}
	n := r.fs.retainIfKnown(found.Attr.FileID)
	if n == nil {
		return victim{}, func() {}
	}
	n.lockNaming()
	return victim{node: n, isLastName: found.Attr.Links == 1}, func() {
		n.naming.Release(1)
		r.fs.forget(n, 1)
	}
}

// beginRelease is for a last close that needs nothing more of the kernel. One that awaits write-backs
// must not be waited for: they need the file's inode lock, which the kernel holds for an unlink.
func (n *node) beginRelease() (end func()) {
	ended := make(chan struct{})
	n.mu.Lock()
	defer n.mu.Unlock()
	n.releases = append(n.releases, ended)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.releases = slices.DeleteFunc(n.releases, func(other chan struct{}) bool { return other == ended })
		close(ended)
	}
}

// awaitReleases waits if only last closes keep a file open, and reports whether it has. close(2) returns before they
// have given up their locks. An unlink that overtook them would hide the file, and the trash would not know its name.
func (fs *fileSystem) awaitReleases(ctx context.Context, ino uint64) bool {
	n := fs.retainIfKnown(ino)
	if n == nil {
		return false
	}
	defer fs.forget(n, 1)
	n.mu.Lock()
	releases := slices.Clone(n.releases)
	n.mu.Unlock()
	if len(releases) == 0 || int(n.opens.Load()) > len(releases) {
		return false
	}
	for _, ended := range releases {
		select {
		case <-ended:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// noteRemoved makes an open that has looked up the name already look it up again.
func (v victim) noteRemoved() {
	if v.node != nil && v.isLastName && v.node.hidden == nil {
		v.node.markGone()
	}
}

func (r *request) unlink(name string) error {
	v, done := r.findVictim(r.node, name)
	defer done()
	client := r.client(r.node.affinityOf(name))
	if v.needsHiding() {
		hidden := &hiddenFile{dir: r.node.handle, name: newHiddenName(), cred: client.Cred}
		hidden.isCounted = !r.fs.omitsHiddenLinks.Load()
		_, _, err := client.Rename(r.ctx, r.node.handle, name, hidden.dir, string(hidden.name))
		if err == nil && hidden.isCounted {
			if attr, err := client.GetAttr(r.ctx, v.node.handle); err == nil && attr.Links == 0 {
				r.fs.noteNotCounted(hidden)
			}
		}
		if isInDoubt(err) {
			hidden.isCounted = false // The name may not exist. The last close tries to remove it anyway.
		}
		if err == nil || isInDoubt(err) {
			r.hide(v.node, hidden)
		}
		// A cluster that is too full for a rename must still let files be deleted.
		if !errors.Is(err, nfsclient.ErrNoSpc) && !errors.Is(err, nfsclient.ErrDQuot) {
			return err
		}
	}
	_, err := client.Remove(r.ctx, r.node.handle, name)
	if err == nil {
		v.noteRemoved()
	}
	return err
}

// rename keeps the file that it replaces by a link, since moving that aside would
// leave the name absent for a moment. If there is no room for the link, the rename fails.
// Any other refusal is from an older front-end, or the rename will meet it too.
func (r *request) rename(name string, newDir *node, newName string) error {
	v, done := r.findVictim(newDir, newName)
	defer done()
	client := r.client(r.node.affinityOf(name))
	var hidden *hiddenFile
	if v.needsHiding() {
		hidden = &hiddenFile{dir: newDir.handle, name: newHiddenName(), cred: client.Cred}
		hidden.isCounted = !r.fs.omitsHiddenLinks.Load()
		linked, err := client.LinkBeside(r.ctx, v.node.handle, hidden.dir, string(hidden.name), newName)
		if err == nil && linked.Attr.Links == 1 {
			r.fs.noteNotCounted(hidden)
		}
		if errors.Is(err, nfsclient.ErrNoSpc) || errors.Is(err, nfsclient.ErrDQuot) {
			return err
		}
		if isInDoubt(err) {
			r.removeHidden(v.node, hidden)
			return err
		}
		if err != nil {
			hidden = nil
		}
	}
	_, _, err := client.Rename(r.ctx, r.node.handle, name, newDir.handle, newName)
	switch {
	case hidden != nil && (err == nil || isInDoubt(err)): // In doubt too, the link may be the file's last name.
		r.hide(v.node, hidden)
	case err == nil:
		v.noteRemoved()
	case hidden != nil:
		r.removeHidden(v.node, hidden)
	}
	return err
}

// noteNotCounted is for a name that is not yet its file's n.hidden. A feature is never turned off again.
func (fs *fileSystem) noteNotCounted(hidden *hiddenFile) {
	hidden.isCounted = false
	fs.omitsHiddenLinks.Store(true)
}

// hide needs n.naming. The file has a hidden name already, if another machine gave it a new name just as it got that.
func (r *request) hide(n *node, hidden *hiddenFile) {
	earlier := n.hidden
	if earlier != nil {
		r.removeHidden(n, earlier)
	}
	r.fs.setHidden(n, hidden)
	if earlier != nil {
		r.finish(func(r *request) error {
			r.fs.removeHiddenDirs(r.ctx, earlier.dir)
			return nil
		})
	}
}

// setHidden needs n.naming. It changes n.hidden under the file system's lock too,
// so that either lock is enough to read it.
func (fs *fileSystem) setHidden(n *node, hidden *hiddenFile) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if n.hidden != nil {
		delete(fs.unlinked, n.hidden.name)
	}
	n.hidden = hidden
	if hidden != nil {
		fs.unlinked[hidden.name] = n
	}
}

func (fs *fileSystem) hasCountedHiddenName(n *node) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return n.hidden != nil && n.hidden.isCounted
}

// hidesName reports whether a name is one of this mount's hidden ones.
func (fs *fileSystem) hidesName(name string) bool {
	if !strings.HasPrefix(name, hiddenPrefix) {
		return false
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, dir := range fs.unlinkedDirs {
		if dir.name == hiddenName(name) {
			return true
		}
	}
	return fs.unlinked[hiddenName(name)] != nil
}

// omitsName is hidesName for a name that the cluster has listed. The mount may have removed and forgotten it since.
// Only the cluster can then tell it from another machine's, and a listing may leave out any name that has gone.
func (r *request) omitsName(cred *nfsclient.Cred, name string) bool {
	if !strings.HasPrefix(name, hiddenPrefix) {
		return false
	}
	if r.fs.hidesName(name) {
		return true
	}
	_, err := r.fs.pool.Client(*cred, r.node.affinity).Lookup(r.ctx, r.node.handle, name)
	return errors.Is(err, nfsclient.ErrNoEnt) || errors.Is(err, nfsclient.ErrStale)
}

// removeHidden goes on even if the caller is killed.
func (r *request) removeHidden(n *node, hidden *hiddenFile) {
	r.finish(func(r *request) error {
		r.fs.removeHidden(r.ctx, n, hidden)
		return nil
	})
}

func (fs *fileSystem) removeHidden(ctx context.Context, n *node, hidden *hiddenFile) {
	cred := hidden.cred
	cred.Lease = nfsclient.Lease{} // The file may have outlived the lock under which it was unlinked.
	if err := hidden.remove(ctx, fs.pool.Client(cred, n.affinity).Remove); err != nil {
		fs.logger.Warn("an unlinked file is left behind", "name", hidden.name, "error", err)
	}
}

// maxHiddenRemovals bounds the calls that try to remove one hidden name, each of which outlasts an outage.
const maxHiddenRemovals = 3

// remove calls again if an outage has left the outcome unknown. That is safe, since no other file ever gets this name.
func (h *hiddenFile) remove(ctx context.Context, call func(context.Context, nfsclient.Handle, string) (nfsclient.Change, error)) (err error) {
	for range maxHiddenRemovals {
		if _, err = call(ctx, h.dir, string(h.name)); !errors.Is(err, pool.ErrOutcomeUnknown) {
			break
		}
	}
	if errors.Is(err, nfsclient.ErrNoEnt) || errors.Is(err, nfsclient.ErrStale) {
		return nil
	}
	return err
}
