package arrival

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/test/openbug"
)

// The link loses large packets alone, and the request has no others. The socket can have no sieve, so keep-alives are answered.
func TestARequestThatIsLostWholeStaysOldWithoutASieve(t *testing.T) {
	openbug.Certain(t, "SURF1", `a request that was held for \S+ is dated \S+ too late`)
	const sent, held = 3 * time.Second, 13 * time.Second
	l := newLink()
	l.idle(sent + held)
	if date := l.deliver(true); date > sent {
		t.Errorf("a request that was held for %v is dated %v too late", held, date-sent)
	}
}

// The client has long stopped reading. The kernel sends it no keep-alives, and no probe of its window falls into the loss.
func TestARequestThatIsLostBetweenProbesOfAClosedWindowStaysOld(t *testing.T) {
	openbug.Certain(t, "PUNT2", `a request that was held for \S+ is dated \S+ too late`)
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
