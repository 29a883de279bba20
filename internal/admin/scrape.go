package admin

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
)

// Anybody may scrape. Together these bound the work that scrapes can cause, and the
// number of pages that scrapers who do not read can keep in memory.
const (
	pageGap       = 50 * time.Millisecond
	maxScrapeTime = 10 * time.Second
)

// MetricsHandler serves /metrics for any role.
//
// Scrapes that wait together share one page, and hold nothing else while they are answered.
// A limit on scrapes in flight would let that many strangers keep out all others.
func MetricsHandler(from prometheus.Gatherer) http.Handler {
	return &metricsPage{from: from, turn: make(chan struct{}, 1)}
}

type metricsPage struct {
	from prometheus.Gatherer
	turn chan struct{} // guards the rest

	text         []byte // is replaced, and never changed
	err          error
	began, ended time.Time // its making
}

func (p *metricsPage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(maxScrapeTime))
	// net/http would wait for the body before it answered, and keep the page meanwhile.
	if r.ContentLength != 0 {
		http.Error(w, "a scrape has no body", http.StatusBadRequest)
		return
	}
	text, err := p.current(r.Context())
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	w.Write(text)
}

// current returns a page whose making began after the call did.
func (p *metricsPage) current(ctx context.Context) ([]byte, error) {
	asked := time.Now()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if !p.began.After(asked) {
		time.Sleep(time.Until(p.ended.Add(pageGap)))
		p.began = time.Now()
		p.text, p.err = render(p.from)
		p.ended = time.Now()
	}
	return p.text, p.err
}

func render(from prometheus.Gatherer) ([]byte, error) {
	families, err := from.Gather()
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	for _, family := range families {
		if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}
