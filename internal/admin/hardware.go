package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/stripe"
)

const (
	progressInterval = 500 * time.Millisecond
	// settleTime without a group on the move means that the front-ends have no more to start.
	settleTime = 3 * time.Second
	// maxFillAfterDrain leaves room for rebuilding.
	maxFillAfterDrain = 0.8
)

// Progress hears how much of a task is done, in units of its own.
type Progress func(done, total int64)

// FindDrives resolves names such as enc2, for all its drives, and enc2/drive0.
func FindDrives(m *cluster.Map, names []string) (ids []cluster.DriveID, err error) {
	for _, name := range names {
		before := len(ids)
		for id, d := range m.Drives {
			if d.State != cluster.Removed && (name == m.DriveName(cluster.DriveID(id)) || name == d.Enclosure.Name()) {
				ids = append(ids, cluster.DriveID(id))
			}
		}
		if len(ids) == before {
			return nil, fmt.Errorf("the cluster has no %s; name an enclosure or a drive, such as enc2 or enc2/drive0, as 'shoal status --hardware' lists them", name)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// FillAfterDrain estimates how full the data space would be without some drives,
// and refuses if the rest could not take their data.
func (l Layers) FillAfterDrain(ctx context.Context, drives []cluster.DriveID) (float64, error) {
	return l.FillAfterReplacement(ctx, l.Session.Map(), drives)
}

// FillAfterReplacement is FillAfterDrain for a map that may have more drives than the current one.
func (l Layers) FillAfterReplacement(ctx context.Context, grown *cluster.Map, drives []cluster.DriveID) (float64, error) {
	usage, err := l.Data.Usage(ctx)
	if err != nil {
		return 0, err
	}
	m := l.Session.Map()
	coming, err := l.dataYetToMove(ctx, m)
	if err != nil {
		return 0, err
	}
	staying := slices.DeleteFunc(servingDrives(grown), func(id cluster.DriveID) bool { return slices.Contains(drives, id) })
	shrinkage := float64(stripe.DataZones(m, servingDrives(m))) / float64(max(stripe.DataZones(grown, staying), 1))
	fill := Space{usage.Capacity - usage.Free + coming, usage.Capacity}.Fill() * shrinkage
	if len(staying) < len(servingDrives(grown)) && fill > maxFillAfterDrain {
		return 0, fmt.Errorf("%w: the other drives would be %.0f%% full, and rebuilding needs room: delete data or add hardware first", cluster.ErrRefused, 100*fill)
	}
	// A silent drive may only be restarting. Nobody waits for one whose replacement is at hand.
	isReplaced := len(grown.Drives) > len(m.Drives)
	if !isReplaced && slices.ContainsFunc(drives, m.MayServeAgain) && fill > maxFillAfterDrain {
		return 0, fmt.Errorf("%w: the other drives would be %.0f%% full: %s", cluster.ErrRefused, 100*fill, cluster.IfSilentForGood)
	}
	return fill, nil
}

// dataYetToMove estimates the clients' bytes that are on draining or lost drives. Usage
// leaves those drives out, but the serving ones will have to take what they hold.
func (l Layers) dataYetToMove(ctx context.Context, m *cluster.Map) (int64, error) {
	serving := servingDrives(m)
	if len(serving) == count(m.Drives, func(d cluster.Drive) bool { return d.State != cluster.Removed }) {
		return 0, nil
	}
	health, err := l.Data.Health(ctx)
	if err != nil {
		return 0, err
	}
	var rawBytes, servingZones int64
	for id, bytes := range health.DriveBytes[:len(m.Drives)] {
		if slices.Contains(serving, cluster.DriveID(id)) {
			servingZones += int64(m.Drives[id].BulkZones)
		} else {
			rawBytes += bytes
		}
	}
	afterParity := float64(stripe.DataZones(m, serving)) / float64(max(servingZones, 1))
	return int64(float64(rawBytes) * afterParity), nil
}

func servingDrives(m *cluster.Map) (ids []cluster.DriveID) {
	for id, d := range m.Drives {
		if d.State == cluster.Up && !d.Draining {
			ids = append(ids, cluster.DriveID(id))
		}
	}
	return ids
}

// BeginDrain makes a change that drains some drives, unless hasRoom fails. Another drain may begin
// between that estimate and the change. Each would count on the other's drives, so it is then made again.
func (l Layers) BeginDrain(ctx context.Context, change cluster.Change, drives []cluster.DriveID, hasRoom func() error) error {
	for {
		checked, err := l.Session.Refresh(ctx)
		if err != nil {
			return err
		}
		if err := hasRoom(); err != nil {
			return err
		}
		_, err = l.Session.Apply(ctx, cluster.UnlessDrainedSince(checked, drives...).Then(change))
		if !errors.Is(err, cluster.ErrDrainedSince) {
			return err
		}
	}
}

// FinishDrain waits until nothing needs some draining drives, and removes them.
func (l Layers) FinishDrain(ctx context.Context, drives []cluster.DriveID, progress Progress) error {
	var total int64
	return poll(ctx, func() (bool, error) {
		// Once every drive has the epoch of the drain, nothing new can land on these.
		m, err := l.Session.Seal(ctx)
		if err != nil {
			return false, err
		}
		left, err := l.dataOn(ctx, m, drives)
		if err != nil {
			return false, err
		}
		for _, id := range drives {
			if d := m.Drives[id]; !d.Draining && d.State != cluster.Removed {
				return false, errors.New("somebody has cancelled the drain")
			}
			members, witness := m.Holds(id)
			left += int64(members+m.Backs(id)) * m.Layout.SlabSize
			if witness {
				left++
			}
		}
		left += int64(count(m.Groups, func(g cluster.Group) bool { return missesACopyOn(g, drives) })) * m.Layout.SlabSize
		total = max(total, left, 1)
		if progress(total-left, total); left > 0 {
			return false, nil
		}
		_, err = l.Session.Apply(ctx, cluster.RemoveIfUnusedSince(m, drives...))
		if errors.Is(err, cluster.ErrUsedSince) {
			return false, nil
		}
		return true, err
	})
}

// missesACopyOn reports whether a group has yet to rebuild a copy that it may have had on one of the drives.
func missesACopyOn(g cluster.Group, drives []cluster.DriveID) bool {
	filled := count(g.Members, func(x cluster.Member) bool { return x.State != cluster.Wiped && !x.Recalled })
	if filled >= cluster.Copies || g.Lost {
		return false
	}
	return slices.ContainsFunc(drives, func(id cluster.DriveID) bool {
		isAbsent := slices.ContainsFunc(g.Absent, func(a cluster.Absentee) bool { return a.Drive == id })
		return isAbsent || slices.Contains(g.Destroyed, id)
	})
}

// dataOn returns the bytes of the zones in use on some draining drives. The reports
// will do to show progress. But only a scan can prove that nothing is left, or tell
// these drives from others that are draining.
func (l Layers) dataOn(ctx context.Context, m *cluster.Map, drives []cluster.DriveID) (bytes int64, _ error) {
	if count(m.Drives, func(d cluster.Drive) bool { return d.Draining }) == len(drives) {
		reported, err := l.Data.ReportedHealth(ctx)
		if err != nil || reported.ToDrain > 0 {
			return reported.ToDrain, err
		}
	}
	health, err := l.Data.Health(ctx)
	if err != nil {
		return 0, err
	}
	for _, id := range drives {
		bytes += health.DriveBytes[id]
	}
	return bytes, nil
}

// FinishGrowth waits until metadata has moved to the drives that a change added.
func (l Layers) FinishGrowth(ctx context.Context, p *cluster.Preview, progress Progress) error {
	arrived := func(m *cluster.Map) (n int64) {
		for _, g := range m.Groups[:len(p.Before.Groups)] {
			n += int64(count(g.Members, func(x cluster.Member) bool {
				return int(x.Drive) >= len(p.Before.Drives) && x.State == cluster.Full
			}))
		}
		return n
	}
	total, lastMove := arrived(p.After), time.Now()
	return poll(ctx, func() (bool, error) {
		m := l.Session.Map()
		if slices.ContainsFunc(m.Groups, func(g cluster.Group) bool { return !g.Whole() }) {
			lastMove = time.Now()
		}
		progress(min(arrived(m), total), total)
		return time.Since(lastMove) > settleTime, nil
	})
}

func poll(ctx context.Context, step func() (done bool, err error)) error {
	for {
		if done, err := step(); done || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(progressInterval):
		}
	}
}
