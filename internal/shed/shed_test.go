package shed

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/test/openbug"
)

// The model is the main job: 25 writers for each front-end send 25 MB each, which takes 10 s if all is even.
const (
	frontends   = 16
	writersEach = 25
	shardBytes  = 25e6
	fullSpeed   = writersEach * shardBytes / 10

	step = 10 * time.Millisecond
	// A report is made every beatInterval, and is heard a beat later.
	beatInterval = 500 * time.Millisecond
	// A writer that is shed sends lostBytes again.
	lostBytes = 1 << 20

	// evenedOut bounds a stall, against what the sum of the front-ends allows. With no shedding it is over 3.
	// The order of maps picks who is shed, and the worst of 390 checkpoints was 1.30.
	evenedOut = 1.4
)

// A world has front-ends that divide their speed evenly among their writers.
type world struct {
	dice  *rand.Rand
	nodes []*node
	// isPinned makes a writer come back to the front-end that has shed it.
	isPinned bool
	// addresses has the holder of each floating address. If there are any, writers are tied to them.
	addresses map[netip.Addr]*node

	mu      sync.Mutex
	writers []*writer
	moves   int
}

type node struct {
	Shedder
	*world
	speed             float64
	told, sent, heard datedLoad
	stolen            float64 // the share of its processor time
	ticks             Ticks
}

type writer struct {
	host, address netip.Addr
	node          *node
	conn          *Conn // nil while it is stopped
	left          float64
	ownSpeed      float64 // unless 0, it goes no faster, and then keeps its front-end waiting
	startsAt      time.Time
}

func (w *writer) Cost() int64 { return 0 }
func (w *writer) Leave()      {}

func (w *writer) Way() Way {
	if w.address.IsValid() {
		return WithAddress
	}
	return Reconnects
}

func inWorld(t *testing.T, test func(*testing.T, *world)) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			w := &world{dice: rand.New(rand.NewPCG(seed, 0)), addresses: map[netip.Addr]*node{}}
			for range frontends {
				w.addNode(t.Context())
			}
			time.Sleep(2 * time.Second)
			test(t, w)
		})
	}
}

func (w *world) addNode(ctx context.Context) {
	n := &node{world: w, speed: fullSpeed}
	n.Addresses, n.Ticks = n, n.readTicks
	phase := time.Duration(w.dice.Int64N(int64(beatInterval)))
	w.mu.Lock()
	w.nodes = append(w.nodes, n)
	w.mu.Unlock()
	go n.Run(ctx, n)
	go func() {
		for wait := phase; ; wait = beatInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
			w.mu.Lock()
			n.heard, n.sent = n.sent, datedLoad{Load: n.told.Load, at: time.Now()}
			w.mu.Unlock()
		}
	}()
}

// readTicks is that of a machine which always wants four processors.
func (n *node) readTicks() Ticks {
	const wanted = 4 * float64(lookInterval) / float64(10*time.Millisecond)
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	n.ticks.Used += int64(wanted * (1 - n.stolen))
	n.ticks.Stolen += int64(wanted * n.stolen)
	return n.ticks
}

func (n *node) Tell(l Load) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	n.told.Load = l
}

func (n *node) Reports() (reports []Report) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	for _, other := range n.nodes {
		if other != n {
			reports = append(reports, Report{other.heard.Load, time.Since(other.heard.at)})
		}
	}
	return reports
}

func (n *node) CanHandOver(addr netip.Addr) bool {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	return n.addresses[addr] == n
}

func (n *node) KeepAway() {}

// HandOver picks the heir with the fewest addresses among those at full speed, and stops the clients for a second.
func (n *node) HandOver(addr netip.Addr) {
	n.world.mu.Lock()
	defer n.world.mu.Unlock()
	shares := map[*node]int{}
	for _, holder := range n.addresses {
		shares[holder]++
	}
	heirs := slices.DeleteFunc(slices.Clone(n.nodes), func(other *node) bool { return other == n || other.speed < fullSpeed })
	n.addresses[addr] = slices.MinFunc(heirs, func(a, b *node) int { return shares[a] - shares[b] })
	for _, writer := range n.writers {
		if writer.address == addr {
			writer.stop()
			writer.node, writer.startsAt = n.addresses[addr], time.Now().Add(time.Second)
		}
	}
}

func (w *writer) stop() {
	w.conn.End()
	w.conn = nil
}

// addWriters gives each front-end as many as count says, spread over so many floating addresses. They start within 200 ms.
func (w *world) addWriters(count func(frontend int) int, addressesEach int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, n := range w.nodes {
		for k := range count(i) {
			writer := &writer{host: netip.AddrFrom4([4]byte{10, 1, byte(i), byte(k)}), node: n, left: shardBytes}
			writer.startsAt = time.Now().Add(time.Duration(w.dice.Int64N(int64(200 * time.Millisecond))))
			if addressesEach > 0 {
				writer.address = netip.AddrFrom4([4]byte{10, 0, byte(i), byte(k % addressesEach)})
				w.addresses[writer.address] = n
			}
			w.writers = append(w.writers, writer)
		}
	}
}

func evenly(int) int { return writersEach }

// advance lets one step pass, and returns how many writers have yet to finish.
func (w *world) advance() int {
	time.Sleep(step)
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	crowds := map[*node]float64{}
	for _, writer := range w.writers {
		if writer.conn.IsLeaving() {
			writer.stop()
			writer.left += lostBytes
			w.moves++
			switch {
			case writer.address.IsValid():
				writer.startsAt = time.Now().Add(time.Hour) // until its address has moved
			case !w.isPinned:
				writer.node = w.nodes[w.dice.IntN(len(w.nodes))]
			}
		}
		if writer.conn == nil && time.Now().After(writer.startsAt) {
			writer.conn = writer.node.Open(writer.host, writer.address)
			writer.conn.Begin(writer)
			if writer.ownSpeed > 0 {
				writer.conn.AwaitClient()
			}
		}
		if writer.conn != nil {
			crowds[writer.node]++
		}
	}
	w.writers = slices.DeleteFunc(w.writers, func(writer *writer) bool {
		if writer.conn != nil {
			bytes := writer.node.speed * step.Seconds() / crowds[writer.node]
			if writer.ownSpeed > 0 {
				bytes = min(bytes, writer.ownSpeed*step.Seconds())
			}
			writer.conn.CountReceived(int(bytes))
			writer.left -= bytes
		}
		if writer.left <= 0 {
			writer.stop()
		}
		return writer.left <= 0
	})
	return len(w.writers)
}

// wantStall runs until the last writer ends. That must be within factor times what the sum of the front-ends allows.
func (w *world) wantStall(t *testing.T, factor float64) {
	t.Helper()
	var speed float64
	for _, n := range w.nodes {
		speed += n.speed
	}
	allowed, began := float64(len(w.writers))*shardBytes/speed, time.Now()
	for w.advance() > 0 && time.Since(began) < 2*time.Minute {
	}
	stall := time.Since(began).Seconds()
	t.Logf("the stall is %.1f s, which is %.2f times what the front-ends allow, with %d moves", stall, stall/allowed, w.moves)
	if stall > factor*allowed {
		t.Errorf("want no more than %v times", factor)
	}
}

func (w *world) slowThree() {
	for _, n := range w.nodes[:3] {
		n.speed /= 4
	}
}

func TestSlowFrontendsDoNotSetTheStall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.slowThree()
		w.addWriters(evenly, 0)
		w.wantStall(t, evenedOut)
	})
}

func TestACrowdedFrontendDoesNotSetTheStall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(func(frontend int) int { return 9 + 72/(frontend+1) - 72/frontends }, 0)
		w.wantStall(t, evenedOut)
	})
}

// Every arrival then looks like a connection that has come back.
func TestClientsBehindOneProxyAreShedAllTheSame(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.slowThree()
		w.addWriters(evenly, 0)
		for _, writer := range w.writers {
			writer.host = netip.AddrFrom4([4]byte{10, 2, 0, 1})
		}
		w.wantStall(t, evenedOut)
	})
}

func TestAFrontendShedsWithinTwoSecondsOfSlowing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		for range 3 * time.Second / step {
			w.advance()
		}
		w.slowThree()
		for range 2 * time.Second / step {
			w.advance()
		}
		if w.moves < 3*writersEach/2 {
			t.Errorf("only %d writers have moved", w.moves)
		}
		if !w.nodes[0].WantsNoClients() || w.nodes[3].WantsNoClients() {
			t.Error("want only the slow ones to keep new clients away")
		}
	})
}

// Each one's reports of its fellows are from before the checkpoint at first.
func TestEqualFrontendsShedNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		w.wantStall(t, 1.03)
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

func TestSlowClientMachinesAreNotShed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		// A balancer has given the first six front-ends more than their share of two slow machines.
		for i, writer := range w.writers {
			if frontend, k := i/writersEach, i%writersEach; k < 1 || frontend < 6 && k < 8 {
				writer.host, writer.ownSpeed = netip.AddrFrom4([4]byte{10, 2, 0, byte(k % 2)}), shardBytes/25
			}
		}
		for w.advance() > 0 {
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

func TestTheLastClientsAreNotShedWhileTheyWaitForEnclosures(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		for _, writer := range w.writers[:4*writersEach] {
			writer.left *= 1.1
		}
		for range 9900 * time.Millisecond / step {
			w.advance()
		}
		for _, n := range w.nodes[:4] {
			n.speed /= 5
		}
		for w.advance() > 0 {
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

func TestAFrontendWhoseLinkSlowsSheds(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		for _, writer := range w.writers {
			writer.ownSpeed = fullSpeed // so that all seem to wait for their clients
		}
		for range 3 * time.Second / step {
			w.advance()
		}
		w.slowThree()
		w.wantStall(t, 0.75*evenedOut) // A quarter of the work is done.
	})
}

// The control has a host for each client.
func TestAFrontendWhoseLinkSlowsShedsTheClientsOfOneHost(t *testing.T) {
	openbug.OnRequest(t, "THRONG2", `no writer has moved in \d+s`)
	for name, isOneHost := range map[string]bool{"control": false, "one host": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				const patience = 10 * time.Second
				w.addWriters(evenly, 0)
				for _, writer := range w.writers {
					writer.ownSpeed = fullSpeed // so that all seem to wait for their clients
					if isOneHost {
						writer.host = netip.AddrFrom4([4]byte{10, 2, 0, 1})
					}
				}
				for range 3 * time.Second / step {
					w.advance()
				}
				w.slowThree()
				for range patience / step {
					w.advance()
				}
				if w.moves == 0 {
					t.Errorf("no writer has moved in %v", patience)
				}
			})
		})
	}
}

func TestAStallOfAllFrontendsShedsNothing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(evenly, 0)
		for _, speed := range []float64{fullSpeed, 0, fullSpeed} {
			for _, n := range w.nodes {
				n.speed = speed
			}
			for range 3 * time.Second / step {
				w.advance()
			}
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

func TestWritersWithNowhereElseToGoAreSoonLeftAlone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.isPinned = true
		w.nodes[0].speed /= 4
		var moves []int
		for range 3 {
			w.moves = 0
			w.addWriters(evenly, 0)
			for w.advance() > 0 {
			}
			moves = append(moves, w.moves)
		}
		if moves[0] > 3*writersEach || moves[2] > writersEach {
			t.Errorf("the moves of %d writers in three checkpoints were %v", writersEach, moves)
		}
	})
}

// Slowness that follows its clients cannot be told from the front-end's own.
func TestSheddingThatNeverHelpsIsBounded(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const minutes = 3
		n, asked := w.nodes[0], 0
		conns := make([]*Conn, writersEach)
		for tick := range minutes * time.Minute / lookInterval {
			for i, c := range conns {
				if c.IsLeaving() {
					c.End()
					asked++
				}
				if c == nil || c.IsLeaving() {
					conns[i] = n.Open(netip.AddrFrom4([4]byte{10, byte(tick >> 8), byte(tick), byte(i)}), netip.Addr{})
					conns[i].Begin(new(writer))
				}
			}
			time.Sleep(lookInterval)
			synctest.Wait()
		}
		if most := (minutes + 1) * turnover * writersEach; asked == 0 || asked > most {
			t.Errorf("%d connections were shed, want up to %d", asked, most)
		}
	})
}

func TestSlowFrontendsHandOverAddresses(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.slowThree()
		w.addWriters(func(int) int { return 24 }, 4)
		w.wantStall(t, evenedOut)
	})
}

func TestAnAddressThatWouldSlowAnyFrontendStays(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.addWriters(func(frontend int) int { return writersEach * max(4-3*frontend, 1) }, 1)
		for w.advance() > 0 {
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

func TestAnAddressStaysWhileAMoveWouldBreakATransfer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.slowThree()
		w.addWriters(evenly, 4)
		for addr, n := range w.addresses {
			n.Open(netip.Addr{}, addr).Begin(nil)
		}
		for range 5 * time.Second / step {
			w.advance()
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}
