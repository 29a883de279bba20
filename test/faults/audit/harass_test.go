package audit

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// A fault is over when strike returns.
type fault struct {
	name   string
	strike func()
}

// A harassed cluster is one whose links can be cut and slowed.
type harassed struct {
	*rig.Rig
	t       *testing.T
	network *rig.Network
	random  *rig.Client
}

func startHarassed(t *testing.T, o local.Options) harassed {
	o.DriveSize = 1 << 30
	r := rig.Start(t, o)
	h := harassed{Rig: r, t: t, network: r.Interpose(), random: r.Client()}
	r.Phase("relayed", rig.Dropped)
	return h
}

// lasting returns a strike that begins something, and ends it after d.
func (h harassed) lasting(d time.Duration, begin func() (end func())) func() {
	return func() {
		defer begin()()
		h.Sleep(d)
	}
}

func (h harassed) killed(d time.Duration, nodes ...*local.Node) func() {
	return func() {
		h.Kill(nodes...)
		h.Sleep(d)
		h.Restart(nodes...)
	}
}

func (h harassed) frozen(d time.Duration, nodes ...*local.Node) func() {
	return h.lasting(d, func() func() {
		h.Freeze(nodes...)
		return func() { h.Thaw(nodes...) }
	})
}

func (h harassed) stuttering(d time.Duration, node *local.Node) func() {
	return h.lasting(d, func() func() { return h.Stutter(node) })
}

// cutOff separates a front-end from so many enclosures.
func (h harassed) cutOff(d time.Duration, enclosures int) func() {
	return h.lasting(d, func() func() {
		h.network.CutEvenIfDown(h.random.IntN(len(h.Frontends)), h.random.Perm(len(h.Enclosures))[:enclosures]...)
		return h.network.Heal
	})
}

func (h harassed) anyOf(nodes []*local.Node) *local.Node { return nodes[h.random.IntN(len(nodes))] }

// faultsOfFrontends leave every enclosure as well as its fellows.
func (h harassed) faultsOfFrontends() []fault {
	return []fault{
		{"a front-end killed", h.killed(time.Second, h.anyOf(h.Frontends))},
		{"all front-ends killed", h.killed(0, h.Frontends...)},
		{"a front-end frozen for a moment", h.frozen(300*time.Millisecond, h.anyOf(h.Frontends))},
		{"a front-end frozen briefly", h.frozen(rig.BriefPause, h.anyOf(h.Frontends))},
		{"a front-end frozen until it is evicted", h.frozen(rig.LongPause, h.anyOf(h.Frontends))},
		{"all front-ends frozen", h.frozen(rig.BriefPause, h.Frontends...)},
		{"a front-end stutters", h.stuttering(5*time.Second, h.anyOf(h.Frontends))},
		{"a front-end cut off from one enclosure", h.cutOff(rig.BriefPause, 1)},
		{"a front-end cut off briefly", h.cutOff(rig.BriefPause, len(h.Enclosures))},
		{"a front-end cut off until it is evicted", h.cutOff(rig.LongPause, len(h.Enclosures))},
		{"all metadata slow", h.lasting(5*time.Second, func() func() {
			h.network.SlowMetadata(30 * time.Millisecond)
			return func() { h.network.SlowMetadata(0) }
		})},
	}
}

// faultsOfHardware each wait for health, so that the next is within the budget too.
func (h harassed) faultsOfHardware() (faults []fault) {
	for _, f := range []fault{
		{"a server of each enclosure killed", h.killed(rig.BriefPause, h.ServerOfEach(0)...)},
		{"a server of each enclosure frozen", h.frozen(rig.BriefPause, h.ServerOfEach(1)...)},
		{"an enclosure killed", h.killed(rig.BriefPause, h.anyOf(h.Enclosures))},
		{"an enclosure frozen", h.frozen(rig.BriefPause, h.anyOf(h.Enclosures))},
		{"an enclosure stutters", h.stuttering(longEnoughToBeAvoided, h.anyOf(h.Enclosures))},
		{"everything killed", h.killed(0, h.Nodes()...)},
	} {
		faults = append(faults, fault{f.name, func() {
			f.strike()
			h.AwaitHealth()
		}})
	}
	return faults
}

// faultsOfMount freeze it, and cut it off, for each of the given times.
func (h harassed) faultsOfMount(m *rig.RemoteMount, times ...time.Duration) (faults []fault) {
	freeze := func() func() {
		h.random.Must("freeze a mount", m.Process.Signal(syscall.SIGSTOP))
		return func() { m.Process.Signal(syscall.SIGCONT) }
	}
	cut := func() func() { return m.Cut(h.t.Context()) }
	for _, d := range times {
		faults = append(faults,
			fault{fmt.Sprint("a mount frozen for ", d), h.lasting(d, freeze)},
			fault{fmt.Sprint("a mount cut off for ", d), h.lasting(d, cut)})
	}
	return faults
}

// strikeAll takes the faults in a random order, with a lull after each.
func (h harassed) strikeAll(faults []fault) {
	for range rig.Rounds() {
		for _, i := range h.random.Perm(len(faults)) {
			h.Phase(faults[i].name)
			faults[i].strike()
			h.Sleep(time.Second + time.Duration(h.random.Int64N(int64(2*time.Second))))
		}
	}
	h.Phase("calm")
	h.Work()
}

// harass kills, freezes, slows and cuts off every kind of node, and strikes any other faults among those.
func (h harassed) harass(others ...fault) {
	h.strikeAll(slices.Concat(h.faultsOfFrontends(), h.faultsOfHardware(), others))
}

// loseTwoDrives empties two that are in different enclosures.
func (h harassed) loseTwoDrives() {
	h.AwaitHealth()
	h.Phase("two drives emptied")
	for _, e := range h.random.Perm(len(h.Enclosures))[:2] {
		h.Drive(e, h.random.IntN(h.Shape.Drives)).Empty()
	}
}

// run returns the error of a shoal command, with all that it has printed.
func (h harassed) run(args ...string) error {
	out, err := exec.CommandContext(h.t.Context(), rig.Binary(), append(args, "--cluster", h.Path)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("shoal %v: %w: %s", args, err, out)
	}
	return nil
}

// insist repeats a command that a fault has stopped, as an operator would. A repetition
// may complain, in the given words, that its work has been done already.
func (h harassed) insist(alreadyDone string, args ...string) {
	began := time.Now()
	for err := h.run(args...); err != nil; {
		h.Sleep(time.Second)
		h.t.Logf("repeating %v", err)
		if time.Since(began) > rig.Patience {
			h.random.Must("a command", err)
		}
		if err = h.run(args...); err != nil && alreadyDone != "" && strings.Contains(err.Error(), alreadyDone) {
			return
		}
	}
}

// turns lends out things of which each may have only one user at a time.
type turns[T any] chan T

func takeTurnsAt[T any](things ...T) turns[T] {
	free := make(turns[T], len(things))
	for _, thing := range things {
		free <- thing
	}
	return free
}

func (free turns[T]) with(use func(T)) {
	thing := <-free
	defer func() { free <- thing }()
	use(thing)
}

// A routine is a workload whose steps do their own reading back.
type routine func(*rig.Client)

func (step routine) Step(c *rig.Client) { step(c) }
func (routine) ReadBack(*rig.Client)    {}

// keepDoing repeats each task in the background. It is for tasks that are too long for a step of the load.
// Each does one more whole turn after stop has been called, so that one is sure to be free of faults.
func (h harassed) keepDoing(tasks ...func(*rig.Client)) (stop func()) {
	var isOver atomic.Bool
	var running sync.WaitGroup
	for _, task := range tasks {
		c := h.Client()
		running.Go(func() {
			for isLast := false; !isLast; h.Sleep(0) {
				isLast = isOver.Load()
				task(c)
			}
		})
	}
	h.t.Cleanup(running.Wait)
	return func() {
		isOver.Store(true)
		running.Wait()
		h.Sleep(0)
	}
}
