package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"shoal/internal/activity"
)

const (
	dashboardRows = 8
	topTimeout    = 4 * time.Second
)

// A topCache lets any number of dashboards share one report a second.
type topCache struct {
	mu     sync.Mutex
	asked  time.Time
	report activity.Report
	err    error
}

func (c *Console) serveTop(w http.ResponseWriter, _ *http.Request) {
	report, err := c.top.get(c.service.Load())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, report)
}

func (t *topCache) get(s *service) (activity.Report, error) {
	if s.reason != nil {
		return activity.Report{}, s.reason
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.asked) > sampleInterval {
		ctx, cancel := context.WithTimeout(context.Background(), topTimeout)
		defer cancel()
		t.report, t.err = activity.Collect(ctx, s.Session, dashboardRows)
		t.asked = time.Now()
	}
	return t.report, t.err
}

// TopTables names the lists of a report.
func TopTables() []string { return []string{"client", "user", "key", "project"} }

func topRows(r activity.Report, table string) []activity.Row {
	return [][]activity.Row{r.Clients, r.Users, r.Keys, r.Projects}[slices.Index(TopTables(), table)]
}

// TopRowsThatFit returns how many rows each list can have on a screen of the given height.
func TopRowsThatFit(height, tables int) int {
	const linesAbove = 4      // the total, a warning, and the prompt
	const linesBesideRows = 3 // a gap, a heading, and the row for the others
	return max((height-linesAbove)/tables-linesBesideRows, 1)
}

// TopText lays out some of a report's lists for a terminal. It leaves out empty ones.
func TopText(r activity.Report, tables []string) string {
	const nameWidth = 23
	var text strings.Builder
	line := func(name string, columns ...any) {
		fmt.Fprintf(&text, "%-*s", nameWidth, name)
		fmt.Fprintf(&text, " %9s %9s %9s %9s %9s %5s\n", columns...)
	}
	load := func(name string, l activity.Load) {
		line(name, speed(l.ReadBytes), speed(l.WrittenBytes), operationRate(l.Operations), latency(l.MeanSeconds), latency(l.SlowestSeconds), heldBack(l.Held))
	}
	heading := func(title string) { line(title, "READ", "WRITE", "OPS/S", "MEAN", "SLOWEST", "HELD") }

	heading(fmt.Sprintf("LAST %.0f S", r.WindowSeconds))
	load(fmt.Sprintf("total of %d front-ends", r.Frontends), r.Total)
	if len(r.Missing) > 0 {
		fmt.Fprintf(&text, "Not counted, for want of a recent report: %s.\n", some(r.Missing))
	}
	for _, table := range tables {
		rows := topRows(r, table)
		if len(rows) > 0 {
			text.WriteString("\n")
			heading(strings.ToUpper(table))
		}
		for _, row := range rows {
			load(printable(cmp.Or(row.Label, row.Name)), row.Load)
		}
	}
	return text.String()
}

// printable keeps a name that a user has chosen from sending commands to the terminal.
func printable(name string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsPrint(c) {
			return c
		}
		return '?'
	}, name)
}

func operationRate(perSecond float64) string {
	if perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return humanize.Comma(int64(perSecond))
}

func heldBack(requests float64) string {
	if requests < 0.05 {
		return "-"
	}
	return operationRate(requests)
}

func latency(seconds float64) string {
	switch {
	case seconds == 0:
		return "-"
	case seconds < 1:
		return fmt.Sprintf("%.1f ms", 1000*seconds)
	}
	return fmt.Sprintf("%.1f s", seconds)
}
