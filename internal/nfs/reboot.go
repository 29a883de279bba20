package nfs

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sync/semaphore"

	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/nfs/rpc"
)

// The Network Status Monitor, through which an NLM client says that it has rebooted. It
// repeats that until it is answered, so an answer is given only once its locks have gone.
const (
	statusProgram, statusVersion = 100024, 1

	statusNull   = 0
	statusNotify = 6

	// maxReboots bounds the reports being acted on at once, and rebootTimeout each of them.
	maxReboots    = 32
	rebootTimeout = time.Minute
)

var errCannotHearReboot = errors.New("out of service, or busy with other reboots")

type statusMonitor struct {
	current func() *Server
	running *semaphore.Weighted
}

func newStatusMonitor(current func() *Server) statusMonitor {
	return statusMonitor{current, semaphore.NewWeighted(maxReboots)}
}

func (m statusMonitor) serve(ctx context.Context, c *rpc.Call) error {
	switch c.Procedure {
	case statusNull:
		return nil
	case statusNotify:
	default:
		return rpc.ErrNoProcedure
	}
	host, boot := string(c.Args.Opaque(maxHostName)), c.Args.Uint32()
	if err := c.Args.Err(); err != nil {
		return err
	}
	s := m.current()
	if s == nil || !m.running.TryAcquire(1) {
		return errCannotHearReboot
	}
	defer m.running.Release(1)
	if s.isBehindBalancer && c.Connection != 0 {
		// Anybody can report through a balancer, from whose address all its clients' locks were taken.
		// Linux sends its own reports as datagrams, which a TCP balancer does not carry.
		s.refusals.Warn("ignored the report of a reboot that may have come through a balancer", "client", c.Peer)
		return fs.ErrAccess
	}
	ctx, cancel := context.WithTimeout(ctx, rebootTimeout)
	defer cancel()
	return s.clientRebooted(ctx, c.Peer, host, boot)
}

// clientRebooted believes a host only about the locks that were taken from its own address.
// If any export demands a privileged port of that address, so does this. Otherwise any
// user there could have the locks of all the others released.
func (s *Server) clientRebooted(ctx context.Context, peer netip.AddrPort, host string, boot uint32) error {
	table, err := s.exports.fresh(ctx)
	if err != nil {
		return err
	}
	isAdmitted := false
	for _, e := range table.byPath {
		if !e.reaches(peer.Addr()) {
			continue
		}
		if isAdmitted = table.ruleFor(e.id, peer.Addr()).admits(peer); !isAdmitted {
			break
		}
	}
	if !isAdmitted {
		s.refusals.Warn("ignored the report of a reboot from an address or a port that the exports do not admit", "client", peer)
		return fs.ErrAccess
	}
	lockRequests.WithLabelValues("nlm_reboot").Inc()
	if err := s.locks.AdmitReboot(ctx, peer.Addr().String()); err != nil {
		return err
	}
	if err := s.locks.Rebooted(ctx, lock.HostID(peer.Addr(), host), boot); err != nil {
		return err
	}
	s.refusals.Info("a client has rebooted, and its locks are released", "client", peer.Addr(), "host", host)
	return nil
}
