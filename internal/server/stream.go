package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"

	"shoal/internal/fabric/socket"
	"shoal/internal/fabric/wire"
)

const replyBufferSize = 256 << 10

// stream relays with a goroutine for each direction, so that large transfers and
// encryption hold up nobody else.
func (s *server) stream(ctx context.Context, conn net.Conn, traffic wire.Traffic) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	_, isEncrypted := conn.(*tls.Conn)
	if isEncrypted || traffic != wire.BulkReads {
		traffic = wire.AnyTraffic
	}
	back, memory, err := s.connectStream(ctx, traffic)
	if errors.Is(err, wire.ErrNoDescriptor) {
		s.warnOfCopies.Do(func() { s.log.Warn("reads are copied, which takes more CPU", "err", err) })
		back, memory, err = s.connectStream(ctx, wire.AnyTraffic)
	}
	if err != nil {
		return err
	}
	defer back.Close()
	defer memory.Close()

	if isEncrypted {
		go func() { io.Copy(meter{back, requestBytes}, conn); hangUp() }()
		go func() { io.CopyBuffer(meter{conn, replyBytes}, back, make([]byte, replyBufferSize)); hangUp() }()
		<-ctx.Done()
		return nil
	}
	front, err := socket.Adopt(conn)
	if err != nil {
		return err
	}
	go func() { socket.Relay(back, front, requestBytes.Add); hangUp() }()
	var replies sync.WaitGroup
	replies.Go(func() { relayReplies(front, back, memory); hangUp() })
	<-ctx.Done()

	// When back is closed, the enclosure takes back the memory of the replies that are still unsent.
	front.Close()
	back.CloseRead()
	replies.Wait()
	return nil
}

// connectStream also returns the memory that the enclosure shares, or nil.
func (s *server) connectStream(ctx context.Context, traffic wire.Traffic) (back *socket.Socket, memory *os.File, _ error) {
	conn, err := s.connect(ctx, traffic)
	if err != nil {
		return nil, nil, err
	}
	if traffic == wire.BulkReads {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if memory, err = wire.AskForMemory(conn.(*net.UnixConn), s.name); err != nil {
			conn.Close()
			return nil, nil, err
		}
	}
	if back, err = socket.Adopt(conn); err != nil {
		memory.Close()
	}
	return back, memory, err
}

// relayReplies runs until either socket fails. With no shared memory it need not look at the bytes.
func relayReplies(front, back *socket.Socket, memory *os.File) error {
	if memory == nil {
		return socket.Relay(front, back, replyBytes.Add)
	}
	replies := socket.NewForwarder(front, back)
	defer replies.Release()
	header := make([]byte, wire.ReplyHeaderSize)
	for {
		if _, err := io.ReadFull(replies, header); err != nil {
			return err
		}
		reply, err := wire.ParseReply(header)
		if err != nil {
			return err
		}
		replyBytes.Add(float64(len(header) + reply.Length))
		if offset, isShared := reply.SharedAt(); isShared {
			err = replies.ForwardFile(header, memory, offset, reply.Length)
		} else {
			err = replies.Forward(header, reply.Length)
		}
		if err != nil {
			return err
		}
	}
}
