package s3_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
)

// The copy is taken apart, so that the change can come between its read and its commit.
func TestACopyOntoItsSourceUndoesNothing(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"put":    func(r *rig) { r.put("k", "new") },
		"delete": func(r *rig) { r.want("204", r.do(r.a, "DELETE", "/bucket/k", "")) },
		"write":  func(r *rig) { must(r.a.fs.Write(r.Context(), fs.Caller{}, r.lookup("bucket/k").Ino, 0, []byte("new"))) },
		"tags": func(r *rig) {
			r.want("200", r.do(r.a, "PUT", "/bucket/k?tagging", "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"))
		},
	} {
		for _, key := range []string{"k", "link"} {
			t.Run(name+" and a copy of "+key, func(t *testing.T) {
				r := newRig(t)
				r.put("k", "old")
				r.symlink("link", "k")
				copyK := []string{"X-Amz-Copy-Source: bucket/" + key, "X-Amz-Metadata-Directive: REPLACE"}
				r.want("200", r.do(r.b, "PUT", "/bucket/k", "", copyK...))

				source := fs.Source{Bucket: bucket, Key: key, Object: must(r.b.fs.Head(t.Context(), fs.Caller{}, bucket, key))}
				draft := must(r.b.fs.Stage(t.Context(), strings.NewReader("old"), 3, func([]byte) {}))
				defer draft.Discard()
				change(r)
				_, err := r.b.fs.PutCopy(t.Context(), fs.Caller{}, bucket, "k", draft, fs.Label{}, nil, source)
				if !errors.Is(err, fs.ErrChanged) && !errors.Is(err, fs.ErrNotFound) {
					t.Errorf("the copy ends with %v", err)
				}
			})
		}
	}
}

func TestAPutOutlivesASelfCopyThatItOverlaps(t *testing.T) {
	r := newRig(t)
	old := random(2 << 20)
	for range 10 {
		etag := r.put("k", old)
		var copying sync.WaitGroup
		copying.Go(func() {
			r.do(r.b, "PUT", "/bucket/k", "", "X-Amz-Copy-Source: bucket/k", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Copy-Source-If-Match: "+etag)
		})
		time.Sleep(5 * time.Millisecond) // Any delay must pass. This one tends to fall within the copy.
		put := r.do(r.a, "PUT", "/bucket/k", "new")
		copying.Wait()
		if put.outcome == "200" {
			r.wantContent("k", "new")
		}
	}
}

func TestADirectorysMarkerCanBeCopiedOntoItself(t *testing.T) {
	r := newRig(t)
	r.put("dir/", "")
	r.put("dir/k", "content")
	r.want("200", r.do(r.b, "PUT", "/bucket/dir/", "", "X-Amz-Copy-Source: bucket/dir/", "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Mode: 0755"))
}
