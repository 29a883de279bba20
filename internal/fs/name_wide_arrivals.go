package fs

import (
	"sync"

	"shoal/internal/fs/schema"
)

// Lost races show a crowd in a new directory late. A put there claims its records, which takes two swaps of the
// directory's leaf. So a crowd of puts fills that leaf with intents and splits it, and the widening for which they
// then wait loses race after race. A session can tell sooner that a crowd has come: another session has
// only just made the directory, and already many of this one's requests are on their way to add a name there.

// crowdedArrivals is how many must be. With fewer, one uploader's ten threads would widen its small directories.
const crowdedArrivals = crowdedNames

// A dirRef is a directory as a request names it: by its inode, or by its path.
type dirRef struct {
	ino  Ino
	path string
}

// arrivalCounts counts a session's creates and puts in progress.
type arrivalCounts struct {
	mu     sync.Mutex
	counts map[dirRef]int
}

// add changes the count of a directory, and returns it.
func (a *arrivalCounts) add(dir dirRef, n int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts == nil {
		a.counts = map[dirRef]int{}
	}
	count := a.counts[dir] + n
	if count == 0 {
		delete(a.counts, dir)
	} else {
		a.counts[dir] = count
	}
	return count
}

// prepareForCrowd returns a prerequisite if the directory of a slot should be widened, or made busy, before that is filled.
func (m *mutation) prepareForCrowd(ref dirRef, s *slot) error {
	f, dir := m.f, s.parent
	if dir.Layout == schema.Wide || s.Written != 0 || len(f.session.Map().Sessions) <= crowdedSessions {
		return nil
	}
	// Nothing but a client's own setting moves a directory's atime, so that stands for its birth.
	age := f.now() - dir.Atime
	isNew := -crowdedTime < age && age < crowdedTime
	switch {
	case !isNew || f.arrivals.add(ref, 0) < crowdedArrivals:
		return nil
	case dir.Ino.Session() != f.session.ID():
		path := m.unlisted
		return prerequisite(func() error {
			err := f.widenFirst(dir.Ino)()
			if err == nil && path != nil {
				f.listLater(path) // Otherwise every writer's first put would claim its records.
			}
			return err
		})
	case m.unlisted != nil && dir.BusyUntil == 0:
		// The directory's maker cannot tell a crowd from one uploader. But its claims must not take in
		// the inode, for which the other sessions would wait before they could even begin to widen.
		return prerequisite(func() error { return f.makeBusy(m.ctx, dir.Ino, false) })
	}
	return nil
}
