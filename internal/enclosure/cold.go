package enclosure

import (
	"math/rand/v2"

	"shoal/internal/fabric"
)

// Most metadata is in no cache. To block a thread for each read that misses, and to find it a page,
// costs several times what the disk does. So while reads of Fast keep missing, they go to the
// disk in batches, past the page cache. See journal/design/cold-metadata.md.
//
// What a batch has read stands for the file, as the memo does. The kernel writes dirty pages back
// before a direct read, so it has every write that had left pending when the batch began.
// A read that a write overlaps in leaving pending after that is done again the usual way, as is one that fails.
type coldState struct {
	coldPatrols int        // until a miss is no longer expected
	gathering   []*request // for the next batches
	batch       *batch     // that is at the disk, or nil
}

type batch struct {
	requests []*request
	reads    []directRead // by request; the reader's own until it has the lock again
	patrols  int          // that have found it at the disk
}

const (
	maxBatch       = 64
	maxBatchedRead = 16 << 10
	// One miss in cacheOdds goes through the page cache, so that whatever is popular soon gets there.
	cacheOdds = 32
)

// fastBlocks returns the whole blocks of Fast that a read may look at, as bytes.
func (r *request) fastBlocks() span {
	s := spanAt(r.Offset, r.Length)
	if len(r.Compare.Data) > 0 {
		compared := spanOf(r.Compare)
		s = span{min(s.lo, compared.lo), max(s.hi, compared.hi)}
	}
	blocks := blocksOf(s)
	return span{blocks.lo * blockSize, blocks.hi * blockSize}
}

// expectMisses is called at each miss.
func (d *drive) expectMisses() { d.coldPatrols = 2 }

// shouldBatch asks the page cache first, since a read that misses would start the disk by itself.
func (d *drive) shouldBatch(r *request, wanted span) bool {
	if d.coldPatrols == 0 || r.wasBatched || r.coldness > 0 || r.writes() || r.Urgent || r.Space != fabric.Fast {
		return false
	}
	if s := r.fastBlocks(); s.hi-s.lo > maxBatchedRead || rand.N(cacheOdds) == 0 || !d.fileIsPlain() {
		return false
	}
	return !d.fast.file.Cached(dataStart+wanted.lo, int(wanted.hi-wanted.lo))
}

// fileIsPlain reports whether every byte of Fast is at its own place in the file: none is
// in a spare, or has yet to be wiped.
func (d *drive) fileIsPlain() bool {
	return len(d.fast.spared.table.Load().used()) == 0 && d.fast.wipes.isEmpty()
}

func (d *drive) joinBatch(r *request) error {
	d.expectMisses()
	r.wasBatched = true
	d.gathering = append(d.gathering, r)
	if d.batch == nil {
		d.startBatches()
	}
	return errHeld
}

// startBatches starts a reader, which goes on for as long as d.batch is its own and requests gather.
func (d *drive) startBatches() {
	b := new(batch)
	d.batch = b
	d.workers.Go(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		for d.batch == b && d.failure == nil && len(d.gathering) > 0 {
			d.readBatch(b)
		}
		if d.batch == b {
			d.batch = nil
		}
	})
}

func (d *drive) readBatch(b *batch) {
	n := min(len(d.gathering), maxBatch)
	*b = batch{requests: d.gathering[:n:n], reads: b.reads[:0]}
	d.gathering = d.gathering[n:]
	if !d.fileIsPlain() {
		d.retry(b.take())
		return
	}
	for _, r := range b.requests {
		s := r.fastBlocks()
		into := getBuffer(int(s.hi - s.lo))
		defer into.release()
		b.reads = append(b.reads, directRead{into: into.bytes, offset: dataStart + s.lo})
	}
	if d.unlocked(func() error {
		d.fast.file.ReadAllDirect(b.reads)
		return nil
	}) != nil {
		return
	}
	for i, r := range b.take() {
		if b.reads[i].isDone && !r.spoiled {
			r.fetched = b.reads[i].into
		}
		if d.failure == nil {
			outcome := d.execute(r)
			r.fetched = nil
			d.conclude(r, outcome)
		}
	}
}

func (b *batch) take() []*request {
	requests := b.requests
	b.requests = nil
	return requests
}

// spoilBatch is told of each write that leaves pending.
func (d *drive) spoilBatch(patches []fabric.Patch) {
	if d.batch == nil {
		return
	}
	for _, r := range d.batch.requests {
		read := r.fastBlocks()
		for _, p := range patches {
			r.spoiled = r.spoiled || spanOf(p).overlaps(read)
		}
	}
}

// ageBatch is called at each patrol. A bad block can take seconds to fail, and must hold up no other read.
func (d *drive) ageBatch() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.coldPatrols = max(d.coldPatrols-1, 0)
	b := d.batch
	if b == nil {
		return
	}
	b.patrols++
	if b.patrols > 1 {
		waiting := append(b.take(), d.gathering...)
		d.batch, d.gathering = nil, nil
		d.retry(waiting)
	}
}
