package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"shoal/internal/admin"
	"shoal/internal/failover"
	"shoal/internal/floating"
	"shoal/internal/nfsclient"
	"shoal/test/testtier"
)

var linuxClient = flag.Bool("linux-client", false, "write to floating addresses with the Linux kernel's NFS client; see test/clients/with-linux-nfs")

const (
	mountedAddress = clientNetwork + "2" // where with-linux-nfs looks
	blockSize      = 32 << 10
	writePause     = 5 * time.Millisecond
)

// A client knows one address and never times out. Whatever befalls the holder of
// that address, the client must carry on, with no error and no byte amiss.
func TestFloatingAddress(t *testing.T) {
	testtier.Heavy(t)
	if !inOwnNetwork(t) {
		return
	}
	l := newLAN(t)
	l.run("export", "add", "/", "--network", clientNetwork+"0/24", "--any-port", "--no-root-squash")
	l.run("address", "add", mountedAddress)
	l.refused("not an IPv4 address", "address", "add", "fd00::1")
	l.refused("not in the pool", "address", "remove", clientNetwork+"3")
	l.await(admin.AddressVacant)
	l.addMachine().start()
	l.addMachine().start()
	l.holder()
	l.run("address", "add", mountedAddress)     // A front-end answers there, and rightly.
	for _, host := range []string{"1", "100"} { // the test itself, and the first machine
		l.refused("a host answers at "+clientNetwork+host, "address", "add", clientNetwork+"3", clientNetwork+host)
	}

	w := &writer{lan: l, ended: make(chan error, 1)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	write := w.withGo
	if *linuxClient {
		write = w.withLinux
	}
	go func() { w.ended <- write(ctx) }()

	restart := func(m *machine) {
		m.frontend.Wait()
		m.start()
	}
	faults := []struct {
		name        string
		cause, mend func(*machine)
	}{
		{"kill", func(m *machine) { m.signal(syscall.SIGKILL) }, restart},
		{"freeze", func(m *machine) { m.signal(syscall.SIGSTOP) }, func(m *machine) { m.signal(syscall.SIGCONT) }},
		{"SIGTERM", func(m *machine) { m.signal(syscall.SIGTERM) }, restart},
		{"cut from the enclosures", func(m *machine) { l.must(netlink.LinkSetDown(m.fabricPort)) }, func(m *machine) { l.must(netlink.LinkSetUp(m.fabricPort)) }},
		{"cut from the clients", func(m *machine) { l.must(netlink.LinkSetDown(m.clientPort)) }, func(m *machine) { l.must(netlink.LinkSetUp(m.clientPort)) }},
	}
	if testtier.Quick() {
		faults = faults[:2]
	}
	for _, fault := range faults {
		w.carriesOn()
		victim := l.holder()
		fault.cause(victim)
		eventually(t, "another holder after "+fault.name, func() bool { return l.holder() != victim })
		t.Logf("%s: the client waited %v", fault.name, w.carriesOn())
		fault.mend(victim)
		eventually(t, "both to serve again", func() bool { return l.serving() == 2 })
	}

	// The pool can change under load.
	l.run("address", "add", clientNetwork+"3-"+clientNetwork+"5")
	eventually(t, "an even spread", func() bool {
		return strings.Count(l.run("address", "list"), "fe0") == 2 && strings.Count(l.run("address", "list"), "fe1") == 2
	})
	eventually(t, "status to show the pool", func() bool { return strings.Contains(l.status().Text(false), "at 4 of 4 floating addresses") })
	stop()
	<-w.ended
	w.verify()

	holder := l.holder()
	l.run("address", "remove", mountedAddress)
	eventually(t, "the address to go", func() bool { return !holder.answersAt(mountedAddress) })
}

// holder waits until one machine answers at mountedAddress, and the pool names it.
func (l *lan) holder() (holder *machine) {
	l.Helper()
	eventually(l.T, "a single holder", func() bool {
		answering := slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return !m.answersAt(mountedAddress) })
		if len(answering) != 1 {
			return false
		}
		var pool []floating.Address
		l.must(json.Unmarshal([]byte(l.run("address", "list", "--json")), &pool))
		holder = answering[0]
		return pool[0].Frontend == holder.name
	})
	return holder
}

func (l *lan) serving() int {
	return len(slices.DeleteFunc(l.status().Frontends, func(f admin.Frontend) bool { return f.State != admin.Serving }))
}

// A writer appends numbered blocks to a file, and makes each durable before the next.
type writer struct {
	*lan
	ended chan error

	mu      sync.Mutex
	acked   int
	latest  time.Time
	longest time.Duration
}

func block(n int) []byte { return bytes.Repeat(fmt.Appendf(nil, "%08d", n), blockSize/8) }

func (w *writer) ack() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.acked++; w.acked > 1 {
		w.longest = max(w.longest, time.Since(w.latest))
	}
	w.latest = time.Now()
}

// carriesOn sees writes succeed for a second, and returns the longest wait since the last call.
func (w *writer) carriesOn() time.Duration {
	w.Helper()
	w.mu.Lock()
	goal := w.acked + int(time.Second/writePause)/2
	w.mu.Unlock()
	var longest time.Duration
	eventually(w.T, "the client to carry on", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		if len(w.ended) > 0 {
			w.Fatalf("the client failed after %d blocks: %v", w.acked, <-w.ended)
		}
		if w.acked < goal {
			return false
		}
		longest, w.longest = w.longest, 0
		return true
	})
	return longest.Round(10 * time.Millisecond)
}

func pinnedClient() nfsclient.Client {
	return nfsclient.Client{Transport: nfsclient.NewFailover([]string{mountedAddress + ":2049"}, failover.Policy{Patience: patience})}
}

func (w *writer) withGo(ctx context.Context) error {
	client := pinnedClient()
	defer client.Close()
	root, err := client.Mount(ctx, "/")
	if err != nil {
		return err
	}
	file, err := client.Create(ctx, root, "blocks", nfsclient.SetAttr{})
	for n := 0; err == nil; n++ {
		if _, err = client.Write(ctx, file.Handle, uint64(n)*blockSize, block(n), nfsclient.FileSync); err == nil {
			w.ack()
			time.Sleep(writePause)
		}
	}
	return err
}

func (w *writer) withLinux(ctx context.Context) error {
	tap := &netlink.Tuntap{LinkAttrs: netlink.LinkAttrs{Name: "guest", MasterIndex: w.clients.Attrs().Index}, Mode: netlink.TUNTAP_MODE_TAP}
	if err := netlink.LinkAdd(tap); err != nil {
		return err
	}
	if err := netlink.LinkSetUp(tap); err != nil {
		return err
	}
	script := fmt.Sprintf(`
import itertools, os, time
file = os.open("/mnt/0/blocks", os.O_WRONLY | os.O_CREAT)
for n in itertools.count():
    assert os.write(file, b"%%08d" %% n * %[1]d) == 8 * %[1]d
    os.fsync(file)
    print(n, flush=True)
    time.sleep(%[2]v)`, blockSize/8, writePause.Seconds())
	cmd := exec.CommandContext(ctx, "../../test/clients/with-linux-nfs", "2049", "/", "--", "/usr/bin/python3", "-c", script)
	cmd.Env, cmd.Stderr = append(os.Environ(), "NFS_GUEST_TAP="+tap.Name), os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	acks, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	for lines := bufio.NewScanner(acks); lines.Scan(); {
		w.ack()
	}
	return cmd.Wait()
}

func (w *writer) verify() {
	client := pinnedClient()
	defer client.Close()
	root, err := client.Mount(w.Context(), "/")
	w.must(err)
	file, err := client.Lookup(w.Context(), root, "blocks")
	w.must(err)
	got := make([]byte, blockSize)
	for n := range w.acked {
		read, err := client.Read(w.Context(), file.Handle, uint64(n)*blockSize, got)
		if err != nil || !bytes.Equal(got[:read.Count], block(n)) {
			w.Fatalf("block %d of %d does not read back: %v", n, w.acked, err)
		}
	}
}
