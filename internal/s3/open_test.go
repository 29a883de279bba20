package s3_test

import (
	"fmt"
	"testing"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/openbug"
)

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
