package writebehind

import (
	"slices"
	"time"

	"shoal/internal/nfsclient"
)

// A page that several programs map may be of any of them. If one is killed during an outage, the page
// must not go over what its job's rerun has written. Its twin does not show a rerun that wrote the old bytes again,
// or left a hole. But the others may want the page. So:
//
//   - Without an outage, the kill changes nothing here. Pools of workers are often ended so. See the mount's mappers.go.
//   - After one, the file is looked at before anything is sent. If it is unchanged, the kill is forgotten.
//   - Otherwise the page is an orphan as of the kill, however long it has waited in the kernel or for room.

// lastPagesWithin is how long after an outage the pages that it has held up are taken to be coming.
const lastPagesWithin = time.Minute

// A Sharer is a program that may have stored into a page. It must be comparable.
type Sharer interface {
	// LeftAt returns 0 unless its job has been broken off. It must not wait for the file.
	LeftAt() nfsclient.Date
}

// heldSince returns since when an outage may have held up a block that has lost a sharer, or 0.
func (f *File) heldSince(b *block) (since nfsclient.Date) {
	if len(b.sharers) == 0 {
		return 0
	}
	outage := f.Pool.LastOutage()
	if outage.End == 0 || time.Duration(f.Pool.Now()-outage.End) > lastPagesWithin {
		return 0
	}
	for _, s := range b.sharers {
		since = earlier(since, s.LeftAt())
	}
	if since == 0 {
		return 0
	}
	since = max(since, outage.Start, f.unchangedUntil, b.renewedAt, f.lastPage.storedAt)
	if since > outage.End {
		return 0
	}
	return since
}

// orphanIfLeaseIsLost comes before each copy of a block. A job's rerun that has been acked has either waited for
// the block, or taken its lease away. To go by the outage alone would fail living jobs whenever all front-ends pause.
func (f *File) orphanIfLeaseIsLost(b *block) {
	if b.mayHaveLeftAt == 0 || !b.cover.IsLost() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	b.orphan(max(b.mayHaveLeftAt, b.renewedAt))
}

// A storedPage is the latest that no outage had held up. Its successors must not be refused for it.
type storedPage struct {
	storedAt nfsclient.Date
	ctime    nfsclient.Time // of the file just then, if that is known
}

func (f *File) notePageStored(b *block) {
	if len(b.sharers) > 0 && !b.isOrphan && f.heldSince(b) == 0 {
		f.lastPage = storedPage{f.Pool.Now(), b.change.After.Ctime}
	}
}

// isUnchangedSince is true also if the last change was that page, and came too shortly before for the clocks to tell.
func (f *File) isUnchangedSince(ctime nfsclient.Time, date nfsclient.Date) bool {
	isOwn := f.lastPage.storedAt != 0 && f.lastPage.storedAt <= date && ctime == f.lastPage.ctime
	return isOwn || isBefore(ctime, date)
}

// earlier takes 0 for no date.
func earlier(a, b nfsclient.Date) nfsclient.Date {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// lookAfterOutage comes before any block changes the file.
func (f *File) lookAfterOutage() {
	const maxLooks = 2 // The outage may hold up the first.
	f.settling.Lock()
	defer f.settling.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	isHeld := func(b *block) bool { return f.heldSince(b) != 0 }
	for range maxLooks {
		if f.lookedAt >= f.Pool.LastOutage().End || !slices.ContainsFunc(f.blocks, isHeld) {
			return
		}
		f.renewIfUnchanged()
	}
}
