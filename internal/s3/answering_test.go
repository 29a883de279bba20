package s3_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"shoal/internal/flow"
	"shoal/internal/s3"
	"shoal/internal/txn"
)

// An answerWatcher is a connection that notes how much had been sent at each call of Answering.
type answerWatcher struct {
	net.Conn
	answer *httptest.ResponseRecorder
	sent   []int
}

func (w *answerWatcher) Answering()         { w.sent = append(w.sent, w.answer.Body.Len()) }
func (w *answerWatcher) Arrived() time.Time { return time.Now() }
func (w *answerWatcher) PeerClosed() bool   { return false }
func (w *answerWatcher) Trust()             {}
func (w *answerWatcher) Reset()             {}

// A client that has its whole answer sends its next request. If the front-end were paused
// just then, a late call of Answering could date that request by the end of the pause.
func TestAConnectionHearsOfAnAnswerBeforeItsClientDoes(t *testing.T) {
	r := newRig(t)
	r.put("large", random(1<<20))
	server := &http.Server{Handler: s3.NewHandler(s3.Options{FS: r.a.fs, Keys: r.a.keys, Budget: r.a.budget})}
	flow.MeterHeaders(server)
	for _, request := range []*http.Request{
		r.request(r.a, "GET", "/bucket/large", ""),
		r.request(r.a, "GET", "/bucket/missing", ""),
		r.request(r.a, "DELETE", "/bucket/large", ""),
	} {
		conn := &answerWatcher{answer: httptest.NewRecorder()}
		request.RequestURI = request.URL.RequestURI()
		server.Handler.ServeHTTP(conn.answer, request.WithContext(server.ConnContext(t.Context(), conn)))
		if len(conn.sent) != 1 || conn.sent[0] != 0 {
			t.Errorf("%s %s (%d): Answering was called after %v bytes", request.Method, request.RequestURI, conn.answer.Code, conn.sent)
		}
	}
}

// The front-end runs, but is slow to come to a delete. A newer put is sent just after that has arrived.
func TestARequestThatIsTakenUpLateUndoesNothingThatCameJustAfterIt(t *testing.T) {
	r := newRig(t)
	r.put("f", "old")
	r.a.pause.Store(new(func() {
		time.Sleep(50 * time.Millisecond)
		r.put("f", "new")
		time.Sleep(txn.Patience)
	}))
	r.want("SlowDown", r.do(r.a, "DELETE", "/bucket/f", ""))
	r.wantContent("f", "new")
}
