package nfs

import (
	"errors"

	"shoal/internal/fs"
	"shoal/internal/lock"
)

// A status is an nfsstat3. Those that MOUNT can meet have the same numbers there.
type status uint32

const (
	statusOK status = 0
	statusIO status = 5
)

// The failures that are the protocol's own.
var (
	errReadOnly    = errors.New("export is read-only")
	errCrossExport = errors.New("handles are of different exports")
	errBadHandle   = errors.New("handle was not issued by this cluster")
	errTooSmall    = errors.New("no entry fits the reply")
	errBadType     = errors.New("not a type of special file")
)

var statuses = []struct {
	err    error
	status status
	name   string
}{
	{fs.ErrNotFound, 2, "NOENT"},
	{fs.ErrNotOwner, 1, "PERM"},
	{fs.ErrDamaged, statusIO, "IO"},
	{fs.ErrAccess, 13, "ACCES"},
	{fs.ErrExists, 17, "EXIST"},
	{errCrossExport, 18, "XDEV"},
	{fs.ErrCrossProject, 18, "XDEV"},
	{fs.ErrNotDir, 20, "NOTDIR"},
	{fs.ErrIsDir, 21, "ISDIR"},
	{fs.ErrInvalid, 22, "INVAL"},
	{fs.ErrTooLarge, 27, "FBIG"},
	{fs.ErrNoSpace, 28, "NOSPC"},
	{errReadOnly, 30, "ROFS"},
	{fs.ErrReadOnly, 30, "ROFS"},
	{fs.ErrTooManyLinks, 31, "MLINK"},
	{fs.ErrNameTooLong, 63, "NAMETOOLONG"},
	{fs.ErrNotEmpty, 66, "NOTEMPTY"},
	{fs.ErrQuota, 69, "DQUOT"},
	{fs.ErrStale, 70, "STALE"},
	{errBadHandle, 10001, "BADHANDLE"},
	{fs.ErrChanged, 10002, "NOT_SYNC"},
	{fs.ErrMustCopy, 10004, "NOTSUPP"},
	{errTooSmall, 10005, "TOOSMALL"},
	{errBadType, 10007, "BADTYPE"},
	{fs.ErrTooOld, 10008, "JUKEBOX"},
	{errTooFast, 10008, "JUKEBOX"},
	// Only a native mount can meet these. Their numbers are those of NFS version 4.
	{lock.ErrLeaseEnded, 10011, "EXPIRED"},
	{lock.ErrTooMany, 10018, "RESOURCE"},
	{fs.ErrNoXattr, 10095, "NOXATTR"},
	{fs.ErrXattrsFull, 10096, "XATTR2BIG"},
}

// statusOf is where errors become statuses. An error that is not known leaves
// open whether the request took effect, and no status says that.
func statusOf(err error) (_ status, known bool) {
	for _, s := range statuses {
		if errors.Is(err, s.err) {
			return s.status, true
		}
	}
	return 0, false
}

func (s status) String() string {
	for _, known := range statuses {
		if known.status == s {
			return known.name
		}
	}
	return "OK"
}
