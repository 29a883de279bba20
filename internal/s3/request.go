package s3

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/access"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/s3/sigv4"
)

// maxKey is S3's limit on the length of a key.
const maxKey = fs.MaxKey

// maxParameters bounds a query. A presigned URL has one for each field of metadata.
const maxParameters = 1024

// A request is one exchange with a client.
type request struct {
	*handler
	wire
	ctx  context.Context
	http *http.Request
	id   string
	// withPluses is the URL as it was before decodePluses, or nil if it has no plus.
	withPluses *url.URL

	bucket, key  string
	sourceBucket string // of a copy
	sourceKey    string
	query        url.Values
	subresource  string
	operation    *operation
	paid         price
	account      flow.Account // to which it was paid

	signature sigv4.Signature
	// verifiedSecret is empty until the signature has been verified.
	verifiedSecret string
	credential     *access.Key
	caller         fs.Caller
	// lookedAtAttempt is when checkAttempt last looked, or else when the request began.
	lookedAtAttempt time.Time

	lookout *lookout // until an upload has its body
	// targetProject is that of where its content will go. A copy's source may be in another.
	targetProject fs.ProjectNote

	hasRun    bool // it was let in, and its operation was begun
	responded bool
	failure   string // the error code, if any
	// errorDetails are further elements of the error, with their texts.
	errorDetails [][2]string
	// values backs the response's headers, to spare an allocation for each.
	values []string
	room   [8]string

	// The ends of the request's phases, counted from its beginning.
	began                           time.Time
	authenticated, staged, answered time.Duration
}

func newRequest(h *handler, w http.ResponseWriter, httpRequest *http.Request) *request {
	r := &request{handler: h, ctx: httpRequest.Context(), http: httpRequest, operation: unsupported, began: time.Now()}
	r.lookedAtAttempt = r.began
	r.open(w, httpRequest)
	r.dateCaller()
	r.caller.Order.Connection, r.caller.Order.Position = flow.NextPosition(httpRequest)
	r.values = r.room[:0]
	r.id = strconv.FormatUint(rand.Uint64()|1<<63, 16)
	r.set("X-Amz-Request-Id", r.id)
	return r
}

// dateCaller dates the request by the last byte that has been read of it.
func (r *request) dateCaller() {
	r.caller.Arrived = r.arrived
	r.caller.Received = r.dated
}

// fingerprint is the same when a client repeats a change.
func (r *request) fingerprint() uint64 {
	if r.http.Method == http.MethodGet || r.http.Method == http.MethodHead {
		return 0
	}
	host, _, _ := net.SplitHostPort(r.http.RemoteAddr)
	return xxhash.Sum64String(host + " " + r.credential.ID + " " + r.http.Method + " " + r.bucket + "/" + r.key)
}

// parseTarget finds the bucket, the key and the query.
func (r *request) parseTarget() (err error) {
	if r.decodePluses() != nil {
		return errInvalidURI
	}
	r.splitPath()
	if r.bucket == "" && len(r.http.URL.Path) > len("/") {
		return errInvalidBucketName
	}
	if (r.isChange() && len(r.key) > maxKey) || fs.LiveKeyLength(r.key) > maxKey {
		return errKeyTooLong
	}
	if strings.Count(r.http.URL.RawQuery, "&") >= maxParameters {
		return errInvalidURI
	}
	if r.http.URL.RawQuery != "" {
		if r.query, err = url.ParseQuery(r.http.URL.RawQuery); err != nil {
			return errInvalidURI
		}
	}
	return nil
}

// splitPath finds the bucket and the key. The path is not cleaned: a key means
// what it says, and fs refuses one that cannot be a path.
func (r *request) splitPath() {
	r.bucket, r.key = r.bucketOfHost(), strings.TrimPrefix(r.http.URL.Path, "/")
	if r.bucket == "" {
		r.bucket, r.key, _ = strings.Cut(r.key, "/")
	}
}

// decodePluses makes each "+" of the path a space, as Amazon does. A plus is spelled "%2B".
func (r *request) decodePluses() (err error) {
	u := r.http.URL
	if !strings.Contains(u.Path, "+") {
		return nil
	}
	r.withPluses = new(*u)
	u.RawPath = strings.ReplaceAll(cmp.Or(u.RawPath, u.EscapedPath()), "+", "%20")
	u.Path, err = url.PathUnescape(u.RawPath)
	return err
}

// header returns the first value of a request header, whose name must be canonical.
func (r *request) header(name string) string {
	if values := r.http.Header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// count parses a number that cannot be negative; absent stands in for "".
func count(name, text string, absent int) (int, error) {
	if text == "" {
		return absent, nil
	}
	n, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, errInvalidArgument.saying("%s must be an integer from 0 to 2147483647.", name)
	}
	return int(n), nil
}

// pageSize returns the value of a parameter such as max-keys, within limit.
func (r *request) pageSize(parameter string, limit int) (int, error) {
	n, err := count(parameter, r.query.Get(parameter), limit)
	return min(n, limit), err
}

// set sets a response header, spelled as given.
func (r *request) set(name, value string) {
	r.values = append(r.values, value)
	n := len(r.values)
	r.out.Header()[name] = r.values[n-1 : n : n]
}

// respond sends the status and the headers.
func (r *request) respond(status int) error {
	r.responded, r.answered = true, time.Since(r.began)
	if c, ok := r.conn.(*flow.Conn); ok && c.IsInDoubt() {
		// Its next request would look as old as the fault, and one that is pipelined may be.
		r.set("Connection", "close")
	}
	if r.isToClose() {
		r.set("Connection", "close")
	}
	r.out.WriteHeader(status)
	return nil
}
