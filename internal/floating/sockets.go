package floating

import (
	"fmt"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func (*port) flows(addr netip.Addr) (flows []flow, _ error) {
	// A listener for all addresses accepts IPv4's connections as sockets of IPv6.
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		sockets, err := netlink.SocketDiagTCP(family)
		if err != nil {
			return nil, fmt.Errorf("list the connections to %v: %w", addr, err)
		}
		for _, s := range sockets {
			local, _ := netip.AddrFromSlice(s.ID.Source)
			client, _ := netip.AddrFromSlice(s.ID.Destination)
			if local.Unmap() == addr && hasMoreToSay(s.State) {
				flows = append(flows, flow{netip.AddrPortFrom(client.Unmap(), s.ID.DestinationPort), s.ID.SourcePort})
			}
		}
	}
	return flows, nil
}

// hasMoreToSay is false for a listener, and for a connection whose client has acknowledged its end.
func hasMoreToSay(state uint8) bool {
	switch state {
	case netlink.TCP_LISTEN, netlink.TCP_FIN_WAIT2, netlink.TCP_TIME_WAIT, netlink.TCP_CLOSE:
		return false
	}
	return true
}
