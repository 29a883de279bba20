package nfs

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"shoal/internal/flow"
	"shoal/internal/nfs/rpc"
)

func TestPortmap(t *testing.T) {
	const nfsPort = 2049
	conns := flow.NewTable(100)
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	addr := free.Addr().String()
	if ServePortmap(t.Context(), addr, nfsPort, nil, conns, slog.Default()) == nil {
		t.Fatal("no error for a port that is taken")
	}
	free.Close()

	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- ServePortmap(ctx, addr, nfsPort, nil, conns, slog.Default()) }()
	stream, err := net.Dial("tcp", addr)
	for ; err != nil && len(ended) == 0; stream, err = net.Dial("tcp", addr) {
		time.Sleep(time.Millisecond)
	}
	call := func(procedure uint32, args ...uint32) []byte {
		return append(words(1, 0, 2, portmapProgram, portmapVersion, procedure, 0, 0, 0, 0), words(args...)...)
	}

	dump := call(portmapDump)
	must(stream.Write(append(words(1<<31|uint32(len(dump))), dump...)))
	list := make([]byte, 4+24+7*20+4)
	must(io.ReadFull(stream, list))
	if !bytes.Contains(list, words(1, nfsProgram, nfsVersion, protocolTCP, nfsPort)) {
		t.Errorf("DUMP lacks NFS: %x", list)
	}

	datagrams := must(net.Dial("udp", addr))
	defer datagrams.Close()
	must(datagrams.Write(dump)) // its reply would be larger, so there must be none
	const quotaProgram = 100011
	for s, port := range map[service]uint32{
		{nfsProgram, 3, protocolTCP}:   nfsPort,
		{mountProgram, 3, protocolTCP}: nfsPort,
		{nfsProgram, 3, protocolUDP}:   0,
		{nlmProgram, 4, protocolTCP}:   nfsPort,
		{quotaProgram, 1, protocolTCP}: 0,
	} {
		must(datagrams.Write(call(portmapGetPort, s.program, s.version, s.protocol, 0)))
		reply := make([]byte, maxDatagram)
		if reply = reply[24:must(datagrams.Read(reply))]; !bytes.Equal(reply, words(port)) {
			t.Errorf("GETPORT of %v: got %x, want %d", s, reply, port)
		}
	}

	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

// A connected socket drops a reply from any other address, as a stateful firewall does.
func TestThePortmapperAnswersFromTheAddressThatWasCalled(t *testing.T) {
	for _, network := range []string{"udp", "udp4"} {
		t.Run(network, func(t *testing.T) {
			socket := must((&net.ListenConfig{Control: noteDestinations}).ListenPacket(t.Context(), network, ":0")).(*net.UDPConn)
			defer socket.Close()
			server := rpc.NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(0),
				rpc.Program{Number: portmapProgram, Version: portmapVersion, Serve: portmap{}.serve})
			go answerDatagrams(t.Context(), server, socket)

			second := net.UDPAddr{IP: net.IPv4(127, 0, 0, 9), Port: socket.LocalAddr().(*net.UDPAddr).Port}
			client := must(net.DialUDP("udp", nil, &second))
			defer client.Close()
			must(client.Write(words(1, 0, 2, portmapProgram, portmapVersion, portmapNull, 0, 0, 0, 0)))
			client.SetReadDeadline(time.Now().Add(30 * time.Second))
			if _, err := client.Read(make([]byte, maxDatagram)); err != nil {
				t.Error(err)
			}
		})
	}
}
