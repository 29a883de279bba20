package kept

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/local"
	"shoal/internal/nfs/xdr"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
)

// tierSizes are those of a file that lies in its record, one in the buffer, and one in stripes.
var tierSizes = []int{100, 8 << 10, 3 << 20}

// content compresses well, and so does its parity. But no block can pass for its neighbour,
// since the period is odd.
func content(name string, size int) []byte {
	period := []byte(name + "\n")
	if len(period)%2 == 0 {
		period = append(period, '\n')
	}
	return bytes.Repeat(period, size/len(period)+1)[:size]
}

// Make fills a new cluster in an empty directory, cuts its power, and packs it into an archive.
func Make(ctx context.Context, binary, archive, dir string) error {
	c, err := start(ctx, binary, dir, local.Shape{Frontends: 1, Enclosures: 4, Drives: 2, DriveSize: local.MinDriveSize, BufferSize: 16 << 20})
	if err != nil {
		return err
	}
	f := &filler{instance: c, ctx: ctx, written: make(map[string][]byte)}
	m, err := f.fill()
	// An orderly stop would tidy up, and so leave fewer kinds of record to be read.
	local.Freeze(c.Nodes()...)
	for _, n := range c.Nodes() {
		n.Kill()
	}
	c.stop()
	if err != nil {
		return err
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, manifestName), text, 0o644); err != nil {
		return err
	}
	// The logs and the cluster file name paths of this machine, and no node needs them.
	_, err = run(ctx, "tar", "--create", "--sparse", "--hole-detection=raw", "--sort=name", "--owner=0", "--group=0", "--numeric-owner",
		"--use-compress-program=gzip -9", "--exclude=./logs", "--exclude=./"+clusterfile.Name, "--file", archive, "--directory", dir, ".")
	return err
}

// A filler writes to a cluster. After its first failure it does nothing more.
type filler struct {
	*instance
	ctx     context.Context
	err     error
	written map[string][]byte // what each file should hold, by path
}

func (f *filler) do(step func() error) {
	if f.err == nil {
		f.err = step()
	}
}

func (f *filler) command(command string) {
	f.do(func() error {
		_, err := f.tool(f.ctx, command)
		return err
	})
}

func (f *filler) handle(absolute string) nfsclient.Handle {
	handle := f.root
	for name := range strings.SplitSeq(absolute[1:], "/") {
		f.do(func() error {
			found, err := f.nfs.Lookup(f.ctx, handle, name)
			handle = found.Handle
			return err
		})
	}
	return handle
}

func (f *filler) put(absolute string, size int, header ...s3client.Field) {
	bucket, key, _ := strings.Cut(absolute[1:], "/")
	f.written[absolute] = content(absolute, size)
	f.do(func() error {
		_, err := f.s3.Put(f.ctx, bucket, key, f.written[absolute], header...)
		return err
	})
}

func (f *filler) upload(absolute string, partSizes ...int) {
	bucket, key, _ := strings.Cut(absolute[1:], "/")
	f.do(func() error {
		upload, err := f.s3.StartUpload(f.ctx, bucket, key)
		if err != nil {
			return err
		}
		parts := make([]s3client.Part, len(partSizes))
		for i, size := range partSizes {
			body := content(fmt.Sprint("part ", i), size)
			f.written[absolute] = append(f.written[absolute], body...)
			if parts[i], err = f.s3.UploadPart(f.ctx, upload, i+1, body); err != nil {
				return err
			}
		}
		_, err = f.s3.CompleteUpload(f.ctx, upload, parts)
		return err
	})
}

// writeAt makes the file if need be.
func (f *filler) writeAt(absolute string, offset, size int) {
	dir, data := f.handle(path.Dir(absolute)), content(fmt.Sprint(absolute, offset), size)
	whole := f.written[absolute]
	whole = append(whole, make([]byte, max(0, offset+size-len(whole)))...)
	copy(whole[offset:], data)
	f.written[absolute] = whole
	f.do(func() error {
		file, err := f.nfs.Create(f.ctx, dir, path.Base(absolute), nfsclient.SetAttr{Mode: new(uint32(0o640)), UID: new(uint32(1000))})
		if err == nil {
			_, err = f.nfs.Write(f.ctx, file.Handle, uint64(offset), data, nfsclient.FileSync)
		}
		return err
	})
}

// widen does at once what a crowd of creators would bring about.
func (f *filler) widen(absolute string) {
	dir := f.handle(absolute)
	f.do(func() error {
		attr, err := f.nfs.GetAttr(f.ctx, dir)
		if err != nil {
			return err
		}
		return f.withStack(func(s *frontend.Stack) error { return s.FS.Widen(f.ctx, fs.Ino(attr.FileID)) })
	})
}

// lease asks about a directory until the cluster has marked it as leased.
func (f *filler) lease(absolute string) {
	dir := f.handle(absolute)
	f.do(func() error {
		for {
			views, err := f.nfs.LeaseDirs(f.ctx, dir, []nfsclient.Handle{dir})
			if err != nil || views[0].Lease > 0 {
				return err
			}
		}
	})
}

// giveHeadStart has a change to a file overtaken twice.
func (f *filler) giveHeadStart(absolute string) {
	file := f.handle(absolute)
	f.do(func() error {
		attr, err := f.nfs.GetAttr(f.ctx, file)
		if err != nil {
			return err
		}
		return f.withStack(func(s *frontend.Stack) error {
			chmod := func(c fs.Caller) error {
				time.Sleep(200 * time.Millisecond) // more than the clock can be in doubt
				_, err := s.FS.SetAttr(f.ctx, c, fs.Ino(attr.FileID), fs.Change{Mode: &attr.Mode})
				return err
			}
			for range 2 {
				slow := fs.Caller{Arrived: time.Now()}
				if err := chmod(fs.Caller{}); err != nil {
					return err
				}
				if err := chmod(slow); !errors.Is(err, fs.ErrTooOld) {
					return fmt.Errorf("an overtaken chmod got: %v", err)
				}
			}
			return nil
		})
	})
}

// withStack joins the cluster as a tool, which does no upkeep.
func (f *filler) withStack(use func(*frontend.Stack) error) error {
	stack, err := f.join(cluster.Options{Name: "kept", Tool: true})
	if err != nil {
		return err
	}
	defer stack.Close()
	return use(stack)
}

func (f *filler) join(o cluster.Options) (*frontend.Stack, error) {
	key, err := clusterfile.ReadKey(f.File.KeyFile)
	if err != nil {
		return nil, err
	}
	const hintBytes = 16 << 20
	o.Seeds, o.Logger = f.File.Seeds, slog.New(slog.DiscardHandler)
	return frontend.Open(f.ctx, tcp.New(tcp.Options{Key: key}), o, hintBytes)
}

func (f *filler) fill() (manifest, error) {
	m := manifest{
		Files: make(map[string]string), Trashed: make(map[string]string),
		HandlePath: "/files/patched", BusyFile: "/objects/busy", Listings: f.fillSettings(),
	}
	f.fillObjects()
	f.fillFiles()
	f.fillMaskedStripes()
	f.fillLateResends()
	m.WithXattrs = f.fillXattrs("/files", m.HandlePath)
	f.giveHeadStart(m.HandlePath)
	f.fillHiddenNames()
	f.fillSealedFile()
	f.fillBusyDirectory()
	f.writeAt(m.BusyFile, 0, 8<<10)
	f.fillFormerServers()
	m.BucketSettings = f.fillBucketSettings()
	f.lease(path.Dir(m.HandlePath))
	m.Handle = f.handle(m.HandlePath)

	const trashDays = 3650 // the most that is allowed
	m.TrashedUntil = time.Now().AddDate(0, 0, trashDays-1).UTC()
	f.command(fmt.Sprintf("project add /project --quota 1GiB --trash %dd", trashDays))
	const trashed = "/project/deleted"
	f.put("/project/stays", 5000)
	f.put(trashed, 20_000)
	m.Usage = map[string]usage{"/project": {Bytes: 5000, Files: 1}, "/adopted": {Bytes: 110, Files: 2}}
	f.fillAdoptedProject(trashDays)
	f.fillSharedFile(&m)
	f.fillSnapshots(&m)
	f.fillChangeMarks(&m)
	f.fillSchedule("/project", m.Listings)
	f.fillImports(&m)
	f.fillEndedJob()
	f.do(func() error { return f.survey(f.ctx, f.root, "", m.Files) })
	for path, data := range f.written {
		f.do(func() error {
			if !strings.HasSuffix(m.Files[path], describeContent(data)) {
				return fmt.Errorf("%s does not hold what was written: %s", path, m.Files[path])
			}
			return nil
		})
	}
	f.do(func() error { return f.s3.Delete(f.ctx, "project", path.Base(trashed)) })
	m.Trashed[trashed] = m.Files[trashed]
	delete(m.Files, trashed)
	f.do(func() error { return eventually(f.ctx, func() error { return f.expectUsage(f.ctx, m.Usage) }) })
	f.do(func() error { return f.awaitHealth(f.ctx) })
	f.fillBusyFile(m.BusyFile)
	f.fillLingeringFile()
	f.fillRemovedBucket()
	f.fillUnfinishedJob(&m)
	return m, f.err
}

func (f *filler) fillSettings() (listings map[string][]string) {
	f.do(func() error { return f.s3.CreateBucket(f.ctx, "objects") })
	f.command("key grant anonymous objects=read")
	f.command("mkdir /files --uid 1000 --gid 100 --mode 2775")
	f.command("key create reader --id SKREADER --uid 1000 --gid 100 --grant objects=read")
	f.command("key create guest --id SKGUEST --uid 1001 --gid 100 --grant objects/guest/=read --expires 1d")
	f.command("export add /files --network 192.0.2.0/24 --read-only")
	f.command("export add /files --network 2001:db8::/32")
	secret := filepath.Join(os.TempDir(), "kept-secret-"+rand.Text())
	f.do(func() error { return os.WriteFile(secret, []byte("a secret that is long enough"), 0o600) })
	defer os.Remove(secret)
	f.command("export add /files --network 203.0.113.0/24 --secret-file " + secret)
	f.command("address add 198.51.100.1 --force")
	return map[string][]string{
		"key list":     {"SKREADER", "1000:100", "objects=read", "anonymous", "objects/guest/=read until"},
		"export list":  {"192.0.2.0/24", "2001:db8::/32", "with a secret"},
		"address list": {"198.51.100.1"},
	}
}

func (f *filler) fillBucketSettings() (kept []bucketSetting) {
	for _, s := range []struct{ subresource, start, text, end string }{
		{"tagging", "<Tagging><TagSet><Tag><Key>team</Key>", "<Value>vision</Value>", "</Tag></TagSet></Tagging>"},
		// No key has this prefix, so nothing expires however old the archive is.
		{"lifecycle", "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>", "<Prefix>scratch/</Prefix>",
			"</Filter><Expiration><Days>14</Days></Expiration></Rule></LifecycleConfiguration>"},
	} {
		body := []byte(s.start + s.text + s.end)
		sum := md5.Sum(body)
		f.do(func() error {
			_, err := f.s3.Do(f.ctx, s3client.Request{
				Method: http.MethodPut, Bucket: "objects", Query: []s3client.Field{{Name: s.subresource}}, Body: body,
				Header: []s3client.Field{{Name: "content-md5", Value: base64.StdEncoding.EncodeToString(sum[:])}},
			})
			return err
		})
		kept = append(kept, bucketSetting{"objects", s.subresource, s.text})
	}
	return kept
}

func (f *filler) fillObjects() {
	f.put("/objects/empty", 0)
	f.put("/objects/tagged", 10, s3client.Field{Name: "x-amz-tagging", Value: "stage=raw&team=vision"})
	for _, size := range tierSizes {
		f.put(fmt.Sprint("/objects/deep/er/", size), size, s3client.Field{Name: "x-amz-meta-note", Value: "short"})
	}
	f.put("/objects/long metadata, ünïcode", 10, s3client.Field{Name: "x-amz-meta-note", Value: strings.Repeat("long ", 300) + "."})
	f.put("/objects/replaced", 1<<20)
	f.put("/objects/replaced", 300<<10)
	f.upload("/objects/uploaded", 5<<20, 1000)
	f.do(func() error {
		upload, err := f.s3.StartUpload(f.ctx, "objects", "abandoned")
		if err == nil {
			_, err = f.s3.UploadPart(f.ctx, upload, 1, content("abandoned", 200<<10))
		}
		return err
	})
}

func (f *filler) fillFiles() {
	f.writeAt("/files/patched", 0, 1<<20)
	f.writeAt("/files/patched", 12_345, 4096)
	f.writeAt("/files/patched", 2<<20, 10) // after a hole
	f.writeAt("/objects/uploaded", 1<<20, 500)

	files, patched := f.handle("/files"), f.handle("/files/patched")
	f.do(func() error { return ignoring(f.nfs.Link(f.ctx, patched, files, "second name")) })
	f.do(func() error { return ignoring(f.nfs.Symlink(f.ctx, files, "link", "patched", nfsclient.SetAttr{})) })
	f.do(func() error {
		return ignoring(f.nfs.Mknod(f.ctx, files, "pipe", nfsclient.FIFO, nfsclient.SetAttr{}, 0, 0))
	})

	const shortened = 300
	f.writeAt("/files/truncated", 0, 8<<10)
	f.written["/files/truncated"] = f.written["/files/truncated"][:shortened]
	truncated := f.handle("/files/truncated")
	f.do(func() error {
		return ignoring(f.nfs.SetAttr(f.ctx, truncated, nfsclient.SetAttr{Size: new(uint64(shortened))}, nil))
	})

	f.command("mkdir /files/wide")
	f.writeAt("/files/wide/before", 0, 10)
	f.widen("/files/wide")
	for rank := range 100 {
		f.writeAt(fmt.Sprint("/files/wide/rank-", rank), 0, 1+40*rank)
	}
}

func ignoring[T any](_ T, err error) error { return err }

func (f *filler) rename(dir nfsclient.Handle, from, to string) {
	f.do(func() error {
		_, _, err := f.nfs.As(nfsclient.Cred{Machine: "kept", IsLinux: true}).Rename(f.ctx, dir, from, dir, to)
		return err
	})
}

// fillHiddenNames does what an older native mount, and Linux's client, do with a file that is unlinked while open.
func (f *filler) fillHiddenNames() {
	files := f.handle("/files")
	for _, name := range []string{"open", "locked"} {
		f.writeAt("/files/"+name, 0, 10)
		file := f.handle("/files/" + name)
		f.do(func() error { return ignoring(f.nfs.Link(f.ctx, file, files, "going")) })
		hidden := fs.HiddenPrefix + "1"
		if name == "locked" {
			f.do(func() error {
				attr, err := f.nfs.GetAttr(f.ctx, file)
				hidden = fmt.Sprintf(".nfs%016x%08x", attr.FileID, 1)
				return err
			})
			f.lock(file)
			f.testLockAsLinux(file)
		}
		f.rename(files, "going", hidden)
	}
}

// fillLingeringFile removes a file as a native mount that has it open does.
func (f *filler) fillLingeringFile() {
	f.writeAt("/files/lingering", 0, 10_000)
	files, file := f.handle("/files"), f.handle("/files/lingering")
	mount := f.nfs
	mount.Cred.Mount = 1
	f.do(func() error {
		_, _, err := mount.TakeMarkedMapLease(f.ctx, file, false)
		return err
	})
	f.do(func() error { return ignoring(mount.Remove(f.ctx, files, "lingering")) })
	f.do(func() error { return ignoring(mount.Hold(f.ctx, files, []nfsclient.Handle{file})) })
}

func (f *filler) lock(file nfsclient.Handle) {
	f.do(func() error {
		lease, _, err := f.nfs.NewLease(f.ctx, file)
		if err != nil {
			return err
		}
		return ignoring(f.nfs.SetLock(f.ctx, file, lease, nfsclient.Lock{End: nfsclient.ToEnd, Mode: nfsclient.Exclusive}))
	})
}

// testLockAsLinux sends an NLM TEST, which lists its sender.
func (f *filler) testLockAsLinux(file nfsclient.Handle) {
	const typeCall, rpcVersion, nlmProgram, nlmVersion, nlmTest, authNone, authSys = 0, 2, 100021, 4, 1, 0, 1
	xid := nfsclient.NewXID()
	var credential, call xdr.Encoder
	credential.Uint32(0) // stamp
	credential.String("linux")
	credential.Uint32(0, 0, 0) // user, group, and no more groups
	call.Uint32(xid, typeCall, rpcVersion, nlmProgram, nlmVersion, nlmTest, authSys)
	call.Opaque(credential)
	call.Uint32(authNone, 0)
	call.String("cookie")
	call.Bool(true) // exclusive
	call.String("linux")
	call.Opaque(file)
	call.String("0@linux")
	call.Uint32(0)    // process
	call.Uint64(0, 0) // the whole file
	f.do(func() error { return f.nfs.RoundTrip(f.ctx, &nfsclient.Call{XID: xid, Message: call}) })
}

// fillSealedFile leaves a file sealed, as the source of a copy that may have replaced it.
func (f *filler) fillSealedFile() {
	f.writeAt("/objects/sealed", 0, 8<<10)
	objects := f.handle("/objects")
	f.do(func() error { return ignoring(f.nfs.Symlink(f.ctx, objects, "copy", "sealed", nfsclient.SetAttr{})) })
	f.do(func() error { return ignoring(f.s3.Copy(f.ctx, "objects", "sealed", "objects", "copy")) })
}

// fillFormerServers gives an enclosure other names for its servers, and then its own again.
func (f *filler) fillFormerServers() {
	var servers []string
	for _, s := range f.File.Enclosures[0].Servers {
		servers = append(servers, s.Addr)
	}
	own := strings.Join(servers, ",")
	f.command("readdress enc0 --yes " + strings.ReplaceAll(own, "127.0.0.1", "localhost"))
	f.command("readdress enc0 --yes " + own)
}

// fillAdoptedProject makes a project of a tree in which a file has a name outside. Its trash
// gets both names of another, the key of a directory, and sparse files whose sizes add up to more than 2^64.
func (f *filler) fillAdoptedProject(trashDays int) {
	f.do(func() error { return f.s3.CreateBucket(f.ctx, "adopted") })
	f.put("/adopted/linked", 100)
	top, linked, files := f.handle("/adopted"), f.handle("/adopted/linked"), f.handle("/files")
	f.do(func() error { return ignoring(f.nfs.Link(f.ctx, linked, files, "name outside")) })
	f.command(fmt.Sprintf("project add /adopted --trash %dd", trashDays))

	f.put("/adopted/first", 600)
	twice := f.handle("/adopted/first")
	f.do(func() error { return ignoring(f.nfs.Link(f.ctx, twice, top, "second")) })
	f.do(func() error { return ignoring(f.nfs.Remove(f.ctx, top, "first")) })
	f.do(func() error { return ignoring(f.nfs.Remove(f.ctx, top, "second")) })
	delete(f.written, "/adopted/first")

	f.put("/adopted/folder/file", 10)
	f.do(func() error { return ignoring(f.s3.Put(f.ctx, "adopted", "folder/", nil)) })
	f.do(func() error { return f.s3.Delete(f.ctx, "adopted", "folder/") })

	for i := range 17 {
		name := fmt.Sprint("sparse-", i)
		f.do(func() error {
			return ignoring(f.nfs.Create(f.ctx, top, name, nfsclient.SetAttr{Size: new(uint64(fs.MaxFileSize))}))
		})
		f.do(func() error { return ignoring(f.nfs.Remove(f.ctx, top, name)) })
	}
}

// fillSharedFile gives a file names in two projects. It counts towards the first.
func (f *filler) fillSharedFile(m *manifest) {
	f.do(func() error {
		return errors.Join(f.s3.CreateBucket(f.ctx, "lender"), f.s3.CreateBucket(f.ctx, "borrower"))
	})
	m.SharedFile = "/lender/shared"
	f.put(m.SharedFile, 70)
	file, borrower := f.handle(m.SharedFile), f.handle("/borrower")
	f.do(func() error { return ignoring(f.nfs.Link(f.ctx, file, borrower, "shared")) })
	f.command("project add /lender --weight 300 --bandwidth 1TiB --operations 9000000 --held-limit 1TiB")
	f.command("project add /borrower")
	counted := usage{Bytes: 70, Files: 1}
	m.Usage["/lender"], m.Usage["/borrower"] = counted, usage{}
	m.UsageOnceUnshared = map[string]usage{"/lender": {}, "/borrower": counted}
}

// fillRemovedBucket leaves a bucket that has been detached, and not yet taken apart.
// It comes late, since it stops the front-end, whose upkeep would finish that.
func (f *filler) fillRemovedBucket() {
	const bucket, links = "removed", 200
	f.do(func() error { return f.s3.CreateBucket(f.ctx, bucket) })
	dir := f.handle("/" + bucket)
	for i := range links {
		f.do(func() error {
			return ignoring(f.nfs.Symlink(f.ctx, dir, fmt.Sprint(i), "nowhere", nfsclient.SetAttr{}))
		})
	}
	f.do(func() error {
		return f.withStack(func(s *frontend.Stack) error {
			local.Freeze(f.Frontends...)
			removing, interrupt := context.WithCancel(f.ctx)
			defer interrupt()
			go func() {
				defer interrupt()
				for ignoring(s.FS.Find(removing, fs.Caller{}, "/"+bucket)) == nil {
				}
			}()
			err := s.FS.RemoveBucket(removing, fs.Caller{}, bucket)
			outcome := fmt.Errorf("the bucket's removal was not interrupted; try again (%v)", err)
			removals := []byte{keyspace.Removals}
			err = s.DB.Scan(f.ctx, removals, keyspace.End(removals), func(_, _ []byte) bool {
				outcome = nil
				return false
			})
			return errors.Join(err, outcome)
		})
	})
}
