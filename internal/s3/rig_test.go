package s3_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"

	"shoal/internal/access"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fair"
	"shoal/internal/flow"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/internal/s3"
	"shoal/internal/shed"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

const (
	region = "us-east-1"
	domain = "example.com" // which httptest's certificate covers, with its subdomains
	bucket = "bucket"
	budget = 32 << 20 // of each front-end
)

// A rig is two front-ends on simulated media, with one bucket.
type rig struct {
	*testing.T
	cluster *clustertest.Cluster
	a, b    *frontend // b speaks TLS, and only a sheds forcibly
	root    access.Key
}

type frontend struct {
	session *cluster.Session
	fs      *fs.FS
	keys    *access.Keys
	budget  *flow.Budget
	server  *httptest.Server
	client  *http.Client // reaches this front-end, whatever the host
	log     logBuffer
	shedder shed.Shedder
	// pause, if set, is called once, between reading a request and serving it.
	pause atomic.Pointer[func()]
	// conn is the flow.ClientConn of the latest request.
	conn atomic.Value
	// shares has the project.Share of each project.ID that is limited.
	shares sync.Map
	// asked counts how often the scheduler has asked for one of those.
	asked atomic.Int64
}

func (f *frontend) shareOf(id project.ID) project.Share {
	share, isLimited := f.shares.Load(id)
	if !isLimited {
		return project.Share{}
	}
	f.asked.Add(1)
	return share.(project.Share)
}

type logBuffer struct {
	sync.Mutex
	text bytes.Buffer
}

func (l *logBuffer) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(p)
}

func (l *logBuffer) String() string {
	l.Lock()
	defer l.Unlock()
	return l.text.String()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	return newSerialRig(t)
}

func newSerialRig(t *testing.T) *rig {
	c := clustertest.New(t, clustertest.Options{Instant: true})
	r := &rig{T: t, cluster: c, a: newFrontend(t, c, false), b: newFrontend(t, c, true)}
	r.root = r.newKey(0, map[string]access.Rights{access.AllBuckets: access.ReadWrite})
	r.want("200", r.do(r.a, "PUT", "/"+bucket, ""))
	return r
}

func newFrontend(t *testing.T, c *clustertest.Cluster, secure bool) *frontend {
	session, _ := c.Join(t)
	db := must(txn.Open(t.Context(), session, 16<<20))
	f := &frontend{session: session, keys: access.Open(db, []byte("the cluster's key")), budget: flow.NewBudget(budget)}
	f.fs = must(fs.Open(t.Context(), session, db, stripe.Open(session, db)))
	scheduler := fair.NewScheduler(fair.Options{Processors: 64, IsBusy: func() bool { return false }, ShareOf: f.shareOf})
	handler := s3.NewHandler(s3.Options{FS: f.fs, Keys: f.keys, Budget: f.budget, Scheduler: scheduler, Domains: []string{domain}, ShedsForcibly: !secure, Logger: slog.New(slog.NewTextHandler(&f.log, nil))})
	f.server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.conn.Store(flow.ConnOf(r))
		if pause := f.pause.Swap(nil); pause != nil {
			(*pause)()
		}
		handler.ServeHTTP(w, r)
	}))
	table := flow.NewTable(flow.ConnectionLimit())
	table.Shedder = &f.shedder
	f.server.Listener = table.Listen(f.server.Listener.(*net.TCPListener))
	flow.MeterHeaders(f.server.Config)
	if secure {
		f.server.StartTLS()
	} else {
		f.server.Start()
	}
	t.Cleanup(f.server.Close)

	f.client = f.server.Client()
	transport := f.client.Transport.(*http.Transport)
	transport.DisableCompression = true
	// A request on an idle connection is dated by the last sweep that found the socket
	// empty. On a starved machine that can be long before a write through the other
	// front-end, and the request is then rightly refused. This client sends nothing
	// again, so each request has a new connection, which the kernel dates.
	transport.MaxIdleConnsPerHost = -1
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", f.server.Listener.Addr().String())
	}
	return f
}

// dial connects to f, for requests that no client would send.
func (r *rig) dial(f *frontend) net.Conn {
	conn := must(net.Dial("tcp", f.server.Listener.Addr().String()))
	r.Cleanup(func() { conn.Close() })
	if f.server.TLS != nil {
		return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	}
	return conn
}

func (r *rig) newKey(uid uint32, grants map[string]access.Rights) access.Key {
	return must(r.a.keys.Create(r.Context(), access.Key{UID: uid, GID: uid, Grants: grants}))
}

// as returns the rig as seen by the holder of another key.
func (r *rig) as(key access.Key) *rig { return &rig{r.T, r.cluster, r.a, r.b, key} }

func (r *rig) credentials(context.Context) (aws.Credentials, error) {
	return aws.Credentials{AccessKeyID: r.root.ID, SecretAccessKey: r.root.Secret}, nil
}

func (r *rig) aws(f *frontend, options ...func(*awss3.Options)) *awss3.Client {
	return awss3.New(awss3.Options{
		BaseEndpoint: &f.server.URL, UsePathStyle: true, Region: region, HTTPClient: f.client,
		Credentials: aws.CredentialsProviderFunc(r.credentials), Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	}, options...)
}

func (r *rig) minio(f *frontend) *minio.Client {
	return must(minio.New(f.server.Listener.Addr().String(), &minio.Options{
		Creds:  miniocredentials.NewStaticV4(r.root.ID, r.root.Secret, ""),
		Secure: f.server.TLS != nil, Transport: f.client.Transport, TrailingHeaders: true, MaxRetries: 1,
	}))
}

// request returns a signed request. Each header is given as "Name: value".
func (r *rig) request(f *frontend, method, target, body string, headers ...string) *http.Request {
	request := must(http.NewRequest(method, f.server.URL+target, strings.NewReader(body)))
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		if name == "Host" {
			request.Host = value
		} else {
			request.Header.Set(name, value)
		}
	}
	r.sign(request)
	return request
}

func (r *rig) sign(request *http.Request) {
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	payload := request.Header.Get("X-Amz-Content-Sha256")
	if err := signer.SignHTTP(r.Context(), must(r.credentials(r.Context())), request, payload, "s3", region, time.Now()); err != nil {
		r.Fatal(err)
	}
}

// A reply's outcome is its error code if it has one, else its status, or "aborted".
type reply struct {
	request, outcome, body string
	header                 http.Header
}

func replyOf(response *http.Response, err error) reply {
	if err != nil {
		return reply{outcome: "aborted"}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{outcome: "aborted"}
	}
	failure := struct{ Code string }{response.Status[:3]}
	if response.StatusCode >= 400 {
		xml.Unmarshal(body, &failure)
	}
	return reply{outcome: failure.Code, body: string(body), header: response.Header}
}

func (r *rig) do(f *frontend, method, target, body string, headers ...string) reply {
	got := replyOf(f.client.Do(r.request(f, method, target, body, headers...)))
	got.request = strings.Join(append([]string{method, target}, headers...), " ")
	return got
}

func (r *rig) want(outcome string, got reply) reply {
	r.Helper()
	if got.outcome != outcome {
		r.Errorf("%.200s: got %s, want %s\n%.400s", got.request, got.outcome, outcome, got.body)
	}
	return got
}

func (r *rig) put(key, content string) (etag string) {
	r.Helper()
	return r.want("200", r.do(r.a, "PUT", "/bucket/"+key, content)).header.Get("ETag")
}

func (r *rig) wantContent(key, content string) {
	r.Helper()
	if got := r.want("200", r.do(r.b, "GET", "/bucket/"+key, "")); got.body != content {
		r.Errorf("%s holds %d bytes %.40q, want %d bytes %.40q", key, len(got.body), got.body, len(content), content)
	}
}

func (r *rig) wantCode(code string, err error) {
	r.Helper()
	if got, ok := errors.AsType[smithy.APIError](err); !ok || got.ErrorCode() != code {
		r.Errorf("got %v, want %s", err, code)
	}
}

// lookup finds a path as NFS would.
func (r *rig) lookup(path string) fs.Attr {
	found := fs.Attr{Ino: fs.Root}
	for name := range strings.SplitSeq(path, "/") {
		var err error
		if found, _, err = r.a.fs.Lookup(r.Context(), fs.Caller{}, found.Ino, name); err != nil {
			r.Fatalf("look up %s: %v", path, err)
		}
	}
	return found
}

// create makes something in the bucket as NFS would, for root.
func (r *rig) create(name string, spec fs.Spec) fs.Attr {
	made, _, err := r.a.fs.Create(r.Context(), fs.Caller{}, r.lookup(bucket).Ino, name, spec)
	return must(made, err)
}

func (r *rig) chmod(path string, mode uint32) {
	must(r.a.fs.SetAttr(r.Context(), fs.Caller{}, r.lookup(path).Ino, fs.Change{Mode: &mode}))
}

func random(size int) string {
	b := make([]byte, size)
	rand.Read(b)
	return string(b)
}
