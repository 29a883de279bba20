package usage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func TestAWindowHasTheGainsOfTheWhole(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		var series Series
		var last Point
		for range dice.IntN(10) {
			last = Point{last.At + 0.01 + dice.Float64(), last.Value + dice.Float64()}
			series = append(series, last)
		}
		whole, from, length := History{Busy: series}, 8*dice.Float64()-1, 4*dice.Float64()
		if got, want := whole.window(from, from+length).Gain(Busy, 0, length), whole.Gain(Busy, from, from+length); math.Abs(got-want) > 1e-9 {
			t.Fatalf("%v gains %v in %v s from %v, but its window %v", series, want, length, from, got)
		}
	}
	if got := (History{Busy: {{1, 10}, {3, 30}, {4, 30}}}).Gain(Busy, 2, 9); got != 10 {
		t.Errorf("gained %v, want 10", got)
	}
}

func TestWaitsAreTimedOrElseSampled(t *testing.T) {
	const sampled = "# TYPE shoal_frontend_waiting_requests gauge\nshoal_frontend_waiting_requests{place=\"page\"} 3\n"
	const timed = `# TYPE shoal_request_wait_seconds_total counter
shoal_request_wait_seconds_total{place="page"} 5
# TYPE shoal_enclosure_wait_seconds_total counter
shoal_enclosure_wait_seconds_total{enclosure="enc2"} 7
# TYPE shoal_cluster_epoch gauge
shoal_cluster_epoch 9
`
	for page, want := range map[string]map[string]float64{
		sampled:         {WaitPrefix + "page": 6},
		sampled + timed: {WaitPrefix + "page": 5, EnclosureWaitPrefix + "enc2": 7, Epoch: 9},
	} {
		admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) }))
		defer admin.Close()
		families, err := Scrape(t.Context(), admin.URL)
		got := countersIn(families)
		maps.Copy(got, sampledWaits(families, 2*time.Second))
		if err != nil || !maps.Equal(got, want) {
			t.Errorf("got %v and %v, want %v", got, err, want)
		}
	}
}

func TestProcessesAreFollowed(t *testing.T) {
	child := exec.Command("sleep", "1000")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer child.Process.Kill()
	start := time.Now()
	r, err := Record(Node{PIDs: []int{os.Getpid()}}, Node{PIDs: []int{child.Process.Pid}}, Node{IsRemote: true})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	gain := func(node int, name string) float64 {
		return r.History(node, start, time.Now()).Gain(name, 0, time.Since(start).Seconds())
	}
	spinUntil := func(node int, name string) {
		for gain(node, name) == 0 {
			if time.Since(start) > time.Minute {
				t.Fatalf("%q of node %d never rose", name, node)
			}
		}
	}
	spinUntil(0, User)
	spinUntil(0, Busy)
	child.Process.Signal(syscall.SIGSTOP)
	spinUntil(1, Stopped)
	child.Process.Kill()
	spinUntil(1, Ended)
	if got := [...]float64{gain(0, Stopped), gain(0, Ended), gain(1, Ended), gain(2, Busy)}; got != [...]float64{0, 0, 1, 0} {
		t.Errorf("got %v", got)
	}
}
