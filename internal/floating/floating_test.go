package floating

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/txn"
	"shoal/test/openbug"
)

// A segment is a simulated Ethernet, which checks the package's invariant.
type segment struct {
	*testing.T
	cluster *clustertest.Cluster
	db      *txn.DB // a tool's

	mu      sync.Mutex
	holders map[netip.Addr]*station
	vacated map[netip.Addr]vacancy
	raises  int
	// client is a host on switch 0, which every front-end has talked to. It may be zero.
	client netip.Addr
	// farClient is beyond a router, which is every switch. It may be zero.
	farClient netip.Addr
	// checkHost is given to the front-ends that start, unless it is zero. It is on checkSwitch.
	checkHost   netip.Addr
	checkSwitch int
}

type vacancy struct {
	by   *station
	when time.Time
}

// A station is a front-end on a segment, and its network.
type station struct {
	*segment
	machine   *sim.Host
	host      *Host
	stop      func()
	unplugged bool
	// A station hears only what is on its own switch.
	onSwitch int
	answers  []neighbour
	echoes   []netip.Addr
	// A firewall may drop the pings that come to it, or the replies to its own.
	dropsRequests, dropsReplies bool
	// lastMoment, if valid, is a client whose handshake ends just as an address is lowered.
	lastMoment netip.AddrPort
	untracked  []flow // the kernel has these at every address
	onRaise    func() // is called once, when it next begins to answer at an address
}

func newSegment(t *testing.T, addresses int) *segment {
	s := &segment{T: t, cluster: clustertest.New(t, clustertest.Options{}), holders: map[netip.Addr]*station{}, vacated: map[netip.Addr]vacancy{}}
	_, _, s.db = s.join()
	for i := range addresses {
		s.must(Add(t.Context(), s.db, address(i)))
	}
	return s
}

func address(i int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 8, byte(1 + i)}) }

func (s *segment) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *segment) join() (*cluster.Session, *sim.Host, *txn.DB) {
	session, machine := s.cluster.Join(s.T)
	db, err := txn.Open(s.Context(), session, 1<<20)
	s.must(err)
	return session, machine, db
}

func (s *segment) start(n int) (stations []*station) {
	for range n {
		session, machine, db := s.join()
		ctx, cancel := context.WithCancel(s.Context())
		var running sync.WaitGroup
		st := &station{segment: s, machine: machine, stop: func() { cancel(); running.Wait() }}
		host := newHost(st, slog.New(slog.DiscardHandler))
		st.host = host
		if s.checkHost.IsValid() {
			host.checkHosts = []netip.Addr{s.checkHost}
		}
		host.noteClient(s.client)
		host.noteClient(s.farClient)
		running.Go(func() { host.Run(ctx, session, db) })
		s.Cleanup(running.Wait)
		stations = append(stations, st)
	}
	return stations
}

func (s *station) close()                            {}
func (s *station) announce(netip.Addr, []flow) error { return nil }

func (s *station) flows(addr netip.Addr) ([]flow, error) {
	flows := s.host.flows()[addr]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lastMoment.IsValid() && s.holders[addr] != s {
		flows = append(flows, flow{s.lastMoment, 9000})
	}
	return append(flows, s.untracked...), nil
}

func (s *station) check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unplugged {
		return errors.New("no carrier")
	}
	return nil
}

// aSwitch is the address at which each switch answers for itself.
var aSwitch = netip.MustParseAddr("10.0.0.1")

func (s *station) hasFixed(netip.Addr) bool { return false }

func (s *station) nextHop(to netip.Addr) netip.Addr {
	if to.IsValid() && to == s.farClient {
		return aSwitch
	}
	return to
}

func (s *station) neighbours() []neighbour {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.client.IsValid() {
		return nil
	}
	return []neighbour{{addr: s.client}, {addr: aSwitch}}
}

func (s *station) ask(neighbours []neighbour) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range neighbours {
		holder := s.holders[n.addr]
		isHeld := holder != nil && holder != s && holder.onSwitch == s.onSwitch
		if isHeld || n.addr == aSwitch || (n.addr == s.client && s.onSwitch == 0) {
			s.answers = append(s.answers, n)
		}
	}
}

func (s *station) takeAnswers() (answers []neighbour) {
	s.mu.Lock()
	defer s.mu.Unlock()
	answers, s.answers = s.answers, nil
	return answers
}

func (s *station) ping(hosts []netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, host := range hosts {
		isAnswered := host == s.checkHost && s.onSwitch == s.checkSwitch
		if holder := s.holders[host]; holder != nil {
			isAnswered = holder.onSwitch == s.onSwitch && !holder.dropsRequests
		}
		if isAnswered && !s.dropsReplies {
			s.echoes = append(s.echoes, host)
		}
	}
}

func (s *station) takeEchoes() (echoes []netip.Addr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	echoes, s.echoes = s.echoes, nil
	return echoes
}

func (s *station) raise(addr netip.Addr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch last := s.vacated[addr]; {
	case s.holders[addr] == s:
		return nil
	case s.holders[addr] != nil:
		s.Errorf("two front-ends answer at %v", addr)
	case last.by != s && time.Since(last.when) < quietTime:
		s.Errorf("%v was quiet for only %v", addr, time.Since(last.when))
	}
	s.holders[addr] = s
	s.raises++
	if s.onRaise != nil {
		s.onRaise()
		s.onRaise = nil
	}
	return nil
}

func (s *station) lower(addr netip.Addr) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.holders, addr)
	s.vacated[addr] = vacancy{s, time.Now()}
	return nil
}

// after lets simulated time pass. It then expects these shares, in any order, and
// returns how often addresses have been raised since the last call.
func (s *segment) after(d time.Duration, want ...int) (raises int) {
	s.Helper()
	time.Sleep(d)
	s.mu.Lock()
	defer s.mu.Unlock()
	shares := map[*station]int{}
	for _, holder := range s.holders {
		shares[holder]++
	}
	if got := slices.Sorted(maps.Values(shares)); !slices.Equal(got, want) {
		s.Fatalf("the shares are %v, want %v", got, want)
	}
	raises, s.raises = s.raises, 0
	return raises
}

const rebalanced = settleTime + 2*time.Second

func TestHolderFails(t *testing.T) {
	for name, fault := range map[string]struct {
		cause  func(*station)
		within time.Duration
	}{
		"killed":  {func(s *station) { s.machine.Kill() }, 2200 * time.Millisecond},
		"cut off": {func(s *station) { s.machine.Cut(0, 1, 2, 3) }, 2200 * time.Millisecond},
		"stopped": {func(s *station) { s.stop() }, 300 * time.Millisecond},
		"unplugged": {func(s *station) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.unplugged = true
		}, 2200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 6)
				stations := s.start(3)
				s.after(rebalanced, 2, 2, 2)
				fault.cause(stations[0])
				if moved := s.after(fault.within, 3, 3); moved != 2 {
					t.Errorf("%d addresses moved, want only the 2 that had to", moved)
				}
				s.start(1)
				if moved := s.after(rebalanced, 2, 2, 2); moved != 2 {
					t.Errorf("%d addresses moved, want only the newcomer's 2", moved)
				}
			})
		})
	}
}

// To one that was cut off, all the others seem to have been silent.
func TestReturningHolderTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 6)
		stations := s.start(3)
		s.after(rebalanced, 2, 2, 2)
		stations[0].machine.Pause()
		s.after(3*time.Second, 3, 3)
		stations[0].machine.Resume()
		if moved := s.after(settleTime-time.Second, 3, 3); moved != 0 {
			t.Errorf("%d addresses moved", moved)
		}
		s.after(rebalanced, 2, 2, 2)
	})
}

// The heir judges the holder silent once, and then takes its addresses one by one.
// The holder comes back after the first, while the heir is held up for a moment.
func TestAHolderThatReturnsDuringATakeoverNeverSharesAnAddress(t *testing.T) {
	for heldUp := time.Duration(0); heldUp < 600*time.Millisecond; heldUp += 50 * time.Millisecond {
		t.Run(heldUp.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 4)
				stations := s.start(2)
				holder, heir := stations[0], stations[1]
				s.after(rebalanced, 2, 2)
				tookOne := make(chan struct{})
				s.mu.Lock()
				heir.onRaise = func() {
					heir.machine.Pause()
					close(tookOne)
				}
				s.mu.Unlock()
				holder.machine.Pause()
				<-tookOne
				holder.machine.Resume()
				time.Sleep(heldUp)
				heir.machine.Resume()
				s.after(2*rebalanced, 2, 2)
			})
		})
	}
}

// The heir hears heartbeats less often than it reads the pool. So it can find that
// the holder has enrolled again, and still believe that it is silent.
func TestAHolderThatReturnsJustBeforeATakeoverNeverSharesAnAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 4)
		holder := s.start(2)[0]
		s.after(rebalanced, 2, 2)
		for away := lapseAfter; away < takeAfter+lapseAfter; away += 13 * time.Millisecond {
			holder.machine.Pause()
			time.Sleep(away)
			holder.machine.Resume()
			s.after(rebalanced+time.Second, 2, 2)
		}
	})
}

func TestAddressesLeaveThoseThatHearLessThanOthers(t *testing.T) {
	client := netip.MustParseAddr("10.0.0.20")
	for name, c := range map[string]struct {
		before, after netip.Addr // the client
		switches      []int      // of each station, after the fault
		want          []int
	}{
		"one is cut off":                {client, client, []int{1, 0, 0}, []int{3, 3}},
		"one is cut off, with no hosts": {switches: []int{1, 0, 0}, want: []int{3, 3}},
		"one of two is cut off":         {client, client, []int{1, 0}, []int{6}},
		"two lose their uplink":         {client, client, []int{1, 1, 0}, []int{6}},
		"all lose their uplink":         {client, client, []int{1, 1, 1}, []int{2, 2, 2}},
		"all are cut off":               {client, client, []int{1, 2, 3}, []int{2, 2, 2}},
		"the client leaves":             {before: client, switches: []int{0, 0, 0}, want: []int{2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 6)
				s.client = c.before
				stations := s.start(len(c.switches))
				even := slices.Repeat([]int{6 / len(stations)}, len(stations))
				s.after(2*rebalanced, even...)
				rewire := func(switches []int) {
					s.mu.Lock()
					defer s.mu.Unlock()
					s.client = c.after
					for i, st := range stations {
						st.onSwitch = switches[i]
					}
				}
				rewire(c.switches)
				if moved := s.after(10*time.Second, c.want...); moved > 0 && len(c.want) == len(stations) {
					t.Errorf("%d addresses were raised", moved)
				}
				if moved := s.after(20*time.Second, c.want...); moved > 0 {
					t.Errorf("%d addresses were raised later", moved)
				}
				s.mu.Lock()
				for addr, holder := range s.holders {
					if holder.onSwitch != 0 && slices.Contains(c.switches, 0) {
						t.Errorf("%v is out of reach", addr)
					}
				}
				s.mu.Unlock()
				rewire(make([]int, len(stations)))
				s.after(2*rebalanced, even...)
			})
		})
	}
}

func TestThoseThatHearTheClientsRouterKeepTheirAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 6)
		s.client, s.farClient = netip.MustParseAddr("10.0.0.20"), netip.MustParseAddr("10.9.0.20")
		stations := s.start(3)
		s.after(2*rebalanced, 2, 2, 2)
		s.mu.Lock()
		stations[1].onSwitch, stations[2].onSwitch = 1, 1 // The first is left alone with the near client.
		s.mu.Unlock()
		if moved := s.after(30*time.Second, 2, 2, 2); moved > 0 {
			t.Errorf("%d addresses were raised", moved)
		}
	})
}

// The clients beyond the router have yet to come.
func TestThoseThatHaveHadNoClientKeepTheirAddressesFromOneThatIsCutOff(t *testing.T) {
	openbug.Certain(t, "RIM2", `the shares are \[6\]`)
	cutOffWithTheOnlyClient(t, netip.Addr{}, 2, 2, 2)
}

func TestAddressesGoToThoseThatReachACheckHost(t *testing.T) {
	cutOffWithTheOnlyClient(t, netip.MustParseAddr("10.9.0.1"), 3, 3)
}

func cutOffWithTheOnlyClient(t *testing.T, checkHost netip.Addr, want ...int) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 6)
		s.checkHost = checkHost
		stations := s.start(3)
		near := netip.MustParseAddr("10.0.0.20")
		s.mu.Lock()
		s.client = near
		s.mu.Unlock()
		first := stations[0].host
		first.mu.Lock()
		first.noteClient(near)
		first.mu.Unlock()
		s.after(2*rebalanced, 2, 2, 2)
		s.mu.Lock()
		stations[1].onSwitch, stations[2].onSwitch, s.checkSwitch = 1, 1, 1
		s.mu.Unlock()
		s.after(30*time.Second, want...)
	})
}

func TestAddressesLeaveOnlyThoseThatAFirewallSetsApart(t *testing.T) {
	for name, c := range map[string]struct {
		dropRequests, dropReplies int // how many of the three stations do
		want                      []int
	}{
		"one drops everything": {1, 1, []int{3, 3}},
		"all drop every ping":  {3, 3, []int{2, 2, 2}},
		"one answers no ping":  {1, 0, []int{2, 2, 2}},
		"two answer no ping":   {2, 0, []int{2, 2, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newSegment(t, 6)
				stations := s.start(3)
				s.after(2*rebalanced, 2, 2, 2)
				filter := func(requests, replies int) {
					s.mu.Lock()
					defer s.mu.Unlock()
					for i, st := range stations {
						st.dropsRequests, st.dropsReplies = i < requests, i < replies
					}
				}
				filter(c.dropRequests, c.dropReplies)
				if moved, want := s.after(time.Minute, c.want...), 2*(3-len(c.want)); moved != want {
					t.Errorf("%d addresses moved, want %d", moved, want)
				}
				filter(0, 0)
				s.after(2*rebalanced, 2, 2, 2)
			})
		})
	}
}

func TestPoolChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSegment(t, 1)
		s.start(2)
		s.after(rebalanced, 1)
		s.must(Add(t.Context(), s.db, address(0), address(1), address(2), address(3)))
		if raised := s.after(time.Second, 2, 2); raised != 3 {
			t.Errorf("%d addresses were raised, want the 3 new ones", raised)
		}
		s.must(Remove(t.Context(), s.db, address(0), address(1), address(2)))
		s.after(time.Second, 1)
		if Add(t.Context(), s.db, netip.MustParseAddr("127.0.0.1")) == nil {
			t.Error("a loopback address was let in")
		}
	})
}

func TestFlowsAreRecordedOnlyByTheHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ctx := newSegment(t, 1), t.Context()
		c := claim{addr: address(0)}
		var flows []flow
		for i := range maxFlows + 1 {
			flows = append(flows, flow{netip.AddrPortFrom(address(i%200), uint16(i)), 2049})
		}
		flows = union(flows)
		for _, n := range []int{1, maxFlows, flowsPerPart + 1, flowsPerPart, 0} {
			s.must(c.writeFlows(ctx, s.db, flows[:n]))
			if got, err := readFlows(ctx, s.db, c.addr); err != nil || !slices.Equal(got, flows[:n]) {
				t.Fatalf("wrote %d flows and read %d: %v", n, len(got), err)
			}
		}
		s.must(c.pass(ctx, s.db, 7))
		if err := c.writeFlows(ctx, s.db, flows); err != errMoved {
			t.Errorf("a former holder's write ended with %v", err)
		}
	})
}

func TestSpreadIsEvenAndMovesFewest(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var sessions []cluster.SessionID
		for id := range cluster.SessionID(1 + random.IntN(8)) {
			sessions = append(sessions, id+1)
		}
		claims := make([]claim, random.IntN(30))
		before, after, kept := make([]int, len(sessions)), make([]int, len(sessions)), 0
		for i := range claims {
			if claims[i].holder = cluster.SessionID(random.IntN(1 + random.IntN(12))); slices.Contains(sessions, claims[i].holder) {
				before[claims[i].holder-1]++
			}
		}
		for i, heir := range spread(claims, sessions) {
			if after[heir-1]++; heir == claims[i].holder {
				kept++
			}
		}
		// Most stay if the larger shares go to those who have most.
		slices.Sort(before)
		slices.Sort(after)
		most := 0
		for i := range before {
			most += min(before[i], after[i])
		}
		if after[len(after)-1]-after[0] > 1 || kept != most {
			t.Fatalf("shares of %v became %v, and %d addresses stayed", before, after, kept)
		}
	}
}
