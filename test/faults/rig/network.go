package rig

import (
	"context"
	endian "encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"

	"shoal/internal/clusterfile"
	"shoal/internal/fabric/wire"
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
	open    map[route]int // connections; a route is absent until it has had one
	// These delay answers: to small requests, and to all that pass through the first server of an enclosure.
	metadataDelay, serverDelay time.Duration
	// farDelay is for small requests to the enclosure far.
	farDelay time.Duration
	far      int
}

type route struct{ frontend, enclosure int }

// Interpose moves each server to another address, and relays from its own.
func (r *Rig) Interpose() *Network {
	if _, err := netlink.SocketDiagTCP(syscall.AF_INET); err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		r.t.Skipf("cannot tell whose a connection is: %v", err)
	}
	n := &Network{rig: r, cut: map[route]bool{}, open: map[route]int{}}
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
			go n.relay(listener, hidden, e, s)
		}
	}
	r.Restart(r.Frontends...)
	return n
}

// Cut separates a front-end from some enclosures. It fails the test unless it holds
// a connection to each, since the test would otherwise pass without its fault.
func (n *Network) Cut(frontend int, enclosures ...int) {
	n.CutEvenIfDown(frontend, enclosures...)
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range enclosures {
		if n.open[route{frontend, e}] == 0 {
			n.rig.t.Errorf("the cut between fe%d and enc%d holds no connection", frontend, e)
		}
	}
}

// CutEvenIfDown is Cut amid other faults, which may have killed either end. It fails
// the test only if no connection has ever been seen to take that route.
func (n *Network) CutEvenIfDown(frontend int, enclosures ...int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range enclosures {
		n.cut[route{frontend, e}] = true
		if _, seen := n.open[route{frontend, e}]; !seen {
			n.rig.t.Errorf("no connection of fe%d to enc%d has been recognised, so none can be cut", frontend, e)
		}
	}
}

func (n *Network) count(via route, change int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[via] += change
}

// SlowMetadata holds each answer to a small request for d, as slow drives would. Heartbeats
// and probes have connections of their own, so the front-ends can still tell the time.
func (n *Network) SlowMetadata(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.metadataDelay = d
}

// SlowFirstServers holds all the answers of each enclosure's first server for d, as a congested
// switch would. It is sure to slow only the connections that are made afterwards.
func (n *Network) SlowFirstServers(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.serverDelay = d
}

// MakeFar is SlowMetadata for one enclosure, and ends that for the one before.
func (n *Network) MakeFar(enclosure int, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.far, n.farDelay = enclosure, d
}

func (n *Network) delay(enclosure, server int, traffic wire.Traffic) (d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if traffic == wire.SmallMessages && enclosure == n.far {
		d += n.farDelay
	}
	if traffic == wire.SmallMessages {
		d += n.metadataDelay
	}
	if server == 0 {
		d += n.serverDelay
	}
	return d
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cut)
	n.changed.Broadcast()
}

func (n *Network) relay(listener net.Listener, to string, enclosure, server int) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			via := route{n.rig.frontendAt(near), enclosure}
			n.count(via, +1)
			defer n.count(via, -1)
			far, err := net.Dial("tcp", to)
			if err != nil {
				return
			}
			defer far.Close()
			defer context.AfterFunc(n.rig.t.Context(), func() { far.Close() })()
			n.awaitHealing(via)
			traffic, err := n.rig.Greet(near, far)
			if err != nil {
				return
			}
			delay := func() time.Duration { return n.delay(enclosure, server, traffic) }
			if traffic == wire.SmallMessages || delay() > 0 {
				go n.carrySlowly(near, far, via, delay)
			} else {
				go n.carry(near, far, via)
			}
			n.carry(far, near, via)
		}()
	}
}

// Greet makes a handshake with each end of a relayed connection, so that both take it for a
// direct one. If the relay only passed their handshake on, they would notice it and turn to TLS.
// The test would then miss the code that clusters run by default.
func (r *Rig) Greet(near, far net.Conn) (wire.Traffic, error) {
	key, err := clusterfile.ReadKey(r.File.KeyFile)
	if err != nil {
		return 0, err
	}
	credentials := wire.NewCredentials(key, false)
	admitted, traffic, err := credentials.Admit(near)
	if err != nil {
		return 0, err
	}
	greeted, err := credentials.Greet(far, traffic)
	if err != nil {
		return 0, err
	}
	if admitted != near || greeted != far {
		r.t.Error("a relayed connection has turned to TLS")
	}
	return traffic, nil
}

func (n *Network) awaitHealing(via route) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.cut[via] {
		n.changed.Wait()
	}
}

func (n *Network) carry(to, from net.Conn, via route) {
	defer to.(*net.TCPConn).CloseWrite()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		n.awaitHealing(via)
		if err != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// carrySlowly is carry, but adds a delay. It goes on reading meanwhile, so delays do not add up.
func (n *Network) carrySlowly(to, from net.Conn, via route, delay func() time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	const maxHeld = 256
	held := make(chan packet, maxHeld)
	go func() {
		defer close(held)
		buffer := make([]byte, 64<<10)
		for {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			held <- packet{slices.Clone(buffer[:size]), time.Now().Add(delay())}
		}
	}()
	defer to.(*net.TCPConn).CloseWrite()
	for p := range held {
		time.Sleep(time.Until(p.due))
		n.awaitHealing(via)
		to.Write(p.data) // If this fails, the other direction ends the connection.
	}
	n.awaitHealing(via)
}

// frontendAt returns the front-end at the other end of conn, or -1.
func (r *Rig) frontendAt(conn net.Conn) int {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return -1
	}
	return slices.IndexFunc(r.Frontends, func(n *local.Node) bool {
		return slices.Contains(OpenFiles(n.PID()), fmt.Sprintf("socket:[%d]", inode))
	})
}

// socketInode asks the kernel for the one IPv4 socket that has these two ends.
//
// netlink.SocketGet asks for a list instead, and fails unless that has one entry. Since
// Linux 6.8 it also has every socket that is only bound, as our reservations of ports are.
func socketInode(from, to *net.TCPAddr) (uint32, error) {
	// This is struct inet_diag_req_v2, of sock_diag(7).
	query := make([]byte, 56)
	query[0], query[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	endian.BigEndian.PutUint16(query[8:], uint16(from.Port))
	endian.BigEndian.PutUint16(query[10:], uint16(to.Port))
	copy(query[12:], from.IP.To4())
	copy(query[28:], to.IP.To4())
	const anyCookie = math.MaxUint64
	endian.NativeEndian.PutUint64(query[48:], anyCookie)

	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(query)
	replies, err := request.Execute(syscall.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if err != nil {
		return 0, err
	}
	const inodeOffset = 68 // in struct inet_diag_msg
	return endian.NativeEndian.Uint32(replies[0][inodeOffset:]), nil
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
