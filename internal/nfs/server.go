// Package nfs serves the namespace by NFS version 3 and its MOUNT protocol
// (RFC 1813), on one port. So it does locks: by NLM, and to native mounts.
//
// It keeps nothing about clients. Handles, cookies and the ids by which retransmissions
// are known are the same on every front-end, so a client may move to another at any
// moment. A WRITE is durable before its reply, unless its client is known to send it again
// in time when a COMMIT finds another verifier.
package nfs

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"shoal/internal/activity"
	"shoal/internal/changelog"
	"shoal/internal/fair"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/lock"
	"shoal/internal/nfs/rpc"
	"shoal/internal/txn"
)

const (
	nfsProgram, nfsVersion     = 100003, 3
	mountProgram, mountVersion = 100005, 3
)

// Options configure a server.
type Options struct {
	FS    *fs.FS
	DB    *txn.DB // holds the exports
	Locks *lock.Manager
	// ClusterKey, Secret and ClusterID seal file handles, and are the same on every front-end.
	ClusterKey []byte
	Secret     [32]byte
	ClusterID  uint64
	Budget     *flow.Budget // pays for the requests in flight, and their replies
	Logger     *slog.Logger
	// Frontends returns the NFS addresses of the cluster's front-ends, for native mounts.
	Frontends func() []string
	Meter     *activity.Meter // may be nil
	Changes   *changelog.Log  // may be nil
	Scheduler *fair.Scheduler // may be nil
	// BehindBalancer says that the calls of one mount may arrive at any address, so that
	// addresses cannot tell mounts apart. See lock.Manager.OwnerOf. Only then does closing a connection move its client.
	BehindBalancer bool
	// Balancers are the networks whose PROXY headers are believed, so that exports judge the clients that they name.
	Balancers []netip.Prefix
	// Unkept must be the same for all the servers of a front-end. It may be nil if there is only one.
	Unkept *Unkept
}

// A Server serves one session's namespace.
type Server struct {
	refusedRenames refusals
	hurried        refusals // of kernels, which were made to reconnect
	unkept         *Unkept
	warnedCreates  *otter.Cache[clientsName, warnedCreate]
	fs             *fs.FS
	locks          *lock.Manager
	callbacks      callbacks
	leasePace      leasePace
	heldCalls      *semaphore.Weighted
	exports        exportCache
	exportedDirs   *otter.Cache[exportedDir, time.Time] // when each was seen
	sealer         sealer
	clusterID      uint64
	frontends      func() []string
	logger         *slog.Logger
	refusals       *slog.Logger // for what any stranger can cause
	slowLines      *rate.Limiter
	meter          *activity.Meter
	scheduler      *fair.Scheduler
	changes        *changeRecorder // nil if there is no log
	rpc            *rpc.Server
	serving        sync.RWMutex // is shared by the calls of ServeConn, so that Drain can wait for them

	truncatingConnections *otter.Cache[uint64, struct{}]
	isBehindBalancer      bool
	unstableMemory        fs.Memory
}

// NewServer returns a server, which holds no resources while it has no connections.
func NewServer(o Options) *Server {
	s := &Server{
		fs:        o.FS,
		unkept:    cmp.Or(o.Unkept, new(Unkept)),
		locks:     o.Locks,
		callbacks: newCallbacks(),
		leasePace: newLeasePace(),
		heldCalls: semaphore.NewWeighted(maxHeldCalls),
		exports:   exportCache{db: o.DB, loading: semaphore.NewWeighted(1)},
		sealer:    newSealer(o.ClusterKey, o.Secret, o.ClusterID),
		clusterID: o.ClusterID,
		frontends: o.Frontends,
		meter:     o.Meter,
		scheduler: o.Scheduler,
		changes:   newChangeRecorder(o.Changes, o.FS),
		logger:    cmp.Or(o.Logger, slog.Default()),
		slowLines: rate.NewLimiter(slowLinesPerSecond, slowLinesAtOnce),

		exportedDirs:          newExportedDirs(),
		warnedCreates:         newWarnedCreates(),
		truncatingConnections: newTruncatingConnections(),
		isBehindBalancer:      o.BehindBalancer,
		unstableMemory:        o.Budget.Allowance(flow.Unstable),
	}
	if s.frontends == nil {
		s.frontends = func() []string { return nil }
	}
	s.refusals = flow.Throttle(s.logger)
	s.rpc = rpc.NewServer(s.logger, o.Budget,
		rpc.Program{Number: nfsProgram, Version: nfsVersion, Serve: s.serveNFS, Payload: replyPayload, StreamOf: streamOf, ShowsRights: s.showsRights, Queue: s.queue},
		rpc.Program{Number: mountProgram, Version: mountVersion, Serve: s.serveMount},
		rpc.Program{Number: frontendsProgram, Version: frontendsVersion, Serve: s.serveFrontends, Payload: frontendsPayload, ShowsRights: s.showsRights, Queue: s.queueFrontends},
		rpc.Program{Number: nlmProgram, Version: nlmVersion, Serve: s.serveNLM, ShowsRights: s.showsNLMRights, InOrder: true},
		rpc.Program{Number: leaseProgram, Version: leaseVersion, Serve: s.serveLeases, ShowsRights: s.showsRights},
	)
	s.rpc.UseClock(o.DB.Now)
	s.rpc.TrustBalancers(o.Balancers)
	s.rpc.Shed(rpc.Shedding{MayClose: mayBeClosed, SurvivesMove: survivesMove, IsBehindBalancer: o.BehindBalancer})
	return s
}

// ServeConn serves a connection until it fails or ctx ends, and closes it. Unless
// it came from a flow.Table, its requests are not known to have been held up.
func (s *Server) ServeConn(ctx context.Context, conn net.Conn) {
	s.serving.RLock()
	defer s.serving.RUnlock()
	var unheard unheardAnswers
	if isHeard := s.rpc.ServeConn(context.WithValue(ctx, unheardKey{}, &unheard), conn); !isHeard {
		s.keepUnheard(ctx, &unheard)
	}
}

// Drain answers the requests in flight, and returns when every connection is closed.
func (s *Server) Drain() {
	s.rpc.Drain()
	s.serving.Lock()
	defer s.serving.Unlock()
}
