package s3_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/nfs/rpc"
)

func (r *rig) unsigned(call string) reply {
	method, target, _ := strings.Cut(call, " ")
	got := replyOf(r.b.client.Do(must(http.NewRequest(method, r.b.server.URL+target, nil))))
	got.request = call
	return got
}

func (r *rig) grantToAnonymous(rights access.Rights) {
	if err := r.a.keys.Grant(r.Context(), access.Anonymous, bucket, rights); err != nil {
		r.Fatal(err)
	}
}

func TestAnonymousReadingNeedsAnOperatorsGrant(t *testing.T) {
	r := newRig(t)
	r.put("k", "public")
	r.put("secret", "private")
	r.chmod("bucket/secret", 0o640)
	r.want("200", r.do(r.a, "PUT", "/other", ""))
	r.want("AccessDenied", r.unsigned("GET /bucket/k"))
	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket/new", "", "X-Amz-Acl: public-read"))
	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket?acl", "", "X-Amz-Acl: public-read"))
	if err := r.a.keys.Grant(t.Context(), access.Anonymous, bucket, access.ReadWrite); !errors.Is(err, access.ErrInvalid) {
		t.Errorf("a grant to write: %v", err)
	}

	r.grantToAnonymous(access.Read)
	if got := r.want("200", r.unsigned("GET /bucket/k")); got.body != "public" {
		t.Errorf("got %q", got.body)
	}
	r.want("200", r.unsigned("GET /bucket?list-type=2"))
	r.want("InvalidRequest", r.unsigned("GET /bucket/k?response-content-type=text/html"))
	for _, call := range []string{
		"GET /bucket/secret", "GET /", "GET /other", "GET /bucket?uploads", "GET /bucket?lifecycle", "GET /bucket?acl",
		"PUT /bucket/k", "DELETE /bucket/k", "POST /bucket?delete", "DELETE /bucket/k?tagging", "DELETE /bucket",
	} {
		r.want("AccessDenied", r.unsigned(call))
	}
	r.want("200", r.do(r.a, "PUT", "/bucket/new", "", "X-Amz-Acl: public-read"))
	r.want("200", r.do(r.a, "PUT", "/bucket/k?acl", "", "X-Amz-Acl: public-read"))
	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket/k?acl", "", "X-Amz-Acl: private"))
	for key, want := range map[string]bool{"k": true, "secret": false} {
		if acl := r.want("200", r.do(r.a, "GET", "/bucket/"+key+"?acl", "")).body; strings.Contains(acl, "AllUsers") != want {
			t.Errorf("%s: %s", key, acl)
		}
	}

	r.grantToAnonymous(access.None)
	r.want("AccessDenied", r.unsigned("GET /bucket/k"))
}

func TestStrangersDoNotOwnTheFilesOfASquashedRoot(t *testing.T) {
	r := newRig(t)
	r.chmod(bucket, 0o1777)
	r.grantToAnonymous(access.Read)
	squashed := fs.Caller{UID: rpc.Nobody, GID: rpc.Nobody}
	for name, spec := range map[string]fs.Spec{
		"home":  {Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o770))}},
		"token": {Kind: fs.Regular, Attrs: fs.Change{Mode: new(uint32(0o660))}},
	} {
		if _, _, err := r.a.fs.Create(t.Context(), squashed, r.lookup(bucket).Ino, name, spec); err != nil {
			t.Fatal(err)
		}
	}
	r.want("AccessDenied", r.unsigned("GET /bucket/token"))
	r.want("AccessDenied", r.unsigned("GET /bucket?prefix=home/"))
	if acl := r.want("200", r.do(r.a, "GET", "/bucket/token?acl", "")).body; strings.Contains(acl, "AllUsers") {
		t.Errorf("it is said to be public: %s", acl)
	}
}

func TestAGrantIsEnoughToWriteInABucketThatS3Made(t *testing.T) {
	r := newRig(t)
	grant := map[string]access.Rights{bucket: access.ReadWrite}
	alice, bob := r.as(r.newKey(1000, grant)), r.as(r.newKey(1001, grant))
	r.want("200", alice.do(r.a, "PUT", "/bucket", "")) // as rclone does first
	alice.put("run/step/a", "alice's")
	bob.put("run/step/b", "bob's")
	bob.put("run/step/a", "bob's")
	alice.wantContent("run/step/a", "bob's")
	r.want("204", alice.do(r.a, "DELETE", "/bucket/run/step/b", ""))

	// None of this opens anything to NFS, or anything that was given a mode or made there.
	_, _, err := r.a.fs.Create(t.Context(), fs.Caller{UID: 1001, GID: 1001}, r.lookup("bucket/run").Ino, "f", fs.Spec{Kind: fs.Regular})
	if !errors.Is(err, fs.ErrAccess) {
		t.Errorf("a create over NFS: %v", err)
	}
	r.create("nfs", fs.Spec{Kind: fs.Directory})
	r.want("AccessDenied", bob.do(r.a, "PUT", "/bucket/nfs/k", ""))
	r.chmod("bucket/run/step", 0o755)
	r.want("AccessDenied", bob.do(r.a, "PUT", "/bucket/run/step/b", ""))
	r.want("AccessDenied", bob.do(r.a, "DELETE", "/bucket?lifecycle", ""))
	r.want("AccessDenied", bob.do(r.a, "DELETE", "/bucket/run/step/a", ""))
}

// A grant on all buckets is what lets users make their own. It must not open each one's to the others.
func TestAGrantOnAllBucketsSharesNone(t *testing.T) {
	r := newRig(t)
	everywhere := map[string]access.Rights{access.AllBuckets: access.ReadWrite}
	alice := r.as(r.newKey(1000, everywhere))
	r.want("200", alice.do(r.a, "PUT", "/alice", ""))
	r.want("200", alice.do(r.a, "PUT", "/alice/run/model", "alice's"))
	for _, grants := range []map[string]access.Rights{everywhere, {access.AllBuckets: access.ReadWrite, "alice": access.Read}} {
		bob := r.as(r.newKey(1001, grants))
		for _, call := range []string{"PUT /alice/new", "PUT /alice/run/model", "DELETE /alice/run/model", "DELETE /alice/run/model?tagging"} {
			method, target, _ := strings.Cut(call, " ")
			r.want("AccessDenied", bob.do(r.b, method, target, ""))
		}
	}
}

func TestAFormUploadIsNotToldThatItIsUnsigned(t *testing.T) {
	r := newRig(t)
	r.want("NotImplemented", replyOf(r.a.client.Post(r.a.server.URL+"/bucket", "multipart/form-data; boundary=b", strings.NewReader("--b--"))))
}

func TestADirectoryThatIsMovedOutOfASharedBucketIsNotShared(t *testing.T) {
	r := newRig(t)
	overNFS := fs.Caller{UID: 1000, GID: 1000}
	owner := r.as(r.newKey(1000, map[string]access.Rights{"mine": access.ReadWrite, "archive": access.ReadWrite}))
	other := r.as(r.newKey(2000, map[string]access.Rights{"archive": access.ReadWrite}))
	archive, _, err := r.a.fs.Create(t.Context(), overNFS, fs.Root, "archive", fs.Spec{Kind: fs.Directory})
	must(archive, err)
	r.want("200", owner.do(r.a, "PUT", "/mine", ""))
	r.want("200", owner.do(r.a, "PUT", "/mine/run/step/model", "weights"))
	if _, _, err := r.a.fs.Rename(t.Context(), overNFS, r.lookup("mine").Ino, "run", archive.Ino, "run"); err != nil {
		t.Fatal(err)
	}
	for _, call := range []string{
		"PUT step/model", "DELETE step/model?tagging", "POST step/new?uploads", "PUT new", "PUT new/k", "PUT step/", "DELETE step/", "DELETE step/model",
	} {
		method, target, _ := strings.Cut(call, " ")
		r.want("AccessDenied", other.do(r.b, method, "/archive/run/"+target, ""))
	}
	r.want("200", owner.do(r.b, "PUT", "/archive/run/step/model", "newer"))
}

func TestADeleteBucketThatIsRefusedDeletesNothing(t *testing.T) {
	r := newRig(t)
	grant := map[string]access.Rights{"team": access.ReadWrite}
	owner, member := r.as(r.newKey(1000, grant)), r.as(r.newKey(2000, grant))
	r.want("200", owner.do(r.a, "PUT", "/team", ""))
	makeAs := func(uid uint32, dir, name string, spec fs.Spec) {
		made, _, err := r.a.fs.Create(t.Context(), fs.Caller{UID: uid, GID: uid}, r.lookup(dir).Ino, name, spec)
		must(made, err)
	}
	link := fs.Spec{Kind: fs.Symlink, Target: "/mnt/corpus"}
	links := strings.Fields("a b c d e f g h i j")
	for _, name := range links {
		makeAs(1000, "team", name, link)
	}
	wantRefusal := func(by *rig) {
		r.want("AccessDenied", by.do(r.a, "DELETE", "/team", ""))
		for _, name := range links {
			r.lookup("team/" + name)
		}
	}
	wantRefusal(member)

	// The owner may not empty this directory.
	makeAs(0, "team", "roots", fs.Spec{Kind: fs.Directory})
	makeAs(0, "team/roots", "link", link)
	wantRefusal(owner)

	r.chmod("team/roots", 0o777)
	r.want("204", owner.do(r.a, "DELETE", "/team", ""))
}

func TestAPutOverAFileOfAnotherGroupOpensItToNobody(t *testing.T) {
	const staff, auditors = 100, 500
	r := newRig(t)
	keyOf := func(uid, gid uint32) *rig {
		return r.as(must(r.a.keys.Create(t.Context(), access.Key{UID: uid, GID: gid, Grants: map[string]access.Rights{bucket: access.ReadWrite}})))
	}
	owner := keyOf(1000, staff)
	for mode, keptOut := range map[uint32]*rig{0o640: keyOf(2000, staff), 0o604: keyOf(3000, auditors)} {
		owner.put("report", "first")
		must(r.a.fs.SetAttr(t.Context(), fs.Caller{}, r.lookup("bucket/report").Ino, fs.Change{GID: new(uint32(auditors)), Mode: &mode}))
		r.want("AccessDenied", keptOut.do(r.a, "GET", "/bucket/report", ""))
		owner.put("report", "second")
		r.want("AccessDenied", keptOut.do(r.a, "GET", "/bucket/report", ""))
	}
}

func TestAnObjectThatWouldBePublicCannotBePutAsPrivate(t *testing.T) {
	const private = "X-Amz-Acl: private"
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/closed/k", "secret", private))
	r.chmod("bucket/closed", 0o700)
	r.grantToAnonymous(access.Read)

	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket/k", "secret", private))
	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket/new/k", "secret", "X-Amz-Acl: bucket-owner-full-control"))
	r.want("AccessDenied", r.do(r.a, "PUT", "/bucket/k", "", private, "X-Amz-Copy-Source: bucket/closed/k"))
	r.want("AccessDenied", r.do(r.a, "POST", "/bucket/k?uploads", "", private))
	r.want("NoSuchKey", r.unsigned("GET /bucket/k"))

	r.want("200", r.do(r.a, "PUT", "/bucket", "", private)) // It exists, so this changes nothing.
	r.want("200", r.do(r.a, "PUT", "/bucket/closed/new/k", "secret", private))
	r.want("AccessDenied", r.unsigned("GET /bucket/closed/new/k"))

	if err := r.a.keys.Grant(t.Context(), access.Anonymous, "future", access.Read); err != nil {
		t.Fatal(err)
	}
	r.want("AccessDenied", r.do(r.a, "PUT", "/future", "", private))
}

func TestAConditionTestsNoGuessAtAFileThatCannotBeRead(t *testing.T) {
	r := newRig(t)
	rightGuess := r.put("secret", "1234")
	r.chmod("bucket/secret", 0o600)
	r.symlink("link", "secret")
	other := r.as(r.newKey(1001, map[string]access.Rights{bucket: access.ReadWrite}))
	for _, key := range []string{"link", "secret"} {
		r.want("PreconditionFailed", other.do(r.a, "PUT", "/bucket/"+key, "", "If-Match: "+rightGuess))
		r.want("PreconditionFailed", other.do(r.a, "DELETE", "/bucket/"+key, "", "If-Match: "+rightGuess))
	}
	listed, err := other.aws(r.a).ListObjectsV2(t.Context(), &awss3.ListObjectsV2Input{Bucket: new(bucket), Prefix: new("secret")})
	r.want("204", other.do(r.a, "DELETE", "/bucket/secret", "", "If-Match: "+*must(listed, err).Contents[0].ETag))
}

func TestAKeyThatMayOnlyWriteTestsNoGuessAtAnObject(t *testing.T) {
	r := newRig(t)
	rightGuess := r.put("pin", "1234")
	writer := r.as(r.newKey(1001, map[string]access.Rights{bucket: access.Write}))
	r.want("PreconditionFailed", writer.do(r.a, "PUT", "/bucket/pin", "1234", "If-Match: "+rightGuess))
	r.want("200", writer.do(r.a, "PUT", "/bucket/pin", "1234", "If-Match: *"))
}

// The grant on all buckets still lets the batch in, and then the permissions deny each key.
func TestABatchWhoseGrantHasJustGoneIsPutOff(t *testing.T) {
	r := newRig(t)
	r.put("k", "kept")
	key := r.newKey(1000, map[string]access.Rights{access.AllBuckets: access.ReadWrite, bucket: access.ReadWrite})
	if err := r.a.keys.Grant(t.Context(), key.ID, bucket, access.None); err != nil {
		t.Fatal(err)
	}
	r.want("ServiceUnavailable", r.as(key).do(r.b, "POST", "/bucket?delete", "<Delete><Object><Key>k</Key></Object></Delete>"))
	r.want("AccessDenied", r.as(key).do(r.b, "DELETE", "/bucket/k", ""))
	r.wantContent("k", "kept")
}
