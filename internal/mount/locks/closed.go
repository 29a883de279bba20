package locks

import (
	"context"
	"slices"
	"time"

	"shoal/internal/lock"
	"shoal/internal/pace"
)

// close(2) returns before the kernel reports a last close, and the report queues behind page
// faults. Nothing tells whether a close was the last. So a request that is denied for a lock of
// this mount, whose file has lately had a close, waits a little for that report.
const (
	// reportDelay is how long a report may take once the kernel has no backlog.
	reportDelay = 50 * time.Millisecond
	// maxReportDelay is how long after a close its report is waited for at all.
	maxReportDelay = 10 * time.Second
	reportPoll     = 2 * time.Millisecond
)

// NoteClose is for each close(2) of a descriptor, by the given thread.
func (t *Table) NoteClose(f *File, thread uint32) {
	if !t.mayHaveLocksOn(f.Ino) {
		return
	}
	family := t.families.of(thread)
	t.mu.Lock()
	defer t.mu.Unlock()
	f.closedAt = time.Now()
	t.noteHolderClosed(f, family)
}

func (t *Table) mayHaveLocksOn(ino uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.holdings[ino]) > 0
}

// awaitClosedRivals reports whether it is worth asking again.
func (t *Table) awaitClosedRivals(ctx context.Context, r Request) bool {
	for quietSince := time.Now(); t.hasClosedRivals(r); {
		if t.isBacklogged() {
			quietSince = time.Now()
		}
		if time.Since(quietSince) > reportDelay {
			// A report that has come meanwhile may still be releasing its locks.
			return t.awaitClosings(ctx, r.File.Ino) == nil && !t.hasClosedRivals(r)
		}
		if pace.Sleep(ctx, reportPoll) != nil {
			return false
		}
	}
	return true
}

// hasClosedRivals reports whether a lock of this mount is in r's way, and may have had its last close.
func (t *Table) hasClosedRivals(r Request) bool {
	isInTheWay := func(held lock.Range) bool {
		return held.Overlaps(r.Range) && (held.Mode == lock.Exclusive || r.Mode == lock.Exclusive)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for owner, h := range t.holdings[r.File.Ino] {
		for f, taken := range h.byFile {
			if owner != r.Owner && time.Since(f.closedAt) < maxReportDelay && slices.ContainsFunc(taken, isInTheWay) {
				return true
			}
		}
	}
	return false
}
