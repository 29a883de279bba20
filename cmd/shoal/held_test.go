package main

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"shoal/internal/admin"
	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/testtier"
)

// It follows "What a project holds" in docs/projects.md.
func TestAnOperatorFreesWhatAProjectHolds(t *testing.T) {
	testtier.Long(t)
	_, o := startCluster(t, local.Shape{Frontends: 1})
	ctx, s3 := t.Context(), o.s3(o.file.AccessKey, o.file.SecretKey)
	o.run("project", "add", "/vision", "--quota", "1MiB", "--trash", "7d")
	o.run("project", "add", "/not utf-8 \xff")
	save := func() error {
		_, err := s3.Put(ctx, "vision", "checkpoint", make([]byte, 256<<10))
		return err
	}
	isRefused := func() bool { return s3client.CodeOf(save()) == "QuotaExceeded" }
	eventually(t, "the trash to stop the writer", isRefused)

	nfs, err := nfsclient.Dial(ctx, o.file.Frontends[0].NFS)
	if err != nil {
		t.Fatal(err)
	}
	defer nfs.Transport.Close()
	top, err := nfs.Mount(ctx, "/vision")
	if err == nil {
		_, err = nfs.Create(ctx, top, "new", nfsclient.SetAttr{})
	}
	if !errors.Is(err, nfsclient.ErrDQuot) {
		t.Errorf("a create gets %v", err)
	}

	o.await(admin.ProjectHoldsTooMuch)
	if status := o.run("status"); !strings.Contains(status, "shoal trash empty /vision") {
		t.Errorf("status does not say how to free the trash:\n%s", status)
	}
	if list := o.run("project", "list"); !strings.Contains(list, "holds too much") {
		t.Errorf("project list:\n%s", list)
	}
	for _, series := range []string{
		`held_bytes{holder="trash",id="\d+",project="/vision"} [1-9]`,
		`held_limit_bytes{id="\d+",project="/vision"} 1.048576e\+06`,
		`quota_bytes{id="\d+",project="/vision"} 1.048576e\+06`,
		`bytes{id="\d+",project="/vision"} 262144`,
	} {
		eventually(t, series, func() bool {
			return regexp.MustCompile("shoal_project_" + series).Match(scrape(t, o.file.Frontends[0].Admin))
		})
	}

	o.run("project", "add", "/vision", "--held-limit", "1TiB")
	eventually(t, "a higher limit to let the writer go on", func() bool { return save() == nil })
	o.run("project", "add", "/vision", "--held-limit", "quota")
	eventually(t, "the quota to be the limit again", isRefused)
	o.run("trash", "empty", "/vision")
	eventually(t, "an empty trash to let the writer go on", func() bool { return save() == nil })
	o.refused("want a size", "project", "add", "/vision", "--held-limit", "lots")
}
