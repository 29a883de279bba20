package s3_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
)

func (r *rig) listAll(prefix, delimiter string, pageSize int32) (names []string) {
	input := &awss3.ListObjectsV2Input{Bucket: new(bucket), Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageSize}
	for pages := awss3.NewListObjectsV2Paginator(r.aws(r.b), input); pages.HasMorePages(); {
		page, start := must(pages.NextPage(r.Context())), len(names)
		for _, o := range page.Contents {
			names = append(names, *o.Key)
		}
		for _, c := range page.CommonPrefixes {
			names = append(names, *c.Prefix)
		}
		slices.Sort(names[start:])
	}
	return names
}

func (r *rig) eachDrive(do func(*sim.Drive)) {
	m := r.a.session.Map()
	for id := range m.Drives {
		do(r.cluster.Drive(m, cluster.DriveID(id)))
	}
}

// This directory is too large for a leaf, so its lanes must be merged.
func TestLargeDirectoryListsInOrder(t *testing.T) {
	r := newRig(t)
	var keys []string
	for i := range 150 {
		for _, ending := range []string{"-", ".d/k", "/k", "/l", "0x"} {
			keys = append(keys, fmt.Sprint("d/n", i, ending))
		}
	}
	var group sync.WaitGroup
	for share := range slices.Chunk(keys, 50) {
		group.Go(func() {
			for _, key := range share {
				r.put(key, "")
			}
		})
	}
	group.Wait()
	for _, prefix := range []string{"d/", "d/n1", "d/n1.", "d/n14/"} {
		for _, delimiter := range []string{"", "/", "."} {
			if got, want := r.listAll(prefix, delimiter, 37), naiveListing(keys, prefix, delimiter); !slices.Equal(got, want) {
				t.Errorf("prefix %q, delimiter %q:\n got %q\nwant %q", prefix, delimiter, got, want)
			}
		}
	}
}

// Each delete tries to remove the directories that another writer's put needs.
func TestPruningNeverLosesAKey(t *testing.T) {
	r := newRig(t)
	var group sync.WaitGroup
	for i, f := range []*frontend{r.a, r.b, r.a, r.b} {
		group.Go(func() {
			// The put is undated: its neighbours prune its path, so on a machine
			// that stalls for half a second a dated one is rightly refused.
			// Package fs has the dated twin of this test, on a simulated clock.
			key := fmt.Sprint("x/y/z/", i)
			for n := 0; n < 40 && !t.Failed(); n++ {
				draft := must(f.fs.Stage(t.Context(), strings.NewReader("x"), 1, nil))
				if _, err := f.fs.Put(t.Context(), fs.Caller{}, bucket, key, draft, fs.Label{}, nil); err != nil {
					t.Errorf("put %s: %v", key, err)
				}
				draft.Discard()
				r.want("200", r.do(f, "GET", "/bucket/"+key, ""))
				r.want("204", r.do(f, "DELETE", "/bucket/"+key, ""))
			}
		})
	}
	group.Wait()
	if left := r.listAll("", "/", 10); left != nil {
		t.Errorf("%q outlived the last key", left)
	}
	r.want("204", r.do(r.a, "DELETE", "/bucket", ""))
}

func TestDownloadKeepsItsVersion(t *testing.T) {
	r := newRig(t)
	old := random(32 << 20) // more than sockets and read-ahead hold
	r.put("k", old)
	response := must(r.a.client.Do(r.request(r.a, "GET", "/bucket/k", "")))
	r.put("k", "new")
	if got := replyOf(response, nil); got.body != old {
		t.Errorf("got %s, with %d bytes", got.outcome, len(got.body))
	}
}

func TestLostDataIsNeverServed(t *testing.T) {
	r := newRig(t)
	content := random(32 << 20)
	r.put("k", content)
	response := must(r.a.client.Do(r.request(r.a, "GET", "/bucket/k", "")))
	defer response.Body.Close()
	r.eachDrive(func(d *sim.Drive) { d.Rot(fabric.Bulk, 5000) })

	if got, err := io.ReadAll(response.Body); err == nil || !strings.HasPrefix(content, string(got)) {
		t.Errorf("the download ended after %d bytes with %v", len(got), err)
	}
	r.want("InternalError", r.do(r.b, "GET", "/bucket/k", ""))
	r.want("InternalError", r.do(r.b, "PUT", "/bucket/copy", "", "X-Amz-Copy-Source: bucket/k"))
	r.want("NoSuchKey", r.do(r.b, "GET", "/bucket/copy", ""))
}

func TestFullClusterSaysSo(t *testing.T) {
	r := newRig(t)
	r.put("k", "old")
	content := random(2 << 20)
	r.eachDrive(func(d *sim.Drive) { d.SetFull(true) })
	r.want("InsufficientStorage", r.do(r.a, "PUT", "/bucket/k", content))
	r.wantContent("k", "old")
	r.eachDrive(func(d *sim.Drive) { d.SetFull(false) })
	r.put("k", content)
}
