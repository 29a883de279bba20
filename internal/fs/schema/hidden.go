package schema

import (
	"strconv"
	"strings"
)

// HiddenPrefix starts the name under which an early native mount kept a file that was unlinked while open, or a
// directory that held one. Such names may have been left behind, and do not count as links. A new one is an ordinary name.
const HiddenPrefix = ".shoal-unlinked-"

func IsHidden(name string) bool { return strings.HasPrefix(name, HiddenPrefix) }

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

// A Machine is a hash of a client's host name. 0 is none.
type Machine uint32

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

func (n *Inode) IsHiddenByLinuxAs(name string) bool { return HiddenByLinuxAs(name) == n.Ino }

// LoseName allows for a name with HiddenPrefix that was never counted.
func (n *Inode) LoseName(name string) {
	if IsHidden(name) && n.HiddenLinks > 0 {
		n.HiddenLinks--
	}
	if n.IsHiddenByLinuxAs(name) {
		n.HiddenBy = 0
	}
}

// formerNamePrefix starts the name in the inode of a hidden directory, and the name that it had
// follows. To programs that is what was removed, so it is what the trash must show.
const formerNamePrefix = HiddenPrefix + "/"

// OwnName is a directory's name, or if it is hidden, the one that it had.
func (n *Inode) OwnName() string { return strings.TrimPrefix(string(n.Name), formerNamePrefix) }

func (n *Inode) HasFormerName() bool {
	return n.Kind == Directory && strings.HasPrefix(string(n.Name), formerNamePrefix)
}
