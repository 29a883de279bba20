package arrival

import (
	"testing"
	"testing/synctest"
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

// Only sweeps date a request on an idle connection, so they must come often enough
// that the wait for one is no hold-up.
func TestARequestOnAnIdleConnectionIsYoung(t *testing.T) {
	s := newScript()
	s.sweeps(100)
	s.pass(sweepInterval)
	if age := s.drain(1 << 20); age > holdUp {
		t.Errorf("a request that came just before a sweep is %v old", age)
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
	s.sweeps(1) // This one finds that much has come, so the quiet starts after it.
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

// Package flow may offer a client as little as 120 KiB for each round trip, and queues
// in the network make round trips long. Every sweep then finds the socket empty.
func TestABacklogThatComesThroughASmallWindowStaysOld(t *testing.T) {
	const window = 120 << 10
	for _, tripsPerSweep := range []int{1, 2, 5, 25} {
		s := newScript()
		s.pass(time.Minute)
		for trip := range sendBuffer / window {
			if age := s.drain(window); age < time.Minute {
				t.Fatalf("at %d round trips a sweep, window %d of the backlog is only %v old", tripsPerSweep, trip, age)
			}
			s.sawEmpty(s.now)
			if (trip+1)%tripsPerSweep == 0 {
				s.sweeps(1)
			}
		}
	}
}

// A sender that has lost a packet may be silent for 200 ms and a round trip, and then goes on.
func TestABacklogThatStallsForARetransmissionStaysOld(t *testing.T) {
	const window, retransmitAfter = 120 << 10, 200 * time.Millisecond
	for stallAt := range sendBuffer / window {
		s := newScript()
		s.pass(time.Minute)
		for trip := range sendBuffer / window {
			if age := s.drain(window); age < time.Minute {
				t.Fatalf("after a stall at window %d, window %d is only %v old", stallAt, trip, age)
			}
			s.sawEmpty(s.now)
			if trip == stallAt {
				s.sweeps(int(retransmitAfter/sweepInterval) + 1)
			} else {
				s.sweeps(1)
			}
		}
	}
}

func TestASteadyStreamIsYoungAgainOnceNoBacklogCanBeLeft(t *testing.T) {
	const window = 120 << 10
	s := newScript()
	s.pass(time.Minute)
	for range sendBuffer/window + 2 {
		s.drain(window)
		s.sawEmpty(s.now)
		s.sweeps(1)
	}
	if age := s.drain(window); age != 0 {
		t.Errorf("the stream is %v old", age)
	}
}

// A client that sends 64 KiB four times a second is never quiet for long enough. If each
// hold-up comes before a send buffer has since the last, the connection never settles.
// Its date must still advance, since package txn refuses any request that is 115 s old.
func TestAClientThatSendsInBurstsDoesNotAgeAcrossHoldUps(t *testing.T) {
	const burstsPerBuffer = sendBuffer / streaming
	for burstsPerHoldUp := 2; burstsPerHoldUp < burstsPerBuffer; burstsPerHoldUp++ {
		s := newScript()
		var sent []time.Time
		for burst := range 20 * burstsPerBuffer {
			if burst%burstsPerHoldUp == 0 {
				s.pass(2 * holdUp)
			}
			sent = append(sent, s.now)
			age := s.drain(streaming)
			if age > time.Minute {
				t.Fatalf("with a hold-up in every %d bursts, burst %d is %v old", burstsPerHoldUp, burst, age)
			}
			// For all that the socket shows, the client wrote this a send buffer ago.
			if burst >= burstsPerBuffer && age < s.now.Sub(sent[burst-burstsPerBuffer]) {
				t.Fatalf("with a hold-up in every %d bursts, burst %d is only %v old", burstsPerHoldUp, burst, age)
			}
			s.sawEmpty(s.now)
			s.sweeps(settleSweeps)
		}
	}
}

func TestRequestsThatWereLostDuringAStopAreDatedFromBeforeIt(t *testing.T) {
	const stopped = 2 * time.Second
	s := newScript()
	s.pass(stopped)
	s.sawStop(stop{woke: s.now, length: stopped})
	s.sweeps(int(stopped / sweepInterval))
	if age := s.drain(100); age != 2*stopped {
		t.Errorf("a request that TCP may have retransmitted is %v old", age)
	}
	s.sweeps(int(firstRetransmission/sweepInterval) + 1)
	if age := s.drain(100); age != 0 {
		t.Errorf("a later request is %v old", age)
	}
}

func TestRequestsAfterAMissedProbeAreDatedFromWhenTheClientWasLastHeard(t *testing.T) {
	s := newScript()
	heard := s.now
	s.sweeps(40)
	s.sawSilence(heard, s.now)
	s.sweeps(40)
	if age := s.drain(100); age != s.now.Sub(heard) {
		t.Errorf("the request is %v old", age)
	}
}

func TestABacklogFromAnAbsenceStaysOldHoweverSlowlyItComes(t *testing.T) {
	s := newScript()
	began := s.now
	s.pass(time.Second)
	s.lastAway = s.now
	s.drain(128 << 10)
	for range 1000 {
		s.sweeps(settleSweeps)
		s.settle(s.now)
		if age := s.drain(1000); age != s.now.Sub(began) {
			t.Fatalf("after %v the backlog is %v old", s.now.Sub(began), age)
		}
	}
}

// One packet of the backlog is lost again and again, while keep-alives are answered.
func TestABacklogThatStandsStillStaysOld(t *testing.T) {
	s := newScript()
	began := s.now
	s.pass(time.Second)
	s.lastAway = s.now
	s.drain(128 << 10)
	for _, stall := range []time.Duration{600 * time.Millisecond, time.Minute} {
		s.sweeps(int(stall/sweepInterval) + 1)
		if age := s.drain(1000); age != s.now.Sub(began) {
			t.Errorf("after a stall of %v, the rest of the backlog is %v old", stall, age)
		}
	}
}

func TestABacklogThatACutFromTheClientLeftStaysOld(t *testing.T) {
	s := newScript()
	heard := s.now
	s.sweeps(40)
	s.sawSilence(heard, s.now)
	for range 1000 {
		s.sweeps(1)
		if age := s.drain(4 << 10); age != s.now.Sub(heard) {
			t.Fatalf("after %v the backlog is %v old", s.now.Sub(heard), age)
		}
	}
}

func TestAConnectionThatIsNeverIdleOutgrowsEvenTheLargestBacklog(t *testing.T) {
	s := newScript()
	began := s.now
	s.pass(time.Second)
	s.lastAway = s.now
	for range 2 << 30 / markStride {
		s.pass(time.Millisecond)
		if age := s.drain(markStride); age != s.now.Sub(began) {
			t.Fatalf("after %d bytes the backlog is %v old", s.position, age)
		}
	}
	for range 2 * marks {
		s.pass(time.Millisecond)
		s.drain(markStride)
	}
	if s.floor.Before(s.faultEnded) {
		t.Error("the connection is still in doubt")
	}
}

// No probe of the enclosure falls within the cut, so only the fabric notices it.
func TestABacklogFromACutBetweenTwoProbesStaysOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := newWatchdog(), newScript()
		began := s.now
		for time.Since(began) < time.Second {
			time.Sleep(pulse)
			w.NoteSilence(time.Since(began))
			w.warn(&s.history)
		}
		s.now = time.Now()
		s.drain(128 << 10)
		s.sweeps(4 * settleSweeps)
		if age := s.drain(1000); age != s.now.Sub(began) {
			t.Errorf("after %v the backlog is %v old", s.now.Sub(began), age)
		}
	})
}
