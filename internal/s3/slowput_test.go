package s3_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/flow"
	"shoal/internal/s3"
	"shoal/internal/txn"
	"shoal/test/testtier"
)

// A heldConn dates all its bytes alike, as one does whose window stays closed.
type heldConn struct {
	answerWatcher
	since time.Time
}

func (c *heldConn) Arrived() time.Time { return c.since }

// A lateEnd is the end of a body. It comes at the given time.
type lateEnd time.Time

func (e lateEnd) Read([]byte) (int, error) {
	time.Sleep(time.Until(time.Time(e)))
	return 0, io.EOF
}

// putHeld sends a body that keeps the given date, and ends once the stamps of that time have expired.
func (r *rig) putHeld(since time.Time, target string) reply {
	server := &http.Server{Handler: s3.NewHandler(s3.Options{FS: r.a.fs, Keys: r.a.keys, Budget: r.a.budget})}
	flow.MeterHeaders(server)
	request := r.request(r.a, "PUT", target, "held")
	request.RequestURI = request.URL.RequestURI()
	request.Header.Set("Content-Length", "4")
	conn := &heldConn{answerWatcher{answer: httptest.NewRecorder()}, since}
	request.Body = io.NopCloser(io.MultiReader(request.Body, lateEnd(since.Add(txn.StampLifetime+2*time.Second))))
	server.Handler.ServeHTTP(conn.answer, request.WithContext(server.ConnContext(r.Context(), conn)))
	return replyOf(conn.answer.Result(), nil)
}

func TestAnUploadMayOutlastTheStampsUnlessItHasBeenOvertaken(t *testing.T) {
	testtier.Long(t)
	r := newRig(t)
	_, id, _ := strings.Cut(r.want("200", r.do(r.a, "POST", "/bucket/parts?uploads", "")).body, "<UploadId>")
	id, _, _ = strings.Cut(id, "<")
	r.put("limited/large", random(64<<10))
	lift := r.limit("bucket/limited", oneByteASecond)
	r.exhaust(r, "/bucket/limited/large")
	waiter := r.sendAside("PUT", "/bucket/limited/k", "waited")
	overtakenWaiter := r.sendAside("PUT", "/bucket/limited/overtaken", "waited")
	since := time.Now()
	time.Sleep(txn.Patience)
	r.put("overtaken", "new")
	r.want("200", r.do(r.b, "PUT", "/bucket/limited/overtaken", "new"))
	var uploads sync.WaitGroup
	uploads.Go(func() { r.want("200", r.putHeld(since, "/bucket/k")) })
	uploads.Go(func() { r.want("200", r.putHeld(since, "/bucket/parts?partNumber=1&uploadId="+id)) })
	uploads.Go(func() { r.want("SlowDown", r.putHeld(since, "/bucket/overtaken")) })
	uploads.Wait()
	lift() // These two have yet to have their first turn.
	r.want("200", waiter())
	r.want("SlowDown", overtakenWaiter())
	r.wantContent("limited/k", "waited")
	r.wantContent("limited/overtaken", "new")
	r.wantContent("k", "held")
	r.wantContent("overtaken", "new")
}
