package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
)

// rclone keeps a file's mtime and MD5 in its user metadata, and believes them before all else.
func TestNewBytesAreNotDescribedByTheOldObjectsHeaders(t *testing.T) {
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/config", "lr: 0.001", "X-Amz-Meta-Mtime: 1700000000", "X-Amz-Meta-Md5chksum: old",
		"Content-Encoding: gzip", "Content-Type: text/yaml", "X-Amz-Tagging: team=vision"))
	file := r.lookup("bucket/config").Ino
	must(r.a.fs.Write(r.Context(), fs.Caller{}, file, 0, []byte("lr: 0.002")))
	must(r.a.fs.SetAttr(r.Context(), fs.Caller{}, file, fs.Change{Mtime: new(fs.Time(1600000000_000000123))}))
	r.want("200", r.do(r.a, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/config"))

	for key, mtime := range map[string]string{"config": "1600000000.000000123", "copy": ""} {
		got := r.want("200", r.do(r.b, "HEAD", "/bucket/"+key, ""))
		for name, want := range map[string]string{
			"X-Amz-Meta-Mtime": mtime, "X-Amz-Meta-Md5chksum": "", "Content-Encoding": "",
			"Content-Type": "text/yaml", "X-Amz-Tagging-Count": "1",
		} {
			if got.header.Get(name) != want {
				t.Errorf("%s has the %s %q, want %q", key, name, got.header.Get(name), want)
			}
		}
	}
}

// As in a rollback, older files come to be at keys that a client has seen.
func TestAKeyThatLeadsToAnOlderFileIsNotCalledUnmodified(t *testing.T) {
	r := newRig(t)
	dir := r.lookup(bucket).Ino
	for _, version := range []string{"old", "new"} {
		for _, key := range []string{".file", ".dir/d/f", ".target/f"} {
			r.put(version+key, version)
		}
		r.create(version+".link", fs.Spec{Kind: fs.Symlink, Target: version + ".target"})
		r.create(version+".filelink", fs.Spec{Kind: fs.Symlink, Target: version + ".target/f"})
	}
	seen := r.want("200", r.do(r.b, "HEAD", "/bucket/new.filelink", "")).header.Get("Last-Modified")
	time.Sleep(1100 * time.Millisecond)

	for _, key := range []string{"file", "dir/d/f", "link/f", "filelink"} {
		name, _, _ := strings.Cut(key, "/")
		for _, move := range [][2]string{{"new.", "aside."}, {"old.", "new."}} {
			if _, _, err := r.a.fs.Rename(r.Context(), fs.Caller{}, dir, move[0]+name, dir, move[1]+name); err != nil {
				t.Fatal(err)
			}
		}
		key = "new." + key
		got := r.want("200", r.do(r.b, "GET", "/bucket/"+key, "", "If-Modified-Since: "+seen))
		r.want("PreconditionFailed", r.do(r.b, "GET", "/bucket/"+key, "", "If-Unmodified-Since: "+seen))
		prefixes := []string{key}
		if name != "link" { // A listing does not descend through a link, or write through one.
			prefixes = append(prefixes, "new.")
			r.want("PreconditionFailed", r.do(r.b, "PUT", "/bucket/"+key, "", "If-Unmodified-Since: "+seen))
		}
		modified := must(http.ParseTime(got.header.Get("Last-Modified")))
		for _, prefix := range prefixes {
			want := "<Key>" + key + "</Key><LastModified>" + modified.Format("2006-01-02T15:04:05")
			if page := r.want("200", r.do(r.b, "GET", "/bucket?prefix="+prefix, "")).body; !strings.Contains(page, want) {
				t.Errorf("the listing lacks %s: %s", want, page)
			}
		}
	}
}
