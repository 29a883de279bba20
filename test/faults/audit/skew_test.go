package audit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// skewedClock makes an enclosure report a time that is out by what a file beside its binary's name says.
// The enclosures' are the only clocks by which requests are ordered.
var skewedClock = rig.Edit{
	File:    "internal/enclosure/enclosure.go",
	Pattern: `(?s)import \((.*)Clock: time\.Now\(\)(.*)`,
	Replacement: `import (skewos "os"${1}Clock: time.Now().Add(skew())${2}
func skew() time.Duration {
	text, _ := skewos.ReadFile(skewos.Args[0] + ".skew")
	d, _ := time.ParseDuration(string(text))
	return d
}`,
}

// Three clocks are as far behind the other two as is allowed. Front-ends follow the median, so a step of
// one clock can move theirs, each at another moment. So can a step of all that only one front-end sees.
func TestSkewedClocksReorderNothing(t *testing.T) {
	// A front-end that has lately started, or seen a leap, is more wary of its clock.
	const apart, settling = 96 * time.Millisecond, 20 * time.Second
	skewed := rig.BuildEdited(t, "", skewedClock)
	h := startHarassed(t, local.Options{Shape: local.Shape{Enclosures: 5, Drives: 2}})
	usual := func(e int) time.Duration { return time.Duration(e/3) * apart }
	setSkew := func(e int, d time.Duration) {
		name := h.File.Enclosures[e].Argv[0]
		h.random.Must("write a skew", os.WriteFile(name+".new", []byte(d.String()), 0o600))
		h.random.Must("set a skew", os.Rename(name+".new", name+".skew"))
	}
	shiftAll := func(by time.Duration) {
		for e := range h.Enclosures {
			setSkew(e, usual(e)+by)
		}
	}
	h.Kill(h.Nodes()...)
	for e, enclosure := range h.Enclosures {
		name := filepath.Join(filepath.Dir(skewed), enclosure.Name)
		h.random.Must("link", os.Symlink(skewed, name))
		h.File.Enclosures[e].Argv[0] = name
		setSkew(e, usual(e))
	}
	h.Restart(h.Nodes()...)

	h.Mount(1)
	h.StartLoad()
	var turns atomic.Int64
	dir := h.random.Dir("hurried")
	var hurried []func(*rig.Client)
	for i := range 4 {
		hurried = append(hurried, hurry(h.Rig, rig.Key{Dir: dir, Name: fmt.Sprint(i)}, &turns))
	}
	stop := h.keepDoing(hurried...)
	var faults []fault
	for _, witness := range h.Frontends {
		others := slices.DeleteFunc(slices.Clone(h.Frontends), func(n *local.Node) bool { return n == witness })
		faults = append(faults, fault{"only " + witness.Name + " sees all clocks go forward and back", func() {
			h.Sleep(settling)
			h.Freeze(others...)
			shiftAll(apart)
			h.Sleep(1200 * time.Millisecond)
			shiftAll(0)
			h.Thaw(others...)
		}})
	}
	for _, wrong := range []time.Duration{-time.Hour, -300 * time.Millisecond, 300 * time.Millisecond, time.Hour} {
		faults = append(faults, fault{fmt.Sprint("one clock is out by ", wrong), func() {
			e := h.random.IntN(len(h.Enclosures))
			setSkew(e, wrong)
			defer setSkew(e, usual(e))
			h.Eventually("status names the skew", func() error {
				if h.problem("CLOCK_SKEW") == "" {
					return errors.New("it does not")
				}
				return nil
			})
			h.frozen(rig.BriefPause, h.anyOf(h.Frontends))()
			h.Sleep(2 * time.Second)
		}})
	}
	h.harass(faults...)
	stop()
	h.Finish()
	wantReached(t, "turns of a hurried client", turns.Load())
	t.Logf("reached: %.0f commit waits at the last front-ends", h.Metric("shoal_txn_commit_waits_total"))
}

// hurry overwrites a key twice with no pause, and reads it. If the second PUT were dated before the first, it could be acked and dropped.
func hurry(r *rig.Rig, key rig.Key, turns *atomic.Int64) func(*rig.Client) {
	return func(c *rig.Client) {
		for range 2 {
			c.Must("put", c.Put(rig.OverS3, key, history.MinSize))
		}
		c.Get(c.Either(), key)
		turns.Add(1)
		r.Sleep(10 * time.Millisecond)
	}
}
