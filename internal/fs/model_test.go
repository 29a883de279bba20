package fs_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/test/stack"
)

// These names sort differently as directories and as files.
var alphabet = []string{"a", "a-b", "a.txt", "a0", "b", strings.Repeat("n", fs.MaxName)}

// A twin does everything to a bucket, and to its reference.
type twin struct {
	*stack.World
	random    *rand.Rand
	frontends []*stack.Frontend
	top       *node
}

// TestAgainstTheReference makes one random call at a time, through front-ends
// whose hints the others keep making stale.
func TestAgainstTheReference(t *testing.T) {
	const calls = 400
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		x := &twin{w, random, []*stack.Frontend{w.Start().WithUpkeep(), w.Start().WithUpkeep()}, newNode(fs.Directory)}
		attr, _, err := x.any().Create(w.Context(), root, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
		w.Must(err)
		x.top.ino = attr.Ino
		steps := []func(){
			x.create, x.create, x.create, x.link, x.remove, x.remove, x.rename, x.rename, x.write, x.write, x.write, x.truncate,
			x.put, x.put, x.upload, x.delete, x.delete, x.read, x.read, x.get, x.readDir, x.list, x.list, x.list,
		}
		for i := range calls {
			pick(random, steps...)()
			if i%100 == 50 {
				pick(random, x.crowd, x.fragment, x.scatter, func() { time.Sleep(12 * time.Second) })()
			}
		}
		x.top.walk("", func(key string, n *node) { x.checkObject(key, n, 0, len(n.data)) })
		w.Within(time.Minute, x.any().Swept)
	})
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (x *twin) any() *stack.Frontend { return pick(x.random, x.frontends...) }
func (x *twin) name() string         { return pick(x.random, alphabet...) }

func (x *twin) agree(what string, got, want error) {
	if !errors.Is(got, want) {
		x.Helper()
		x.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// find picks a node of a kind, with its key. It returns nil if there is none.
func (x *twin) find(kind fs.Kind) (key string, n *node) {
	if kind == fs.Directory {
		n = x.top
	}
	seen := 0
	x.top.walk("", func(candidate string, c *node) {
		if c.kind == kind {
			if seen++; x.random.IntN(seen+1) == 0 || n == nil {
				key, n = candidate, c
			}
		}
	})
	at := x.top
	for name := range strings.FieldsFuncSeq(key, func(r rune) bool { return r == '/' }) {
		attr, _, err := x.any().Lookup(x.Context(), root, at.ino, name)
		at = at.children[name]
		if at.ino = cmp.Or(at.ino, attr.Ino); err != nil || attr.Ino != at.ino || attr.Kind != at.kind {
			x.Fatalf("look up %q in %q: %+v, %v", name, key, attr, err)
		}
	}
	return key, n
}

func (x *twin) dir() *node {
	_, n := x.find(fs.Directory)
	return n
}

// key is mostly near those that exist.
func (x *twin) key() string {
	key, _ := x.find(pick(x.random, fs.Directory, fs.Directory, fs.Regular))
	if key != "" && x.random.IntN(3) == 0 && len(key) <= fs.MaxKey {
		return key
	}
	if key != "" && !strings.HasSuffix(key, "/") {
		key += "/"
	}
	if len(key) > 500 {
		key = ""
	}
	return key + x.name() + pick(x.random, "", "", "", "/", "/"+x.name(), "/a/b")
}

// size is spread over every way in which bytes are stored.
func (x *twin) size() int {
	return x.random.IntN(pick(x.random, 100, 1000, 1000, 20<<10, 20<<10, 600<<10))
}

func (x *twin) noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(x.random.Uint32()), byte(x.random.Uint32())}).Read(data)
	return data
}

func (x *twin) create() {
	x.createIn(x.dir(), x.name(), pick(x.random, fs.Regular, fs.Regular, fs.Directory, fs.Directory, fs.Symlink))
}

func (x *twin) createIn(dir *node, name string, kind fs.Kind) {
	spec, n := fs.Spec{Kind: kind}, newNode(kind)
	if kind == fs.Symlink {
		spec.Target = strings.Repeat("t", 1+x.random.IntN(fs.MaxTarget))
	}
	attr, _, err := x.any().Create(x.Context(), root, dir.ino, name, spec)
	x.agree("create "+name, err, dir.create(name, n))
	if n.ino = attr.Ino; err == nil && kind == fs.Symlink {
		if target, _, err := x.any().Readlink(x.Context(), n.ino); target != spec.Target {
			x.Fatalf("a target of %d bytes came back as %d: %v", len(spec.Target), len(target), err)
		}
	}
}

func (x *twin) link() {
	if key, n := x.find(fs.Regular); n != nil {
		dir, name := x.dir(), x.name()
		_, _, err := x.any().Link(x.Context(), root, n.ino, dir.ino, name)
		x.agree("link "+key, err, dir.create(name, n))
	}
}

func (x *twin) remove() {
	dir, name, isDir, call := x.dir(), x.name(), x.random.IntN(2) == 0, x.any().Remove
	if isDir {
		call = x.any().Rmdir
	}
	_, err := call(x.Context(), root, dir.ino, name)
	x.agree("remove "+name, err, dir.remove(name, isDir))
}

func (x *twin) rename() {
	from, to, newName := x.dir(), x.dir(), x.name()
	name := pick(x.random, append(from.names(), x.name())...)
	_, _, err := x.any().Rename(x.Context(), root, from.ino, name, to.ino, newName)
	x.agree("rename "+name, err, from.rename(name, to, newName))
}

func (x *twin) write() {
	if _, n := x.find(fs.Regular); n != nil {
		x.writeTo(n, pick(x.random, x.size(), len(n.data), x.random.IntN(len(n.data)+1)), 1+x.size())
	}
}

func (x *twin) writeTo(n *node, offset, size int) {
	data := x.noise(size)
	_, err := x.any().Write(x.Context(), root, n.ino, int64(offset), data)
	x.Must(err)
	n.write(offset, data)
}

func (x *twin) truncate() {
	if _, n := x.find(fs.Regular); n != nil {
		size := pick(x.random, 0, x.size(), x.random.IntN(len(n.data)+1))
		_, err := x.any().SetAttr(x.Context(), root, n.ino, fs.Change{Size: new(int64(size))})
		x.Must(err)
		n.truncate(size)
	}
}

func (x *twin) put() {
	key, data := x.key(), []byte(nil)
	if !strings.HasSuffix(key, "/") {
		data = x.noise(x.size() * pick(x.random, 1, 1, 1, 5))
	}
	x.agree("put "+key, put(x.any(), root, key, data), x.top.put(key, data))
}

// upload puts some parts, and completes the upload with a few of them.
func (x *twin) upload() {
	key := strings.TrimSuffix(x.key(), "/")
	u, err := x.any().StartUpload(x.Context(), root, bucket, key, nil)
	if errors.Is(err, fs.ErrNotDir) {
		x.agree("start "+key, err, x.top.put(key, nil))
		return
	}
	x.Must(err)
	parts := map[int][]byte{}
	for range 1 + x.random.IntN(5) {
		number, data := 1+x.random.IntN(4), x.noise(x.size()*x.random.IntN(3))
		x.Must(putPart(x.any(), root, key, u.ID, number, data))
		parts[number] = data
	}
	var data []byte
	skip := x.random.IntN(2)
	_, err = x.any().CompleteUpload(x.Context(), root, bucket, key, u.ID, func(_ fs.Upload, all []fs.Part) ([]fs.Part, fs.Label, error) {
		all, data = all[min(skip, len(all)-1):], nil
		for _, p := range all {
			data = append(data, parts[p.Number]...)
		}
		return all, fs.Label{}, nil
	}, nil)
	if x.agree("complete "+key, err, x.top.put(key, data)); err != nil {
		x.Must(x.any().AbortUpload(x.Context(), root, bucket, key, u.ID))
	}
}

func (x *twin) delete() {
	key := x.key()
	x.Must(x.any().Delete(x.Context(), root, bucket, key, nil))
	x.top.delete(key)
}

func (x *twin) read() {
	if key, n := x.find(fs.Regular); n != nil {
		offset, into := x.random.IntN(len(n.data)+2), x.noise(x.size())
		count, attr, err := x.any().Read(x.Context(), root, n.ino, int64(offset), into)
		want := n.data[min(offset, len(n.data)):min(offset+len(into), len(n.data))]
		if err != nil || !bytes.Equal(into[:count], want) || attr.Size != int64(len(n.data)) || int(attr.Links) != n.links {
			x.Fatalf("read %q at %d: %d bytes for %d, %+v, %v", key, offset, count, len(want), attr, err)
		}
	}
}

func (x *twin) get() {
	if key, n := x.find(fs.Regular); n != nil {
		from := x.random.IntN(len(n.data) + 1)
		x.checkObject(key, n, from, from+x.random.IntN(len(n.data)-from+1))
	}
}

func (x *twin) checkObject(key string, n *node, from, to int) {
	var got bytes.Buffer
	o, body, err := x.any().Get(x.Context(), root, bucket, key, func(fs.Object) (int64, int64, error) { return int64(from), int64(to - from), nil })
	if (n.kind != fs.Regular && !n.marked) || len(key) > fs.MaxKey {
		x.agree("get "+key, err, fs.ErrNotFound)
		return
	}
	x.Must(err)
	if _, err = body.WriteTo(&got); err != nil || o.Size != int64(len(n.data)) || !bytes.Equal(got.Bytes(), n.data[from:to]) {
		x.Fatalf("get %q from %d to %d of %d: %+v, %v", key, from, to, len(n.data), o, err)
	}
}

func (x *twin) readDir() {
	dir := x.dir()
	var names []string
	limit := 1 + x.random.IntN(3+len(dir.children)/4)
	for page, cookie := (fs.DirPage{}), uint64(0); !page.End; {
		var err error
		page, err = x.any().ReadDir(x.Context(), root, dir.ino, cookie, limit)
		if x.Must(err); len(page.Entries) > limit || !page.End && len(page.Entries) == 0 {
			x.Fatalf("a page of %d entries, for a limit of %d", len(page.Entries), limit)
		}
		for _, e := range page.Entries {
			names, cookie = append(names, e.Name), e.Cookie
		}
	}
	if slices.Sort(names); !slices.Equal(names, dir.names()) {
		x.Fatalf("listed %q, want %q", names, dir.names())
	}
}

func (x *twin) list() {
	start := func() string {
		key := x.key()
		dir := strings.LastIndexByte(key, '/') + 1
		return key[:pick(x.random, 0, dir, min(dir+1, len(key)), len(key))]
	}
	q := fs.Query{Prefix: start(), Delimiter: pick(x.random, "", "/", "/", "-"), After: pick(x.random, "", start())}
	want, first := x.top.list(q), q
	q.Limit = 1 + x.random.IntN(3) + len(want)/6
	var got []string
	for more := true; more; {
		page, truncated, err := x.any().List(x.Context(), root, bucket, q)
		if x.Must(err); truncated && len(page) != q.Limit {
			x.Fatalf("%+v: a short page of %d", q, len(page))
		}
		for _, l := range page {
			if q.After = l.Key; l.Common {
				l.Key += commonMark
			}
			got = append(got, l.Key)
		}
		more = truncated
	}
	if !slices.Equal(got, want) {
		x.Fatalf("%#v:\n got %q\nwant %q", first, got, want)
	}
}

// crowd gives a directory many leaves.
func (x *twin) crowd() {
	dir := x.dir()
	for i := range 200 {
		name := fmt.Sprint(pick(x.random, alphabet[:5]...), i, strings.Repeat("x", 200))
		x.createIn(dir, name, pick(x.random, fs.Regular, fs.Regular, fs.Regular, fs.Directory))
	}
}

// fragment gives a chunk more extents than its record can hold.
func (x *twin) fragment() {
	if _, n := x.find(fs.Regular); n != nil {
		for range 150 {
			x.writeTo(n, x.random.IntN(100<<10), 1+x.random.IntN(50))
		}
	}
}

func (x *twin) scatter() {
	x.Must(x.any().Scatter(x.Context(), func([]byte) bool { return x.random.IntN(4) == 0 }))
}
