// Package usage records what a machine, and the processes of one node on it, spend their time on.
//
// Everything is a counter that only rises, and is read a few times a second. So any stretch of
// time can be asked about afterwards, when it is known which stretches mattered.
package usage

import (
	"slices"
	"sort"
	"strings"
)

// The counters of a History.
const (
	// These four are core-seconds, and add up to all the time of the cores that the recorder may run on.
	Busy     = "busy"
	DiskWait = "disk wait" // idle, with a thread waiting for a disk
	Idle     = "idle"
	Withheld = "withheld" // by a virtual machine's host: steal time

	// These are of whichever disk, and whichever network interface, was the busiest at each moment.
	DiskBusy = "disk busy" // seconds
	Received = "received"  // bytes
	Sent     = "sent"      // bytes

	// These are of the node's own processes.
	User    = "user"    // core-seconds
	Kernel  = "kernel"  // core-seconds
	Stopped = "stopped" // seconds for which one of them was stopped by a signal
	Ended   = "ended"   // how many have ended

	// These come from a front-end's metrics. The prefixes are followed by a name.
	Epoch               = "epoch"
	WaitPrefix          = "wait/"           // request-seconds at a place
	EnclosureWaitPrefix = "enclosure wait/" // request-seconds for which only that enclosure had not answered

	// These count a relay's round trips to a sink, whose address follows.
	TripsPrefix       = "trips/"
	TripSecondsPrefix = "trip seconds/"
)

// A Point is a counter's value at a time in seconds.
type Point struct {
	At    float64 `json:"t"`
	Value float64 `json:"v"`
}

// A Series is the points of one counter, oldest first. It rises evenly between them.
type Series []Point

// after returns the index of the first point that is later than a time.
func (s Series) after(at float64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].At > at })
}

func (s Series) valueAt(at float64) float64 {
	next := s.after(at)
	switch {
	case len(s) == 0:
		return 0
	case next == 0:
		return s[0].Value
	case next == len(s):
		return s[next-1].Value
	}
	a, b := s[next-1], s[next]
	return a.Value + (b.Value-a.Value)*(at-a.At)/(b.At-a.At)
}

// A History is the counters of one node and its machine, by name.
type History map[string]Series

// Gain returns what a counter rose by between two times.
func (h History) Gain(name string, from, to float64) float64 {
	return h[name].valueAt(to) - h[name].valueAt(from)
}

// Gains returns the gain of every counter whose name has a prefix, by the rest of its name.
func (h History) Gains(prefix string, from, to float64) map[string]float64 {
	gains := make(map[string]float64)
	for name := range h {
		if rest, ok := strings.CutPrefix(name, prefix); ok {
			gains[rest] = h.Gain(name, from, to)
		}
	}
	return gains
}

// window returns a copy of the points that bear on a stretch of time, which then starts at zero.
func (h History) window(from, to float64) History {
	part := make(History, len(h))
	for name, series := range h {
		first := max(series.after(from)-1, 0)
		end := min(series.after(to)+1, len(series))
		points := slices.Clone(series[first:max(first, end)])
		for i := range points {
			points[i].At -= from
		}
		part[name] = points
	}
	return part
}
