package upkeep

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/internal/txn"
	"shoal/internal/worklist"
)

const (
	// rebuildPoll is how often the map, which is in memory, is looked at.
	rebuildPoll = 100 * time.Millisecond
	// maxRebuilds bounds the groups that one front-end rebuilds at once.
	maxRebuilds  = 4
	reportEvery  = 2 * time.Second
	afterSetback = 10 * time.Second

	// The whole cluster sweeps sweepRatePerDrive pages a second for each drive, and
	// at least minSweepRate. A pass starts no more often than every sweepPeriod. While
	// a session's clients wait, its part is up to sweepYield times slower.
	sweepRatePerDrive = 70
	minSweepRate      = 1500
	sweepYield        = 4
	sweepBurst        = 32 // pages that share a message
	sweepPeriod       = 10 * time.Second
)

// rebuild makes every member of this session's groups full, by reading the
// cells that one may lack. The groups with the fewest full members go first.
func (k *keeper) rebuild(ctx context.Context) (time.Duration, error) {
	m := k.session.Map()
	var due []cluster.GroupID
	for id := range m.Groups {
		g := m.Groups[id]
		if !g.Whole() && m.Usable(g) && k.session.Owns(uint64(id)) && !k.stuck[cluster.GroupID(id)].holds(g) {
			due = append(due, cluster.GroupID(id))
		}
	}
	if due == nil {
		return rebuildPoll, nil
	}
	slices.SortStableFunc(due, func(a, b cluster.GroupID) int { return fullMembers(&m.Groups[a]) - fullMembers(&m.Groups[b]) })

	// Each report costs an epoch, so quick groups are reported together. A slow
	// rebuild reports as it goes, and looks again at what is most urgent.
	start := time.Now()
	var mu sync.Mutex
	rebuilt := map[cluster.GroupID]uint32{}
	var groups errgroup.Group
	groups.SetLimit(maxRebuilds)
	for _, id := range due {
		groups.Go(func() error {
			if time.Since(start) > reportEvery {
				return nil
			}
			config, err := k.rebuildGroup(ctx, id)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case err == nil:
				rebuilt[id] = config
			case errors.Is(err, errGroupChanged):
			case errors.Is(err, cell.ErrCramped) || errors.Is(err, cell.ErrDamaged):
				k.stuck[id] = setback{config: config, at: time.Now()}
				k.session.Logger().Error("a group of metadata cannot be rebuilt, and will be tried again", "group", id, "error", err)
			default:
				return err
			}
			return nil
		})
	}
	err := groups.Wait()
	if len(rebuilt) > 0 {
		err = errors.Join(err, k.session.Rebuilt(ctx, rebuilt))
	}
	return rebuildPoll, err
}

// A setback is a rebuild that ended for want of room, or of a sound copy. The group would be
// the most urgent again at once, so it is left for a while, and the others get their turn.
type setback struct {
	config uint32
	at     time.Time
}

func (s setback) holds(g cluster.Group) bool {
	return s.config == g.Config && time.Since(s.at) < afterSetback
}

var errGroupChanged = errors.New("the group has changed, or cannot be read")

// rebuildGroup reads those cells of a group, and returns the configuration in
// which it began. Configurations only advance, so if that one is still current,
// every read was made within it.
func (k *keeper) rebuildGroup(ctx context.Context, id cluster.GroupID) (uint32, error) {
	m := k.session.Map()
	config := m.Groups[id].Config
	// A group that waits for a silent member must not hold up the others.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for ; ctx.Err() == nil; pace.Sleep(ctx, rebuildPoll) {
			if now := k.session.Map(); now.Groups[id].Config != config || !now.Usable(now.Groups[id]) {
				stop(errGroupChanged)
			}
		}
	}()
	var damage error
	for _, t := range cell.Tracts(m, id) {
		err := k.db.Cells().ScrubRecent(ctx, t, m.Groups[id].RecentFrom())
		if errors.Is(err, cell.ErrDamaged) {
			damage = err // The other tracts still need their copies.
		} else if err != nil {
			return config, err
		}
	}
	return config, damage
}

func fullMembers(g *cluster.Group) (n int) {
	for _, member := range g.Members {
		if member.State == cluster.Full {
			n++
		}
	}
	return n
}

// sweep makes one pass over this session's share of the pages. Reading each is
// the scrub; the layers then take turns to clear their garbage out of it.
func (k *keeper) sweep(ctx context.Context) (time.Duration, error) {
	pace.Sleep(ctx, time.Duration(k.session.Random()%uint64(sweepPeriod/2))) // out of step with the others
	start := time.Now()
	m, err := k.session.Seal(ctx)
	if err != nil {
		return 0, err
	}
	perBurst := k.timeToSweep(sweepBurst)
	pages := 0
	rest := func() {
		pages++
		if pages%sweepBurst == 0 {
			_ = k.db.Foreground().Rest(ctx, perBurst, sweepYield-1) // ScrubTract watches ctx.
		}
	}
	tidy := func(a cell.Addr, page *cell.Page) error {
		return k.db.Tidy(ctx, m, a, page, func(records []txn.Record) error {
			return errors.Join(k.fs.Sweep(ctx, m, records), k.fs.Trim(ctx, k.db.VersionsIn(page)))
		})
	}
	var tracts []cell.Tract
	for id := range m.Groups {
		if m.Usable(m.Groups[id]) {
			tracts = append(tracts, cell.Tracts(m, cluster.GroupID(id))...)
		}
	}
	// A session may end before its pass does, so each pass begins somewhere else.
	first := k.session.Random() % uint64(max(len(tracts), 1))
	for _, t := range slices.Concat(tracts[first:], tracts[:first]) {
		if ctx.Err() == nil && k.session.Owns(uint64(t.Ledger)) {
			err = errors.Join(err, k.db.Cells().ScrubTract(ctx, t, rest, tidy))
		}
	}
	return time.Until(start.Add(sweepPeriod * 3 / 4)), err
}

// timeToSweep returns how long this session should take over so many pages.
func (k *keeper) timeToSweep(pages int) time.Duration {
	_, sessions, _ := k.session.Seat()
	rate := max(minSweepRate, sweepRatePerDrive*len(k.session.Map().Drives))
	return time.Duration(pages*sessions) * time.Second / time.Duration(rate)
}

// saveWorkList gives each session its own moment, since all write to the end of one list.
func (k *keeper) saveWorkList(ctx context.Context) (time.Duration, error) {
	err := k.fs.SaveWorkList(ctx)
	return untilOwnMoment(k.session, worklist.Period), err
}

// sweepListed has a budget of its own, as large as that of sweep.
func (k *keeper) sweepListed(ctx context.Context) (time.Duration, error) {
	perLeaf := k.timeToSweep(worklist.MaxVisits)
	return worklist.Period, k.fs.SweepListed(ctx, func() {
		_ = k.db.Foreground().Rest(ctx, perLeaf, sweepYield-1) // The visit watches ctx.
	})
}
