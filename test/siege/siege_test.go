// Package siege_test holds thousands of hostile connections open to a real front-end.
// It checks that a client with rights is still served, and that memory stays bounded.
package siege_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"shoal/internal/access"
	"shoal/internal/clusterfile"
	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/nfs/xdr"
	"shoal/internal/nfsclient"
	"shoal/test/testtier"
)

const (
	attackers = 10_000
	// An attacker that has been thrown out comes back after this long.
	comeBackAfter = 2 * time.Second
	// Honest clients keep coming for this long, once every attacker has connected.
	siegeTime = 4 * time.Second

	// These are the limits. An honest visit is some ten requests, none of them retried.
	maxVisitTime = 10 * time.Second
	// Strangers can fill only the table of connections. Clients with rights can also
	// fill the budget, and the blocks of package fs.
	maxResidentForStrangers = 512 * mebibyte
	maxResident             = 1536 * mebibyte

	mebibyte = 1 << 20
)

// An attack is what one hostile connection does. It never reads.
type attack struct {
	addr    string
	from    net.IP // nil for the honest clients' address
	opening []byte
	trickle bool // goes on with a byte a second
}

type scene struct {
	*testing.T
	cluster        *local.Cluster
	frontend       clusterfile.Frontend
	s3, nfs, admin string // addresses
	honest         aws.Credentials
}

func build(t *testing.T) (binary string) {
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	binary = localtest.Binary(t)
	claimTheMachine(t)
	return binary
}

func TestStrangers(t *testing.T) {
	binary := build(t)
	var manyFields []byte
	for i := 0; len(manyFields) < 60<<10; i++ {
		manyFields = fmt.Appendf(manyFields, "%x:\n", i)
	}
	const start = "GET / HTTP/1.1\r\nHost: x\r\n"
	overHTTP := func(addr string) []attack {
		return []attack{
			{addr: addr},
			{addr: addr, opening: []byte(start + "X-Slow: "), trickle: true},
			{addr: addr, opening: append([]byte(start+"\r\n"+start), manyFields[:4000]...)},
			{addr: addr, opening: []byte("PUT /b/k HTTP/1.1\r\nHost: x\r\nContent-Length: 100000\r\n\r\n"), trickle: true},
		}
	}
	overNFS := func(addr string) []attack {
		return []attack{
			{addr: addr},
			{addr: addr, opening: []byte{0, 0, 0, 4}},
			{addr: addr, opening: startOfWrite(make([]byte, 28)), trickle: true},
		}
	}
	for name, attacks := range map[string]func(*scene) []attack{
		"NFS":   func(s *scene) []attack { return overNFS(s.nfs) },
		"S3":    func(s *scene) []attack { return overHTTP(s.s3) },
		"admin": func(s *scene) []attack { return overHTTP(s.admin) },
		"long headers among all the rest": func(s *scene) []attack {
			long := attack{addr: s.s3, opening: append([]byte(start), manyFields...)}
			return append(append(overHTTP(s.s3), overNFS(s.nfs)...), long)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, binary)
			s.withstand(maxResidentForStrangers, attacks(s))
		})
	}
}

// These attackers have an access key, or a host that may mount. They start every
// kind of large transfer, and finish none.
func TestClientsWithRights(t *testing.T) {
	binary := build(t)
	s := newScene(t, binary)
	var key access.Key
	create := exec.Command(binary, "key", "create", "hostile", "--cluster", s.cluster.Path, "--json", "--uid", "0", "--gid", "0", "--grant", "*=read-write")
	if err := json.Unmarshal(must(create.Output()), &key); err != nil {
		t.Fatal(err)
	}
	hostile := aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}
	must(s.exchange(t.Context(), "PUT", "/bucket/large", make([]byte, 16*mebibyte)))
	startOf := func(method, target string, bodySize int) []byte {
		var wire bytes.Buffer
		s.signed(t.Context(), hostile, method, target, make([]byte, bodySize)).Write(&wire)
		return wire.Bytes()[:min(wire.Len(), 4096)]
	}
	client := must(nfsclient.Dial(t.Context(), s.nfs))
	defer client.Close()
	root := must(client.Mount(t.Context(), "/"))

	s.withstand(maxResident, []attack{
		{addr: s.s3, opening: startOf("PUT", "/bucket/short", 100<<10), trickle: true},
		{addr: s.s3, opening: startOf("PUT", "/bucket/long", 8*mebibyte), trickle: true},
		{addr: s.s3, opening: startOf("POST", "/bucket?delete", 4*mebibyte), trickle: true},
		{addr: s.s3, opening: startOf("GET", "/bucket/large", 0)},
		{addr: s.nfs, from: net.IPv4(127, 0, 0, 2), opening: startOfWrite([]byte(root)), trickle: true},
	})
}

// startOfWrite returns the first 4 KiB of an NFS WRITE of a mebibyte.
func startOfWrite(handle []byte) []byte {
	const lastFragment, nfsProgram, procWrite = 1 << 31, 100003, 7
	var call xdr.Encoder
	call.Uint32(lastFragment|mebibyte, 1, 0, 2, nfsProgram, 3, procWrite, 0, 0, 0, 0)
	call.Opaque(handle)
	return append(call, make([]byte, 4096-len(call))...)
}

func newScene(t *testing.T, binary string) *scene {
	c := localtest.Start(t, local.Options{Binary: binary, Shape: local.Shape{Frontends: 1}})
	f := c.File.Frontends[0]
	s := &scene{
		T: t, cluster: c, frontend: f,
		s3: strings.TrimPrefix(f.S3, "http://"), nfs: f.NFS, admin: strings.TrimPrefix(f.Admin, "http://"),
		honest: aws.Credentials{AccessKeyID: c.File.AccessKey, SecretAccessKey: c.File.SecretKey},
	}
	must(s.exchange(t.Context(), "PUT", "/bucket", nil))
	return s
}

// withstand shares the attacks out among the attackers, and meanwhile sends honest clients.
func (s *scene) withstand(maxResident int64, attacks []attack) {
	veteran := must(nfsclient.Dial(s.Context(), s.nfs))
	defer veteran.Close()
	root := must(veteran.Mount(s.Context(), "/"))
	must(veteran.GetAttr(s.Context(), root))

	var connected, ended sync.WaitGroup
	defer ended.Wait()
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	connected.Add(attackers)
	for i := range attackers {
		ended.Go(func() { attacks[i%len(attacks)].persist(ctx, s.T, sync.OnceFunc(connected.Done)) })
	}
	connected.Wait()

	var slowest time.Duration
	for start := time.Now(); time.Since(start) < siegeTime; time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		if err := s.visit(); err != nil {
			s.Errorf("an honest client failed after %v: %v", time.Since(began), err)
			break
		}
		slowest = max(slowest, time.Since(began))
	}
	if _, err := veteran.GetAttr(s.Context(), root); err != nil {
		s.Errorf("a client that was idle throughout has lost its connection: %v", err)
	}
	resident := peakResident(s.frontend.PID)
	s.Logf("the slowest visit took %v, and the front-end had at most %d MiB", slowest.Round(time.Millisecond), resident/mebibyte)
	if resident > maxResident {
		s.Errorf("that is more than %d MiB", maxResident/mebibyte)
	}
}

// persist keeps one connection open, as far as the front-end lets it, until ctx ends.
func (a attack) persist(ctx context.Context, t *testing.T, connected func()) {
	defer connected()
	dialer := net.Dialer{KeepAlive: -1}
	if a.from != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: a.from}
	}
	for {
		conn, err := dialer.DialContext(ctx, "tcp", a.addr)
		if err == nil {
			a.occupy(ctx, conn.(*net.TCPConn), connected)
		} else if ctx.Err() == nil && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("an attacker cannot connect: %v", err)
			return
		}
		if !sleep(ctx, comeBackAfter) {
			return
		}
	}
}

func (a attack) occupy(ctx context.Context, conn *net.TCPConn, connected func()) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetLinger(0)
	conn.SetReadBuffer(4096)
	_, err := conn.Write(a.opening)
	connected()
	var next []byte // even an empty write fails once the connection has been reset
	if a.trickle {
		next = []byte("x")
	}
	for err == nil && sleep(ctx, time.Second) {
		_, err = conn.Write(next)
	}
}

func sleep(ctx context.Context, d time.Duration) (slept bool) {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// visit asks for the front-end's health, and writes and reads a mebibyte over each
// protocol, all on new connections.
func (s *scene) visit() error {
	ctx, cancel := context.WithTimeout(s.Context(), maxVisitTime)
	defer cancel()
	if _, err := send(must(http.NewRequestWithContext(ctx, "GET", s.frontend.Admin+"/healthz", nil))); err != nil {
		return err
	}
	content := bytes.Repeat([]byte("honest, "), mebibyte/8)
	if _, err := s.exchange(ctx, "PUT", "/bucket/honest", content); err != nil {
		return err
	}
	if got, err := s.exchange(ctx, "GET", "/bucket/honest", nil); !bytes.Equal(got, content) {
		return fmt.Errorf("GET returned %d bytes, and %v", len(got), err)
	}
	if _, err := s.exchange(ctx, "GET", "/bucket", nil); err != nil {
		return err
	}
	return s.visitNFS(ctx, content)
}

func (s *scene) visitNFS(ctx context.Context, content []byte) error {
	client, err := nfsclient.Dial(ctx, s.nfs)
	if err != nil {
		return err
	}
	defer client.Close()
	root, err := client.Mount(ctx, "/")
	if err != nil {
		return fmt.Errorf("MOUNT: %w", err)
	}
	file, err := client.Create(ctx, root, "honest", nfsclient.SetAttr{})
	if err != nil {
		return fmt.Errorf("CREATE: %w", err)
	}
	if _, err := client.Write(ctx, file.Handle, 0, content, nfsclient.FileSync); err != nil {
		return fmt.Errorf("WRITE: %w", err)
	}
	got := make([]byte, len(content))
	if _, err := client.Read(ctx, file.Handle, 0, got); !bytes.Equal(got, content) {
		return fmt.Errorf("READ returned other bytes, and %v", err)
	}
	return nil
}

func (s *scene) signed(ctx context.Context, key aws.Credentials, method, target string, body []byte) *http.Request {
	const payload = "UNSIGNED-PAYLOAD"
	request := must(http.NewRequestWithContext(ctx, method, s.frontend.S3+target, bytes.NewReader(body)))
	request.Header.Set("X-Amz-Content-Sha256", payload)
	if err := v4.NewSigner().SignHTTP(ctx, key, request, payload, "s3", s.cluster.File.Region, time.Now()); err != nil {
		s.Fatal(err)
	}
	return request
}

func (s *scene) exchange(ctx context.Context, method, target string, body []byte) ([]byte, error) {
	return send(s.signed(ctx, s.honest, method, target, body))
}

func send(request *http.Request) ([]byte, error) {
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s", request.Method, request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

func peakResident(pid int) int64 {
	status := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))))
	_, figure, _ := strings.Cut(status, "VmHWM:")
	var kibibytes int64
	must(fmt.Sscan(figure, &kibibytes))
	return kibibytes << 10
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
