package cluster

import (
	"slices"
	"time"
)

const (
	// A session that has been silent for beatingLimit has no vote and no upkeep.
	beatingLimit = 1500 * time.Millisecond
	// evictAfter is the silence that ends a session.
	evictAfter = 5 * time.Second
	// An eviction waits up to evictTogether for sessions that are about to
	// follow, so that many dying at once cost one epoch.
	evictTogether = 1500 * time.Millisecond
)

// A Peer is a live session, as its heartbeats show it.
type Peer struct {
	SessionInfo
	Serving bool
	Starved bool // it hardly gets to run
	// Active says that it takes a share of the upkeep: it serves, and is not silent.
	Active          bool
	Note, SpaceNote []byte // not to be changed
	Unreachable     []EnclosureID
	DeadPaths       []Path
	// Silent is how long no new heartbeat has been seen. It grows only while
	// the observer runs and its own heartbeats succeed.
	Silent time.Duration
}

// A Path is one of an enclosure's servers.
type Path struct {
	Enclosure EnclosureID
	Server    int
}

// A roster is one session's view of all the live ones, itself included, in the
// map's order. It does no I/O and reads no clock.
type roster []entry

type entry struct {
	SessionInfo
	last   beat   // zero until one is heard
	count  uint32 // of the latest beat or tick
	heard  bool   // since time last passed
	silent time.Duration
}

func (e entry) beating() bool { return e.silent < beatingLimit }
func (e entry) serving() bool { return e.beating() && e.last.serving }

func (e entry) peer() Peer {
	p := Peer{SessionInfo: e.SessionInfo, Serving: e.last.serving, Note: e.last.note, Unreachable: e.last.unreachable.list(), Silent: e.silent}
	p.Active = e.serving() && !e.Tool
	p.Starved = e.last.isStarved
	p.SpaceNote = e.last.spaceNote
	for server, dead := range e.last.deadPaths {
		for _, enclosure := range dead.list() {
			p.DeadPaths = append(p.DeadPaths, Path{enclosure, server})
		}
	}
	return p
}

func (r roster) peers() []Peer {
	peers := make([]Peer, len(r))
	for i, e := range r {
		peers[i] = e.peer()
	}
	return peers
}

func (r roster) find(id SessionID) *entry {
	if i, ok := slices.BinarySearchFunc(r, id, func(e entry, id SessionID) int { return int(e.ID) - int(id) }); ok {
		return &r[i]
	}
	return nil
}

// follow returns the roster of m's sessions.
func (r roster) follow(m *Map) roster {
	next := make(roster, len(m.Sessions))
	for i, s := range m.Sessions {
		next[i].SessionInfo = s
		if e := r.find(s.ID); e != nil {
			next[i] = *e
		}
	}
	return next
}

// hear takes in a beat, and returns the enclosures about which its session has
// changed its mind.
func (r roster) hear(b beat) (changed enclosureSet) {
	e := r.find(b.session)
	if e == nil || b.count <= e.last.count {
		return changed
	}
	for i := range changed {
		changed[i] = e.last.unreachable[i] ^ b.unreachable[i]
	}
	e.last = b
	e.markAlive(b.count)
	return changed
}

// hearTick takes in a tick, and reports whether the beat in its slot has to be read.
func (r roster) hearTick(t tick) (slot uint16, hasNews bool) {
	e := r.find(t.session)
	if e == nil || t.count <= e.last.count {
		return 0, false
	}
	e.markAlive(t.count)
	return e.Slot, e.last.count == 0 || t.edition != e.last.edition
}

// markAlive ends a session's silence, unless the beat has been heard of before.
func (e *entry) markAlive(count uint32) {
	if count > e.count {
		e.count = count
		e.heard = true
		e.silent = 0
	}
}

// pass counts a time in which the observer would have heard any session that beat.
func (r roster) pass(d time.Duration) {
	for i := range r {
		if !r[i].heard {
			r[i].silent += d
		}
		r[i].heard = false
	}
}

// dead returns the sessions to evict now.
func (r roster) dead() (ids []SessionID) {
	var overdue, nearlyDue bool
	for _, e := range r {
		if e.silent >= evictAfter {
			ids = append(ids, e.ID)
		}
		overdue = overdue || e.silent >= evictAfter+evictTogether
		nearlyDue = nearlyDue || e.silent < evictAfter && e.silent >= evictAfter-evictTogether
	}
	if nearlyDue && !overdue {
		return nil
	}
	return ids
}

// heardSince returns the sessions whose last beat is dated after t.
func (r roster) heardSince(t time.Time) roster {
	return slices.DeleteFunc(slices.Clone(r), func(e entry) bool { return !e.last.time.After(t) })
}

// vote returns the enclosures that most beating sessions cannot reach, and those
// that most can. A session that has not been heard yet abstains.
func (r roster) vote(enclosures int) (down, up enclosureSet) {
	for e := range EnclosureID(enclosures) {
		var voters, against, inFavour int
		for i := range r {
			if x := &r[i]; x.beating() {
				voters++
				against += bit(x.last.unreachable.has(e))
				inFavour += bit(x.last.count > 0 && !x.last.unreachable.has(e))
			}
		}
		if 2*against > voters {
			down.add(e)
		} else if 2*inFavour > voters {
			up.add(e)
		}
	}
	return down, up
}

// serving returns the sessions that share the upkeep.
func (r roster) serving() (ids []SessionID) {
	for _, e := range r {
		if e.serving() && !e.Tool {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// rank is a session's place in the queue to change the map: those that serve
// come first, and then the oldest.
func (r roster) rank(id SessionID) (rank int) {
	self := r.find(id)
	if self == nil {
		return len(r)
	}
	for _, e := range r {
		if e.serving() == self.serving() {
			rank += bit(e.beating() && e.ID < id)
		} else {
			rank += bit(e.serving())
		}
	}
	return rank
}
