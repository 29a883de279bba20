package schema

import (
	"shoal/internal/codec"
	"shoal/internal/txn"
)

// An Entry is what a name means now, and what has lately been done to it. One
// that means nothing is a tombstone. Times after the first are relative to it.
//
//	| kind, flags | ino | names lost | written | [ cutoff ] | spilled | count | { op id | time | ino xor entry's } ...
//
// A tombstone keeps WasFile in the place of names lost, where earlier builds ignore it.
type Entry struct {
	Link
	// PutCutoff, if not 0, says that an unconditional put made the entry, and
	// is the cutoff of that request. See rivalry.
	PutCutoff Time
	// Prunes says that the entry is the tombstone of a request which removes any
	// implied directory that it leaves empty.
	Prunes bool
	// WasFile says that the entry is a tombstone, and that the name meant a regular file until then.
	WasFile bool
	// IsFoundInside says that an adoption has taken this name off its file's NamesOutside.
	IsFoundInside bool
	// Written rises with every change, even if the writers' clocks disagree.
	Written Time
	// Spilled is when the last of the ops in records of their own was made.
	Spilled Time
	Ops     []Op
}

// A Link is what a name means, or with ino 0, that it means nothing.
type Link struct {
	Ino  Ino
	Kind Kind
	// LinkGeneration is at most the inode's when the link was made.
	LinkGeneration uint64
}

func (n *Inode) Link() Link { return Link{n.Ino, n.Kind, n.LinkGeneration} }

// An Op is a request that has changed an entry, and the inode that it named.
type Op struct {
	Id  uint64
	At  Time
	Ino Ino
}

// These share a byte with the kind.
const (
	hasCutoff   = 0x80
	byPruner    = 0x40
	foundInside = 0x20
	entryFlags  = hasCutoff | byPruner | foundInside
)

func (e *Entry) Encode() []byte {
	since := func(t Time) uint64 {
		if t == 0 {
			return 0
		}
		return uint64(e.Written-t) + 1
	}
	kind := byte(e.Kind)
	if e.PutCutoff != 0 {
		kind |= hasCutoff
	}
	if e.Prunes {
		kind |= byPruner
	}
	if e.IsFoundInside {
		kind |= foundInside
	}
	linkGeneration := e.LinkGeneration
	if e.WasFile {
		linkGeneration = 1
	}
	w := make(codec.Writer, 0, 32+16*len(e.Ops)).Byte(kind).Uint(uint64(e.Ino)).Uint(linkGeneration).
		Word(uint64(e.Written))
	if e.PutCutoff != 0 {
		w = w.Int(int64(e.PutCutoff - e.Written))
	}
	w = w.Uint(since(e.Spilled)).Uint(uint64(len(e.Ops)))
	for _, o := range e.Ops {
		w = w.Word(o.Id).Uint(since(o.At)).Uint(uint64(o.Ino ^ e.Ino))
	}
	return w
}

// DecodeTarget is DecodeEntry for those who need no history.
func DecodeTarget(value []byte) (Ino, Kind) {
	r := codec.NewReader(value)
	kind := Kind(r.Byte() &^ entryFlags)
	return Ino(r.Uint()), kind
}

// DecodeLink is DecodeTarget, with the time at which the entry was written.
func DecodeLink(value []byte) (to Link, written Time) {
	r := codec.NewReader(value)
	to.Kind = Kind(r.Byte() &^ entryFlags)
	to.Ino, to.LinkGeneration = Ino(r.Uint()), r.Uint()
	return to, Time(r.Word())
}

func DecodeEntry(value []byte) Entry {
	r := codec.NewReader(value)
	return readEntry(&r)
}

func readEntry(r *codec.Reader) (e Entry) {
	at := func() Time {
		if since := r.Uint(); since != 0 {
			return e.Written - Time(since-1)
		}
		return 0
	}
	kind := r.Byte()
	e.Kind = Kind(kind &^ entryFlags)
	e.Prunes = kind&byPruner != 0
	e.IsFoundInside = kind&foundInside != 0
	e.Ino, e.LinkGeneration, e.Written = Ino(r.Uint()), r.Uint(), Time(r.Word())
	if e.Ino == 0 {
		e.WasFile = e.LinkGeneration != 0
		e.LinkGeneration = 0
	}
	if kind&hasCutoff != 0 {
		e.PutCutoff = e.Written + Time(r.Int())
	}
	e.Spilled = at()
	for range r.Count() {
		e.Ops = append(e.Ops, Op{r.Word(), at(), Ino(r.Uint()) ^ e.Ino})
	}
	return e
}

func Forgotten(t, now Time) bool { return now-t > Time(TombstoneTTL) }

// TombstoneTTL is how long tombstones and the ids of requests are kept, at least: see ../request_forget.go.
const TombstoneTTL = txn.StampLifetime
