package rpc

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/netip"
	"slices"
)

// A balancer may begin a connection with a header of HAProxy's PROXY protocol, version 2:
//
//	| signature (12) | version and command | family and transport | length (2) | source | destination | source port | ... |
//
// No call begins like that, since it would be far too large. Anybody can send such a header,
// so it gives no rights unless its sender is trusted. It still tells apart the clients that share the peer's address.
const (
	proxySignature = "\r\n\r\n\x00\r\nQUIT\n"
	proxyCommand   = 0x21
	proxyTCP4      = 0x11
	proxyTCP6      = 0x21
	portSize       = 2
)

// A Relayed is a client's own connection to a balancer, as that describes it.
type Relayed struct {
	From, To netip.Addr
	FromPort uint16
}

// TrustBalancers has the server believe the headers that come from those networks. It must be called before any connection is served.
func (s *Server) TrustBalancers(networks []netip.Prefix) { s.balancers = networks }

func (s *Server) clientOf(peer netip.AddrPort, relayed Relayed) netip.AddrPort {
	holdsPeer := func(network netip.Prefix) bool { return network.Contains(peer.Addr()) }
	if relayed.From.IsValid() && slices.ContainsFunc(s.balancers, holdsPeer) {
		return netip.AddrPortFrom(relayed.From, relayed.FromPort)
	}
	return peer
}

// readProxyHeader consumes the header if there is one. Without one, or its addresses, it returns zero.
func readProxyHeader(in *bufio.Reader) (Relayed, error) {
	if mark, err := in.Peek(markSize); string(mark) != proxySignature[:markSize] {
		return Relayed{}, err
	}
	var header struct {
		Signature       [len(proxySignature)]byte
		Command, Family byte
		Length          uint16
	}
	if err := binary.Read(in, binary.BigEndian, &header); err != nil {
		return Relayed{}, err
	}
	size := map[byte]int{proxyTCP4: 4, proxyTCP6: 16}[header.Family]
	if header.Command != proxyCommand {
		size = 0
	}
	length := 2 * size
	if size > 0 {
		length += portSize
	}
	if string(header.Signature[:]) != proxySignature || int(header.Length) < length {
		return Relayed{}, errNotACall
	}
	addresses := make([]byte, 2*size+portSize)
	if _, err := io.ReadFull(in, addresses[:length]); err != nil {
		return Relayed{}, err
	}
	from, _ := netip.AddrFromSlice(addresses[:size])
	to, _ := netip.AddrFromSlice(addresses[size : 2*size])
	_, err := in.Discard(int(header.Length) - length)
	return Relayed{from.Unmap(), to.Unmap(), binary.BigEndian.Uint16(addresses[2*size:])}, err
}
