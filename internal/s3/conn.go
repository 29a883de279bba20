package s3

import (
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"shoal/internal/activity"
	"shoal/internal/arrival"
	"shoal/internal/delay"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/shed"
)

// maxSilence bounds how long a client may leave a body, either way, at a standstill.
const maxSilence = time.Minute

// documentTime is how long an XML body's bytes count as progress. It holds far more memory than
// it has bytes, and with padded chunks it could keep above flow.MinProgress for hours.
const documentTime = 3 * time.Second

// A wire carries the two bodies of an exchange. It counts their bytes, limits
// silence, and dates the request.
type wire struct {
	conn    flow.ClientConn // nil if the listener is not a flow.Table's
	memory  *flow.Holder    // nil until the request is admitted
	in      io.Reader
	out     http.ResponseWriter
	control http.ResponseController
	// timer runs while the client waits for the front-end, and no bytes move.
	timer delay.Timer
	// counted shows the exchange in reports of who is busy.
	counted  activity.Request
	project  fs.ProjectNote
	turns    turns
	shed     *shed.Conn // or nil
	transfer transfer

	arrived        time.Time // when the last byte read so far can have arrived
	dated          time.Time // when it had certainly arrived
	lastRead       time.Time // when the last Read began, or else the exchange
	received, sent int64
	// due, unless it is zero, is when the request's body counts as stalled however it moves.
	due time.Time
}

func (w *wire) open(out http.ResponseWriter, r *http.Request) {
	w.conn = flow.ConnOf(r)
	if c, ok := w.conn.(*flow.Conn); ok {
		w.shed = c.Shed
	}
	w.in, w.out, w.control = r.Body, out, *http.NewResponseController(out)
	w.date()
	w.lastRead = w.arrived
	if r.ContentLength != 0 {
		// This bounds net/http's skipping of a body that is left unread.
		w.control.SetReadDeadline(time.Now().Add(maxSilence))
	} else if r.Header["Expect"] != nil {
		// net/http omits this for an empty body. Older versions of botocore then
		// take the answer's status for that of their next request too, and hang.
		out.WriteHeader(http.StatusContinue)
	}
}

func (w *wire) date() {
	w.dated = time.Now()
	w.arrived = w.dated
	if c, ok := w.conn.(*flow.Conn); ok {
		w.arrived = c.LastArrived() // net/http does not say whether it has read ahead, but no SDK pipelines.
	} else if w.conn != nil {
		w.arrived = w.conn.Arrived()
	}
	if stamped, ok := w.conn.(interface{ ReceivedBy() time.Time }); ok {
		w.dated = stamped.ReceivedBy()
	}
}

// Read reads the request's body, and reports failures as the client should see them.
func (w *wire) Read(p []byte) (int, error) {
	if w.in == http.NoBody {
		return 0, io.EOF
	}
	w.timer.Pause()
	if err := w.keepTurn(); err != nil {
		return 0, err
	}
	now := time.Now()
	if now.Sub(w.lastRead) > arrival.AbandonedAfter && w.conn != nil && w.conn.PeerClosed() {
		return 0, errClientGone
	}
	w.control.SetReadDeadline(now.Add(maxSilence))
	if w.transfer.isRefused() { // Its interruption may have come before that deadline.
		return 0, errShed
	}
	w.memory.Receiving.Begin()
	w.shed.AwaitClient()
	n, err := w.in.Read(p)
	w.shed.ClientHasMoved()
	w.timer.Start()
	isOverdue := !w.due.IsZero() && now.After(w.due)
	w.memory.Receiving.End(!isOverdue && isProgress(w.received, n))
	w.lastRead = now
	w.received += int64(n)
	w.counting().Progress(w.sent, w.received)
	switch {
	case w.transfer.advance(n):
		return 0, errShed
	case err == nil:
	case err == io.EOF:
		w.in = http.NoBody // net/http now watches the connection: a new deadline would cancel the request
		w.date()
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = errRequestTimeout
	default:
		err = errIncompleteBody
	}
	return n, err
}

// beginAnswer tells the connection that an answer is about to go, unless some of it has.
// net/http sends a long body as it is written, so the client may by then have sent its
// next request, and may even have given that up while the front-end was paused.
func (w *wire) beginAnswer() {
	if w.conn != nil && w.sent == 0 {
		w.conn.Answering()
	}
}

// Write writes the response's body.
func (w *wire) Write(p []byte) (int, error) {
	w.timer.Pause()
	if err := w.keepTurn(); err != nil {
		return 0, err
	}
	w.beginAnswer()
	w.control.SetWriteDeadline(time.Now().Add(maxSilence))
	if w.memory != nil {
		w.memory.Sending.Begin()
		defer w.memory.Sending.End(isProgress(w.sent, len(p)))
	}
	w.shed.AwaitClient()
	n, err := w.out.Write(p)
	w.shed.ClientHasMoved()
	w.timer.Start()
	w.sent += int64(n)
	w.shed.CountSent(n)
	w.transfer.advance(n)
	w.counting().Progress(w.sent, w.received)
	if err != nil {
		return n, errClientGone
	}
	return n, nil
}

// isProgress reports whether n more bytes take a body past a multiple of flow.MinProgress.
func isProgress(before int64, n int) bool {
	return before%flow.MinProgress+int64(n) >= flow.MinProgress
}

// hangUp makes any Read or Write fail. It may be called from any goroutine.
func (w *wire) hangUp(error) {
	if w.conn != nil {
		w.conn.Reset()
	}
}
