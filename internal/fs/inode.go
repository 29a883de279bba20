package fs

import (
	"bytes"
	"context"
	"fmt"

	"shoal/internal/codec"
	"shoal/internal/txn"
)

// An inode is stored as varints, with times relative to Ctime. The groups in
// brackets are present only if a flag says so.
//
//	| seal, kind | flags | mode | links | uid | gid | size | ctime | mtime | atime |
//	[ parent | name ] [ holes ] [ device ] [ verifier ] [ tag | blob size | blob ]
//	[ layout | burst | busy until | dying | marked at | lease ] [ cuts ] [ upload | parts | base size ]
//	[ names lost ] [ touches ] [ project ] [ drop box ] [ removed at ] [ stands for ] [ hidden links ]
//	[ saved at ] [ hidden by ] [ names outside ] [ kept names ] [ lingers from | removed by ]
type inode struct {
	Attr
	flags flags
	seal  sealState

	// parent is a directory's parent, or what a new inode was made for. Until
	// an inode is known to have been named, name says where to look. A directory
	// always has both, and so does an inode in the trash.
	parent Ino
	name   []byte

	// namesLost counts the times that one of its names was moved or removed. See resolve, and readMeta.
	namesLost uint64
	// savedAt, if not 0, is an earlier Ctime, since which only the file's names have changed. See lastSaved.
	savedAt Time
	// namesOutside counts names that are not known to be in its project. See outside.go.
	namesOutside uint32

	verifier uint64
	tag      []byte
	// The blob is a link's target, or an object's Meta.
	blobSize int
	blob     []byte // if it is short enough

	// See directory.go.
	layout    layout
	burst     uint64
	busyUntil Time
	dying     uint64
	// markedAt is the stamp of the last request that put or deleted the directory as a key. See also onceDueBefore.
	markedAt Time
	lease    pathLease

	// cuts counts the times that a file's size has been set, or an upload has changed.
	// Directories keep other numbers here: see projectsBegun and closedBy.
	cuts uint64

	// touches are the ids of a few requests that only set times to the present. See touch.
	touches []uint64

	// An object that was completed from an upload reads, where it has no
	// extents of its own, from the first baseSize bytes of its parts.
	upload   Ino
	parts    int
	baseSize int64

	// dropBox is set in the top directory of a project. See removetree.go.
	dropBox Ino
	// removedAt is when an inode that is trashed or detached lost its name.
	removedAt Time
	// standsFor, if not 0, is a file that has lost one of several names. This inode keeps that name in the trash.
	standsFor Ino
	// keptNames counts the inodes that stand for this file. It is never deleted while it has any. See keptnames.go.
	keptNames uint32

	// lingersFrom is when a lingering file was last held, or else when its grace starts. See linger.go.
	lingersFrom Time
	// removedBy is the mount that took its last name, or 0.
	removedBy MountID
}

type flags uint64

const (
	// The first flags are worked out by encode.
	hasParent flags = 1 << iota
	hasLabel
	hasVerifier
	hasCuts
	hasBase
	hasDevice
	hasLostNames
	hasTouches

	unclaimed   // it may be an orphan: see Sweep
	cutting     // extents beyond Size are being removed
	implied     // a directory that exists only to hold keys
	marked      // a directory that is itself a key
	uncounted   // a directory whose Links is no longer kept
	mtimePinned // a busy directory whose Mtime has been set since, or a file whose Mtime was set after its last write began
	isUpload
	isPart
	completed // an upload whose parent is the object made from it
	pinning   // a busy directory whose Mtime is about to be set: see mayPinMtime

	inProject  // worked out by encode
	hasDropBox // likewise
	isDropBox
	adopting        // a directory below which some inodes may not have its project yet
	trashed         // deleted, but kept: see trash.go
	detached        // the top of a removed tree: see removetree.go
	removedWithTree // trashed as a part of such a tree
	isShared        // holds Attr.Shared
	hasHoles        // worked out by encode
	wasShut         // a directory that is in a removed tree, or has been: see shut.go
	isKeptName      // worked out by encode
	wasAboveTrash   // a directory outside projects, below which a project may have been removed: see keeperOf
	wasMarked       // a directory whose key has been deleted, and that keeps its label for a restore
	isLostAndFound  // a directory for a project's leftovers, which hides no keys from a listing
	wasTreeTop      // the top of a removed tree, in the trash or put back
	hasHiddenLinks  // worked out by encode
	hasSavedAt      // likewise
	keyInTrash      // a directory whose deleted key is an item of the trash: see trashedkey.go
	keepsFirstOwner // an implied directory that is known not to have been given away: see mayHaveBeenGivenAway
	hasHiddenBy     // worked out by encode
	hasNamesOutside // likewise
	hasLeftProject  // a file that has lost its last name in a project, which a restore may give back
	mayBeRemoved    // a directory whose tree a request has set out to remove, or its drop box: see forewarn.go
	hasForeignNames // a file that has had names in several projects at once: see foreign.go
	hasKeptNames    // worked out by encode
	isCounted       // a name in the trash that its file's keptNames counts
	nameless        // a trashed file that is no item itself, and goes with the last of its keptNames
	lingering       // a file without a name, which native mounts may still have open: see linger.go
	held            // one that a mount has lately said it has open
	heldByRemover   // and that was the mount which removed it

	// removed inodes have no name, and clients are told that they no longer exist. But see canReach.
	removed    = restorable | lingering
	restorable = trashed | detached
)

func (n *inode) is(f flags) bool { return n.flags&f != 0 }

func (n *inode) setFlag(f flags, on bool) {
	if n.flags &^= f; on {
		n.flags |= f
	}
}

func (n *inode) encode() []byte {
	n.setFlag(hasParent, n.parent != 0)
	n.setFlag(hasLabel, len(n.tag) > 0 || n.blobSize > 0)
	n.setFlag(hasVerifier, n.verifier != 0)
	n.setFlag(hasCuts, n.cuts != 0)
	n.setFlag(hasTouches, len(n.touches) > 0)
	n.setFlag(hasBase, n.upload != 0)
	n.setFlag(hasDevice, n.Device != 0)
	n.setFlag(isShared, n.Shared)
	n.setFlag(hasHoles, n.Holes != 0)
	n.setFlag(hasLostNames, n.namesLost != 0)
	n.setFlag(inProject, n.Project != 0)
	n.setFlag(hasDropBox, n.dropBox != 0)
	n.setFlag(isKeptName, n.standsFor != 0)
	n.setFlag(hasHiddenLinks, n.HiddenLinks != 0)
	n.setFlag(hasSavedAt, n.savedAt != 0)
	n.setFlag(hasHiddenBy, n.HiddenBy != 0)
	n.setFlag(hasNamesOutside, n.namesOutside != 0)
	n.setFlag(hasKeptNames, n.keptNames != 0)
	if !n.is(lingering) {
		n.flags &^= held | heldByRemover
	}
	w := make(codec.Writer, 0, 64+len(n.name)+len(n.tag)+len(n.blob)).Byte(byte(n.seal)<<sealShift | byte(n.Kind)).Uint(uint64(n.flags)).
		Uint(uint64(n.Mode)).Uint(uint64(n.Links)).Uint(uint64(n.UID)).Uint(uint64(n.GID)).Int(n.Size).
		Word(uint64(n.Ctime)).Int(int64(n.Mtime - n.Ctime)).Int(int64(n.Atime - n.Ctime))
	if n.is(hasParent) {
		w = w.Uint(uint64(n.parent)).Bytes(n.name)
	}
	if n.is(hasHoles) {
		w = w.Int(n.Holes)
	}
	if n.is(hasDevice) {
		w = w.Uint(n.Device)
	}
	if n.is(hasVerifier) {
		w = w.Word(n.verifier)
	}
	if n.is(hasLabel) {
		w = w.Bytes(n.tag).Uint(uint64(n.blobSize)).Bytes(n.blob)
	}
	if n.Kind == Directory {
		w = w.Byte(byte(n.layout)).Uint(n.burst).Int(int64(n.busyUntil)).Uint(n.dying).Int(int64(n.markedAt))
		// A delete may have to renew the lease when there is no room for a longer record.
		w = w.Word(uint64(n.lease.until)).Word(uint64(n.lease.limit))
	}
	if n.is(hasCuts) {
		w = w.Uint(n.cuts)
	}
	if n.is(hasBase) {
		w = w.Uint(uint64(n.upload)).Uint(uint64(n.parts)).Int(n.baseSize)
	}
	if n.is(hasLostNames) {
		w = w.Uint(n.namesLost)
	}
	if n.is(hasTouches) {
		w = w.Uint(uint64(len(n.touches)))
		for _, id := range n.touches {
			w = w.Word(id)
		}
	}
	if n.is(inProject) {
		// Every file has this, and the two halves of a directory's number are both small.
		w = w.Uint(uint64(n.Project >> sessionShift)).Uint(uint64(n.Project % (1 << sessionShift)))
	}
	if n.is(hasDropBox) {
		w = w.Uint(uint64(n.dropBox))
	}
	if n.is(restorable) {
		w = w.Word(uint64(n.removedAt))
	}
	if n.is(isKeptName) {
		w = w.Uint(uint64(n.standsFor))
	}
	if n.is(hasHiddenLinks) {
		w = w.Uint(uint64(n.HiddenLinks))
	}
	if n.is(hasSavedAt) {
		w = w.Word(uint64(n.savedAt))
	}
	if n.is(hasHiddenBy) {
		w = w.Uint(uint64(n.HiddenBy))
	}
	if n.is(hasNamesOutside) {
		w = w.Uint(uint64(n.namesOutside))
	}
	if n.is(hasKeptNames) {
		w = w.Uint(uint64(n.keptNames))
	}
	if n.is(lingering) {
		w = w.Word(uint64(n.lingersFrom)).Uint(uint64(n.removedBy))
	}
	return w
}

// decodeInode returns an inode that aliases value. If there is none, its Ino is 0.
func decodeInode(ino Ino, value []byte) (n inode) {
	if value == nil {
		return n
	}
	r := codec.NewReader(value)
	return readInodeRecord(&r, ino)
}

func readInodeRecord(r *codec.Reader, ino Ino) (n inode) {
	first := r.Byte()
	n.seal, n.Kind = sealState(first>>sealShift), Kind(first%(1<<sealShift))
	n.Ino, n.flags = ino, flags(r.Uint())
	n.Mode, n.Links, n.UID, n.GID, n.Size = uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), uint32(r.Uint()), r.Int()
	n.Shared = n.is(isShared)
	n.Ctime = Time(r.Word())
	n.Mtime, n.Atime = n.Ctime+Time(r.Int()), n.Ctime+Time(r.Int())
	if n.is(hasParent) {
		n.parent, n.name = Ino(r.Uint()), r.Bytes()
	}
	if n.is(hasHoles) {
		n.Holes = r.Int()
	}
	if n.is(hasDevice) {
		n.Device = r.Uint()
	}
	if n.is(hasVerifier) {
		n.verifier = r.Word()
	}
	if n.is(hasLabel) {
		n.tag, n.blobSize, n.blob = r.Bytes(), int(r.Uint()), r.Bytes()
	}
	if n.Kind == Directory {
		n.layout = layout(r.Byte())
		n.burst, n.busyUntil, n.dying = r.Uint(), Time(r.Int()), r.Uint()
		n.markedAt = Time(r.Int())
		n.lease = pathLease{until: Time(r.Word()), limit: Time(r.Word())}
	}
	if n.is(hasCuts) {
		n.cuts = r.Uint()
	}
	if n.is(hasBase) {
		n.upload, n.parts, n.baseSize = Ino(r.Uint()), int(r.Uint()), r.Int()
	}
	if n.is(hasLostNames) {
		n.namesLost = r.Uint()
	}
	if n.is(hasTouches) {
		for range r.Count() {
			n.touches = append(n.touches, r.Word())
		}
	}
	if n.is(inProject) {
		n.Project = Ino(r.Uint()<<sessionShift | r.Uint())
	}
	if n.is(hasDropBox) {
		n.dropBox = Ino(r.Uint())
	}
	if n.is(restorable) {
		n.removedAt = Time(r.Word())
	}
	if n.is(isKeptName) {
		n.standsFor = Ino(r.Uint())
	}
	if n.is(hasHiddenLinks) {
		n.HiddenLinks = uint32(r.Uint())
	}
	if n.is(hasSavedAt) {
		n.savedAt = Time(r.Word())
	}
	if n.is(hasHiddenBy) {
		n.HiddenBy = Machine(r.Uint())
	}
	if n.is(hasNamesOutside) {
		n.namesOutside = uint32(r.Uint())
	}
	if n.is(hasKeptNames) {
		n.keptNames = uint32(r.Uint())
	}
	if n.is(lingering) {
		n.lingersFrom, n.removedBy = Time(r.Word()), MountID(r.Uint())
		n.IsLingering = true
	}
	return n
}

func (n *inode) exists() bool { return n.Ino != 0 }

// directorySize is what every directory reports.
const directorySize = 4096

// attr is the inode as clients see it at the given time.
func (n *inode) attr(now Time) Attr {
	a := n.Attr
	if n.Kind != Directory {
		return a
	}
	a.Size = directorySize
	if n.is(uncounted) {
		a.Links = 1 // by convention, unknown
	}
	if n.busyUntil > n.Ctime {
		if a.Ctime = max(n.Ctime, min(now, n.busyUntil)); !n.is(mtimePinned) {
			a.Mtime = a.Ctime
		}
	}
	return a
}

// changed moves Ctime on, strictly, since clients compare it to spot changes.
func (n *inode) changed(now Time) {
	a := n.attr(now)
	n.Mtime, n.Ctime = a.Mtime, max(now, a.Ctime+1)
	n.savedAt = 0
	n.seal = unsealed
}

func (n *inode) modified(now Time) {
	n.changed(now)
	n.Mtime = n.Ctime
	n.unpinFile()
}

// unpinFile lets the writes that are under way move a file's mtime. See changedLate.
func (n *inode) unpinFile() {
	if n.Kind == Regular {
		n.flags &^= mtimePinned
	}
}

// claim notes that an inode has a name, or had one.
func (n *inode) claim() {
	n.flags &^= unclaimed
	if n.Kind != Directory && !n.is(trashed) {
		n.parent, n.name = 0, nil
	}
}

// sameAccess reports whether a permission check of one holds for the other.
func (n *inode) sameAccess(o *inode) bool {
	const placeFlags = removed | wasShut | mayBeRemoved
	samePlace := n.Ino == o.Ino && n.Project == o.Project && n.flags&placeFlags == o.flags&placeFlags
	samePlace = samePlace && n.isHiddenDir() == o.isHiddenDir() && n.closedBy() == o.closedBy() && n.removedBy == o.removedBy
	return samePlace && n.Mode == o.Mode && n.UID == o.UID && n.GID == o.GID && n.Shared == o.Shared
}

// watchInode returns a past value of an inode. The transaction counts only if
// the current value grants the same access, and satisfies also, if not nil.
func watchInode(tx *txn.Tx, ino Ino, also func(past, current *inode) bool) *inode {
	key := ino.key()
	past := decodeInode(ino, tx.Peek(key))
	tx.Watch(key, func(value []byte) bool {
		current := decodeInode(ino, value)
		return past.sameAccess(&current) && (also == nil || also(&past, &current))
	})
	return &past
}

// inodeEdit makes an edit of a record from one of an inode. Setting its Ino to 0
// deletes it. The edit fails with ErrStale if there is none.
func inodeEdit(ino Ino, edit func(*inode) error) txn.Edit {
	return func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, ErrStale
		}
		n := decodeInode(ino, old)
		if err := edit(&n); err != nil || !n.exists() {
			return nil, err
		}
		return n.encode(), nil
	}
}

// editInode changes an inode as it is at the commit.
func editInode(tx *txn.Tx, ino Ino, edit func(*inode) error) {
	tx.Edit(ino.key(), inodeEdit(ino, edit))
}

// mergeInode is editInode for a change that commutes with others. See txn.Tx.Merge.
func mergeInode(tx *txn.Tx, ino Ino, edit func(*inode) error) {
	tx.Merge(ino.key(), inodeEdit(ino, edit))
}

// mergeIntoInode is a transaction that consists of mergeInode.
func (f *FS) mergeIntoInode(ctx context.Context, ino Ino, edit func(*inode) error) error {
	return f.run(ctx, func(tx *txn.Tx) error {
		mergeInode(tx, ino, edit)
		return nil
	})
}

// rewriteInode is a transaction that changes an inode in a way that no client can see.
func (f *FS) rewriteInode(ctx context.Context, ino Ino, edit func(*inode) error) error {
	return f.mergeIntoInode(txn.WithoutRequest(ctx), ino, edit)
}

func (f *FS) readInode(ctx context.Context, ino Ino) (inode, error) {
	value, err := f.db.Get(ctx, ino.key())
	if err == nil && value == nil {
		err = ErrStale
	}
	return decodeInode(ino, value), translate(err)
}

// viewInode is readInode through a view.
func viewInode(view *txn.View, ino Ino) (inode, error) {
	value, err := view.Get(ino.key())
	if err == nil && value == nil {
		err = ErrStale
	}
	return decodeInode(ino, value), translate(err)
}

// dangling is the error for an entry without its inode. Both change in one
// transaction, so only stale hints or damage can show one.
func dangling(ino Ino) error { return fmt.Errorf("%w: inode %#x is missing", ErrDamaged, uint64(ino)) }

// maxInlineBlob keeps an inode, with its name and tag, within one record.
const maxInlineBlob = 704

// setBlob gives n a blob, and returns the records that must be written with it.
func (n *inode) setBlob(blob []byte) (overflow []record) {
	if n.blobSize, n.blob = len(blob), blob; len(blob) <= maxInlineBlob {
		return nil
	}
	n.blob = nil
	for i := 0; i < len(blob); i += txn.MaxValue {
		overflow = append(overflow, record{n.Ino.numbered(blobRecord, uint64(i)), blob[i:min(len(blob), i+txn.MaxValue)]})
	}
	return overflow
}

// readBlob is for a blob that never changes. See readMeta.
func (n *inode) readBlob(tx *txn.Tx) ([]byte, error) {
	blob := bytes.Clone(n.blob)
	for i := len(blob); i < n.blobSize; i += txn.MaxValue {
		blob = append(blob, tx.Get(n.Ino.numbered(blobRecord, uint64(i)))...)
	}
	return n.requireWhole(blob)
}

func (n *inode) requireWhole(blob []byte) ([]byte, error) {
	if len(blob) != n.blobSize {
		return nil, fmt.Errorf("%w: inode %#x has %d bytes of a blob of %d", ErrDamaged, uint64(n.Ino), len(blob), n.blobSize)
	}
	return blob, nil
}

type record struct{ key, value []byte }

// byLeaf calls write with every index of keys, which are in order, in one
// transaction for each leaf. Each index is then passed to committed, if that is
// not nil. The changes must be ones that no client can see.
func (f *FS) byLeaf(ctx context.Context, keys [][]byte, write func(tx *txn.Tx, i int) error, committed func(i int)) error {
	const maxBatch = 48
	ctx = txn.WithoutRequest(ctx)
	for start, end := 0, 0; start < len(keys); start = end {
		err := f.run(ctx, func(tx *txn.Tx) error {
			for end = start; end == start || end < min(len(keys), start+maxBatch) && tx.Together(keys[start], keys[end]); end++ {
				if err := write(tx, end); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for i := start; i < end && committed != nil; i++ {
			committed(i)
		}
	}
	return nil
}

func (f *FS) putAll(ctx context.Context, records []record) error {
	keys := make([][]byte, len(records))
	for i, r := range records {
		keys[i] = r.key
	}
	return f.byLeaf(ctx, keys, func(tx *txn.Tx, i int) error {
		tx.Put(keys[i], records[i].value)
		return nil
	}, nil)
}
