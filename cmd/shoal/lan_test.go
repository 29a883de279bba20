package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// The two networks of a lan. The test is host 1 on each, and machine n is 100+n.
const (
	clientNetwork = "10.0.2."
	fabricNetwork = "10.0.3."
)

// inOwnNetwork reports whether the test has a network namespace to itself. If
// not, it has just run the test again in one, and the caller must return.
func inOwnNetwork(t *testing.T) bool {
	const marker = "SHOAL_TEST_OWN_NETWORK"
	if os.Getenv(marker) != "" {
		return true
	}
	t.Parallel()
	cmd := exec.Command(binary, "-test.run=^"+t.Name()+"$", "-test.v", fmt.Sprint("-linux-client=", *linuxClient))
	cmd.Env = append(os.Environ(), marker+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	out, err := cmd.CombinedOutput()
	switch {
	case errors.Is(err, os.ErrPermission):
		t.Skipf("network namespaces are not permitted: %v", err)
	case err != nil:
		t.Fatalf("%v\n%s", err, out)
	case strings.Contains(string(out), "--- SKIP"):
		t.Skipf("%s", out)
	}
	t.Logf("%s", out)
	return false
}

// A lan is a formatted cluster whose front-ends each have a machine's network stack.
type lan struct {
	*operator
	dir, keyFile    string
	seeds           []string
	clients, fabric netlink.Link // bridges
	machines        []*machine
}

func (l *lan) must(err error) {
	l.Helper()
	if errors.Is(err, syscall.EOPNOTSUPP) {
		l.Skipf("this kernel lacks bridges or veth pairs: %v", err)
	} else if err != nil {
		l.Fatal(err)
	}
}

func newLAN(t *testing.T) *lan {
	dir := t.TempDir()
	l := &lan{operator: &operator{T: t, path: filepath.Join(dir, "cluster.json")}, dir: dir, keyFile: filepath.Join(dir, "key")}
	l.raiseLoopback()
	l.clients, l.fabric = l.bridge("clients", clientNetwork), l.bridge("fabric", fabricNetwork)
	l.must(os.WriteFile(l.keyFile, []byte(rand.Text()+rand.Text()), 0o600))

	format := []string{"format", "--key-file", l.keyFile, "--buffer-size", "64MiB"}
	for e := range 4 {
		common := []string{"--key-file", l.keyFile, "--cpus", "2", "--socket", fmt.Sprint("@enc", e)}
		drive := filepath.Join(dir, fmt.Sprint("enc", e))
		spawn(t, append([]string{binary, "enclosure", "--create", "--drive-size", "1GiB", "--drive", drive + "a", "--drive", drive + "b", "--admin", enclosureAdminPort(e)}, common...)...)
		var servers []string
		for s := range 2 {
			servers = append(servers, fmt.Sprintf("%s1:91%d%d", fabricNetwork, e, s))
			spawn(t, append([]string{binary, "server", "--listen", servers[s], "--admin", serverAdminPort(e, s)}, common...)...)
		}
		format, l.seeds = append(format, strings.Join(servers, ",")), append(l.seeds, servers[0])
	}
	eventually(t, "the enclosures to be formatted", func() bool {
		_, _, ok := shoal(format...)
		return ok
	})
	l.must(os.WriteFile(l.path, fmt.Appendf(nil, `{"seeds": [%q], "key_file": %q}`, l.seeds[0], l.keyFile), 0o600))
	return l
}

func enclosureAdminPort(e int) string { return fmt.Sprintf(":92%d9", e) }
func serverAdminPort(e, s int) string { return fmt.Sprintf(":92%d%d", e, s) }

func (l *lan) raiseLoopback() {
	l.must(netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}))
}

func (l *lan) bridge(name, network string) netlink.Link {
	// Left to itself, a bridge changes its hardware address as ports come and go.
	mac := append([]byte{2}, rand.Text()[:5]...)
	l.must(netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: name, HardwareAddr: mac}}))
	return l.configure(name, network+"1")
}

func (l *lan) configure(name, addr string) netlink.Link {
	link, err := netlink.LinkByName(name)
	l.must(err)
	prefix, err := netlink.ParseAddr(addr + "/24")
	l.must(err)
	l.must(errors.Join(netlink.AddrAdd(link, prefix), netlink.LinkSetUp(link)))
	return link
}

// A machine runs one front-end at a time.
type machine struct {
	*lan
	name                   string
	namespace              netns.NsHandle
	clientPort, fabricPort netlink.Link // the bridges' ends of its cables
	frontend               *exec.Cmd
}

func (l *lan) addMachine() *machine {
	n := len(l.machines)
	m := &machine{lan: l, name: fmt.Sprint("fe", n)}
	m.visit(func() (err error) {
		m.namespace, err = netns.New()
		return err
	}, func() {})
	m.inside(l.raiseLoopback)
	m.clientPort = m.cable("eth0", l.clients, fmt.Sprint(clientNetwork, 100+n))
	m.fabricPort = m.cable("eth1", l.fabric, fmt.Sprint(fabricNetwork, 100+n))
	l.machines = append(l.machines, m)
	l.Cleanup(func() {
		if log, _ := os.ReadFile(m.log()); l.Failed() {
			l.Logf("%s:\n%s", m.name, log)
		}
	})
	return m
}

func (m *machine) log() string { return filepath.Join(m.dir, m.name+".log") }

func (m *machine) cable(name string, bridge netlink.Link, addr string) netlink.Link {
	port := &netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: m.name + name, MasterIndex: bridge.Attrs().Index, TxQLen: -1},
		PeerName:  name, PeerNamespace: netlink.NsFd(m.namespace), PeerTxQLen: -1,
	}
	m.must(netlink.LinkAdd(port))
	m.must(netlink.LinkSetUp(port))
	m.inside(func() { m.configure(name, addr) })
	return port
}

func (m *machine) inside(do func()) { m.visit(func() error { return netns.Set(m.namespace) }, do) }

// visit runs do on a thread that enter has moved to another namespace.
func (l *lan) visit(enter func() error, do func()) {
	runtime.LockOSThread()
	home, err := netns.Get()
	l.must(err)
	defer home.Close()
	l.must(enter())
	do()
	l.must(netns.Set(home))
	runtime.UnlockOSThread()
}

func (m *machine) start() {
	m.inside(func() {
		m.frontend = spawn(m.T, binary, "frontend", "--name", m.name, "--floating-interface", "eth0", "--floating-check", "none",
			"--seed", strings.Join(m.seeds, ","), "--key-file", m.keyFile, "--cpus", "2", "--log-file", m.log())
	})
	frontend := m.frontend
	m.Cleanup(func() { frontend.Process.Kill() }) // it may be frozen
}

func (m *machine) signal(s syscall.Signal) { m.must(m.frontend.Process.Signal(s)) }

// answersAt reports whether the machine's kernel has an address.
func (m *machine) answersAt(addr string) (found bool) {
	m.inside(func() {
		addrs, _ := netlink.AddrList(nil, netlink.FAMILY_V4)
		for _, a := range addrs {
			found = found || a.IP.String() == addr
		}
	})
	return found
}
