package stale

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/access"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/nfs"
	"shoal/internal/nfsclient"
	"shoal/internal/s3client"
	"shoal/test/stack"
)

// uid is every user's. It is not root's, so that a write clears the setuid bit.
const uid = 1000

// A user is one of the parties to a trial. Whatever it writes or sets differs
// from what the others do, so an outcome shows whose request had the last word.
type user struct {
	name  string // its first letter fills the bytes that the user writes
	gid   uint32
	mode  uint32
	mtime uint32
}

var (
	builder   = &user{"original", 10, 0o755, 1000}
	heldUser  = &user{"held", 11, 0o750, 1001}
	newerUser = &user{"newer", 12, 0o705, 1002}
)

func (u *user) key() access.Key {
	return access.Key{
		ID: "KEYOF" + strings.ToUpper(u.name) + "USER", Secret: "the-secret-of-the-" + u.name + "-user",
		UID: uid, GID: u.gid, Grants: map[string]access.Rights{access.AllBuckets: access.ReadWrite},
	}
}

// A world is a cluster with an export of everything, and a key for each user.
type world struct {
	*stack.World
	root nfsclient.Handle
	xids atomic.Uint32

	// unit is the size of the blocks in which the scene's files are written.
	unit int
	// clones says that the scene is one of cloneScenes.
	clones bool
	// upload is an upload of the target that is in progress, and has one part.
	upload, partETag string
	// originals has the path that each inode had when the scene was built.
	originals map[fs.Ino]string
}

func newWorld(w *stack.World, f *frontend) *world {
	w.Must(nfs.AddExport(w.Context(), f.DB, f.FS, nfs.Export{Path: "/", Networks: nfs.Loopback()}))
	for _, u := range []*user{builder, heldUser, newerUser} {
		_, err := f.keys.Create(w.Context(), u.key())
		w.Must(err)
	}
	root, err := nfsclient.Client{Transport: route{frontend: f}}.Mount(w.Context(), "/")
	w.Must(err)
	return &world{World: w, root: root}
}

// Most requests are aimed at the target, at its directory or at its bucket.
// The spares are there to be copied, linked or moved into their places.
const (
	bucket    = "bucket"
	directory = bucket + "/d"
	target    = directory + "/f"
	sibling   = directory + "/sibling"

	spares         = "spares"
	spareFile      = spares + "/file"
	spareDirectory = spares + "/d"
)

// A scene is what the target and the directories above it are at first.
type scene struct {
	name string
	// unit decides whether a file's bytes are kept in the tree or in the buffer.
	unit  int
	build []kind
}

const inline, buffered = 32, 1024

var scenes = []*scene{
	{"an object in an implied directory", buffered, []kind{createBucket, put(target)}},
	{"a small setuid file", inline, []kind{createBucket, mkdir(directory), createGuarded(target), write(0, fileUnits), setUID}},
	{"a file with two names", buffered, []kind{
		createBucket, putMarker, createGuarded(target), write(0, fileUnits), link(target, spares+"/link"),
	}},
	{"a subdirectory", inline, []kind{createBucket, mkdir(directory), mkdir(target)}},
	{"an empty directory", inline, []kind{createBucket, mkdir(directory)}},
	{"an empty directory that is a key", buffered, []kind{createBucket, putMarker}},
	{"an empty implied directory", inline, []kind{createBucket, put(target), remove(target)}},
	{"an object in wide directories", inline, []kind{
		createBucket, widen(bucket), put(sibling), widen(directory), put(target), remove(sibling),
	}},
	{"an empty bucket", inline, []kind{createBucket}},
	{"no bucket", inline, nil},
}

// widen does to a directory what a crowd of creates would. Its new names go to the shared lanes.
func widen(p string) kind {
	return kind{prepare: func(c *client) request {
		return func(via route) error {
			var dir fs.Ino
			c.walk(via.frontend, fs.Root, "", func(path string, attr fs.Attr) {
				if path == p {
					dir = attr.Ino
				}
			})
			return via.Widen(c.Context(), dir)
		}
	}}
}

// build makes a scene through f.
func (w *world) build(s *scene, f *frontend) {
	w.unit = s.unit
	w.clones = slices.Contains(cloneScenes, s)
	c := w.newClient(builder, f)
	for _, k := range append([]kind{mkdir(spares), put(spareFile), put(spareDirectory + "/f")}, s.build...) {
		w.Must(c.do(k))
	}
	if len(s.build) > 0 {
		started, err := c.via.http(builder, "POST", target+"?uploads", nil)
		w.Must(err)
		w.upload = started.UploadID
		part, err := c.via.http(builder, "PUT", w.partURL(1), c.bytes(2))
		w.Must(err)
		w.partETag = part.ETag
	}
	w.originals = map[fs.Ino]string{}
	w.walk(f, fs.Root, "", func(path string, attr fs.Attr) { w.originals[attr.Ino] = path })
}

func (w *world) partURL(number int) string {
	return fmt.Sprintf("%s?partNumber=%d&uploadId=%s", target, number, w.upload)
}

// A layout is how a scene's records lie in the tree.
type layout string

const (
	oneLeaf   layout = "in one leaf"
	scattered layout = "scattered"
	// A busy directory has had so many changes that writers do not write its inode.
	busy layout = "scattered, in busy directories"
)

// A setting is a scene, and the ways to build it that clients cannot tell apart.
type setting struct {
	scene  *scene
	layout layout
	// builtByA says which front-end has good hints. The other's are out of date.
	builtByA bool
}

// A stage is a world with a scene in it. Requests are held up in a, while b carries on.
type stage struct {
	*world
	a, b *frontend
}

func (s setting) run(t *testing.T, seed uint64, play func(*stage)) {
	stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 3}, func(w *stack.World) {
		st := &stage{a: startFrontend(w), b: startFrontend(w)}
		s.scene.equip(st.a, st.b)
		f := st.b
		if s.builtByA {
			f = st.a
		}
		st.world = newWorld(w, f)
		st.build(s.scene, f)
		if s.layout != oneLeaf {
			w.Must(f.Scatter(w.Context(), func([]byte) bool { return true }))
		}
		// A request that is refused because the scene itself looks new would prove nothing.
		// Nor may a wide directory still be busy from being built.
		time.Sleep(longWait)
		if s.layout == busy {
			st.makeBusy(f)
		}
		play(st)
	})
}

func (w *world) makeBusy(f *frontend) {
	const changes = 66
	w.walk(f, fs.Root, "", func(path string, attr fs.Attr) {
		for i := 0; i < changes && (path == bucket || path == directory); i += 2 {
			_, _, err := f.Create(w.Context(), fs.Caller{}, attr.Ino, "burst", fs.Spec{Kind: fs.FIFO})
			w.Must(err)
			_, err = f.Remove(w.Context(), fs.Caller{}, attr.Ino, "burst")
			w.Must(err)
		}
	})
	time.Sleep(50 * time.Millisecond)
}

// walk visits everything below a directory, whose path is given with its slash.
func (w *world) walk(f *frontend, dir fs.Ino, base string, visit func(path string, attr fs.Attr)) {
	page, err := f.ReadDir(w.Context(), fs.Caller{}, dir, 0, 1000)
	w.Must(err)
	slices.SortFunc(page.Entries, func(a, b fs.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	for _, e := range page.Entries {
		attr, err := f.GetAttr(w.Context(), e.Ino)
		w.Must(err)
		visit(base+e.Name, attr)
		if attr.Kind == fs.Directory {
			w.walk(f, e.Ino, base+e.Name+"/", visit)
		}
	}
}

// isDeferral reports whether an answer is JUKEBOX or 503, which clients retry.
func isDeferral(err error) bool {
	return errors.Is(err, nfsclient.ErrJukebox) || s3client.CodeOf(err) == "SlowDown"
}

// isRefusal reports whether an answer is a final "no", such as "not found".
func isRefusal(err error) bool {
	if status, ok := errors.AsType[nfsclient.Status](err); ok {
		return status != nfsclient.ErrJukebox && status != nfsclient.ErrIO
	}
	// DeleteObjects refuses single keys inside an answer of 200.
	return s3client.StatusOf(err)/100 == 4 || s3client.CodeOf(err) == "NoSuchBucket"
}
