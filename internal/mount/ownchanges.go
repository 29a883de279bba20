package mount

import (
	"context"
	"sync"

	"shoal/internal/nfsclient"
)

// The kernel's pages already show this mount's own writes, and to drop them needlessly can lose bytes: see pinned.go.
// The answer to a durable write has the file's ctime from just before it and from just after, and no ctime stands
// for two changes. So as long as those answers form a chain, nobody else has changed the file.

// maxLooseChanges bounds the answers that wait for an earlier link of the chain. Another machine's change leaves them all waiting.
const maxLooseChanges = 256

// ownChanges is that chain for one file. It is safe for concurrent use.
type ownChanges struct {
	mu sync.Mutex
	// shownUntil is the ctime up to which the kernel's pages show every change.
	shownUntil nfsclient.Time
	// lastNoted is the last ctime that the mount has been told. That of a busy file follows the clock of whichever
	// front-end is asked, so an earlier one may come after it, and then stands for changes too.
	lastNoted nfsclient.Time
	// loose has the ctime after each later write, by the ctime before it.
	loose map[nfsclient.Time]nfsclient.Time
	// failures counts the writes that may have left the pages different from the file. The first repaired of them have been followed by a drop.
	failures, repaired uint64
}

// noteWrite is for a write that has been stored, or has failed.
func (o *ownChanges) noteWrite(change nfsclient.Change, failure error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case failure != nil:
		o.failures++
	case !change.HasBefore:
	case change.CtimeBefore == o.shownUntil:
		o.advanceTo(change.After.Ctime)
	default:
		if o.loose == nil || len(o.loose) == maxLooseChanges {
			o.loose = map[nfsclient.Time]nfsclient.Time{}
		}
		o.loose[change.CtimeBefore] = change.After.Ctime
	}
}

func (o *ownChanges) advanceTo(ctime nfsclient.Time) {
	for o.shownUntil.Before(ctime) {
		o.shownUntil = ctime
		ctime = o.loose[ctime]
		delete(o.loose, o.shownUntil)
	}
}

func (o *ownChanges) explain(ctime nfsclient.Time) (isExplained bool, failures uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	isInChain := !ctime.Before(o.lastNoted) && !o.shownUntil.Before(ctime)
	return o.failures == o.repaired && isInChain, o.failures
}

func (o *ownChanges) noteShown(ctime nfsclient.Time, failures uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if ctime.Before(o.lastNoted) {
		o.shownUntil = ctime
	}
	o.lastNoted = ctime
	o.advanceTo(ctime)
	o.repaired = max(o.repaired, failures)
}

// dropOutdatedPages leaves the kernel no page that lacks a change up to the given ctime.
func (fs *fileSystem) dropOutdatedPages(ctx context.Context, n *node, ctime nfsclient.Time) error {
	isExplained, failures := n.ownChanges.explain(ctime)
	if !isExplained && n.hasPages.Load() {
		// The answer to the write that made this ctime may be on its way.
		if err := n.flush(ctx); err != nil {
			return err
		}
		if isExplained, _ = n.ownChanges.explain(ctime); isExplained {
			return nil
		}
		if err := fs.dropPages(ctx, n); err != nil {
			return err
		}
	}
	n.ownChanges.noteShown(ctime, failures)
	return nil
}
