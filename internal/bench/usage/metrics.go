package usage

import (
	"context"
	"fmt"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	scrapeTimeout = 2 * time.Second

	epochMetric         = "shoal_cluster_epoch"
	waitMetric          = "shoal_request_wait_seconds_total"
	enclosureWaitMetric = "shoal_enclosure_wait_seconds_total"
	waitingMetric       = "shoal_frontend_waiting_requests"
)

// Families are a front-end's metrics, by name.
type Families map[string]*dto.MetricFamily

// direct goes through no proxy, and asks for no compression, which would cost the front-end more than the page.
var direct = &http.Client{Transport: &http.Transport{DisableCompression: true}, Timeout: scrapeTimeout}

// Scrape reads the metrics at a front-end's admin address.
func Scrape(ctx context.Context, admin string) (Families, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, admin+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s/metrics: %s", admin, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

func countersIn(families Families) map[string]float64 {
	counters := make(map[string]float64)
	for _, metric := range families[epochMetric].GetMetric() {
		counters[Epoch] = metric.GetGauge().GetValue()
	}
	for _, metric := range families[waitMetric].GetMetric() {
		counters[WaitPrefix+label(metric, "place")] += metric.GetCounter().GetValue()
	}
	for _, metric := range families[enclosureWaitMetric].GetMetric() {
		counters[EnclosureWaitPrefix+label(metric, "enclosure")] += metric.GetCounter().GetValue()
	}
	return counters
}

// sampledWaits estimates the waits of a front-end that does not time them, from how many requests wait now.
func sampledWaits(families Families, elapsed time.Duration) map[string]float64 {
	if families[waitMetric] != nil {
		return nil
	}
	gains := make(map[string]float64)
	for _, metric := range families[waitingMetric].GetMetric() {
		gains[WaitPrefix+label(metric, "place")] = metric.GetGauge().GetValue() * elapsed.Seconds()
	}
	return gains
}

func label(metric *dto.Metric, name string) string {
	for _, pair := range metric.GetLabel() {
		if pair.GetName() == name {
			return pair.GetValue()
		}
	}
	return ""
}
