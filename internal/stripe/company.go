package stripe

import (
	"time"
)

// A sample is a small file that is written once, and read whole in every epoch of
// training. If it has a stripe to itself, it is cut over every data drive, and each of
// those reads costs a message to each. In a stripe with thirty others it lies on two.
//
// So when several clients are seen to be writing samples, each waits for the rest. They
// then keep in step, and their stripes are fewer too. A lone writer waits for nobody.

const (
	// A write counts as a sample if it starts a file, and is shorter than maxSample.
	maxSample = 512 << 10
	// maxCompanyWait is how long samples wait for writers that may have stopped.
	maxCompanyWait = 25 * time.Millisecond
	// The slowest writer in every stragglerOneIn is not waited for.
	stragglerOneIn = 8
)

// company is what an appender knows of the writers of samples. Its mutex guards it.
type company struct {
	// expected is the most samples that have been queued or in flight at once, since
	// a wait last ran out.
	expected int
	// While samples wait, timer will call dispatch at the deadline. Otherwise it is nil.
	timer    *time.Timer
	deadline time.Time
}

func (p part) isSample() bool {
	return p.offset == 0 && p.skip == 0 && smallWrite <= p.length && p.length < maxSample
}

// awaitsCompany reports whether the queue holds only samples, and more are due
// that would make its stripe in seg taller.
func (a *appender) awaitsCompany(seg *openSegment) bool {
	c := &a.company
	if a.privilege != forClients || !a.queueIsThinSamples(seg) {
		c.stopWaiting()
		return false
	}
	queued := len(a.queue)
	c.expected = max(c.expected, queued+a.samplesInFlight())
	if c.timer != nil && !time.Now().Before(c.deadline) {
		c.expected = queued
	}
	if queued >= c.expected-c.expected/stragglerOneIn {
		c.stopWaiting()
		return false
	}
	if c.timer == nil {
		c.deadline = time.Now().Add(maxCompanyWait)
		c.timer = time.AfterFunc(maxCompanyWait, a.companyIsOverdue)
	}
	return true
}

func (a *appender) queueIsThinSamples(seg *openSegment) bool {
	bytes := 0
	for _, p := range a.queue {
		bytes += p.length
		if !p.isSample() || !seg.thin(bytes) {
			return false
		}
	}
	return true
}

func (a *appender) samplesInFlight() (count int) {
	for _, b := range a.inFlight {
		for _, p := range b.parts {
			if p.isSample() {
				count++
			}
		}
	}
	return count
}

func (a *appender) companyIsOverdue() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.dispatch()
}

func (c *company) stopWaiting() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}
