package fs

import (
	"strings"

	"shoal/internal/cluster"
)

// HiddenPrefix starts the name under which a native mount keeps a file that has been
// unlinked while open. To programs that name has gone, so no client counts it as a link.
// One that gets a lock on the file can then tell that it has been removed meanwhile.
const HiddenPrefix = ".shoal-unlinked-"

func isHidden(name string) bool { return strings.HasPrefix(name, HiddenPrefix) }

// ShownLinks is the count of links that clients are told.
func (a Attr) ShownLinks() uint32 { return a.Links - min(a.HiddenLinks, a.Links) }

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
}
