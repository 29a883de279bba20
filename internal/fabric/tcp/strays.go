package tcp

// A server may lead to another enclosure than its fellow does, after a change to a name or to
// its --socket. If that is a copy of the right one, it has the same labels, and would answer
// every Op that does not name an incarnation. So a link never keeps two paths that it has seen
// to lead to different enclosures. It keeps the one whose drives have served the later epoch,
// so that all links choose alike, and otherwise the one that it has.

import (
	"errors"
	"sync"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

var errStray = errors.New("it leads to another enclosure than the other server does")

// compareTimeout bounds how long a path that works is held up by one that does not answer.
const compareTimeout = 4 * tick

// admit brings up a path that has answered, unless it is a stray.
func (l *link) admit(p *path) bool {
	l.comparing.Lock()
	defer l.comparing.Unlock()
	isStray, compared := l.compareWithOthers(p, len(l.paths))
	if isStray {
		return false
	}
	if !compared {
		l.compared.Store(false)
	}
	return l.bringUp(p)
}

// comparePaths takes down the strays among the paths that have not been compared yet, as
// those of a new link have not.
func (l *link) comparePaths() {
	if l.compared.Load() {
		return
	}
	l.comparing.Lock()
	defer l.comparing.Unlock()
	if l.compared.Load() {
		return
	}
	all := true
	for i := range l.paths {
		if p := l.paths[i].Load(); p != nil {
			isStray, compared := l.compareWithOthers(p, i)
			if isStray {
				p.fail(errStray)
			}
			all = all && compared
		}
	}
	l.compared.Store(all)
}

// compareWithOthers compares p with those of the first n paths that are up. If they are the
// strays, it takes them down.
func (l *link) compareWithOthers(p *path, n int) (isStray, compared bool) {
	compared = true
	for i := range n {
		other := l.paths[i].Load()
		if other == nil || i == p.server {
			continue
		}
		// The other is asked before and after, so that a restart in between is not taken for a second machine.
		before, ok := other.probe()
		var between, after fabric.Report
		if ok {
			between, ok = p.probe()
		}
		if ok {
			after, ok = other.probe()
		}
		switch {
		case !ok:
			compared = false
		case !fabric.MissesADrive(before, between, after):
		case latestEpoch(between) > latestEpoch(after) && sameOwners(between, after):
			other.fail(errStray)
		case !isOwned(after) && isOwned(between):
			other.fail(errStray)
		default:
			return true, true
		}
	}
	return false, compared
}

func latestEpoch(r fabric.Report) (epoch uint64) {
	for _, d := range r.Drives {
		if !d.Lost {
			epoch = max(epoch, d.Epoch)
		}
	}
	return epoch
}

// isOwned reports whether any of the drives belongs to a cluster.
func isOwned(r fabric.Report) bool { return sameOwners(r, r) }

// sameOwners reports whether one enclosure is a copy of the other. The epochs of strangers say nothing.
func sameOwners(a, b fabric.Report) bool {
	for slot, d := range a.Drives[:min(len(a.Drives), len(b.Drives))] {
		if other := b.Drives[slot]; !d.Lost && !other.Lost && d.Owner != 0 && d.Owner == other.Owner {
			return true
		}
	}
	return false
}

// probe asks for a report on this path alone, and gives up after compareTimeout.
func (p *path) probe() (_ fabric.Report, ok bool) {
	op := &fabric.Op{Verb: wire.Probe, Urgent: true, Into: make([]byte, wire.MaxReportSize)}
	var done sync.WaitGroup
	done.Add(1)
	if !p.lanes[urgentLane].enqueue(call{op: op, done: &done, pinned: true}) {
		return fabric.Report{}, false
	}
	p.link.startWatch()
	answered := make(chan struct{})
	go func() {
		done.Wait()
		close(answered)
	}()
	select {
	case <-answered:
	case <-time.After(compareTimeout):
		return fabric.Report{}, false
	}
	if op.Err != nil {
		return fabric.Report{}, false
	}
	report, err := wire.DecodeReport(op.Into)
	return report, err == nil
}
