package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"shoal/internal/delay"
	"shoal/internal/stripe"
)

// Delays describe the front-ends that have slow requests.
type Delays struct {
	Frontends      []string `json:"frontends"`
	Requests       int      `json:"requests"`
	LongestSeconds int      `json:"longest_seconds"`
	// Waiting counts all that waits on those front-ends, by the name of the delay.Place.
	Waiting map[string]int `json:"waiting"`
}

const (
	// A front-end goes on reporting slow requests for delayMemory samples after the
	// last has ended. Otherwise a status could fall between one and the next.
	delayMemory = 5
	// A message names the places that have at least one in minorWait of the waiters.
	minorWait = 10
)

var (
	slowRequests = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "shoal_frontend_slow_requests",
		Help: fmt.Sprintf("Requests in flight that have been kept waiting for %d s or more.", delay.SlowSeconds),
	})
	waitingRequests = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "shoal_frontend_waiting_requests",
		Help: "Requests, and steps of upkeep, that were waiting at the last sample.",
	}, []string{"place"})
)

// A delayWatch decides what a front-end's heartbeats say about slow requests.
type delayWatch struct {
	lastSlow     delay.Report
	samplesSince int
}

// sample must be called once a second. It returns the zero Report if nothing has been slow.
func (w *delayWatch) sample(data *stripe.Store) delay.Report {
	now := delay.Sample(data.AwaitingSegments())

	slowRequests.Set(float64(now.Slow))
	for place := range delay.Places {
		waitingRequests.WithLabelValues(place.String()).Set(float64(now.Waiting[place]))
	}

	w.samplesSince++
	switch {
	case now.Slow > 0:
		*w = delayWatch{lastSlow: now}
	case w.samplesSince > delayMemory:
		*w = delayWatch{}
	}
	return w.lastSlow
}

// judgeDelays holds slow requests against the cluster, even if nothing is broken.
func (a *assessment) judgeDelays() {
	d := Delays{Waiting: make(map[string]int)}
	var waiting [delay.Places]int
	for _, p := range a.Peers {
		report := readNote(p.Note).delays
		if p.Silent >= silentAfter || report.Slow == 0 {
			continue
		}
		d.Frontends = append(d.Frontends, p.Name)
		d.Requests += report.Slow
		d.LongestSeconds = max(d.LongestSeconds, report.LongestSeconds)
		for place := range delay.Places {
			waiting[place] += report.Waiting[place]
			d.Waiting[place.String()] = waiting[place]
		}
	}
	if d.Requests == 0 {
		return
	}
	slices.SortFunc(d.Frontends, compareNames)
	a.Delays = &d
	a.report(RequestsSlow, Degraded, "%d requests have taken %d s or more (up to %d s) on %s; %s",
		d.Requests, delay.SlowSeconds, d.LongestSeconds, some(d.Frontends), describeWaits(waiting))
}

// describeWaits names the places where most wait, the fullest first.
func describeWaits(waiting [delay.Places]int) string {
	var places []delay.Place
	var total int
	for place := range delay.Places {
		places = append(places, place)
		total += waiting[place]
	}
	if total == 0 {
		return "none waits for the cluster, so those front-ends may be short of CPU"
	}
	slices.SortStableFunc(places, func(x, y delay.Place) int { return cmp.Compare(waiting[y], waiting[x]) })
	var phrases []string
	for _, place := range places {
		if waiting[place]*minorWait >= total {
			phrases = append(phrases, fmt.Sprintf("%d for %s", waiting[place], place.Phrase()))
		}
	}
	return "waiting there: " + strings.Join(phrases, ", ")
}
