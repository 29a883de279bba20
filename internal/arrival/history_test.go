package arrival

import (
	"testing"
	"time"
)

// A script plays events to a history, on a clock of its own.
type script struct {
	history
	now time.Time
}

func newScript() *script {
	start := time.Now()
	return &script{history{floor: start, emptyAt: start}, start}
}

func (s *script) pass(d time.Duration) { s.now = s.now.Add(d) }

func (s *script) sweeps(n int) {
	for range n {
		s.pass(sweepInterval)
		s.caughtWaiting()
		s.sawEmpty(s.now)
	}
}

// drain reads n bytes, which empty the socket, and returns their age.
func (s *script) drain(n int) time.Duration { return s.now.Sub(s.read(s.now, n, true)) }

func TestSmallBacklogIsForgottenOnceRead(t *testing.T) {
	s := newScript()
	s.pass(time.Minute)
	if age := s.drain(100); age != time.Minute {
		t.Errorf("bytes that waited out a pause are %v old", age)
	}
	if age := s.drain(100); age != 0 {
		t.Errorf("the next bytes are %v old", age)
	}
}

func TestBytesBehindAFullWindowStayOld(t *testing.T) {
	s := newScript()
	s.pass(time.Minute)
	s.drain(128 << 10)
	for range 100 { // the client's backlog trickles in, a round trip apart
		s.sawEmpty(s.now)
		s.pass(time.Millisecond)
		if age := s.drain(1460); age < time.Minute {
			t.Fatalf("the backlog is only %v old", age)
		}
	}
	s.sweeps(settleSweeps)
	if age := s.drain(100); age != 0 {
		t.Errorf("after settling, bytes are %v old", age)
	}
}

func TestBackPressureAgesBytesOnlyByWhatBuffersHold(t *testing.T) {
	const tick, perTick = 10 * time.Millisecond, 1 << 20
	const buffered = marks * markStride / perTick * tick
	s := newScript()
	var age time.Duration
	for range 10_000 {
		s.pass(tick)
		age = s.drain(perTick)
	}
	if age < buffered || age > buffered+markStride/perTick*tick {
		t.Errorf("the end of a long upload is %v old, want about %v", age, buffered)
	}
}

func TestLargeRequestsThatAreKeptUpWithStayYoung(t *testing.T) {
	s := newScript()
	for range 1000 {
		s.pass(5 * time.Millisecond)
		if age := s.drain(1 << 20); age > 5*time.Millisecond {
			t.Fatalf("a request is %v old", age)
		}
		s.sawEmpty(s.now)
	}
}
