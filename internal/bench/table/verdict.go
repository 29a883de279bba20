package table

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"shoal/internal/bench/usage"
)

// The causes of a Verdict.
const (
	SlowerMachine = "a slower machine"
	MoreWork      = "more work"
	Fault         = "a fault"
	Waiting       = "waiting for others"
)

const (
	// A group is late, or a share of work large, at lateFactor times the median.
	lateFactor = 1.25
	// maxNamed bounds the nodes that a verdict names.
	maxNamed = 3

	// An enclosure holds the others up if transfers wait holdUpFactor times as long for it as for the
	// median one, and each front-end has one waiting for it for leastHoldUp of the time.
	holdUpFactor = 3
	leastHoldUp  = 0.25

	// Machines that are idle for less than leastIdle of their time are short of cores.
	leastIdle = 0.1
)

// A Verdict says why the last workers were last.
type Verdict struct {
	Cause string `json:"cause"`
	// Nodes are those that the cause lies with, the chief one first. There may be none.
	Nodes    []string `json:"nodes,omitempty"`
	Evidence string   `json:"evidence"`
}

// A finding is a verdict on one node.
type finding struct {
	cause, node, evidence string
}

type inquiry struct {
	*Record
	ends Ends
	// last are the workers that ended in the second half of the tail.
	last []Worker
}

// judge looks for the narrowest cause that covers the last workers:
//
//  1. They share client machines or front-ends whose workers are late as a whole. Those had a fault,
//     more work or a slower machine, or else they waited for others.
//  2. They are spread out, and some node that all depend on had a fault or held them up.
//  3. They had the largest files.
func judge(r *Record, ends Ends) Verdict {
	q := inquiry{Record: r, ends: ends}
	for _, w := range r.Workers {
		if w.End >= (ends.Ninety+ends.Last)/2 {
			q.last = append(q.last, w)
		}
	}
	findings := q.lateGroups()
	if len(findings) == 0 {
		findings = q.sharedNodes()
	}
	if len(findings) > 0 {
		return verdictOf(findings)
	}
	evidence := "no node stands out"
	for _, role := range roles {
		if q.isShortOfCores(role) {
			evidence += fmt.Sprintf(", the %ss' cores were busy", role)
		}
	}
	if work := ratio(median(each(q.last, bytesOf)), median(each(r.Workers, bytesOf))); work >= lateFactor {
		return Verdict{Cause: MoreWork, Evidence: fmt.Sprintf("%s, and the last workers had %.1f times the median one's bytes", evidence, work)}
	}
	return Verdict{Cause: Waiting, Evidence: evidence + chiefWait(r.sumGains(usage.WaitPrefix, 0, ends.Last))}
}

func verdictOf(findings []finding) Verdict {
	v := Verdict{Cause: findings[0].cause}
	var evidence []string
	for _, f := range findings[:min(len(findings), maxNamed)] {
		v.Nodes = append(v.Nodes, f.node)
		evidence = append(evidence, f.evidence)
	}
	if more := len(findings) - maxNamed; more > 0 {
		evidence = append(evidence, fmt.Sprintf("and %d more", more))
	}
	v.Evidence = strings.Join(evidence, "; ")
	return v
}

// lateGroups explains the late front-ends and client machines, if they have half of the last workers.
// Those that have the most come first.
func (q inquiry) lateGroups() (findings []finding) {
	lastOf := make(map[string]float64)
	covered := make([]bool, len(q.last))
	for _, role := range []string{Frontend, Client} {
		groups := q.groups(role)
		typicalEnds, bytes := make(map[string]float64), make(map[string]float64)
		for name, group := range groups {
			typicalEnds[name], bytes[name] = median(each(group, endOf)), sum(each(group, bytesOf))
		}
		for _, name := range slices.Sorted(maps.Keys(groups)) {
			lateness := ratio(typicalEnds[name], medianOfOthers(typicalEnds, name))
			if lateness < lateFactor {
				continue
			}
			for i, w := range q.last {
				if w.node(role) == name {
					covered[i] = true
					lastOf[name]++
				}
			}
			if lastOf[name] > 0 {
				findings = append(findings, q.explain(q.node(role, name), lateness, ratio(bytes[name], medianOfOthers(bytes, name))))
			}
		}
	}
	if uncovered := slices.DeleteFunc(covered, func(is bool) bool { return is }); 2*len(uncovered) > len(q.last) {
		return nil
	}
	slices.SortStableFunc(findings, func(a, b finding) int { return cmp.Compare(lastOf[b.node], lastOf[a.node]) })
	return findings
}

// explain says why a node's workers took lateness times as long as others', with work times their bytes.
func (q inquiry) explain(n Node, lateness, work float64) finding {
	// Once the others have ended, any node that still works looks loaded beside them.
	faults, signs := faultsOf(n, q.ends.Last), q.signsOf(n, q.ends.Half)
	cause, reasons := SlowerMachine, signs
	switch {
	case len(faults) > 0:
		cause, reasons = Fault, faults
	case work >= lateFactor && work*lateFactor >= lateness:
		cause, reasons = MoreWork, []string{fmt.Sprintf("it had %.1f times the bytes", work)}
	case len(signs) > 0:
	case n.Resent > 0:
		cause = Fault
	case n.coreSeconds(q.ends.Last) == 0:
		reasons = []string{"its machine was not measured"}
	default:
		cause, reasons = Waiting, []string{"its machine was no slower" + chiefWait(n.History.Gains(usage.WaitPrefix, 0, q.ends.Last))}
	}
	if n.Resent > 0 {
		reasons = append(reasons, fmt.Sprintf("its clients sent %d requests again", n.Resent))
	}
	return finding{cause, n.Name, fmt.Sprintf("the workers of %s took %.1f times as long as others: %s", n.title(), lateness, strings.Join(reasons, ", "))}
}

// sharedNodes explains the nodes that all workers depend on, and that had a fault or held them up.
func (q inquiry) sharedNodes() (findings []finding) {
	holdUps := q.sumGains(usage.EnclosureWaitPrefix, 0, q.ends.Last)
	shared := q.nodes(Enclosure)
	for name := range holdUps {
		if !slices.ContainsFunc(shared, func(n Node) bool { return n.Name == name }) {
			shared = append(shared, Node{Role: Enclosure, Name: name})
		}
	}
	areHoldUpsCounted := len(holdUps) > 0
	for _, n := range shared {
		holdUps[n.Name] += 0 // An enclosure that was never last counts towards the median.
	}
	shared = append(shared, q.nodes(Frontend)...)
	areWorkersTied := len(q.groups(Frontend)) > 0
	trips := q.trips(q.ends.Last)
	slices.SortFunc(shared, func(a, b Node) int {
		return cmp.Or(cmp.Compare(holdUps[b.Name], holdUps[a.Name]), cmp.Compare(trips[b.Name], trips[a.Name]), cmp.Compare(a.Name, b.Name))
	})

	var faulty []finding
	for _, n := range shared {
		if faults := faultsOf(n, q.ends.Last); len(faults) > 0 {
			faulty = append(faulty, finding{Fault, n.Name, n.title() + ": " + strings.Join(faults, ", ")})
			continue
		}
		if n.Role == Frontend && areWorkersTied {
			continue // Had it been too slow, its own workers would have been late.
		}
		signs := q.signsOf(n, q.ends.Last)
		if n.Role == Enclosure && areHoldUpsCounted {
			if !q.holdsUp(holdUps, n.Name) {
				continue // However slow it is, the front-ends go round it.
			}
			if len(signs) == 0 && q.isShortOfCores(Enclosure) {
				continue // The scheduler decides which one answers last.
			}
			share := holdUps[n.Name] / sum(slices.Collect(maps.Values(holdUps)))
			signs = slices.Insert(signs, 0, fmt.Sprintf("it caused %.0f%% of the waits for a last answer", 100*share))
		} else if n.Role == Enclosure && q.isLeftOut(n) {
			continue
		}
		if len(signs) > 0 {
			findings = append(findings, finding{Waiting, n.Name, n.title() + ": " + strings.Join(signs, ", ")})
		}
	}
	return append(faulty, findings...)
}

func (q inquiry) holdsUp(holdUps map[string]float64, enclosure string) bool {
	least := leastHoldUp * q.ends.Last * float64(len(q.nodes(Frontend)))
	return holdUps[enclosure] >= max(least, holdUpFactor*medianOfOthers(holdUps, enclosure))
}

func (q inquiry) isShortOfCores(role string) bool {
	m := machinesOf(role, q.nodes(role), q.ends.Ninety)
	return m.Count > 0 && m.Idle+m.DiskWait < leastIdle
}

// isLeftOut says whether a node moved under half as much as the others. One that holds them up moves as much.
func (q inquiry) isLeftOut(n Node) bool {
	moved := make(map[string]float64)
	for _, peer := range q.nodes(n.Role) {
		moved[peer.Name] = peer.gain(usage.Received, q.ends.Last) + peer.gain(usage.Sent, q.ends.Last)
	}
	return 2*moved[n.Name] < medianOfOthers(moved, n.Name)
}

func chiefWait(seconds map[string]float64) string {
	places := greatestFirst(seconds)
	if len(places) == 0 {
		return ""
	}
	return fmt.Sprintf(", and requests waited most for %q", places[0])
}

func medianOfOthers(values map[string]float64, name string) float64 {
	var others []float64
	for other, value := range values {
		if other != name {
			others = append(others, value)
		}
	}
	return median(others)
}
