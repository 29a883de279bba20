package pool

import (
	"fmt"
	"net"
	"testing"
)

func TestAMountIsNeverMadeFromAFloatingAddress(t *testing.T) {
	var own []net.Addr
	for _, address := range []string{"10.0.3.100/24", "10.0.2.100/24", "10.0.2.5/32", "10.0.8.1/32", "127.0.0.1/32"} {
		ip, network, _ := net.ParseCIDR(address)
		own = append(own, &net.IPNet{IP: ip, Mask: network.Mask})
	}
	for source, want := range map[string]string{
		"10.0.2.5":   "[10.0.2.100 127.0.0.1]",
		"10.0.8.1":   "[127.0.0.1]",
		"10.0.2.100": "[]",
		"127.0.0.1":  "[]", // It has no network, but is the way to the front-ends.
	} {
		if got := fmt.Sprint(fixedSources(net.ParseIP(source), net.ParseIP(source), own, []string{"127.0.0.1:2049"})); got != want {
			t.Errorf("in place of %s it tries %s, want %s", source, got, want)
		}
	}
}

func TestAMountThroughATunnelKeepsTheTunnelsAddress(t *testing.T) {
	tunnel := &net.IPNet{IP: net.ParseIP("100.64.0.2"), Mask: net.CIDRMask(32, 32)}
	if got := fixedSources(tunnel.IP, net.ParseIP("100.64.0.1"), []net.Addr{tunnel}, []string{"127.0.0.1:2049"}); got != nil {
		t.Errorf("in its place it tries %v", got)
	}
}
