package fsck_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/stack"
)

var large = flag.Bool("large", false, "time a check of 24 enclosures, 1.2 ms away")

// The time is virtual, and so counts only round trips.
func TestALargeDistantCluster(t *testing.T) {
	if !*large {
		t.Skip("give -large")
	}
	const frontends, filesEach, fileSize = 80, 250, 64 << 10
	stack.Run(t, clustertest.Options{Enclosures: 24, Latency: 600 * time.Microsecond}, func(w *stack.World) {
		var writers errgroup.Group
		for i := range frontends {
			f := w.Start()
			writers.Go(func() error {
				var files errgroup.Group
				for n := range filesEach {
					files.Go(func() error {
						attr, _, err := f.Create(w.Context(), root, fs.Root, fmt.Sprint(i, "-", n), fs.Spec{Kind: fs.Regular})
						if err == nil {
							_, err = f.Write(w.Context(), root, attr.Ino, 0, content[:fileSize])
						}
						return err
					})
				}
				return files.Wait()
			})
		}
		w.Must(writers.Wait())
		checker, began := w.Start(), time.Now()
		report, err := checker.Fsck(w.Context(), false)
		w.Must(err)
		if report.Verdict != fsck.Clean {
			t.Errorf("%+v", report)
		}
		t.Logf("%d files and %d pages in %v", report.Files, report.Pages, time.Since(began))
	})
}
