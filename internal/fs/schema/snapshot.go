package schema

import (
	"encoding/binary"
	"slices"
	"strings"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
)

// A Snapshot is a project's name for a cut. Once it is ready, its record never changes its length, so a full cluster can delete one.
//
//	| Snapshots | project | name |  ->  | marked, state | id | cut | created | bytes | ancestor ...
type Snapshot struct {
	Project Ino
	Name    string
	State   SnapshotState
	// ID is never reused, as Name may be. It is a number of the session that made the snapshot.
	ID Ino
	// Cut is the instant that it shows. While it is pending, that is yet to be made, and will be above this one.
	Cut     uint64
	Created Time
	// Bytes is how much data it was last found to hold that neither a later snapshot nor a live file does.
	Bytes int64
	// Ancestors need the feature SnapshotAncestors.
	Ancestors Ancestors
	// IsMarked says that every change to its project since its cut has left a change mark. It needs the feature ChangeMarks.
	IsMarked bool
}

// isMarked shares a byte with the state.
const isMarked = 0x80

// Ancestors are directories that are known to have lain above a snapshot's project at its cut, in 8 bytes each.
type Ancestors string

const (
	ancestorSize = 8
	maxAncestors = 128
)

// AncestorsOf keeps the first maxAncestors of dirs.
func AncestorsOf(dirs []Ino) Ancestors {
	var w codec.Writer
	for _, dir := range dirs[:min(len(dirs), maxAncestors)] {
		w = w.Word(uint64(dir))
	}
	return Ancestors(w)
}

// Has reports whether dir is one of them.
func (a Ancestors) Has(dir Ino) bool {
	for word := range slices.Chunk([]byte(a), ancestorSize) {
		if AncestorsOf([]Ino{dir}) == Ancestors(word) {
			return true
		}
	}
	return false
}

// IsTemporary reports whether a snapshot serves only a clone that is being made. It goes with its session.
func (s Snapshot) IsTemporary() bool { return strings.HasPrefix(s.Name, ".") }

// A SnapshotState only ever rises. A snapshot holds its versions in each of them.
type SnapshotState uint8

const (
	SnapshotPending SnapshotState = iota + 1
	SnapshotReady
	SnapshotDeleted
)

// numberedPrefixSize is that of a keyspace's byte and an Ino.
const numberedPrefixSize = 1 + 8

// SnapshotsPrefix starts the keys of a project's snapshots.
func SnapshotsPrefix(project Ino) []byte {
	return codec.Writer{keyspace.Snapshots}.Word(uint64(project))
}

// SnapshotKey is the key of one of them.
func SnapshotKey(project Ino, name string) []byte { return append(SnapshotsPrefix(project), name...) }

// Encode returns nil for a snapshot whose ID is 0.
func (s Snapshot) Encode() []byte {
	if s.ID == 0 {
		return nil
	}
	state := byte(s.State)
	if s.IsMarked {
		state |= isMarked
	}
	w := codec.Writer{state}.Word(uint64(s.ID)).Word(s.Cut).Word(uint64(s.Created)).Word(uint64(s.Bytes))
	return append(w, s.Ancestors...)
}

// DecodeSnapshot returns a snapshot whose ID is 0 if value is nil.
func DecodeSnapshot(key, value []byte) Snapshot {
	if value == nil {
		return Snapshot{}
	}
	r := codec.NewReader(value)
	s := readSnapshot(&r)
	s.Project, s.Name = Ino(binary.BigEndian.Uint64(key[1:])), string(key[numberedPrefixSize:])
	return s
}

func readSnapshot(r *codec.Reader) Snapshot {
	state := r.Byte()
	s := Snapshot{State: SnapshotState(state &^ isMarked), ID: Ino(r.Word()), Cut: r.Word(), Created: Time(r.Word()), Bytes: int64(r.Word())}
	s.IsMarked = state&isMarked != 0
	s.Ancestors = Ancestors(r.Rest())
	r.Require(len(s.Ancestors)%ancestorSize == 0)
	return s
}

// CheckSnapshot is the txn.Format of snapshots.
func CheckSnapshot(key, value []byte) error {
	r := codec.NewReader(value)
	s := readSnapshot(&r)
	r.Require(len(key) > numberedPrefixSize && s.ID != 0 && s.State >= SnapshotPending && s.State <= SnapshotDeleted)
	return r.End()
}

// HasHistory reports whether snapshots show a record of the Inodes or the Lanes range.
func HasHistory(key, value []byte) bool {
	switch _, kind, _ := ParseKey(key); kind {
	case 0, BlobRecord, LayoutRecord, XattrRecord:
		return true
	case EntryRecord:
		ino, _ := DecodeTarget(value)
		return ino != 0
	}
	return IsChunkKey(key)
}

// MayBeNamedIn reports whether a path in a project may lead to the inode. Root stands for the whole namespace.
// The project's adoption must have ended, and the cluster's links have been counted.
//
// No link or rename gives a project's file a name in another. Only an adoption finds such a name, and it flags
// the file: see ../project_foreign.go. A flagged file does not know where its names are, so it counts for every project.
func (n *Inode) MayBeNamedIn(project Ino) bool {
	if !n.Exists() || n.Is(Removed) {
		return false
	}
	if project == Root || n.Project == project || n.Is(HasForeignNames) {
		return true
	}
	return n.Project == 0 && (n.HasOtherNames() || n.Is(HasLeftProject))
}

// A Neighbourhood is a few records that lie together: those of 256 files, or one lane
// of a directory's entries, or a directory's inode. It is the start of their keys.
type Neighbourhood string

// NeighbourhoodOf takes the key of a record that has a history.
func NeighbourhoodOf(key []byte) Neighbourhood {
	switch ino, kind, _ := ParseKey(key); {
	case key[0] == keyspace.Lanes:
		return Neighbourhood(key[:LaneKeySize])
	case !ino.IsDirectory():
		return Neighbourhood(key[:InodeKeySize-1])
	case kind == EntryRecord:
		return Neighbourhood(key[:InodeKeySize+1+laneSize])
	}
	return Neighbourhood(key)
}

// Span bounds the keys.
func (n Neighbourhood) Span() (from, to []byte) {
	if len(n) == InodeKeySize {
		return []byte(n), []byte(n + "\x00")
	}
	return []byte(n), keyspace.End([]byte(n))
}

// A note says that a snapshot holds versions in a neighbourhood. It is only a hint.
//
//	| SnapshotNotes | id | neighbourhood |  ->  | 1 |
const noteVersion = 1

// NotesPrefix starts the keys of a snapshot's notes.
func NotesPrefix(snapshot Ino) []byte {
	return codec.Writer{keyspace.SnapshotNotes}.Word(uint64(snapshot))
}

// Note returns the record of a note.
func Note(snapshot Ino, n Neighbourhood) Record {
	return Record{Key: slices.Concat(NotesPrefix(snapshot), []byte(n)), Value: []byte{noteVersion}}
}

// ParseNoteKey undoes Note.
func ParseNoteKey(key []byte) (snapshot Ino, _ Neighbourhood) {
	return Ino(binary.BigEndian.Uint64(key[1:])), Neighbourhood(key[numberedPrefixSize:])
}

// CheckNote is the txn.Format of notes.
func CheckNote(key, value []byte) error {
	r := codec.NewReader(value)
	r.Require(r.Byte() == noteVersion && len(key) >= numberedPrefixSize+InodeKeySize-1)
	if r.Err() == nil {
		r.Require(key[numberedPrefixSize] == keyspace.Inodes || key[numberedPrefixSize] == keyspace.Lanes)
	}
	return r.End()
}
