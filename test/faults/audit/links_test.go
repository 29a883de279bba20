package audit

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// A file may have several names, and a request of either protocol may take any of them away.
// Each of the others must keep its bytes, and the file must go with the last.
func TestLinkedFilesKeepTheirOtherNames(t *testing.T) {
	for _, place := range []string{"plain", "in a project"} {
		t.Run(place, func(t *testing.T) {
			r := start(t)
			w := newLinkedTrees(r)
			top := "/" + rig.Bucket + "/" + strings.TrimSuffix(w.dir.Prefix, "/")
			if place != "plain" {
				command(t, r, "project", "add", top, "--trash", "5s")
			}
			r.StartLoad(w, w)
			harassFrontends(t, r)
			r.Finish()
			w.awaitUsage(top)
			wantReached(t, "names taken from files that had others", w.namesLost.Load())
		})
	}
}

// linkedTrees is a workload in which each client has a tree to itself, and so knows all that it must hold.
type linkedTrees struct {
	r         *rig.Rig
	dir       rig.Dir
	trees     sync.Map // by *rig.Client
	namesLost atomic.Int64
}

func newLinkedTrees(r *rig.Rig) *linkedTrees {
	return &linkedTrees{r: r, dir: r.Client().Dir("linked")}
}

const (
	dirsPerTree = 4
	namesPerDir = 3
)

type linkedTree struct {
	*linkedTrees
	c     *rig.Client
	dirs  []*treeDir // the first is the top
	files map[treeName]*linkedFile
	calls []string
}

type treeDir struct {
	parent *treeDir // nil for the top, whose name is its whole path
	name   string
	handle nfsclient.Handle
}

func (d *treeDir) current() rig.Dir {
	if d.parent == nil {
		return rig.Dir{Prefix: d.name + "/", Handle: d.handle}
	}
	return rig.Dir{Prefix: d.parent.current().Prefix + d.name + "/", Handle: d.handle}
}

func (d *treeDir) isWithin(other *treeDir) bool {
	return d != nil && (d == other || d.parent.isWithin(other))
}

type treeName struct {
	dir  *treeDir
	name string
}

func (n treeName) String() string { return n.dir.current().Prefix + n.name }

type linkedFile struct {
	content []byte
	links   uint32
	// parts is the length at which an upload was completed. The file counts for at least that, until it is emptied.
	parts int
}

func (w *linkedTrees) newTree(c *rig.Client) *linkedTree {
	tr := &linkedTree{linkedTrees: w, c: c, files: map[treeName]*linkedFile{}}
	name := w.r.NewValue().String()
	top, err := c.Mkdir(w.dir, name)
	c.Must("MKDIR", err)
	tr.dirs = []*treeDir{{name: w.dir.Prefix + name, handle: top.Handle}}
	for len(tr.dirs) < dirsPerTree {
		name := w.r.NewValue().String()
		made, err := c.Mkdir(top, name)
		c.Must("MKDIR", err)
		tr.dirs = append(tr.dirs, &treeDir{tr.dirs[0], name, made.Handle})
	}
	return tr
}

func (w *linkedTrees) Step(c *rig.Client) {
	found, ok := w.trees.Load(c)
	if !ok {
		found = w.newTree(c)
		w.trees.Store(c, found)
	}
	tr := found.(*linkedTree)
	from, to := tr.anyName(), tr.anyName()
	if tr.files[from] == nil {
		tr.put(from)
	}
	switch n := c.IntN(100); {
	case n < 25:
		tr.link(from, to)
	case n < 37:
		tr.rename(from, to)
	case n < 42:
		tr.put(from)
	case n < 52:
		tr.copy(from, to)
	case n < 60:
		tr.copyInParts(from, to)
	case n < 65:
		tr.remove(from)
	case n < 70:
		tr.deleteBatch(from, to, tr.anyName())
	case n < 85:
		tr.write(from)
	case n < 90:
		tr.truncate(from)
	case n < 95:
		tr.moveDir(from.dir, to.dir)
	default:
		tr.checkListing()
	}
	tr.check(to)
	tr.check(tr.anyName())
}

func (tr *linkedTree) anyName() treeName {
	return treeName{tr.dirs[tr.c.IntN(dirsPerTree)], fmt.Sprint("f", tr.c.IntN(namesPerDir))}
}

// anyContent may lie in the tree, in the buffer, in one chunk or in several.
func (tr *linkedTree) anyContent() []byte {
	limits := []int{400, 8 << 10, 200 << 10, 900 << 10}
	return history.Content(tr.r.NewValue(), history.MinSize+tr.c.IntN(limits[tr.c.IntN(len(limits))]))
}

// send notes a change for the report of a breach, and repeats it until it is answered.
func (tr *linkedTree) send(request call, what ...any) {
	const kept = 10
	note := fmt.Sprintf("\n%7.3f %v", tr.r.Record.Now().Seconds(), what)
	tr.calls = append(tr.calls[max(len(tr.calls)-kept, 0):], note)
	tr.must(what[0], tr.c.Send(request))
}

func (tr *linkedTree) must(what any, err error) {
	if err != nil {
		tr.c.Must(fmt.Sprint(what), fmt.Errorf("%w, after %s", err, tr.calls))
	}
}

// set gives a name to a file, or to none.
func (tr *linkedTree) set(n treeName, f *linkedFile) {
	if old := tr.files[n]; old != nil {
		old.links--
		if old.links > 0 {
			tr.namesLost.Add(1)
		}
		delete(tr.files, n)
	}
	if f != nil {
		f.links++
		tr.files[n] = f
	}
}

func (tr *linkedTree) handleOf(n treeName) nfsclient.Handle {
	found, err := tr.c.Lookup(n.dir.current(), n.name)
	tr.must("LOOKUP "+n.String(), err)
	return found.Handle
}

func (tr *linkedTree) put(n treeName) {
	key, content := n.String(), tr.anyContent()
	tr.send(func(ctx context.Context, l *rig.Link) error {
		_, err := l.S3.Put(ctx, rig.Bucket, key, content)
		return err
	}, "PUT", key, len(content))
	tr.set(n, &linkedFile{content: content})
}

func (tr *linkedTree) link(from, to treeName) {
	if tr.files[to] != nil {
		return
	}
	file := tr.handleOf(from)
	tr.send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Object, error) {
		return n.Link(ctx, file, to.dir.handle, to.name)
	}), "LINK", from, to)
	tr.set(to, tr.files[from])
}

func (tr *linkedTree) sendRename(from, to treeName) {
	tr.send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		change, _, err := n.Rename(ctx, from.dir.handle, from.name, to.dir.handle, to.name)
		return change, err
	}), "RENAME", from, to)
}

func (tr *linkedTree) rename(from, to treeName) {
	tr.sendRename(from, to)
	// A rename from one name of a file to another leaves both.
	if f := tr.files[from]; f != tr.files[to] {
		tr.set(to, nil)
		tr.files[to] = f
		delete(tr.files, from)
	}
}

func (tr *linkedTree) moveDir(d, into *treeDir) {
	if !into.isWithin(d) {
		name := tr.r.NewValue().String()
		tr.sendRename(treeName{d.parent, d.name}, treeName{into, name})
		d.parent, d.name = into, name
	}
}

// copy may be onto its own source, or onto another name of that. The target is a new file all the same.
func (tr *linkedTree) copy(from, to treeName) {
	source, key := from.String(), to.String()
	tr.send(func(ctx context.Context, l *rig.Link) error {
		_, err := l.S3.Copy(ctx, rig.Bucket, source, rig.Bucket, key, s3client.Field{Name: "x-amz-metadata-directive", Value: "REPLACE"})
		return err
	}, "copy", source, key)
	tr.set(to, &linkedFile{content: slices.Clone(tr.files[from].content)})
}

// copyInParts makes an upload's only part from a range of a file, and completes it.
func (tr *linkedTree) copyInParts(from, to treeName) {
	source, key, content := from.String(), to.String(), tr.files[from].content
	if len(content) == 0 {
		return
	}
	first := tr.c.IntN(len(content))
	upload, err := rig.S3(tr.c, func(ctx context.Context, s *s3client.Client) (s3client.Upload, error) {
		return s.StartUpload(ctx, rig.Bucket, key)
	})
	tr.must("start an upload of "+key, err)

	part, err := copyPart(tr.c, upload, source, first, len(content))
	tr.must("copy a part from "+source, err)

	tr.send(func(ctx context.Context, l *rig.Link) error {
		_, err := l.S3.CompleteUpload(ctx, upload, []s3client.Part{part})
		return err
	}, "complete a copy", source, first, key)
	tr.set(to, &linkedFile{content: slices.Clone(content[first:]), parts: len(content) - first})
}

// copyPart makes an upload's first part from the bytes [from, to) of a key.
func copyPart(c *rig.Client, upload s3client.Upload, source string, from, to int) (s3client.Part, error) {
	request := upload.PartRequest(1)
	request.Header = []s3client.Field{
		{Name: "x-amz-copy-source", Value: "/" + rig.Bucket + "/" + source},
		{Name: "x-amz-copy-source-range", Value: fmt.Sprintf("bytes=%d-%d", from, to-1)},
	}
	reply, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) (s3client.Response, error) {
		return s.Do(ctx, request)
	})
	part := s3client.Part{Number: 1}
	if err == nil {
		err = xml.Unmarshal(reply.Body, &part)
	}
	return part, err
}

func (tr *linkedTree) remove(n treeName) {
	in := scene{dir: n.dir.current()}
	if tr.c.IntN(2) == 0 {
		tr.send(in.remove(n.name), "REMOVE", n)
	} else {
		tr.send(in.delete(n.name), "DELETE", n)
	}
	tr.set(n, nil)
}

func (tr *linkedTree) deleteBatch(names ...treeName) {
	var keys []string
	for _, n := range names {
		keys = append(keys, n.String())
		tr.set(n, nil)
	}
	tr.send(func(ctx context.Context, l *rig.Link) error { return l.S3.DeleteBatch(ctx, rig.Bucket, keys) }, "DeleteObjects", keys)
}

// maxLinkedSize bounds where a write begins, and the size that is set.
const maxLinkedSize = 1 << 20

func (tr *linkedTree) write(n treeName) {
	f, handle, data := tr.files[n], tr.handleOf(n), tr.anyContent()
	offset := tr.c.IntN(min(2*len(f.content), maxLinkedSize) + 1)
	tr.send(nfsCall(func(ctx context.Context, n nfsclient.Client) (nfsclient.WriteResult, error) {
		return n.Write(ctx, handle, uint64(offset), data, nfsclient.FileSync)
	}), "WRITE", n, offset, len(data))
	f.resize(max(len(f.content), offset+len(data)))
	copy(f.content[offset:], data)
}

func (tr *linkedTree) truncate(n treeName) {
	f := tr.files[n]
	size := []int{0, tr.c.IntN(len(f.content) + 1), tr.c.IntN(maxLinkedSize)}[tr.c.IntN(3)]
	tr.send(scene{}.setAttr(tr.handleOf(n), nfsclient.SetAttr{Size: new(uint64(size))}), "truncate", n, size)
	f.resize(size)
	if size == 0 {
		f.parts = 0
	}
}

func (f *linkedFile) resize(size int) {
	f.content = append(f.content, make([]byte, max(size-len(f.content), 0))...)[:size]
}

func (tr *linkedTree) check(n treeName) {
	f, key := tr.files[n], n.String()
	found, err := tr.c.Lookup(n.dir.current(), n.name)
	if f == nil {
		if err != nfsclient.ErrNoEnt {
			tr.must(key, fmt.Errorf("it should be gone, but LOOKUP answers %v", err))
		}
		return
	}
	tr.must("LOOKUP "+key, err)
	if a := found.Attr; int(a.Size) != len(f.content) || a.Links != f.links {
		tr.must(key, fmt.Errorf("it has %d bytes and %d links, and not %d and %d", a.Size, a.Links, len(f.content), f.links))
	}
	var got []byte
	if tr.c.IntN(2) == 0 {
		got, err = tr.c.ReadAt(found.Handle, 0, len(f.content)+1)
	} else {
		got, err = rig.S3(tr.c, func(ctx context.Context, s *s3client.Client) ([]byte, error) {
			reply, err := s.Get(ctx, rig.Bucket, key)
			return reply.Body, err
		})
	}
	tr.must("read "+key, err)
	if !bytes.Equal(got, f.content) {
		tr.must(key, fmt.Errorf("its %d bytes are wrong", len(got)))
	}
}

func (tr *linkedTree) checkListing() {
	top := tr.dirs[0].current()
	var want []string
	for n := range tr.files {
		want = append(want, strings.TrimPrefix(n.String(), top.Prefix))
	}
	slices.Sort(want)
	got := slices.DeleteFunc(tr.c.ListKeys(top), func(key string) bool { return strings.HasSuffix(key, "/") })
	if !slices.Equal(got, want) {
		tr.must(top.Prefix, fmt.Errorf("it lists %q, and not %q", got, want))
	}
}

func (w *linkedTrees) ReadBack(c *rig.Client) {
	for _, found := range w.trees.Range {
		tr := *found.(*linkedTree)
		tr.c = c
		tr.checkListing()
		for n := range tr.files {
			tr.check(n)
		}
	}
}

// awaitUsage waits until du counts each file once, however many names it has.
func (w *linkedTrees) awaitUsage(top string) {
	c := w.r.Client()
	// A start that had no answer may have left an upload, which counts as a file.
	uploads, err := rig.S3(c, func(ctx context.Context, s *s3client.Client) ([]s3client.Upload, error) {
		return s.Uploads(ctx, rig.Bucket)
	})
	c.Must("list the uploads", err)
	for _, u := range uploads {
		c.Must("abort an upload", c.Send(func(ctx context.Context, l *rig.Link) error { return l.S3.AbortUpload(ctx, u) }))
	}

	var want struct{ Bytes, Files int }
	isCounted := map[*linkedFile]bool{}
	for _, found := range w.trees.Range {
		for f := range maps.Values(found.(*linkedTree).files) {
			if !isCounted[f] {
				isCounted[f] = true
				want.Bytes += max(len(f.content), f.parts)
				want.Files++
			}
		}
	}
	w.r.Eventually(fmt.Sprintf("du says %+v", want), func() error {
		var got struct{ Bytes, Files int }
		if err := w.r.Report(&got, "du", top); err != nil || got == want {
			return err
		}
		return fmt.Errorf("it says %+v", got)
	})
}
