// Package local runs a whole cluster on one machine, every node as its own
// process. It is `shoal up`, and the handle by which fault tests kill, freeze
// and restart nodes.
package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/enclosure"
)

const (
	pollInterval = 10 * time.Millisecond
	// startTimeout bounds the start of one node, and formatting.
	startTimeout = 45 * time.Second
)

// Options configure a cluster. Zero values mean what Dir has recorded, or else the defaults.
type Options struct {
	Binary string // the absolute path of a shoal binary
	Dir    string
	Shape
	BasePort int // or FreePorts
	// NoFrontends starts only the enclosures, for tools to mend a cluster that cannot serve.
	NoFrontends bool
	// Portmap, if not empty, is the address at which the first front-end runs a portmapper.
	Portmap string
	// BeforeStart, if not nil, sees the layout before any node starts. It may mount the drives' directories.
	BeforeStart func(*clusterfile.Cluster)
	// OnDeath, if not nil, hears of each node that ends without Kill or Stop.
	OnDeath func(*Node, *os.ProcessState)
	// OnHang, if not nil, hears of each node that Stop had to kill, because it would not stop.
	OnHang func(*Node)
	// Provision, if not nil, formats a new cluster in this program's place, and gives it its export and its key.
	// An earlier Binary needs that, since this program would enable features that it lacks.
	Provision Provisioner
	// DieWithParent kills the nodes if this process ends without Stop.
	DieWithParent bool
}

// A Provisioner returns the access key that it has made, and its secret.
type Provisioner func(context.Context, *clusterfile.Cluster, cluster.FormatOptions) (id, secret string, err error)

// A Cluster is a set of running nodes.
type Cluster struct {
	// File is the content of cluster.json, which is at Path. Its PIDs are those of the first start.
	File *clusterfile.Cluster
	Path string
	// Shape is what the options came to.
	Shape Shape

	Frontends  []*Node
	Enclosures []*Node
	Servers    [][]*Node // by enclosure

	held []io.Closer // the directory's lock, and the reservations of ports
}

// Start formats o.Dir if it is new, starts every node, and returns once every
// front-end serves. If it fails, it leaves no process behind.
func Start(ctx context.Context, o Options) (_ *Cluster, err error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	lock, err := lockDir(dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Path: filepath.Join(dir, clusterfile.Name), held: []io.Closer{lock}}
	defer func() {
		if err != nil {
			c.Stop()
		}
	}()

	p, err := loadPlan(dir, o.Shape)
	if err != nil {
		return nil, err
	}
	reservations, err := p.choosePorts(o.BasePort)
	if err != nil {
		return nil, err
	}
	c.held = append(c.held, reservations...)
	if err := prepareDir(p); err != nil {
		return nil, err
	}
	c.Shape, c.File = p.Shape, p.describe(o.Binary, runtime.GOMAXPROCS(0))
	if o.Portmap != "" {
		first := &c.File.Frontends[0]
		first.Argv = append(first.Argv, "--portmap", o.Portmap)
	}
	if o.NoFrontends {
		c.Shape.Frontends, c.File.Frontends = 0, c.File.Frontends[:0]
	}
	if o.BeforeStart != nil {
		o.BeforeStart(c.File)
	}
	if isAllCopied(c.File) {
		return nil, fmt.Errorf("the drives in %s are copies; if the original cluster cannot meet this one, run: shoal adopt %[1]s/enc*/drive*", dir)
	}
	c.makeNodes(p, &o)
	if err := c.start(ctx, p, &o); err != nil {
		return nil, err
	}
	return c, nil
}

// isAllCopied reports whether the whole directory has been copied, so that no front-end could ever join.
func isAllCopied(file *clusterfile.Cluster) bool {
	for _, e := range file.Enclosures {
		for _, drive := range e.Drives {
			if !enclosure.IsCopy(drive) {
				return false
			}
		}
	}
	return true
}

func (c *Cluster) start(ctx context.Context, p *plan, o *Options) error {
	for _, tier := range [][]*Node{c.Enclosures, slices.Concat(c.Servers...)} {
		if err := startAll(ctx, tier); err != nil {
			return err
		}
	}
	if !p.formatted() {
		if err := provision(ctx, p, c.File, o); err != nil {
			return err
		}
	}
	if err := startAll(ctx, c.Frontends); err != nil {
		return fmt.Errorf("%w; with --frontends 0 the enclosures run alone, for 'shoal status' to look at", err)
	}
	for _, n := range c.Nodes() {
		n.process.PID = n.PID()
	}
	c.File.AccessKey, c.File.SecretKey = p.AccessKey, p.SecretKey
	return c.File.Save(c.Path)
}

// Nodes lists the enclosures, then the servers, then the front-ends.
func (c *Cluster) Nodes() []*Node {
	return slices.Concat(c.Enclosures, slices.Concat(c.Servers...), c.Frontends)
}

// Stop ends every node, the front-ends first so that they can drain.
func (c *Cluster) Stop() {
	for _, tier := range [][]*Node{c.Frontends, slices.Concat(c.Servers...), c.Enclosures} {
		var stopped sync.WaitGroup
		for _, n := range tier {
			stopped.Go(n.Stop)
		}
		stopped.Wait()
	}
	closeAll(c.held)
}

func startAll(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range nodes {
		group.Go(func() error { return n.Start(ctx) })
	}
	return group.Wait()
}

func (c *Cluster) makeNodes(p *plan, o *Options) {
	node := func(name string, process *clusterfile.Process, ready func(context.Context) error) *Node {
		return &Node{Name: name, Log: p.log(name), process: process, options: o, ready: ready}
	}
	for e := range c.File.Enclosures {
		enc := &c.File.Enclosures[e]
		c.Enclosures = append(c.Enclosures, node(enc.Name, &enc.Process, accepts("unix", p.socket(e))))
		var servers []*Node
		for s := range enc.Servers {
			servers = append(servers, node(serverName(e, s), &enc.Servers[s].Process, accepts("tcp", enc.Servers[s].Addr)))
		}
		c.Servers = append(c.Servers, servers)
	}
	for f := range c.File.Frontends {
		fe := &c.File.Frontends[f]
		c.Frontends = append(c.Frontends, node(fe.Name, &fe.Process, healthy(fe.Admin)))
	}
}

func accepts(network, addr string) func(context.Context) error {
	return func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err != nil {
			return err
		}
		return conn.Close()
	}
}

func healthy(admin string) func(context.Context) error {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 5 * time.Second}
	return func(context.Context) error {
		reply, err := client.Get(admin + "/healthz")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			reason, _ := io.ReadAll(reply.Body)
			return errors.New(strings.TrimSpace(string(reason)))
		}
		return nil
	}
}

// lockDir creates dir if need be, and keeps a second `shoal up` out of it.
func lockDir(dir string) (io.Closer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("%w; give --dir a directory that you can write to", err)
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if awaitRelease(func() error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }) != nil {
		f.Close()
		return nil, fmt.Errorf("another 'shoal up' is running in %s; stop it, or give another --dir", dir)
	}
	return f, nil
}

func prepareDir(p *plan) error {
	// The plan goes first, because it marks the directory as ours.
	if err := p.save(); err != nil {
		return err
	}
	if !p.formatted() {
		if err := clusterfile.WritePrivate(p.path(keyName), []byte(rand.Text()+rand.Text()+"\n")); err != nil {
			return err
		}
	}
	// Outside programs take the file's presence to mean that the cluster serves.
	if err := os.RemoveAll(p.path(clusterfile.Name)); err != nil {
		return err
	}
	return os.MkdirAll(p.path(logsName), 0o755)
}
