package floating

import (
	"bytes"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	icmpEchoReply, icmpEchoRequest = 0, 8
	// echoBody, which includes the identifier and the sequence number, tells our replies from other programs'.
	echoBody = "shoal floating"
)

// openICMP opens a socket that gets only echo replies.
func (p *port) openICMP() (err error) {
	if p.icmp, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.IPPROTO_ICMP); err != nil {
		return err
	}
	return unix.SetsockoptInt(p.icmp, unix.SOL_RAW, unix.ICMP_FILTER, ^(1 << icmpEchoReply))
}

// ping sends through this port, whatever other way there is. A request that cannot be sent is as one that is lost.
func (p *port) ping(hosts []netip.Addr) {
	request := append([]byte{icmpEchoRequest, 0, 0, 0}, echoBody...)
	be.PutUint16(request[2:], checksum(0, request))
	throughPort := unix.PktInfo4(&unix.Inet4Pktinfo{Ifindex: int32(p.link.Attrs().Index)})
	for _, host := range hosts {
		_ = unix.Sendmsg(p.icmp, request, throughPort, &unix.SockaddrInet4{Addr: host.As4()}, 0)
	}
}

func (p *port) takeEchoes() (answered []netip.Addr) {
	packet := make([]byte, 128)
	for range maxAnswers {
		n, from, err := unix.Recvfrom(p.icmp, packet, 0)
		if err != nil {
			break
		}
		if sender, ok := from.(*unix.SockaddrInet4); ok && bytes.HasSuffix(packet[:n], []byte(echoBody)) {
			answered = append(answered, netip.AddrFrom4(sender.Addr))
		}
	}
	return answered
}
