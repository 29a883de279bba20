package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

// These tests have no fault in them.

func (s scene) head(name string) s3client.Response {
	reply, err := rig.S3(s.Client, func(ctx context.Context, c *s3client.Client) (s3client.Response, error) {
		return c.Head(ctx, rig.Bucket, s.dir.Prefix+name)
	})
	s.Must("HEAD "+name, err)
	return reply
}

// A client still has the handle of a directory deep in a tree that has been removed at once.
// What it saves there must be refused, or kept.
func TestOrdinarySavingIntoARemovedTree(t *testing.T) {
	const fillers = 2000 // which keep the removal from reaching the directory at once
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	r.Together(16, func(i int, _ *rig.Client) {
		filler := scene{Client: r.Client(), dir: s.dir}
		for n := range fillers / 16 {
			filler.send(filler.put(fmt.Sprintf("tree/a%d/%d", i, n)))
		}
	})
	s.send(s.put("tree/z/deep/f"))
	deep := s.dir
	for _, name := range []string{"tree", "z", "deep"} {
		deep = rig.Dir{Handle: s.lookup(deep, name)}
	}

	s.Must("rm -r", r.Tool("rm", "-r", top+"/"+s.dir.Prefix+"tree"))
	saved, err := s.Create(deep, "checkpoint")
	if err == nil {
		err = s.WriteAt(saved.Handle, 0, s.content())
	}
	if errors.Is(err, nfsclient.ErrStale) {
		return
	}
	s.Must("save a file", err)
	for range 30 {
		r.Sleep(time.Second)
		if _, err := s.ReadAt(saved.Handle, 0, small); err != nil {
			t.Fatalf("a file was saved after the removal was acked, and now gives %v", err)
		}
	}
}

// Two machines take turns to append to a log that each keeps open.
func TestOrdinaryAppendsFromTwoMounts(t *testing.T) {
	r := rig.Start(t, local.Options{})
	c := r.Client()
	var logs []*os.File
	for frontend := range 2 {
		path := filepath.Join(r.PrivateMount(frontend).Dir, rig.Bucket, "log")
		log, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		c.Must("open", err)
		defer log.Close()
		logs = append(logs, log)
	}
	var want string
	for turn := range 4 {
		line, log := fmt.Sprintln("line", turn), logs[turn%2]
		_, err := log.WriteString(line)
		c.Must("append", errors.Join(err, log.Sync()))
		want += line
		r.Sleep(settleTime)
	}
	file, err := c.Lookup(r.Top, "log")
	c.Must("LOOKUP", err)
	got, err := c.ReadAt(file.Handle, 0, small)
	c.Must("READ", err)
	if string(got) != want {
		t.Errorf("the log holds %q, and not %q", got, want)
	}
}

// Tools that copy only what has changed go by a key's headers.
func TestOrdinaryChangesShowInAKeysHeaders(t *testing.T) {
	r := rig.Start(t, local.Options{})
	s := newScene(r)

	const checksum = "x-amz-meta-md5chksum" // as rclone sets it
	s.send(s.put("f", s3client.Field{Name: checksum, Value: "of the old bytes"}))
	s.file = s.lookup(s.dir, "f")
	s.send(s.truncate())
	s.send(s.write())
	if rewritten := s.head("f"); rewritten.Header(checksum) != "" {
		t.Error("a file that was rewritten over NFS has the old object's checksum")
	}

	s.send(s.put("older"))
	r.Sleep(settleTime)
	s.send(s.put("latest"))
	lastModified := func() time.Time {
		reply := s.head("latest")
		at, err := time.Parse(time.RFC1123, reply.Header("last-modified"))
		s.Must("parse Last-Modified", err)
		return at
	}
	before := lastModified()
	s.send(s.rename("older", "latest"))
	if after := lastModified(); after.Before(before) {
		t.Errorf("a rename took a key's Last-Modified back from %v to %v", before, after)
	}
}

// A request over S3 must not destroy what only NFS shows.
func TestOrdinaryKeysLeaveLinksAndModesAlone(t *testing.T) {
	r := rig.Start(t, local.Options{})
	s := newScene(r)

	s.send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.Symlink(ctx, s.dir.Handle, "link", "f", nfsclient.SetAttr{})
	}))
	if s.Send(s.put("link", s3client.IfNoneMatch("*"))) == nil {
		t.Error("a PUT with If-None-Match: * replaced a symbolic link")
	}

	const private = 0o700
	s.send(s.put("private/f"))
	s.send(s.setAttr(s.lookup(s.dir, "private"), nfsclient.SetAttr{Mode: new(uint32(private))}))
	s.send(s.delete("private/f"))
	s.send(s.put("private/f"))
	dir, err := s.Lookup(s.dir, "private")
	s.Must("LOOKUP", err)
	if mode := dir.Attr.Mode & 0o777; mode != private {
		t.Errorf("a private directory has mode %o after its last key was deleted and put again", mode)
	}
}

// Linux keeps its cached bytes of a file unless the reply to its WRITE shows that somebody else has
// changed it, or the file later has another ctime than that reply. Each writer must get one of those signs.
func TestOrdinaryWritersOfOneFileLearnOfEachOther(t *testing.T) {
	const (
		writers, rounds = 2, 500
		// So many chunks part the first from the inode, and a WRITE there takes two steps.
		chunks, chunkSize = 600, 256 << 10
	)
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	data := s.content()
	for i := range chunks {
		s.Must("WRITE", s.WriteAt(s.file, i*chunkSize, data))
	}
	links := [writers]*rig.Link{r.Link(0), r.Link(1)}
	ctime := func() nfsclient.Time {
		attr, err := links[0].NFS.GetAttr(t.Context(), s.file)
		s.Must("GETATTR", err)
		return attr.Ctime
	}
	for range rounds {
		cached := ctime()
		var changes [writers]nfsclient.Change
		r.Together(writers, func(i int, _ *rig.Client) {
			wrote, err := links[i].NFS.Write(t.Context(), s.file, uint64(i*small), data, nfsclient.FileSync)
			s.Must("WRITE", err)
			changes[i] = wrote.File
		})
		final := ctime()
		for _, c := range changes {
			keepsCache := !c.HasBefore || c.CtimeBefore == cached
			if keepsCache && c.After.Ctime == final {
				t.Fatalf("a writer had no sign of the other's WRITE. Its reply was %+v", c)
			}
		}
	}
}
