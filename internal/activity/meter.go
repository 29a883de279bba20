// Package activity finds out who is loading the cluster, and where their requests wait.
//
// Each front-end counts its own requests in memory, in tables of a fixed size. Off the
// path of any request, it then posts its busiest rows on a drive, in a place that no
// other front-end writes to. Whoever wants a report reads those places and adds them up.
//
// Invariant: nothing that was counted is dropped. A row for which there is no room is
// added to one for all the others. So the totals are exact, and a row is never too high.
package activity

import (
	"cmp"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/delay"
)

const (
	// maxRows bounds each table of a meter. A full table gives up its lighter half,
	// so it never gives up a row that has more than 2/maxRows of its load.
	maxRows = 2048
	// operationCost is what a request weighs, in bytes, when rows are ranked.
	operationCost = 64 << 10
	// progressStep is how much of a long transfer may go uncounted until it ends.
	progressStep = 4 << 20
)

// Who says whose a request is. It is left out of the tables for which its field is zero.
type Who struct {
	Client netip.Addr
	// UID counts only if HasUser is set, since 0 is root's.
	UID     uint32
	HasUser bool
	Key     Key
	// Project is the inode number of the project that the request has worked in.
	Project uint64
}

// A Key is an S3 access key.
type Key struct{ ID, Name string }

// counts are what some requests have done.
type counts struct {
	operations, read, written uint64
	// took is the sum of the requests' times, and slowest is the longest of them.
	took, slowest time.Duration
	// held is the sum of the times for which they were held back: see package fair.
	held time.Duration
}

func (c *counts) add(other counts) {
	c.operations += other.operations
	c.read += other.read
	c.written += other.written
	c.took += other.took
	c.held += other.held
	c.slowest = max(c.slowest, other.slowest)
}

func (c *counts) weight() uint64 { return c.operations*operationCost + c.read + c.written }

// A table counts by one property of a request. Its zero value is empty.
type table[K comparable] struct {
	rows   map[K]*counts
	others counts
}

func (t *table[K]) add(key K, c counts) {
	row := t.rows[key]
	if row == nil {
		if t.rows == nil {
			t.rows = make(map[K]*counts)
		}
		if len(t.rows) == maxRows {
			t.keepHeaviest(maxRows / 2)
		}
		row = new(counts)
		t.rows[key] = row
	}
	row.add(c)
}

func (t *table[K]) keepHeaviest(n int) {
	for _, key := range t.ranked()[n:] {
		t.others.add(*t.rows[key])
		delete(t.rows, key)
	}
}

// ranked returns the keys, the heaviest first.
func (t *table[K]) ranked() []K {
	type entry struct {
		key    K
		weight uint64
	}
	entries := make([]entry, 0, len(t.rows))
	for key, row := range t.rows {
		entries = append(entries, entry{key, row.weight()})
	}
	slices.SortFunc(entries, func(x, y entry) int { return cmp.Compare(y.weight, x.weight) })
	keys := make([]K, len(entries))
	for i, e := range entries {
		keys[i] = e.key
	}
	return keys
}

// addTable adds all of one table to another, whose keys are of another type.
func addTable[From, To comparable](to *table[To], from table[From], convert func(From) To) {
	for key, row := range from.rows {
		to.add(convert(key), *row)
	}
	to.others.add(from.others)
}

// A Meter counts the requests of one front-end. Its zero value is ready, and a nil one
// counts nothing.
type Meter struct {
	mu     sync.Mutex
	tables meterTables
}

// meterTables are keyed by what requests have at hand, so that counting allocates nothing.
type meterTables struct {
	total    counts
	clients  table[netip.Addr]
	users    table[uint32]
	keys     table[Key]
	projects table[uint64]
	// The counts of these are of waits, and not of requests.
	places     table[delay.Place]
	enclosures table[cluster.EnclosureID]
}

func (m *Meter) add(who *Who, c counts) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tables.total.add(c)
	if who.Client.IsValid() {
		m.tables.clients.add(who.Client.Unmap(), c)
	}
	if who.HasUser {
		m.tables.users.add(who.UID, c)
	}
	if who.Key.ID != "" {
		m.tables.keys.add(who.Key, c)
	}
	if who.Project != 0 {
		m.tables.projects.add(who.Project, c)
	}
}

// drain returns all that has been counted, and starts afresh.
func (m *Meter) drain() meterTables {
	m.mu.Lock()
	defer m.mu.Unlock()
	drained := m.tables
	m.tables = meterTables{}
	return drained
}

func (s *summary) addCounted(drained meterTables, paths *projectPaths) {
	s.total.add(drained.total)
	addTable(&s.tables[byClient], drained.clients, func(addr netip.Addr) subject { return subject{name: addr.String()} })
	addTable(&s.tables[byUser], drained.users, func(uid uint32) subject { return subject{name: strconv.FormatUint(uint64(uid), 10)} })
	addTable(&s.tables[byKey], drained.keys, func(k Key) subject { return subject{k.ID, k.Name} })
	addTable(&s.tables[byProject], drained.projects, paths.subject)
	addTable(&s.tables[byPlace], drained.places, func(p delay.Place) subject { return subject{p.String(), p.Phrase()} })
	addTable(&s.tables[byEnclosure], drained.enclosures, func(e cluster.EnclosureID) subject { return subject{name: e.Name()} })
}

// A Request is one that is being counted. Who may be filled in as it becomes known.
type Request struct {
	Meter *Meter
	Who
	// Held is how long it has been held back. It must be set before End.
	Held time.Duration
	// These bytes have been counted already.
	read, written int64
}

// Progress says how many bytes the client has read and written so far. Without it, a
// transfer that takes a minute would show nothing until its end.
func (r *Request) Progress(read, written int64) {
	if read-r.read+written-r.written >= progressStep {
		r.count(read, written, counts{})
	}
}

// End counts the request, with all the bytes that the client has read and written.
func (r *Request) End(read, written int64, took time.Duration) {
	took = max(took, 0)
	r.count(read, written, counts{operations: 1, took: took, slowest: took, held: r.Held})
}

func (r *Request) count(read, written int64, c counts) {
	c.read, c.written = uint64(read-r.read), uint64(written-r.written)
	r.read, r.written = read, written
	r.Meter.add(&r.Who, c)
}
