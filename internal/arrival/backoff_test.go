package arrival

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"shoal/test/testtier"
)

// A link plays one client's TCP, and the front-end's kernel, to a connection that has no socket.
// Its times count from the start, at which the client was last heard.
type link struct {
	conn  Conn
	start time.Time
	now   time.Duration
	info  unix.TCPInfo

	lastData, lastAck, lastProbe time.Duration
	// cuts are the times in which the front-end's packets are lost.
	cuts []linkCut
	// hasGap says that the front-end holds a packet that came out of order.
	hasGap bool
}

type linkCut struct {
	begins, ends time.Duration
	isBothWays   bool
}

func newLink(cuts ...linkCut) *link {
	l := &link{start: time.Now(), cuts: cuts}
	l.conn.history = history{floor: l.start, emptyAt: l.start, opened: l.start}
	return l
}

func (l *link) time() time.Time { return l.start.Add(l.now) }

// carries reports whether the client's packets get through just now, and whether the front-end's do.
func (l *link) carries() (in, out bool) {
	for _, cut := range l.cuts {
		if l.now >= cut.begins && l.now < cut.ends {
			return !cut.isBothWays, false
		}
	}
	return true, true
}

// idle plays keep-alives and sweeps for at least so long.
func (l *link) idle(d time.Duration) {
	const tick = 10 * time.Millisecond
	for end := l.now + d; l.now < end; {
		l.now += tick
		if l.now-max(l.lastAck, l.lastProbe) >= keepAlive.Idle {
			l.lastProbe = l.now
			l.info.Probes++
			if _, isAnswered := l.carries(); isAnswered {
				l.lastAck, l.info.Probes = l.now, 0
			}
		}
		if l.now%sweepInterval == 0 {
			l.sweep()
		}
	}
}

func (l *link) sweep() {
	l.conn.history.caughtWaiting()
	l.conn.history.sawEmpty(l.time())
	if (watched{&l.conn, l.conn.history.position}).takeCheck(l.time()) {
		l.info.Last_data_recv = uint32((l.now - l.lastData).Milliseconds())
		l.info.Last_ack_recv = uint32((l.now - l.lastAck).Milliseconds())
		socket := socketState{isEmpty: true, isQuiet: l.now-l.lastData >= watchAfter, hasGap: l.hasGap}
		l.conn.nextCheck = l.conn.judgePeer(l.time(), &l.info, socket)
	}
}

// deliver has a packet arrive, and returns its date if its bytes are new.
func (l *link) deliver(isNew bool) (date time.Duration) {
	const size = 100
	l.info.Data_segs_in++
	l.lastAck, l.info.Probes = l.now, 0
	if !isNew {
		return 0
	}
	l.lastData = l.now
	l.info.Bytes_received += size
	return l.conn.history.read(l.time(), size, true).Sub(l.start)
}

// sendTwo sends a packet until it is acknowledged, and returns the date of one that waited behind it.
func (l *link) sendTwo() (date time.Duration) {
	isNew := true
	for wait := 210 * time.Millisecond; ; wait *= 2 {
		in, out := l.carries()
		if in {
			l.deliver(isNew)
			isNew = false
		}
		if out {
			return l.deliver(true)
		}
		l.idle(wait + wait/9) // The kernel's timers are late.
	}
}

func TestARequestThatBacksOffThroughTwoCutsStaysOld(t *testing.T) {
	const sent = 60 * time.Millisecond
	step := 170 * time.Millisecond
	if testtier.Quick() {
		step *= 3
	}
	// A keep-alive is missed in any cut of this length.
	const noticed = doubtAfter + sweepInterval
	for first := noticed; first < silenceLimit; first += step {
		for lull := step; lull < 4*time.Second; lull += step {
			for second := noticed; second < silenceLimit; second += step {
				for _, isBothWays := range []bool{true, false} {
					l := newLink(linkCut{0, first, true}, linkCut{first + lull, first + lull + second, isBothWays})
					l.idle(sent)
					if date := l.sendTwo(); date > sent {
						t.Fatalf("with the cuts %v, a request that came at %v is dated %v", l.cuts, l.now, date)
					}
				}
			}
		}
	}
}

func TestARequestBehindOneThatIsNeverAcknowledgedStaysOld(t *testing.T) {
	const sent = 3 * time.Second
	for lasts := doubtAfter; lasts < 2*silenceLimit; lasts += 70 * time.Millisecond {
		l := newLink(linkCut{sent, sent + lasts, false})
		l.idle(sent)
		if date := l.sendTwo(); date > sent {
			t.Fatalf("after a one-way cut of %v, a request is dated %v into it", lasts, date-sent)
		}
	}
}

func TestARepetitionAgesNothingOnceTheClientHasHadAnAnswer(t *testing.T) {
	l := newLink()
	l.deliver(true)
	l.idle(2 * recountAfter)
	l.deliver(false)
	l.info.Bytes_acked += 100
	l.idle(doubtAfter)
	if age := l.now - l.deliver(true); age > sweepInterval {
		t.Errorf("the next request is %v old", age)
	}
}

func TestAKeepAliveThatRepeatsAByteAgesNothing(t *testing.T) {
	l := newLink()
	l.deliver(true)
	l.idle(time.Minute)
	l.deliver(false)
	l.idle(doubtAfter)
	if age := l.now - l.deliver(true); age > sweepInterval {
		t.Errorf("the next request is %v old", age)
	}
}

// The machine was paused, so its kernel has reset no connection.
func TestARequestThatBacksOffThroughALongStopStaysOld(t *testing.T) {
	const stopped, retransmitted = 7 * time.Second, 13500 * time.Millisecond
	s := newScript()
	s.pass(stopped)
	s.sawStop(stop{woke: s.now, length: stopped})
	s.sweeps(int((retransmitted - stopped) / sweepInterval))
	if age := s.drain(100); age != retransmitted {
		t.Errorf("the request is %v old", age)
	}
}

func TestTheWaitForABackOffEnds(t *testing.T) {
	const stopped = time.Minute
	for name, c := range map[string]struct {
		requests int
		within   time.Duration
	}{"idle": {0, stopped * 5 / 4}, "in use": {2, silenceLimit + time.Second}} {
		s := newScript()
		s.pass(stopped)
		s.sawStop(stop{woke: s.now, length: stopped})
		for range c.requests {
			s.sweeps(1)
			s.drain(100)
		}
		s.sweeps(int(c.within / sweepInterval))
		if age := s.drain(100); age != 0 {
			t.Errorf("%s: after %v a request is still %v old", name, c.within, age)
		}
	}
}

// The second cut began before the first one's doubt had ended, but is noticed only afterwards.
func TestACutThatIsNoticedLateRestoresTheLastDoubt(t *testing.T) {
	s := newScript()
	began := s.now
	s.sweeps(40)
	s.sawSilence(began, s.now)
	s.sweeps(45)
	heard := s.now
	s.sweeps(int(doubtAfter / sweepInterval))
	s.sawSilence(heard, s.now)
	if age := s.drain(100); age != s.now.Sub(began) {
		t.Errorf("a request that the first cut may have held is %v old", age)
	}
}

// The pause takes no time by the script's clock. Either way, the request comes 13.5 s after it was sent.
func TestARequestThatBacksOffThroughACutAndAnUnseenPauseStaysOld(t *testing.T) {
	const cut, lull, paused, waited = 3500 * time.Millisecond, 500 * time.Millisecond, 3 * time.Second, 13500 * time.Millisecond
	for _, isCutFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s, w := newScript(), newWatchdog()
			pass := func(d time.Duration) {
				for range d / sweepInterval {
					time.Sleep(sweepInterval)
					w.warn(&s.history)
					s.sweeps(1)
				}
			}
			faults := []func(){
				func() {
					heard := s.now
					pass(cut)
					s.sawSilence(heard, s.now)
				},
				func() { findPause(w, s.now.Add(-paused)) },
			}
			if !isCutFirst {
				slices.Reverse(faults)
			}
			faults[0]()
			pass(lull)
			faults[1]()
			pass(waited - cut - lull - paused)
			if age := s.drain(100); age < waited {
				t.Errorf("with the cut first: %v, the request is only %v old", isCutFirst, age)
			}
		})
	}
}

// Neither pause takes any time by the script's clock. The request comes 13.5 s after it was sent.
func TestARequestThatBacksOffThroughTwoUnseenPausesStaysOld(t *testing.T) {
	const first, waited = 3600 * time.Millisecond, 13500 * time.Millisecond
	for lull, second := range map[time.Duration]time.Duration{1400 * time.Millisecond: 2100 * time.Millisecond, 2400 * time.Millisecond: 1500 * time.Millisecond} {
		s := newScript()
		s.sweeps(1)
		s.sawPause(stop{woke: s.now, length: first})
		s.sweeps(int(lull / sweepInterval))
		s.sawPause(stop{woke: s.now, length: second})
		s.sweeps(int((waited - first - lull - second) / sweepInterval))
		if age := s.drain(100); age < waited {
			t.Errorf("after a lull of %v, the request is only %v old", lull, age)
		}
	}
}

// findPause stands for the session's finding a leap of the enclosures' time.
func findPause(w *Watchdog, since time.Time) { w.FollowPauses(func() time.Time { return since }) }

func TestARequestThatComesJustAsASecondPauseIsFoundStaysOld(t *testing.T) {
	const first, lull, second = 3600 * time.Millisecond, 1400 * time.Millisecond, 2100 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		s, w := newScript(), newWatchdog()
		var since time.Time
		w.FollowPauses(func() time.Time { return since })
		for _, paused := range []time.Duration{first, second} {
			for range lull / sweepInterval {
				time.Sleep(sweepInterval)
				w.warn(&s.history)
				s.sweeps(1)
			}
			since = s.now.Add(-paused)
		}
		w.warn(&s.history)
		if age := s.drain(100); age < first+lull+second {
			t.Errorf("the request is only %v old", age)
		}
	})
}

// The enclosures' clocks may only have been set forward.
func TestAnUnseenPauseAlonePutsNoConnectionInDoubt(t *testing.T) {
	s := newScript()
	s.sweeps(100)
	s.sawPause(stop{woke: s.now, length: time.Second})
	s.sweeps(1)
	if age := s.drain(100); age != 0 {
		t.Errorf("a request is %v old", age)
	}
}

func TestUnseenPausesThatAreFarApartPutNoConnectionInDoubt(t *testing.T) {
	s := newScript()
	for range 3 {
		s.sweeps(100)
		s.sawPause(stop{woke: s.now, length: time.Second})
	}
	if age := s.drain(100); age != 0 {
		t.Errorf("a request is %v old", age)
	}
}
