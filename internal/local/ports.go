package local

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"time"
)

const (
	// DefaultBasePort is the S3 port of the first front-end.
	DefaultBasePort = 9000
	// FreePorts, as a base port, picks ports that nothing else uses.
	FreePorts = -1

	serversPerEnclosure = 2
	portsPerFrontend    = 3
	serverPortOffset    = 100
	// seedEnclosures is how many enclosures' servers a front-end is told of.
	seedEnclosures = 4

	// Free ports are picked below the kernel's ephemeral range, or an outgoing
	// connection could take a dead node's port and keep it from coming back.
	lowestFree, highestFree = 10000, 32000
	freeBlock               = 128
	freeAttempts            = 200

	// releaseTimeout is how long a process that was just killed may keep its
	// ports and locks.
	releaseTimeout = time.Second
)

// ports lays a cluster out from a base port. Front-ends that do not fit below
// the servers go on above them.
//
//	base              base+100
//	| fe0 ... fe32 |  | enc0's servers, enc1's ... | fe33 ...
//
// The map records where the servers are, so they stay when front-ends move.
type ports struct {
	FrontendBase int `json:"frontend_base"`
	ServerBase   int `json:"server_base"`
}

func portsFrom(base int) ports { return ports{base, base + serverPortOffset} }

func (p ports) server(enclosure, path int) int {
	return p.ServerBase + serversPerEnclosure*enclosure + path
}

// frontend returns the first of a front-end's ports.
func (p ports) frontend(f, enclosures int) int {
	const below = serverPortOffset / portsPerFrontend
	if f < below {
		return p.FrontendBase + portsPerFrontend*f
	}
	return p.FrontendBase + serverPortOffset + serversPerEnclosure*enclosures + portsPerFrontend*(f-below)
}

func (p ports) servers(s Shape) (list []int) {
	for i := range serversPerEnclosure * s.Enclosures {
		list = append(list, p.ServerBase+i)
	}
	return list
}

func (p ports) all(s Shape) []int {
	list := p.servers(s)
	for f := range s.Frontends {
		for i := range portsPerFrontend {
			list = append(list, p.frontend(f, s.Enclosures)+i)
		}
	}
	return list
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// choosePorts settles the plan's ports, and returns claims to keep until the cluster stops.
func (p *plan) choosePorts(base int) ([]io.Closer, error) {
	switch {
	case p.formatted() && base > 0:
		p.Ports.FrontendBase = base
	case p.formatted():
	case base == FreePorts:
		return p.pickFreePorts()
	case base == 0:
		p.Ports = portsFrom(DefaultBasePort)
	default:
		p.Ports = portsFrom(base)
	}

	all := p.Ports.all(p.Shape)
	if slices.Max(all) > 65535 || len(slices.Compact(slices.Sorted(slices.Values(all)))) < len(all) {
		return nil, fmt.Errorf("the cluster's ports do not fit at --base-port %d; give another", p.Ports.FrontendBase)
	}
	for _, port := range all {
		err := awaitRelease(func() error { return tryPort(port) })
		if err != nil && p.formatted() && slices.Contains(p.Ports.servers(p.Shape), port) {
			return nil, fmt.Errorf("port %d is taken, and this cluster was formatted with a server there; stop what listens on it, perhaps a node of an earlier run", port)
		} else if err != nil {
			return nil, fmt.Errorf("port %d is taken; stop what listens on it, or give another --base-port (0 picks free ports for a new cluster)", port)
		}
	}
	claims, _ := claimBlocks(all) // a courtesy to those who pick: these ports are ours regardless
	return claims, nil
}

func (p *plan) pickFreePorts() ([]io.Closer, error) {
	for range freeAttempts {
		p.Ports = portsFrom((lowestFree + rand.N(highestFree-lowestFree)) / freeBlock * freeBlock)
		all := p.Ports.all(p.Shape)
		claims, err := claimBlocks(all)
		if err == nil && slices.Max(all) < highestFree && !slices.ContainsFunc(all, func(port int) bool { return tryPort(port) != nil }) {
			return claims, nil
		}
		closeAll(claims)
	}
	return nil, errors.New("found no run of free ports; give a --base-port")
}

// claimBlocks keeps other clusters from picking ports that only look free,
// because their node is dead or not yet started. A claim is an abstract socket,
// so it ends with its process.
func claimBlocks(ports []int) (claims []io.Closer, err error) {
	claimed := map[int]bool{}
	for _, port := range ports {
		if block := port / freeBlock; !claimed[block] {
			claimed[block] = true
			claim, err := net.Listen("unix", "@shoal/ports/"+strconv.Itoa(block))
			if err != nil {
				return claims, err
			}
			claims = append(claims, claim)
		}
	}
	return claims, nil
}

func tryPort(port int) error {
	l, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return l.Close()
}

// awaitRelease calls take until it succeeds, for up to releaseTimeout.
func awaitRelease(take func() error) error {
	for start := time.Now(); ; time.Sleep(pollInterval) {
		if err := take(); err == nil || time.Since(start) > releaseTimeout {
			return err
		}
	}
}

func closeAll(closers []io.Closer) {
	for _, c := range closers {
		c.Close()
	}
}
