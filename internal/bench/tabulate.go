package bench

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"shoal/internal/bench/relay"
	"shoal/internal/bench/table"
	"shoal/internal/bench/usage"
)

// A clientReport is what one machine of the team has recorded.
type clientReport struct {
	Traces   []tracePart
	BareRate float64
}

// tabulate gives the leader's result its table. Nothing may be added to the traces any more.
func (o *observer) tabulate(ctx context.Context) error {
	r := o.r
	var traces []*trace
	for t := r.latest.Load(); t != nil; t = t.previous {
		traces = slices.Insert(traces, 0, t)
	}
	var lengths []time.Duration
	for _, t := range traces {
		lengths = append(lengths, time.Duration(t.took.Load()))
	}
	time.Sleep(usage.SlowestInterval) // Then every counter has been read since the last trace ended.
	if err := r.team.broadcast(ctx, &lengths); err != nil {
		return err
	}

	own := clientReport{BareRate: o.bareRate(o.recorder.History(0, o.bareSave.from, o.bareSave.to), usage.Sent)}
	var stretches []stretch
	for i, t := range traces {
		stretches = append(stretches, stretch{t.start, t.start.Add(lengths[i])})
		t.part.Usage = o.recorder.History(0, t.start, stretches[i].to)
		for kind := range t.requests {
			t.part.Requests[kind] = t.requests[kind].read(0, 0)
		}
		own.Traces = append(own.Traces, t.part)
	}
	clients, err := gather(ctx, r.team, own)
	if err != nil || !r.team.leads() {
		return err
	}

	if o.table.Limit != nil {
		stretches = append(stretches, o.bareSave)
		o.table.Limit.Bytes = r.result.Rounds[0].Bytes
	}
	nodes := o.histories(ctx, stretches)
	for i, t := range traces {
		record := &table.Record{Name: t.name, Seconds: lengths[i].Seconds(), Nodes: nodes[i]}
		if limit := o.table.Limit; limit != nil {
			if record.Limit = limit.Save(); t.isRestore {
				record.Limit = limit.Restore()
			}
			for n, bare := range nodes[len(traces)] {
				record.Nodes[n].BareRate = o.bareRate(bare.History, usage.Received)
			}
		}
		o.addClients(record, clients, i)
		o.table.Phases = append(o.table.Phases, table.Summarize(record))
	}
	r.result.addTable(&o.table)
	return nil
}

// bareRate returns how fast a counter rose in a history of the time of bareSave.
func (o *observer) bareRate(h usage.History, counter string) float64 {
	seconds := o.bareSave.seconds()
	return ratio(h.Gain(counter, 0, seconds), seconds)
}

// addClients adds every machine's part of one trace to its record, whose first nodes are the front-ends.
func (o *observer) addClients(record *table.Record, clients []clientReport, trace int) {
	var readings [requestKinds][]reading
	for index, client := range clients {
		name, part := fmt.Sprint("client ", index), client.Traces[trace]
		record.Nodes = append(record.Nodes, table.Node{Role: table.Client, Name: name, Host: name, Machine: name, History: part.Usage, BareRate: client.BareRate})
		for _, w := range part.Workers {
			worker := table.Worker{Client: name, Bytes: w.Bytes, ShardEnd: w.ShardEnd, End: w.End}
			if len(o.frontends) > 0 {
				worker.Frontend = o.frontends[w.Frontend]
			}
			record.Workers = append(record.Workers, worker)
		}
		for frontend := range o.frontends {
			record.Nodes[frontend].Resent += part.Resent[frontend]
		}
		record.Moved = grown(record.Moved, len(part.Moved))
		for step, bytes := range part.Moved {
			record.Moved[step] += bytes
		}
		for kind := range readings {
			readings[kind] = append(readings[kind], part.Requests[kind])
		}
	}
	for kind, name := range requestNames {
		if all := merge(name, readings[kind]); all.Ops > 0 {
			record.Requests = append(record.Requests, table.Requests{Kind: name, Count: all.Ops, P50: all.Latency.P50, P99: all.Latency.P99})
		}
	}
}

// histories returns the cluster's nodes, each with its history, for each stretch of time.
func (o *observer) histories(ctx context.Context, stretches []stretch) [][]table.Node {
	nodes := make([][]table.Node, len(stretches))
	for s := range stretches {
		nodes[s] = make([]table.Node, len(o.nodes))
	}
	failures := make([]error, len(o.nodes))
	inFlight(ctx, len(o.nodes), gatherDepth, func(ctx context.Context, i int) error {
		for s, stretch := range stretches {
			nodes[s][i] = o.nodes[i].Node
			if failures[i] == nil {
				nodes[s][i], failures[i] = o.history(ctx, o.nodes[i], stretch)
			}
		}
		return nil
	})
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > 0 {
		o.miss("%d of the servers' machines, whose relays did not report: %v", len(failures), failures[0])
	}
	return nodes
}

func (o *observer) history(ctx context.Context, n observedNode, s stretch) (table.Node, error) {
	node := n.Node
	if n.Relay == "" {
		node.History = o.recorder.History(n.recorded, s.from, s.to)
		return node, nil
	}
	ctx, cancel := context.WithTimeout(ctx, o.r.options.Timeout)
	defer cancel()
	report, err := relay.Ask(ctx, n.Relay, s.from, s.to)
	node.Host, _, _ = net.SplitHostPort(n.Relay)
	node.Machine, node.History = cmp.Or(report.Machine, node.Host), report.History
	return node, err
}
