package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"shoal/internal/admin"
	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/replica"
	"shoal/test/testtier"
)

var keepCopy = flag.String("keep-copy", "", "write a new sample of the copies' format into this `directory`")

// A remote is a store as a command is told of it.
type remote struct{ endpoint, accessKey, secretKey string }

func (o *operator) asRemote() remote {
	return remote{o.file.Frontends[0].S3, o.file.AccessKey, o.file.SecretKey}
}

// command has none of the test's own variables, which might lead to a real store.
func (r remote) command(o *operator, args ...string) *exec.Cmd {
	cmd := exec.Command(binary, append(args, "--json")...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	cmd.Env = []string{
		"GORACE=" + os.Getenv("GORACE"), clusterVariable + "=" + o.path,
		"AWS_ENDPOINT_URL=" + r.endpoint, "AWS_ACCESS_KEY_ID=" + r.accessKey, "AWS_SECRET_ACCESS_KEY=" + r.secretKey,
	}
	return cmd
}

func (r remote) run(o *operator, args ...string) []byte {
	o.Helper()
	out, err := r.command(o, args...).CombinedOutput()
	if err != nil {
		o.Fatalf("shoal %q: %v\n%s", args, err, out)
	}
	return out
}

func (r remote) replicate(o *operator, args ...string) (report replica.Report) {
	o.Helper()
	o.must(json.Unmarshal(r.run(o, append([]string{"replicate", "run"}, args...)...), &report))
	return report
}

func (r remote) refused(o *operator, words string, args ...string) {
	o.Helper()
	out, err := r.command(o, args...).CombinedOutput()
	if text := string(out); err == nil || strings.Count(text, "\n") != 1 || !strings.Contains(text, words) || r.showsIn(text) {
		o.Errorf("shoal %q: want one line with %q and no key, got %v and:\n%s", args, words, err, out)
	}
}

func (r remote) showsIn(text string) bool {
	return strings.Contains(text, r.accessKey) || strings.Contains(text, r.secretKey)
}

// behindProxy lets a function see each request first. That returns true if it has answered.
func (r remote) behindProxy(o *operator, intercept func(http.ResponseWriter, *http.Request) bool) (remote, *httptest.Server) {
	store, err := url.Parse(r.endpoint)
	o.must(err)
	proxy := httputil.NewSingleHostReverseProxy(store)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !intercept(w, request) {
			proxy.ServeHTTP(w, request)
		}
	}))
	o.Cleanup(server.Close)
	r.endpoint = server.URL
	return r, server
}

// refuseAsFull repeats the keys, as a careless store might.
func (r remote) refuseAsFull(w http.ResponseWriter) {
	w.WriteHeader(http.StatusInsufficientStorage)
	fmt.Fprintf(w, "<Error><Code>StorageFull</Code><Message>No room\nfor %s and %s</Message></Error>", r.accessKey, r.secretKey)
}

var smallCluster = local.Shape{Frontends: 1, DriveSize: 256 << 20, BufferSize: 32 << 20}

func TestACopyInASecondClusterOutlivesTheFirst(t *testing.T) {
	testtier.Long(t)
	doomed, first := startCluster(t, smallCluster)
	_, second := startAnotherCluster(t, smallCluster)
	vault := second.asRemote()
	first.fillSample("vision")
	vault.refused(first, "no such copy", "restore", "s3://vault/vision", "/vision2")
	var trees []map[string]string
	for _, change := range []func(string){func(string) {}, first.changeSample} {
		change("vision")
		report := vault.replicate(first, "/vision", "s3://vault/vision")
		trees = append(trees, first.survey("/vision/.snapshot/"+report.Snapshot))
	}
	doomed.Stop()

	vault.run(second, "replicate", "verify", "s3://vault/vision")
	vault.run(second, "restore", "s3://vault/vision", "/vision")
	second.expectTree("/vision", trees[1])
	vault.run(second, "restore", "s3://vault/vision", "/older", "--copy", "1")
	second.expectTree("/older", trees[0])
	vault.refused(second, "exists", "restore", "s3://vault/vision", "/vision")
	vault.refused(second, "another project", "replicate", "run", "/vision", "s3://vault/vision")
	vault.refused(second, "another project", "replicate", "prune", "/vision", "s3://vault/vision", "--keep", "1")
	if bucket := second.survey("/vault")[""]; !strings.Contains(bucket, "mode 700") {
		t.Errorf("the bucket is open to the second cluster's users: %s", bucket)
	}
	if *keepCopy != "" {
		second.keep("vault", trees, *keepCopy)
	}
}

func TestARestoreKeepsWhatS3ShowsOfAFileThatNFSHasWritten(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, smallCluster)
	ctx, s3, nfs := t.Context(), o.s3(o.file.AccessKey, o.file.SecretKey), o.nfs()
	o.fillSample("vision")
	top, err := nfs.Mount(ctx, "/vision")
	o.must(err)
	file, err := nfs.Lookup(ctx, top, "doomed")
	o.must(err)
	o.must(errorOf(nfs.Write(ctx, file.Handle, 0, []byte("over"), nfsclient.FileSync)))
	o.asRemote().replicate(o, "/vision", "s3://vault/vision")
	o.asRemote().run(o, "restore", "s3://vault/vision", "/restored")
	for _, key := range []string{"doomed", "private/sparse", "uploaded"} {
		var shown []string
		for _, bucket := range []string{"vision", "restored"} {
			object, err := s3.Head(ctx, bucket, key)
			o.must(err)
			shown = append(shown, describeHeaders(&object)+", mtime "+object.Header("x-amz-meta-mtime"))
		}
		if shown[0] != shown[1] {
			t.Errorf("%s\n  is   %s\n  want %s", key, shown[1], shown[0])
		}
	}
}

const keptTrees = "trees.json"

func (o *operator) keep(bucket string, trees []map[string]string, dir string) {
	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	for key, description := range o.survey("/" + bucket + "/vision") {
		if strings.Contains(description, "sha256") {
			object, err := s3.Get(o.Context(), bucket, "vision"+key)
			o.must(err)
			o.must(os.MkdirAll(filepath.Dir(dir+key), 0o755))
			o.must(os.WriteFile(dir+key, object.Body, 0o644))
		}
	}
	encoded, err := json.MarshalIndent(trees, "", "")
	o.must(err)
	o.must(os.WriteFile(filepath.Join(dir, keptTrees), encoded, 0o644))
}

// Each directory has what one format's first build has written. It is never made again: a new format adds one, with -keep-copy.
func TestThisBuildRestoresEveryKeptCopy(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, smallCluster)
	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	o.must(s3.CreateBucket(t.Context(), "vault"))
	samples := os.DirFS("testdata/copies")
	o.must(fs.WalkDir(samples, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		body, err := fs.ReadFile(samples, key)
		o.must(err)
		return errorOf(s3.Put(t.Context(), "vault", key, body))
	}))
	for format := 1; format <= replica.Format; format++ {
		name := fmt.Sprint("format-", format)
		var trees []map[string]string
		encoded, err := fs.ReadFile(samples, name+"/"+keptTrees)
		o.must(err)
		o.must(json.Unmarshal(encoded, &trees))
		for i, want := range trees {
			to := fmt.Sprintf("/%s-%d", name, i+1)
			o.asRemote().run(o, "restore", "s3://vault/"+name, to, "--copy", fmt.Sprint(i+1))
			o.expectTree(to, want)
		}
	}
	if list := o.run("project", "list"); !strings.Contains(list, "3.0 GiB") || !strings.Contains(list, "2h") {
		t.Errorf("the projects have lost their settings:\n%s", list)
	}
}

// Each case has a project of its own, since the next run must wait for the killed one's session to be evicted.
func TestARunThatIsKilledAtAnyWriteLeavesTheLastCopyWhole(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, smallCluster)
	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	// A run notes its start, writes data, index and manifest, and deletes its note, the last manifest, and that copy's two packs.
	const writes = 8
	var cases sync.WaitGroup
	for step := range int64(writes) {
		cases.Go(func() {
			t.Run(fmt.Sprint(step), func(t *testing.T) {
				o, bucket := &operator{T: t, path: o.path, file: o.file}, fmt.Sprint("project", step)
				args := []string{"/" + bucket, "s3://vault/" + bucket, "--keep", "1"}
				var victim atomic.Pointer[os.Process]
				var left atomic.Int64
				started := make(chan struct{})
				vault, _ := o.asRemote().behindProxy(o, func(_ http.ResponseWriter, r *http.Request) bool {
					if r.Method == http.MethodGet || left.Add(-1) != 0 {
						return false
					}
					<-started
					victim.Load().Kill()
					return true
				})
				o.run("project", "add", "/"+bucket)
				o.must(errorOf(s3.Put(t.Context(), bucket, "file", []byte("old"))))
				vault.replicate(o, args...)
				o.must(errorOf(s3.Put(t.Context(), bucket, "file", []byte("new"))))

				left.Store(step + 1)
				run := vault.command(o, append([]string{"replicate", "run"}, args...)...)
				o.must(run.Start())
				victim.Store(run.Process)
				close(started)
				if err := run.Wait(); err == nil || run.ProcessState.Exited() {
					t.Fatalf("the run was not killed: %v", err)
				}
				want := "old"
				if isListed := step >= 4; isListed {
					want = "new"
				}
				vault.run(o, "restore", args[1], "/"+bucket+"/back", "--only", "file")
				if back, err := s3.Get(t.Context(), bucket, "back"); err != nil || string(back.Body) != want {
					t.Errorf("the newest copy has %q, want %q: %v", back.Body, want, err)
				}
				if report := vault.replicate(o, args...); report.Files != 2 || report.IsFull {
					t.Errorf("the next run reports %+v", report)
				}
				vault.run(o, "replicate", "verify", args[1])
			})
		})
	}
	cases.Wait()
}

func TestAStoreThatIsFullDownOrDamagedGivesAClearErrorAndNoSecret(t *testing.T) {
	testtier.Long(t)
	c, o := startCluster(t, smallCluster)
	const url = "s3://vault/corpus"
	var isFull atomic.Bool
	direct := o.asRemote()
	vault, proxy := direct.behindProxy(o, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !isFull.Load() {
			return false
		}
		direct.refuseAsFull(w)
		return true
	})
	o.store()
	o.run("project", "add", "/corpus")
	vault.replicate(o, "/corpus", url)
	vault.replicate(o, "/corpus", url)

	isFull.Store(true)
	vault.refused(o, "StorageFull", "replicate", "run", "/corpus", url, "--keep", "1")
	if pruned := vault.run(o, "replicate", "prune", "/corpus", url, "--keep", "1"); !strings.Contains(string(pruned), `"expired": 1`) {
		t.Errorf("prune says %s", pruned)
	}
	vault.run(o, "replicate", "add", "/corpus", url, "--every", "1s", "--keep", "2")
	status := o.await(admin.ReplicaFailing)
	shown := []string{fmt.Sprint(status), status.Text(false), o.run("replicate", "list"), o.run("history", "--json")}
	if !strings.Contains(shown[2], "StorageFull") || !strings.Contains(shown[1], "1 of 1 schedules") {
		t.Errorf("the schedule is shown as:\n%s%s", shown[1], shown[2])
	}
	isFull.Store(false)
	eventually(t, "the schedule to catch up", func() bool {
		return slices.ContainsFunc(o.status().Replicas, func(r admin.ReplicaReport) bool { return !r.Newest.IsZero() && r.Failure == "" })
	})
	log, err := os.ReadFile(c.Frontends[0].Log)
	if o.must(err); !strings.Contains(string(log), "StorageFull") || slices.ContainsFunc(append(shown, string(log)), vault.showsIn) {
		t.Errorf("a key shows, or the failure does not, in:\n%s\n%s", log, shown)
	}
	o.run("replicate", "remove", "/corpus", url)

	proxy.Close()
	vault.refused(o, "does not answer", "replicate", "run", "/corpus", url)
	wrong := direct
	wrong.secretKey = "not the secret"
	wrong.refused(o, "SignatureDoesNotMatch", "replicate", "add", "/corpus", url)

	last := direct.replicate(o, "/corpus", url, "--full", "--keep", "1")
	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	for key, description := range o.survey("/vault/corpus/packs") {
		if strings.Contains(description, "hole at 6") { // It is the pack of the data.
			o.must(s3.Delete(t.Context(), "vault", "corpus/packs"+key))
		}
	}
	direct.refused(o, "is missing", "replicate", "verify", url)
	direct.refused(o, "is missing", "restore", url, "/back")
	direct.refused(o, "--full", "replicate", "run", "/corpus", url)
	if report := direct.replicate(o, "/corpus", url, "--full"); report.Number <= last.Number {
		t.Errorf("the full run reports %+v", report)
	}
	o.run("mkdir", "/restored")
	direct.run(o, "restore", url, "/restored/corpus")
}
