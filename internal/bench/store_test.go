package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"shoal/internal/clusterfile"
	"shoal/internal/failover"
	"shoal/internal/nfsclient"
)

// A cachingServer answers WRITE and COMMIT, and restarts after a number of them.
type cachingServer struct {
	nfsclient.Transport
	stability       nfsclient.Stability
	restartAfter    int
	writes, commits int
}

func (s *cachingServer) RoundTrip(_ context.Context, call *nfsclient.Call) error {
	words := []uint32{0, 0, 0} // OK, and no attributes before or after
	if call.Payload != nil {
		s.writes++
		words = append(words, uint32(call.Payload.Size()), uint32(s.stability))
	} else {
		s.commits++
	}
	var life uint32
	if s.writes+s.commits > s.restartAfter {
		life++
	}
	call.Reply, _ = binary.Append(nil, binary.BigEndian, append(words, 0, life))
	return nil
}

func TestNFSWritesEndDurable(t *testing.T) {
	for name, c := range map[string]struct {
		server          cachingServer
		writes, commits int
	}{
		"stable at once":         {cachingServer{stability: nfsclient.FileSync, restartAfter: 1}, 3, 0},
		"committed":              {cachingServer{}, 3, 1},
		"restart among writes":   {cachingServer{restartAfter: 1}, 6, 2},
		"restart before commit ": {cachingServer{restartAfter: 3}, 6, 2},
	} {
		s := &nfsStore{Client: nfsclient.Client{Transport: &c.server}, mount: &mount{writeSize: 10}, depth: 1, traffic: new(traffic)}
		err := s.write(t.Context(), nil, newGenerator("run").file("a", 25), span{0, 25})
		if err != nil || c.server.writes != c.writes || c.server.commits != c.commits {
			t.Errorf("%s: %d writes, %d commits, %v", name, c.server.writes, c.server.commits, err)
		}
	}
}

func s3StoreFor(t *testing.T, handler http.HandlerFunc) store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	o := Options{Cluster: new(clusterfile.Cluster), Depth: 2, PartSize: 1000}
	dial, err := o.s3Dialer([]string{server.URL}, failover.Policy{}, new(traffic))
	if err != nil {
		t.Fatal(err)
	}
	s := dial([]int{0})
	t.Cleanup(func() { s.Close() })
	return s
}

func TestS3ReadsAreChecked(t *testing.T) {
	for _, size := range []int64{500, 2500} { // whole, and in ranges
		f := newGenerator("run").file("b/k", size)
		good := generate(f, 0, size)
		for name, served := range map[string][]byte{
			"right":   good,
			"short":   good[:size-1],
			"long":    generate(f, 0, size+1),
			"damaged": append(slices.Clone(good[:size-1]), ^good[size-1]),
		} {
			s := s3StoreFor(t, func(w http.ResponseWriter, r *http.Request) {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(served))
			})
			err := s.read(t.Context(), f.path, size, span{0, size}, f)
			if name == "right" && err != nil || name != "right" && !errors.Is(err, ErrWrongAnswer) {
				t.Errorf("%s, %d bytes: %v", name, size, err)
			}
		}
	}
}

func TestS3ListingsMustBeOrderedAndEnd(t *testing.T) {
	for _, page := range []string{
		"<Contents><Key>d/b</Key></Contents><Contents><Key>d/a</Key></Contents>",
		"<Contents><Key>elsewhere</Key></Contents>",
		"<Contents><Key>d/a</Key></Contents><IsTruncated>true</IsTruncated>",
	} {
		s := s3StoreFor(t, func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<R>"+page+"</R>") })
		if err := s.list(t.Context(), "b/d", func([]entry) error { return nil }); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("%s: %v", page, err)
		}
	}
}
