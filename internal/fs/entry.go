package fs

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/dchest/siphash"

	"shoal/internal/codec"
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
	secret := &f.session.Map().Secret
	hash := siphash.Hash(binary.LittleEndian.Uint64(secret[0:]), binary.LittleEndian.Uint64(secret[8:]), []byte(name))
	return max(firstCookie, hash>>(64-cookieBits))
}

func laneOf(cookie uint64) uint16 { return uint16(cookie >> (cookieBits - laneBits)) }

func (f *FS) entryKey(dir Ino, name string) []byte { return dir.entryKey(laneOf(f.cookie(name)), name) }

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
//	| kind, blind | ino | names lost | written | vacated | spilled | { op id | time | ino xor entry's } ...
type entry struct {
	link
	// blind says that a put made it, without regard to what was there before.
	blind bool
	// written rises with every change, even if the writers' clocks disagree.
	written Time
	// vacated is when the name last ceased to mean an inode, or 0 if long ago.
	vacated Time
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

const blindBit = 0x80

func (e *entry) encode() []byte {
	since := func(t Time) uint64 {
		if t == 0 {
			return 0
		}
		return uint64(e.written-t) + 1
	}
	kind := byte(e.kind)
	if e.blind {
		kind |= blindBit
	}
	w := make(codec.Writer, 0, 32+16*len(e.ops)).Byte(kind).Uint(uint64(e.ino)).Uint(e.namesLost).
		Word(uint64(e.written)).Uint(since(e.vacated)).Uint(since(e.spilled))
	for _, o := range e.ops {
		w = w.Word(o.id).Uint(since(o.at)).Uint(uint64(o.ino ^ e.ino))
	}
	return w
}

// decodeTarget is decodeEntry for those who need no history.
func decodeTarget(value []byte) (Ino, Kind) {
	r := codec.NewReader(value)
	kind := Kind(r.Byte() &^ blindBit)
	return Ino(r.Uint()), kind
}

func decodeEntry(value []byte) (e entry) {
	r := codec.NewReader(value)
	at := func() Time {
		if since := r.Uint(); since != 0 {
			return e.written - Time(since-1)
		}
		return 0
	}
	kind := r.Byte()
	e.kind, e.blind = Kind(kind&^blindBit), kind&blindBit != 0
	e.ino, e.namesLost, e.written = Ino(r.Uint()), r.Uint(), Time(r.Word())
	e.vacated, e.spilled = at(), at()
	for r.More() {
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
	key := f.entryKey(dir, name)
	if e := decodeEntry(tx.Peek(key)); e.ino != 0 && e.written < now-settledAfter {
		at, to := e.ino.key(), e.link
		vouches := func(value []byte) bool { n := decodeInode(to.ino, value); return n.link() == to }
		if seen := tx.Peek(at); vouches(seen) {
			// The caller's own read will not do: an intent may be decided in between.
			tx.Watch(at, func(value []byte) bool { return bytes.Equal(value, seen) || vouches(value) })
			return to
		}
	}
	return decodeEntry(tx.Get(key)).link
}

// A slot is a name in a directory, as a transaction has read it.
type slot struct {
	entry
	dir  Ino
	name string
	key  []byte
	// blindly is the blind of the entry that setSlot will write.
	blindly bool
	// stamped, if not 0, is the time that the request has left in the entry.
	stamped Time
}

func (f *FS) getSlot(tx *txn.Tx, dir Ino, name string) *slot {
	key := f.entryKey(dir, name)
	return &slot{entry: decodeEntry(tx.Get(key)), dir: dir, name: name, key: key}
}

// repeats reports whether c's request has changed the slot already, and to which inode.
func (s *slot) repeats(tx *txn.Tx, c Caller) (Ino, bool) {
	if c.OpID == 0 {
		return 0, false
	}
	for _, o := range s.ops {
		if o.id == c.OpID {
			s.stamped = s.written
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
	now := f.now()
	next := entry{link: to, blind: s.blindly}
	if !forgotten(s.vacated, now) {
		next.vacated = s.vacated
	}
	if !forgotten(s.spilled, now) {
		next.spilled = s.spilled
	}
	kept := s.ops
	for len(kept) > 0 && forgotten(kept[0].at, now) {
		kept = kept[1:]
	}
	if len(kept) == maxOps {
		oldest := kept[0]
		tx.Put(s.dir.numbered(opRecord, oldest.id), (&entry{link: link{ino: oldest.ino}, written: oldest.at}).encode())
		kept, next.spilled = kept[1:], oldest.at
	}
	tx.Edit(s.key, func([]byte) ([]byte, error) {
		if err := f.mayReplace(c, s.written); err != nil {
			return nil, err
		}
		next := next
		next.written, next.ops = max(f.now(), s.written+1), kept
		if s.stamped = next.written; s.ino != 0 && s.ino != to.ino {
			next.vacated = next.written
		}
		if c.OpID != 0 {
			next.ops = append(kept[:len(kept):len(kept)], op{c.OpID, next.written, to.ino})
		}
		return next.encode(), nil
	})
}

// restamp follows the commit, and dates an entry anew if that took long. A
// request that arrived meanwhile may have been refused elsewhere for what the
// name meant before, and must not take this change for older than itself.
func (f *FS) restamp(ctx context.Context, s *slot) error {
	if s == nil || s.stamped == 0 || f.now()-s.stamped < Time(youngFor) {
		return nil
	}
	committed := s.stamped
	return f.run(ctx, func(tx *txn.Tx) error {
		tx.Edit(s.key, func(old []byte) ([]byte, error) {
			if old == nil {
				return nil, nil
			}
			e := decodeEntry(old)
			now := max(e.written, f.now())
			if e.vacated == e.written {
				e.vacated = now
			}
			if s.stamped = committed; e.written == committed {
				s.stamped = now
			}
			e.written = now
			return e.encode(), nil
		})
		return nil
	})
}
