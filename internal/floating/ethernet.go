package floating

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/mdlayher/arp"
	"github.com/mdlayher/ethernet"
	"github.com/mdlayher/packet"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// lifetime is how long the kernel keeps an address that is not renewed, give or
// take a second. Without one, it would answer for a frozen front-end for ever.
const lifetime = 2 * time.Second

// A port is a network interface of this machine.
type port struct {
	link      netlink.Link
	bearer    netlink.Link // has the addresses: an anchor, or else link
	anchor    *os.File
	netlink   *netlink.Handle
	frames    *packet.Conn // sends only
	packets   int          // a raw IP socket, which sends only
	arp       int          // a packet socket: see arp.go
	icmp      int          // a raw socket: see icmp.go
	fixed     []netip.Addr // the interface's own addresses
	fixedAsOf time.Time
}

// Open returns a host whose addresses are reached through the named interface.
// The check hosts, if any, stand for the clients: see pings.go.
func Open(name string, checkHosts []netip.Addr, logger *slog.Logger) (*Host, error) {
	p := &port{packets: -1, arp: -1, icmp: -1}
	err := p.open(name, logger)
	if err == nil && slices.ContainsFunc(checkHosts, p.hasFixed) {
		err = errors.New("this machine's own address shows nothing of the way to the clients; check another host")
	}
	if err != nil {
		p.close()
		if errors.Is(err, unix.EPERM) {
			err = fmt.Errorf("%w; run as root, or with CAP_NET_ADMIN and CAP_NET_RAW", err)
		}
		return nil, fmt.Errorf("floating addresses on %s: %w", name, err)
	}
	h := newHost(p, logger)
	h.checkHosts = checkHosts
	return h, nil
}

func (p *port) open(name string, logger *slog.Logger) error {
	iface, err := net.InterfaceByName(name)
	if err != nil || len(iface.HardwareAddr) != len(ethernet.Broadcast) {
		return errors.New("no such Ethernet interface; 'ip link' lists them")
	}
	if p.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE); err != nil {
		return err
	}
	if p.link, err = p.netlink.LinkByIndex(iface.Index); err != nil {
		return err
	}
	if p.frames, err = packet.Listen(iface, packet.Raw, 0, nil); err != nil {
		return err
	}
	if p.packets, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.IPPROTO_RAW); err != nil {
		return err
	}
	if err := p.openARP(); err != nil {
		return err
	}
	if err := p.openICMP(); err != nil {
		return err
	}
	// No interface has this address, but only the privileged are told so.
	if err := p.remove(p.link, netip.AddrFrom4([4]byte{255, 255, 255, 254})); err != nil {
		return err
	}
	if p.bearer, p.anchor, err = newAnchor(name); err != nil {
		logger.Warn("floating addresses go on the interface itself; if this process is killed, Linux clients will pause for over 3 s", "reason", err)
		p.bearer = p.link
	}
	return p.clear()
}

// clear removes what a killed predecessor left on the interface. Otherwise its
// clients would connect to this process, which would not record them.
func (p *port) clear() error {
	found, err := p.netlink.AddrList(p.link, netlink.FAMILY_V4)
	for _, a := range found {
		if isFloating(a) {
			err = cmp.Or(err, p.remove(p.link, netip.AddrFrom4([4]byte(a.IP.To4()))))
		}
	}
	return err
}

func isFloating(a netlink.Addr) bool {
	ones, bits := a.Mask.Size()
	return ones == bits && a.ValidLft >= 0 && a.ValidLft <= int(lifetime.Seconds())
}

func (p *port) close() {
	if p.netlink != nil {
		p.netlink.Close()
	}
	if p.anchor != nil {
		p.anchor.Close()
	}
	if p.frames != nil {
		p.frames.Close()
	}
	if p.packets >= 0 {
		unix.Close(p.packets)
	}
	if p.icmp >= 0 {
		unix.Close(p.icmp)
	}
	if p.arp >= 0 {
		unix.Close(p.arp)
	}
}

func (p *port) check() error {
	link, err := p.netlink.LinkByIndex(p.link.Attrs().Index)
	if err != nil {
		return fmt.Errorf("interface %s: %w", p.link.Attrs().Name, err)
	}
	if p.link = link; link.Attrs().Flags&net.FlagRunning == 0 {
		return fmt.Errorf("interface %s is down", link.Attrs().Name)
	}
	return nil
}

// alone is an address with no network around it. It brings no route, and the
// machine's own connections do not choose it as their source.
func alone(addr netip.Addr) *netlink.Addr {
	seconds := int(lifetime.Seconds())
	return &netlink.Addr{IPNet: netlink.NewIPNet(addr.AsSlice()), ValidLft: seconds, PreferedLft: seconds}
}

func (p *port) raise(addr netip.Addr) error { return p.netlink.AddrReplace(p.bearer, alone(addr)) }

func (p *port) lower(addr netip.Addr) error { return p.remove(p.bearer, addr) }

func (p *port) remove(from netlink.Link, addr netip.Addr) error {
	if err := p.netlink.AddrDel(from, alone(addr)); !errors.Is(err, unix.EADDRNOTAVAIL) {
		return err
	}
	return nil // it has expired
}

func (p *port) announce(addr netip.Addr, flows []flow) error {
	frame, err := gratuitousARP(p.link.Attrs().HardwareAddr, addr)
	if err != nil {
		return err
	}
	p.frames.SetWriteDeadline(time.Now().Add(vouchInterval))
	if _, err := p.frames.WriteTo(frame, &packet.Addr{HardwareAddr: ethernet.Broadcast}); err != nil {
		return fmt.Errorf("announce %v: %w", addr, err)
	}
	for _, f := range flows {
		// Linux's stateful firewall drops a bare acknowledgement that is outside the window. It lets
		// one with SYN through, in case it has itself lost track. Other firewalls may do the opposite.
		for _, flags := range []byte{flagACK, flagSYN | flagACK} {
			// One that is not sent is as one that is lost: the next round sends another.
			_ = unix.Sendto(p.packets, tickle(addr, f, flags), 0, &unix.SockaddrInet4{Addr: f.client.Addr().As4()})
		}
	}
	return nil
}

// gratuitousARP returns the announcement of RFC 5227.
func gratuitousARP(mac net.HardwareAddr, addr netip.Addr) ([]byte, error) {
	request, err := arp.NewPacket(arp.OperationRequest, mac, addr, make(net.HardwareAddr, len(mac)), addr)
	if err != nil {
		return nil, err
	}
	payload, err := request.MarshalBinary()
	frame, frameErr := (&ethernet.Frame{Destination: ethernet.Broadcast, Source: mac, EtherType: ethernet.EtherTypeARP, Payload: payload}).MarshalBinary()
	return frame, cmp.Or(err, frameErr)
}

// These are flags of a TCP segment.
const flagSYN, flagACK = 0x02, 0x10

// tickle returns an IP packet with an empty TCP segment, whose sequence
// numbers are zero. A reset would need the right ones, which died with the old
// holder. But the client corrects this packet, and if our kernel knows no such
// connection it answers the correction with a reset that fits. A connection that
// is alive comes to no harm.
func tickle(from netip.Addr, f flow, flags byte) []byte {
	const headerSize, ttl, window = 20, 64, 1024
	b := make([]byte, 2*headerSize)
	ip, tcp := b[:headerSize], b[headerSize:]

	// The kernel fills in the length, the id and the checksum.
	ip[0], ip[8], ip[9] = 4<<4|headerSize/4, ttl, unix.IPPROTO_TCP
	copy(ip[12:], from.AsSlice())
	copy(ip[16:], f.client.Addr().AsSlice())

	be.PutUint16(tcp[0:], f.port)
	be.PutUint16(tcp[2:], f.client.Port())
	tcp[12], tcp[13] = headerSize/4<<4, flags
	be.PutUint16(tcp[14:], window)

	// The checksum covers the protocol, the length, both addresses and the segment.
	be.PutUint16(tcp[16:], checksum(unix.IPPROTO_TCP+headerSize, b[12:]))
	return b
}

// checksum is the Internet's, of an initial sum and an even number of bytes.
func checksum(sum uint32, b []byte) uint16 {
	for rest := b; len(rest) > 0; rest = rest[2:] {
		sum += uint32(be.Uint16(rest))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
