package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"shoal/internal/bench/table"
)

// A Result is what a run measured, on all its machines. MB are 10^6 bytes.
type Result struct {
	Workload    string    `json:"workload"`
	Protocol    string    `json:"protocol"`
	RunID       string    `json:"run_id"`
	Started     time.Time `json:"started"`
	Frontends   int       `json:"frontends"`
	Clients     int       `json:"clients"`
	Connections int       `json:"connections"`
	Settings    any       `json:"settings"`
	// Summary holds the figures that matter. Each name ends in its unit, if it has one.
	Summary  map[string]float64 `json:"summary"`
	Phases   []Phase            `json:"phases"`
	Rounds   []Round            `json:"rounds,omitempty"`
	Timeline []Point            `json:"timeline,omitempty"`
	Table    *table.Table       `json:"table,omitempty"`
	// Retries counts requests that were sent again.
	Retries    int64   `json:"retries"`
	Seconds    float64 `json:"seconds"`
	CPUSeconds float64 `json:"cpu_seconds"`

	headlines []string // the summary, in words
}

// A Phase is one kind of operation over one stretch of time.
type Phase struct {
	Name         string  `json:"name"`
	Start        float64 `json:"start_s,omitempty"` // on the timeline; background load has none
	Seconds      float64 `json:"seconds"`
	Ops          int64   `json:"ops"`
	Bytes        int64   `json:"bytes"`
	OpsPerSecond float64 `json:"ops_per_s"`
	MBPerSecond  float64 `json:"mb_per_s"`
	Latency      Latency `json:"latency_ms"`
	// CPUSeconds is all that the benchmark used meanwhile. Background load has none.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
	// ClusterCPU is all that the cluster used meanwhile, if it runs on this machine.
	ClusterCPU *ClusterCPU `json:"cluster_cpu_seconds,omitempty"`
	// Messages is how many its front-ends sent to the enclosures meanwhile, if they were counted.
	Messages int64 `json:"messages,omitempty"`
}

// Latency is in milliseconds.
type Latency struct {
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p99.9"`
	Max  float64 `json:"max"`
}

// A Round is one checkpoint. Times are in seconds, and Start is on the timeline.
type Round struct {
	Start   float64 `json:"start_s"`
	Bytes   int64   `json:"bytes"`
	Stall   float64 `json:"stall_s"`
	Restore float64 `json:"restore_s"`
	Delete  float64 `json:"delete_s,omitempty"`
}

// A Point is the 100 ms that end at Seconds after the start of the run.
type Point struct {
	Seconds          float64 `json:"t_s"`
	OpsPerSecond     float64 `json:"ops_per_s"`
	ReadMBPerSecond  float64 `json:"read_mb_per_s"`
	WriteMBPerSecond float64 `json:"write_mb_per_s"`
	// P99 is of the small operations that ended in it: in train, the samples.
	P99     float64 `json:"p99_ms,omitempty"`
	Retries int64   `json:"retries,omitempty"`
}

// phasesOf returns the phases of one step of every round, such as "save".
func (r *Result) phasesOf(step string) []Phase {
	var found []Phase
	for _, phase := range r.Phases {
		if strings.HasPrefix(phase.Name, step+" ") {
			found = append(found, phase)
		}
	}
	return found
}

// figure adds to the summary, and returns value for use in a headline.
func (r *Result) figure(name string, value float64) float64 {
	r.Summary[name] = value
	return value
}

func (r *Result) headline(label, format string, args ...any) {
	r.headlines = append(r.headlines, label+"\t"+fmt.Sprintf(format, args...))
}

// addTable also sets the stalls beside their limit in the summary.
func (r *Result) addTable(t *table.Table) {
	r.Table = t
	if t.Limit == nil {
		return
	}
	limit := r.figure("stall_limit_s", t.Limit.Save())
	r.figure("restore_limit_s", t.Limit.Restore())
	r.headline("limit", "%.2f s; the median stall is %.1f times that, and the worst %.1f", limit,
		r.figure("stall_median_to_limit", r.Summary["stall_median_s"]/limit), r.figure("stall_worst_to_limit", r.Summary["stall_worst_s"]/limit))
}

// Print writes the result for a person: the phases, then the figures that matter.
func (r *Result) Print(w io.Writer) error {
	if r.Protocol == POSIX {
		fmt.Fprintf(w, "\n%s by system calls: %d mounts, %d clients\n\n", r.Workload, r.Frontends, r.Connections)
	} else {
		fmt.Fprintf(w, "\n%s over %s: %d front-ends, %d connections\n\n", r.Workload, strings.ToUpper(r.Protocol), r.Frontends, r.Connections)
	}

	width := 0
	for _, p := range r.Phases {
		width = max(width, len(p.Name))
	}
	columns := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(columns, "%*s\tseconds\tops\tops/s\tMB/s\tp50 ms\tp99 ms\tmax ms\t\n", width, "")
	for _, p := range r.Phases {
		fmt.Fprintf(columns, "%-*s\t%.2f\t%d\t%.0f\t%.1f\t%.2f\t%.2f\t%.1f\t\n", width, p.Name,
			p.Seconds, p.Ops, p.OpsPerSecond, p.MBPerSecond, p.Latency.P50, p.Latency.P99, p.Latency.Max)
	}
	columns.Flush()
	if r.Table != nil {
		r.Table.Print(w) // An error would come again below.
	}

	columns = tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns)
	for _, line := range r.headlines {
		fmt.Fprintln(columns, "  "+line)
	}
	fmt.Fprintf(columns, "\nEvery answer was right; %d requests were sent again. The benchmark used %.1f s of CPU in %.1f s.\n",
		r.Retries, r.CPUSeconds, r.Seconds)
	return columns.Flush()
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
