package fs

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/dchest/siphash"

	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A directory's entries are spread over lanes by a keyed hash of their names,
// so that a storm of names that only increase still lands on many leaves.
const (
	laneBits = 10
	lanes    = 1 << laneBits

	cookieBits  = 63
	firstCookie = 3
)

// cookie is a name's place in an NFS listing. Its top bits are the lane.
func (f *FS) cookie(name string) uint64 {
	const belowLane = 1<<(cookieBits-laneBits) - 1
	cookie := f.hashName(name)
	if stem := withoutTemporarySuffix(name); stem != name {
		cookie = f.hashName(stem)&^belowLane | cookie&belowLane
	}
	return max(firstCookie, cookie)
}

func (f *FS) hashName(name string) uint64 {
	secret := &f.session.Map().Secret
	hash := siphash.Hash(binary.LittleEndian.Uint64(secret[0:]), binary.LittleEndian.Uint64(secret[8:]), []byte(name))
	return hash >> (64 - cookieBits)
}

// Programs write a file under its name and one of these, and then rename it. Both
// names get the same lane, so that the rename changes one shared leaf and not two.
// The list is part of the format.
var temporarySuffixes = []string{".tmp", ".temp", ".part", ".partial", ".incomplete", ".new", "~"}

func withoutTemporarySuffix(name string) string {
	for _, suffix := range temporarySuffixes {
		if stem, ok := strings.CutSuffix(name, suffix); ok {
			return stem
		}
	}
	return name
}

func laneOf(cookie uint64) uint16 { return uint16(cookie >> (cookieBits - laneBits)) }

func (f *FS) laneOfName(name string) uint16 { return laneOf(f.cookie(name)) }

func checkName(name string) error {
	switch {
	case len(name) > MaxName:
		return ErrNameTooLong
	case name == "" || strings.ContainsAny(name, "/\x00"):
		return ErrInvalid
	}
	return nil
}

func isDots(name string) bool { return name == "." || name == ".." }

// An entry is what a name means now, and what has lately been done to it. One
// that means nothing is a tombstone. Times after the first are relative to it.
//
//	| kind, flags | ino | names lost | written | [ cutoff ] | spilled | count | { op id | time | ino xor entry's } ...
//
// A tombstone keeps wasFile in the place of names lost, where earlier builds ignore it.
type entry struct {
	link
	// putCutoff, if not 0, says that an unconditional put made the entry, and
	// is the cutoff of that request. See rivalry.
	putCutoff Time
	// prunes says that the entry is the tombstone of a request which removes any
	// implied directory that it leaves empty.
	prunes bool
	// wasFile says that the entry is a tombstone, and that the name meant a regular file until then.
	wasFile bool
	// isFoundInside says that an adoption has taken this name off its file's namesOutside.
	isFoundInside bool
	// written rises with every change, even if the writers' clocks disagree.
	written Time
	// spilled is when the last of the ops in records of their own was made.
	spilled Time
	ops     []op
}

// A link is what a name means, or with ino 0, that it means nothing.
type link struct {
	ino  Ino
	kind Kind
	// namesLost is at most the inode's when the link was made.
	namesLost uint64
}

func (n *inode) link() link { return link{n.Ino, n.Kind, n.namesLost} }

// An op is a request that has changed an entry, and the inode that it named.
type op struct {
	id  uint64
	at  Time
	ino Ino
}

// maxOps bounds the ops in an entry. On a busier name, the oldest moves out.
const maxOps = 8

// These share a byte with the kind.
const (
	hasCutoff   = 0x80
	byPruner    = 0x40
	foundInside = 0x20
	entryFlags  = hasCutoff | byPruner | foundInside
)

func (e *entry) encode() []byte {
	since := func(t Time) uint64 {
		if t == 0 {
			return 0
		}
		return uint64(e.written-t) + 1
	}
	kind := byte(e.kind)
	if e.putCutoff != 0 {
		kind |= hasCutoff
	}
	if e.prunes {
		kind |= byPruner
	}
	if e.isFoundInside {
		kind |= foundInside
	}
	namesLost := e.namesLost
	if e.wasFile {
		namesLost = 1
	}
	w := make(codec.Writer, 0, 32+16*len(e.ops)).Byte(kind).Uint(uint64(e.ino)).Uint(namesLost).
		Word(uint64(e.written))
	if e.putCutoff != 0 {
		w = w.Int(int64(e.putCutoff - e.written))
	}
	w = w.Uint(since(e.spilled)).Uint(uint64(len(e.ops)))
	for _, o := range e.ops {
		w = w.Word(o.id).Uint(since(o.at)).Uint(uint64(o.ino ^ e.ino))
	}
	return w
}

// decodeTarget is decodeEntry for those who need no history.
func decodeTarget(value []byte) (Ino, Kind) {
	r := codec.NewReader(value)
	kind := Kind(r.Byte() &^ entryFlags)
	return Ino(r.Uint()), kind
}

// decodeLink is decodeTarget, with the time at which the entry was written.
func decodeLink(value []byte) (to link, written Time) {
	r := codec.NewReader(value)
	to.kind = Kind(r.Byte() &^ entryFlags)
	to.ino, to.namesLost = Ino(r.Uint()), r.Uint()
	return to, Time(r.Word())
}

func decodeEntry(value []byte) entry {
	r := codec.NewReader(value)
	return readEntry(&r)
}

func readEntry(r *codec.Reader) (e entry) {
	at := func() Time {
		if since := r.Uint(); since != 0 {
			return e.written - Time(since-1)
		}
		return 0
	}
	kind := r.Byte()
	e.kind = Kind(kind &^ entryFlags)
	e.prunes = kind&byPruner != 0
	e.isFoundInside = kind&foundInside != 0
	e.ino, e.namesLost, e.written = Ino(r.Uint()), r.Uint(), Time(r.Word())
	if e.ino == 0 {
		e.wasFile = e.namesLost != 0
		e.namesLost = 0
	}
	if kind&hasCutoff != 0 {
		e.putCutoff = e.written + Time(r.Int())
	}
	e.spilled = at()
	for range r.Count() {
		e.ops = append(e.ops, op{r.Word(), at(), Ino(r.Uint()) ^ e.ino})
	}
	return e
}

func forgotten(t, now Time) bool { return now-t > Time(memory) }

// settledAfter is how long a name must have stood to be thought likely to stay.
const settledAfter = Time(time.Second)

// resolve returns what a name means, for a transaction that writes nothing and
// that goes on to read the inode.
//
// An inode that has lost no name since the entry was made still has that one, so
// any past value of the entry will do, and its leaf need not be read. An entry
// that has changed lately is checked anyway, since it is likely to have again.
func (f *FS) resolve(tx *txn.Tx, dir Ino, name string, now Time) link {
	if e := f.peekEntry(tx, dir, name); e.ino != 0 && e.written < now-settledAfter {
		at, to := e.ino.key(), e.link
		vouches := func(value []byte) bool { n := decodeInode(to.ino, value); return n.link() == to }
		if seen := tx.Peek(at); vouches(seen) {
			// The caller's own read will not do: an intent may be decided in between.
			tx.Watch(at, func(value []byte) bool { return bytes.Equal(value, seen) || vouches(value) })
			return to
		}
	}
	key, _ := f.locate(tx, dir, name)
	return decodeEntry(tx.Get(key)).link
}

// A slot is a name in a directory, as a transaction has read it.
type slot struct {
	entry
	dir  Ino
	name string
	key  []byte
	// isRegained says that the name is being given back to an inode that had it.
	isRegained bool
}

// getSlot reads a name that tx may go on to change.
func (f *FS) getSlot(tx *txn.Tx, dir Ino, name string) *slot {
	key, widenFirst := f.locate(tx, dir, name)
	if widenFirst {
		tx.Refuse(f.widenChore(dir))
	}
	if key[0] == keyspace.Lanes {
		n := decodeInode(dir, tx.Peek(dir.key()))
		tx.IgnoreFences(key, n.fenceLevel())
	}
	return &slot{entry: decodeEntry(tx.Get(key)), dir: dir, name: name, key: key}
}

// repeats reports whether c's request has changed the slot already, and to which inode.
func (s *slot) repeats(tx *txn.Tx, c Caller) (Ino, bool) {
	if c.OpID == 0 {
		return 0, false
	}
	for _, o := range s.ops {
		if o.id == c.OpID {
			return o.ino, true
		}
	}
	if s.spilled != 0 {
		if value := tx.Get(s.dir.numbered(opRecord, c.OpID)); value != nil {
			return decodeEntry(value).ino, true
		}
	}
	return 0, false
}

// setSlot changes what a name means.
func (f *FS) setSlot(tx *txn.Tx, c Caller, s *slot, to link) {
	tx.Edit(s.key, f.succeed(tx, c, s, entry{link: to}))
}

// succeed returns the edit that puts next in a slot, with the ids of the slot's
// recent requests and that of c.
func (f *FS) succeed(tx *txn.Tx, c Caller, s *slot, next entry) txn.Edit {
	if next.ino != 0 {
		f.grow(tx)
		tx.Refuse(keepDropBoxName(tx, s))
	}
	now := f.now()
	if !forgotten(s.spilled, now) {
		next.spilled = s.spilled
	}
	kept := s.ops
	for len(kept) > 0 && forgotten(kept[0].at, now) {
		kept = kept[1:]
	}
	if len(kept) == maxOps {
		recordOp(tx, s.dir, kept[0])
		next.spilled = kept[0].at
		kept = kept[1:]
	}
	next.wasFile = next.ino == 0 && s.kind == Regular
	next.written = max(now, s.written+1)
	next.ops = kept
	if c.OpID != 0 {
		next.ops = append(slices.Clip(kept), op{c.OpID, next.written, next.ino})
	}
	value := next.encode()
	if s.written == 0 && s.key[0] == keyspace.Inodes {
		tx.IfContended(s.key, f.widenIfCrowded(s.dir))
	}
	return func([]byte) ([]byte, error) { return value, nil }
}

// recordOp gives the id of a request a record of its own, beside an inode.
func recordOp(tx *txn.Tx, beside Ino, o op) {
	value := (&entry{link: link{ino: o.ino}, written: o.at}).encode()
	tx.Rewrite(beside.numbered(opRecord, o.id), func([]byte) ([]byte, error) { return value, nil })
}
