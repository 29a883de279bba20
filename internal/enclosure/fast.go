package enclosure

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

const (
	// chunkSize is the unit in which Fast takes space from the host.
	chunkSize = 64 << 10
	// knownChunks is how many chunks are remembered to have space. Forgetting
	// one costs a system call that does nothing.
	knownChunks = 16 << 10
	// maxSpan is the widest that patches may lie and be applied with one write.
	maxSpan = 16 << 10
	// maxWriteFromReserve is the largest write that may use up the reserve: enough for
	// metadata, so that deletes work on a full host.
	maxWriteFromReserve = 32 << 10
)

// A span is the bytes from lo up to hi.
type span struct{ lo, hi int64 }

func spanAt(offset int64, length int) span { return span{offset, offset + int64(length)} }

func spanOf(patches ...fabric.Patch) span {
	s := span{lo: math.MaxInt64}
	for _, p := range patches {
		s = span{min(s.lo, p.Offset), max(s.hi, p.Offset+wire.Extent(p))}
	}
	return s
}

func (s span) overlaps(t span) bool { return max(s.lo, t.lo) < min(s.hi, t.hi) }

// overlay lays patches over p, which holds the bytes at offset, and reports
// whether any of them touched it.
func overlay(p []byte, offset int64, patches []fabric.Patch) (touched bool) {
	for _, patch := range patches {
		lo, hi := max(offset, patch.Offset), min(offset+int64(len(p)), patch.Offset+wire.Extent(patch))
		if lo >= hi {
			continue
		}
		touched = true
		if part := p[lo-offset : hi-offset]; patch.Zeros != 0 {
			clear(part)
		} else {
			copy(part, patch.Data[lo-patch.Offset:])
		}
	}
	return touched
}

// A fastArea is the home of the Fast space, which logged patches reach after
// their ack. By then it is too late to refuse one, so space is reserved first.
type fastArea struct {
	area
	spaceReserve spaceReserve
	wipes        wipeSet
	known        [knownChunks]atomic.Int64 // 1 + a chunk's number, at that number's place
	scratch      [maxSpan]byte             // for apply

	spared         *sparedFile // the area's file
	recordedSpares atomic.Pointer[spareTable]
	hasFarSpares   atomic.Bool // whether their space has been taken from the host
	isPreallocated atomic.Bool // likewise for the start of Fast
	isReplaying    bool
}

var zeroChunk [chunkSize]byte

func punches(p fabric.Patch) bool { return p.Zeros >= chunkSize }

// chunksOf returns the numbers of the chunks in which p needs space.
func chunksOf(p fabric.Patch) span {
	length := wire.Extent(p)
	if length == 0 || punches(p) {
		return span{}
	}
	return span{p.Offset / chunkSize, (p.Offset+length-1)/chunkSize + 1}
}

// reserved reports, without I/O, whether patches are known to have space.
func (f *fastArea) reserved(patches ...fabric.Patch) bool {
	for _, p := range patches {
		for c := chunksOf(p); c.lo < c.hi; c.lo++ {
			if f.known[c.lo%knownChunks].Load() != c.lo+1 {
				return false
			}
		}
	}
	return true
}

func (f *fastArea) reserve(patches []fabric.Patch, maySpendReserve bool) error {
	for _, p := range patches {
		if f.reserved(p) {
			continue
		}
		c := chunksOf(p)
		allocate := func() error { return f.allocate(c.lo*chunkSize, min(c.hi*chunkSize, f.size)-c.lo*chunkSize) }
		err := allocate()
		if maySpendReserve && isNoSpace(err) {
			err = f.spaceReserve.spendOn(allocate)
		}
		if err != nil {
			return err
		}
		for ; c.lo < c.hi; c.lo++ {
			f.known[c.lo%knownChunks].Store(c.lo + 1)
		}
	}
	return nil
}

// setRoomAside takes the space that must be there when the host is full, as far as the host has any.
func (f *fastArea) setRoomAside() {
	// The flag is set first, so that a punch in the meantime clears it.
	if !f.isPreallocated.Swap(true) && f.allocate(0, min(fabric.Preallocated, f.size)) != nil {
		f.isPreallocated.Store(false) // The next patrol tries again.
	}
	f.spaceReserve.refill()
	f.reserveSpares()
}

// apply writes patches in order. Only one caller may be at it.
func (f *fastArea) apply(patches []fabric.Patch) error {
	return f.withReserve(func() error { return f.tryApply(patches) })
}

// withReserve makes a change that has been acked, and so cannot be refused.
func (f *fastArea) withReserve(change func() error) error {
	err := change()
	var lacking spareSpaceError
	for bought := int64(0); errors.As(err, &lacking) && lacking.at > bought; err = change() {
		if f.buySpares(lacking.at) != nil {
			break
		}
		bought = lacking.at
	}
	if isNoSpace(err) { // a punch or a crash took back what was reserved
		err = f.spaceReserve.spendOn(change)
	}
	return err
}

func (f *fastArea) tryApply(patches []fabric.Patch) error {
	for len(patches) > 0 {
		n := countNear(patches)
		if err := f.applyNear(patches[:n]); err != nil {
			return err
		}
		patches = patches[n:]
	}
	return f.boundWipes()
}

// countNear returns how many of the first patches lie within maxSpan, and at least 1.
func countNear(patches []fabric.Patch) int {
	all := spanOf(patches[0])
	for n := 1; n < len(patches); n++ {
		next := spanOf(patches[n])
		all = span{min(all.lo, next.lo), max(all.hi, next.hi)}
		if all.hi-all.lo > maxSpan {
			return n
		}
	}
	return len(patches)
}

func (f *fastArea) applyNear(patches []fabric.Patch) error {
	s := spanOf(patches...)
	if punches(patches[0]) { // which is too wide to be near another
		f.wipes.add(s)
		return nil
	}
	if err := f.makeWay(s); err != nil {
		return err
	}
	if len(patches) > 2 {
		if page := f.scratch[:s.hi-s.lo]; f.readCached(page, s.lo) == nil {
			overlay(page, s.lo, patches)
			return f.write(page, s.lo)
		}
	}
	for _, p := range patches {
		var err error
		if p.Zeros != 0 {
			err = f.writeZeros(spanOf(p))
		} else {
			err = f.write(p.Data, p.Offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fastArea) writeZeros(s span) error {
	for ; s.lo < s.hi; s.lo += chunkSize {
		if err := f.write(zeroChunk[:min(chunkSize, s.hi-s.lo)], s.lo); err != nil {
			return err
		}
	}
	return nil
}

// A spaceReserve is a file of space held back from the host. It is given up a chunk
// at a time, just before that chunk is needed, or Bulk writes would take it all.
// It holds no data, so nothing that happens to it is an error.
type spaceReserve struct {
	mu         sync.Mutex
	file       file // nil if it could not be made
	size, full int64
}

func (r *spaceReserve) open(dir directory, ringSize int64) {
	if f, err := dir.Open(reserveName, true); err == nil {
		size, _ := f.Size()
		r.file, r.size, r.full = f, size/chunkSize*chunkSize, ringSize/2/chunkSize*chunkSize
	}
}

// spendOn gives up space until attempt finds enough, or none is left.
func (r *spaceReserve) spendOn(attempt func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	err := attempt()
	for isNoSpace(err) && r.size > 0 && r.file.Truncate(r.size-chunkSize) == nil {
		r.size -= chunkSize
		err = attempt()
	}
	return err
}

func (r *spaceReserve) refill() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.size < r.full && r.file.Allocate(r.size, chunkSize) == nil {
		r.size += chunkSize
	}
}

func (r *spaceReserve) close() {
	if r.file != nil {
		r.file.Close()
	}
}
