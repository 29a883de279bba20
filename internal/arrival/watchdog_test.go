package arrival

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// The watchdog has no goroutine here, so the test's own calls are the only signs of life.
func TestWhoeverAsksFirstFindsAStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWatchdog()
		for range 100 {
			time.Sleep(ShortestHold / 2)
			if woke := w.Woke(0); !woke.IsZero() {
				t.Fatal("a process that runs now and then was taken for stopped")
			}
		}
		time.Sleep(2 * time.Second)
		long := time.Now()
		w.Woke(0)
		time.Sleep(time.Second)
		if !w.Woke(time.Second).Equal(time.Now()) || !w.Woke(2*time.Second).Equal(long) || !w.Woke(3*time.Second).IsZero() {
			t.Errorf("the stops are %v", *w.stops.Load())
		}
	})
}

func TestALaterStopDoesNotHideTheStartOfAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWatchdog(), time.Now()
		for i := range time.Duration(2 * maxRecent) {
			time.Sleep(ShortestHold + i)
			if first := w.FirstStopSince(began); !first.Equal(began) {
				t.Fatalf("after %d stops, the first began at %v", i+1, first.Sub(began))
			}
		}
		perhaps, surely := w.LastHeld()
		if !perhaps.Equal(time.Now()) || !surely.IsZero() || !w.FirstStopSince(time.Now()).IsZero() {
			t.Errorf("it was perhaps held at %v, and surely at %v", perhaps, surely)
		}
	})
}

func TestARequestThatCameDuringABriefStopIsDatedByTheKernel(t *testing.T) {
	w := newWatchdog()
	l := ListenAndProbe(must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})), w)
	defer l.Close()
	peer := must(net.Dial("tcp", l.Addr().String()))
	defer peer.Close()
	c := must(l.Accept()).(*Conn)
	defer c.Close()
	// The kernel takes a moment to begin dating packets, and a busy machine may make a stop long.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		c.mu.Lock() // This stops the sweeper, which is the only other sign of life.
		time.Sleep(ShortestHold + pulse)
		sending := time.Now()
		must(peer.Write([]byte("request")))
		c.mu.Unlock()
		must(c.Read(make([]byte, 100)))
		if c.LastArrived().After(time.Now()) {
			t.Fatal("the request is dated in the future")
		}
		if c.Arrived().Before(sending) && c.LastArrived().After(sending) {
			return
		}
	}
	t.Error("no request got a better date than its connection's")
}
