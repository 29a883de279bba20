package mount

import (
	"encoding/binary"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

// The kernel draws two conclusions of its own about a file that has several names:
//
//   - A rename between two of them has nothing to do. That is wrong if the first is cached, and another machine
//     has replaced it. So no name of a file stays cached once the kernel has a second.
//     Where one may still be, each lookup of another checks it: see moved.go.
//   - An unlink takes one off the count of links. If a reply has given it the new count already, it reaches none,
//     and refuses to link the file. So it is made to ignore that reply.

// mayCacheNameOf is for a name that has just been added to a node's entries. It ends the caching of the others.
func (fs *fileSystem) mayCacheNameOf(n *node, at place) bool {
	if n.kind == nfsclient.Directory || fs.isReadOnly || n.isFrozen() {
		return true
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if len(n.entries) == 1 && n.entries[0].at == at {
		n.entries[0].isCached = true
		return true
	}
	for _, e := range n.entries {
		if e.isCached && fs.expiresEntries {
			go fs.uncache(e) // The kernel needs the lock of its directory, which the caller may hold.
		}
	}
	return false
}

func (fs *fileSystem) uncache(e *entry) {
	expireEntry(e.at)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	e.isCached = e.isRenewal // The kernel takes in a renewal under no lock, and so perhaps after the notice.
}

// expireEntry has the kernel look a name up at its next use. Unlike a drop, that leaves the paths
// of open descriptors as they are. go-fuse has the notice's format, but no call that sends it.
func expireEntry(at place) {
	notice := struct {
		fuse.OutHeader
		fuse.NotifyInvalEntryOut
	}{
		fuse.OutHeader{Status: -fuse.NOTIFY_INVAL_ENTRY},
		fuse.NotifyInvalEntryOut{Parent: at.parent, NameLen: uint32(len(at.name)), Flags: fuse.EXPIRE_ONLY},
	}
	notice.Length = uint32(binary.Size(notice) + len(at.name) + 1)
	header, _ := binary.Append(nil, binary.NativeEndian, notice)
	connections, _ := fuseDescriptors()
	for _, connection := range connections {
		_, _ = unix.Write(connection, slices.Concat(header, []byte(at.name), []byte{0})) // The kernel may have dropped it.
	}
}

// beginLosingName is for a call that may remove the name at a place. end must be called once the cluster has answered.
func (fs *fileSystem) beginLosingName(at place) (end func()) {
	n := fs.nodeAt(at)
	if n == nil || n.kind == nfsclient.Directory {
		return func() {}
	}
	if attr, _, _ := n.latest(); attr.Links <= 1 {
		return func() {}
	}
	n.namesBeingLost.Add(1)
	return func() {
		go func() {
			// This name does not exist. The notice only waits for the directory's lock, which the call holds until it has counted.
			fs.server.EntryNotify(at.parent, fs.ownPrefix)
			n.namesBeingLost.Add(-1)
		}()
	}
}

// withholdsLinkCount comes before each reply with a file's attributes. It reports whether it has made the kernel ignore that reply,
// as it does any that it asked for before a notice. A stat still returns what the reply says.
func (fs *fileSystem) withholdsLinkCount(n *node, attr nfsclient.Attr) bool {
	if n.namesBeingLost.Load() == 0 || attr.Links != 1 {
		return false
	}
	if n.kind == nfsclient.Regular && rightsOf(attr) != n.inKernel().rights {
		n.mayHaveOldRights.Store(true)
	}
	fs.dropAttributes(n)
	return true
}
