package nfsclient

import (
	"fmt"
	"time"
)

// Handle is an opaque file handle.
type Handle []byte

// Verifier is a server's or client's opaque eight-byte token.
type Verifier uint64

// Status is a refusal by the server (nfsstat3, mountstat3). Procedures return
// it as their error, so compare with errors.Is.
type Status uint32

// The statuses of RFC 1813.
const (
	ErrPerm        Status = 1
	ErrNoEnt       Status = 2
	ErrIO          Status = 5
	ErrNXIO        Status = 6
	ErrAccess      Status = 13
	ErrExist       Status = 17
	ErrXDev        Status = 18
	ErrNoDev       Status = 19
	ErrNotDir      Status = 20
	ErrIsDir       Status = 21
	ErrInval       Status = 22
	ErrFBig        Status = 27
	ErrNoSpc       Status = 28
	ErrROFS        Status = 30
	ErrMLink       Status = 31
	ErrNameTooLong Status = 63
	ErrNotEmpty    Status = 66
	ErrDQuot       Status = 69
	ErrStale       Status = 70
	ErrRemote      Status = 71
	ErrBadHandle   Status = 10001
	ErrNotSync     Status = 10002
	ErrBadCookie   Status = 10003
	ErrNotSupp     Status = 10004
	ErrTooSmall    Status = 10005
	ErrServerFault Status = 10006
	ErrBadType     Status = 10007
	ErrJukebox     Status = 10008
	ErrExpired     Status = 10011 // see Cred.Lease
	ErrResource    Status = 10018 // there are too many locks
	ErrNoXattr     Status = 10095
	ErrXattrsFull  Status = 10096
)

var statusNames = map[Status]string{
	ErrPerm: "PERM", ErrNoEnt: "NOENT", ErrIO: "IO", ErrNXIO: "NXIO", ErrAccess: "ACCES",
	ErrExist: "EXIST", ErrXDev: "XDEV", ErrNoDev: "NODEV", ErrNotDir: "NOTDIR", ErrIsDir: "ISDIR",
	ErrInval: "INVAL", ErrFBig: "FBIG", ErrNoSpc: "NOSPC", ErrROFS: "ROFS", ErrMLink: "MLINK",
	ErrNameTooLong: "NAMETOOLONG", ErrNotEmpty: "NOTEMPTY", ErrDQuot: "DQUOT", ErrStale: "STALE",
	ErrRemote: "REMOTE", ErrBadHandle: "BADHANDLE", ErrNotSync: "NOT_SYNC", ErrBadCookie: "BAD_COOKIE",
	ErrNotSupp: "NOTSUPP", ErrTooSmall: "TOOSMALL", ErrServerFault: "SERVERFAULT",
	ErrBadType: "BADTYPE", ErrJukebox: "JUKEBOX", ErrExpired: "EXPIRED", ErrResource: "RESOURCE",
	ErrNoXattr: "NOXATTR", ErrXattrsFull: "XATTR2BIG",
}

func (s Status) Error() string {
	if name, ok := statusNames[s]; ok {
		return "NFS3ERR_" + name
	}
	return fmt.Sprintf("NFS status %d", uint32(s))
}

// RPCError is a call that the server turned away before running it.
type RPCError struct {
	Denied bool   // wrong RPC version or bad credentials
	Code   uint32 // reject_stat if Denied, otherwise accept_stat
}

func (e RPCError) Error() string {
	if e.Denied {
		return fmt.Sprintf("RPC denied (reject_stat %d)", e.Code)
	}
	return fmt.Sprintf("RPC not run (accept_stat %d)", e.Code)
}

// FileType is ftype3.
type FileType uint32

// The file types.
const (
	Regular FileType = iota + 1
	Directory
	BlockDevice
	CharDevice
	Symlink
	Socket
	FIFO
)

// Time is nfstime3.
type Time struct{ Sec, Nsec uint32 }

// Time converts t.
func (t Time) Time() time.Time { return time.Unix(int64(t.Sec), int64(t.Nsec)) }

// Attr is fattr3. Where a reply may omit attributes, a zero Type says that it did.
type Attr struct {
	Type                  FileType
	Mode, Links, UID, GID uint32
	Size, Used            uint64
	Major, Minor          uint32
	FSID, FileID          uint64
	Atime, Mtime, Ctime   Time
	// MapLeases counts those of a regular file, if the Cred has a Mount. RecalledLeases are among them.
	MapLeases, RecalledLeases uint32
}

// SetAttr is sattr3. Nil fields stay as they are.
type SetAttr struct {
	Mode, UID, GID     *uint32
	Size               *uint64
	Atime, Mtime       *Time
	AtimeNow, MtimeNow bool // use the server's clock
}

// Change is wcc_data: an object before and after a procedure.
type Change struct {
	HasBefore                bool
	SizeBefore               uint64
	MtimeBefore, CtimeBefore Time
	After                    Attr
}

// MayBeRepeated reports whether a Write may have been answered from the receipt of an earlier copy.
// After is then of the present, and may include the changes of others.
func (c Change) MayBeRepeated() bool { return !c.HasBefore || c.CtimeBefore == c.After.Ctime }

// Object is the answer to a lookup or a create.
type Object struct {
	Handle Handle
	Attr   Attr
	Dir    Change // a lookup fills only After
}

// Stability is stable_how.
type Stability uint32

// The levels of stability, weakest first.
const (
	Unstable Stability = iota
	DataSync
	FileSync
)

// ReadResult is the answer to a READ.
type ReadResult struct {
	Count int
	EOF   bool
	Attr  Attr
}

// WriteResult is the answer to a WRITE.
type WriteResult struct {
	Count     int
	Committed Stability
	Verifier  Verifier
	File      Change
}

// Cursor is a place in a directory. The zero Cursor is its start.
type Cursor struct {
	Cookie   uint64
	Verifier Verifier
}

// Entry is a directory entry. Only READDIRPLUS fills Attr and Handle.
type Entry struct {
	FileID uint64
	Name   string
	Cookie uint64
	Attr   Attr
	Handle Handle
}

// Page is one reply's worth of a directory.
type Page struct {
	Entries []Entry
	Next    Cursor
	EOF     bool
	Dir     Attr
}

// FSStat is the answer to FSSTAT.
type FSStat struct {
	TotalBytes, FreeBytes, AvailableBytes uint64
	TotalFiles, FreeFiles, AvailableFiles uint64
	InvariantSeconds                      uint32
}

// FSInfo is the answer to FSINFO.
type FSInfo struct {
	ReadMax, ReadPreferred, ReadMultiple    uint32
	WriteMax, WritePreferred, WriteMultiple uint32
	DirPreferred                            uint32
	MaxFileSize                             uint64
	TimeDelta                               Time
	Properties                              uint32
}

// PathConf is the answer to PATHCONF.
type PathConf struct {
	LinkMax, NameMax                                          uint32
	NoTrunc, ChownRestricted, CaseInsensitive, CasePreserving bool
}

// The bits of ACCESS.
const (
	AccessRead uint32 = 1 << iota
	AccessLookup
	AccessModify
	AccessExtend
	AccessDelete
	AccessExecute
)
