package shed

import (
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// steal sets what the first front-ends lose of their processor time. The rest lose as much as the last.
func (w *world) steal(shares ...float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, n := range w.nodes {
		n.stolen = shares[min(i, len(shares)-1)]
	}
}

func (w *world) wantAside(t *testing.T, after time.Duration, want ...int) {
	t.Helper()
	time.Sleep(after)
	var got []int
	for i, n := range w.nodes {
		if n.IsAside() {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%v stand aside, want %v", got, want)
	}
}

func TestAnIdleFrontendStandsAsideWhileItIsStarved(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.steal(0.8, 0.55, 0.2)
		w.wantAside(t, 3*time.Second, 0)
		w.steal(0.55, 0.55, 0.2)
		w.wantAside(t, 10*time.Second, 0)
		w.steal(0.2)
		w.wantAside(t, 2*time.Second)
	})
}

func TestOnlyTheWorstEighthStandAside(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.steal(0.75, 0.75, 0)
		w.wantAside(t, 10*time.Second, 0, 1)
		w.steal(0.75, 0.75, 0.8, 0.8, 0.7, 0)
		w.wantAside(t, 10*time.Second, 0, 1)
		w.steal(0.7, 0.8, 0.95, 0.8, 0.7, 0)
		w.wantAside(t, 10*time.Second, 1, 2)
		w.steal(0.8)
		w.wantAside(t, 10*time.Second)
	})
}

func TestAFrontendThatStandsAsideLetsGoOnlyOfThoseWithSomewhereToGo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		open := func() *Conn { return w.nodes[0].Open(netip.Addr{}, netip.Addr{}) }
		old := open()
		time.Sleep(settleAge)
		if old.IsUnwelcome() {
			t.Error("a front-end that is well let a connection go")
		}
		w.steal(0.8, 0)
		w.wantAside(t, 2*time.Second, 0)
		unlucky := open()
		if old.IsUnwelcome() {
			t.Error("a connection was let go before the balancer can have known")
		}
		time.Sleep(noticeTime)
		if !old.IsUnwelcome() || unlucky.IsUnwelcome() {
			t.Error("want the old connection to go, and the new one to stay for now")
		}
		time.Sleep(settleAge)
		returned := open()
		time.Sleep(time.Minute)
		if !unlucky.IsUnwelcome() || returned.IsUnwelcome() {
			t.Error("want the one that came before the balancer knew to go, and the later one to stay")
		}
	})
}

func TestAStarvedFrontendKeepsClientsThatAreSlowThemselves(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.steal(0.45)
		w.addWriters(evenly, 0)
		for _, writer := range w.writers[:4] {
			writer.host, writer.ownSpeed = netip.AddrFrom4([4]byte{10, 2, 0, 1}), shardBytes/25
		}
		for w.advance() > 0 {
		}
		if w.moves > 0 {
			t.Errorf("%d writers moved", w.moves)
		}
	})
}

// One front-end has taken in all its clients' bytes, and is storing them as quickly as the others still receive.
func TestAFrontendThatIsBusyWithTheEnclosuresIsNotSlow(t *testing.T) {
	for _, isWrite := range []bool{true, false} {
		inWorld(t, func(t *testing.T, w *world) {
			w.addWriters(evenly, 0)
			w.nodes[0].speed = 0
			for range 3 * time.Second / step {
				w.nodes[0].CountTransfer(int(fullSpeed*step.Seconds()), isWrite)
				w.advance()
			}
			if w.moves > 0 {
				t.Errorf("%d writers moved", w.moves)
			}
		})
	}
}

func TestAWeakFrontendThatRecoversKeepsItsNextClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := evidence{wellAt: time.Now()}
		usual := Load{Busy: 25, Rate: fullSpeed}
		look := func(rate float64, v verdict) (surplus float64) {
			time.Sleep(time.Second)
			return e.confirm(datedLoad{Load: Load{Busy: 25, Rate: rate}, at: time.Now()}, v).surplus
		}
		look(fullSpeed/4, verdict{surplus: 18, isSlow: true, isWeak: true, usual: usual})
		if stillWeak, recovered := look(fullSpeed/4, verdict{}), look(fullSpeed, verdict{}); stillWeak != 25 || recovered != 0 {
			t.Errorf("it would shed %v while weak, and %v once it has recovered", stillWeak, recovered)
		}
	})
}

func TestAWeakFrontendTakesClientsOnceItsFellowsHaveGone(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		weak := w.nodes[0]
		weak.speed = fullSpeed / 8
		w.addWriters(evenly, 0)
		for !weak.WantsNoClients() {
			if w.advance() == 0 {
				t.Fatal("it never asked for no clients")
			}
		}
		w.mu.Lock()
		w.nodes = w.nodes[:1]
		w.mu.Unlock()
		time.Sleep(2 * lookInterval)
		if weak.WantsNoClients() {
			t.Error("the last front-end wants no clients")
		}
	})
}

func TestTicksAreReadFromTheKernel(t *testing.T) {
	if got := parseTicks("cpu  1 20 300 9 9 4000 50000 77 0 0\ncpu0 1"); got != (Ticks{Used: 54321, Stolen: 77}) {
		t.Errorf("got %+v", got)
	}
	if got := parseTicks("cpu  1 2"); got != (Ticks{}) {
		t.Errorf("a line that is cut short gave %+v", got)
	}
	if MachineTicks().Used == 0 {
		t.Error("this machine has used none")
	}
}
