package main

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"html"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

// A store is the audit's own S3 server, in memory, for copies. It fails some requests, before or after it has carried them out.
type store struct {
	mu      sync.Mutex
	objects map[string][]byte
	rng     *rand.Rand
	flaky   bool
}

// startStore serves a store in the part's own network, and names it to Shoal's commands.
func (r *run) startStore() *store {
	s := &store{objects: map[string][]byte{}, rng: r.random("store"), flaky: true}
	go http.Serve(must(net.Listen("tcp", toolAddress+":9900")), s)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": "http://" + toolAddress + ":9900", "AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": storeSecret} {
		insist(os.Setenv(name, value))
	}
	return s
}

const storeSecret = "the-secret-of-the-audits-store"

func (s *store) ServeHTTP(w http.ResponseWriter, q *http.Request) {
	body, err := io.ReadAll(q.Body)
	s.mu.Lock()
	luck := s.rng.IntN(60)
	if !s.flaky {
		luck = 59
	}
	if err != nil || luck == 0 {
		s.mu.Unlock()
		http.Error(w, "<Error><Code>InternalError</Code></Error>", 500)
		return
	}
	code, answer := s.do(q, body)
	s.mu.Unlock()
	if luck == 1 {
		panic(http.ErrAbortHandler)
	} else if code >= 400 {
		http.Error(w, fmt.Sprintf("<Error><Code>%s</Code></Error>", answer), code)
	} else if w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(slices.Concat(body, answer)))); code == 204 {
		w.WriteHeader(code)
	} else {
		if q.Method != "GET" {
			q.Header.Del("If-None-Match")
		}
		http.ServeContent(w, q, "", time.Unix(1e9, 0), bytes.NewReader(answer))
	}
}

func (s *store) do(q *http.Request, body []byte) (int, []byte) {
	_, key, _ := strings.Cut(strings.TrimPrefix(q.URL.Path, "/"), "/")
	old, exists := s.objects[key]
	switch query := q.URL.Query(); {
	case key == "" && q.Method == "GET":
		doc, prefix, seen := "<ListBucketResult><IsTruncated>false</IsTruncated>", query.Get("prefix"), map[string]bool{}
		for _, key := range slices.Sorted(maps.Keys(s.objects)) {
			rest, below := strings.CutPrefix(key, prefix)
			if !below || key <= query.Get("start-after") {
			} else if first, _, deeper := strings.Cut(rest, "/"); !deeper || query.Get("delimiter") == "" {
				doc += fmt.Sprintf("<Contents><Key>%s</Key><Size>%d</Size></Contents>", html.EscapeString(key), len(s.objects[key]))
			} else if !seen[first] {
				seen[first], doc = true, doc+"<CommonPrefixes><Prefix>"+html.EscapeString(prefix+first)+"/</Prefix></CommonPrefixes>"
			}
		}
		return 200, []byte(doc + "</ListBucketResult>")
	case key == "" && q.Method == "POST":
		for _, key := range elements(string(body), "Key") {
			delete(s.objects, html.UnescapeString(key))
		}
		return 200, []byte("<DeleteResult></DeleteResult>")
	case key == "":
		return 200, nil
	case q.Method == "PUT" && exists && q.Header.Get("If-None-Match") != "":
		return 412, []byte("PreconditionFailed")
	case q.Method == "PUT":
		s.objects[key] = body
		return 200, nil
	case q.Method == "DELETE":
		delete(s.objects, key)
		return 204, nil
	case !exists:
		return 404, []byte("NoSuchKey")
	}
	return 200, old
}

// mend ends the failures.
func (s *store) mend() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flaky = false
}

// spoil flips a bit in the middle of each object below a prefix that has at least so many bytes, until the returned function is called.
func (s *store) spoil(prefix string, least int) (undo func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sound := map[string][]byte{}
	for key, data := range s.objects {
		if strings.HasPrefix(key, prefix) && len(data) >= least {
			sound[key], s.objects[key] = data, slices.Clone(data)
			s.objects[key][len(data)/2] ^= 4
		}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.Copy(s.objects, sound)
	}
}
