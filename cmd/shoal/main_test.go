package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/clusterfile"
	"shoal/internal/failover"
	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/s3client"
)

const patience = 2 * time.Minute

// binary is the test binary, which acts as shoal when given a command. So the
// nodes run under the race detector whenever the tests do.
var binary string

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		main()
		return
	}
	binary, _ = os.Executable()
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0")
	m.Run()
}

// shoal runs a command to its end.
func shoal(args ...string) (stdout, stderr string, ok bool) {
	var out, errOut strings.Builder
	cmd := exec.Command(binary, args...)
	cmd.Stdout, cmd.Stderr = &out, &errOut
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	err := cmd.Run()
	return out.String(), errOut.String(), err == nil
}

// spawn runs argv until the test ends.
func spawn(t *testing.T, argv ...string) *exec.Cmd {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = "/", []string{}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cmd.Process.Signal(syscall.SIGTERM)
		cmd.Wait()
	})
	return cmd
}

// refused checks that a command fails with one line that holds the given words.
func refused(t *testing.T, words string, args ...string) {
	t.Helper()
	if _, stderr, ok := shoal(args...); ok || strings.Count(stderr, "\n") != 1 || !strings.Contains(stderr, words) {
		t.Errorf("shoal %q: want one line with %q, got success %v and:\n%s", args, words, ok, stderr)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// An operator works on one cluster, through the command line and S3.
type operator struct {
	*testing.T
	path    string
	file    *clusterfile.Cluster
	objects map[string][]byte
}

func startCluster(t *testing.T, shape local.Shape) (*local.Cluster, *operator) {
	t.Parallel()
	return startAnotherCluster(t, shape)
}

func startAnotherCluster(t *testing.T, shape local.Shape) (*local.Cluster, *operator) {
	c := localtest.Start(t, local.Options{Binary: binary, Shape: shape})
	return c, &operator{T: t, path: c.Path, file: c.File}
}

func (o *operator) run(args ...string) string {
	o.Helper()
	stdout, stderr, ok := shoal(append(args, "--cluster", o.path)...)
	if !ok {
		o.Fatalf("shoal %q failed:\n%s%s", args, stdout, stderr)
	}
	return stdout
}

func (o *operator) refused(words string, args ...string) {
	o.Helper()
	refused(o.T, words, append(args, "--cluster", o.path)...)
}

func (o *operator) status() (s admin.Status) {
	o.Helper()
	stdout, stderr, ok := shoal("status", "--json", "--cluster", o.path)
	if err := json.Unmarshal([]byte(stdout), &s); err != nil || ok != s.Healthy {
		o.Fatalf("status ended with success %v and:\n%s%s", ok, stdout, stderr)
	}
	return s
}

func has(s admin.Status, code admin.Code) bool {
	return slices.ContainsFunc(s.Problems, func(p admin.Problem) bool { return p.Code == code })
}

// await polls the status until it has a code, or with none until it is healthy.
func (o *operator) await(code admin.Code) admin.Status {
	o.Helper()
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if s := o.status(); has(s, code) || code == "" && s.Healthy {
			return s
		} else if time.Since(start) > patience {
			o.Fatalf("still waiting for %q:\n%s", code, s.Text(false))
		}
	}
}

func (o *operator) s3(accessKey, secretKey string) *s3client.Client {
	client, err := s3client.New(s3client.Config{
		Endpoints: []string{o.file.Frontends[0].S3}, AccessKey: accessKey, SecretKey: secretKey, Region: o.file.Region,
		Policy: failover.Policy{Patience: patience},
	})
	if err != nil {
		o.Fatal(err)
	}
	o.Cleanup(func() { client.Close() })
	return client
}

// store writes an object for each tier, and verify reads them back.
func (o *operator) store() {
	o.Helper()
	client := o.s3(o.file.AccessKey, o.file.SecretKey)
	if err := client.CreateBucket(o.Context(), "corpus"); err != nil {
		o.Fatal(err)
	}
	o.objects = map[string][]byte{"inline": make([]byte, 100), "buffered": make([]byte, 8<<10), "striped": make([]byte, 6<<20)}
	for key, body := range o.objects {
		rand.Read(body)
		if _, err := client.Put(o.Context(), "corpus", key, body); err != nil {
			o.Fatal(err)
		}
	}
}

func (o *operator) verify() {
	o.Helper()
	client := o.s3(o.file.AccessKey, o.file.SecretKey)
	for key, body := range o.objects {
		if got, err := client.Get(o.Context(), "corpus", key); err != nil || !bytes.Equal(got.Body, body) {
			o.Fatalf("%s does not read back: %v", key, err)
		}
	}
}

func TestAFrontendRefusesUnstableWritesForAll(t *testing.T) {
	refused(t, "use 'shoal mount'", "frontend", "--unstable-writes")
}
