package table

import (
	"fmt"

	"shoal/internal/bench/usage"
)

// leastStop is the share of a phase for which a process must be stopped, for that to count as a fault.
const leastStop = 0.1

// title names a node, and its machine if that is known.
func (n Node) title() string {
	switch {
	case n.Role == Client:
		return n.Name
	case n.Host != "":
		return fmt.Sprintf("%s %s on %s", n.Role, n.Name, n.Host)
	}
	return n.Role + " " + n.Name
}

// faultsOf says what befell a node's processes.
func faultsOf(n Node, until float64) (faults []string) {
	if n.gain(usage.Ended, until) >= 0.5 { // An end between two readings is spread over that time.
		faults = append(faults, "its process ended")
	}
	if stopped := n.gain(usage.Stopped, until) / until; stopped >= leastStop {
		faults = append(faults, fmt.Sprintf("its process was stopped for %.0f%% of the time", 100*stopped))
	}
	return faults
}

// A symptom is a figure that can show a slow machine.
type symptom struct {
	// of returns a node's figure, and whether it has one.
	of func(Node) (float64, bool)
	// standsOut is given that, and the median of the other nodes of its role.
	standsOut func(own, others float64) bool
	// form takes the same two.
	form string
}

// signsOf says how a node's machine was slower than the others of its role.
// Figures that rise with a machine's load are taken only until a time.
func (q inquiry) signsOf(n Node, until float64) (signs []string) {
	percentOfCores := func(name string, until float64) func(Node) (float64, bool) {
		return func(n Node) (float64, bool) {
			return 100 * ratio(n.gain(name, until), n.coreSeconds(until)), n.coreSeconds(until) > 0
		}
	}
	trips := q.trips(until)
	for _, s := range []symptom{{
		percentOfCores(usage.Withheld, q.ends.Last),
		func(own, others float64) bool { return own >= others+15 },
		"its host withheld %.0f%% of its time (others %.0f%%)",
	}, {
		percentOfCores(usage.Idle, until),
		func(own, others float64) bool { return own <= 10 && others >= 30 },
		"it was %.0f%% idle (others %.0f%%)",
	}, {
		func(n Node) (float64, bool) {
			return 100 * n.gain(usage.DiskBusy, until) / until, n.coreSeconds(until) > 0
		},
		func(own, others float64) bool { return own >= 85 && own >= others+25 },
		"its disk was busy for %.0f%% of the time (others %.0f%%)",
	}, {
		func(n Node) (float64, bool) { return 1000 * trips[n.Name], trips[n.Name] > 0 },
		func(own, others float64) bool { return own >= 3*others && own >= others+5 },
		"a bare round trip took %.0f ms (others %.1f)",
	}, {
		func(n Node) (float64, bool) { return n.BareRate / 1e6, n.BareRate > 0 },
		func(own, others float64) bool { return own <= 0.7*others },
		"the bare relay moved %.0f MB/s there (others %.0f)",
	}} {
		figures := make(map[string]float64)
		for _, peer := range q.nodes(n.Role) {
			if figure, ok := s.of(peer); ok {
				figures[peer.Name] = figure
			}
		}
		own, ok := figures[n.Name]
		if others := medianOfOthers(figures, n.Name); ok && len(figures) > 1 && s.standsOut(own, others) {
			signs = append(signs, fmt.Sprintf(s.form, own, others))
		}
	}
	return signs
}

// trips returns the seconds of a bare round trip, by node. A trip has two ends, of which either may be slow.
// So a front-end's figure is the median over the enclosures, and an enclosure's the median over the front-ends.
func (q inquiry) trips(until float64) map[string]float64 {
	enclosureAt := make(map[string]string)
	for _, n := range q.nodes(Enclosure) {
		enclosureAt[n.Relay] = n.Name
	}
	means := make(map[string][]float64)
	for _, n := range q.nodes(Frontend) {
		for sink, count := range n.History.Gains(usage.TripsPrefix, 0, until) {
			if count > 0 {
				mean := n.gain(usage.TripSecondsPrefix+sink, until) / count
				means[n.Name] = append(means[n.Name], mean)
				means[enclosureAt[sink]] = append(means[enclosureAt[sink]], mean)
			}
		}
	}
	trips := make(map[string]float64)
	for name, values := range means {
		trips[name] = median(values)
	}
	return trips
}
