package stale

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shoal/internal/access"
	"shoal/internal/flow"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
	"shoal/internal/s3"
	"shoal/internal/s3client"
	"shoal/test/stack"
)

const region = "us-east-1"

var (
	discard  = slog.New(slog.DiscardHandler)
	loopback = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 40000} // A kernel's port would have its refusals as closes.
)

// A frontend serves both protocols on connections that are made in memory.
type frontend struct {
	*stack.Frontend
	keys *access.Keys
	nfs  *nfs.Server
	s3   *listener

	unkept *nfs.Unkept
}

func startFrontend(w *stack.World) *frontend { return rejoin(w, new(nfs.Unkept)) }

// rejoin starts another session of the front-end that has those answers.
func rejoin(w *stack.World, unkept *nfs.Unkept) *frontend {
	f := &frontend{Frontend: w.Start(), unkept: unkept}
	f.AllowShortUnstableWrites()
	f.keys = access.Open(f.DB, []byte("the cluster's key"))
	budget := flow.NewBudget(flow.DefaultBudget)
	m := f.Session.Map()
	f.nfs = nfs.NewServer(nfs.Options{Unkept: unkept, FS: f.FS, DB: f.DB, Secret: m.Secret, ClusterID: m.ID, Budget: budget, Logger: discard})
	f.s3 = &listener{accepted: make(chan net.Conn), ctx: f.Session.Context()}
	server := &http.Server{
		Handler:     s3.NewHandler(s3.Options{FS: f.FS, Keys: f.keys, Budget: budget, Region: region, Logger: discard}),
		BaseContext: func(net.Listener) context.Context { return f.Session.Context() },
	}
	flow.MeterHeaders(server)
	go server.Serve(f.s3)
	return f
}

// A listener accepts connections until its front-end's session ends.
type listener struct {
	accepted chan net.Conn
	ctx      context.Context
}

func (l *listener) Addr() net.Addr { return loopback }
func (l *listener) Close() error   { return nil }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) serve(conn net.Conn) {
	select {
	case l.accepted <- conn:
	case <-l.ctx.Done():
		conn.Close()
	}
}

// A socket is the server's end of a connection that carries one request. Its
// client never hangs up, so only its age can tell that a request is unwanted.
type socket struct {
	net.Conn
	arrived time.Time
}

func (s socket) Arrived() time.Time    { return s.arrived }
func (s socket) ReceivedBy() time.Time { return s.arrived }
func (s socket) PeerClosed() bool      { return false }
func (s socket) Answering()            {}
func (s socket) Trust()                {}
func (s socket) Reset()                { s.Close() }
func (s socket) RemoteAddr() net.Addr  { return loopback }

// A route is the way by which one copy of a request reaches a front-end.
type route struct {
	*frontend
	// unread, if not nil, returns when the front-end gets round to reading the request.
	unread func()
	// headers are added to every S3 request.
	headers []string
}

// exchange sends a request on a new connection, and lets receive read the answer.
func (r route) exchange(serve func(net.Conn), request []byte, receive func(io.Reader) error) error {
	near, far := net.Pipe()
	defer near.Close()
	arrived := time.Now()
	go near.Write(request)
	if r.unread != nil {
		r.unread()
	}
	go serve(socket{far, arrived})
	return receive(near)
}

// RoundTrip implements nfsclient.Transport, for calls that read no data.
func (r route) RoundTrip(_ context.Context, call *nfsclient.Call) error {
	const lastFragment, replyHeader = 1 << 31, 24
	message := bytes.NewBuffer(bytes.Clone(call.Message))
	if call.Payload != nil {
		message.ReadFrom(io.NewSectionReader(call.Payload, 0, call.Payload.Size()))
		message.Write(make([]byte, -message.Len()&3))
	}
	record := binary.BigEndian.AppendUint32(nil, lastFragment|uint32(message.Len()))
	serve := func(conn net.Conn) { r.nfs.ServeConn(r.Session.Context(), conn) }
	return r.exchange(serve, append(record, message.Bytes()...), func(conn io.Reader) error {
		var mark uint32
		if err := binary.Read(conn, binary.BigEndian, &mark); err != nil {
			return fmt.Errorf("%w: %w", nfsclient.ErrBroken, err)
		}
		reply := make([]byte, mark&^lastFragment)
		if _, err := io.ReadFull(conn, reply); err != nil {
			return fmt.Errorf("%w: %w", nfsclient.ErrBroken, err)
		}
		if code := binary.BigEndian.Uint32(reply[replyHeader-4:]); code != 0 {
			return nfsclient.RPCError{Code: code}
		}
		call.Reply = reply[replyHeader:]
		return nil
	})
}

// Close implements nfsclient.Transport.
func (route) Close() error { return nil }

// An s3Reply has the parts of an answer that the tests use.
type s3Reply struct {
	ETag     string
	UploadID string `xml:"UploadId"`
	// A refusal has a Code. So has each key that a DeleteObjects could not delete.
	Code       string
	KeysFailed []string `xml:"Error>Code"`
}

// http sends an S3 request. Each header is given as "Name: value".
func (r route) http(as *user, method, target string, body []byte, headers ...string) (s3Reply, error) {
	var reply s3Reply
	request, err := r.signed(as, method, target, body, headers...)
	if err != nil {
		return reply, err
	}
	err = r.exchange(r.s3.serve, request, func(conn io.Reader) error {
		response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: method})
		if err != nil {
			return fmt.Errorf("%w: %w", s3client.ErrBroken, err)
		}
		reply.ETag = response.Header.Get("ETag")
		if err := xml.NewDecoder(response.Body).Decode(&reply); err != nil && err != io.EOF {
			return fmt.Errorf("%w: %w", s3client.ErrBroken, err)
		}
		if len(reply.KeysFailed) > 0 {
			reply.Code = reply.KeysFailed[0]
		}
		if reply.Code != "" || response.StatusCode >= http.StatusMultipleChoices {
			return &s3client.Error{Status: response.StatusCode, Code: reply.Code}
		}
		return nil
	})
	return reply, err
}

// signed returns an S3 request as it is sent.
func (r route) signed(as *user, method, target string, body []byte, headers ...string) ([]byte, error) {
	const unsigned = "UNSIGNED-PAYLOAD"
	request, err := http.NewRequest(method, "http://shoal/"+target, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-Amz-Content-Sha256", unsigned)
	for _, header := range slices.Concat(headers, r.headers) {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	key := aws.Credentials{AccessKeyID: as.key().ID, SecretAccessKey: as.key().Secret}
	if err := signer.SignHTTP(context.Background(), key, request, unsigned, "s3", region, time.Now()); err != nil {
		return nil, err
	}
	var wire bytes.Buffer
	if err := request.Write(&wire); err != nil {
		return nil, err
	}
	return wire.Bytes(), nil
}

var signer = v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
