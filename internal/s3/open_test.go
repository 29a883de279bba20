package s3_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
)

func TestABackupByRcloneKeepsMetadataOfAnyName(t *testing.T) {
	openbug.OnRequest(t, "LIMIT14", `the restored key has the tier ""`)
	must(exec.LookPath("rclone"))
	r := newRig(t)
	r.want("200", r.do(r.a, "PUT", "/bucket/k", "content", "X-Amz-Meta-Tier: gold"))
	if r.followBackupPage(filepath.Join(t.TempDir(), "backup"), "restored") != nil {
		return // A failure is no silent loss.
	}
	if tier := r.want("200", r.do(r.a, "HEAD", "/restored/k", "")).header.Get("X-Amz-Meta-Tier"); tier != "gold" {
		t.Errorf("the restored key has the tier %q", tier)
	}
}

func TestARetryIsToldThatItHasDeletedADirectorysLastKey(t *testing.T) {
	openbug.Certain(t, "LIMIT15", `got NoSuchKey, want 204`)
	r := newRig(t)
	etag := r.put("implied/k", "content")
	for attempt := 1; attempt <= 2; attempt++ {
		r.want("204", r.do(r.a, "DELETE", "/bucket/implied/k", "", "If-Match: "+etag, "Amz-Sdk-Invocation-Id: 1", fmt.Sprint("Amz-Sdk-Request: attempt=", attempt)))
	}
}

func TestATeamCannotShedItsQuotaByARename(t *testing.T) {
	openbug.Certain(t, "BUCKET10", `its bucket is in no project`)
	root := newRig(t)
	team := root.as(root.newKey(1000, map[string]access.Rights{"team": access.ReadWrite}))
	team.want("200", team.do(team.a, "PUT", "/team", ""))
	must(root.a.fs.AddProject(t.Context(), "/team", func(s *project.Settings) { s.Quota = 1 << 20 }))
	root.a.fs.Rename(t.Context(), fs.Caller{UID: 1000}, fs.Root, "team", fs.Root, "aside")
	team.do(team.a, "PUT", "/team", "")
	if root.lookup("team").Project == 0 {
		t.Error("its bucket is in no project")
	}
}
