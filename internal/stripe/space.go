package stripe

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/txn"
)

const (
	// viewAge is how old the view of the zones may be, and tightViewAge the
	// same when space is short.
	viewAge      = time.Second
	tightViewAge = 25 * time.Millisecond
	// recordCost paces all repeated scans, so that a session reads at most
	// 20,000 records a second for each, however large the cluster.
	recordCost = 50 * time.Microsecond

	// shunTime is how long new segments avoid a drive that has failed an op. By
	// then the map says so too, or it was nothing.
	shunTime = time.Second
	// hostFullTime is how long a drive's host is taken to be full.
	hostFullTime = time.Minute

	// Below tightShare of free space, reclaiming it gets more and more urgent.
	tightShare = 0.25
)

// space is a session's view of which zones are taken. It is out of date and
// only guides choices: the transaction that claims a zone decides.
type space struct {
	session    *cluster.Session
	db         *txn.DB
	lag        *lagWatch
	refreshing chan struct{} // held by the one who scans

	mu      sync.Mutex
	drives  map[cluster.DriveID]*driveView
	scanned time.Time // when the last scan began
	records int       // and how many it read
}

type driveView struct {
	zones    [tiers]zoneView
	shunned  time.Time // until when
	hostFull time.Time // until when
}

type zoneView struct {
	chunks []chunkView
	busy   int // zones taken or picked
}

type chunkView struct {
	taken  uint64
	picked uint64 // this session is claiming them now
	// A sparse drive on a full host can write only where it has written before.
	// These zones have been seen in use, and these have been refused.
	used, unbacked uint64
}

func (c *chunkView) busy() uint64 { return c.taken | c.picked }

func newSpace(session *cluster.Session, db *txn.DB, lag *lagWatch) *space {
	return &space{
		session: session, db: db, lag: lag,
		refreshing: make(chan struct{}, 1),
		drives:     make(map[cluster.DriveID]*driveView),
	}
}

func (sp *space) drive(d cluster.DriveID) *driveView {
	if sp.drives[d] == nil {
		sp.drives[d] = new(driveView)
	}
	return sp.drives[d]
}

func (sp *space) update(id chunkID, change func(*chunkView)) {
	z := &sp.drive(id.drive).zones[id.tier]
	if missing := int(id.index) + 1 - len(z.chunks); missing > 0 {
		z.chunks = append(z.chunks, make([]chunkView, missing)...)
	}
	c := &z.chunks[id.index]
	z.busy -= bits.OnesCount64(c.busy())
	change(c)
	c.used |= c.taken
	z.busy += bits.OnesCount64(c.busy())
}

func (sp *space) updateZones(m *cluster.Map, places []place, change func(c *chunkView, bit uint64)) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for _, p := range places {
		id, bit := p.chunk(m)
		sp.update(id, func(c *chunkView) { change(c, bit) })
	}
}

func (sp *space) markFree(m *cluster.Map, places []place) {
	sp.updateZones(m, places, func(c *chunkView, bit uint64) { c.taken &^= bit })
}

func (sp *space) unpick(m *cluster.Map, places []place, taken bool) {
	sp.updateZones(m, places, func(c *chunkView, bit uint64) {
		if c.picked &^= bit; taken {
			c.taken |= bit
		}
	})
}

func (sp *space) markUnbacked(m *cluster.Map, p place) {
	sp.updateZones(m, []place{p}, func(c *chunkView, bit uint64) { c.unbacked |= bit })
}

// refresh scans the zones again if the view is older than age.
func (sp *space) refresh(ctx context.Context, age time.Duration) error {
	select {
	case sp.refreshing <- struct{}{}:
		defer func() { <-sp.refreshing }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	began := time.Now()
	if began.Sub(sp.scanned) < max(age, time.Duration(sp.records)*recordCost) {
		return nil
	}
	chunks, err := scanChunks(ctx, sp.db)
	if err != nil {
		return err
	}
	sp.scanned, sp.records = began, len(chunks)

	sp.mu.Lock()
	defer sp.mu.Unlock()
	for d, view := range sp.drives {
		for t, z := range view.zones {
			for i := range z.chunks {
				sp.update(chunkID{d, tier(t), uint32(i)}, func(c *chunkView) {
					if c.taken = 0; began.After(view.hostFull) {
						c.unbacked = 0
					}
				})
			}
		}
	}
	for id, taken := range chunks {
		sp.update(id, func(c *chunkView) { c.taken = taken })
	}
	return nil
}

// reread brings one chunk up to date.
func (sp *space) reread(ctx context.Context, id chunkID) error {
	value, err := sp.db.Get(ctx, id.key())
	if err != nil {
		return err
	}
	taken, err := decodeChunk(value)
	if err != nil {
		return err
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.update(id, func(c *chunkView) { c.taken = taken })
	return nil
}

// blame notes that an op has failed.
func (sp *space) blame(m *cluster.Map, d cluster.DriveID, cause error) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	now := time.Now()
	switch {
	case errors.Is(cause, fabric.ErrMismatch), !up(m, d):
	case errors.Is(cause, fabric.ErrNoSpace):
		sp.drive(d).hostFull = now.Add(hostFullTime)
	case errors.Is(cause, fabric.ErrUnreachable):
		for sibling := range m.Drives {
			if m.Drives[sibling].Enclosure == m.Drives[d].Enclosure {
				sp.drive(cluster.DriveID(sibling)).shunned = now.Add(shunTime)
			}
		}
	default:
		sp.drive(d).shunned = now.Add(shunTime)
	}
}

// Usage counts bytes as clients see them, after parity.
type Usage struct {
	Capacity, Free             int64
	BufferCapacity, BufferFree int64
}

// Usage is at most about a second old. It leaves out the reserve.
func (s *Store) Usage(ctx context.Context) (Usage, error) {
	if err := s.space.refresh(ctx, viewAge); err != nil {
		return Usage{}, err
	}
	var u Usage
	m := s.session.Map()
	u.Capacity, u.Free = s.space.usage(m, bulk)
	u.BufferCapacity, u.BufferFree = s.space.usage(m, buffer)
	return u, nil
}

func (sp *space) usage(m *cluster.Map, t tier) (capacity, free int64) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	for i, drive := range m.Drives {
		if d := cluster.DriveID(i); inService(drive) {
			_, count := t.zones(m, d)
			capacity += int64(int(count) - forClients.floor(t, count))
			free += int64(max(sp.available(m, d, t, forClients), 0))
		}
	}
	width := int64(fullWidth(m, t))
	if width < minWidth {
		return 0, 0
	}
	zoneBytes := int64(t.zoneRows(m.Layout)*t.payloadSize()) * (width - parityStrips) / width
	return capacity * zoneBytes, free * zoneBytes
}

// inService reports whether a drive counts towards capacity.
func inService(d cluster.Drive) bool { return d.State < cluster.Lost && !d.Draining }

// fullWidth is the width of a segment on all the drives in service.
func fullWidth(m *cluster.Map, t tier) (width int) {
	strips := make([]int, len(m.Enclosures))
	for _, d := range m.Drives {
		if inService(d) && strips[d.Enclosure] < maxPerEnclosure {
			strips[d.Enclosure]++
			width++
		}
	}
	return min(width, t.maxWidth())
}

// pressure rises from 0, while a tier has room to spare, to 1 when it is full.
func (sp *space) pressure(m *cluster.Map, t tier) float64 {
	capacity, free := sp.usage(m, t)
	if capacity == 0 {
		return 1
	}
	return max(1-float64(free)/float64(capacity)/tightShare, 0)
}
