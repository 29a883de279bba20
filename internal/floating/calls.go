package floating

// A member that has never had a client cannot tell which side of a cut it is on. Perhaps the member
// that hears a client is the one that is cut off, and all other clients are yet to come. When they
// do, they call for floating addresses that nobody on their side holds: they or their router ask by
// ARP, or send a SYN to the last holder. A deaf member that overhears such a call takes its share
// again for a while, and the first client to connect then settles the matter.
//
// A member that has had clients pays calls no heed. It has lost those clients, and a switch that
// only refreshes its ARP cache must not draw their addresses back to it.

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/mdlayher/arp"
	"golang.org/x/sys/unix"
)

// heedCallFor outlasts the longest pause between a Linux client's SYNs, which is 64 s.
const heedCallFor = 70 * time.Second

// A call is one host's attempt to reach an address.
type call struct{ from, to netip.Addr }

// isCalled reports whether a member that seems deaf has lately been called by a client.
func (m *member) isCalled(p pool, clients []netip.Addr) bool {
	h := &m.hearing
	hasHadClient := slices.ContainsFunc(clients, netip.Addr.IsGlobalUnicast)
	// Without a contact, it may be able to hear calls and not to answer them.
	canAnswer := h.contact.worth != noWorth
	for _, c := range m.host.overhear(h.outdone > deafAfter && canAnswer && !hasHadClient) {
		isAnnouncement := p.has(c.from)
		if p.has(c.to) && c.from.IsGlobalUnicast() && !isAnnouncement {
			h.lastCalled = time.Now()
		}
	}
	if h.outdone == 0 || !canAnswer {
		h.lastCalled = time.Time{}
	}
	return time.Since(h.lastCalled) < heedCallFor
}

func (h *Host) overhear(isWanted bool) []call {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.network == nil {
		return nil
	}
	return h.network.overhear(isWanted)
}

// A tap is a packet socket that gets one kind of call. It is open only while it is
// wanted, since the kernel runs its filter on every packet of its protocol.
type tap struct {
	socket int
	parse  func([]byte) (call, bool)
}

// onlySYNs is a filter for IP packets that lets through the first of a TCP connection.
var onlySYNs = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 9}, // the protocol
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.IPPROTO_TCP, Jf: 5},
	{Code: unix.BPF_LDX | unix.BPF_B | unix.BPF_MSH},       // the length of IP's header
	{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_IND, K: 13}, // TCP's flags
	{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: flagSYN | flagACK},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: flagSYN, Jf: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: wholePacket},
	{Code: unix.BPF_RET | unix.BPF_K},
}

// overhear treats a tap that cannot be opened as one that hears nothing.
func (p *port) overhear(isWanted bool) (calls []call) {
	if !isWanted {
		p.closeTaps()
		return nil
	}
	if p.taps == nil {
		if socket, err := p.openPacketSocket(unix.ETH_P_ARP, onlyARP(arp.OperationRequest)); err == nil {
			p.taps = append(p.taps, tap{socket, callInARP})
		}
		if socket, err := p.openPacketSocket(unix.ETH_P_IP, onlySYNs); err == nil {
			p.taps = append(p.taps, tap{socket, callInIP})
		}
	}
	buffer := make([]byte, 128)
	for _, t := range p.taps {
		for range maxAnswers {
			n, from, err := unix.Recvfrom(t.socket, buffer, 0)
			if err != nil {
				break
			}
			// Frames of a VLAN that this machine is not in count as another host's.
			link, isFrame := from.(*unix.SockaddrLinklayer)
			if c, ok := t.parse(buffer[:n]); ok && isFrame && link.Pkttype != unix.PACKET_OTHERHOST {
				calls = append(calls, c)
			}
		}
	}
	return calls
}

func (p *port) closeTaps() {
	for _, t := range p.taps {
		unix.Close(t.socket)
	}
	p.taps = nil
}

// callInARP passes over the requests of front-ends that look for a contact: see ask.
func callInARP(b []byte) (call, bool) {
	var request arp.Packet
	if request.UnmarshalBinary(b) != nil || bytes.Equal(request.TargetHardwareAddr, request.SenderHardwareAddr) {
		return call{}, false
	}
	return call{request.SenderIP, request.TargetIP}, true
}

func callInIP(b []byte) (call, bool) {
	const sourceAt, destinationAt, headerSize = 12, 16, 20
	if len(b) < headerSize {
		return call{}, false
	}
	return call{netip.AddrFrom4([4]byte(b[sourceAt:])), netip.AddrFrom4([4]byte(b[destinationAt:]))}, true
}
