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
	nameWidth     = 23
	// leastShown is the smallest mean number of requests that does not round to nothing.
	leastShown = 0.05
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
func TopTables() []string { return append(UsualTopTables(), "frontend", "enclosure") }

// UsualTopTables names the lists of who is busy.
func UsualTopTables() []string { return []string{"client", "user", "key", "project"} }

func topRows(r activity.Report, table string) []activity.Row {
	return [][]activity.Row{r.Clients, r.Users, r.Keys, r.Projects}[slices.Index(UsualTopTables(), table)]
}

// TopRowsThatFit returns how many rows each list can have on a screen of the given height.
func TopRowsThatFit(height, tables int) int {
	const linesAbove = 6      // the total, the waits, two warnings, and the prompt
	const linesBesideRows = 3 // a gap, a heading, and the row for the others
	return max((height-linesAbove)/tables-linesBesideRows, 1)
}

// TopText lays out some of a report's lists for a terminal. It leaves out empty ones.
func TopText(r activity.Report, tables []string) string {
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
	text.WriteString(waitsText(r))
	for _, table := range tables {
		switch table {
		case "frontend":
			text.WriteString(frontendsText(r.ByFrontend))
		case "enclosure":
			text.WriteString(enclosuresText(r.Enclosures))
		default:
			for i, row := range topRows(r, table) {
				if i == 0 {
					text.WriteString("\n")
					heading(strings.ToUpper(table))
				}
				load(printable(cmp.Or(row.Label, row.Name)), row.Load)
			}
		}
	}
	return text.String()
}

// waitsText names the places where most requests wait, and the nodes that keep them waiting.
func waitsText(r activity.Report) (text string) {
	var total float64
	for _, w := range r.Waits {
		total += w.Waiting
	}
	var phrases []string
	for _, w := range r.Waits {
		if w.Waiting*minorWait >= total && w.Waiting >= leastShown {
			phrases = append(phrases, fmt.Sprintf("%s for %s", operationRate(w.Waiting), w.Phrase))
		}
	}
	if len(phrases) > 0 {
		text = fmt.Sprintf("Waiting, on average: %s.\n", strings.Join(phrases, ", "))
	}
	if len(r.HoldingUp) > 0 {
		text += fmt.Sprintf("Holding the others up: %s. See 'shoal top --by frontend,enclosure'.\n", some(r.HoldingUp))
	}
	return text
}

func frontendsText(rows []activity.FrontendRow) string {
	const format = "%-*s %9s %9s %9s %9s %9s  %s\n"
	var text strings.Builder
	for i, row := range rows {
		if i == 0 {
			fmt.Fprintf(&text, "\n"+format, nameWidth, "FRONTEND", "READ", "WRITE", "OPS/S", "MEAN", "BACKLOG", "WAITS MOST FOR")
		}
		fmt.Fprintf(&text, format, nameWidth, printable(row.Name), speed(row.ReadBytes), speed(row.WrittenBytes),
			operationRate(row.Operations), latency(row.MeanSeconds), heldBack(row.InProgress), cmp.Or(row.WaitsMostFor, "-"))
	}
	return text.String()
}

func enclosuresText(rows []activity.Wait) string {
	const format = "%-*s %9s %9s\n"
	var text strings.Builder
	for i, row := range rows {
		if i == 0 {
			fmt.Fprintf(&text, "\n"+format, nameWidth, "ENCLOSURE", "LATE BY", "BACKLOG")
		}
		fmt.Fprintf(&text, format, nameWidth, row.Name, latency(row.MeanSeconds), heldBack(row.Waiting))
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
	if requests < leastShown {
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
