package restart

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/fsck"
)

// fsck is "shoal fsck". It calls beforeData just before it reads the first strip.
func (s *site) fsck(beforeData func(*sim.Host)) fsck.Report {
	s.Helper()
	host := s.NewHost()
	tool, err := frontend.Open(s.Context(), host, cluster.Options{Seeds: s.seeds(), Tool: true, Logger: s.frontend.Session.Logger()}, 1<<20)
	s.Must(err)
	defer tool.Close()
	if beforeData != nil {
		paused := host.PauseBefore(func(_ int, op *fabric.Op) bool { return op.Space == fabric.Bulk })
		go func() {
			<-paused
			beforeData(host)
			host.Resume()
		}()
	}
	report, err := (&fsck.Checker{Session: tool.Session, DB: tool.DB, Data: tool.Data, FS: tool.FS}).Run(s.Context())
	s.Must(err)
	return report
}

func TestFsckSaysDegradedOnlyWhileTheClusterLacksAnEnclosure(t *testing.T) {
	operate(t, clustertest.Options{}, func(s *site) {
		s.store(8, 1<<20)
		time.Sleep(5 * time.Second) // for the segments to close
		s.awaitHealth()

		cutOffAlone := func(host *sim.Host) {
			host.Cut(1)
			time.AfterFunc(10*time.Second, host.Heal)
		}
		if report := s.fsck(cutOffAlone); report.Verdict != fsck.Clean {
			s.Errorf("only the check was cut off, and it reports %+v", report)
		}

		s.frontend.Session.Close() // With no upkeep, no rebuild can overtake the check.
		s.frontend = s.Start()
		report := s.fsck(func(*sim.Host) { s.Enclosure(1).Freeze() })
		if status := s.status(); report.Verdict != fsck.Degraded || status.Verdict != admin.Degraded {
			s.Errorf("an enclosure is away. The check reports %+v, and status says:\n%s", report, status.Text(false))
		}

		s.Enclosure(1).Thaw()
		s.frontend.WithUpkeep()
		s.awaitHealth()
		if report := s.fsck(nil); report.Verdict != fsck.Clean {
			s.Errorf("the enclosure is back, and the check reports %+v", report)
		}
	})
}

// It takes the runbook's steps for DATA_DAMAGED, and wants the runbook to have the one without which they fail.
func TestTheRunbookClearsADamagedUploadWhoseBucketWasMoved(t *testing.T) {
	runbook, err := os.ReadFile("../../docs/runbook.md")
	if err != nil {
		t.Fatal(err)
	}
	_, entry, _ := strings.Cut(string(runbook), "### DATA_DAMAGED\n")
	entry, _, _ = strings.Cut(entry, "\n### ")
	if !strings.Contains(strings.Join(strings.Fields(entry), " "), "move that back to the top") {
		t.Error("the runbook does not say to move such a bucket back")
	}

	operate(t, clustertest.Options{}, func(s *site) {
		ctx, f, root := s.Context(), s.frontend, fs.Caller{}
		_, _, err := f.Create(ctx, root, fs.Root, "run1", fs.Spec{Kind: fs.Directory})
		s.Must(err)
		archive, _, err := f.Create(ctx, root, fs.Root, "archive", fs.Spec{Kind: fs.Directory})
		s.Must(err)
		upload, err := f.StartUpload(ctx, root, "run1", "model", nil)
		s.Must(err)
		part := bytes.Repeat([]byte("weights."), 128<<10)
		draft, err := f.Stage(ctx, bytes.NewReader(part), int64(len(part)), func([]byte) {})
		s.Must(err)
		_, err = f.PutPart(ctx, root, "run1", upload.Key, upload.ID, 1, draft, nil)
		s.Must(err)
		_, _, err = f.Rename(ctx, root, fs.Root, "run1", archive.Ino, "run1")
		s.Must(err)
		time.Sleep(5 * time.Second) // for its segment to close
		for _, e := range s.Enclosures() {
			for slot := range 3 {
				e.Drive(slot).Rot(fabric.Bulk, 201)
			}
		}

		want, problems := "/archive/run1/model (unfinished upload "+upload.Name()+")", s.fsck(nil).Problems
		if !slices.ContainsFunc(problems, func(p fsck.Problem) bool { return p.Path == want }) {
			s.Fatalf("the problems are %+v", problems)
		}
		s.Within(3*time.Minute, func() error {
			status := s.status()
			if !slices.ContainsFunc(status.Problems, func(p admin.Problem) bool { return p.Code == admin.DataDamaged }) {
				return errors.New(status.Text(false))
			}
			return nil
		})
		for bucket, key := range map[string]string{"run1": "model", "archive": "run1/model"} {
			if f.AbortUpload(ctx, root, bucket, key, upload.ID) == nil {
				s.Fatalf("the upload can be aborted in the bucket %s, so the runbook has a step too many", bucket)
			}
		}

		_, _, err = f.Rename(ctx, root, archive.Ino, "run1", fs.Root, "run1")
		s.Must(err)
		s.Must(f.AbortUpload(ctx, root, "run1", upload.Key, upload.ID))
		s.awaitHealth()
		if report := s.fsck(nil); report.Verdict != fsck.Clean {
			s.Errorf("after the abort, the check reports %+v", report)
		}
	})
}
