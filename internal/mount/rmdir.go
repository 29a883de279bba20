package mount

import (
	"bytes"
	"context"
	"errors"

	"shoal/internal/nfsclient"
)

// A directory that holds only this mount's hidden names looks empty here, and so rmdir must
// succeed. It gets a hidden name itself, and goes with the last of them. Moving its files out
// instead would open them to users whom the directory's mode had kept away.

func (r *request) rmdir(name string) error {
	client := r.client(r.node.affinityOf(name))
	_, err := client.Rmdir(r.ctx, r.node.handle, name)
	if !errors.Is(err, nfsclient.ErrNotEmpty) {
		return err
	}
	dir, err := client.Lookup(r.ctx, r.node.handle, name)
	if err != nil {
		return err
	}
	// The kernel has locked the directory, so this mount hides nothing more in it meanwhile.
	ours := r.fs.hiddenNamesIn(dir.Handle)
	if len(ours) == 0 { // The last may have gone since the first try.
		_, err = client.Rmdir(r.ctx, r.node.handle, name)
		return err
	}
	if !r.holdsOnly(client, r.node, name, dir.Handle, ours) {
		return nfsclient.ErrNotEmpty
	}

	hidden := &hiddenFile{dir: r.node.handle, name: newHiddenName(), cred: client.Cred}
	if _, _, err := client.Rename(r.ctx, r.node.handle, name, hidden.dir, string(hidden.name)); err != nil && !isInDoubt(err) {
		return err
	}
	return r.finish(func(r *request) error { return r.adoptHiddenDir(client, name, dir.Handle, hidden, ours) })
}

// adoptHiddenDir follows the rename that hides dir. If the caller was killed, that may not have taken effect.
func (r *request) adoptHiddenDir(client nfsclient.Client, name string, dir nfsclient.Handle, hidden *hiddenFile, ours map[hiddenName]bool) error {
	// Another client may have made a file in it, or replaced it, just before the rename.
	if !r.holdsOnly(client, r.node, string(hidden.name), dir, ours) {
		_, _, err := client.Rename(r.ctx, hidden.dir, string(hidden.name), r.node.handle, name)
		if err != nil && !errors.Is(err, nfsclient.ErrNoEnt) {
			r.fs.logger.Warn("a directory that is not empty is left under another name", "name", name, "now", hidden.name, "error", err)
		}
		return nfsclient.ErrNotEmpty
	}
	r.fs.setHiddenDir(dir, hidden)
	r.fs.removeHiddenDirs(r.ctx, dir) // Its last file may have been closed meanwhile.
	return nil
}

// vacate lets a rename replace a directory that holds only this mount's hidden files. Hiding the directory would leave its
// name absent for a moment. So they are moved to a new hidden one beside it, which only the caller may enter.
// It reports whether the rename is worth another try.
func (r *request) vacate(client nfsclient.Client, parent *node, name string) bool {
	dir, err := client.Lookup(r.ctx, parent.handle, name)
	if err != nil {
		return false
	}
	ours := r.fs.hiddenNamesIn(dir.Handle)
	if len(ours) == 0 {
		return true // The last may have gone since the first try.
	}
	if !r.holdsOnly(client, parent, name, dir.Handle, ours) {
		return false
	}
	return r.finish(func(r *request) error { return r.shelter(client, parent, ours) }) == nil
}

// shelter moves hidden files to a new hidden directory in parent.
func (r *request) shelter(client nfsclient.Client, parent *node, ours map[hiddenName]bool) error {
	hidden := &hiddenFile{dir: parent.handle, name: newHiddenName(), cred: client.Cred}
	shelter, err := client.Mkdir(r.ctx, hidden.dir, string(hidden.name), withMode(0o700))
	if err != nil {
		return err
	}
	for name := range ours {
		r.moveHidden(client, &hiddenFile{dir: shelter.Handle, name: name, cred: client.Cred})
	}
	r.fs.setHiddenDir(shelter.Handle, hidden)
	r.fs.removeHiddenDirs(r.ctx, shelter.Handle) // It may have got none, or they may have been closed meanwhile.
	return nil
}

// moveHidden does nothing if the name is a directory's, or the caller may not move it.
func (r *request) moveHidden(client nfsclient.Client, to *hiddenFile) {
	r.fs.mu.Lock()
	n := r.fs.unlinked[to.name]
	r.fs.mu.Unlock()
	if n == nil {
		return
	}
	n.lockNaming()
	defer n.naming.Release(1)
	if n.hidden == nil || n.hidden.name != to.name {
		return // It has been closed.
	}
	if _, _, err := client.Rename(r.ctx, n.hidden.dir, string(to.name), to.dir, string(to.name)); err == nil {
		to.isCounted = n.hidden.isCounted
		r.fs.setHidden(n, to)
	}
}

// holdsOnly reports whether a name leads to dir, and that has no entries but the given ones.
func (r *request) holdsOnly(client nfsclient.Client, parent *node, name string, dir nfsclient.Handle, ours map[hiddenName]bool) bool {
	found, err := client.Lookup(r.ctx, parent.handle, name)
	if err != nil || !bytes.Equal(found.Handle, dir) {
		return false
	}
	for cursor := (nfsclient.Cursor{}); ; {
		page, err := client.ReadDirPlus(r.ctx, dir, cursor, listingSize)
		if err != nil {
			return false
		}
		for _, e := range page.Entries {
			if e.Name != "." && e.Name != ".." && !ours[hiddenName(e.Name)] {
				return false
			}
			cursor.Cookie = e.Cookie
		}
		if page.EOF {
			return true
		}
	}
}

func (fs *fileSystem) hiddenNamesIn(dir nfsclient.Handle) map[hiddenName]bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	names := map[hiddenName]bool{}
	for name, n := range fs.unlinked {
		if bytes.Equal(n.hidden.dir, dir) {
			names[name] = true
		}
	}
	for _, hidden := range fs.unlinkedDirs {
		if bytes.Equal(hidden.dir, dir) {
			names[hidden.name] = true
		}
	}
	return names
}

func (fs *fileSystem) setHiddenDir(dir nfsclient.Handle, hidden *hiddenFile) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if hidden == nil {
		delete(fs.unlinkedDirs, string(dir))
	} else {
		fs.unlinkedDirs[string(dir)] = hidden
	}
}

func (fs *fileSystem) hiddenDir(dir nfsclient.Handle) *hiddenFile {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.unlinkedDirs[string(dir)]
}

// removeHiddenDirs removes dir if it is hidden and holds no hidden name any more, and then
// likewise the directory that it was in.
func (fs *fileSystem) removeHiddenDirs(ctx context.Context, dir nfsclient.Handle) {
	for hidden := fs.hiddenDir(dir); hidden != nil && len(fs.hiddenNamesIn(dir)) == 0; hidden = fs.hiddenDir(dir) {
		cred := hidden.cred
		cred.Lease = nfsclient.Lease{} // It may have outlived the lock under which it was removed.
		if err := hidden.remove(ctx, fs.pool.Client(cred, fs.root.affinity).Rmdir); err != nil {
			fs.logger.Warn("a removed directory is left behind", "name", hidden.name, "error", err)
		}
		fs.setHiddenDir(dir, nil)
		dir = hidden.dir
	}
}
