package main

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func scrape(t *testing.T, adminURL string) []byte {
	t.Helper()
	response, err := http.Get(adminURL + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return page
}

func TestMetricsOfEnclosureAndServer(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	newLAN(t).run("export", "add", "/", "--network", "10.0.0.1")
	for port, wanted := range map[string][]string{
		enclosureAdminPort(0): {
			`shoal_enclosure_drive_up{drive="1"}`, `shoal_enclosure_ops_total{drive="0",space="fast",verb="read"}`,
			`shoal_enclosure_written_bytes_total{drive="0",space="fast"}`, `shoal_enclosure_sync_seconds_count{of="log"}`,
		},
		serverAdminPort(0, 0): {`shoal_server_relayed_bytes_total{of="requests"}`, `shoal_server_relayed_bytes_total{of="replies"}`},
	} {
		page := scrape(t, "http://127.0.0.1"+port)
		for _, series := range wanted {
			if !regexp.MustCompile(regexp.QuoteMeta(series) + " [1-9]").Match(page) {
				t.Errorf("%s is missing or zero in:\n%s", series, page)
			}
		}
		if strings.Contains(string(page), "shoal_cluster_") {
			t.Errorf("port %s shows a front-end's metrics, whose zeros would raise alerts", port)
		}
	}
}
