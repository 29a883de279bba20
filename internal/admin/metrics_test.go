package admin

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestOnlyOperatorsSeeTheMetricsOfProjects(t *testing.T) {
	console := NewConsole(Options{Token: "pw"})
	project := ProjectReport{}
	project.Path = "/merger"
	console.latest.Store(&datedStatus{Status{Projects: []ProjectReport{project}}, time.Now().Add(time.Hour)})
	for password, isShown := range map[string]bool{"pw": true, "wrong": false, "": false} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "/metrics", nil)
		r.SetBasicAuth("prometheus", password)
		console.ServeHTTP(w, r)
		page := w.Body.String()
		if strings.Contains(page, "/merger") != isShown || !strings.Contains(page, "shoal_status_healthy") {
			t.Errorf("with the password %q:\n%s", password, page)
		}
	}
}
