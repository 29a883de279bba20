package admin

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

//go:embed dashboard
var assets embed.FS

// Options configure a console.
type Options struct {
	Fabric fabric.Fabric
	Seeds  []string
	// Token guards all but /healthz and /metrics, and there the projects. Without one, only clients on
	// this machine, of a listener that is bound to loopback, are let in.
	Token string
	// WantsNoClients, if not nil, reports whether a balancer should send no new clients, although the front-end serves.
	WantsNoClients func() bool
}

const (
	// patrolInterval is how often one front-end takes a status, for the metrics.
	patrolInterval = 10 * time.Second
	patrolPiece    = 0x737461747573 // any number that other upkeep does not use

	// However many ask, a front-end rests between statuses for as long as the
	// last one took, and at least statusRest.
	statusRest = 500 * time.Millisecond
)

// ErrDraining is why a front-end is out of service while it answers its last requests.
var ErrDraining = errors.New("stopping")

// A Console is a front-end's admin port: /healthz, /metrics, the dashboard and
// the profiler. It outlives sessions.
type Console struct {
	*http.ServeMux
	token          string
	wantsNoClients func() bool // or nil
	service        atomic.Pointer[service]
	history        history
	top            topCache

	monitoring sync.Mutex // guards monitor
	monitor    Monitor
	latest     atomic.Pointer[datedStatus]
}

// A service is a session's layers, or the reason why there are none.
type service struct {
	Layers
	reason error
}

type datedStatus struct {
	Status
	goodUntil time.Time
}

// NewConsole returns the console of a front-end that has yet to join.
func NewConsole(o Options) *Console {
	c := &Console{ServeMux: http.NewServeMux(), token: o.Token, wantsNoClients: o.WantsNoClients}
	c.OutOfService(errors.New("joining the cluster"))
	c.monitor = Monitor{Fabric: o.Fabric, Seeds: o.Seeds, Layers: func(context.Context) (Layers, error) {
		s := c.service.Load()
		return s.Layers, s.reason
	}}

	dashboard, _ := fs.Sub(assets, "dashboard")
	private := http.NewServeMux()
	private.Handle("/", http.FileServerFS(dashboard))
	private.HandleFunc("/api/status", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, c.status()) })
	private.HandleFunc("/api/history", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, c.history.all()) })
	private.HandleFunc("/api/top", c.serveTop)
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)

	c.HandleFunc("/healthz", c.healthz)
	c.Handle("/metrics", c.metricsHandler())
	c.Handle("/", c.guard(private))
	return c
}

// InService says that the front-end serves through the given layers. The console
// uses them until their session ends.
func (c *Console) InService(l Layers) {
	c.service.Store(&service{Layers: l})
	go c.history.record(l)
	go c.patrol(l.Session)
}

// OutOfService says that the front-end does not serve, and why.
func (c *Console) OutOfService(reason error) { c.service.Store(&service{reason: reason}) }

func (s *service) serving() error {
	if s.reason != nil {
		return s.reason
	}
	return s.Session.Serving()
}

func (c *Console) patrol(s *cluster.Session) {
	for {
		select {
		case <-s.Context().Done():
			return
		case <-time.After(patrolInterval):
		}
		if s.Owns(patrolPiece) {
			c.status()
		}
	}
}

func (c *Console) status() Status {
	c.monitoring.Lock()
	defer c.monitoring.Unlock()
	if s := c.latest.Load(); s != nil && time.Now().Before(s.goodUntil) {
		return s.Status
	}
	began := time.Now()
	s := c.monitor.Status(context.Background())
	c.latest.Store(&datedStatus{s, time.Now().Add(max(statusRest, time.Since(began)))})
	return s
}

// healthz tells a balancer whether to send clients here. Slow drives are no reason to keep them away:
// every other front-end would say the same at the same moment, although all of them still serve.
func (c *Console) healthz(w http.ResponseWriter, _ *http.Request) {
	s := c.service.Load()
	switch err := s.serving(); {
	case err == nil && c.wantsNoClients != nil && c.wantsNoClients():
		http.Error(w, "this front-end is far slower than the others, and would rather have no new clients", http.StatusNotFound)
	case err == nil, s.reason == nil && s.Session.Stalled():
		io.WriteString(w, "ok\n")
	case errors.Is(err, ErrDraining):
		http.Error(w, err.Error(), http.StatusNotFound) // To HAProxy: send no new clients, and cut none.
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

func (c *Console) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case c.admits(r):
			w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
			next.ServeHTTP(w, r)
		case c.token == "":
			http.Error(w, "without --admin-token-file, use this page at 127.0.0.1 or localhost", http.StatusForbidden)
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="Shoal"`)
			http.Error(w, "give the admin token as the password, with any user name", http.StatusUnauthorized)
		}
	})
}

// admits reports whether r is an operator's.
func (c *Console) admits(r *http.Request) bool {
	if c.token == "" {
		return onLoopback(r)
	}
	return presents(r, c.token)
}

// onLoopback checks the host that was asked for too, or a web page could reach
// the console by pointing a name of its own at 127.0.0.1.
func onLoopback(r *http.Request) bool {
	loopback := func(addr string) bool {
		host, _, err := net.SplitHostPort(addr)
		if err != nil {
			host = strings.Trim(addr, "[]")
		}
		ip, _ := netip.ParseAddr(host)
		return host == "localhost" || ip.IsLoopback()
	}
	return loopback(r.RemoteAddr) && loopback(r.Host)
}

func presents(r *http.Request, token string) bool {
	given, ok := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	if !ok {
		_, given, _ = r.BasicAuth()
	}
	a, b := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(a[:], b[:]) == 1
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(v)
}
