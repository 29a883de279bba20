package activity

import (
	"cmp"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// A node holds the others up if it has standOut times their usual backlog, and the backlog is worth a word.
const (
	standOut = 4
	// An enclosure's backlog is the transfers that wait only for it.
	leastEnclosureBacklog = 0.25
	leastMeanHoldUp       = 5 * time.Millisecond
	// A front-end's backlog is its requests in progress. One that merely has more clients answers as
	// quickly as the rest, so its requests must also take slowerBy times as long.
	leastFrontendBacklog = 4
	slowerBy             = 2
)

// A Wait is a place where requests wait, or an enclosure that transfers wait for.
type Wait struct {
	Name string `json:"name"`
	// Phrase describes a place to people. It completes the words "waiting for".
	Phrase string `json:"phrase,omitempty"`
	// Waiting is how many did so, on average.
	Waiting float64 `json:"waiting"`
	// MeanSeconds is how long after the other enclosures this one answered, when it was the last.
	MeanSeconds float64 `json:"mean_seconds,omitempty"`
}

// A FrontendRow is the load of one front-end.
type FrontendRow struct {
	Row
	// InProgress is how many requests it had begun and not answered, on average.
	InProgress float64 `json:"in_progress"`
	// WaitsMostFor is the phrase of the place where most of them waited.
	WaitsMostFor string `json:"waits_most_for,omitempty"`
}

// waits adds up a dimension whose counts are of waiting. The longest wait comes first.
func waits(summaries []*summary, d dimension) []Wait {
	sums := make(map[subject]counts)
	waiting := make(map[subject]float64)
	for _, s := range summaries {
		for key, row := range s.tables[d].rows {
			sum := sums[key]
			sum.add(*row)
			sums[key] = sum
			waiting[key] += row.took.Seconds() / s.span.Seconds()
		}
	}
	all := make([]Wait, 0, len(sums))
	for key := range sums {
		w := Wait{Name: key.name, Phrase: key.label, Waiting: waiting[key]}
		if d == byEnclosure {
			w.MeanSeconds = sums[key].over(Window).MeanSeconds
		}
		all = append(all, w)
	}
	slices.SortFunc(all, func(x, y Wait) int { return cmp.Or(cmp.Compare(y.Waiting, x.Waiting), cmp.Compare(x.Name, y.Name)) })
	return all
}

// frontendRows has the longest backlog first.
func frontendRows(summaries []*summary) []FrontendRow {
	rows := make([]FrontendRow, len(summaries))
	for i, s := range summaries {
		rows[i] = FrontendRow{Row: Row{Name: s.frontend, Load: s.total.over(s.span)}, InProgress: s.total.took.Seconds() / s.span.Seconds()}
		if places := waits(summaries[i:i+1], byPlace); len(places) > 0 {
			rows[i].WaitsMostFor = places[0].Phrase
		}
	}
	slices.SortFunc(rows, func(x, y FrontendRow) int {
		return cmp.Or(cmp.Compare(y.InProgress, x.InProgress), cmp.Compare(x.Name, y.Name))
	})
	return rows
}

// slowEnclosures is given all that were waited for. The map's other enclosures have no backlog.
func slowEnclosures(m *cluster.Map, waitedFor []Wait) (names []string) {
	var backlogs []float64
	for _, e := range m.Enclosures {
		if len(e.Servers) > 0 {
			backlogs = append(backlogs, 0)
		}
	}
	for i := range min(len(backlogs), len(waitedFor)) {
		backlogs[i] = waitedFor[i].Waiting
	}
	least := max(standOut*lowerMedian(backlogs), leastEnclosureBacklog)
	for _, w := range waitedFor {
		if w.Waiting >= least && w.MeanSeconds >= leastMeanHoldUp.Seconds() {
			names = append(names, w.Name)
		}
	}
	return names
}

// slowFrontends compares only those that have had requests.
func slowFrontends(rows []FrontendRow) (names []string) {
	var backlogs, means []float64
	for _, row := range rows {
		if row.Operations > 0 {
			backlogs, means = append(backlogs, row.InProgress), append(means, row.MeanSeconds)
		}
	}
	leastBacklog, leastMean := max(standOut*lowerMedian(backlogs), leastFrontendBacklog), slowerBy*lowerMedian(means)
	for _, row := range rows {
		if row.InProgress >= leastBacklog && row.MeanSeconds >= leastMean {
			names = append(names, row.Name)
		}
	}
	return names
}

func lowerMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
