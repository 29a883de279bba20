package s3_test

import (
	"errors"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/project"
)

func TestAGrantOfAPrefixReachesNothingElse(t *testing.T) {
	root := newRig(t)
	for _, key := range []string{"alice/d/own", "alicex", "bob/secret", "shared/corpus"} {
		root.put(key, key)
	}
	root.symlink("alice/d/inside", "../d/own")
	root.symlink("alice/file", "../bob/secret")
	root.symlink("alice/dir", "../bob")
	root.symlink("alice/round", "../alice/d/own")
	root.symlink("carol", "bob")
	alice := root.as(root.newKey(1000, map[string]access.Rights{
		"bucket/alice/": access.ReadWrite, "bucket/shared/": access.Read, "bucket/carol/": access.ReadWrite,
	}))

	alice.put("alice/new", "new")
	alice.wantContent("alice/d/inside", "alice/d/own")
	alice.want("200", alice.do(alice.a, "PUT", "/bucket/alice/copy", "", "X-Amz-Copy-Source: bucket/shared/corpus"))
	alice.want("200", alice.do(alice.a, "HEAD", "/bucket", ""))
	alice.want("200", alice.do(alice.a, "GET", "/bucket?uploads&prefix=alice/", ""))
	alice.wantListing("prefix=alice/&delimiter=/", "alice/copy:13 alice/new:3 alice/d/")
	for _, prefix := range []string{"alice/dir/", "alice/../bob/", "alice/dir/../bob/", "carol/"} {
		alice.wantListing("prefix="+prefix, "")
	}
	for _, key := range []string{"alice/file", "alice/dir/secret", "alice/round", "carol/secret"} {
		root.want("200", root.do(root.a, "GET", "/bucket/"+key, ""))
		alice.want("NoSuchKey", alice.do(alice.a, "GET", "/bucket/"+key, ""))
		alice.want("NoSuchKey", alice.do(alice.a, "PUT", "/bucket/alice/stolen", "", "X-Amz-Copy-Source: bucket/"+key))
	}
	alice.want("AccessDenied", alice.do(alice.a, "PUT", "/bucket/alice/stolen", "", "X-Amz-Copy-Source: bucket/bob/secret"))
	for _, call := range []string{
		"GET /bucket/bob/secret", "GET /bucket/alicex", "PUT /bucket/alice", "PUT /bucket/shared/corpus", "DELETE /bucket/bob/secret",
		"GET /bucket", "GET /bucket?prefix=alice", "GET /bucket?versions", "GET /bucket?uploads", "POST /bucket/bob/new?uploads",
		"GET /bucket/bob/secret?prefix=alice/", "GET /bucket?lifecycle&prefix=alice/", "DELETE /bucket?tagging", "DELETE /bucket",
	} {
		method, target, _ := strings.Cut(call, " ")
		alice.want("AccessDenied", alice.do(alice.a, method, target, ""))
	}
	for key, outcome := range map[string]string{"alice/new": "200", "bob/secret": "AccessDenied"} {
		signed := must(awss3.NewPresignClient(alice.aws(alice.a)).PresignGetObject(t.Context(), &awss3.GetObjectInput{Bucket: aws.String(bucket), Key: &key}))
		alice.want(outcome, replyOf(alice.a.client.Get(signed.URL)))
	}

	batch := must(alice.aws(alice.a).DeleteObjects(t.Context(), &awss3.DeleteObjectsInput{
		Bucket: aws.String(bucket),
		Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("alice/d/own")}, {Key: aws.String("shared/corpus")}}},
	}))
	if len(batch.Deleted) != 1 || len(batch.Errors) != 1 || *batch.Errors[0].Code != "AccessDenied" {
		t.Errorf("the batch deleted %d keys, and refused %d", len(batch.Deleted), len(batch.Errors))
	}
	root.want("NoSuchKey", root.do(root.a, "GET", "/bucket/alice/d/own", ""))
	root.wantContent("shared/corpus", "shared/corpus")
}

func TestAGrantOfAPrefixReachesOnlyWhatASnapshotHadBelowIt(t *testing.T) {
	root := newRig(t)
	for _, key := range []string{"home/alice/d/own", "home/bob/gift/secret", "staff/secret"} {
		root.put(key, key)
	}
	must(root.a.fs.AddProject(t.Context(), "/bucket", func(*project.Settings) {}))
	must(root.a.fs.CreateSnapshot(t.Context(), root.lookup(bucket).Ino, "v1"))
	for from, to := range map[string]string{"home/alice/d": "home/alice/e", "home/bob/gift": "home/alice/gift", "staff": "guest"} {
		fromDir, toDir := root.lookup(path.Dir("bucket/"+from)), root.lookup(path.Dir("bucket/"+to))
		_, _, err := root.a.fs.Rename(t.Context(), fs.Caller{}, fromDir.Ino, path.Base(from), toDir.Ino, path.Base(to))
		must(0, err)
	}
	alice := root.as(root.newKey(1000, map[string]access.Rights{"bucket/home/alice/": access.ReadWrite, "bucket/guest/": access.Read}))

	alice.wantContent("home/alice/.snapshot/v1/d/own", "home/alice/d/own")
	alice.wantContent("home/alice/e/.snapshot/v1/own", "home/alice/d/own")
	for _, past := range []string{"home/alice/gift/.snapshot/v1/", "guest/.snapshot/v1/"} {
		alice.want("AccessDenied", alice.do(alice.a, "GET", "/bucket/"+past+"secret", ""))
		alice.want("AccessDenied", alice.do(alice.a, "GET", "/bucket?prefix="+past, ""))
		alice.want("AccessDenied", alice.do(alice.a, "PUT", "/bucket/home/alice/stolen", "", "X-Amz-Copy-Source: bucket/"+past+"secret"))
		for _, scope := range []string{bucket, "bucket/" + past} {
			granted := root.as(root.newKey(1000, map[string]access.Rights{scope: access.Read}))
			granted.want("200", granted.do(granted.a, "GET", "/bucket/"+past+"secret", ""))
		}
	}
}

func TestAnExpiredKeyIsRefusedUntilItIsProlonged(t *testing.T) {
	root := newRig(t)
	key := root.newKey(0, map[string]access.Rights{bucket: access.ReadWrite})
	guest := root.as(key)
	must(0, root.a.keys.SetExpiry(t.Context(), key.ID, time.Now().Add(-time.Second)))
	for _, method := range []string{http.MethodGet, http.MethodPut} {
		if got := guest.want("InvalidAccessKeyId", guest.do(guest.b, method, "/bucket/k", "")); !strings.Contains(got.body, "expired") {
			t.Errorf("%s: %s", method, got.body)
		}
	}
	must(0, root.a.keys.SetExpiry(t.Context(), key.ID, time.Now().Add(time.Hour)))
	guest.put("k", "back")
}

func TestATeamCannotRemoveItsProject(t *testing.T) {
	root := newRig(t)
	team := root.as(root.newKey(1000, map[string]access.Rights{access.AllBuckets: access.ReadWrite}))
	for name, top := range map[string]string{"top": "top", "holder": "holder/below"} {
		team.want("200", team.do(team.a, "PUT", "/"+name, ""))
		team.want("200", team.do(team.a, "PUT", "/"+top+"/k", ""))
		made := must(root.a.fs.AddProject(t.Context(), "/"+top, func(*project.Settings) {}))
		team.want("204", team.do(team.a, "DELETE", "/"+top+"/k", ""))

		if got := team.do(team.a, "DELETE", "/"+name, ""); got.outcome != "AccessDenied" && got.outcome != "BucketNotEmpty" {
			t.Errorf("DeleteBucket of %s: %s", name, got.outcome)
		}
		parent := fs.Root
		if name != top {
			parent = root.lookup(name).Ino
		}
		if _, err := root.a.fs.Rmdir(t.Context(), fs.Caller{UID: 1000}, parent, path.Base(top)); !errors.Is(err, fs.ErrAccess) {
			t.Errorf("rmdir of %s: %v", top, err)
		}
		if project.ID(root.lookup(top).Project) != made.ID {
			t.Errorf("%s is no project any more", top)
		}
		root.want("204", root.do(root.a, "DELETE", "/"+name, ""))
	}
}

func TestTheTopOfAGrantIsFoundToBeNoFile(t *testing.T) {
	root := newRig(t)
	root.put("alice/notes", "")
	root.put("file", "")
	alice := root.as(root.newKey(1000, map[string]access.Rights{"bucket/alice/": access.Read, "bucket/file/": access.Read}))
	for key, want := range map[string]string{"alice": "404", "file": "403", "bob": "403"} {
		alice.want(want, alice.do(alice.a, "HEAD", "/bucket/"+key, ""))
	}
}
