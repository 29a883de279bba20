package arrival

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/test/openbug"
)

// A quietListener has idle clients, whose probes are answered unless they are cut off.
type quietListener struct {
	prober
	clients []netip.AddrPort
	cutOff  atomic.Int32 // how many of the first clients
	sweeps  int
	probes  atomic.Int32
}

func newQuietListener(t *testing.T, clients int) *quietListener {
	l := &quietListener{}
	for port := range uint16(clients) {
		l.clients = append(l.clients, netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port))
	}
	l.watchdog = NewWatchdog(t.Context())
	t.Cleanup(func() { time.Sleep(pulse) }) // for its goroutine to end
	l.send = func(client netip.AddrPort) (probe, error) {
		l.probes.Add(1)
		return fatedProbe(int32(client.Port()) >= l.cutOff.Load()), nil
	}
	return l
}

// A fatedProbe is answered at once, or never.
type fatedProbe bool

func (p fatedProbe) isAnswered() bool { return bool(p) }
func (fatedProbe) close()             {}

func (l *quietListener) pass(d time.Duration) {
	for range d / sweepInterval {
		time.Sleep(sweepInterval)
		l.sweep(func() netip.AddrPort {
			l.sweeps++
			return l.clients[(l.sweeps-1)%len(l.clients)]
		})
		synctest.Wait()
	}
}

// dateOfRequest is for one that comes now, on a connection that has been idle since opened.
func (l *quietListener) dateOfRequest(opened time.Time) time.Time {
	h := history{floor: time.Now(), emptyAt: time.Now(), opened: opened}
	l.noteBytes()
	l.warn(&h)
	return h.read(time.Now(), 100, true)
}

func TestARequestThatFollowsABriefCutFromAllClientsIsDatedFromBeforeIt(t *testing.T) {
	for _, lasts := range []time.Duration{150 * time.Millisecond, 800 * time.Millisecond, 3 * longestProbed / 4} {
		for _, retransmittedAfter := range []time.Duration{0, lasts} {
			synctest.Test(t, func(t *testing.T) {
				l, opened := newQuietListener(t, 3), time.Now()
				l.pass(time.Second)
				began := time.Now()
				l.cutOff.Store(3)
				l.pass(lasts)
				l.cutOff.Store(0)
				l.pass(retransmittedAfter * 9 / 10)
				if date := l.dateOfRequest(opened); date.After(began) {
					t.Errorf("after a cut of %v, a request is dated %v into it", lasts, date.Sub(began))
				}
				if _, surely := l.watchdog.LastHeld(); !surely.After(began) || l.watchdog.FirstStopSince(began).After(began) {
					t.Error("the watchdog does not know of the cut")
				}
			})
		}
	}
}

func TestACutJustAfterAListenersFirstClientHasConnectedIsFound(t *testing.T) {
	for name, before := range map[string]func(*sweeper){
		"the first ever": func(*sweeper) {},
		"the first since the last one left": func(s *sweeper) {
			c := addIdle(s, netip.MustParseAddrPort("192.0.2.2:0"))
			time.Sleep(searchInterval / 4)
			s.remove(c)
			time.Sleep(2 * sweepInterval)
		},
		"beside one that cannot be probed": func(s *sweeper) {
			addIdle(s, netip.AddrPort{})
			time.Sleep(searchInterval + sweepInterval/2)
		},
		"just after one that drops its probes": func(s *sweeper) {
			send := s.prober.send
			s.prober.send = func(netip.AddrPort) (probe, error) { return fatedProbe(false), nil }
			addIdle(s, netip.MustParseAddrPort("192.0.2.2:0"))
			s.prober.send = send
			time.Sleep(sweepInterval / 2)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newQuietListener(t, 1)
			s := &sweeper{watchdog: l.watchdog, prober: &l.prober}
			before(s)
			began := time.Now()
			addIdle(s, l.clients[0])
			l.cutOff.Store(1)
			time.Sleep(800 * time.Millisecond)
			l.cutOff.Store(0)
			if date := l.dateOfRequest(began); date.After(began) {
				t.Errorf("%s: a request is dated %v into the cut", name, date.Sub(began))
			}
			for _, c := range s.list(nil) {
				s.remove(c.Conn)
			}
			time.Sleep(sweepInterval) // for the sweeper to end
		})
	}
}

// addIdle gives a sweeper a connection that has no socket, and is never due for a check.
func addIdle(s *sweeper, probeAt netip.AddrPort) *Conn {
	c := &Conn{fd: -1, sweeper: s, probeAt: probeAt, nextCheck: time.Now().Add(time.Hour)}
	s.add(c)
	return c
}

func TestACrowdThatConnectsIsNotProbedOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newQuietListener(t, 100)
		for _, client := range l.clients {
			l.meet(client)
		}
		if probes := l.probes.Load(); probes != searchVolley {
			t.Errorf("it sent %d probes", probes)
		}
	})
}

func TestFewMachinesAreProbedAtOnceIfNoneAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newQuietListener(t, 1)
		l.cutOff.Store(1)
		for machine := range byte(100) {
			l.meet(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, machine}), 0))
		}
		if probes := l.probes.Load(); probes > maxSearches*searchVolley {
			t.Errorf("it sent %d probes", probes)
		}
	})
}

func TestSilenceAloneAgesNoRequest(t *testing.T) {
	for name, cutOff := range map[string][2]int32{"all answer": {0, 0}, "none ever answers": {2, 2}, "the witness goes": {0, 1}} {
		synctest.Test(t, func(t *testing.T) {
			l, opened := newQuietListener(t, 2), time.Now()
			l.cutOff.Store(cutOff[0])
			l.pass(searchInterval / 2)
			l.cutOff.Store(cutOff[1])
			for range 20 {
				l.pass(time.Second)
				if age := time.Since(l.dateOfRequest(opened)); age != 0 {
					t.Fatalf("%s: a request is %v old", name, age)
				}
			}
		})
	}
}

// A firewall that rejects connections answers six at once, and then one a second.
func TestAClientThatRationsItsAnswersAgesNoRequest(t *testing.T) {
	expectNoAgeWithRation(t, 6, time.Second)
}

func TestAClientThatAllowsEnoughProbesAgesNoRequest(t *testing.T) {
	expectNoAgeWithRation(t, 20, time.Second/25)
}

func TestAClientThatRationsItsAnswersAfterManyAgesNoRequest(t *testing.T) {
	openbug.Certain(t, "TARDY2", `a request is .* old`)
	expectNoAgeWithRation(t, 20, time.Second/5)
}

// expectNoAgeWithRation has a lone client answer a burst of probes, and then one in each interval.
func expectNoAgeWithRation(t *testing.T, burst int, interval time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		l, opened := newQuietListener(t, 1), time.Now()
		var refilled time.Time
		l.send = func(netip.AddrPort) (probe, error) {
			next := later(refilled, time.Now()).Add(interval)
			if time.Until(next) > time.Duration(burst)*interval {
				return fatedProbe(false), nil
			}
			refilled = next
			return fatedProbe(true), nil
		}
		for range 40 {
			l.pass(300 * time.Millisecond)
			if age := time.Since(l.dateOfRequest(opened)); age != 0 {
				t.Fatalf("a request is %v old", age)
			}
		}
	})
}

// The kernel has the answers, however late the process comes to look.
func TestAProcessThatSeldomRunsFindsNoCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, opened := newQuietListener(t, 2), time.Now()
		for i := range 20 {
			l.pass(sweepInterval)
			time.Sleep(time.Duration(i) * 100 * time.Millisecond)
			if age := time.Since(l.dateOfRequest(opened)); age != 0 {
				t.Fatalf("a request is %v old", age)
			}
		}
	})
}

func TestABusyListenerHardlyProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newQuietListener(t, 100)
		const lasts = 10 * time.Second
		for range lasts / sweepInterval {
			time.AfterFunc(sweepInterval-time.Millisecond, l.noteBytes)
			l.pass(sweepInterval)
		}
		if probes := l.probes.Load(); probes > searchVolley+int32(lasts/searchInterval) {
			t.Errorf("it sent %d probes in %v", probes, lasts)
		}
	})
}

func TestAClientsKernelAnswersAKnock(t *testing.T) {
	_, peer := connect(t)
	sent := must(sendKnock(peer.LocalAddr().(*net.TCPAddr).AddrPort()))
	defer sent.close()
	for deadline := time.Now().Add(time.Minute); !sent.isAnswered(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it did not")
		}
	}
}
