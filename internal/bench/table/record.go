// Package table says where the time of a phase went, and why its last workers were last.
//
// It is arithmetic on a Record, and measures nothing itself. What a Record lacks is left out of its table.
package table

import (
	"cmp"
	"math"
	"slices"

	"shoal/internal/bench/usage"
)

// The roles of nodes.
const (
	Client    = "client"
	Frontend  = "front-end"
	Enclosure = "enclosure"
)

var roles = []string{Client, Frontend, Enclosure}

// StepSeconds is the time that each element of Record.Moved stands for.
const StepSeconds = 0.1

// A Record is what was measured in one phase. Times are in seconds from its start.
type Record struct {
	Name    string
	Seconds float64
	// Limit is the least time that the machines could need, or 0 if that is unknown.
	Limit float64
	// Workers must not be empty.
	Workers  []Worker
	Nodes    []Node
	Requests []Requests
	// Moved is the bytes of the workers' requests that ended in each step.
	Moved []int64
}

// A Worker saved or restored one rank's files.
type Worker struct {
	// Client and Frontend are names of Nodes. Frontend is empty for a worker that uses all of them.
	Client, Frontend string
	Bytes            int64
	// ShardEnd is when its first file ended, and End when its last one did.
	ShardEnd, End float64
}

// A Node is a client machine's part of the benchmark, a front-end, or an enclosure with its servers.
type Node struct {
	Role, Name string
	// Relay is the address of the relay or sink beside it, if it has one of its own.
	Relay string
	// Nodes with the same Host share their network interfaces, and those with the same Machine their cores.
	Host, Machine string
	History       usage.History
	// BareRate is the bytes a second that its machine moved for the bare relay, or 0.
	BareRate float64
	// Resent counts the requests that the clients of a front-end had to send again.
	Resent int64
}

// Requests are the single requests of one kind.
type Requests struct {
	Kind  string  `json:"kind"`
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
}

func (r *Record) nodes(role string) []Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return n.Role != role })
}

func (r *Record) node(role, name string) Node {
	for _, n := range r.Nodes {
		if n.Role == role && n.Name == name {
			return n
		}
	}
	return Node{Role: role, Name: name}
}

// groups returns the workers of each client machine, or of each front-end.
func (r *Record) groups(role string) map[string][]Worker {
	groups := make(map[string][]Worker)
	for _, w := range r.Workers {
		if name := w.node(role); name != "" {
			groups[name] = append(groups[name], w)
		}
	}
	return groups
}

func (w Worker) node(role string) string {
	if role == Client {
		return w.Client
	}
	return w.Frontend
}

// sumGains adds up the counters that have a prefix over all nodes, between two times.
func (r *Record) sumGains(prefix string, from, until float64) map[string]float64 {
	sums := make(map[string]float64)
	for _, n := range r.Nodes {
		for name, gain := range n.History.Gains(prefix, from, until) {
			sums[name] += gain
		}
	}
	return sums
}

// coreSeconds is all the time of the cores of a node's machine, or 0 if the machine was not measured.
func (n Node) coreSeconds(until float64) (sum float64) {
	for _, name := range []string{usage.Busy, usage.DiskWait, usage.Idle, usage.Withheld} {
		sum += n.gain(name, until)
	}
	return sum
}

func (n Node) gain(name string, until float64) float64 { return n.History.Gain(name, 0, until) }

// quantile returns the least value that a share of the values do not exceed, or 0 if there are none.
func quantile(values []float64, share float64) float64 {
	if len(values) == 0 {
		return 0
	}
	rank := int(math.Ceil(share*float64(len(values)) - 1e-9))
	return slices.Sorted(slices.Values(values))[max(rank-1, 0)]
}

func median(values []float64) float64 { return quantile(values, 0.5) }

// ratio is zero where a division would give a number that JSON cannot hold.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return a / b
}

func each[T any](items []T, value func(T) float64) []float64 {
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = value(item)
	}
	return values
}

func sum(values []float64) (total float64) {
	for _, value := range values {
		total += value
	}
	return total
}

func endOf(w Worker) float64   { return w.End }
func bytesOf(w Worker) float64 { return float64(w.Bytes) }

// greatestFirst returns the keys of the values that are above zero. Equal ones are in the order of their keys.
func greatestFirst(values map[string]float64) []string {
	var keys []string
	for key, value := range values {
		if value > 0 {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b)) })
	return keys
}
