package admin

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
)

func health(c *Console) int {
	w := httptest.NewRecorder()
	c.ServeHTTP(w, httptest.NewRequest("GET", "/healthz", nil))
	return w.Code
}

func TestADrainingFrontendAsksTheBalancerToCutNobody(t *testing.T) {
	console := NewConsole(Options{})
	console.OutOfService(ErrDraining)
	if code := health(console); code != http.StatusNotFound {
		t.Errorf("/healthz says %d", code)
	}
}

func TestASlowFrontendAsksForNoNewClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session, _ := clustertest.New(t, clustertest.Options{}).Join(t)
		for isSlow, want := range map[bool]int{false: http.StatusOK, true: http.StatusNotFound} {
			console := NewConsole(Options{WantsNoClients: func() bool { return isSlow }})
			console.service.Store(&service{Layers: Layers{Session: session}})
			if code := health(console); code != want {
				t.Errorf("/healthz says %d, want %d", code, want)
			}
		}
	})
}

// slowFabric holds every operation for ten seconds while isSlow is set. Its enclosures still answer probes.
type slowFabric struct {
	fabric.Fabric
	isSlow atomic.Bool
}

type slowLink struct {
	fabric.Link
	isSlow *atomic.Bool
}

func (f *slowFabric) Dial(servers []string) fabric.Link {
	return slowLink{f.Fabric.Dial(servers), &f.isSlow}
}

func (l slowLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	if l.isSlow.Load() {
		time.AfterFunc(10*time.Second, func() { l.Link.Start(op, done) })
		return
	}
	l.Link.Start(op, done)
}

func TestSlowDrivesDoNotCloseTheBalancerButACutDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := clustertest.New(t, clustertest.Options{})
		host := c.NewHost()
		drives := &slowFabric{Fabric: host}
		session, err := cluster.Join(t.Context(), drives, cluster.Options{Seeds: c.Seeds(), Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		defer session.Close()
		console := NewConsole(Options{})
		console.service.Store(&service{Layers: Layers{Session: session}})

		drives.isSlow.Store(true)
		for second := range 20 {
			time.Sleep(time.Second)
			if code := health(console); code != http.StatusOK {
				t.Errorf("after %d s of slow drives, /healthz says %d", second+1, code)
			}
		}
		drives.isSlow.Store(false)
		host.Cut()
		time.Sleep(3 * time.Second)
		if code := health(console); code != http.StatusServiceUnavailable {
			t.Errorf("after a cut, /healthz says %d", code)
		}
		time.Sleep(10 * time.Second) // for the operations that are still held
	})
}
