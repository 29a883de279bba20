package arrival

import (
	"errors"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// enterNetwork moves the test's goroutine to a network namespace of its own, which has all of 10.0.0.0/24.
// Its thread stays locked, and so ends with it.
func enterNetwork(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("needs a network namespace: %v", err)
	}
	lo := must(netlink.LinkByName("lo"))
	address := &netlink.Addr{IPNet: &net.IPNet{IP: net.IPv4(10, 0, 0, 1), Mask: net.CIDRMask(24, 32)}}
	if err := errors.Join(netlink.LinkSetUp(lo), netlink.AddrAdd(lo, address)); err != nil {
		t.Fatal(err)
	}
}

func setSYNCookies(t *testing.T, value string) {
	if err := os.WriteFile(synCookiesSetting, []byte(value), 0); err != nil {
		t.Skipf("needs to set the use of SYN cookies: %v", err)
	}
}

func TestAConnectionThatCanHaveNoSieveIsResetUnlessItIsOnLoopback(t *testing.T) {
	enterNetwork(t)
	l := ListenAndProbe(must(net.ListenTCP("tcp4", nil)), new(Watchdog))
	defer l.Close()
	dial := func(from net.IP, cookies string) net.Conn {
		setSYNCookies(t, cookies)
		conn := must(net.DialTCP("tcp", &net.TCPAddr{IP: from}, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1), Port: l.Addr().(*net.TCPAddr).Port}))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	// Nothing makes the kernel finish one handshake before the next, so each is waited for.
	awaitQueue := func(length uint32) {
		for queued := uint32(0); queued < length; time.Sleep(time.Millisecond) {
			must(l.(*listener).SyscallConn()).Control(func(fd uintptr) {
				queued = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Unacked
			})
		}
	}
	resets := func() float64 {
		var m dto.Metric
		must(0, cookieResetsTotal.Write(&m))
		return m.GetCounter().GetValue()
	}
	before := resets()
	byCookie := dial(net.IPv4(10, 0, 0, 2), "2")
	awaitQueue(1)
	onLoopback := dial(net.IPv4(127, 0, 0, 1), "2")
	awaitQueue(2)
	plain := dial(net.IPv4(10, 0, 0, 2), "0")

	for _, want := range []net.Conn{onLoopback, plain} {
		got := must(l.Accept())
		defer got.Close()
		if got.RemoteAddr().String() != want.LocalAddr().String() {
			t.Fatalf("accepted %v, want %v. The one by cookie is %v", got.RemoteAddr(), want.LocalAddr(), byCookie.LocalAddr())
		}
	}
	if _, err := byCookie.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the client of the connection by cookie got %v", err)
	}
	if resets() == before {
		t.Error("the reset was not counted")
	}
}

func TestOnlySYNCookiesForEveryConnectionFailTheCheck(t *testing.T) {
	enterNetwork(t)
	for value, want := range map[string]bool{"0": false, "1": false, "2": true} {
		setSYNCookies(t, value)
		if got := AlwaysUsesSYNCookies(); got != want {
			t.Errorf("with tcp_syncookies=%s, got %v", value, got)
		}
	}
}
