package fsck_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fsck"
	"shoal/test/stack"
)

func TestFrontendsTakePartInACheckAndHideNothing(t *testing.T) {
	stack.Run(t, clustertest.Options{DriveSize: 1 << 30}, func(w *stack.World) {
		const writers = 24 // Each leaves a segment.
		for i := range writers {
			f := w.Start()
			made, _, err := f.Create(w.Context(), root, fs.Root, fmt.Sprint(i), fs.Spec{Kind: fs.Regular})
			w.Must(err)
			_, err = f.Write(w.Context(), root, made.Ino, 0, content)
			w.Must(err)
			f.Session.Close()
		}
		checker := w.Start()
		checker.Host.Delay(150*time.Millisecond, 150*time.Millisecond)
		check := func() (findings []string) {
			report, err := checker.Fsck(w.Context(), false)
			w.Must(err)
			for _, p := range report.Problems {
				findings = append(findings, p.Fault+" "+p.Path)
			}
			slices.Sort(findings)
			return findings
		}
		helper := w.Start()
		fsck.Help(helper.FS, helper.Data)
		go helper.Jobs().Serve(helper.Session.Context())
		if found := check(); found != nil || helper.Host.Stats().BytesRead < int64(len(content)) {
			t.Fatalf("it finds %q, and the front-end has read %d bytes", found, helper.Host.Stats().BytesRead)
		}

		m := checker.Session.Map()
		for e := range 4 {
			w.Drive(m, m.DrivesOf(m.Drives[3*e].Enclosure)[0]).Rot(fabric.Bulk, 1<<20)
		}
		shared := check()
		helper.Session.Close()
		if alone := check(); len(alone) < writers/2 || !slices.Equal(shared, alone) {
			t.Errorf("with a front-end it finds\n%s\nand alone\n%s", strings.Join(shared, ", "), strings.Join(alone, ", "))
		}
	})
}
