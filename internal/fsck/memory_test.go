package fsck_test

import (
	"fmt"
	"runtime"
	"testing"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// The plan has 40 billion files. A machine of 1 TB can then spend 25 bytes on each.
func TestFsckFitsInMemory(t *testing.T) {
	if testtier.Quick() {
		t.Skip("takes minutes under the race detector")
	}
	c := clustertest.New(t, clustertest.Options{Seed: 1, Instant: true, DriveSize: 1 << 30})
	w := &stack.World{T: t, Cluster: c}
	f, err := w.StartOn(t.Context(), c.NewHost(), 1<<20)
	w.Must(err)
	const files = 100_000
	var dir fs.Attr
	for i := range files {
		if i%1000 == 0 {
			dir, _, err = f.Create(t.Context(), fs.Caller{}, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Directory})
			w.Must(err)
		}
		_, _, err := f.Create(t.Context(), fs.Caller{}, dir.Ino, fmt.Sprintf("sample-%012d.jpg", i), fs.Spec{Kind: fs.Regular})
		w.Must(err)
	}
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := heap()
	var records, peak int64
	census, err := f.Check(t.Context(), func() {
		if records++; records%(files/4) == 0 {
			peak = max(peak, heap())
		}
	})
	w.Must(err)
	if census.Files != files || len(census.Problems) > 0 {
		t.Errorf("it found %d files, and %v", census.Files, census.Problems)
	}
	each := (max(peak, heap()) - before) / files
	runtime.KeepAlive(census)
	t.Logf("%d bytes for each file", each)
	if each > 25 {
		t.Fatalf("fsck holds %d bytes for each file: %d GB for a billion, and %.1f TB for 40 billion", each, each, float64(each)*40/1000)
	}
}
