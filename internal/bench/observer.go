package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"sync"

	"shoal/internal/bench/relay"
	"shoal/internal/bench/table"
	"shoal/internal/bench/usage"
	"shoal/internal/clusterfile"
)

// An observer measures what the table needs, beside a run of Train.
//
// A node's figures come from the relay that the cluster file names beside it. Failing that, the leader
// records them itself: all of them if the cluster is on its machine, or else only a front-end's metrics.
// They are fetched after the last round, so that fetching them disturbs nothing.
type observer struct {
	r *run
	// recorder has this process as node 0.
	recorder *usage.Recorder
	// frontends are the names of those that workers are tied to, in the run's order. Mounts are tied to none.
	frontends []string
	// relays are the addresses that the bare clients call, and sinks how many are behind those.
	relays []string
	sinks  int
	// bareSave is when the bare relay's writes were counted.
	bareSave stretch

	// The rest is the leader's alone.
	nodes      []observedNode
	table      table.Table
	stopRelays func()
}

type observedNode struct {
	table.Node
	// recorded is its place in the leader's recorder, unless it has a Relay.
	recorded int
}

// startObserver starts to record, and measures the limit. The caller must close the observer, even after an error.
func (r *run) startObserver(ctx context.Context, l *Train) (o *observer, err error) {
	o = &observer{r: r, stopRelays: func() {}}
	cluster := cmp.Or(r.options.Cluster, new(clusterfile.Cluster))
	frontends := cluster.Frontends
	if len(frontends) > 0 && r.options.Protocol != POSIX {
		if frontends, err = r.options.frontends(); err != nil {
			return o, err
		}
	}
	for i, f := range frontends {
		if r.options.Protocol != POSIX && !r.options.AsMount {
			o.frontends = append(o.frontends, frontendName(i, f))
		}
	}

	watched := []usage.Node{{PIDs: []int{os.Getpid()}}}
	if r.team.leads() {
		watched = o.findNodes(watched, frontends, cluster.Enclosures)
		if err := o.findRelays(ctx); err != nil {
			return o, err
		}
	}
	if o.recorder, err = usage.Record(watched...); err != nil {
		return o, err
	}
	if err := r.team.broadcast(ctx, &o.relays); err != nil || len(o.relays) == 0 {
		return o, err
	}
	return o, o.measureLimit(ctx, l)
}

func (o *observer) close() {
	o.stopRelays()
	if o.recorder != nil {
		o.recorder.Close()
	}
}

func (o *observer) miss(format string, args ...any) {
	o.table.Missing = append(o.table.Missing, fmt.Sprintf(format, args...))
}

func frontendName(i int, f clusterfile.Frontend) string { return cmp.Or(f.Name, fmt.Sprint("fe", i)) }

// findNodes lists the cluster's nodes. It appends to watched those that have no relay.
func (o *observer) findNodes(watched []usage.Node, frontends []clusterfile.Frontend, enclosures []clusterfile.Enclosure) []usage.Node {
	add := func(node table.Node, admin string, pids ...int) {
		o.nodes = append(o.nodes, observedNode{node, len(watched)})
		switch {
		case node.Relay != "":
		case o.r.nodes != nil:
			watched = append(watched, usage.Node{PIDs: pids, Admin: admin})
		default:
			watched = append(watched, usage.Node{IsRemote: true, Admin: admin})
		}
	}
	for i, f := range frontends {
		add(table.Node{Role: table.Frontend, Name: frontendName(i, f), Relay: f.Relay}, f.Admin, f.PID)
	}
	for i, e := range enclosures {
		pids := []int{e.PID}
		for _, server := range e.Servers {
			pids = append(pids, server.PID)
		}
		add(table.Node{Role: table.Enclosure, Name: cmp.Or(e.Name, fmt.Sprint("enc", i)), Relay: e.Relay}, "", pids...)
	}
	return watched
}

// findRelays takes those of the cluster file. For a cluster on this machine it starts its own instead.
func (o *observer) findRelays(ctx context.Context) error {
	count := make(map[string]int)
	for _, n := range o.nodes {
		count[n.Role]++
		switch {
		case n.Relay == "":
		case n.Role == table.Frontend:
			o.relays = append(o.relays, n.Relay)
		default:
			o.sinks++
		}
	}
	switch {
	case len(o.relays) > 0:
	case o.r.nodes == nil:
		o.miss("the limit and the servers' machines, since the cluster is not on this machine and its file names no relays")
	default:
		o.sinks = count[table.Enclosure]
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		o.stopRelays = func() { cancel(); running.Wait() }
		sinks, err := serveOnLoopback(ctx, &running, o.sinks, nil)
		if err == nil {
			o.relays, err = serveOnLoopback(ctx, &running, count[table.Frontend], sinks)
		}
		return err
	}
	return nil
}

// serveOnLoopback starts some relays over the given sinks, or with none some sinks, and returns their addresses.
func serveOnLoopback(ctx context.Context, running *sync.WaitGroup, count int, sinks []string) (addresses []string, err error) {
	for range count {
		var server relay.Server
		if len(sinks) > 0 {
			if server.Sinks, err = relay.Connect(ctx, sinks); err != nil {
				return nil, err
			}
		}
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		running.Go(func() { server.Serve(ctx, listener) }) // If it fails, so do its clients, which report that.
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}
