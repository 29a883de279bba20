package s3_test

import (
	"testing"

	"shoal/internal/access"
	"shoal/internal/fs"
	"shoal/internal/project"
)

func TestAProjectThatIsMovedIntoABucketDoesNotShowItsPast(t *testing.T) {
	r := newRig(t)
	files, top := r.a.fs, r.lookup(bucket).Ino
	move := func(from, to fs.Ino) {
		_, _, err := files.Rename(t.Context(), fs.Caller{}, from, "p", to, "p")
		must(0, err)
	}
	r.put("p/secret", "secret")
	move(top, fs.Root)
	must(files.AddProject(t.Context(), "/p", func(*project.Settings) {}))
	must(files.CreateSnapshot(t.Context(), r.lookup("p").Ino, "v1"))
	must(files.Remove(t.Context(), fs.Caller{}, r.lookup("p").Ino, "secret"))
	move(fs.Root, top)

	guest := r.as(r.newKey(1000, map[string]access.Rights{bucket: access.Read}))
	guest.want("AccessDenied", guest.do(guest.a, "GET", "/bucket/p/.snapshot/v1/secret", ""))
	guest.want("AccessDenied", guest.do(guest.a, "GET", "/bucket?prefix=p/.snapshot/v1/", ""))
	r.wantContent("p/.snapshot/v1/secret", "secret") // Its key has every bucket.
}

func TestARenameWithinABucketHidesNoSnapshot(t *testing.T) {
	r := newRig(t)
	files, top := r.a.fs, r.lookup(bucket).Ino
	r.put("team/runs/p/f", "content")
	must(files.AddProject(t.Context(), "/bucket/team/runs/p", func(*project.Settings) {}))
	must(files.CreateSnapshot(t.Context(), r.lookup("bucket/team/runs/p").Ino, "v1"))
	_, _, err := files.Rename(t.Context(), fs.Caller{}, top, "team", top, "renamed")
	must(0, err)

	guest := r.as(r.newKey(1000, map[string]access.Rights{bucket: access.Read}))
	guest.wantContent("renamed/runs/p/.snapshot/v1/f", "content")
}
