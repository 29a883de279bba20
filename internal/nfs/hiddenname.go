package nfs

import "shoal/internal/fs"

// Linux's client renames a file that is unlinked while open to .nfsXXXX. A program on another machine that has
// the file open must see no links, or it would take a lock on it for a lock on its old name. But a backup on that
// machine must see one, since Linux cannot open a file with none. So the hidden name leads to a handle of its own.

// noteFound comes before the reply is given the handle and the attributes that a name leads to.
func (r *request) noteFound(name string, a fs.Attr) {
	seemsUnlinked := a.HiddenBy != 0 && a.ShownLinks(r.caller.Machine) == 0
	if seemsUnlinked && fs.HiddenByLinuxAs(name) == a.Ino {
		r.byHiddenName = a.Ino
	}
}

func (r *request) handleKindFor(ino fs.Ino) handleKind {
	if ino == r.byHiddenName && r.realm.IsLive() {
		return hiddenNameHandle
	}
	return kindIn(r.realm)
}

func (r *request) shownLinks(a fs.Attr) uint32 {
	if !r.realm.IsLive() {
		return a.Links // Nobody has it open by a name that it has lost.
	}
	if a.Ino == r.byHiddenName {
		return a.ShownLinks(a.HiddenBy)
	}
	return a.ShownLinks(r.caller.Machine)
}
