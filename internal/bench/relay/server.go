package relay

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"time"

	"shoal/internal/bench/usage"
	"shoal/internal/fabric/congestion"
)

// greetingTimeout bounds the wait for an opening, and the sending of a report.
const greetingTimeout = time.Minute

// A Server is a relay, or a sink.
type Server struct {
	// Sinks is nil in a sink.
	Sinks *Sinks
	// Recorder, unless it is nil, has the history to report as its node 0.
	Recorder *usage.Recorder
	// Machine, if set, is the same for servers that share their cores though their addresses differ.
	Machine string
}

// Serve answers on a listener until ctx ends. Then it closes that, and every connection.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil && errors.Is(err, net.ErrClosed) {
			return nil
		}
		if err != nil {
			return err
		}
		connections.Go(func() { s.serve(ctx, conn) })
	}
}

// serve hangs up after any error. The caller then reports that.
func (s Server) serve(ctx context.Context, conn net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	congestion.TuneForFabric(conn)

	conn.SetDeadline(time.Now().Add(greetingTimeout))
	var first opening
	if binary.Read(conn, binary.LittleEndian, &first) != nil || first.Magic != magic {
		return
	}
	switch {
	case first.Purpose == forReport && s.Recorder != nil:
		now := time.Now()
		json.NewEncoder(conn).Encode(Report{s.Machine, s.Recorder.History(0, now.Add(-first.From), now.Add(-first.To))})
	case first.Purpose == forCalls:
		conn.SetDeadline(time.Time{})
		s.answerCalls(ctx, conn, hangUp)
	}
}

func (s Server) answerCalls(ctx context.Context, conn net.Conn, hangUp func()) {
	answers, places := make(chan frame, maxCalls), make(chan struct{}, maxCalls)
	go func() {
		writeFrames(conn, answers, ctx.Done())
		hangUp()
	}()
	answer := func(call frame) {
		select {
		case answers <- frame{call.id, Call{Size: call.Reply}}:
		case <-ctx.Done():
		}
	}
	for r := bufio.NewReaderSize(conn, readBufferSize); ; {
		call, err := readFrame(r)
		if err != nil {
			return
		}
		if call.Sinks == 0 {
			answer(call)
			continue
		}
		if s.Sinks == nil {
			return
		}
		places <- struct{}{} // Those who hold a place give it up when ctx ends.
		go func() {
			defer func() { <-places }()
			if s.Sinks.forward(ctx, call.Call) != nil {
				hangUp()
				return
			}
			answer(call)
		}()
	}
}
