package s3_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/fs"
)

func TestBuckets(t *testing.T) {
	r := newRig(t)
	r.create("not-a-bucket", fs.Spec{Kind: fs.Directory})
	r.want("200", r.do(r.b, "PUT", "/bucket", ""))
	r.want("200", r.do(r.b, "PUT", "/other", "<CreateBucketConfiguration><LocationConstraint>us-east-1</LocationConstraint></CreateBucketConfiguration>"))
	r.want("InvalidLocationConstraint", r.do(r.b, "PUT", "/third", "<CreateBucketConfiguration><LocationConstraint>mars</LocationConstraint></CreateBucketConfiguration>"))
	for _, name := range []string{"ab", "Upper", "a_b", "a..b", "-ab", "10.0.0.1"} {
		r.want("InvalidBucketName", r.do(r.a, "PUT", "/"+name, ""))
	}

	r.want("200", r.do(r.a, "PUT", "/other/d/k", "x"))
	r.want("BucketNotEmpty", r.do(r.b, "DELETE", "/other", ""))
	r.want("204", r.do(r.b, "DELETE", "/other/d/k", ""))
	r.want("204", r.do(r.b, "DELETE", "/other", ""))
	r.want("404", r.do(r.a, "HEAD", "/other", ""))
	for _, call := range []string{"GET /other", "DELETE /other", "GET /other/k", "PUT /other/k", "DELETE /other/k", "POST /other/k?uploads", "GET /other?uploads"} {
		method, target, _ := strings.Cut(call, " ")
		r.want("NoSuchBucket", r.do(r.a, method, target, ""))
	}
}

func TestRanges(t *testing.T) {
	r := newRig(t)
	etag := r.put("k", "0123456789")
	for _, c := range []struct{ spec, outcome, body, contentRange string }{
		{"bytes=2-4", "206", "234", "bytes 2-4/10"},
		{"bytes=7-", "206", "789", "bytes 7-9/10"},
		{"bytes=-2", "206", "89", "bytes 8-9/10"},
		{"bytes=-20", "206", "0123456789", "bytes 0-9/10"},
		{"bytes=9-9223372036854775807", "206", "9", "bytes 9-9/10"},
		{"bytes=4-2", "200", "0123456789", ""},
		{"bytes=0-1,3-4", "200", "0123456789", ""},
		{"bytes=10-", "InvalidRange", "", "bytes */10"},
		{"bytes=-0", "InvalidRange", "", "bytes */10"},
	} {
		got := r.want(c.outcome, r.do(r.b, "GET", "/bucket/k", "", "Range: "+c.spec))
		if c.body != "" && got.body != c.body || got.header.Get("Content-Range") != c.contentRange {
			t.Errorf("%s: got %q, %q", c.spec, got.body, got.header.Get("Content-Range"))
		}
	}
	r.want("206", r.do(r.b, "GET", "/bucket/k", "", "Range: bytes=1-1", "If-Range: "+etag))
	r.want("200", r.do(r.b, "GET", "/bucket/k", "", "Range: bytes=1-1", `If-Range: "older"`))
}

func TestConditions(t *testing.T) {
	r := newRig(t)
	etag := r.put("k", "first")
	past, future := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat), time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	for _, c := range []struct {
		call, outcome string
		headers       []string
	}{
		{"GET k", "200", []string{`If-Match: "x", ` + etag, "If-Unmodified-Since: " + past}},
		{"GET k", "PreconditionFailed", []string{`If-Match: "x"`}},
		{"GET k", "PreconditionFailed", []string{"If-Unmodified-Since: " + past}},
		{"GET k", "304", []string{"If-None-Match: " + etag, "If-Modified-Since: " + past}},
		{"HEAD k", "304", []string{"If-Modified-Since: " + future}},
		{"PUT k", "PreconditionFailed", []string{"If-None-Match: *"}},
		{"PUT k", "PreconditionFailed", []string{`If-Match: "x"`}},
		{"PUT missing", "NoSuchKey", []string{"If-Match: *"}},
		{"PUT copy", "PreconditionFailed", []string{"X-Amz-Copy-Source: bucket/k", "X-Amz-Copy-Source-If-None-Match: " + etag}},
		{"DELETE k", "PreconditionFailed", []string{`If-Match: "x"`}},
		{"DELETE k", "PreconditionFailed", []string{"X-Amz-If-Match-Size: 4"}},
		{"DELETE k", "204", []string{"If-Match: " + etag}},
		{"PUT k", "200", []string{"If-None-Match: *"}},
	} {
		method, key, _ := strings.Cut(c.call, " ")
		r.want(c.outcome, r.do(r.b, method, "/bucket/"+key, "", c.headers...))
	}
}

func TestNoChangeIgnoresItsCondition(t *testing.T) {
	r := newRig(t)
	past := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for _, c := range []struct{ method, header, outcome string }{
		{"PUT", "If-Match: ", "InvalidArgument"},
		{"DELETE", "If-Match: ", "InvalidArgument"},
		{"DELETE", "If-None-Match: *", "NotImplemented"},
		{"DELETE", "If-Unmodified-Since: " + past, "NotImplemented"},
	} {
		r.put("k", "first")
		r.want(c.outcome, r.do(r.b, c.method, "/bucket/k", "", c.header))
		r.wantContent("k", "first")
	}
}

func TestChunksAreNotStoredWithTheirFraming(t *testing.T) {
	r := newRig(t)
	const framed, encoding, length = "5\r\nbytes\r\n0\r\n\r\n", "Content-Encoding: aws-chunked", "X-Amz-Decoded-Content-Length: 5"
	r.want("200", r.do(r.a, "PUT", "/bucket/k", framed, encoding, length, "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER"))
	r.want("InvalidArgument", r.do(r.a, "PUT", "/bucket/k", framed, encoding, length))
	r.wantContent("k", "bytes")

	// Other stores keep that encoding with an object, and a tool that copies one passes it on.
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "plain", encoding))
	r.wantContent("k", "plain")
}

func TestConditionalWritesAreAtomicAcrossFrontends(t *testing.T) {
	r := newRig(t)
	const writers, increments = 8, 10
	var creations atomic.Int32
	var group sync.WaitGroup
	for i := range writers {
		f := []*frontend{r.a, r.b}[i%2]
		group.Go(func() {
			if r.do(f, "PUT", "/bucket/d/counter", "0", "If-None-Match: *").outcome == "200" {
				creations.Add(1)
			}
			for done := 0; done < increments && !t.Failed(); {
				seen := r.want("200", r.do(f, "GET", "/bucket/d/counter", ""))
				n, _ := strconv.Atoi(seen.body)
				switch got := r.do(f, "PUT", "/bucket/d/counter", strconv.Itoa(n+1), "If-Match: "+seen.header.Get("ETag")); got.outcome {
				case "200":
					done++
				case "SlowDown":
				default:
					r.want("PreconditionFailed", got)
				}
			}
		})
	}
	group.Wait()
	if creations.Load() != 1 {
		t.Errorf("%d writers created the counter", creations.Load())
	}
	r.wantContent("d/counter", strconv.Itoa(writers*increments))
}

func TestCopy(t *testing.T) {
	r := newRig(t)
	content := random(2<<20 + 1)
	r.want("200", r.do(r.a, "PUT", "/bucket/a%20b", content, "X-Amz-Meta-From: source"))
	r.want("200", r.do(r.b, "PUT", "/bucket/kept", "", "X-Amz-Copy-Source: /bucket/a%20b", "X-Amz-Meta-From: request"))
	r.want("InvalidRequest", r.do(r.b, "PUT", "/bucket/a%20b", "", "X-Amz-Copy-Source: /bucket/a%20b"))
	r.want("200", r.do(r.b, "PUT", "/bucket/a%20b", "", "X-Amz-Copy-Source: /bucket/a%20b", "X-Amz-Meta-From: request", "X-Amz-Metadata-Directive: REPLACE"))
	r.want("NoSuchKey", r.do(r.b, "PUT", "/bucket/kept", "", "X-Amz-Copy-Source: /bucket/missing"))
	for key, from := range map[string]string{"kept": "source", "a%20b": "request"} {
		r.wantContent(key, content)
		if got := r.do(r.a, "HEAD", "/bucket/"+key, "").header.Get("X-Amz-Meta-From"); got != from {
			t.Errorf("%s has the metadata of the %s, want the %s's", key, got, from)
		}
	}
}

func TestBatchDeleteReportsEachKey(t *testing.T) {
	r := newRig(t)
	r.put("d/1", "x")
	r.put("d/2", "x")
	got := r.want("200", r.do(r.b, "POST", "/bucket?delete", `<Delete><Object><Key>d/1</Key><VersionId>null</VersionId></Object>
		<Object><Key>missing</Key></Object> <Object><Key>d/2</Key><ETag>"other"</ETag></Object></Delete>`))
	if strings.Count(got.body, "<Deleted>") != 2 || !strings.Contains(got.body, "<Key>d/2</Key><Code>PreconditionFailed</Code>") {
		t.Error(got.body)
	}
	r.want("NoSuchKey", r.do(r.a, "GET", "/bucket/d/1", ""))
	r.wantContent("d/2", "x")
	r.want("MalformedXML", r.do(r.b, "POST", "/bucket?delete", "<Delete>"+strings.Repeat("<Object><Key>d/2</Key></Object>", 1001)+"</Delete>"))
	r.want("BadDigest", r.do(r.b, "POST", "/bucket?delete", "<Delete><Object><Key>d/2</Key></Object></Delete>", "X-Amz-Checksum-Crc32: AAAAAA=="))
	r.wantContent("d/2", "x")
}

func TestBatchDeletePrunes(t *testing.T) {
	r := newRig(t)
	r.put("d/1", "x")
	r.put("d/2", "x")
	batch := "<Delete><Object><Key>d/1</Key></Object><Object><Key>d/2</Key></Object></Delete>"
	r.want("200", r.do(r.a, "POST", "/bucket?delete", batch))
	if _, err := r.b.fs.Find(t.Context(), fs.Caller{}, "/bucket/d"); !errors.Is(err, fs.ErrNotFound) {
		t.Errorf("looking for the emptied directory gave %v", err)
	}
}

func TestKeysArePaths(t *testing.T) {
	r := newRig(t)
	r.put("dir/file", "x")
	for key, outcome := range map[string]string{
		"dir": "KeyIsDirectory", "dir/file/below": "ParentIsObject", "full/": "InvalidRequest",
		"/lead": "InvalidKey", "a//b": "InvalidKey", "a/./b": "InvalidKey", "../escape": "InvalidKey", "nul%00": "InvalidKey",
		strings.Repeat("n", 256): "InvalidKey", strings.Repeat("n/", 512) + "n": "KeyTooLongError",
	} {
		r.want(outcome, r.do(r.a, "PUT", "/bucket/"+key, "x"))
	}
	for _, key := range []string{"dir", "dir/", "dir/file/", "dir/file/below"} {
		r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/"+key, ""))
		r.want("204", r.do(r.b, "DELETE", "/bucket/"+key, ""))
	}
	r.wantContent("dir/file", "x")

	r.want("204", r.do(r.b, "DELETE", "/bucket/dir/file", ""))
	r.put("dir", "no longer implied")
	r.put("marked/", "")
	r.wantContent("marked/", "")
	if kind := r.lookup("bucket/marked").Kind; kind != fs.Directory {
		t.Errorf("a marker is of kind %d", kind)
	}
}

func TestETagFollowsWritesThroughNFS(t *testing.T) {
	r := newRig(t)
	seen := map[string]bool{r.put("k", "s3 "): true}
	ino := r.lookup("bucket/k").Ino
	for i := range 3 {
		content := fmt.Sprint("nf", i)
		must(r.a.fs.Write(t.Context(), fs.Caller{}, ino, 0, []byte(content)))
		r.wantContent("k", content)
		etag := r.do(r.a, "HEAD", "/bucket/k", "").header.Get("ETag")
		if seen[etag] || !strings.Contains(etag, "-") {
			t.Errorf("after write %d the ETag is %s, which is old or looks like an MD5", i, etag)
		}
		if listing := r.do(r.b, "GET", "/bucket", "").body; !strings.Contains(listing, etag) {
			t.Errorf("the listing does not have the ETag %s: %s", etag, listing)
		}
		r.want("200", r.do(r.b, "GET", "/bucket/k", "", "If-Match: "+etag))
		seen[etag] = true
	}
	r.want("200", r.do(r.b, "PUT", "/bucket/k", "", "If-Match: "+r.do(r.a, "HEAD", "/bucket/k", "").header.Get("ETag")))
}

// cp -p can leave other bytes under the same size and mtime.
func TestETagFollowsAWriteWhoseMtimeIsSetBack(t *testing.T) {
	r := newRig(t)
	file := r.create("k", fs.Spec{Kind: fs.Regular})
	copyIn := func(content string) {
		must(r.a.fs.Write(r.Context(), fs.Caller{}, file.Ino, 0, []byte(content)))
		must(r.a.fs.SetAttr(r.Context(), fs.Caller{}, file.Ino, fs.Change{Mtime: &file.Mtime}))
	}
	copyIn("old")
	etag := r.want("200", r.do(r.b, "GET", "/bucket/k", "")).header.Get("ETag")
	r.want("304", r.do(r.b, "GET", "/bucket/k", "", "If-None-Match: "+etag))
	copyIn("new")
	r.want("200", r.do(r.b, "GET", "/bucket/k", "", "If-None-Match: "+etag))
}
