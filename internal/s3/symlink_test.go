package s3_test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
)

func (r *rig) symlink(key, target string) {
	dir := r.lookup(path.Dir("bucket/" + key))
	made, _, err := r.a.fs.Create(r.Context(), fs.Caller{}, dir.Ino, path.Base(key), fs.Spec{Kind: fs.Symlink, Target: target})
	must(made, err)
}

// wantListing lists one item to a page, and all at once. Objects are given as KEY:SIZE.
func (r *rig) wantListing(query, want string) {
	r.Helper()
	for _, pageSize := range []int{1, 1000} {
		var objects, prefixes []string
		for token, more := "", true; more; {
			var page struct {
				Contents              []struct{ Key, Size string }
				CommonPrefixes        []struct{ Prefix string }
				NextContinuationToken string
			}
			target := fmt.Sprintf("/bucket?list-type=2&max-keys=%d&continuation-token=%s&%s", pageSize, token, query)
			xml.Unmarshal([]byte(r.want("200", r.do(r.b, "GET", target, "")).body), &page)
			for _, o := range page.Contents {
				objects = append(objects, o.Key+":"+o.Size)
			}
			for _, p := range page.CommonPrefixes {
				prefixes = append(prefixes, p.Prefix)
			}
			token, more = page.NextContinuationToken, page.NextContinuationToken != ""
		}
		if got := strings.Join(append(objects, prefixes...), " "); got != want {
			r.Errorf("%s, in pages of %d:\n got %s\nwant %s", query, pageSize, got, want)
		}
	}
}

func TestLinksWithinABucketAreFollowed(t *testing.T) {
	for _, isWide := range []bool{false, true} {
		t.Run(fmt.Sprint("wide=", isWide), func(t *testing.T) {
			r := newRig(t)
			if isWide {
				must(0, r.a.fs.Widen(t.Context(), r.lookup(bucket).Ino))
			}
			etag := r.put("blobs/abc", "weights")
			r.put("step-7/config", "{}")
			r.put("latest.txt", "7")
			r.symlink("step-7/model.pt", "../blobs/./abc")
			r.symlink("step-7/loop", "..")
			r.symlink("latest", "step-7/")
			r.symlink("model", "latest/model.pt")

			for _, key := range []string{"step-7/model.pt", "latest/model.pt", "model", "latest/loop/latest/model.pt"} {
				r.wantContent(key, "weights")
			}
			r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/latest", ""))
			r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/model/", ""))
			r.wantListing("prefix=", "blobs/abc:7 latest.txt:1 model:7 step-7/config:2 step-7/model.pt:7")
			r.wantListing("delimiter=/", "latest.txt:1 model:7 blobs/ latest/ step-7/")
			r.wantListing("prefix=latest/", "latest/config:2 latest/model.pt:7")

			// A change never goes through a link, and a condition judges what a reader would find.
			r.want("ParentIsObject", r.do(r.b, "PUT", "/bucket/latest/config", "new"))
			r.want("KeyIsLinked", r.do(r.b, "DELETE", "/bucket/latest/config", ""))
			r.want("KeyIsLinked", r.do(r.b, "DELETE", "/bucket/model?tagging", ""))
			r.want("PreconditionFailed", r.do(r.b, "PUT", "/bucket/model", "new", "If-None-Match: *"))
			r.want("200", r.do(r.b, "PUT", "/bucket/model", "new", "If-Match: "+etag))
			r.want("204", r.do(r.b, "DELETE", "/bucket/step-7/model.pt", ""))
			r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/step-7/model.pt", ""))
			r.wantContent("blobs/abc", "weights")

			r.want("BucketNotEmpty", r.do(r.b, "DELETE", "/bucket", ""))
			r.wantContent("latest/config", "{}")
			for _, key := range []string{"blobs/abc", "latest.txt", "model", "step-7/config"} {
				r.want("204", r.do(r.b, "DELETE", "/bucket/"+key, ""))
			}
			r.want("204", r.do(r.b, "DELETE", "/bucket", ""))
		})
	}
}

func TestNoLinkLeadsOutOfABucket(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/other", ""))
	r.want("200", r.do(r.a, "PUT", "/other/secret", "secret"))
	r.put("d/k", "own")
	r.symlink("d/up", "..")
	for i, target := range []string{
		"../other/secret", "/other/secret", "/d/k", "d/../../other/secret", "d/up/../other/secret", "../bucket/d/k",
		"..", "../other", "missing", "d/k/", "d/k/..", strings.Repeat("./", 2000) + "d/k", strings.Repeat("n", 300), "bad13",
	} {
		name := fmt.Sprint("bad", i)
		r.symlink(name, target)
		for _, key := range []string{name, name + "/secret", name + "/other/secret"} {
			r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/"+key, ""))
			r.want("NoSuchKey", r.do(r.b, "PUT", "/bucket/loot", "", "X-Amz-Copy-Source: bucket/"+key))
		}
		r.wantListing("prefix="+name+"/", "")
	}
	r.wantListing("delimiter=/", "d/")
	r.wantListing("prefix=", "d/k:3")
}

func TestAConditionNeverLetsWhatItCannotSeeBeDestroyed(t *testing.T) {
	r := newRig(t)
	r.put("step-100/model", "weights")
	r.symlink("latest", "step-100")
	r.symlink("absolute", "/mnt/corpus")
	r.symlink("lock", "host.1234")
	r.create("fifo", fs.Spec{Kind: fs.FIFO})
	for _, name := range []string{"latest", "absolute", "lock", "fifo"} {
		before := r.lookup("bucket/" + name)
		r.want("KeyIsNotAnObject", r.do(r.a, "PUT", "/bucket/"+name, "new", "If-None-Match: *"))
		r.do(r.a, "DELETE", "/bucket/"+name, "", `If-Match: "d41d8cd98f00b204e9800998ecf8427e"`)
		if r.lookup("bucket/"+name).Ino != before.Ino {
			t.Errorf("%s has been replaced", name)
		}
	}
}

func TestAnObjectIsNoMoreOpenThanWhatTheLinkThatItReplacesLedTo(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"private", "closed/file", "open/file"} {
		r.put(key, "content")
	}
	r.chmod("bucket/private", 0o600)
	r.chmod("bucket/closed", 0o750)
	for target, want := range map[string]uint32{
		"private": 0o600, "closed/file": 0o640, "/mnt/unknown": 0o600, "open/file": 0o644, "missing": 0o644, "closed": 0o644,
	} {
		r.symlink("link", target)
		r.put("link", "new")
		if got := r.lookup("bucket/link").Mode; got != want {
			t.Errorf("in place of a link to %s: mode %o, want %o", target, got, want)
		}
		r.want("204", r.do(r.a, "DELETE", "/bucket/link", ""))
	}
}

func TestADirectorysKeyIsNotDeletedThroughALink(t *testing.T) {
	r := newRig(t)
	r.put("run/logs/", "")
	r.put("run/implied/k", "")
	r.symlink("latest", "run")
	r.want("KeyIsLinked", r.do(r.a, "DELETE", "/bucket/latest/logs/", ""))
	r.want("204", r.do(r.a, "DELETE", "/bucket/latest/implied/", ""))
	r.want("204", r.do(r.a, "DELETE", "/bucket/latest/logs", ""))
}

func TestDatesOfExpiryAreThoseAtWhichAKeyOrAnUploadGoes(t *testing.T) {
	r := newRig(t)
	r.put("scratch/f", "")
	r.put("kept/f", "")
	r.symlink("kept/link", "../scratch/f")
	r.symlink("scratch/link", "../kept/f")
	r.want("200", r.do(r.a, "PUT", "/bucket?lifecycle", `<LifecycleConfiguration><Rule><ID>r</ID><Status>Enabled</Status>
		<Filter><Prefix>scratch/</Prefix></Filter><Expiration><Days>3</Days></Expiration>
		<AbortIncompleteMultipartUpload><DaysAfterInitiation>30</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>`))
	for key, expires := range map[string]bool{"kept/link": true, "scratch/link": false} {
		if got := r.do(r.a, "HEAD", "/bucket/"+key, "").header.Get("X-Amz-Expiration"); (got != "") != expires {
			t.Errorf("%s has the expiration %q", key, got)
		}
	}
	date := r.want("200", r.do(r.a, "POST", "/bucket/scratch/k?uploads", "")).header.Get("X-Amz-Abort-Date")
	if left := time.Until(must(http.ParseTime(date))).Round(24 * time.Hour); left != 7*24*time.Hour {
		t.Errorf("the upload is said to have %v", left)
	}
}
