package enclosure

import (
	"slices"
	"sync"
	"time"
)

// A Fast write takes these steps, with all that are ready at the same time:
//
//  1. It is decided, and joins pending. Later writes are decided against it.
//  2. It is appended to the log, and synced.
//  3. It is durable: readers see it, and it is acked.
//  4. It is applied to the Fast file's page cache, and leaves pending.
//  5. A checkpoint syncs that file, and frees its place in the log.
//
// Applying first and syncing afterwards would be simpler, but the kernel may
// write a page back at any time, and half of an Op could then survive a crash.
type commitState struct {
	pending     []entry
	durable     int    // pending[:durable] have reached step 3
	loggedEpoch uint64 // the epoch after all of pending

	// Log positions. Records before head have reached step 4; before tail, step 5.
	tail, head uint64
	// settled is how far a checkpoint may go. It is head, unless a wipe is unfinished: see wipe.go.
	settled uint64
	// settledEpoch is what such a checkpoint records. The drive's own epoch may be later,
	// and would vouch for writes that only the log has.
	settledEpoch uint64
	isResting    bool // from punching

	commitWanted, checkpointWanted sync.Cond
	ringFull                       bool // the committer waits for a checkpoint
}

// An entry is a write; or an answer that waits for the writes before it, with an
// empty span; or the raising of the epoch, with no request either.
type entry struct {
	span    span
	request *request
	epoch   uint64 // the drive's, after this entry
}

func (e *entry) writes() bool { return e.span != span{} }

// enqueue logs r's patches if outcome is nil, and answers r when all that is
// pending now is durable.
func (d *drive) enqueue(r *request, outcome error) error {
	e := entry{request: r, epoch: d.loggedEpoch}
	if r.outcome = outcome; outcome == nil {
		e.span = spanOf(r.Patches...)
	}
	d.pending = append(d.pending, e)
	d.commitWanted.Signal()
	return errHeld
}

// logRaise sends the wanted epoch to the log, unless Bulk writes of the old one
// are under way. It is called again when they end.
func (d *drive) logRaise() {
	if d.raising > d.loggedEpoch && len(d.writing) == 0 {
		d.loggedEpoch = d.raising
		d.pending = append(d.pending, entry{epoch: d.raising})
		d.commitWanted.Signal()
	}
}

func (d *drive) commitLoop() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.failure == nil {
		n, size := d.nextGroup()
		restates := d.needsRestatement()
		if restates {
			size = d.fast.restatementSize()
		}
		if d.ringFull = d.head+uint64(size) > d.tail+uint64(d.log.size); d.ringFull {
			d.checkpointWanted.Signal()
		}
		switch {
		case !d.fast.wipes.isEmpty() && !d.isResting:
			d.takePunchTurn()
		case restates && !d.ringFull:
			d.restate()
		case n > 0 && !d.ringFull:
			d.commit(d.pending[:n], size)
		default:
			d.commitWanted.Wait()
		}
	}
	return d.failure
}

// nextGroup returns how many pending entries fit in a record, and a bound on
// that record's footprint.
func (d *drive) nextGroup() (n int, size int64) {
	length := recordHeaderSize
	for ; n < len(d.pending); n++ {
		if e := &d.pending[n]; e.writes() {
			more := e.request.DataLength() + len(e.request.Patches)*maxPatchOverhead
			if footprint(length+more) > maxRecordSize {
				break
			}
			length += more
		}
	}
	return n, footprint(length)
}

// commit takes group, which others only ever append to, through steps 2 to 4.
func (d *drive) commit(group []entry, size int64) {
	position, epoch := d.head, group[len(group)-1].epoch
	var logged int64
	if epoch > d.epoch.Load() || slices.ContainsFunc(group, func(e entry) bool { return e.writes() }) {
		appendRecord := func() (err error) {
			logged, err = d.appendRecord(group, size, position, epoch)
			return err
		}
		if d.unlocked(func() error { return d.progress.commits.do(appendRecord) }) != nil {
			return
		}
	}

	d.durable = len(group)
	d.epoch.Store(epoch)
	var outboxes []*outbox
	for _, e := range group {
		if e.writes() {
			d.versions.Wrote(e.request.Compare, e.request.Patches)
		}
		if r := e.request; r != nil {
			if o := r.reply(r.outcome); !slices.Contains(outboxes, o) {
				outboxes = append(outboxes, o)
			}
		}
	}
	d.retryParked()

	if d.unlocked(func() error {
		deliver(outboxes)
		return d.progress.commits.do(func() error { return d.applyGroup(group) })
	}) != nil {
		return
	}
	for _, e := range group {
		if e.writes() {
			d.memo.apply(e.request.Patches...)
			d.spoilBatch(e.request.Patches)
		}
		if e.request != nil {
			d.release(e.request)
		}
	}
	d.pending, d.durable = slices.Delete(d.pending, 0, len(group)), 0
	d.advance(logged)
}

// advance moves the head past records that have been applied. Only the committer calls it,
// between its commits.
func (d *drive) advance(logged int64) {
	d.head += uint64(logged)
	if d.fast.wipes.isEmpty() {
		d.settled, d.settledEpoch = d.head, d.epoch.Load()
	}
	if d.needsCheckpoint() {
		d.checkpointWanted.Signal()
	}
}

// maxHurried is how many connections a commit or a Bulk round writes to by itself.
// Beyond that, waking their own goroutines costs less than delaying the next commit.
const maxHurried = 4

func deliver(outboxes []*outbox) {
	n := min(len(outboxes), maxHurried)
	for _, o := range outboxes[n:] {
		o.kick()
	}
	for _, o := range outboxes[:n] {
		o.hurry()
	}
}

// appendRecord returns how much of the log it used.
func (d *drive) appendRecord(group []entry, size int64, position, epoch uint64) (int64, error) {
	if epoch > d.epoch.Load() {
		if err := d.raiseBulk(epoch); err != nil {
			return 0, err
		}
	}
	defer observeSince(logSyncs, time.Now())
	buffer := getBuffer(int(size))
	defer buffer.release()
	record := buffer.bytes[:recordHeaderSize]
	for _, e := range group {
		if e.writes() {
			record = appendPatches(record, e.request.Patches)
		}
	}
	if err := d.log.commit(record, position, epoch); err != nil {
		return 0, err
	}
	// Syncing a file that has been removed succeeds, but keeps nothing.
	return footprint(len(record)), d.fast.verify()
}

func (d *drive) applyGroup(group []entry) error {
	for _, e := range group {
		if e.writes() {
			if err := d.fast.apply(e.request.Patches); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *drive) needsCheckpoint() bool {
	if d.claimant != d.owner.Load() || d.fast.hasUnrecordedSpare() {
		return true
	}
	return d.settled > d.tail && (d.ringFull || d.head-d.tail >= uint64(d.log.size/2))
}

func (d *drive) checkpointLoop() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.failure == nil {
		if !d.needsCheckpoint() {
			d.checkpointWanted.Wait()
			continue
		}
		tail, epoch := d.settled, d.settledEpoch
		d.super.owner = d.claimant
		if d.unlocked(func() error {
			defer observeSince(checkpointSyncs, time.Now())
			return d.checkpoint(tail, epoch)
		}) == nil {
			d.tail, d.ringFull = tail, false
			d.commitWanted.Signal()
			d.owner.Store(d.super.owner)
			d.retryParked()
		}
	}
	return d.failure
}

// emptyLog takes a last checkpoint, so that the next opening needs nothing from the log.
// The drive's workers must have ended.
func (d *drive) emptyLog() error {
	// The kernel reports a lost write only once, so a sync after a failed one proves nothing.
	if d.lastIOError != nil || d.settled == d.super.tail {
		return d.lastIOError
	}
	// The checkpoint's new label would hide that Fast has just been overwritten.
	if err := d.fast.verify(); err != nil {
		return err
	}
	return d.checkpoint(d.settled, d.settledEpoch)
}
