package s3_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/project"
	"shoal/test/testtier"
)

// limit makes a project, which may use a share of front-end a. It returns a function that lifts the limit.
func (r *rig) limit(path string, share project.Share) (lift func()) {
	must(r.a.fs.AddProject(r.Context(), "/"+path, func(*project.Settings) {}))
	id := project.ID(r.lookup(path).Ino)
	r.a.shares.Store(id, share)
	lift = func() { r.a.shares.Delete(id) }
	r.Cleanup(lift)
	return lift
}

func (r *rig) await(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

// sendAside sends a request to front-end a, and returns once that has read it. The result waits for the reply.
func (r *rig) sendAside(method, target, body string) func() reply {
	isRead := make(chan struct{})
	r.a.pause.Store(new(func() { close(isRead) }))
	replies := make(chan reply, 1)
	go func() { replies <- r.do(r.a, method, target, body) }()
	<-isRead
	return sync.OnceValue(func() reply { return <-replies })
}

// oneByteASecond keeps a project waiting for hours, once it has moved a few thousand.
var oneByteASecond = project.Share{BytesPerSecond: 1}

func batchOf(prefix string, keys int) string {
	var batch strings.Builder
	for i := range keys {
		fmt.Fprintf(&batch, "<Object><Key>%s%d</Key></Object>", prefix, i)
	}
	return "<Delete>" + batch.String() + "</Delete>"
}

func TestABatchStopsWhenItsKeyLosesItsRight(t *testing.T) {
	const keys = 100
	for name, withdraw := range map[string]func(r *rig, id string) error{
		"revoke": func(r *rig, id string) error { return r.b.keys.Revoke(r.Context(), id) },
		"grant":  func(r *rig, id string) error { return r.b.keys.Grant(r.Context(), id, bucket, access.Read) },
	} {
		t.Run(name, func(t *testing.T) {
			root := newRig(t)
			for i := range keys {
				root.put(fmt.Sprint("d/", i), "")
			}
			lift := root.limit(bucket, project.Share{OperationsPerSecond: 1})
			root.exhaust(root, "/bucket/d/0") // Or the front-end would not know whose the batch's first keys are.
			left := func() int { return strings.Count(root.do(root.b, "GET", "/bucket", "").body, "<Key>") }
			key := root.newKey(0, map[string]access.Rights{bucket: access.ReadWrite})
			batch := root.as(key).sendAside("POST", "/bucket?delete", batchOf("d/", keys))
			root.await("the batch has begun", func() bool { return left() < keys })
			must(0, withdraw(root, key.ID))
			before := left()
			lift()

			refused := strings.Count(root.want("200", batch()).body, "<Error>")
			const inFlight = 2
			if after := left(); after != refused || after < before-inFlight {
				t.Errorf("%d keys were left when the right was lost, and %d in the end; %d were refused", before, after, refused)
			}
		})
	}
}

func TestARequestIsJudgedAfterItHasWaitedForItsTurn(t *testing.T) {
	root := newRig(t)
	lift := root.limit(bucket, oneByteASecond)
	key := root.newKey(1000, map[string]access.Rights{bucket: access.Read})
	reader := root.as(key)
	root.exhaust(reader, "/bucket")
	asked := root.a.asked.Load()
	listing := reader.sendAside("GET", "/bucket", "")
	root.await("the listing waits", func() bool { return root.a.asked.Load() > asked })
	must(0, root.b.keys.Revoke(t.Context(), key.ID))
	lift()
	root.want("InvalidAccessKeyId", listing())
}

// exhaust has a client get a target, and waits until its limited project has been charged for that.
func (r *rig) exhaust(client *rig, target string) {
	asked := r.a.asked.Load()
	client.want("200", client.do(r.a, "GET", target, ""))
	r.await("the project is charged", func() bool { return r.a.asked.Load() > asked })
}

func TestAListingDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	root := newRig(t)
	root.put("alice/k", "")
	root.put("bob/k", "")
	lift := root.limit("bucket/alice", oneByteASecond)
	alice := root.as(root.newKey(1000, map[string]access.Rights{"bucket/alice/": access.Read}))
	bob := root.as(root.newKey(1001, map[string]access.Rights{"bucket/bob/": access.Read}))
	root.exhaust(alice, "/bucket?prefix=alice/")

	patience := time.AfterFunc(time.Minute, lift)
	bob.want("200", bob.do(bob.a, "GET", "/bucket?prefix=bob/", ""))
	if !patience.Stop() {
		t.Error("the listing has waited until the other project's limit was lifted")
	}
}

func TestABatchThatWaitsForItsLimitHoldsLittleMemory(t *testing.T) {
	root := newRig(t)
	root.put("d/0", "")
	root.put("d/kept", "")
	lift := root.limit(bucket, project.Share{OperationsPerSecond: 1})
	batch := root.sendAside("POST", "/bucket?delete", batchOf("d/", 1000))
	root.await("the batch has begun", func() bool { return root.do(root.b, "HEAD", "/bucket/d/0", "").outcome == "404" })
	root.await("it holds under a MiB", func() bool { return root.a.budget.Used() < 1<<20 })
	lift()
	root.want("200", batch())
}

func TestPartsAreChargedToTheirProject(t *testing.T) {
	root := newRig(t)
	root.limit(bucket, project.Share{BytesPerSecond: 1 << 40})
	started := root.want("200", root.do(root.b, "POST", "/bucket/k?uploads", "")).body
	_, id, _ := strings.Cut(started, "<UploadId>")
	id, _, _ = strings.Cut(id, "<")
	root.want("200", root.do(root.a, "PUT", "/bucket/k?partNumber=1&uploadId="+id, "part"))
	root.await("the project is charged", func() bool { return root.a.asked.Load() > 0 })
}

func TestADownloadDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	testtier.Long(t)
	root := newRig(t)
	root.put("limited/k", random(64<<20))
	root.put("free/k", random(1<<20))
	lift := root.limit("bucket/limited", project.Share{BytesPerSecond: 16 << 20})
	reader := func() *rig { return root.as(root.newKey(0, map[string]access.Rights{bucket: access.Read})) }
	keys, other := []*rig{reader(), reader()}, reader()
	var readers sync.WaitGroup
	defer readers.Wait()
	defer lift()
	for i := range 60 {
		readers.Go(func() { keys[i%2].do(root.a, "GET", "/bucket/limited/k", "") })
	}
	allHaveBegun := time.Now().Add(6 * time.Second)
	root.await("downloads take all that they can", func() bool { return root.a.budget.Used() > budget*9/32 || time.Now().After(allHaveBegun) })
	root.a.shares.Store(project.ID(root.lookup("bucket/limited").Ino), oneByteASecond)
	time.Sleep(3 * time.Second)

	patience := time.AfterFunc(10*time.Second, lift)
	other.want("200", other.do(root.a, "GET", "/bucket/free/k", ""))
	if !patience.Stop() {
		t.Error("it has waited until the other project's limit was lifted")
	}
}

// The key's last GET in the bucket was in the limited project, and the front-end has not seen the other directory.
func TestAGetInANewDirectoryDoesNotWaitForAnotherProjectsLimit(t *testing.T) {
	r := newRig(t)
	r.put("limited/large", random(64<<10))
	r.want("200", r.do(r.b, "PUT", "/bucket/free/k", "content"))
	lift := r.limit("bucket/limited", oneByteASecond)
	r.exhaust(r, "/bucket/limited/large")
	patience := time.AfterFunc(20*time.Second, lift)
	r.want("200", r.do(r.a, "GET", "/bucket/free/k", ""))
	if !patience.Stop() {
		t.Error("it has waited until the other project's limit was lifted")
	}
}
