package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// longEnoughToBeAvoided is how long an enclosure stutters if the judge is to act.
const longEnoughToBeAvoided = 16 * time.Second

// problem returns what status says under a code, or "".
func (h harassed) problem(code string) (message string) {
	var status struct {
		Problems []struct{ Code, Message string }
	}
	_ = h.Report(&status, "status") // which fails if there is a grave one
	for _, problem := range status.Problems {
		if problem.Code == code {
			message += problem.Message
		}
	}
	return message
}

// avoided returns the enclosures that status says are.
func (h harassed) avoided() (names []string) {
	message := h.problem("ENCLOSURE_SLOW")
	for _, enclosure := range h.Enclosures {
		if strings.Contains(message, enclosure.Name) {
			names = append(names, enclosure.Name)
		}
	}
	return names
}

// watchAvoided returns, at its end, when each enclosure was first seen to be avoided. Only one of so few may be at a time.
func (h harassed) watchAvoided() (end func() map[string]time.Duration) {
	seen := map[string]time.Duration{}
	stop := h.keepDoing(func(*rig.Client) {
		names := h.avoided()
		if len(names) > 1 {
			h.t.Errorf("at %v, %v are avoided at once", h.Record.Now(), names)
		}
		for _, name := range names {
			if _, isKnown := seen[name]; !isKnown {
				seen[name] = h.Record.Now()
			}
		}
		h.Sleep(500 * time.Millisecond)
	})
	return func() map[string]time.Duration {
		stop()
		return seen
	}
}

func TestTheJudgeAvoidsNoHealthyEnclosure(t *testing.T) {
	const hiccup = 400 * time.Millisecond
	h := startHarassed(t, local.Options{Shape: local.Shape{Enclosures: 6, Drives: 2}})
	h.StartLoad()
	h.StartLoad(rig.Churn(h.random))
	end := h.watchAvoided()
	faults := h.faultsOfFrontends()
	for _, enclosure := range h.Enclosures {
		faults = append(faults, fault{enclosure.Name + " stops once", h.frozen(hiccup, enclosure)})
	}
	h.strikeAll(faults)
	if seen := end(); len(seen) > 0 {
		t.Errorf("healthy enclosures were avoided, first at these times: %v", seen)
	}
	t.Logf("reached: %.0f trials by the last front-ends", h.Metric("shoal_cluster_slow_trials_total"))
	h.Finish()
}

// Each change of the verdict moves metadata, and changes where new stripes go, while space is being reused.
func TestTheJudgeOfFlappingEnclosuresLosesNothing(t *testing.T) {
	h := startHarassed(t, local.Options{Shape: local.Shape{Enclosures: 6, Drives: 2}})
	h.StartLoad()
	h.StartLoad(rig.Churn(h.random))
	end := h.watchAvoided()
	flapping := h.Enclosures[:3]
	var faults []fault
	for _, enclosure := range flapping {
		for _, d := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, longEnoughToBeAvoided} {
			faults = append(faults, fault{fmt.Sprint(enclosure.Name, " stutters for ", d), h.stuttering(d, enclosure)})
		}
	}
	faults = append(faults, fault{"two enclosures stutter", func() {
		defer h.Stutter(flapping[0])()
		h.stuttering(2*longEnoughToBeAvoided, flapping[1])()
	}}, fault{"an enclosure stutters while all front-ends are killed", func() {
		defer h.Stutter(flapping[2])()
		h.Sleep(longEnoughToBeAvoided)
		h.killed(0, h.Frontends...)()
	}})
	h.strikeAll(faults)
	h.AwaitHealth()

	// The drives of an enclosure that is avoided still count.
	h.Phase("two drives emptied while another enclosure is avoided")
	mend := h.Stutter(flapping[0])
	h.AwaitCode("ENCLOSURE_SLOW")
	h.Drive(4, 0).Empty()
	h.Drive(5, 1).Empty()
	h.Work()
	mend()
	seen := end()
	wantReached(t, "enclosures avoided", len(seen))
	maps.DeleteFunc(seen, func(name string, _ time.Duration) bool {
		return slices.ContainsFunc(flapping, func(n *local.Node) bool { return n.Name == name })
	})
	if len(seen) > 0 {
		t.Errorf("healthy enclosures were avoided, first at these times: %v", seen)
	}
	h.Finish()
}

// Each change of the verdict can close half-filled segments, which the cleaner must then win back.
func TestTheJudgeLeavesRoomInAHalfFullCluster(t *testing.T) {
	const writers, size = 4, 2 << 20
	r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 5, Drives: 2, DriveSize: local.MinDriveSize, BufferSize: 16 << 20}})
	h := harassed{Rig: r, t: t, random: r.Client()}
	dir, capacity := h.random.Dir("live"), int64(h.random.Usage().TotalBytes)
	keys := make([]rig.Key, capacity/2/size)
	r.Together(writers, func(first int, c *rig.Client) {
		for i := first; i < len(keys); i += writers {
			keys[i] = rig.Key{Dir: dir, Name: fmt.Sprint(i)}
			c.Must("put", c.Put(rig.OverNFS, keys[i], size))
		}
	})
	var written atomic.Int64
	h.StartLoad(routine(func(c *rig.Client) {
		key := keys[c.IntN(len(keys))]
		c.Get(c.Either(), key)
		c.Must(fmt.Sprintf("a put after %d MiB", written.Add(size)>>20), c.Put(rig.OverNFS, key, size))
	}))
	end := h.watchAvoided()
	var faults []fault
	for _, enclosure := range h.Enclosures {
		faults = append(faults, fault{enclosure.Name + " stutters", h.stuttering(longEnoughToBeAvoided, enclosure)})
	}
	for isEnough := false; !isEnough; isEnough = written.Load() > 2*capacity {
		h.strikeAll(faults)
	}
	wantReached(t, "enclosures avoided", len(end()))
	h.Finish()
}
