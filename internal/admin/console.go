// Package admin tells operators how a cluster is doing: the status report, the
// dashboard that shows it, and the rest of a front-end's admin port.
package admin

import (
	"crypto/sha256"
	"crypto/subtle"
	"embed"
	"io"
	iofs "io/fs"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

//go:embed dashboard
var assets embed.FS

// Options configure a console.
type Options struct {
	Fabric fabric.Fabric
	Seeds  []string
	// Token guards all but /healthz and /metrics. Without one, only clients on
	// this machine, of a listener that is bound to loopback, are let in.
	Token string
}

// A Console is a front-end's admin port: /healthz, /metrics, the dashboard and
// the profiler. It outlives sessions.
type Console struct {
	*http.ServeMux
	options Options
	service atomic.Pointer[service]
}

// A service is a session, or the reason why there is none.
type service struct {
	session *cluster.Session
	reason  error
}

// NewConsole returns a console, which must be told at once whether it is in service.
func NewConsole(o Options) *Console {
	c := &Console{ServeMux: http.NewServeMux(), options: o}
	dashboard, _ := iofs.Sub(assets, "dashboard")

	private := http.NewServeMux()
	private.Handle("/", http.FileServerFS(dashboard))
	private.HandleFunc("/debug/pprof/", pprof.Index)
	private.HandleFunc("/debug/pprof/profile", pprof.Profile)
	private.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	private.HandleFunc("/debug/pprof/trace", pprof.Trace)

	c.HandleFunc("/healthz", c.healthz)
	c.Handle("/metrics", promhttp.Handler())
	c.Handle("/", c.guard(private))
	return c
}

// InService says that the front-end serves with the given layers.
func (c *Console) InService(s *cluster.Session, db *txn.DB, data *stripe.Store, files *fs.FS) {
	c.service.Store(&service{session: s})
}

// OutOfService says that the front-end does not serve, and why.
func (c *Console) OutOfService(reason error) { c.service.Store(&service{reason: reason}) }

func (c *Console) serving() error {
	s := c.service.Load()
	if s.session == nil {
		return s.reason
	}
	return s.session.Serving()
}

func (c *Console) healthz(w http.ResponseWriter, _ *http.Request) {
	if err := c.serving(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	io.WriteString(w, "ok\n")
}

func (c *Console) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case c.options.Token == "" && !onLoopback(r):
			http.Error(w, "without --admin-token-file, use this page at 127.0.0.1 or localhost", http.StatusForbidden)
		case c.options.Token != "" && !presents(r, c.options.Token):
			w.Header().Set("WWW-Authenticate", `Basic realm="Shoal"`)
			http.Error(w, "give the admin token as the password, with any user name", http.StatusUnauthorized)
		default:
			w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
			next.ServeHTTP(w, r)
		}
	})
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
