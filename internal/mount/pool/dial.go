package pool

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/nfsclient"
)

const (
	// The privileged ports that Linux's own NFS client uses.
	firstPrivilegedPort = 665
	privilegedPorts     = 1024 - firstPrivilegedPort

	// unackedLimit breaks a connection whose packets are lost while pings get through.
	// It is long, because the kernel also applies it to a window that stays closed.
	unackedLimit = time.Minute
)

// A dialer connects to front-ends. Its errors wrap nfsclient.ErrBroken.
type dialer struct {
	// source is the address that the mount was first made from. The cluster knows a
	// call that is sent again by its sender's address, so that must never change.
	source net.IP
}

// fixedSources returns the addresses to try in place of source, if that may be a floating one.
// Those have no network around them. First come the machine's own addresses on the network
// that source lies in, and then those by which it reaches the front-ends.
func fixedSources(source, seed net.IP, own []net.Addr, frontends []string) (sources []net.IP) {
	// The kernel chooses a floating address only to reach that very address. A tunnel's
	// has no network either, and may be the only one from which the seed can be reached.
	if !source.Equal(seed) {
		return nil
	}
	mayFloat := false
	for _, a := range own {
		network, ok := a.(*net.IPNet)
		if !ok || !network.Contains(source) {
			continue
		}
		if ones, bits := network.Mask.Size(); ones == bits {
			mayFloat = true
		} else {
			sources = append(sources, network.IP)
		}
	}
	if !mayFloat || source.To4() == nil {
		return nil
	}
	for _, address := range frontends {
		route, err := net.Dial("udp4", address) // It sends nothing.
		if err != nil {
			continue
		}
		if from := route.LocalAddr().(*net.UDPAddr).IP; !slices.ContainsFunc(sources, from.Equal) {
			sources = append(sources, from)
		}
		route.Close()
	}
	// A machine's fixed address may have no network either, as in some clouds.
	if slices.ContainsFunc(sources, source.Equal) {
		return nil
	}
	return sources
}

// dialPrivileged connects from a port below 1024, which exports demand by default.
// A process that may not use those takes any port.
func (d dialer) dialPrivileged(ctx context.Context, address string) (socket *net.TCPConn, err error) {
	start := rand.N(privilegedPorts)
	for i := range privilegedPorts {
		socket, err = d.dialFrom(ctx, firstPrivilegedPort+(start+i)%privilegedPorts, address)
		if errors.Is(err, syscall.EACCES) {
			return d.dial(ctx, address)
		}
		if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			break
		}
	}
	return socket, err
}

func (d dialer) dial(ctx context.Context, address string) (*net.TCPConn, error) {
	return d.dialFrom(ctx, 0, address)
}

func (d dialer) dialFrom(ctx context.Context, port int, address string) (*net.TCPConn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: d.source, Port: port}, Control: prepareSocket}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", nfsclient.ErrBroken, err)
	}
	return conn.(*net.TCPConn), nil
}

func prepareSocket(_, _ string, raw syscall.RawConn) error {
	var err error
	controlErr := raw.Control(func(descriptor uintptr) {
		fd := int(descriptor)
		err = errors.Join(
			// There are few privileged ports, so one serves for many front-ends.
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			// Closing resets the connection. Otherwise the kernel would go on to deliver
			// calls that have been given up, and they would arrive looking new.
			unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unackedLimit.Milliseconds())),
		)
	})
	return errors.Join(controlErr, err)
}
