package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// A stalledScraper takes none of its answer until the test ends.
type stalledScraper struct {
	http.ResponseWriter
	t *testing.T
}

func (s stalledScraper) Write([]byte) (int, error) {
	<-s.t.Context().Done()
	return 0, s.t.Context().Err()
}

func TestScrapersWhoDoNotReadKeepNobodyOut(t *testing.T) {
	console := NewConsole(Options{})
	answering := make(chan struct{})
	for range 20 {
		w := &announcer{ResponseWriter: stalledScraper{httptest.NewRecorder(), t}, answering: answering}
		go console.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
		<-answering
	}
	w := httptest.NewRecorder()
	console.ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	if !strings.Contains(w.Body.String(), "shoal_frontend_serving 0") {
		t.Errorf("got %d: %.200s", w.Code, w.Body)
	}
}

// An announcer tells when its answer begins.
type announcer struct {
	http.ResponseWriter
	answering chan struct{}
	hasTold   bool
}

func (a *announcer) Write(p []byte) (int, error) {
	if !a.hasTold {
		a.hasTold = true
		a.answering <- struct{}{}
	}
	return a.ResponseWriter.Write(p)
}

func TestScrapesShareAPageButNeverAnOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages := 0
		handler := MetricsHandler(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
			pages++
			return nil, nil
		}))
		var scrapes sync.WaitGroup
		for range 1000 {
			scrapes.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil)) })
		}
		scrapes.Wait()
		shared := pages
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil))
		if shared > 2 || pages != shared+1 {
			t.Errorf("1,000 scrapes at once made %d pages, and one more made %d", shared, pages-shared)
		}
	})
}
