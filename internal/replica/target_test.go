package replica_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"shoal/internal/replica"
)

func targetWith(url string, variables map[string]string) (replica.Target, error) {
	return replica.TargetFrom(url, func(name string) string { return variables[name] })
}

// None of these targets is opened, so nothing is sent even if the check is wrong.
func TestATargetHasNoDefaultsAndRepeatsNoSecret(t *testing.T) {
	const endpoint, url = "http://127.0.0.1:1", "s3://vault/p"
	for _, c := range []struct{ url, endpoint, accessKey, secretKey, want string }{
		{url, "", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, "127.0.0.1:1", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, "http://", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, "http://id:hush@127.0.0.1:1", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, endpoint + "?token=hush", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, endpoint + "/hush", "id", "hush", "set AWS_ENDPOINT_URL"},
		{url, endpoint, "", "", "set AWS_ACCESS_KEY_ID"},
		{url, endpoint, "", "hush", "set AWS_ACCESS_KEY_ID"},
		{"s3://id:hush@vault/p", endpoint, "id", "hush", "s3://BUCKET/PREFIX"},
		{"s3://vault/../p", endpoint, "id", "hush", "s3://BUCKET/PREFIX"},
		{"vault/p", endpoint, "id", "hush", "s3://BUCKET/PREFIX"},
	} {
		_, err := targetWith(c.url, map[string]string{
			"AWS_ENDPOINT_URL": c.endpoint, "AWS_ACCESS_KEY_ID": c.accessKey, "AWS_SECRET_ACCESS_KEY": c.secretKey,
			"AWS_REGION": "us-west-2", "AWS_PROFILE": "default",
		})
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%+v gets %v", c, err)
		}
	}
}

func TestAStoreUsesOnlyItsEndpointAndItsKey(t *testing.T) {
	elsewhere := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("another server has got %s %s", r.Method, r.URL)
	}))
	defer elsewhere.Close()
	profile := filepath.Join(t.TempDir(), "credentials")
	if err := os.WriteFile(profile, []byte("[default]\naws_access_key_id=ambient\naws_secret_access_key=ambient\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": profile, "AWS_ACCESS_KEY_ID": "ambient", "AWS_SECRET_ACCESS_KEY": "ambient", "AWS_ENDPOINT_URL": elsewhere.URL,
		"AWS_EC2_METADATA_SERVICE_ENDPOINT": elsewhere.URL, "AWS_CONTAINER_CREDENTIALS_FULL_URI": elsewhere.URL,
	} {
		t.Setenv(name, value)
	}
	for _, status := range []int{http.StatusMovedPermanently, http.StatusTemporaryRedirect, http.StatusForbidden} {
		var requests atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requests.Add(1); !strings.Contains(r.Header.Get("Authorization"), "Credential=given-id/") {
				t.Errorf("a request is signed as %q", r.Header.Get("Authorization"))
			}
			w.Header().Set("Location", elsewhere.URL+r.URL.Path)
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>Refused</Code><Message>given-id\ngiven-secret %s</Message></Error>", r.Header.Get("X-Amz-Security-Token"))
		}))
		defer server.Close()
		target, err := targetWith("s3://vault/p", map[string]string{
			"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "us-west-2",
			"AWS_ACCESS_KEY_ID": "given-id", "AWS_SECRET_ACCESS_KEY": "given-secret", "AWS_SESSION_TOKEN": "given-token",
		})
		if err != nil {
			t.Fatal(err)
		}
		store, err := target.Open()
		if err != nil {
			t.Fatal(err)
		}
		ctx := t.Context()
		_, unread := store.Get(ctx, "key", 0, 0)
		failures := []error{unread, store.Put(ctx, "key", []byte("x")), store.Delete(ctx, "key"), store.List(ctx, "", func(string) error { return nil })}
		for _, err := range failures {
			if err == nil || !strings.Contains(err.Error(), "Refused") || strings.Contains(err.Error(), "given") || strings.Contains(err.Error(), "\n") {
				t.Errorf("a %d ends with %v", status, err)
			}
		}
		if shown := fmt.Sprintf("%v %+v", target, target); requests.Load() < int64(len(failures)) || strings.Contains(shown, "given") {
			t.Errorf("%s has made %d requests", shown, requests.Load())
		}
	}
}
