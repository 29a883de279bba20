// Package fs is the namespace: names, inodes and extents, as files and as objects.
package fs

import (
	"context"
	"io"

	"shoal/internal/cluster"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// An FS is one session's access to the namespace. Every method checks the
// caller's permissions, and every change is durable when it returns.
type FS struct{}

// Open returns the namespace, and creates its root if it is new.
func Open(ctx context.Context, s *cluster.Session, db *txn.DB, data *stripe.Store) (*FS, error) {
	panic("pending")
}

func (f *FS) GetAttr(ctx context.Context, ino Ino) (Attr, error) { panic("pending") }

// GetAttrs reads many inodes at once. One that is gone has Ino 0.
func (f *FS) GetAttrs(ctx context.Context, inos []Ino) ([]Attr, error) { panic("pending") }
func (f *FS) SetAttr(ctx context.Context, c Caller, ino Ino, change Change) (Delta, error) {
	panic("pending")
}

// Lookup understands "." and "..". It returns dirAttr with ErrNotFound too.
func (f *FS) Lookup(ctx context.Context, c Caller, dir Ino, name string) (found, dirAttr Attr, err error) {
	panic("pending")
}
func (f *FS) Readlink(ctx context.Context, ino Ino) (string, Attr, error) { panic("pending") }

// Read fills as much of into as the file has. As in NFS, an owner may always read and write.
func (f *FS) Read(ctx context.Context, c Caller, ino Ino, offset int64, into []byte) (int, Attr, error) {
	panic("pending")
}

// Write does not keep data.
func (f *FS) Write(ctx context.Context, c Caller, ino Ino, offset int64, data []byte) (Delta, error) {
	panic("pending")
}

// Create makes an inode of any kind. The Delta is the directory's.
func (f *FS) Create(ctx context.Context, c Caller, dir Ino, name string, spec Spec) (Attr, Delta, error) {
	panic("pending")
}
func (f *FS) Link(ctx context.Context, c Caller, ino, dir Ino, name string) (Attr, Delta, error) {
	panic("pending")
}
func (f *FS) Remove(ctx context.Context, c Caller, dir Ino, name string) (Delta, error) {
	panic("pending")
}
func (f *FS) Rmdir(ctx context.Context, c Caller, dir Ino, name string) (Delta, error) {
	panic("pending")
}
func (f *FS) Rename(ctx context.Context, c Caller, fromDir Ino, fromName string, toDir Ino, toName string) (from, to Delta, err error) {
	panic("pending")
}

// A DirPage is part of a directory's listing.
type DirPage struct {
	Dir     Attr // read before the entries
	Parent  Ino
	Entries []DirEntry // without "." and ".."
	End     bool
}

// ReadDir lists up to limit entries after cookie. Cookies up to 2 mean the start.
func (f *FS) ReadDir(ctx context.Context, c Caller, dir Ino, cookie uint64, limit int) (DirPage, error) {
	panic("pending")
}
func (f *FS) Usage(ctx context.Context) (Usage, error) { panic("pending") }

// Objects. Buckets are made and listed with Create, Lookup and ReadDir on Root.

// Limits on what a protocol may attach to an object.
const (
	MaxTag  = 160
	MaxMeta = 16 << 10
)

// A Label is what a protocol attaches to an object or a part.
type Label struct {
	// Tag describes the content, and is dropped when the content is changed
	// through Write or SetAttr. Listings return it.
	Tag  []byte
	Meta []byte
}

// An Object is a regular file, or a directory that was put under a key ending in "/".
type Object struct {
	Attr
	Label
	// Parts counts the parts that it was completed from; 0 once changed.
	Parts int
}

// A Condition judges what a key holds, atomically with the change to it. It gets
// nil if the key holds nothing, and no Meta. It may be called many times.
type Condition func(current *Object) error

// RemoveBucket removes a bucket that holds no keys, and aborts its uploads.
func (f *FS) RemoveBucket(ctx context.Context, c Caller, bucket string) error { panic("pending") }

// Head describes an object. Like Get it needs permission to read it.
func (f *FS) Head(ctx context.Context, c Caller, bucket, key string) (Object, error) {
	panic("pending")
}

// A Body is a range of one version of an object. It outlives the object's
// replacement for a grace period, and then fails; it never mixes versions.
type Body struct{}

// Len is the length of the range.
func (b *Body) Len() int64 { panic("pending") }

// WriteTo streams the range, reading ahead.
func (b *Body) WriteTo(w io.Writer) (int64, error) { panic("pending") }

// Get opens the range that choose picks, which must lie within the object.
// choose may be called more than once, and the last call counts.
func (f *FS) Get(ctx context.Context, c Caller, bucket, key string, choose func(Object) (offset, length int64, err error)) (Object, *Body, error) {
	panic("pending")
}

// PartsOf lists the parts that o was completed from, in order.
func (f *FS) PartsOf(ctx context.Context, o Object) ([]Part, error) { panic("pending") }

// A Draft is durable content that has no name yet.
type Draft struct{}

// Stage stores all of r, reading on while earlier blocks are written. size is a
// hint, or -1. If r fails, nothing is kept and its error is returned, wrapped.
// Each block is shown to observe (if not nil) in order, on a goroutine of its
// own, so that hashing overlaps reading; all calls end before Stage returns.
func (f *FS) Stage(ctx context.Context, r io.Reader, size int64, observe func([]byte)) (*Draft, error) {
	panic("pending")
}

// Size is the draft's length.
func (d *Draft) Size() int64 { panic("pending") }

// Discard drops the draft, unless it has been put. It must always be called.
func (d *Draft) Discard() { panic("pending") }

// Put names a draft, atomically replacing what key held, and makes the
// directories that key implies. A key that ends in "/" takes an empty draft and
// marks a directory. It fails with ErrIsDir if key is a directory, and with
// ErrNotDir if a prefix of it is a file. cond may be nil.
func (f *FS) Put(ctx context.Context, c Caller, bucket, key string, d *Draft, label Label, cond Condition) (Object, error) {
	panic("pending")
}

// Delete removes a key, and the directories that only it implied. A missing
// key is no error, unless cond says so.
func (f *FS) Delete(ctx context.Context, c Caller, bucket, key string, cond Condition) error {
	panic("pending")
}

// A Query selects keys, in byte order.
type Query struct {
	Prefix, Delimiter string
	// After excludes keys and common prefixes up to itself.
	After string
	Limit int
}

// A Listed is a key and its object (without Meta), or a common prefix.
type Listed struct {
	Key    string
	Common bool
	Object Object
}

// List returns one page of keys, and whether there are more.
func (f *FS) List(ctx context.Context, c Caller, bucket string, q Query) (page []Listed, more bool, err error) {
	panic("pending")
}

// An Upload is a multipart upload in progress.
type Upload struct {
	ID      Ino
	Key     string
	UID     uint32
	Started Time
	Meta    []byte // not in listings
}

// A Part is one part of an upload.
type Part struct {
	Number   int
	Size     int64
	Tag      []byte
	Modified Time
}

func (f *FS) StartUpload(ctx context.Context, c Caller, bucket, key string, meta []byte) (Upload, error) {
	panic("pending")
}

// Upload finds an upload in progress. Only its owner, or root, may use it.
func (f *FS) Upload(ctx context.Context, c Caller, bucket, key string, id Ino) (Upload, error) {
	panic("pending")
}

// Uploads lists a bucket's uploads by key, then by age.
func (f *FS) Uploads(ctx context.Context, c Caller, bucket string) ([]Upload, error) {
	panic("pending")
}
func (f *FS) PutPart(ctx context.Context, c Caller, bucket, key string, id Ino, number int, d *Draft, tag []byte) (Part, error) {
	panic("pending")
}

// Parts lists an upload's parts by number.
func (f *FS) Parts(ctx context.Context, c Caller, bucket, key string, id Ino) ([]Part, error) {
	panic("pending")
}
func (f *FS) AbortUpload(ctx context.Context, c Caller, bucket, key string, id Ino) error {
	panic("pending")
}

// CompleteUpload puts the parts that choose picks, in its order, under the
// upload's key, without copying them. choose may be called more than once.
// Repeating a completion calls choose with the parts that were picked, and
// returns the object, for as long as that exists.
func (f *FS) CompleteUpload(ctx context.Context, c Caller, bucket, key string, id Ino, choose func(Upload, []Part) ([]Part, Label, error), cond Condition) (Object, error) {
	panic("pending")
}
