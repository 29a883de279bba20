package main

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/project"
	"shoal/internal/s3client"
)

func (o *operator) du(path string) (usage project.Usage) {
	o.Helper()
	if err := json.Unmarshal([]byte(o.run("du", path, "--json")), &usage); err != nil {
		o.Fatal(err)
	}
	return usage
}

// TestProjects checks the commands and the protocols' errors. Package projects has the races.
func TestProjects(t *testing.T) {
	_, o := startCluster(t, local.Shape{Frontends: 1})
	ctx := t.Context()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	o.store()
	stored := project.Usage{Bytes: 100 + 8<<10 + 6<<20, Files: 3}
	if walked := o.du("/corpus"); walked != stored {
		t.Errorf("a walk finds %+v", walked)
	}
	o.run("project", "add", "/corpus", "--quota", "6MiB")
	o.run("project", "add", "/corpus/", "--trash", "7d")
	eventually(t, "the project's usage", func() bool { return o.du("/corpus") == stored })
	if list := strings.Join(strings.Fields(o.run("project", "list")), " "); !strings.HasSuffix(list, "/corpus 6.0 MiB 6.0 MiB 3 0 B 7d over quota 100 none none 0 B 6.0 MiB") {
		t.Errorf("project list: %s", list)
	}

	s3 := o.s3(o.file.AccessKey, o.file.SecretKey)
	eventually(t, "the quota to refuse a PUT", func() bool {
		_, err := s3.Put(ctx, "corpus", "probe", nil)
		return s3client.CodeOf(err) == "QuotaExceeded"
	})
	nfs, err := nfsclient.Dial(ctx, o.file.Frontends[0].NFS)
	must(err)
	defer nfs.Transport.Close()
	top, err := nfs.Mount(ctx, "/corpus")
	must(err)
	if _, err := nfs.Create(ctx, top, "new", nfsclient.SetAttr{}); !errors.Is(err, nfsclient.ErrDQuot) {
		t.Errorf("a create over the quota gets %v", err)
	}
	if space, err := nfs.FSStat(ctx, top); err != nil || space.TotalBytes != 6<<20 || space.FreeBytes != 0 {
		t.Errorf("df says %+v, %v", space, err)
	}

	box, err := nfs.Lookup(ctx, top, ".trash")
	must(err)
	// A removal that a busy machine has held up is refused, and clients then send it again.
	eventually(t, "the drop box to take a file", func() bool {
		_, _, err = nfs.Rename(ctx, top, "striped", box.Handle, "striped")
		return !errors.Is(err, nfsclient.ErrJukebox)
	})
	must(err)
	if list := o.run("trash", "list", "/corpus"); !strings.Contains(list, "/corpus/striped") {
		t.Errorf("trash list:\n%s", list)
	}
	o.run("trash", "restore", "/corpus/striped")
	o.refused("give -r", "rm", "/corpus")
	o.run("rm", "-r", "/corpus")
	o.refused("does not exist", "du", "/corpus")
	o.run("trash", "restore", "/corpus")
	o.verify()

	o.refused("not absolute", "project", "add", "corpus")
	o.refused("cannot be a project", "project", "add", "/")
	o.refused("cannot be nested", "project", "add", "/corpus/inner")
	o.refused("does not exist", "du", "/corpus/inner")
	o.refused("not a directory", "du", "/corpus/inline/below")
	o.refused("want a size", "project", "add", "/other", "--quota", "lots")
	o.refused("want a time", "project", "add", "/other", "--trash", "-1h")
	o.refused("cannot be removed", "rm", "-r", "/")
	o.refused(`".."`, "rm", "-r", "/corpus/x/..")
	o.refused("nothing to restore", "trash", "restore", "/corpus/never")
	o.run("rm", "/corpus/inline")
	o.run("trash", "empty", "/corpus")
	o.refused("nothing to restore", "trash", "restore", "/corpus/inline")
	o.run("fsck")
}

func TestTheTrashListsADirectoryAndItsKeyWithOneSlash(t *testing.T) {
	for _, path := range []string{"/p/d", "/p/d/"} {
		if row := (trashReport{Path: path, Directory: true}).row(); !strings.HasSuffix(row, "\t/p/d/") {
			t.Errorf("%s is listed as %q", path, row)
		}
	}
}
