package s3client

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shoal/internal/failover"
)

func newClient(t *testing.T, config Config, handlers ...http.HandlerFunc) *Client {
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		config.Endpoints = append(config.Endpoints, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func TestSignaturesMatchTheSDK(t *testing.T) {
	config := Config{AccessKey: "id", SecretKey: "secret", Region: "r", SignPayload: true}
	c := newClient(t, config, func(_ http.ResponseWriter, r *http.Request) {
		got := r.Header.Get("Authorization")
		r = r.Clone(r.Context())
		r.ContentLength = 0 // the SDK would sign it
		r.Header.Del("Content-Length")
		when, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).SignHTTP(r.Context(),
			aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "r", when)
		if want := r.Header.Get("Authorization"); got != want {
			t.Errorf("%s:\n got %s\nwant %s", r.RequestURI, got, want)
		}
	})
	for _, req := range []Request{
		{Method: "GET"},
		{Method: "PUT", Bucket: "b", Key: "a b/ü+%?.~", Body: []byte("x"), Header: []Field{{"x-amz-meta-a", "1"}, IfNoneMatch("*")}},
		{Method: "GET", Bucket: "b", Query: []Field{{"prefix", "a/ b"}, {"list-type", "2"}, {Name: "uploads"}}},
	} {
		if _, err := c.Do(t.Context(), req); err != nil {
			t.Error(err)
		}
	}
}

type sink struct{ bytes.Buffer }

func (s *sink) WriteAt(p []byte, offset int64) (int, error) {
	s.Truncate(int(offset))
	return s.Write(p)
}

func TestFailoverRepeatsStreams(t *testing.T) {
	data := make([]byte, 3*pieceSize+5)
	rand.Read(data)
	var retries atomic.Int32
	policy := failover.Policy{Timeout: time.Second, Patience: time.Minute, OnRetry: func(error) { retries.Add(1) }}
	dies := func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Write(make([]byte, 10_000))
		panic(http.ErrAbortHandler)
	}
	freezes := func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}
	refuses := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	echoes := func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Write(body)
	}
	c := newClient(t, Config{Policy: policy}, dies, freezes, refuses, echoes)
	for range 2 {
		var got sink
		resp, err := c.Do(t.Context(), Request{Method: "PUT", Stream: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data))), Sink: &got})
		if err != nil || resp.Size != int64(len(data)) || !bytes.Equal(got.Bytes(), data) || retries.Load() != 3 {
			t.Fatalf("%d bytes after %d retries: %v", resp.Size, retries.Load(), err)
		}
	}
}

func TestZeroPolicyNeverRepeats(t *testing.T) {
	var requests atomic.Int32
	c := newClient(t, Config{}, func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.Header().Set("Content-Length", "10")
		io.WriteString(w, "short")
	})
	if _, err := c.Get(t.Context(), "b", "k"); !errors.Is(err, ErrBroken) || requests.Load() != 1 {
		t.Errorf("got %v after %d requests", err, requests.Load())
	}
}

func TestRefusalsKeepTheirCodes(t *testing.T) {
	c := newClient(t, Config{}, func(w http.ResponseWriter, r *http.Request) {
		refusal := "<Error><Code>No</Code></Error>"
		switch {
		case r.URL.Query().Has("delete"):
			refusal = "<DeleteResult>" + refusal + "</DeleteResult>"
		case r.URL.Query().Has("uploadId"):
			refusal = strings.Repeat(" ", 5000) + refusal
		default:
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		io.WriteString(w, refusal)
	})
	_, put := c.Put(t.Context(), "b", "k", []byte("x"), IfMatch(`"e"`))
	_, complete := c.CompleteUpload(t.Context(), Upload{"b", "k", "u"}, nil)
	for _, err := range []error{put, complete, c.DeleteBatch(t.Context(), "b", []string{"k"})} {
		if CodeOf(err) != "No" {
			t.Errorf("got %v", err)
		}
	}
	if _, err := c.Head(t.Context(), "b", "k"); StatusOf(err) != http.StatusPreconditionFailed {
		t.Errorf("got %v", err)
	}
}

func TestABatchSendsAgainOnlyTheKeysThatWereDeferred(t *testing.T) {
	bodies := make(chan string, 3)
	deferOnce := func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
		refusal := ""
		if strings.Contains(string(body), "quiet") {
			refusal = "<Error><Key>busy</Key><Code>SlowDown</Code></Error>"
		}
		io.WriteString(w, "<DeleteResult>"+refusal+"</DeleteResult>")
	}
	keys := []string{"quiet", "busy"}
	patient := newClient(t, Config{Policy: failover.Policy{Patience: time.Hour}}, deferOnce)
	if err := patient.DeleteBatch(t.Context(), "b", keys); err != nil {
		t.Fatal(err)
	}
	<-bodies
	if again := <-bodies; !strings.Contains(again, "busy") {
		t.Errorf("it sent %s", again)
	}
	if err := newClient(t, Config{}, deferOnce).DeleteBatch(t.Context(), "b", keys); StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("a client that repeats nothing got %v", err)
	}
}
