package s3_test

import (
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
)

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

func TestAPutThatWasSignedLongAgoUndoesNothing(t *testing.T) {
	openbug.OnRequest(t, "LIMIT22", `k holds 3 bytes "old"`)
	r := newRig(t)
	held := r.request(r.a, "PUT", "/bucket/k", "old")
	time.Sleep(5 * time.Second)
	r.put("k", "new")
	replyOf(r.a.client.Do(held))
	r.wantContent("k", "new")
}
