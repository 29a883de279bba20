package stale

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/nfsclient"
	"shoal/test/stack"
)

const (
	// patience is just over the least time for which a client must wait.
	patience = 501 * time.Millisecond
	// turn is enough for any request that is not waiting for another.
	turn = 100 * time.Millisecond
	// longWait outlasts a directory's being busy, but not a paused session.
	longWait = 2 * time.Second
)

// A fate is what a client does about its request when there is no answer.
type fate string

const (
	givenUp fate = "given up"
	retried fate = "retried"
	// A resent call has been carried out, but its reply was lost. Its client sends it
	// again after the newer change, which is another client's.
	resent fate = "resent"
)

// A waking is when the held request goes on, as seen from the newer change.
type waking string

const (
	wakesBefore    waking = "before it"
	wakesAfter     waking = "after it"
	wakesLongAfter waking = "long after it"
	// These two pause the newer change at one of its steps. The held request then
	// has a turn of its own, or both go on at once.
	wakesDuring waking = "while it is paused"
	wakesRacing waking = "and races it from"
)

// A step is a place at which a request can be paused: before or after one of the
// Ops that it sends to the drives. The zero step is in the socket, unread.
type step struct {
	op    int
	after bool
}

func (s step) String() string {
	switch {
	case s.op == 0:
		return "unread"
	case s.after:
		return fmt.Sprint("after Op ", s.op)
	}
	return fmt.Sprint("before Op ", s.op)
}

// pause starts call, and returns once f has been paused at this step, or call has ended.
func (s step) pause(f *frontend, call func() error) *stack.Sleeper {
	trap := f.Host.PauseBefore
	if s.after {
		trap = f.Host.PauseAfter
	}
	return stack.Interrupt(f.Host, trap(sim.Nth(s.op)), call)
}

// A trial is one way to play a pair.
type trial struct {
	setting
	heldAt  step
	fate    fate
	waking  waking
	newerAt step
	seed    uint64
}

func (tr trial) String() string {
	text := fmt.Sprintf("%s, %s, built by a: %t; ", tr.scene.name, tr.layout, tr.builtByA)
	if tr.fate == resent {
		return text + "resent after it"
	}
	text += fmt.Sprintf("held %v, %s, wakes %s", tr.heldAt, tr.fate, tr.waking)
	if tr.newerAt.op > 0 {
		text += " " + tr.newerAt.String()
	}
	return text
}

// play returns the outcome, and anything that is wrong whatever the pair.
func (tr trial) play(t *testing.T, p pair) (o outcome, wrong error) {
	tr.run(t, tr.seed, func(s *stage) {
		holder := s.newClient(heldUser, s.a)
		held, err := holder.prepare(p.held)
		s.Must(err)
		newer := s.newSender(p.newer, s.b)
		arrived := time.Now()
		var firstCopyWasIdle bool
		if tr.fate == resent {
			firstCopyWasIdle = s.changesNothing(held)
		}
		wake := tr.hold(s, held)
		time.Sleep(time.Until(arrived.Add(patience)))

		var answer error
		if tr.fate == retried {
			answer = held(newer.via)
		}
		woken := make(chan error, 1)
		goOn := func() { woken <- wake() }
		if tr.waking == wakesBefore {
			goOn()
		}
		newer.findHandles()
		since := s.b.justBeforeNow()
		acked := tr.sendNewer(s, newer, goOn)
		if tr.fate == resent {
			answer = held(newer.via)
		}
		if late := <-woken; late != nil && !isRefusal(late) && !isDeferral(late) {
			wrong = fmt.Errorf("ERROR: the held request got %w", late)
		}
		time.Sleep(turn) // for what the front-ends do after they have answered

		o = s.observe(s.b, since)
		o.acked = acked
		o.firstCopyWasIdle = firstCopyWasIdle
		census, err := s.b.Check(s.Context(), func() {})
		s.Must(err)
		switch {
		case len(census.Problems) > 0:
			wrong = fmt.Errorf("DAMAGED: %+v", census.Problems)
		case newer.deferred || isDeferral(answer):
			wrong = errors.New("DEFERRED: a request that was not held up got JUKEBOX or 503")
		case errors.Is(answer, nfsclient.ErrStale):
			if !holder.hasLostAFile() {
				wrong = errors.New("WRONG ANSWER: the second copy got STALE, but its files exist")
			}
		case answer != nil && (tr.fate == resent || !isRefusal(answer)):
			wrong = fmt.Errorf("WRONG ANSWER: the second copy got %w", answer)
		}
	})
	return o, wrong
}

// changesNothing has a carry a request out, and reports whether all is as it was.
func (s *stage) changesNothing(r request) bool {
	since := s.a.justBeforeNow()
	before := s.observe(s.a, since)
	s.Must(r(route{frontend: s.a}))
	after := s.observe(s.a, since)
	return maps.Equal(before.facts, after.facts) && maps.Equal(before.touched, after.touched)
}

// hold leaves a request in a, and returns what lets it go on and waits for its answer.
func (tr trial) hold(s *stage, held request) (wake func() error) {
	switch {
	case tr.fate == resent:
		return func() error { return nil }
	case tr.heldAt.op > 0:
		return tr.heldAt.pause(s.a, func() error { return held(route{frontend: s.a}) }).Wake
	}
	s.a.Host.Pause()
	read := make(chan struct{})
	answer := make(chan error, 1)
	go func() { answer <- held(route{frontend: s.a, unread: func() { <-read }}) }()
	return func() error {
		s.a.Host.Resume()
		close(read)
		return <-answer
	}
}

// sendNewer sends the newer change, and lets the held request go on when that is due.
func (tr trial) sendNewer(s *stage, newer *sender, goOn func()) (acked string) {
	send := func() error {
		acked = newer.send(func() {})
		return nil
	}
	if tr.waking == wakesDuring || tr.waking == wakesRacing {
		paused := tr.newerAt.pause(s.b, send)
		go goOn()
		if tr.waking == wakesDuring {
			time.Sleep(turn)
		}
		s.Must(paused.Wake())
		return acked
	}
	s.Must(send())
	switch tr.waking {
	case wakesLongAfter:
		time.Sleep(longWait)
		goOn()
	case wakesAfter:
		goOn()
	}
	return acked
}

// opsOf says of each Op that a request sends to f whether it writes.
func opsOf(s *stage, f *frontend, k kind) (writes []bool) {
	r, err := s.newClient(heldUser, f).prepare(k)
	if err != nil {
		return nil
	}
	f.Host.PauseBefore(func(_ int, op *fabric.Op) bool {
		if !op.Urgent {
			writes = append(writes, len(op.Patches) > 0)
		}
		return false
	})
	_ = r(route{frontend: f}) // a refusal has its steps too
	f.Host.Disarm()
	return writes
}
