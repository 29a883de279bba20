package floating

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/ethernet"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// maxAnswers bounds the ARP replies that are read at a time.
const maxAnswers = 1024

// arpProtocol is ARP's EtherType in the network's byte order, as packet sockets want it.
var arpProtocol = binary.NativeEndian.Uint16(be.AppendUint16(nil, unix.ETH_P_ARP))

// openARP opens a socket that gets only replies. A large network is full of requests.
func (p *port) openARP() (err error) {
	if p.arp, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0); err != nil {
		return err
	}
	const operationAt, wholePacket = 6, 0xffff
	onlyReplies := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: operationAt},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(arp.OperationReply), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	filter := unix.SockFprog{Len: uint16(len(onlyReplies)), Filter: &onlyReplies[0]}
	if err := unix.SetsockoptSockFprog(p.arp, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &filter); err != nil {
		return err
	}
	return unix.Bind(p.arp, &unix.SockaddrLinklayer{Protocol: arpProtocol, Ifindex: p.link.Attrs().Index})
}

func (p *port) neighbours() (known []neighbour) {
	table, _ := p.netlink.NeighList(p.link.Attrs().Index, netlink.FAMILY_V4)
	for _, entry := range table {
		addr, _ := netip.AddrFromSlice(entry.IP.To4())
		if addr.IsGlobalUnicast() && len(entry.HardwareAddr) == len(ethernet.Broadcast) {
			known = append(known, neighbour{addr, entry.HardwareAddr})
		}
	}
	return known
}

func (p *port) nextHop(to netip.Addr) netip.Addr {
	routes, _ := p.netlink.RouteGet(to.AsSlice())
	for _, route := range routes {
		if router, ok := netip.AddrFromSlice(route.Gw.To4()); ok {
			return router
		}
	}
	return to
}

func (p *port) fixedAddresses() []netip.Addr {
	if time.Since(p.fixedAsOf) < time.Second {
		return p.fixed
	}
	found, _ := p.netlink.AddrList(p.link, netlink.FAMILY_V4)
	p.fixed, p.fixedAsOf = nil, time.Now()
	for _, a := range slices.DeleteFunc(found, isFloating) {
		p.fixed = append(p.fixed, netip.AddrFrom4([4]byte(a.IP.To4())))
	}
	return p.fixed
}

func (p *port) hasFixed(addr netip.Addr) bool { return slices.Contains(p.fixedAddresses(), addr) }

// ask treats a request that cannot be sent as one that is lost.
func (p *port) ask(neighbours []neighbour) {
	sender := netip.IPv4Unspecified()
	if fixed := p.fixedAddresses(); len(fixed) > 0 {
		sender = fixed[0]
	}
	own := p.link.Attrs().HardwareAddr
	for _, n := range neighbours {
		request, err := arp.NewPacket(arp.OperationRequest, own, sender, make(net.HardwareAddr, len(own)), n.addr)
		if err != nil {
			continue
		}
		to := unix.SockaddrLinklayer{Protocol: arpProtocol, Ifindex: p.link.Attrs().Index, Halen: uint8(len(own))}
		copy(to.Addr[:], ethernet.Broadcast)
		copy(to.Addr[:], n.mac)
		if payload, err := request.MarshalBinary(); err == nil {
			_ = unix.Sendto(p.arp, payload, 0, &to)
		}
	}
}

func (p *port) takeAnswers() (answered []neighbour) {
	buffer := make([]byte, 128)
	for range maxAnswers {
		n, err := unix.Read(p.arp, buffer)
		if err != nil {
			break
		}
		var reply arp.Packet
		if reply.UnmarshalBinary(buffer[:n]) == nil && reply.SenderIP.Is4() {
			answered = append(answered, neighbour{reply.SenderIP, slices.Clone(reply.SenderHardwareAddr)})
		}
	}
	return answered
}
