package stripe

import (
	"context"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
)

// A rebuild rests in proportion to how many of the session's clients are waiting, on average. That is their rate
// times their latency. So a trickle of reads costs it nothing, unless it slows them, and a checkpoint has it yield
// at once. It rests after each step, since a segment can take longer to rebuild than a checkpoint to save.
const (
	// maxMends segments are rebuilt at once. While clients wait, they rest so as to do the work of busyMends.
	maxMends, busyMends = 8, 3

	// The waiting clients are counted every loadSampleTime, and averaged over about loadSamples counts.
	loadSampleTime = 5 * time.Millisecond
	loadSamples    = 32
	// Rests begin at lightLoad, and are at their longest from fullLoad on.
	lightLoad, fullLoad = 0.4, 0.9

	// A whole enclosure that is silent may only be rebooting. Its strips wait for rebootPatience for
	// each TiB of its drives, up to maxRebootPatience. That is a small share of what their rebuild would take.
	rebootPatience    = time.Minute
	maxRebootPatience = 10 * time.Minute
)

// restByMargin is how much rebuilding yields to clients, by how many more drives
// the segment can lose.
var restByMargin = [parityStrips + 1]float64{1, 2, 6}

// A rebuildPace is shared by the tasks of one round of rebuilding.
type rebuildPace struct {
	foreground *pace.Foreground
	tasks      atomic.Int32
	load       atomic.Pointer[float64]
}

// newRebuildPace watches the clients until ctx ends.
func newRebuildPace(ctx context.Context, foreground *pace.Foreground) *rebuildPace {
	p := &rebuildPace{foreground: foreground}
	p.load.Store(new(float64(foreground.Waiting())))
	go func() {
		for pace.Sleep(ctx, loadSampleTime) == nil {
			load := *p.load.Load()
			p.load.Store(new(load + (float64(foreground.Waiting())-load)/loadSamples))
		}
	}()
	return p
}

// restFactor returns for how many times as long as it has worked a task should rest.
func (p *rebuildPace) restFactor(margin int) float64 {
	crowding := max(float64(p.tasks.Load())/busyMends, 1)
	longest := crowding*(1+restByMargin[max(margin, 0)]) - 1
	return longest * min(max(*p.load.Load()-lightLoad, 0)/(fullLoad-lightLoad), 1)
}

type restKey struct{}

// run runs a task on a segment that has so much margin. The task rests whenever it calls restAfterStep, and at its end.
func (p *rebuildPace) run(ctx context.Context, margin int, task func(context.Context)) {
	p.tasks.Add(1)
	defer p.tasks.Add(-1)
	began := time.Now()
	rest := func(longest time.Duration) {
		owed := time.Duration(p.restFactor(margin) * float64(p.foreground.WorkSince(began)))
		_ = pace.Sleep(ctx, min(owed, longest)) // The task watches ctx.
		began = time.Now()
	}
	task(context.WithValue(ctx, restKey{}, rest))
	rest(maxStall)
}

// restAfterStep is noteProgress for a step that has moved data. It rests if the task is a rebuild, or restacks.
func restAfterStep(ctx context.Context) {
	noteProgress(ctx)
	if rest, ok := ctx.Value(restKey{}).(func(time.Duration)); ok {
		rest(maxStepRest)
		noteProgress(ctx)
	}
}

// mayBeRebooting reports whether some strips, which are all that the segment lacks,
// are in one enclosure that has fallen silent as a whole, and not long ago.
func (seg *segment) mayBeRebooting(m *cluster.Map, strips stripSet, now time.Time) bool {
	enclosure := m.Drives[seg.strips[strips.nth(0)].drive].Enclosure
	var bytes int64
	for _, d := range m.Drives {
		if d.Enclosure != enclosure {
			continue
		}
		if d.State == cluster.Up {
			return false
		}
		bytes += int64(d.BulkZones) * m.Layout.BulkZoneSize
	}
	const tib = 1 << 40
	patience := min(time.Duration(float64(bytes)/tib*float64(rebootPatience)), maxRebootPatience)
	for i, st := range seg.strips {
		d := &m.Drives[st.drive]
		if strips.has(i) && (d.Enclosure != enclosure || d.State != cluster.Silent || now.Sub(d.Since) >= patience) {
			return false
		}
	}
	return true
}
