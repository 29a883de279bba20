package schema

import (
	"slices"
	"time"

	"shoal/internal/codec"
)

// A client sends a write again if it gets no answer. By then the first copy may have been
// read, and another client may have replaced or truncated its bytes. So a write leaves a
// receipt, in the transaction that changes its chunks, and a copy that finds one stores nothing.
//
// The receipts of the writes that begin in a chunk are one record, which follows the chunk's
// and so shares its CAS. It starts as a chunk with no extents does, so that a scan of a file's
// chunks finds no bytes in it. Times are in microseconds, and relative to the one before.
//
//	| 0 | spilled | count | { op id | time | state } ...
//
// The state of a finished write is 0. Otherwise it is 2*truncations + 1, and one more if the write counts on seals.
//
// Once that record is full, each of its older receipts is copied to a record of its own, in the
// same format, and only then taken out. A write looks for such a record only if some receipt
// that still counts has been spilled. Sweep deletes both kinds when they have been forgotten.
//
// A record for every receipt would be simpler. But those would soon fill the chunk's leaf, and
// its writers, who share one CAS, would then take turns to commit across two.
type Receipts struct {
	// Spilled is the time of the last receipt that was given a record of its own, or 0.
	Spilled Time
	List    []Receipt // by time, and all later than spilled
}

// A Receipt says that a write has changed its chunks.
type Receipt struct {
	Id uint64
	At Time
	// Unfinished says that the inode was left to a second step. Truncations is then the inode's.
	Unfinished  bool
	Truncations uint64
}

const Microsecond = Time(time.Microsecond)

// ReceiptsKey is for the writes that begin in the same chunk as offset.
func (i Ino) ReceiptsKey(offset int64) []byte { return append(i.ChunkKey(offset), 0) }

// IsReceiptsKey reports whether a key is that of a chunk's receipts, or of a spilled one.
func IsReceiptsKey(key []byte) bool {
	const chunkKeySize = InodeKeySize + 1 + 8
	_, kind, _ := ParseKey(key)
	return kind == spilledReceiptRecord || (kind == ChunkRecord && len(key) > chunkKeySize)
}

func (i Ino) SpilledReceiptKey(offset int64, id uint64) []byte {
	return codec.Writer(i.Numbered(spilledReceiptRecord, chunkNumber(offset))).Word(id)
}

func (all *Receipts) Encode() []byte {
	w := make(codec.Writer, 0, 16+16*len(all.List)).Byte(0).Uint(uint64(all.Spilled / Microsecond)).Uint(uint64(len(all.List)))
	previous := all.Spilled
	for _, r := range all.List {
		var state uint64
		if r.Unfinished {
			state = 2*r.Truncations + 2 // Early builds added 1.
		}
		w = w.Word(r.Id).Uint(uint64((r.At - previous) / Microsecond)).Uint(state)
		previous = r.At
	}
	return w
}

func DecodeReceipts(value []byte) Receipts {
	r := codec.NewReader(value)
	return readReceipts(&r)
}

func readReceipts(r *codec.Reader) (all Receipts) {
	r.Require(r.Byte() == 0)
	all.Spilled = Time(r.Uint()) * Microsecond
	at := all.Spilled
	for range r.Count() {
		id := r.Word()
		at += Time(r.Uint()) * Microsecond
		next := Receipt{Id: id, At: at}
		if state := r.Uint(); state != 0 {
			next.Unfinished = true
			next.Truncations = (state - 1) / 2
		}
		all.List = append(all.List, next)
	}
	return all
}

// Latest returns the time of the last receipt that the record has ever held.
func (all *Receipts) Latest() Time {
	if len(all.List) == 0 {
		return all.Spilled
	}
	return all.List[len(all.List)-1].At
}

func (all *Receipts) Find(id uint64) *Receipt {
	if i := slices.IndexFunc(all.List, func(r Receipt) bool { return r.Id == id }); i >= 0 {
		return &all.List[i]
	}
	return nil
}

func (all *Receipts) Last() *Receipt { return &all.List[len(all.List)-1] }

func (all *Receipts) EndsUnfinished() bool { return len(all.List) > 0 && all.Last().Unfinished }
