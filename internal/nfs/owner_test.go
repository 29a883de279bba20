package nfs

import (
	"net"
	"net/netip"
	"testing"

	nfs3 "shoal/internal/nfsclient"
)

// firstLockerAt is the first process to take a lock on one machine's mount of an address.
// Linux gives it the same number on each such mount.
func (c *testCluster) firstLockerAt(frontend int, address string) nlmClient {
	listener := must(net.Listen("tcp", address+":0"))
	defer listener.Close()
	client := must(nfs3.Dial(ctx, listener.Addr().String()))
	c.t.Cleanup(func() { client.Close() })
	go c.servers[frontend].ServeConn(ctx, disguised{must(listener.Accept()), netip.MustParseAddrPort("127.0.0.1:700")})
	return nlmClient{client, "gpu-0417", 0, 3}
}

func TestLocksOnMountsOfTwoAddressesExcludeEachOther(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	first, second := c.firstLockerAt(0, "127.0.0.3"), c.firstLockerAt(1, "127.0.0.4")
	equal(t, first.ask(whole), nlmOK)
	equal(t, second.ask(whole), nlmDenied)
	equal(t, second.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmDenied)

	// The first one's address has floated to the other front-end.
	equal(t, c.firstLockerAt(1, "127.0.0.3").ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmOK)
}

func TestBehindABalancerALockIsReleasedThroughAnyAddress(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	for _, server := range c.servers {
		server.isBehindBalancer = true
	}
	equal(t, c.firstLockerAt(0, "127.0.0.3").ask(whole), nlmOK)
	equal(t, c.firstLockerAt(1, "127.0.0.4").ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmOK)
}

func TestALockFromBeforeAnUpgradeCanBeReleased(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	c.servers[0].isBehindBalancer = true // It then numbers owners as earlier builds did.
	equal(t, c.firstLockerAt(0, "127.0.0.3").ask(whole), nlmOK)

	upgraded := c.firstLockerAt(1, "127.0.0.3")
	equal(t, upgraded.ask(whole), nlmOK)
	equal(t, upgraded.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmOK)
}
