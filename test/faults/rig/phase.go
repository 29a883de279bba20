package rig

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
)

// A phase is the time from one fault, or repair, to the next.
type phase struct {
	name     string
	began    time.Duration
	allowed  []Failure
	failures map[Failure]int
	slowest  time.Duration // of the steps that ended in it, retries included
}

// Phase names what happens next, and says which failures clients may see until
// the next Phase. They may always time out or be deferred, since that is only
// slowness. Once connections may drop they always may, since a client can come
// upon an old one at any time.
func (r *Rig) Phase(name string, allowed ...Failure) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.phases); n > 0 && slices.Contains(r.phases[n-1].allowed, Dropped) {
		allowed = append(allowed, Dropped)
	}
	r.phases = append(r.phases, &phase{
		name: name, began: r.Record.Now(), allowed: append(allowed, TimedOut, Deferred, starved), failures: map[Failure]int{},
	})
}

func (r *Rig) noteFailure(f Failure, frontend int, err error) {
	if f == Dropped && r.wasStarved(frontend, err) {
		f = starved
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.phases[len(r.phases)-1]
	p.failures[f]++
	allowed, say := slices.Contains(p.allowed, f), r.t.Errorf
	if allowed {
		say = r.t.Logf
	}
	if p.failures[f] == 1 && (!allowed || f == Failed) {
		say("at %.3f, in %q: an error reached a client of fe%d: %v", r.Record.Now().Seconds(), p.name, frontend, err)
	}
}

// starved stands for Dropped where the machine has held a front-end up, and the test has not.
const starved Failure = "closed by a starved front-end"

// wasStarved reports whether err is a close that promise 3 demands. A front-end that has not read an
// NFS connection for half a second may be unable to date its calls, and then closes it. A busy machine
// can bring that about in any phase. So each close that the front-end has counted as such excuses one
// broken connection, but only once the machine has stopped it, or has kept a client waiting too long.
func (r *Rig) wasStarved(frontend int, err error) bool {
	r.mu.Lock()
	isAllowed := slices.Contains(r.phases[len(r.phases)-1].allowed, Dropped)
	hasTimedOut := slices.ContainsFunc(r.phases, func(p *phase) bool { return p.failures[TimedOut] > 0 })
	r.mu.Unlock()
	if isAllowed || !errors.Is(err, nfsclient.ErrBroken) {
		return false
	}
	// A front-end that does not answer has counted nothing.
	stops, _ := r.metricOf(frontend, "shoal_arrival_stops_total")
	closes, _ := r.metricOf(frontend, "shoal_nfs_reconnects_total")
	if stops == 0 && !hasTimedOut {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	// Clients come here in any order, so another may have read a later count.
	r.closes[frontend] = max(r.closes[frontend], closes)
	r.excused[frontend]++
	return r.excused[frontend] <= r.closes[frontend]
}

func (r *Rig) noteStep(began time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.phases[len(r.phases)-1]
	p.slowest = max(p.slowest, r.Record.Now()-began)
}

// reportPhases logs how service fared. A gap is the longest time in which no client had an answer.
func (r *Rig) reportPhases() {
	ops, end := r.Record.Ops(), r.Record.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	lines := fmt.Sprintf("the record began at %s", time.Now().Add(-end).UTC().Format("15:04:05.000"))
	for i, p := range r.phases {
		until := end
		if i+1 < len(r.phases) {
			until = r.phases[i+1].began
		}
		lines += fmt.Sprintf("\n%7.3f %-44s", p.began.Seconds(), p.name)
		if p.slowest > 0 {
			lines += fmt.Sprintf(" read gap %.2f s, write gap %.2f s, slowest %.2f s",
				gap(ops, true, p.began, until).Seconds(), gap(ops, false, p.began, until).Seconds(), p.slowest.Seconds())
		}
		if len(p.failures) > 0 {
			lines += " " + fmt.Sprint(p.failures)[len("map"):]
		}
	}
	r.t.Log(lines)
}

func gap(ops []history.Op, reads bool, from, until time.Duration) (longest time.Duration) {
	for _, op := range ops { // in the order of their ends
		if op.Outcome == history.Done && (op.Kind == history.Read) == reads && from < op.Return && op.Return <= until {
			longest, from = max(longest, op.Return-from), op.Return
		}
	}
	return longest
}
