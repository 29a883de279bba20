package tcp

// A port with the wrong MTU passes small packets and loses large ones. Its server then answers
// every ping, while any lane that has carried a large packet is stuck for good. Silence on one
// lane does not show that, since a slow drive causes the same. A trial does: it is a burst of
// pings on a new connection, which fills large packets both ways and waits for no drive.
//
// A server is given up, or kept out, only while another path is up. One that carries only
// small messages is better than none.

import (
	"errors"
	"sync"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/wire"
)

const (
	// trialPings make 72 KiB of requests, and 16 KiB of replies.
	trialPings = 1024
	// A lane that has been silent for laneDoubtedAfter ticks has its server tried.
	laneDoubtedAfter = 20
	// trialRest is the least time between two examinations of one path.
	trialRest = 5 * time.Second
)

var errLosesLargePackets = errors.New("it answers small messages, and not large ones: check the MTU on the way to it")

// passesTrial reports whether a server carries large packets within the given time.
func (l *link) passesTrial(server int, timeout time.Duration) bool {
	return l.passesTrialOn(largeFastLane, server, timeout)
}

func (l *link) passesTrialOn(kind laneKind, server int, timeout time.Duration) bool {
	p := l.newPath(server)
	defer p.stop()
	defer time.AfterFunc(timeout, p.stop).Stop()
	pings := make([]fabric.Op, trialPings)
	var done sync.WaitGroup
	for i := range pings {
		pings[i].Verb = wire.Ping
		done.Add(1)
		if c := (call{op: &pings[i], done: &done}); !p.lanes[kind].enqueue(c) {
			c.finish(fabric.ErrUnreachable)
		}
	}
	done.Wait()
	for i := range pings {
		if pings[i].Err != nil {
			return false
		}
	}
	return true
}

// otherServer returns a server, besides the given one, whose path is up.
func (l *link) otherServer(server int) (_ int, found bool) {
	for i := range l.paths {
		if i != server && l.paths[i].Load() != nil {
			return i, true
		}
	}
	return 0, false
}

// startExamination is called for a path that has a silent lane.
func (p *path) startExamination() {
	if p.examining.CompareAndSwap(false, true) {
		go func() {
			if p.losesLargePackets() {
				p.fail(errLosesLargePackets)
			}
			time.AfterFunc(trialRest, func() { p.examining.Store(false) })
		}()
	}
}

// losesLargePackets blames a server only if it fails both before and after another has passed
// with ease. A stalled enclosure, or a congested network, would hold up that one too.
func (p *path) losesLargePackets() bool {
	l := p.link
	other, found := l.otherServer(p.server)
	if !found || l.passesTrial(p.server, trialTimeout) {
		return false
	}
	return l.passesTrial(other, trialTimeout/4) && !l.passesTrial(p.server, trialTimeout)
}

// isFitToReturn reports whether a server that has answered a ping may be used again.
func (l *link) isFitToReturn(server int) bool {
	_, hasOther := l.otherServer(server)
	return !hasOther || l.passesTrial(server, trialTimeout)
}
