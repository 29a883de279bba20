package fs

import (
	"strings"
	"sync"

	"shoal/internal/fs/schema"
)

// A put into a new directory claims its records, which takes two swaps of the directory's leaf. A crowd of
// puts fills that leaf with intents and splits it, and the widening for which they then wait loses race after race.
// So lost races show this crowd too late. A session can tell sooner that it has come: another
// session has only just made the directory, and already many of this one's puts are on their way there.

// crowdedPuts is how many must be.
const crowdedPuts = 8

// arrivingPuts counts a session's puts in progress, by the path of their directory.
type arrivingPuts struct {
	mu     sync.Mutex
	counts map[string]int
}

// An arrivingPut is one of those.
type arrivingPut struct {
	all *arrivingPuts
	dir string
}

func (all *arrivingPuts) begin(p path) arrivingPut {
	put := arrivingPut{all, strings.Join(p.dirs, "/")}
	put.add(1)
	return put
}

func (put arrivingPut) end() { put.add(-1) }

// add changes the count of the put's directory, and returns it.
func (put arrivingPut) add(n int) int {
	all := put.all
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.counts == nil {
		all.counts = map[string]int{}
	}
	count := all.counts[put.dir] + n
	if count == 0 {
		delete(all.counts, put.dir)
	} else {
		all.counts[put.dir] = count
	}
	return count
}

// expectsCrowd reports whether a put should have its directory widened before it adds a name.
func (f *FS) expectsCrowd(put arrivingPut, s *slot) bool {
	dir := s.parent
	if dir.Layout == schema.Wide || s.Written != 0 || len(f.session.Map().Sessions) <= crowdedSessions {
		return false
	}
	// Nothing but a client's own setting moves a directory's atime, so that stands for its birth.
	age := f.now() - dir.Atime
	isNew := -crowdedTime < age && age < crowdedTime
	return isNew && dir.Ino.Session() != f.session.ID() && put.add(0) >= crowdedPuts
}
