package writebehind

import (
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/nfsclient"
)

// Once a program has gone, its job may be run again elsewhere before its blocks reach the cluster.
// So every copy of a block bears the last time at which all its writers were seen to be there:
//
//   - While they are, that is the time of sending, and the block is stored in the end.
//   - Otherwise it is an orphan, and the cluster refuses it if it would undo anything newer.
//   - The cluster also refuses for age alone, or after a pause. So a refused orphan is dropped
//     only if the file has changed since its date. That is a failure, which every open file hears of.
//
// The writers are asked as each copy goes into the socket. So nothing depends on the kernel's
// reporting a death, which it may do late, or not at all.
//
// It would be simpler to date every block by when it was written. But the cluster refuses an old
// block whole, for one newer byte or a chmod. Living programs would lose bytes to their neighbours.

// A Writer is a program that has written to a file. It must be comparable.
type Writer interface {
	// IsThere is false once its job may be taken to have ended. It must not wait for the file.
	IsThere() bool
}

// An Origin says whose some bytes are. Those of the zero Origin never become orphans.
type Origin struct {
	Writers []Writer
	// LeftAt, unless 0, says that the writers have gone already, and when.
	LeftAt nfsclient.Date
	// Sharers are for a mapped page. See sharers.go.
	Sharers []Sharer
	// MayHaveLeftAt, unless 0, is for a mapped page that may be of a program which nobody has seen. See orphanIfLeaseIsLost.
	MayHaveLeftAt nfsclient.Date
	// Waits says that the writer is about to flush them.
	Waits bool
	// Opened, unless it is nil, is the mark of the writer's open file. Its write stops at any failure since then.
	Opened *Mark
}

// ErrOvertaken is the failure of an orphan.
var ErrOvertaken = errors.New("the writes of a program that has ended were dropped, since the file has changed after it")

func (f *File) noteOrigin(b *block, origin Origin) {
	for _, w := range origin.Writers {
		if !slices.Contains(b.writers, w) {
			b.writers = append(b.writers, w)
		}
	}
	for _, s := range origin.Sharers {
		if !slices.Contains(b.sharers, s) {
			b.sharers = append(b.sharers, s)
		}
	}
	b.mayHaveLeftAt = earlier(b.mayHaveLeftAt, origin.MayHaveLeftAt)
	if origin.LeftAt != 0 {
		b.orphan(f.exit.dateFor(origin.LeftAt))
	}
}

// An exit is the time in which the pages of programs that have left are still coming. One may replace
// an earlier version of itself that was stored only just now, and must not be refused for that.
// So their date keeps up for as long as blocks are stored without a break.
type exit struct{ began, date nfsclient.Date }

func (e *exit) dateFor(leftAt nfsclient.Date) nfsclient.Date {
	if e.began != leftAt {
		*e = exit{began: leftAt, date: leftAt}
	}
	return e.date
}

func (e *exit) noteStored(now nfsclient.Date) {
	const longestBreak = time.Second
	if e.began != 0 && time.Duration(now-e.date) < longestBreak {
		e.date = now
	}
}

func (b *block) orphan(noLaterThan nfsclient.Date) {
	b.isOrphan = true
	b.wantedAt = min(b.wantedAt, noLaterThan)
}

// lookForWritersOf must be given a time from before the call.
func (f *File) lookForWritersOf(b *block, now nfsclient.Date) {
	if since := f.heldSince(b); since != 0 {
		b.orphan(since)
	}
	hasGone := func(w Writer) bool { return !w.IsThere() }
	b.isOrphan = b.isOrphan || slices.ContainsFunc(b.writers, hasGone)
	if !b.isOrphan {
		b.wantedAt = now
	}
}

// lookForWriters keeps the dates of the blocks that cannot be sent.
func (f *File) lookForWriters() {
	now := f.Pool.Now()
	for _, b := range f.blocks {
		f.lookForWritersOf(b, now)
	}
	f.sendFillingIfOrphan()
}

func (f *File) watchWriters() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lookTimer = nil
	if len(f.blocks) > 0 {
		f.lookForWriters()
		f.lookTimer = time.AfterFunc(lookInterval, f.watchWriters)
	}
}

// sendFillingIfOrphan keeps later bytes from joining an orphan.
func (f *File) sendFillingIfOrphan() {
	if f.filling != nil && f.filling.isOrphan {
		f.sendFilling(nfsclient.FileSync)
	}
}

func (f *File) departureOf(b *block) nfsclient.Departure {
	return func(now nfsclient.Date) nfsclient.Date {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.lookForWritersOf(b, now)
		if b.isOrphan {
			return b.wantedAt
		}
		return 0
	}
}

// renewOrphans is for an orphan whose copy of the given date has been refused. It reports whether
// that may be sent again. An orphan whose file is as it left it may as well have been written now.
//
// It looks at the file once for all its orphans, since the first that is stored will change it.
func (f *File) renewOrphans(refused *block, date nfsclient.Date) bool {
	const pause = 20 * time.Millisecond // The refusal may have been for the rate of calls.
	time.Sleep(pause)
	f.settling.Lock()
	defer f.settling.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if refused.wantedAt > date {
		return true
	}
	f.renewIfUnchanged()
	return refused.wantedAt > date
}

// renewIfUnchanged needs settling and mu, and unlocks mu while it asks for the file's ctime.
func (f *File) renewIfUnchanged() {
	f.lookForWriters()
	f.mu.Unlock()
	askedAt := f.Pool.Now()
	attr, err := f.Pool.Client(nfsclient.Cred{}, f.Affinity).GetAttr(context.Background(), f.Handle)
	f.mu.Lock()
	f.lookedAt = askedAt
	if err != nil {
		return
	}
	var heldSince nfsclient.Date
	for _, b := range f.blocks {
		heldSince = earlier(heldSince, f.heldSince(b))
		if b.isOrphan && f.isUnchangedSince(attr.Ctime, b.wantedAt) {
			b.wantedAt = max(b.wantedAt, askedAt)
			b.renewedAt = askedAt
		}
	}
	if f.isUnchangedSince(attr.Ctime, heldSince) {
		f.unchangedUntil = askedAt
	}
	if isBefore(attr.Ctime, f.exit.date) {
		f.exit.date = max(f.exit.date, askedAt) // for the pages that have yet to come
	}
}

// NoteClose is for a writer's close, which may be the one that it makes by ending. Its blocks would then
// bear the date of the last look, and be refused for what another machine did while it still ran.
//
// One that was last seen long ago may have been ending ever since, and its blocks keep their date.
// It is not for one that has been killed, whose job may have been run again while it was dying.
func (f *File) NoteClose(isCloser func(Writer) bool, at nfsclient.Date) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isAnotherGone := func(w Writer) bool { return !isCloser(w) && !w.IsThere() }
	for _, b := range f.blocks {
		wasJustSeen := time.Duration(at-b.wantedAt) < 2*maxDelay
		if wasJustSeen && slices.ContainsFunc(b.writers, isCloser) && !slices.ContainsFunc(b.writers, isAnotherGone) {
			b.wantedAt = max(b.wantedAt, at)
		}
	}
}

// Disown is for writers that are known to have gone by the given date, whatever they say themselves.
func (f *File) Disown(hasGone func(Writer) bool, asOf nfsclient.Date) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.blocks {
		if slices.ContainsFunc(b.writers, hasGone) {
			b.orphan(asOf)
		}
	}
	f.sendFillingIfOrphan()
}
