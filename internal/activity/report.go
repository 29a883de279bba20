package activity

import (
	"cmp"
	"context"
	"slices"
	"time"

	"shoal/internal/cluster"
)

// staleAfter is the age at which a summary no longer speaks for its front-end.
const staleAfter = 3 * Interval

// A Report says who has been loading the cluster. Programs rely on its JSON.
type Report struct {
	Time          time.Time `json:"time"`
	WindowSeconds float64   `json:"window_seconds"`
	// Frontends is how many are counted. Missing names those that have no recent summary.
	Frontends int      `json:"frontends"`
	Missing   []string `json:"missing"`

	Total Load `json:"total"`
	// Each list has the busiest first. If it is not complete, it ends with a row named Others.
	Clients  []Row `json:"clients"`
	Users    []Row `json:"users"`
	Keys     []Row `json:"keys"`
	Projects []Row `json:"projects"`

	// These have the longest backlog first, and no row for the others.
	Waits      []Wait        `json:"waits"`
	Enclosures []Wait        `json:"enclosures"`
	ByFrontend []FrontendRow `json:"by_frontend"`
	// HoldingUp names the enclosures and front-ends whose backlogs are far longer than their fellows'.
	HoldingUp []string `json:"holding_up"`
}

// Others names the row that stands for all those that are not listed.
const Others = "(others)"

// A Row is the load of one client, user, key or project.
type Row struct {
	Name  string `json:"name"`            // an address, a uid, the ID of a key, or a path
	Label string `json:"label,omitempty"` // the name of a key
	Load
}

// A Load is the mean over a report's window. Its first three fields are per second.
type Load struct {
	Operations     float64 `json:"operations"`
	ReadBytes      float64 `json:"read_bytes"`
	WrittenBytes   float64 `json:"written_bytes"`
	MeanSeconds    float64 `json:"mean_seconds"`
	SlowestSeconds float64 `json:"slowest_seconds"`
	// Held is how many requests were being held back, for other jobs' turns or their project's limit.
	Held float64 `json:"held"`
}

func (c counts) over(span time.Duration) Load {
	l := Load{
		Operations:     float64(c.operations) / span.Seconds(),
		ReadBytes:      float64(c.read) / span.Seconds(),
		WrittenBytes:   float64(c.written) / span.Seconds(),
		SlowestSeconds: c.slowest.Seconds(),
		Held:           c.held.Seconds() / span.Seconds(),
	}
	if c.operations > 0 {
		l.MeanSeconds = c.took.Seconds() / float64(c.operations)
	}
	return l
}

func (l *Load) add(other Load) {
	if operations := l.Operations + other.Operations; operations > 0 {
		l.MeanSeconds = (l.MeanSeconds*l.Operations + other.MeanSeconds*other.Operations) / operations
		l.Operations = operations
	}
	l.Held += other.Held
	l.ReadBytes += other.ReadBytes
	l.WrittenBytes += other.WrittenBytes
	l.SlowestSeconds = max(l.SlowestSeconds, other.SlowestSeconds)
}

func (l Load) weight() float64 { return l.Operations*operationCost + l.ReadBytes + l.WrittenBytes }

// Collect adds up the latest summaries of all front-ends, and lists at most limit rows
// of each kind. It needs only the map, so it works while the metadata is in trouble.
func Collect(ctx context.Context, s *cluster.Session, limit int) (Report, error) {
	summaries, missing, err := readSummaries(ctx, s)
	if err != nil {
		return Report{}, err
	}
	r := Report{Time: s.Now(), WindowSeconds: Window.Seconds(), Missing: missing}
	for _, found := range summaries {
		r.Total.add(found.total.over(found.span))
	}
	r.Frontends = len(summaries)
	r.Clients = busiest(summaries, byClient, limit)
	r.Users = busiest(summaries, byUser, limit)
	r.Keys = busiest(summaries, byKey, limit)
	r.Projects = busiest(summaries, byProject, limit)

	enclosures, frontends := waits(summaries, byEnclosure), frontendRows(summaries)
	r.Waits = waits(summaries, byPlace)
	r.Enclosures = enclosures[:min(limit, len(enclosures))]
	r.ByFrontend = frontends[:min(limit, len(frontends))]
	r.HoldingUp = append(append([]string{}, slowEnclosures(s.Map(), enclosures)...), slowFrontends(frontends)...)
	return r, nil
}

// readSummaries returns the recent summaries, and the names of the front-ends that have none.
func readSummaries(ctx context.Context, s *cluster.Session) (summaries []*summary, missing []string, _ error) {
	bulletins, err := s.ReadBulletins(ctx)
	missing = []string{}
	for _, b := range bulletins {
		found, err := decodeSummary(b.Content)
		if err != nil || s.Now().Sub(found.end) > staleAfter {
			missing = append(missing, b.Frontend)
			continue
		}
		found.author, found.frontend = b.Session, b.Frontend
		summaries = append(summaries, found)
	}
	return summaries, missing, err
}

func busiest(summaries []*summary, d dimension, limit int) []Row {
	loads := make(map[subject]Load)
	var others Load
	for _, s := range summaries {
		others.add(s.tables[d].others.over(s.span))
		for key, row := range s.tables[d].rows {
			load := loads[key]
			load.add(row.over(s.span))
			loads[key] = load
		}
	}
	rows := make([]Row, 0, len(loads))
	for key, load := range loads {
		rows = append(rows, Row{key.name, key.label, load})
	}
	slices.SortFunc(rows, func(x, y Row) int { return cmp.Or(cmp.Compare(y.weight(), x.weight()), cmp.Compare(x.Name, y.Name)) })

	listed := min(limit, len(rows))
	for _, row := range rows[listed:] {
		others.add(row.Load)
	}
	rows = rows[:listed]
	if others.weight() > 0 {
		rows = append(rows, Row{Name: Others, Load: others})
	}
	return rows
}
