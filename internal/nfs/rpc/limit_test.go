package rpc

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"shoal/internal/fair"
	"shoal/internal/flow"
	"shoal/internal/project"
)

type hostConn struct {
	net.Conn
	host byte
}

func (c hostConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 1, c.host)} }

// connectFrom is connect for one of several machines.
func (f *fixture) connectFrom(host byte) client {
	near, far := net.Pipe()
	go f.ServeConn(f.ctx, hostConn{far, host})
	return client{near, bufio.NewReader(near)}
}

func TestSmallCallsThatWaitForALimitLeaveMemoryForOthers(t *testing.T) {
	const limited = 1
	scheduler := fair.NewScheduler(fair.Options{
		Processors: 64,
		IsBusy:     func() bool { return false },
		ShareOf:    func(project.ID) project.Share { return project.Share{OperationsPerSecond: 1} },
	})
	queue := func(h Head) *fair.Ticket {
		clue := uint64(h.Procedure)
		return scheduler.Queue(fair.Request{Clues: fair.Clues{Object: clue, Habit: clue}, Work: fair.Work{Operations: 1}})
	}
	queue(Head{Procedure: procEcho}).End(limited, 0) // Echoes are now known to be that project's.
	f := newFixture(t, smallBudget)
	serve := func(ctx context.Context, c *Call) error {
		if c.Procedure == procEcho {
			defer c.Ticket.End(limited, 0)
		}
		return f.serve(ctx, c)
	}
	f.Server = NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(smallBudget),
		Program{Number: testProgram, Version: testVersion, Serve: serve, Payload: payload, ShowsRights: f.showsRights, Queue: queue})
	for host := range byte(16) {
		c := f.connectFrom(host)
		go func() {
			for xid := range uint32(32) {
				c.Write(record(echo(xid, nil)))
			}
		}()
		go func() {
			for c.receive() != nil {
			}
		}()
	}
	time.Sleep(2 * time.Second)

	other := f.connectFrom(100)
	other.SetDeadline(time.Now().Add(5 * time.Second))
	for xid := range uint32(2) { // A connection's first call needs none of the budget.
		other.Write(record(message(xid, procFetch, 16<<10)))
		if other.receive() == nil {
			t.Fatal("a call in a project with no limit has had no answer")
		}
	}
}
