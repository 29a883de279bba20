package upkeep

import (
	"context"
	"time"

	"shoal/internal/keyspace"
)

// trim drops the versions that this session has just made, and that no snapshot holds.
func (k *keeper) trim(ctx context.Context) (time.Duration, error) {
	return 500 * time.Millisecond, k.fs.TrimNew(ctx)
}

// narrowMarks looks often, since a diff waits for it after a snapshot. It mostly finds nothing to do, and then reads nothing.
func (k *keeper) narrowMarks(ctx context.Context) (time.Duration, error) {
	return 100 * time.Millisecond, k.fs.Marker().Tend(ctx)
}

func (k *keeper) keepsSnapshots() bool { return k.session.Owns(uint64(keyspace.Snapshots)) }

// tendSnapshots seldom looks before the first cut, when it can find only the record of a command that has died.
func (k *keeper) tendSnapshots(ctx context.Context) (time.Duration, error) {
	const often, seldom = time.Second, 30 * time.Second
	if !k.keepsSnapshots() || (k.session.Map().Cut == 0 && time.Since(k.tendedAt) < seldom) {
		return often, nil
	}
	k.tendedAt = time.Now()
	return often, k.fs.TendSnapshots(ctx)
}

// measureSnapshots rests for much longer than it works, since it reads all that snapshots hold.
func (k *keeper) measureSnapshots(ctx context.Context) (time.Duration, error) {
	const restPerWork = 50
	return k.measureAndRest(ctx, k.fs.MeasureSnapshots, restPerWork, &k.measuringTook)
}

// measureGrowingSnapshots rests less, since projects can pass their limits meanwhile.
func (k *keeper) measureGrowingSnapshots(ctx context.Context) (time.Duration, error) {
	const restPerWork = 4
	return k.measureAndRest(ctx, k.fs.MeasureGrowingSnapshots, restPerWork, &k.measuringGrowthTook)
}

// measureAndRest does not count an outage as work. The session may not notice one that
// stops only some groups, so it also goes by the shorter of this pass and the last.
func (k *keeper) measureAndRest(ctx context.Context, measure func(context.Context) error, restPerWork time.Duration, lastTook *time.Duration) (time.Duration, error) {
	const leastRest = 3 * time.Second
	if !k.keepsSnapshots() || k.session.Map().Cut == 0 {
		return leastRest, nil
	}
	start := time.Now()
	err := measure(ctx)
	if err != nil {
		return leastRest, err
	}
	took := k.session.ServedWithin(time.Since(start))
	work := min(took, *lastTook)
	*lastTook = took
	return max(leastRest, restPerWork*work), nil
}
