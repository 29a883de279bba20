package fs

import (
	"context"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/cluster"
	"shoal/internal/txn"
)

// HiddenPrefix starts the name under which a native mount keeps a file that has been
// unlinked while open. To programs that name has gone, so no client counts it as a link.
// One that gets a lock on the file can then tell that it has been removed meanwhile.
const HiddenPrefix = ".shoal-unlinked-"

func isHidden(name string) bool { return strings.HasPrefix(name, HiddenPrefix) }

// ShownLinks is the count of links that a machine is told.
func (a Attr) ShownLinks(to Machine) uint32 {
	if a.IsLingering {
		return 0
	}
	hidden := a.HiddenLinks
	if a.HiddenBy != 0 && a.HiddenBy != to {
		hidden++
	}
	return a.Links - min(hidden, a.Links)
}

// Linux's NFS client hides such a file too, under a name of its own. It gives ESTALE to an fstat of a file
// with no links, which would break every temporary file. So that name is left out only for other machines.

// A Machine is a hash of a client's host name. 0 is none.
type Machine uint32

// MachineOf returns the Machine of a host name.
func MachineOf(name []byte) Machine { return Machine(xxhash.Sum64(name) | 1) }

// HiddenByLinuxAs returns the file to which Linux would give a name, or 0. It is made
// of ".nfs", the file's number, and a counter. A copy of such a file has another number.
func HiddenByLinuxAs(name string) Ino {
	const prefix, numberDigits, counterDigits = ".nfs", 16, 8
	if len(name) != len(prefix)+numberDigits+counterDigits || !strings.HasPrefix(name, prefix) {
		return 0
	}
	number, _ := strconv.ParseUint(name[len(prefix):][:numberDigits], 16, 64)
	return Ino(number)
}

func (n *inode) isHiddenByLinuxAs(name string) bool { return HiddenByLinuxAs(name) == n.Ino }

// noteIfHiddenByLinux is for a rename. Only one such name is left out, and none once any has gone.
func (f *FS) noteIfHiddenByLinux(c Caller, n *inode, name string) {
	if n.HiddenBy == 0 && n.isHiddenByLinuxAs(name) && f.session.Map().Has(cluster.LinuxHiddenLinks) {
		n.HiddenBy = c.Machine
	}
}

func (f *FS) gainName(n *inode, name string) {
	if n.Kind == Regular && isHidden(name) && f.session.Map().Has(cluster.HiddenLinks) {
		n.HiddenLinks++
	}
}

// loseName allows for a hidden name that was made before those were counted.
func (n *inode) loseName(name string) {
	if isHidden(name) && n.HiddenLinks > 0 {
		n.HiddenLinks--
	}
	if n.isHiddenByLinuxAs(name) {
		n.HiddenBy = 0
	}
}

// isHiddenDir reports whether a mount has removed a directory, and keeps it for its open files.
func (n *inode) isHiddenDir() bool { return n.Kind == Directory && isHidden(string(n.name)) }

// formerNamePrefix starts the name in the inode of a hidden directory, and the name that it had
// follows. To programs that is what was removed, so it is what the trash must show.
const formerNamePrefix = HiddenPrefix + "/"

// renameDir gives a directory's inode the name of its new entry.
func (n *inode) renameDir(name string, staysInParent bool) {
	former := n.ownName()
	if isHidden(name) && staysInParent && !isHidden(former) {
		name = formerNamePrefix + former
	}
	n.name = []byte(name)
}

// ownName is a directory's name, or if it is hidden, the one that it had.
func (n *inode) ownName() string { return strings.TrimPrefix(string(n.name), formerNamePrefix) }

func (n *inode) hasFormerName() bool {
	return n.Kind == Directory && strings.HasPrefix(string(n.name), formerNamePrefix)
}

// hiddenAround returns the hidden directories at a path, below it or above it, that an atlas has come across,
// and those within them.
// To programs they have been removed, so a restore chooses among them as if they were in the trash already.
func (f *FS) hiddenAround(ctx context.Context, paths *atlas, path string) (items []TrashItem, _ error) {
	for i := 0; i < len(paths.hidden); i++ { // The list grows.
		dir := paths.hidden[i]
		was, err := paths.pathIn(ctx, dir.parent, []byte(dir.ownName()))
		if err != nil {
			return nil, err
		}
		if !overlap(was, path) {
			continue
		}
		item := TrashItem{Path: was, Ino: dir.Ino, Kind: Directory, UID: dir.UID, parent: dir.parent}
		item.hiddenName, item.Deleted, err = f.findEntry(ctx, &dir)
		if err == nil {
			items = append(items, item)
			err = f.placeHiddenIn(ctx, paths, &dir)
		}
		if ignoring(err, ErrStale) != nil { // Its parent may have been lost.
			return nil, err
		}
	}
	return items, nil
}

// placeHiddenIn shows an atlas the hidden directories in dir. Nothing in the trash leads to one that held only open files.
func (f *FS) placeHiddenIn(ctx context.Context, paths *atlas, dir *inode) error {
	var inner []Ino
	err := f.scanEntries(ctx, f.db.View(ctx), dir, 0, func(key, value []byte) bool {
		if e := decodeEntry(value); e.ino != 0 && e.kind == Directory && isHidden(keyName(key)) {
			inner = append(inner, e.ino)
		}
		return true
	})
	if err != nil {
		return translate(err)
	}
	for _, ino := range inner {
		if _, err := paths.placeOf(ctx, ino); err != nil {
			return err
		}
	}
	return nil
}

// findEntry returns the name of a directory's entry, and when that was written.
// It fails with ErrChanged if there is none any more.
func (f *FS) findEntry(ctx context.Context, dir *inode) (name string, written Time, _ error) {
	view := f.db.View(ctx)
	parent, err := viewInode(view, dir.parent)
	if err != nil {
		return "", 0, err
	}
	err = f.scanEntries(ctx, view, &parent, 0, func(key, value []byte) bool {
		if e := decodeEntry(value); e.ino == dir.Ino {
			name, written = keyName(key), e.written
		}
		return name == ""
	})
	if err == nil && name == "" {
		err = ErrChanged
	}
	return name, written, translate(err)
}

// isGoneFor reports whether a client that wants a new name in a directory must get ErrStale,
// as it would if the directory had really been removed. It has come by a cached handle, and
// must look its path up again, or its file would be saved where nobody finds it. Hidden names
// are let in, so that a copy of the tree can be made.
func (n *inode) isGoneFor(name string) bool { return n.isHiddenDir() && !isHidden(name) }

// fenceHiddenDir follows a rename to a hidden name. Those who change a busy directory only
// read its inode, so one of them could still add a name after the mount's last listing.
func (f *FS) fenceHiddenDir(ctx context.Context, parent Ino, name string) error {
	ctx = txn.WithoutRequest(ctx)
	var moved link
	err := f.run(ctx, func(tx *txn.Tx) error {
		moved = f.resolve(tx, parent, name, f.now())
		return nil
	})
	if err != nil || moved.kind != Directory {
		return err
	}
	dir, err := f.readInode(ctx, moved.ino)
	if err != nil {
		return ignoring(err, ErrStale)
	}
	return translate(f.fenceEntries(ctx, &dir, func(_, _ []byte) bool { return true }))
}

// HasHiddenNameHandles reports whether every front-end accepts the handle to which such a name leads other machines.
func (f *FS) HasHiddenNameHandles() bool { return f.session.Map().Has(cluster.HiddenNameHandles) }
