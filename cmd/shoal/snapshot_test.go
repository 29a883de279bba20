package main

import (
	"strings"
	"testing"

	"shoal/internal/local"
	"shoal/internal/s3client"
)

// TestSnapshotCommands checks the commands and S3's errors. Package projects has the races.
func TestSnapshotCommands(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	ctx, s3 := t.Context(), o.s3(o.file.AccessKey, o.file.SecretKey)
	o.store()
	o.refused("shoal project add", "snapshot", "create", "/corpus", "v1")
	o.run("mkdir", "/corpus/.snapshot")
	o.run("project", "add", "/corpus")
	o.refused("would hide", "snapshot", "create", "/corpus", "v1")
	o.run("rm", "-r", "/corpus/.snapshot")
	o.run("snapshot", "create", "/corpus", "v1")
	o.refused("of that name", "snapshot", "create", "/corpus", "v1")
	o.refused("no slash", "snapshot", "create", "/corpus", "a/b")

	_, err := s3.Put(ctx, "corpus", "striped", nil, s3client.Field{Name: "x-amz-meta-note", Value: "kept"})
	o.must(err)
	o.run("snapshot", "create", "/corpus", "v2")
	if diff := o.run("snapshot", "diff", "/corpus", "v1", "v2", "--to-send"); diff != "striped\x00" {
		t.Errorf("snapshot diff: %q", diff)
	}
	if diff := o.run("snapshot", "diff", "/corpus", "v1", "v2"); !strings.HasSuffix(diff, "changed  striped\n") {
		t.Errorf("snapshot diff: %q", diff)
	}
	if diff := o.run("snapshot", "diff", "/corpus", "v1", "v2", "--objects", "--to-remove"); diff != "" {
		t.Errorf("snapshot diff: %q", diff)
	}
	if headers := o.run("snapshot", "headers", "/corpus", "v2"); !strings.Contains(headers, `{"name":"x-amz-meta-note","path":"/corpus/striped","value":"kept"}`) {
		t.Errorf("snapshot headers: %s", headers)
	}
	o.run("snapshot", "check-links", "/corpus", "v2")
	o.run("snapshot", "delete", "/corpus", "v2")
	o.refused("no such snapshot", "snapshot", "diff", "/corpus", "v1", "v2")
	if err := s3.Delete(ctx, "corpus", ".snapshot/v1/striped"); s3client.CodeOf(err) != "AccessDenied" {
		t.Errorf("a delete in a snapshot gets %v", err)
	}
	if frozen := o.du("/corpus/.snapshot/v1"); frozen.Files != 3 || frozen.Bytes < 6<<20 {
		t.Errorf("the snapshot is said to hold %+v", frozen)
	}
	_, err = s3.Copy(ctx, "corpus", ".snapshot/v1/striped", "corpus", "striped")
	o.must(err)
	o.verify()

	o.refused("--replace", "clone", "/corpus/.snapshot/v1/striped", "/corpus/striped")
	o.refused("cannot be changed", "clone", "/corpus/striped", "/corpus/.snapshot/v1/new")
	o.refused("name one of", "clone", "/corpus/.snapshot", "/all")
	o.run("clone", "--replace", "/corpus/.snapshot/v1/striped", "/corpus/striped")

	if list := o.run("snapshot", "list", "/corpus"); !strings.Contains(list, "v1") {
		t.Errorf("snapshot list: %s", list)
	}
	if held := o.status().Projects; len(held) != 1 || held[0].Path != "/corpus" || held[0].Snapshots == 0 {
		t.Errorf("status says of the snapshots: %+v", held)
	}
	if found := o.run("find", "/corpus/.snapshot/v1", "--name", "*ed", "--larger", "8KiB", "--uid", "0", "--type", "f"); found != "/corpus/.snapshot/v1/striped\n" {
		t.Errorf("find: %s", found)
	}
	if found := o.run("find", "/corpus", "--older", "1d", "--json"); found != "[\n]\n" {
		t.Errorf("find: %s", found)
	}
	if top := o.run("du", "/corpus", "--top", "1", "--by", "file"); !strings.Contains(top, "/corpus/striped") || strings.Contains(top, "inline") {
		t.Errorf("du: %s", top)
	}
	o.refused("has snapshots", "rm", "-r", "/corpus")
	o.run("snapshot", "delete", "/corpus", "v1")
	o.refused("no such snapshot", "snapshot", "delete", "/corpus", "v1")
	if _, err := s3.Get(ctx, "corpus", ".snapshot/v1/striped"); s3client.CodeOf(err) != "NoSuchKey" {
		t.Errorf("a GET in a deleted snapshot gets %v", err)
	}
	o.verify()
}
