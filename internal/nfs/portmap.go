package nfs

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"shoal/internal/flow"
	"shoal/internal/nfs/rpc"
)

// The portmapper of RFC 1833. Clients that prefer its later versions fall back to this one.
const (
	portmapProgram, portmapVersion = 100000, 2

	portmapNull    = 0
	portmapSet     = 1
	portmapUnset   = 2
	portmapGetPort = 3
	portmapDump    = 4

	protocolTCP, protocolUDP = 6, 17
	maxDatagram              = 1024
)

// ServePortmap tells clients that NFS, MOUNT and NLM are at nfsPort. They can then mount
// without being told, and take locks. It also hears of their reboots, for the server
// that current returns, which is nil while none serves. It listens on addr, usually port 111, by TCP and UDP.
// It returns nil when ctx ends, and an error at once if it cannot listen.
func ServePortmap(ctx context.Context, addr string, nfsPort int, current func() *Server, conns *flow.Table, logger *slog.Logger) error {
	stream, err := net.Listen("tcp", addr)
	if err != nil {
		return fmt.Errorf("portmapper: %w", err)
	}
	defer stream.Close()
	datagrams, err := (&net.ListenConfig{Control: noteDestinations}).ListenPacket(ctx, "udp", stream.Addr().String())
	if err != nil {
		return fmt.Errorf("portmapper: %w", err)
	}
	defer datagrams.Close()

	ownPort := uint32(stream.Addr().(*net.TCPAddr).Port)
	ports := portmap{
		{service{portmapProgram, portmapVersion, protocolTCP}, ownPort},
		{service{portmapProgram, portmapVersion, protocolUDP}, ownPort},
		{service{nfsProgram, nfsVersion, protocolTCP}, uint32(nfsPort)},
		{service{mountProgram, mountVersion, protocolTCP}, uint32(nfsPort)},
		{service{nlmProgram, nlmVersion, protocolTCP}, uint32(nfsPort)},
		{service{statusProgram, statusVersion, protocolTCP}, ownPort},
		{service{statusProgram, statusVersion, protocolUDP}, ownPort},
	}
	// Nobody shows a portmapper any rights, so it needs no memory beyond its connections'.
	server := rpc.NewServer(logger, flow.NewBudget(0),
		rpc.Program{Number: portmapProgram, Version: portmapVersion, Serve: ports.serve},
		rpc.Program{Number: statusProgram, Version: statusVersion, Serve: newStatusMonitor(current).serve},
	)

	group, serving := errgroup.WithContext(ctx)
	context.AfterFunc(serving, func() { stream.Close(); datagrams.Close() })
	group.Go(func() error { return answerDatagrams(serving, server, datagrams.(*net.UDPConn)) })
	group.Go(func() error {
		for listener := conns.Listen(stream.(*net.TCPListener)); ; {
			conn, err := listener.Accept()
			if err != nil {
				return err
			}
			group.Go(func() error { server.ServeConn(serving, conn); return nil })
		}
	})
	if err := group.Wait(); ctx.Err() == nil {
		return fmt.Errorf("portmapper: %w", err)
	}
	return nil
}

// answerDatagrams never sends more than it got, so that it is of no use for
// flooding a forged sender.
func answerDatagrams(ctx context.Context, server *rpc.Server, socket *net.UDPConn) error {
	// A report of a reboot waits for the drives, and must not hold up the other calls.
	var calls errgroup.Group
	calls.SetLimit(2 * maxReboots)
	defer calls.Wait()
	for {
		buffer := make([]byte, maxDatagram)
		control := make([]byte, unix.CmsgSpace(unix.SizeofInet6Pktinfo))
		n, controlSize, _, peer, err := socket.ReadMsgUDPAddrPort(buffer, control)
		if err != nil {
			return err
		}
		calls.Go(func() error {
			if reply, err := server.Answer(ctx, peer, buffer[:n]); err == nil && len(reply) <= n {
				socket.WriteMsgUDPAddrPort(reply, fromDestination(control[:controlSize]), peer)
			}
			return nil
		})
	}
}

// noteDestinations has the kernel tell which address each datagram was sent to.
func noteDestinations(network, _ string, raw syscall.RawConn) error {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO // which covers IPv4 too
	if network == "udp4" {
		level, option = unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	var err error
	controlErr := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, 1) })
	return cmp.Or(controlErr, err)
}

// fromDestination turns a call's control message into one that sends the reply from the address
// that was called. The kernel would never choose a floating one, and a client's firewall drops
// a reply from any other.
func fromDestination(control []byte) []byte {
	messages, _ := unix.ParseSocketControlMessage(control)
	for _, m := range messages {
		switch {
		case m.Header.Level == unix.IPPROTO_IP && len(m.Data) >= unix.SizeofInet4Pktinfo:
			return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: [4]byte(m.Data[4:])})
		case m.Header.Level == unix.IPPROTO_IPV6 && len(m.Data) >= unix.SizeofInet6Pktinfo:
			return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: [16]byte(m.Data)})
		}
	}
	return nil
}

type service struct{ program, version, protocol uint32 }

type mapping struct {
	service
	port uint32
}

type portmap []mapping

func (p portmap) serve(_ context.Context, c *rpc.Call) error {
	switch c.Procedure {
	case portmapNull:
	case portmapSet, portmapUnset:
		c.Reply.Bool(false)
	case portmapGetPort:
		// Any version gets the port, where the client learns which are served.
		want := service{c.Args.Uint32(), c.Args.Uint32(), c.Args.Uint32()}
		var port uint32
		if i := slices.IndexFunc(p, func(m mapping) bool { return m.program == want.program && m.protocol == want.protocol }); i >= 0 {
			port = p[i].port
		}
		c.Reply.Uint32(port)
	case portmapDump:
		for _, m := range p {
			c.Reply.Bool(true)
			c.Reply.Uint32(m.program, m.version, m.protocol, m.port)
		}
		c.Reply.Bool(false)
	default:
		return rpc.ErrNoProcedure
	}
	return c.Args.Err()
}
