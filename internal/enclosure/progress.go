package enclosure

// A drive reports that it is hung long before it is given up, so that the cluster can go on without it.
// That is only a report. The drive keeps its requests, and finishes them in order if the disk wakes.
//
// A busy disk keeps finishing something, and one that is slow at times earns more patience. Time is
// counted in patrols, so a process that is not given the CPU does not blame its disks for that.

import "sync/atomic"

const (
	// An activity is hung once it has finished nothing for patienceFactor times as many patrols as the longest
	// wait that the drive has lately come out of, counting the one in which that ended.
	patienceFactor = 3
	// A wait counts as up to maxRememberedWait patrols, and as one less after every forgetAfter.
	maxRememberedWait = 15
	forgetAfter       = 100
)

// An activity is one kind of I/O for which requests wait. A disk can hang in one kind, and go on with the others.
type activity struct {
	underWay atomic.Int32
	finished atomic.Uint64
	// hungAt is 0, or 1 more than finished was when the activity was last found to be hung.
	hungAt atomic.Uint64

	// The patrol's own.
	wasUnderWay  bool
	lastFinished uint64
	waited       int // whole patrols without progress
}

func (a *activity) do(io func() error) error {
	a.underWay.Add(1)
	defer a.underWay.Add(-1)
	defer a.finished.Add(1)
	return io()
}

// progress is how a drive's disk is getting on.
type progress struct {
	commits, bulkWrites, lends activity
	asides                     [2]activity // by space

	// The patrol's own.
	longestWait, sinceLongest int // in patrols
}

func (p *progress) activities() [5]*activity {
	return [...]*activity{&p.commits, &p.bulkWrites, &p.lends, &p.asides[0], &p.asides[1]}
}

// age is called at each patrol.
func (p *progress) age() {
	p.sinceLongest++
	if p.sinceLongest >= forgetAfter {
		p.longestWait, p.sinceLongest = max(p.longestWait-1, 0), 0
	}
	for _, a := range p.activities() {
		finished, isUnderWay := a.finished.Load(), a.underWay.Load() > 0
		if a.wasUnderWay && isUnderWay && finished == a.lastFinished {
			a.waited++
			if a.waited >= patienceFactor*(p.longestWait+1) {
				a.hungAt.Store(finished + 1)
			}
			continue
		}
		if a.waited > 0 && a.waited >= p.longestWait {
			p.longestWait, p.sinceLongest = min(a.waited, maxRememberedWait), 0
		}
		a.wasUnderWay, a.lastFinished, a.waited = isUnderWay, finished, 0
	}
}

// isHung ceases to hold as soon as the disk finishes something of the kind that hung.
func (p *progress) isHung() bool {
	for _, a := range p.activities() {
		if a.hungAt.Load() == a.finished.Load()+1 {
			return true
		}
	}
	return false
}
