package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestWhoIsLetIn(t *testing.T) {
	const local, remote = "127.0.0.1:5000", "192.0.2.7:5000"
	for _, c := range []struct {
		token, from, url, authorization string
		want                            int
	}{
		{"", local, "http://127.0.0.1:9002/", "", http.StatusOK},
		{"", local, "http://localhost/debug/pprof/", "", http.StatusOK},
		{"", local, "http://rebound.example:9002/", "", http.StatusForbidden},
		{"", remote, "http://127.0.0.1:9002/", "", http.StatusForbidden},
		{"pw", local, "http://127.0.0.1/", "", http.StatusUnauthorized},
		{"pw", remote, "http://fe/api/status", "", http.StatusUnauthorized},
		{"pw", remote, "http://fe/api/top", "", http.StatusUnauthorized},
		{"pw", remote, "http://fe/debug/pprof/heap", "Bearer p", http.StatusUnauthorized},
		{"pw", remote, "http://fe/debug/pprof/heap", "Bearer pw", http.StatusOK},
		{"pw", remote, "http://fe/api/history", "Basic bWU6cHc=", http.StatusOK},
		{"pw", remote, "http://fe/metrics", "", http.StatusOK},
		{"pw", remote, "http://fe/healthz", "", http.StatusServiceUnavailable},
	} {
		r, w := httptest.NewRequest("GET", c.url, nil), httptest.NewRecorder()
		r.RemoteAddr = c.from
		r.Header.Set("Authorization", c.authorization)
		if NewConsole(Options{Token: c.token}).ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%+v: got %d", c, w.Code)
		}
	}
}
