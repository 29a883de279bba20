package schema

import "time"

// FileTerm is how long a file stays busy after a write has changed its inode. See ../data_busyfile.go.
const FileTerm = Time(400 * time.Millisecond)

// termEndingTime is ample for the ending of a term, unless the file is huge.
const termEndingTime = Time(time.Second)

// IsBusyFile reports whether writes may be changing a file's chunks without its inode.
// That does not stop by itself when BusyUntil has passed.
func (n *Inode) IsBusyFile() bool { return n.Kind == Regular && n.BusyUntil != 0 }

// IsTermOverdue reports whether the session that should end a busy file's term seems to have gone.
func (n *Inode) IsTermOverdue(now Time) bool {
	return n.IsBusyFile() && now > n.BusyUntil+termEndingTime
}

// BusyCtime is the ctime that a busy file shows. It differs at every instant, even by a clock that is behind the last writer's.
func BusyCtime(stored, now Time) Time {
	if now <= stored {
		return stored + 1 + now%Time(time.Millisecond)
	}
	return now
}

func (n *Inode) busyFileAttr(now Time) Attr {
	a := n.Attr
	a.Ctime = BusyCtime(n.Ctime, now)
	a.Mtime = n.busyMtime(a.Ctime)
	a.Holes = 0 // Any of them may have been filled.
	return a
}

// MtimeMayHaveStopped reports whether any session's clock may be past the last mtime that a term shows.
func MtimeMayHaveStopped(termEnds, now Time) bool { return now > termEnds+termEndingTime/2 }

// busyMtime stops once the term is overdue, so that a lost session does not make an idle file look new.
func (n *Inode) busyMtime(ctime Time) Time {
	return max(n.Mtime, min(ctime, n.BusyUntil+termEndingTime))
}

// EndTerm makes a busy file's inode tell of all its extents again. They hold so many bytes, and the last is from lastWrite.
func (n *Inode) EndTerm(now, lastWrite Time, bytes int64) {
	n.Holes = min(n.Holes, max(n.Size-n.BaseSize-bytes, 0))
	lastSaved := max(n.LastSaved(), lastWrite)
	n.Changed(max(now, lastWrite))
	n.Mtime = max(n.busyMtime(n.Ctime), lastWrite)
	n.SavedAt = lastSaved
	n.BusyUntil, n.Contender = 0, 0
}
