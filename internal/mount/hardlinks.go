package mount

import "shoal/internal/nfsclient"

// The kernel draws two conclusions of its own about a file that has several names:
//
//   - A rename between two of them has nothing to do. That is wrong if the first is cached, and another machine
//     has replaced it. So a file's name is cached only where nothing can be renamed.
//   - An unlink takes one off the count of links. If a reply has given it the new count already, it reaches none,
//     and refuses to link the file. So it is made to ignore that reply.

// mayCacheNameOf also keeps a file from being changed through a name that another machine has given to another.
func (fs *fileSystem) mayCacheNameOf(n *node) bool {
	return n.kind == nfsclient.Directory || fs.isReadOnly || n.isFrozen()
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
			fs.server.EntryNotify(at.parent, fs.ownDirectory+".absent")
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
