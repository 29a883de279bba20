package enclosure

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"shoal/internal/fabric"
)

// A wipe is a patch of zeros that is large enough to give its space back to the host. For a
// slab that has been used, that frees hundreds of thousands of extents, and takes many
// seconds. So the committer only notes the range as unpunched, and punches it in short
// turns between its commits. Until a range is punched:
//
//   - Zeros are laid over whatever is read from it.
//   - A write into it first zeroes its own chunks, and takes them out of the range.
//   - No checkpoint passes the record that has the wipe, so a replay notes the range again.
//
// The log would fill behind that record. So the committer restates what is still unpunched,
// in a new record of ordinary zero patches, and a checkpoint may then go as far as that one.
// An opening does the same. Such a checkpoint keeps the epoch from before the wipe: if the
// restatement rots, the old bytes come back, and the drive must not vouch for them.
const (
	// punchTurn is about how long the committer punches at a time.
	punchTurn = 10 * time.Millisecond
	// maxPunch bounds one punch, which may go from a hole straight into a crowd of extents.
	maxPunch = 16 << 20
	// maxUnpunched bounds the ranges, so that a restatement is well under a quarter of the log.
	maxUnpunched = 8 << 10
)

// A wipeSet is the unpunched ranges of Fast. Only the committer changes it.
type wipeSet struct {
	mu     sync.Mutex
	ranges []span // in order, and apart
	// punchSize grows while punches are quick, and shrinks while they are slow.
	punchSize int64
}

func (w *wipeSet) isEmpty() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.ranges) == 0
}

// overlapping returns the indexes, from i up to j, of the ranges that overlap s.
func (w *wipeSet) overlapping(s span) (i, j int) {
	i = sort.Search(len(w.ranges), func(n int) bool { return w.ranges[n].hi > s.lo })
	for j = i; j < len(w.ranges) && w.ranges[j].overlaps(s); {
		j++
	}
	return i, j
}

// within returns the parts of s that are unpunched, as patches of zeros. Anybody may call it.
func (w *wipeSet) within(s span) (zeros []fabric.Patch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, j := w.overlapping(s)
	for _, r := range w.ranges[i:j] {
		lo, hi := max(r.lo, s.lo), min(r.hi, s.hi)
		zeros = append(zeros, fabric.Patch{Offset: lo, Zeros: hi - lo})
	}
	return zeros
}

func (w *wipeSet) add(s span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, j := w.overlapping(s)
	if i < j {
		s = span{min(s.lo, w.ranges[i].lo), max(s.hi, w.ranges[j-1].hi)}
	}
	w.ranges = slices.Replace(w.ranges, i, j, s)
	w.punchSize = chunkSize
}

func (w *wipeSet) remove(s span) {
	w.mu.Lock()
	defer w.mu.Unlock()
	i, j := w.overlapping(s)
	if i == j {
		return
	}
	ends := []span{{w.ranges[i].lo, s.lo}, {s.hi, w.ranges[j-1].hi}}
	w.ranges = slices.Replace(w.ranges, i, j, slices.DeleteFunc(ends, func(end span) bool { return end.lo >= end.hi })...)
}

// restatement returns a record, with room for its whole footprint, that wipes what is unpunched.
func (f *fastArea) restatement() []byte {
	record := allocateAligned(int(f.restatementSize()))[:recordHeaderSize]
	return appendPatches(record, f.wipes.within(span{0, f.size}))
}

// restatementSize is a bound on how much of the log that takes.
func (f *fastArea) restatementSize() int64 {
	return footprint(recordHeaderSize + len(f.wipes.ranges)*maxPatchOverhead)
}

// makeWay zeroes what is unpunched of the chunks that s touches. It writes the zeros, since
// a punch would give back the space that has been reserved there.
func (f *fastArea) makeWay(s span) error {
	if f.wipes.isEmpty() {
		return nil
	}
	chunks := span{s.lo / chunkSize * chunkSize, (s.hi + chunkSize - 1) / chunkSize * chunkSize}
	for _, zeros := range f.wipes.within(chunks) {
		if err := f.writeZeros(spanOf(zeros)); err != nil {
			return err
		}
	}
	f.wipes.remove(chunks)
	return nil
}

// boundWipes punches the smallest ranges while there are too many.
func (f *fastArea) boundWipes() error {
	for len(f.wipes.ranges) > maxUnpunched {
		smallest := slices.MinFunc(f.wipes.ranges, func(a, b span) int { return cmp.Compare(a.hi-a.lo, b.hi-b.lo) })
		if err := f.punchOut(smallest); err != nil {
			return err
		}
	}
	return nil
}

// punchForATurn punches at least one piece. There must be some.
func (f *fastArea) punchForATurn() error {
	w := &f.wipes
	for turn := time.Now(); ; {
		piece, began := w.ranges[0], time.Now()
		piece.hi = min(piece.hi, (piece.lo+w.punchSize)/chunkSize*chunkSize)
		if err := f.withReserve(func() error { return f.punchOut(piece) }); err != nil {
			return err
		}
		if took := time.Since(began); took < punchTurn/2 {
			w.punchSize = min(2*w.punchSize, maxPunch)
		} else if took > punchTurn {
			w.punchSize = max(w.punchSize/2, chunkSize)
		}
		if w.isEmpty() || time.Since(turn) >= punchTurn {
			return nil
		}
	}
}

// punchOut zeroes an unpunched piece, and frees its space if the file system can.
func (f *fastArea) punchOut(piece span) error {
	err := f.punch(piece.lo, piece.hi-piece.lo)
	f.isPreallocated.Store(false)
	for c := piece.lo / chunkSize; c*chunkSize < piece.hi; c++ {
		f.known[c%knownChunks].CompareAndSwap(c+1, 0)
	}
	if errors.Is(err, errors.ErrUnsupported) {
		err = f.writeZeros(piece)
	}
	if err == nil {
		f.wipes.remove(piece)
	}
	return err
}

// takePunchTurn is the committer's turn at the wipes.
func (d *drive) takePunchTurn() {
	if d.unlocked(d.fast.punchForATurn) != nil {
		return
	}
	d.advance(0)
	d.isResting = true
	time.AfterFunc(d.timing.punchRest, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.isResting = false
		d.commitWanted.Signal()
	})
}

// needsRestatement reports whether unpunched ranges keep too much of the log from being freed.
// Beside a quarter, the smallest log has room for the largest record, and for a restatement.
func (d *drive) needsRestatement() bool {
	return !d.fast.wipes.isEmpty() && d.head-d.settled >= uint64(d.log.size/4)
}

// restate logs the unpunched ranges at the head.
func (d *drive) restate() {
	record, position, epoch := d.fast.restatement(), d.head, d.epoch.Load()
	if d.unlocked(func() error { return d.log.commit(record, position, epoch) }) == nil {
		d.settled = position
		d.advance(footprint(len(record)))
	}
}

// carryWipesOver gives the log of a new incarnation its start, and returns the epoch for
// its first checkpoint. That is before the log's first record, if a wipe is unfinished.
// The record goes where the old log ended, which must stay whole until that checkpoint.
func (s *store) carryWipesOver() (tail, epoch uint64, _ error) {
	end := s.start.head
	hasRoom := end+uint64(s.fast.restatementSize()) <= s.super.tail+uint64(s.log.size)
	for !hasRoom && !s.fast.wipes.isEmpty() {
		if err := s.fast.punchForATurn(); err != nil {
			return 0, 0, err
		}
	}
	s.start = logStart{epoch: s.super.epoch, settledEpoch: min(s.start.settledEpoch, s.super.epoch)}
	if s.fast.wipes.isEmpty() {
		s.start.settledEpoch = s.start.epoch
		return 0, s.start.epoch, nil
	}
	record := s.fast.restatement()
	s.start.head = end + uint64(footprint(len(record)))
	return end, s.start.settledEpoch, s.log.commit(record, end, s.start.epoch)
}
