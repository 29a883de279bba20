package table

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"shoal/internal/bench/usage"
)

// A Tail is what happened after 90% of the workers had ended.
type Tail struct {
	Waits   []Wait `json:"waits,omitempty"`
	HoldUps []Wait `json:"hold_ups,omitempty"`
	// Cohorts are all the workers, the last tenth and the last hundredth.
	Cohorts []Cohort `json:"cohorts"`
}

// A Cohort is the last so many workers. Its first three figures are medians.
type Cohort struct {
	Workers int     `json:"workers"`
	MB      float64 `json:"mb"`
	// ShardEnd is when the first file ended, and SmallFiles how long the others then took.
	ShardEnd   float64 `json:"shard_end_s"`
	SmallFiles float64 `json:"small_files_s"`
	// Homes are the front-ends and the client machines that had the most of them.
	Homes []Home `json:"homes,omitempty"`
}

// A Home is a node that had some of a cohort's workers.
type Home struct {
	Name    string `json:"name"`
	Workers int    `json:"workers"`
	// Withheld is the share of its machine's time in the whole phase.
	Withheld float64 `json:"withheld"`
}

func (r *Record) tail(ends Ends) Tail {
	t := Tail{
		Waits:   r.waits(usage.WaitPrefix, ends.Ninety, ends.Last),
		HoldUps: r.waits(usage.EnclosureWaitPrefix, ends.Ninety, ends.Last),
	}
	lastFirst := slices.SortedStableFunc(slices.Values(r.Workers), func(a, b Worker) int { return cmp.Compare(b.End, a.End) })
	for _, oneIn := range []int{1, 10, 100} {
		workers := lastFirst[:max(len(lastFirst)/oneIn, 1)]
		c := Cohort{
			Workers:    len(workers),
			MB:         median(each(workers, bytesOf)) / 1e6,
			ShardEnd:   median(each(workers, func(w Worker) float64 { return w.ShardEnd })),
			SmallFiles: median(each(workers, func(w Worker) float64 { return w.End - w.ShardEnd })),
		}
		if oneIn > 1 {
			c.Homes = slices.Concat(r.homes(Frontend, workers, ends.Last), r.homes(Client, workers, ends.Last))
		}
		t.Cohorts = append(t.Cohorts, c)
	}
	return t
}

func (r *Record) homes(role string, workers []Worker, until float64) (homes []Home) {
	counts := make(map[string]float64)
	for _, w := range workers {
		if name := w.node(role); name != "" {
			counts[name]++
		}
	}
	names := greatestFirst(counts)
	for _, name := range names[:min(len(names), maxNamed)] {
		n := r.node(role, name)
		homes = append(homes, Home{name, int(counts[name]), ratio(n.gain(usage.Withheld, until), n.coreSeconds(until))})
	}
	return homes
}

func printCohorts(w io.Writer, p Phase) {
	for _, c := range p.Tail.Cohorts {
		var homes []string
		for _, h := range c.Homes {
			homes = append(homes, fmt.Sprintf("%s: %d (%.0f%%)", h.Name, h.Workers, 100*h.Withheld))
		}
		fmt.Fprintf(w, "  %s, the last %d\t%.1f\t%.2f\t%.2f\t%s\n", p.Name, c.Workers, c.MB, c.ShardEnd, c.SmallFiles, strings.Join(homes, ", "))
	}
}
