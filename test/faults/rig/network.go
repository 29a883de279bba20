package rig

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"

	"shoal/internal/local"
)

// A Network stands between the front-ends and the servers. A link that is cut
// loses nothing: it holds all bytes, and delivers them when it is healed, which
// is the worst that TCP can do.
type Network struct {
	rig *Rig

	mu      sync.Mutex
	changed *sync.Cond
	cut     map[route]bool
}

type route struct{ frontend, enclosure int }

// Interpose moves each server to another address, and relays from its own.
func (r *Rig) Interpose() *Network {
	if _, err := netlink.SocketDiagTCP(syscall.AF_INET); err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		r.t.Skipf("cannot tell whose a connection is: %v", err)
	}
	n := &Network{rig: r, cut: map[route]bool{}}
	n.changed = sync.NewCond(&n.mu)
	r.t.Cleanup(n.Heal)
	r.Kill(r.Frontends...)
	for e, enclosure := range r.File.Enclosures {
		for s, server := range enclosure.Servers {
			r.Kill(r.Servers[e][s])
			listener, err := net.Listen("tcp", server.Addr)
			r.must(err)
			r.t.Cleanup(func() { listener.Close() })
			hidden := strings.Replace(server.Addr, "127.0.0.1", "127.0.0.2", 1)
			server.Argv[slices.Index(server.Argv, "--listen")+1] = hidden
			r.Launch(r.Servers[e][s])
			go n.relay(listener, hidden, e)
		}
	}
	r.Restart(r.Frontends...)
	return n
}

// Cut separates a front-end from some enclosures.
func (n *Network) Cut(frontend int, enclosures ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range enclosures {
		n.cut[route{frontend, e}] = true
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	n.changed.Broadcast()
}

func (n *Network) relay(listener net.Listener, to string, enclosure int) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			via := route{n.rig.frontendAt(near), enclosure}
			far, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			defer far.Close()
			defer context.AfterFunc(n.rig.t.Context(), func() { far.Close() })()
			go n.carry(near, far, via)
			n.carry(far, near, via)
		}()
	}
}

func (n *Network) carry(to, from net.Conn, via route) {
	defer to.(*net.TCPConn).CloseWrite()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		n.mu.Lock()
		for n.cut[via] {
			n.changed.Wait()
		}
		n.mu.Unlock()
		if err != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// frontendAt returns the front-end at the other end of conn, or -1.
func (r *Rig) frontendAt(conn net.Conn) int {
	socket, err := netlink.SocketGet(conn.RemoteAddr(), conn.LocalAddr())
	if err != nil {
		return -1
	}
	return slices.IndexFunc(r.Frontends, func(n *local.Node) bool {
		return slices.Contains(OpenFiles(n.PID()), fmt.Sprintf("socket:[%d]", socket.INode))
	})
}

// OpenFiles lists what a process has open, as /proc names it.
func OpenFiles(pid int) (files []string) {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	for _, fd := range descriptors {
		if file, err := os.Readlink(fd); err == nil {
			files = append(files, file)
		}
	}
	return files
}
