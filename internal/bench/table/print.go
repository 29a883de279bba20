package table

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

const (
	// A list of waits has at most maxWaits, each with at least leastShare.
	maxWaits   = 4
	leastShare = 0.02

	chartRows    = 4
	chartColumns = 100
)

// Print writes the table for a person.
func (t *Table) Print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, "\nWhere the time went\n\n")
	t.printLimit(w)
	for _, section := range []struct {
		heading string
		print   func(io.Writer, Phase)
	}{
		{"Seconds\ttook\tlimit\tof the limit\tworkers: half, 90%, last\tfront-ends\tclient machines\tepochs", printEnds},
		{"Single requests, ms: typical; slowest 1%", printRequests},
		{"Up to the 90%\tmachines\tcomputing\tkernel, sending\tother\ton disk\tidle\twithheld (worst)\tdisk busy\tMB/s in\tout", printMachines},
		{"What requests waited for, up to the 90% (how many on average)", func(w io.Writer, p Phase) { printWaits(w, p.Name, p.Waits, p.HoldUps) }},
		{"...and after the 90%", func(w io.Writer, p Phase) { printWaits(w, p.Name, p.Tail.Waits, p.Tail.HoldUps) }},
		{"The median worker of\tMB\tended its shard, s\tsmall files, s\twhere the most of them were (time withheld)", printCohorts},
		{"Why the last were last", printVerdict},
		{"Throughput", printChart},
	} {
		fmt.Fprintf(w, "\n%s\n", section.heading)
		for _, p := range t.Phases {
			section.print(w, p)
		}
	}
	for _, missing := range t.Missing {
		fmt.Fprintf(w, "\nNot measured: %s.\n", missing)
	}
	return w.Flush()
}

func (t *Table) printLimit(w io.Writer) {
	l := t.Limit
	if l == nil {
		return
	}
	fmt.Fprintf(w, "The limit is what %d bare relays over %d sinks would need, with no disks, checksums or metadata, beside %.0f MB/s of the corpus.\n",
		l.Relays, l.Sinks, l.CorpusMBPerSecond)
	megabytes := float64(l.Bytes) / 1e6
	fmt.Fprintf(w, "  save\t%.2f s = %.0f MB at %.0f MB/s + %d files at %.0f a second\n", l.Save(), megabytes, l.SaveMBPerSecond, l.Files, l.FilesPerSecond)
	fmt.Fprintf(w, "  restore\t%.2f s = %.0f MB at %.0f MB/s\n", l.Restore(), megabytes, l.RestoreMBPerSecond)
}

func (e Ends) String() string {
	if e == (Ends{}) {
		return "-"
	}
	return fmt.Sprintf("%.2f, %.2f, %.2f", e.Half, e.Ninety, e.Last)
}

func printEnds(w io.Writer, p Phase) {
	limit := "-\t-"
	if p.Limit > 0 {
		limit = fmt.Sprintf("%.2f\t%.1f times", p.Limit, p.Seconds/p.Limit)
	}
	fmt.Fprintf(w, "  %s\t%.2f\t%s\t%v\t%v\t%v\t%d\n", p.Name, p.Seconds, limit, p.Workers, p.Frontends, p.Clients, p.Epochs)
}

func printRequests(w io.Writer, p Phase) {
	fmt.Fprintf(w, "  %s", p.Name)
	for _, r := range p.Requests {
		fmt.Fprintf(w, "\t%s %.1f; %.1f", r.Kind, r.P50, r.P99)
	}
	fmt.Fprintln(w)
}

func printMachines(w io.Writer, p Phase) {
	for _, m := range p.Machines {
		fmt.Fprintf(w, "  %s, %ss\t%d", p.Name, m.Role, m.Count)
		for _, share := range []float64{m.Computing, m.Kernel, m.Other, m.DiskWait, m.Idle, m.Withheld} {
			fmt.Fprintf(w, "\t%.0f%%", 100*share)
		}
		fmt.Fprintf(w, " (%.0f%%)\t%.0f%%\t%.0f\t%.0f\n", 100*m.MostWithheld, 100*m.DiskBusy, m.ReceivedMBPerSecond, m.SentMBPerSecond)
	}
}

func printWaits(w io.Writer, phase string, waits, holdUps []Wait) {
	fmt.Fprintf(w, "  %s\t%s\n", phase, describeWaits(waits))
	if len(holdUps) > 0 {
		fmt.Fprintf(w, "\tthe last answer of %s\n", describeWaits(holdUps))
	}
}

func describeWaits(waits []Wait) string {
	if len(waits) == 0 {
		return "-"
	}
	var parts []string
	for i, wait := range waits[:min(len(waits), maxWaits)] {
		if i == 0 || wait.Share >= leastShare {
			parts = append(parts, fmt.Sprintf("%s %.0f%% (%.1f)", wait.For, 100*wait.Share, wait.Mean))
		}
	}
	return strings.Join(parts, ", ")
}

func printVerdict(w io.Writer, p Phase) {
	fmt.Fprintf(w, "  %s\t%s: %s\n", p.Name, p.Verdict.Cause, strings.ReplaceAll(p.Verdict.Evidence, "; ", ";\n\t  "))
}

// printChart draws a column for each step, or for each few if there are too many.
func printChart(w io.Writer, p Phase) {
	rates := p.Throughput.MBPerSecond
	if len(rates) == 0 {
		return
	}
	stepsEach := (len(rates) + chartColumns - 1) / chartColumns
	var columns []float64
	for chunk := range slices.Chunk(rates, stepsEach) {
		columns = append(columns, sum(chunk)/float64(len(chunk)))
	}
	peak := slices.Max(columns)
	fmt.Fprintf(w, "  %s: a column is %g s, and the top %.0f MB/s\n", p.Name, float64(stepsEach)*p.Throughput.StepSeconds, peak)
	blocks := []rune(" ▁▂▃▄▅▆▇█")
	eighths := len(blocks) - 1
	for row := chartRows - 1; row >= 0; row-- {
		line := make([]rune, len(columns))
		for i, rate := range columns {
			height := int(math.Ceil(ratio(rate, peak) * float64(chartRows*eighths)))
			line[i] = blocks[min(max(height-row*eighths, 0), eighths)]
		}
		fmt.Fprintf(w, "    │%s\n", strings.TrimRight(string(line), " "))
	}
	fmt.Fprintf(w, "    └%s\n", strings.Repeat("─", len(columns)))
}
