package s3_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"shoal/internal/access"
	"shoal/internal/flow"
	"shoal/internal/fs"
)

// beginPut sends the head of a PUT, whose body is framed by the given header.
func (r *rig) beginPut(key, framing string) net.Conn {
	request := r.request(r.a, "PUT", "/bucket/"+key, "")
	conn := r.dial(r.a)
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	var head bytes.Buffer
	fmt.Fprintf(&head, "PUT %s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n%s\r\n", request.URL.Path, request.Host, framing)
	request.Header.Write(&head)
	must(conn.Write(append(head.Bytes(), "\r\n"...)))
	return conn
}

func replyOn(conn net.Conn) reply { return replyOf(http.ReadResponse(bufio.NewReader(conn), nil)) }

const chunked = "Transfer-Encoding: chunked"

func TestPutIsRefusedBeforeItsBodyTakesSpace(t *testing.T) {
	r := newRig(t)
	r.chmod(bucket, 0o755) // which ends its being shared
	user := r.as(r.newKey(1000, map[string]access.Rights{bucket: access.ReadWrite}))
	r.want("AccessDenied", replyOn(user.beginPut("k", chunked)))
	r.want("AccessDenied", replyOn(user.beginPut("d/k", "Content-Length: 2000000")))
	r.want("EntityTooLarge", replyOn(r.beginPut("k", fmt.Sprint("Content-Length: ", 5<<30+1))))

	sparse := r.create("sparse", fs.Spec{Kind: fs.Regular})
	must(r.a.fs.SetAttr(t.Context(), fs.Caller{}, sparse.Ino, fs.Change{Size: new(int64(5<<30 + 1)), Mode: new(uint32(0o644))}))
	r.want("AccessDenied", user.do(r.a, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/sparse"))
	r.want("EntityTooLarge", r.do(r.a, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/sparse"))
}

func TestRevocationEndsTransfers(t *testing.T) {
	r := newRig(t)
	r.put("large", random(32<<20)) // more than sockets and read-ahead hold
	key := r.newKey(0, map[string]access.Rights{bucket: access.ReadWrite})
	download := must(r.a.client.Do(r.as(key).request(r.a, "GET", "/bucket/large", "")))
	upload := r.as(key).beginPut("k", chunked)
	io.WriteString(upload, "1\r\nx\r\n")

	if err := r.a.keys.Revoke(t.Context(), key.ID); err != nil {
		t.Fatal(err)
	}
	r.want("aborted", replyOf(download, nil))
	io.WriteString(upload, "1\r\nx\r\n")
	r.want("InvalidAccessKeyId", replyOn(upload))
}

func TestStalledUploadsAreBoundedAndMakeWay(t *testing.T) {
	r := newRig(t)
	limit := r.a.budget.ClientLimit(flow.Uploads)
	for range 2 * limit / fs.StreamMemory {
		r.beginPut("stalled", chunked)
	}
	for start := time.Now(); r.a.budget.Used() < limit/2; time.Sleep(time.Millisecond) {
		if time.Since(start) > 10*time.Second {
			t.Fatal("uploads are not charged to the budget")
		}
	}
	if used := r.a.budget.Used(); used > limit {
		t.Errorf("uploads hold %d bytes, of %d", used, limit)
	}
	start := time.Now()
	r.put("k", random(1<<20)) // with the same key, so it must wait for them to be dropped
	if waited := time.Since(start); waited > 30*time.Second {
		t.Errorf("a PUT waited for %v", waited)
	}
}

func TestRequestsCannotMultiplyTheirSize(t *testing.T) {
	r := newRig(t)
	r.put("k", "")
	id := must(r.aws(r.a).CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("k")})).UploadId
	for name, inside := range map[string]string{
		"elements":   strings.Repeat("<a/>", 500_000),
		"levels":     strings.Repeat("<a>", 1000) + strings.Repeat("</a>", 1000),
		"attributes": "<a" + strings.Repeat(` b=""`, 500_000) + "/>",
	} {
		body := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>" + inside + "</Part></CompleteMultipartUpload>"
		if got := r.do(r.a, "POST", "/bucket/k?uploadId="+*id, body); got.outcome != "MalformedXML" {
			t.Errorf("too many %s: got %s", name, got.outcome)
		}
	}
	// The longest honest list gets as far as looking for its parts.
	var parts strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>e</ETag><ChecksumCRC32>c</ChecksumCRC32></Part>", i+1)
	}
	r.want("InvalidPart", r.do(r.a, "POST", "/bucket/k?uploadId="+*id, "<CompleteMultipartUpload>"+parts.String()+"</CompleteMultipartUpload>"))

	r.want("InvalidURI", r.do(r.a, "GET", "/bucket/k?"+strings.Repeat("a=b&", 2000), ""))
	attributes := r.want("200", r.do(r.a, "GET", "/bucket/k?attributes", "", "X-Amz-Object-Attributes: ETag,ETag,ETag"))
	if strings.Count(attributes.body, "<ETag>") != 1 {
		t.Error(attributes.body)
	}
}

func TestAnAbandonedUploadLeavesTheQueue(t *testing.T) {
	r := newRig(t)
	hog := r.a.budget.Join("key "+r.root.ID, func(error) {})
	defer hog.Leave()
	limit := r.a.budget.ClientLimit(flow.Uploads)
	if err := hog.Acquire(t.Context(), flow.Uploads, limit); err != nil {
		t.Fatal(err)
	}
	defer hog.Release(flow.Uploads, limit)

	upload := r.beginPut("k", "Content-Length: 2000000").(*net.TCPConn)
	must(io.WriteString(upload, random(32<<10)))
	upload.CloseWrite()
	upload.SetDeadline(time.Now().Add(5 * time.Second))
	if _, err := io.ReadAll(upload); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the upload still waits, with its bytes in the kernel, although its client has hung up")
	}
}

// It is not parallel, since it counts what the whole process allocates.
func TestFollowingLongLinksTakesLittleMemory(t *testing.T) {
	r := newSerialRig(t)
	for i := range 40 {
		r.symlink(fmt.Sprint("link", i), fmt.Sprint("link", i+1, strings.Repeat("/", 4000)))
	}
	least := uint64(math.MaxUint64) // The cluster's upkeep allocates too, now and then.
	for range 20 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if _, err := r.a.fs.Head(t.Context(), fs.Caller{}, bucket, "link0"); !errors.Is(err, fs.ErrNotFound) {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	if least > 1<<20 {
		t.Errorf("a HEAD allocates %d KiB", least>>10)
	}
}

// That it returns what was put meanwhile shows that it had not mapped its object.
func TestADownloadThatWaitsHoldsNothingOfItsObject(t *testing.T) {
	r := newRig(t)
	r.put("k", random(2*fs.StreamMemory))
	sameKey := r.a.budget.Join("key "+r.root.ID, func(error) {})
	defer sameKey.Leave()
	all := r.a.budget.ClientLimit(flow.Downloads)
	must(0, sameKey.Acquire(t.Context(), flow.Downloads, all))

	answer := make(chan reply)
	go func() { answer <- r.do(r.a, "GET", "/bucket/k", "") }()
	r.awaitWaiter(flow.Downloads)
	newer := random(2 * fs.StreamMemory)
	r.want("200", r.do(r.b, "PUT", "/bucket/k", newer))
	sameKey.Release(flow.Downloads, all)
	if r.want("200", <-answer).body != newer {
		t.Error("it returns the object that it found before it waited")
	}
}

// awaitWaiter returns once a request waits for a share of the first front-end, which lets nobody pass it.
func (r *rig) awaitWaiter(share flow.Share) {
	probe := r.a.budget.Join("probe", func(error) {})
	defer probe.Leave()
	for start := time.Now(); probe.TryAcquire(share, 0); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			r.Fatal("no request waits")
		}
	}
}

func TestEndlessDocumentsMakeWay(t *testing.T) {
	r := newRig(t)
	var senders sync.WaitGroup
	defer senders.Wait()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	// Each chunk takes 505 bytes to bring one, so the body lasts for hours and never stalls.
	chunks := strings.Repeat(strings.Repeat("0", 499)+"1\r\n \r\n", 64)
	body, feed := io.Pipe()
	endless := r.request(r.a, "POST", "/bucket?delete", "", "X-Amz-Content-Sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER").WithContext(ctx)
	endless.Body, endless.ContentLength = body, -1
	senders.Go(func() { replyOf(r.a.client.Do(endless)) })
	senders.Go(func() {
		defer feed.Close()
		for err := error(nil); err == nil && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_, err = io.WriteString(feed, chunks)
		}
	})
	for r.a.budget.Used() < r.a.budget.ClientLimit(flow.Documents) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}

	listing := r.request(r.a, "GET", "/bucket", "").WithContext(ctx)
	r.want("200", replyOf(r.a.client.Do(listing)))
}
