//go:build trial

package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"shoal/internal/mount/mounttest"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// A lab is the project /lab, with a model of all that it should hold. Every build's tools and mounts take turns at it.
type lab struct {
	operator
	*rand.Rand
	client *rig.Client
	builds []string
	mounts []string // one of each build
	size   func() int

	live      files
	snapshots []snapshot
	clones    map[string]files // outside the project, by path
	trashed   files
	uploads   []upload
	// keepsLength has the clones and the uploads, which count at their former length once they are truncated.
	keepsLength map[string]bool
}

// files are contents by path.
type files map[string][]byte

type snapshot struct {
	name string
	files
}

// An upload has one part, and waits to be completed.
type upload struct {
	s3client.Upload
	part s3client.Part
	body []byte
}

func newLab(o operator, seed uint64, builds ...string) *lab {
	l := &lab{operator: o, Rand: rand.New(rand.NewPCG(seed, 0)), client: o.Client(), builds: builds, live: files{}, clones: map[string]files{}, trashed: files{}}
	l.keepsLength = map[string]bool{}
	for _, build := range builds {
		l.mounts = append(l.mounts, o.mountAs(build).Dir)
	}
	l.size = func() int { return history.MinSize + l.IntN([]int{200, 30_000, 400_000, 1_500_000}[l.IntN(4)]) }
	return l
}

func (o operator) mountAs(binary string) mounttest.Mount {
	return mounttest.Start(o.t, binary, "nfs://"+o.File.Frontends[0].NFS+o.File.Export, "--trust-clock=true")
}

func (l *lab) anyBuild() string { return l.builds[l.IntN(len(l.builds))] }

func (l *lab) inAnyMount(path ...string) string {
	return filepath.Join(l.mounts[l.IntN(len(l.mounts))], filepath.Join(path...))
}

func (l *lab) anyName() string {
	names := slices.Sorted(maps.Keys(l.live))
	return names[l.IntN(len(names))]
}

func (l *lab) newName() string { return fmt.Sprintf("d%d/%d", l.IntN(4), l.NewValue()) }

func (l *lab) content() []byte { return history.Content(l.NewValue(), l.size()) }

func (l *lab) s3(what string, send func(context.Context, *s3client.Client) error) {
	l.client.Must(what, l.client.Send(func(ctx context.Context, link *rig.Link) error { return send(ctx, link.S3) }))
}

func (l *lab) put(name string) {
	body := l.content()
	l.s3("PUT "+name, func(ctx context.Context, s *s3client.Client) error {
		_, err := s.Put(ctx, "lab", name, body)
		return err
	})
	l.live[name] = body
}

// patch overwrites a part of a file in place, or goes beyond its end.
func (l *lab) patch(name string) {
	old, piece := l.live[name], history.Content(l.NewValue(), history.MinSize+l.IntN(100_000))
	at := l.IntN(len(old) + 1 + len(old)/4)
	file, err := rig.OpenFile(l.inAnyMount("lab", name), os.O_WRONLY)
	must(l.t, err)
	must(l.t, errors.Join(file.WriteAt(piece, at), file.Close()))
	l.live[name] = append(slices.Clone(old), make([]byte, max(0, at+len(piece)-len(old)))...)
	copy(l.live[name][at:], piece)
}

func (l *lab) change() {
	name, fresh := l.anyName(), l.newName()
	switch l.IntN(8) {
	case 0:
		l.put(fresh)
	case 1:
		l.put(name)
	case 2, 3:
		l.patch(name)
	case 4:
		if l.keepsLength[name] {
			return
		}
		size := l.IntN(len(l.live[name]) + 1)
		must(l.t, os.Truncate(l.inAnyMount("lab", name), int64(size)))
		l.live[name] = l.live[name][:size]
	case 5:
		top := l.inAnyMount("lab")
		must(l.t, os.Rename(filepath.Join(top, name), filepath.Join(top, fresh)))
		l.live[fresh], l.keepsLength[fresh] = l.live[name], l.keepsLength[name]
		delete(l.live, name)
	case 6:
		must(l.t, os.Remove(l.inAnyMount("lab", name)))
		l.trashed[name] = l.live[name]
		delete(l.live, name)
	case 7:
		l.mustRun(l.anyBuild(), "clone", "/lab/"+name, "/lab/"+fresh)
		l.live[fresh], l.keepsLength[fresh] = l.live[name], true
	}
}

func (l *lab) takeSnapshot() {
	s := snapshot{fmt.Sprint("s", l.NewValue()), maps.Clone(l.live)}
	l.mustRun(l.anyBuild(), "snapshot", "create", "/lab", s.name)
	l.snapshots = append(l.snapshots, s)
}

func (l *lab) deleteSnapshot(i int) {
	l.mustRun(l.anyBuild(), "snapshot", "delete", "/lab", l.snapshots[i].name)
	l.snapshots = slices.Delete(l.snapshots, i, i+1)
}

func (l *lab) cloneSnapshot() {
	s, path := l.snapshots[l.IntN(len(l.snapshots))], fmt.Sprint("/clone", l.NewValue())
	l.mustRun(l.anyBuild(), "clone", "/lab/.snapshot/"+s.name, path)
	l.clones[path] = s.files
}

func (l *lab) removeClone() {
	path := slices.Min(slices.Collect(maps.Keys(l.clones)))
	l.expect(path, l.clones[path])
	l.mustRun(l.anyBuild(), "rm", "-r", path)
	delete(l.clones, path)
}

func (l *lab) restoreFromTrash(count int) {
	for _, name := range slices.Sorted(maps.Keys(l.trashed))[:min(count, len(l.trashed))] {
		l.mustRun(l.anyBuild(), "trash", "restore", "/lab/"+name)
		l.live[name] = l.trashed[name]
		delete(l.trashed, name)
	}
}

func (l *lab) startUpload() {
	u, name := upload{body: l.content()}, l.newName()
	l.s3("start an upload", func(ctx context.Context, s *s3client.Client) (err error) {
		u.Upload, err = s.StartUpload(ctx, "lab", name)
		return err
	})
	l.s3("upload a part", func(ctx context.Context, s *s3client.Client) (err error) {
		u.part, err = s.UploadPart(ctx, u.Upload, 1, u.body)
		return err
	})
	l.uploads = append(l.uploads, u)
}

// completeUpload first checks that every upload is listed.
func (l *lab) completeUpload() {
	var listed []s3client.Upload
	l.s3("list uploads", func(ctx context.Context, s *s3client.Client) (err error) {
		listed, err = s.Uploads(ctx, "lab")
		return err
	})
	for _, u := range l.uploads {
		if !slices.Contains(listed, u.Upload) {
			l.t.Errorf("the upload of %s is not listed", u.Key)
		}
	}
	i := l.IntN(len(l.uploads))
	u := l.uploads[i]
	l.s3("complete "+u.Key, func(ctx context.Context, s *s3client.Client) error {
		_, err := s.CompleteUpload(ctx, u.Upload, []s3client.Part{u.part})
		return err
	})
	l.keepsLength[u.Key] = true
	l.live[u.Key], l.uploads = u.body, slices.Delete(l.uploads, i, i+1)
}

func (l *lab) read(path string) files {
	top, found := l.inAnyMount(path), files{}
	must(l.t, filepath.WalkDir(top, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			found[path[len(top)+1:]], err = os.ReadFile(path)
		}
		return err
	}))
	return found
}

// differences returns the paths at which two trees differ.
func differences(a, b files) (paths []string) {
	both := maps.Clone(a)
	maps.Copy(both, b)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		x, isInA := a[name]
		y, isInB := b[name]
		if isInA != isInB || !bytes.Equal(x, y) {
			paths = append(paths, name)
		}
	}
	return paths
}

func (l *lab) expect(path string, want files) {
	l.t.Helper()
	got := l.read(path)
	for _, name := range differences(got, want) {
		l.t.Errorf("%s/%s has %d bytes (%.4x), and should have %d (%.4x)", path, name,
			len(got[name]), sha256.Sum256(got[name]), len(want[name]), sha256.Sum256(want[name]))
	}
}

func (l *lab) report(into any, binary string, args ...string) {
	l.t.Helper()
	out, err := l.run(binary, append(args, "--json")...)
	if err != nil || json.NewDecoder(strings.NewReader(out[max(0, strings.IndexAny(out, "[{")):])).Decode(into) != nil {
		l.t.Fatalf("shoal %q: %v\n%s", args, err, out)
	}
}

// expectDiff wants every difference listed. A file that was written with the same bytes may be listed too.
func (l *lab) expectDiff(from, to snapshot) {
	var lines []struct{ Path string }
	l.report(&lines, l.anyBuild(), "snapshot", "diff", "/lab", from.name, to.name)
	for _, name := range differences(from.files, to.files) {
		if !slices.Contains(lines, struct{ Path string }{name}) {
			l.t.Errorf("the diff from %s to %s lacks %s", from.name, to.name, name)
		}
	}
}

func (l *lab) expectUsage() {
	var want, got struct{ Bytes int }
	for _, body := range l.live {
		want.Bytes += len(body)
	}
	for _, u := range l.uploads {
		want.Bytes += len(u.body)
	}
	l.Eventually("the project's usage is right", func() error {
		if l.report(&got, l.anyBuild(), "du", "/lab"); got != want {
			return fmt.Errorf("it is %v, and should be %v", got, want)
		}
		return nil
	})
}

// expectEverything reads through new mounts, since the old ones keep the pages of snapshots.
func (l *lab) expectEverything() {
	began := time.Now()
	for i, build := range l.builds {
		l.mounts[i] = l.mountAs(build).Dir
	}
	l.expect("/lab", l.live)
	for i, s := range l.snapshots {
		l.expect("/lab/.snapshot/"+s.name, s.files)
		l.expectDiff(l.snapshots[max(0, i-1)], s)
		l.expectDiff(s, l.snapshots[len(l.snapshots)-1])
	}
	for path, want := range l.clones {
		l.expect(path, want)
	}
	l.expectUsage()
	l.t.Logf("%.1f s to check %d files, %d snapshots and %d clones", time.Since(began).Seconds(), len(l.live), len(l.snapshots), len(l.clones))
}
