package failover

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

type closer chan struct{}

func (c closer) Close() error {
	close(c)
	return nil
}

func TestABalancerHeedsHealthChecks(t *testing.T) {
	saying := func(status int) *httptest.Server {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(s.Close)
		return s
	}
	aside, well, dying := saying(http.StatusNotFound), saying(http.StatusOK), saying(http.StatusOK)
	b := NewBalancer(t.Context(), map[string][]string{aside.URL: {"aside"}, well.URL: {"well"}, dying.URL: {"dying"}})
	addresses, chosen := []string{"aside", "well", "dying"}, map[int]bool{}
	for range 100 {
		chosen[b.Choose(addresses, true)] = true
	}
	if chosen[0] || len(chosen) != 2 {
		t.Errorf("it chose %v", chosen)
	}

	kept, reset := make(closer), make(closer)
	b.Track("aside", kept)
	b.Track("dying", reset)
	dying.Close()
	<-reset
	select {
	case <-kept:
		t.Error("it reset a connection of a front-end that only wants no new ones")
	default:
	}
}
