package main

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"shoal/internal/local"
)

// A Service spreads the connections of one mount over the front-ends, and sends no PROXY header.
func TestTheShippedKubernetesFrontendsKnowOfTheirBalancer(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/frontend.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var flags []string
	for _, match := range regexp.MustCompile(`(?m)^ +- (--\S+)`).FindAllSubmatch(manifest, -1) {
		flags = append(flags, string(match[1]))
	}
	if !slices.Contains(flags, "--behind-balancer") || !slices.Contains(flags, "--portmap=:111") {
		t.Errorf("their flags are %q", flags)
	}
}

func TestAFrontendFindsSeedsAndKeyInTheClusterFile(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	c.Frontends[0].Stop()
	fe := &c.File.Frontends[0]
	fe.Argv = []string{fe.Argv[0], "frontend", "--cluster", c.Path,
		"--nfs", fe.NFS, "--s3", "127.0.0.1:0", "--admin", strings.TrimPrefix(fe.Admin, "http://")}
	o.must(c.Frontends[0].Start(t.Context()))
	o.mount(0)
}

func TestTheShippedKubernetesFrontendsMayFilterTheirSockets(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/frontend.yaml")
	if err != nil {
		t.Fatal(err)
	}
	contains(t, string(manifest), "runAsUser: 0", "add: [NET_ADMIN")
}

func TestAFrontendThatMayNotFilterServesOnlyLoopback(t *testing.T) {
	listenAt := func(address string) *net.TCPListener {
		l, err := net.Listen("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		return l.(*net.TCPListener)
	}
	near, wide := listenAt("127.0.0.1:0"), listenAt(":0")
	for _, ports := range [][2]*net.TCPListener{{near, near}, {near, wide}, {wide, near}} {
		var o frontendFlags
		o.NFS, o.S3 = ports[0], ports[1]
		err := o.requireFiltering(func() error { return syscall.EPERM })
		if isRefused := err != nil; isRefused != slices.Contains(ports[:], wide) {
			t.Errorf("at %v and %v: %v", o.NFS.Addr(), o.S3.Addr(), err)
		}
	}
}

func TestFloatingAddressesNeedHostsToCheck(t *testing.T) {
	l, err := net.ListenTCP("tcp", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	o := frontendFlags{floatingInterface: "no-such-device"}
	o.NFS = l
	contains(t, fmt.Sprint(o.float()), "give --floating-check")
}
