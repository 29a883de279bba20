package s3

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/parallel"
	"shoal/test/stack"
)

func TestAPageOfUploadsHoldsFewOfThem(t *testing.T) {
	const limit = 10
	page := uploadPage{Query: fs.Query{After: "0099", Limit: limit}}
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(5000) {
		page.consider(fs.Upload{ID: fs.Ino(n), Key: fmt.Sprintf("%04d", n)})
		if len(page.uploads) > 3*limit {
			t.Fatalf("it holds %d uploads", len(page.uploads))
		}
	}
	if len(page.uploads) != limit+1 || page.uploads[0].Key != "0100" || page.uploads[limit].Key != "0110" {
		t.Errorf("it has picked %+v", page.uploads)
	}
}

func startUploads(w *stack.World, through []*stack.Frontend, keys []string) []fs.Upload {
	uploads := make([]fs.Upload, len(keys))
	indexes := make([]int, len(keys))
	for i := range indexes {
		indexes[i] = i
	}
	w.Must(parallel.Each(indexes, 64, func(i int) (err error) {
		uploads[i], err = through[i%len(through)].StartUpload(w.Context(), fs.Caller{}, "bucket", keys[i], nil)
		return err
	}))
	return uploads
}

func withBucket(t *testing.T, without []cluster.Feature, test func(*stack.World, []*stack.Frontend)) {
	stack.Run(t, clustertest.Options{Enclosures: 3, Instant: true, Without: without}, func(w *stack.World) {
		all := []*stack.Frontend{w.Start(), w.Start(), w.Start()}
		_, _, err := all[0].Create(w.Context(), fs.Caller{}, fs.Root, "bucket", fs.Spec{Kind: fs.Directory})
		w.Must(err)
		test(w, all)
	})
}

// Some uploads are from before the feature, and some keys are longer than their sort keys.
func TestAPageOfUploadsIsTheSameWhetherOrNotItSeeks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pieces := []string{"a", "b", "a-", "b/", "\xff", strings.Repeat("n", 115) + "/", strings.Repeat("n", 115) + "-"}
	text := func(most int) (s string) {
		for range random.IntN(most + 1) {
			s += pieces[random.IntN(len(pieces))]
		}
		return s
	}
	keys := make([]string, 600)
	for i := range keys {
		for keys[i] = text(5) + "k"; len(slices.MaxFunc(strings.Split(keys[i], "/"), byLength)) > fs.MaxName; {
			keys[i] = text(5) + "k"
		}
	}
	withBucket(t, []cluster.Feature{cluster.SortedUploads}, func(w *stack.World, all []*stack.Frontend) {
		uploads := startUploads(w, all, keys[:40])
		_, err := w.Observe(w.T).Apply(w.Context(), cluster.EnableFeatures())
		w.Must(err)
		time.Sleep(5 * time.Second)
		uploads = append(uploads, startUploads(w, all, keys[40:])...)
		if uploads[0].SortKey != "" || uploads[40].SortKey == "" {
			w.Fatal("the uploads are not of both forms")
		}
		for range 500 {
			marker := uploads[random.IntN(len(uploads))]
			query := uploadPage{Query: fs.Query{
				Prefix:    []string{"", text(2), marker.Key[:random.IntN(len(marker.Key))]}[random.IntN(3)],
				Delimiter: []string{"", "/", "-", "n-n", "\xff"}[random.IntN(5)],
				After:     []string{"", text(3), marker.Key}[random.IntN(3)],
				Limit:     random.IntN(30),
			}, afterID: []string{"", marker.Name()}[random.IntN(2)]}
			got, want := query, query
			w.Must(all[0].Uploads(w.Context(), fs.Caller{}, "bucket", got.seek, got.consider))
			for _, u := range uploads {
				want.consider(u)
			}
			if !slices.EqualFunc(got.uploads, want.uploads, func(a, b listedUpload) bool { return compareUploads(a, b) == 0 }) {
				w.Fatalf("%+v finds %d entries, and should find %d", query, len(got.uploads), len(want.uploads))
			}
		}
		for _, u := range uploads[30:50] {
			w.Must(all[1].AbortUpload(w.Context(), fs.Caller{}, "bucket", u.Key, u.ID))
		}
		left := 0
		w.Must(all[2].Uploads(w.Context(), fs.Caller{}, "bucket", nil, func(fs.Upload) { left++ }))
		if left != len(uploads)-20 {
			t.Errorf("%d uploads of %d are left after 20 were aborted", left, len(uploads))
		}
	})
}

func byLength(a, b string) int { return len(a) - len(b) }

func TestAListingOfUploadsCostsWhatItsPageDoes(t *testing.T) {
	keys := make([]string, 3000)
	for i := range keys {
		keys[i] = fmt.Sprintf("step%d/%0200d", i%2, i)
	}
	withBucket(t, nil, func(w *stack.World, all []*stack.Frontend) {
		startUploads(w, all, keys)
		opsOf := func(seek fs.UploadSeeker, visit func(fs.Upload)) int64 {
			before := all[0].Host.Stats().Ops
			w.Must(all[0].Uploads(w.Context(), fs.Caller{}, "bucket", seek, visit))
			return int64(all[0].Host.Stats().Ops - before)
		}
		whole := opsOf(nil, func(fs.Upload) {})
		for name, q := range map[string]fs.Query{
			"one key":      {Prefix: keys[1500], Limit: maxPage},
			"a short page": {After: keys[1500], Limit: 10},
			"two prefixes": {Delimiter: "/", Limit: maxPage},
		} {
			page := uploadPage{Query: q}
			ops := opsOf(page.seek, page.consider)
			t.Logf("%s takes %d ops, and all take %d", name, ops, whole)
			if len(page.uploads) == 0 || ops > whole/8 {
				t.Fail()
			}
		}
	})
}
