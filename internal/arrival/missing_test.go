package arrival

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The link loses large packets alone. A request's short tail arrives out of order, and keep-alives are answered.
func TestARequestWhoseLargePacketsAreLostStaysOld(t *testing.T) {
	const held = 13 * time.Second
	for sent := time.Duration(0); sent < 8*time.Second; sent += 70 * time.Millisecond {
		l := newLink()
		l.idle(sent)
		l.deliver(false)
		l.hasGap = true
		l.idle(held)
		l.hasGap = false
		if date := l.deliver(true); date > sent {
			t.Fatalf("a request that was held for %v is dated %v too late", held, date-sent)
		}
	}
}

// The request was lost whole. Its client was then heard once more, before the socket had a sieve.
func TestARequestThatWasLostBeforeTheSieveWasSetStaysOld(t *testing.T) {
	const heard, held = watchAfter - sweepInterval, 3 * time.Second
	l := newLink(linkCut{watchAfter, held, false})
	l.idle(heard)
	l.lastAck = l.now
	l.idle(held - heard)
	if date := l.deliver(true); date > 0 {
		t.Errorf("it is dated %v too late", date)
	}
}

// The kernel's ages are in jiffies, so the last packet before the sieve became strict can seem to be after it.
func TestAPacketThatEndedAStallDoesNotProveThatNothingIsMissing(t *testing.T) {
	var m missing
	lastData := time.Now()
	look := func(at, heard time.Duration, isStalled bool) {
		info := &unix.TCPInfo{Last_data_recv: uint32(at.Milliseconds()), Last_ack_recv: uint32((at - heard).Milliseconds())}
		m.look(lastData.Add(at), info, socketState{isEmpty: true, isQuiet: true, isStalled: isStalled})
	}
	const opened = 5 * time.Second
	look(opened-sweepInterval, 0, true)
	look(opened, opened, false)
	look(opened+doubtAfter, opened+time.Millisecond, false)
	if late := m.wholeAt.Sub(lastData); late > 0 {
		t.Errorf("a lost request would be dated up to %v too late", late)
	}

	const answered = opened + 2*time.Second
	look(answered, answered, false)
	if whole := m.wholeAt.Sub(lastData); whole != answered {
		t.Errorf("the client passed the strict sieve at %v, and was last whole at %v", answered, whole)
	}
}

func TestAGapThatIsSoonFilledAgesNothing(t *testing.T) {
	const lasts = doubtAfter - 2*sweepInterval
	for sent := silenceLimit; sent < silenceLimit+2*time.Second; sent += 70 * time.Millisecond {
		l := newLink()
		l.idle(sent)
		l.deliver(false)
		l.hasGap = true
		l.idle(lasts)
		l.hasGap = false
		if age := l.now - l.deliver(true); age > sweepInterval {
			t.Fatalf("after a gap of %v, a request is %v old", lasts, age)
		}
	}
}

// connectUnswept returns a connection on which a request has come, and whose sieve is left to the test.
func connectUnswept(t *testing.T, ip net.IP) (c *Conn, peer *net.TCPConn) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: ip})
	if ip.To4() == nil && (errors.Is(err, unix.EADDRNOTAVAIL) || errors.Is(err, unix.EAFNOSUPPORT)) {
		t.Skip("needs IPv6")
	}
	if err != nil {
		t.Fatal(err)
	}
	l := Listen(tcp, nil)
	defer l.Close()
	peer = must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	c = must(l.Accept()).(*Conn)
	t.Cleanup(func() { peer.Close(); c.Close() })
	c.sweeper.remove(c)
	must(peer.Write([]byte("request")))
	must(io.ReadFull(c, make([]byte, len("request"))))
	return c, peer
}

// setSieve acts as if so many of the bytes that have been read had not come.
func (c *Conn) setSieve(t *testing.T, missing int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.sieve.isPossible {
		t.Fatal("the client's first sequence number is not known")
	}
	if c.sieve.set(int(c.fd), c.history.position-missing, false); !c.sieve.isPossible {
		t.Skip("needs CAP_NET_ADMIN")
	}
}

func awaitInfo(t *testing.T, c *Conn, what string, holds func(*unix.TCPInfo) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(must(c.tcpInfo())); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func isAllAcknowledged(info *unix.TCPInfo) bool { return info.Unacked+info.Notsent_bytes == 0 }

func TestASievePassesAClientThatHasLostNothing(t *testing.T) {
	t.Parallel()
	for _, ip := range []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback} {
		c, _ := connectUnswept(t, ip)
		c.setSieve(t, 0)
		must(c.Write([]byte("reply")))
		awaitInfo(t, c, "an acknowledgement", isAllAcknowledged)
	}
}

// The kernel must not reset the connection by itself, since the sieve may only be out of date.
func TestAClientWithAByteMissingMissesItsKeepAlives(t *testing.T) {
	t.Parallel()
	c, peer := connectUnswept(t, net.IPv4(127, 0, 0, 1))
	c.setSieve(t, 1)
	awaitInfo(t, c, "missed keep-alives", isOutOfReach)

	must(peer.Write([]byte("x")))
	must(c.Read(make([]byte, 1)))
	must(c.Write([]byte("reply")))
	awaitInfo(t, c, "an acknowledgement", isAllAcknowledged)
}

// It may be about to try smaller packets.
func TestAClientThatOnlyTheSieveHidesIsNotReset(t *testing.T) {
	t.Parallel()
	c, _ := connectUnswept(t, net.IPv4(127, 0, 0, 1))
	c.setSieve(t, 1)
	awaitInfo(t, c, "missed keep-alives", isOutOfReach)
	c.checkPeer(true)
	if _, err := c.tcpInfo(); err != nil {
		t.Fatal(err)
	}
	if !c.IsInDoubt() {
		t.Error("the connection is not in doubt")
	}
}

// closeWindow sends more than the peer takes, and has the socket checked twice, as if it had long been quiet.
func (c *Conn) closeWindow(t *testing.T) *unix.TCPInfo {
	c.setSieve(t, 0)
	info := must(c.tcpInfo())
	for ; !awaitsWindow(info); info = must(c.tcpInfo()) {
		c.SetWriteDeadline(time.Now().Add(sweepInterval))
		_, _ = c.Write(make([]byte, 1<<20)) // It ends by timing out.
	}
	c.watchAsQuiet(info)
	c.watchAsQuiet(info)
	return info
}

func (c *Conn) watchAsQuiet(info *unix.TCPInfo) {
	info.Last_data_recv = uint32(watchAfter.Milliseconds())
	c.watch(info, true)
}

// The next request is not read, so the sieve stays out of date.
func TestAClientThatSendsAndThenOpensItsWindowGetsItsReplies(t *testing.T) {
	t.Parallel()
	c, peer := connectUnswept(t, net.IPv4(127, 0, 0, 1))
	c.closeWindow(t)
	before := must(c.tcpInfo()).Bytes_sent
	must(peer.Write([]byte("request")))
	go io.Copy(io.Discard, peer)
	awaitInfo(t, c, "more to be sent", func(info *unix.TCPInfo) bool { return info.Bytes_sent > before || isAllAcknowledged(info) })
}

func TestASieveIsStrictForAClientThatReadsSlowly(t *testing.T) {
	t.Parallel()
	c, _ := connectUnswept(t, net.IPv4(127, 0, 0, 1))
	info := c.closeWindow(t)
	info.Bytes_acked++
	if c.watchAsQuiet(info); !c.sieve.isSet || c.sieve.passesOpenWindow {
		t.Errorf("the sieve is %+v", c.sieve)
	}
}

func TestAQuietConnectionGetsASieve(t *testing.T) {
	t.Parallel()
	c, _ := connect(t)
	awaitInfo(t, c, "a sieve", func(*unix.TCPInfo) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.sieve.isSet || !c.sieve.isPossible
	})
}

// Its sieve is out of date from the moment at which the request comes.
func TestAStopWithARequestInAQuietSocketEndsNoConnection(t *testing.T) {
	t.Parallel()
	server := startChild(t)
	c := server.dial()
	time.Sleep(2 * watchAfter)
	server.stop()
	sent := c.send(10)
	time.Sleep(silenceLimit + doubtAfter)
	server.resume()
	c.wantDateBy(t, sent)
	c.send(10)
	c.date()
}

// The client has long stopped reading. The kernel sends it no keep-alives, and no probe of its window falls into the loss.
func TestARequestThatIsLostBetweenProbesOfAClosedWindowStaysOld(t *testing.T) {
	const probed, sent, held = 26 * time.Second, 28 * time.Second, 13 * time.Second
	l := newLink()
	for l.now = probed; l.now < sent+held; l.now += sweepInterval {
		l.conn.history.sawEmpty(l.time())
		info := unix.TCPInfo{Notsent_bytes: 1, Last_data_recv: uint32(l.now.Milliseconds()), Last_ack_recv: uint32((l.now - probed).Milliseconds())}
		l.conn.judgePeer(l.time(), &info, socketState{isEmpty: true, isQuiet: true, isStalled: true})
	}
	if date := l.deliver(true); date > sent {
		t.Errorf("a request that was held for %v is dated %v too late", held, date-sent)
	}
}
