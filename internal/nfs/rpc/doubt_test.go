package rpc

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/arrival"
)

func TestAConnectionThatMayHaveABacklogIsClosedOnceItIsIdle(t *testing.T) {
	f, watchdog := newFixture(t, smallBudget), arrival.NewWatchdog(t.Context())
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	l := arrival.Listen(tcp, watchdog)
	defer l.Close()
	holdUnread := func(size int) (client, net.Conn) {
		c := dial(t, l)
		c.SetDeadline(time.Now().Add(time.Minute))
		c.Write(record(append(message(1, procWait), make([]byte, size)...)))
		conn, _ := l.Accept()
		return c, conn
	}
	full, fullEnd := holdUnread(32 << 10)
	light, lightEnd := holdUnread(0)
	time.Sleep(600 * time.Millisecond)
	watchdog.NoteCutOff()
	go f.ServeConn(f.ctx, fullEnd)
	go f.ServeConn(f.ctx, lightEnd)

	time.Sleep(600 * time.Millisecond)
	for _, c := range f.connections() {
		if c.reading.Err() != nil {
			t.Error("a connection is being closed while its call runs")
		}
	}
	close(f.gate)
	if full.receive() == nil || light.receive() == nil {
		t.Fatal("a call was not answered")
	}
	if _, err := full.in.ReadByte(); err != io.EOF {
		t.Errorf("the connection whose socket was full gives: %v", err)
	}
	light.Write(record(echo(2, nil)))
	if light.receive() == nil {
		t.Error("the other was closed too")
	}
}

func TestADatedCallOnAConnectionInDoubtIsAsOldAsItSays(t *testing.T) {
	const sinceFault, undated = 10 * time.Second, time.Duration(-1)
	for name, c := range map[string]struct {
		sentAgo, age          time.Duration
		isInDoubt, wasDelayed bool
	}{
		"just sent":             {0, dateError, false, false},
		"held since":            {time.Second, time.Second + dateError, false, true},
		"from before the fault": {time.Minute, time.Minute, false, true},
		"with no date":          {undated, sinceFault, true, false},
		"from the future":       {-time.Second, sinceFault, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			now := time.Now()
			sent := uint64(now.Add(-c.sentAgo).UnixNano())
			if c.sentAgo == undated {
				sent = 0
			}
			call := Call{Arrived: now.Add(-sinceFault), Received: now, InDoubt: true}
			call.verifierFlavour, call.verifier = verifierDates, words(uint32(sent>>32), uint32(sent), 0, 0)
			(&Server{now: time.Now}).heedDates(&call)
			if age := now.Sub(call.Arrived); age != c.age || call.InDoubt != c.isInDoubt || call.WasDelayed != c.wasDelayed {
				t.Errorf("%s: it is %v old, in doubt: %t, delayed: %t", name, age, call.InDoubt, call.WasDelayed)
			}
		})
	}
}
