package s3_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"shoal/internal/access"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/s3"
	"shoal/test/stack"
)

// playInVirtualTime gives script a rig that has no sockets, so that no stall of this machine can show.
func playInVirtualTime(t *testing.T, script func(*rig)) {
	t.Parallel()
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		start := func() *frontend {
			layers := w.Start()
			f := &frontend{session: layers.Session, fs: layers.FS, keys: access.Open(layers.DB, []byte("the cluster's key"))}
			handler := s3.NewHandler(s3.Options{FS: f.fs, Keys: f.keys, Budget: flow.NewBudget(budget), Logger: slog.New(slog.DiscardHandler)})
			f.server = &httptest.Server{URL: "http://127.0.0.1"}
			f.client = &http.Client{Transport: directTransport{handler}}
			return f
		}
		r := &rig{T: w.T, cluster: w.Cluster, a: start(), b: start()}
		r.root = r.newKey(0, map[string]access.Rights{access.AllBuckets: access.ReadWrite})
		r.want("200", r.do(r.a, "PUT", "/"+bucket, ""))
		script(r)
	})
}

// A directTransport hands each request to a handler.
type directTransport struct{ http.Handler }

func (d directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	received := request.Clone(request.Context())
	received.RequestURI = request.URL.RequestURI()
	if request.ContentLength > 0 {
		received.Header.Set("Content-Length", fmt.Sprint(request.ContentLength))
	}
	answer := httptest.NewRecorder()
	d.ServeHTTP(answer, received)
	return answer.Result(), nil
}

// An object that arrives once DeleteBucket has begun to remove links must not have it refused halfway.
func TestADeleteBucketThatAnObjectInterruptsDeletesNothing(t *testing.T) {
	playInVirtualTime(t, func(r *rig) {
		const links = 500
		for i := range links {
			r.symlink(fmt.Sprint("link", i), "/mnt/corpus")
		}
		dir := r.lookup(bucket).Ino
		namesLeft := func() int {
			page, _ := r.b.fs.ReadDir(r.Context(), fs.Caller{}, dir, 0, 2*links)
			return len(page.Entries)
		}
		if namesLeft() != links {
			r.Fatalf("one page has %d names", namesLeft())
		}

		answer := make(chan reply, 1)
		go func() { answer <- r.do(r.a, "DELETE", "/bucket", "") }()
		for namesLeft() == links && len(answer) == 0 {
		}
		r.want("NoSuchBucket", r.do(r.b, "PUT", "/bucket/k", "content"))
		r.want("204", <-answer)
	})
}

func TestAnOwnersCreateBucketSucceedsWhileItsBucketIsDeleted(t *testing.T) {
	r := newRig(t)
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for range 100 {
				// A request that is held up on a busy machine may be told to come again.
				if got := r.do(r.a, "PUT", "/mine", ""); got.outcome != "SlowDown" {
					r.want("200", got)
				}
				r.do(r.b, "DELETE", "/mine", "")
			}
		})
	}
	clients.Wait()
}
