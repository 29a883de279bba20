package main

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"shoal/internal/failover"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

func (o *operator) nfs() nfsclient.Client {
	client := nfsclient.Client{Transport: nfsclient.NewFailover([]string{o.file.Frontends[0].NFS}, failover.Policy{Patience: patience})}
	o.Cleanup(func() { client.Close() })
	return client
}

func errorOf[T any](_ T, err error) error { return err }

// fillSample makes a project with one of everything that a copy keeps. Its long names give the index inner nodes.
func (o *operator) fillSample(bucket string) {
	ctx, s3, nfs := o.Context(), o.s3(o.file.AccessKey, o.file.SecretKey), o.nfs()
	o.must(s3.CreateBucket(ctx, bucket))
	o.run("project", "add", "/"+bucket, "--quota", "3GiB", "--trash", "2h")
	headers := []s3client.Field{{Name: "content-type", Value: "text/csv"}, {Name: "x-amz-meta-note", Value: "kept"}, {Name: "x-amz-tagging", Value: "a=b"}}
	for key, body := range map[string]string{"labels/train.csv": strings.Repeat("1,2\n", 200), "doomed": "soon", "folder/": ""} {
		o.must(errorOf(s3.Put(ctx, bucket, key, []byte(body), headers...)))
	}
	for i := range 36 {
		o.must(errorOf(s3.Put(ctx, bucket, fmt.Sprintf("long/%0250d", i), nil)))
	}
	upload, err := s3.StartUpload(ctx, bucket, "uploaded", headers...)
	o.must(err)
	part, err := s3.UploadPart(ctx, upload, 1, []byte("its only part"))
	o.must(err)
	o.must(errorOf(s3.CompleteUpload(ctx, upload, []s3client.Part{part})))

	top, err := nfs.Mount(ctx, "/"+bucket)
	o.must(err)
	owned := nfsclient.SetAttr{Mode: new(uint32(0o2750)), UID: new(uint32(1234)), GID: new(uint32(5678))}
	dir, err := nfs.Mkdir(ctx, top, "private", owned)
	o.must(err)
	file, err := nfs.Create(ctx, dir.Handle, "sparse", owned)
	o.must(err)
	o.must(errorOf(nfs.Write(ctx, file.Handle, 0, []byte("start"), nfsclient.FileSync)))
	o.must(errorOf(nfs.Write(ctx, file.Handle, 1<<20, []byte("end"), nfsclient.FileSync)))
	o.must(errorOf(nfs.Link(ctx, file.Handle, top, "caf\u00e9\n")))
	o.must(errorOf(nfs.Symlink(ctx, top, "latest", "private/sparse", nfsclient.SetAttr{})))
	o.must(errorOf(nfs.Mknod(ctx, top, "pipe", nfsclient.FIFO, owned, 0, 0)))
	for _, h := range []nfsclient.Handle{file.Handle, dir.Handle} {
		o.must(errorOf(nfs.ChangeXattr(ctx, h, nfsclient.CreateXattr, "user.loss", []byte("0.31"))))
		o.must(errorOf(nfs.SetAttr(ctx, h, nfsclient.SetAttr{Atime: &nfsclient.Time{Sec: 5}, Mtime: &nfsclient.Time{Sec: 7, Nsec: 9}}, nil)))
	}
}

// changeSample renames, deletes, and appends.
func (o *operator) changeSample(bucket string) {
	ctx, nfs := o.Context(), o.nfs()
	top, err := nfs.Mount(ctx, "/"+bucket)
	o.must(err)
	_, _, err = nfs.Rename(ctx, top, "labels", top, "renamed")
	o.must(err)
	o.must(errorOf(nfs.Remove(ctx, top, "doomed")))
	file, err := nfs.Lookup(ctx, top, "caf\u00e9\n")
	o.must(err)
	o.must(errorOf(nfs.Write(ctx, file.Handle, 1<<20+3, []byte(", and more"), nfsclient.FileSync)))
}

// survey says what clients see of each path below a directory. The kept copies hold what it once returned, so it must not change.
func (o *operator) survey(top string) map[string]string {
	o.Helper()
	ctx, s3, nfs := o.Context(), o.s3(o.file.AccessKey, o.file.SecretKey), o.nfs()
	found := map[string]string{}
	var visit func(below string, h nfsclient.Handle)
	visit = func(below string, h nfsclient.Handle) {
		a, err := nfs.GetAttr(ctx, h)
		o.must(err)
		text := fmt.Sprintf("type %d, mode %o, owner %d:%d, atime %d.%09d, mtime %d.%09d", a.Type, a.Mode, a.UID, a.GID, a.Atime.Sec, a.Atime.Nsec, a.Mtime.Sec, a.Mtime.Nsec)
		if value, err := nfs.GetXattr(ctx, h, "user.loss"); err == nil {
			text += ", xattr " + string(value)
		}
		bucket, key, _ := strings.Cut(top[1:]+below, "/")
		switch a.Type {
		case nfsclient.Symlink:
			target, err := nfs.ReadLink(ctx, h)
			o.must(err)
			text += ", to " + target
		case nfsclient.Regular:
			object, err := s3.Get(ctx, bucket, key)
			o.must(err)
			text += fmt.Sprintf(", links %d, sha256 %.8x, %s", a.Links, sha256.Sum256(object.Body), describeHeaders(&object))
			if a.Size > 0 {
				hole, _, err := nfs.SeekIn(ctx, h, 0, true)
				o.must(err)
				text += fmt.Sprint(", hole at ", hole)
			}
		case nfsclient.Directory:
			if below != "" {
				if object, err := s3.Head(ctx, bucket, key+"/"); s3client.StatusOf(err) != http.StatusNotFound {
					o.must(err)
					text += ", " + describeHeaders(&object)
				}
			}
			page, err := nfs.ReadDirPlus(ctx, h, nfsclient.Cursor{}, 1<<20)
			if err != nil || !page.EOF {
				o.Fatalf("the listing of %q is unfinished: %v", below, err)
			}
			for _, e := range page.Entries {
				if e.Name != "." && e.Name != ".." {
					visit(below+"/"+e.Name, e.Handle)
				}
			}
		}
		found[below] = text
	}
	h, err := nfs.Mount(ctx, top)
	o.must(err)
	visit("", h)
	return found
}

func describeHeaders(r *s3client.Response) string {
	return fmt.Sprintf("etag %s, %s, note %q, tags %q", r.ETag(), r.Header("content-type"), r.Header("x-amz-meta-note"), r.Header("x-amz-tagging-count"))
}

func (o *operator) expectTree(top string, want map[string]string) {
	o.Helper()
	got := o.survey(top)
	for _, path := range slices.Sorted(maps.Keys(want)) {
		if got[path] != want[path] {
			o.Errorf("%q\n  is   %s\n  want %s", top+path, got[path], want[path])
		}
	}
	if len(got) != len(want) {
		o.Errorf("%s has %d paths, want %d", top, len(got), len(want))
	}
}
