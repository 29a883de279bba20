package nfs

import (
	"log/slog"
	"math/bits"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"shoal/internal/flow"
	"shoal/internal/nfs/rpc"
	nfs3 "shoal/internal/nfsclient"
	"shoal/test/openbug"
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

// cloneAt is the first process to take a lock on a machine at 10.0.0.n, behind a balancer that says so.
func (c *testCluster) cloneAt(frontend int, n byte) nlmClient {
	return c.cloneBehind("127.0.0.1:700", frontend, n)
}

func (c *testCluster) cloneBehind(balancer string, frontend int, n byte) nlmClient {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	socket := must(net.Dial("tcp", listener.Addr().String()))
	header := []byte("\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c")
	must(socket.Write(append(header, 10, 0, 0, n, 10, 0, 0, 50, 3, n, 8, 1)))
	client := nfs3.Client{Transport: nfs3.NewConn(socket.(*net.TCPConn), 0)}
	c.t.Cleanup(func() { client.Close() })
	go c.servers[frontend].ServeConn(ctx, disguised{must(listener.Accept()), netip.MustParseAddrPort(balancer)})
	return nlmClient{client, "ubuntu", 0, 3}
}

func TestMachinesOfOneNameExcludeEachOtherBehindABalancer(t *testing.T) {
	c, _, _, whole := lockFixture(t, 0)
	first, second := c.cloneAt(0, 1), c.cloneAt(0, 2)
	equal(t, first.ask(whole), nlmOK)
	equal(t, second.ask(whole), nlmDenied)
	equal(t, second.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, second.ask(whole), nlmDenied)
	equal(t, c.cloneAt(1, 1).ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, second.ask(whole), nlmOK)
}

// The lock would be claimed for a waiter that never hears of it.
func TestAFrontendBehindTheClientsAddressIsNotCalledBack(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	own := listener.Addr().(*net.TCPAddr).AddrPort()
	ports := portmap{
		{service{nfsProgram, nfsVersion, protocolTCP}, uint32(own.Port())},
		{service{nlmProgram, nlmVersion, protocolTCP}, uint32(own.Port())},
	}
	server := rpc.NewServer(slog.New(slog.DiscardHandler), flow.NewBudget(0),
		rpc.Program{Number: portmapProgram, Version: portmapVersion, Serve: ports.serve})
	go func() {
		if conn, err := listener.Accept(); err == nil {
			server.ServeConn(t.Context(), conn)
		}
	}()
	c := callbacks{timeout: time.Minute, portmapPort: own.Port()}
	if _, err := c.dialLockManager(route{own.Addr(), own.Addr()}); err == nil || !strings.Contains(err.Error(), "balancer") {
		t.Errorf("the call back began with %v", err)
	}
}

// onOwnMount returns a request for the fixture's file, by the handle that a new mount finds for it.
func (c nlmClient) onOwnMount(r nlmRequest) nlmRequest {
	root := must(c.As(nfs3.Cred{Machine: c.host, IsLinux: true}).Mount(ctx, "/"))
	r.file = must(c.Lookup(ctx, root, "file")).Handle
	return r
}

// A hiddenMachine has the same name and address as every other, and counts its xids as Linux does on x86.
type hiddenMachine struct {
	nlmClient
	cluster *testCluster
	xid     uint32
}

func (c *testCluster) hiddenMachine(frontend int, firstXID uint32) *hiddenMachine {
	m := &hiddenMachine{nlmClient: c.firstLockerAt(frontend, "127.0.0.3"), cluster: c, xid: firstXID}
	m.Cred.Machine = m.host
	return m
}

func (m *hiddenMachine) reconnect(frontend int) {
	m.Close()
	m.Transport = m.cluster.firstLockerAt(frontend, "127.0.0.3").Transport
}

func (m *hiddenMachine) ask(r nlmRequest) nlmStatus {
	m.xid++
	m.XID = bits.ReverseBytes32(m.xid)
	return m.nlmClient.ask(r)
}

func TestMachinesOfOneNameExcludeEachOtherBehindAProxyThatHidesThem(t *testing.T) {
	c, _, _, whole := lockFixture(t, 0)
	first, second := c.hiddenMachine(0, 0x30c64d97), c.hiddenMachine(1, 0xd1d71e07)
	equal(t, first.ask(first.onOwnMount(whole)), nlmOK)
	equal(t, second.ask(second.onOwnMount(whole)), nlmDenied)

	first.Close() // as Linux does when it is idle
	equal(t, second.ask(whole.as(nlmTest)), nlmDenied)
	equal(t, second.ask(whole.as(nlmUnlock)), nlmOK)
	second.reconnect(0)
	equal(t, second.ask(whole), nlmDenied)

	first.reconnect(1)
	equal(t, first.ask(whole), nlmOK)
	equal(t, first.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, second.ask(whole), nlmOK)
}

func TestAMachineKeepsItsLockThroughManyRefusedCallsAndAFailover(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	holder := c.hiddenMachine(0, 0x30c64d97)
	equal(t, holder.ask(whole), nlmOK)
	for range 40 {
		holder.xid += 1000
		equal(t, holder.ask(nlmRequest{procedure: nlmLock, file: nfs3.Handle("forged")}), nlmStale)
	}
	holder.reconnect(1)
	equal(t, holder.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmOK)
}

func TestALockFromBeforeSendersWereListedCanBeReleased(t *testing.T) {
	c, _, rival, whole := lockFixture(t, 0)
	equal(t, c.firstLockerAt(0, "127.0.0.3").ask(whole), nlmOK)
	equal(t, c.hiddenMachine(1, 0x30c64d97).ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, rival.ask(whole), nlmOK)
}

// Linux would take a file with two handles for two files, and cache it twice.
func TestTwoMountsOfOneMachineHaveOneHandleForAFile(t *testing.T) {
	c, _, _, whole := lockFixture(t, 0)
	first, second := c.firstLockerAt(0, "127.0.0.3"), c.firstLockerAt(1, "127.0.0.3")
	equal(t, string(first.onOwnMount(whole).file), string(second.onOwnMount(whole).file))
}

// The report bears no handle, and the holder would send the very same after a reboot of its own.
func TestARebootReleasesNoLockOfAnotherMachineWithTheSameNameAndAddress(t *testing.T) {
	openbug.Certain(t, "EDGE8", "the lock has gone")
	c, _, rival, whole := lockFixture(t, 0)
	holder := c.firstLockerAt(0, "127.0.0.3")
	equal(t, holder.ask(holder.onOwnMount(whole)), nlmOK)
	equal(t, c.servers[0].clientRebooted(ctx, netip.MustParseAddrPort("127.0.0.1:700"), holder.host, holder.boot+2), nil)
	if rival.ask(whole) == nlmOK {
		t.Error("the lock has gone")
	}
}
