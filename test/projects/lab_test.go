package projects

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/test/stack"
)

// maxAge is how old a project's usage may be, and how long its writers may pass its quota.
const maxAge = 10 * time.Second

var (
	root  = fs.Caller{}
	alice = fs.Caller{UID: 1001, GID: 1001}
	bob   = fs.Caller{UID: 1002, GID: 1002}
)

// A lab is a cluster with two front-ends: a, to which bad things happen, and b.
type lab struct {
	*stack.World
	a, b user
}

// play runs a script in a lab whose front-ends do their upkeep.
func play(t *testing.T, script func(*lab)) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.a.WithUpkeep()
		l.b.WithUpkeep()
		script(l)
	})
}

func playWithoutUpkeep(t *testing.T, script func(*lab)) {
	stack.Run(t, clustertest.Options{Enclosures: 3}, func(w *stack.World) {
		script(&lab{w, user{w.Start(), root}, user{w.Start(), root}})
	})
}

// atEveryWrite plays a script once for each write at which a can be paused.
func atEveryWrite(t *testing.T, script func(*lab, stack.Pause)) { atEveryNthWrite(t, 1, script) }

func atEveryNthWrite(t *testing.T, n int, script func(*lab, stack.Pause)) {
	t.Parallel()
	var writes atomic.Int64
	counts := func(op *fabric.Op) bool { return len(op.Patches) > 0 && !op.Urgent && writes.Add(1)%int64(n) == 0 }
	for step, pause := range stack.PausesAt(counts) {
		writes.Store(0)
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) { script(l, pause) })
		})
	}
}

// A user makes requests by path, through one front-end.
type user struct {
	*stack.Frontend
	c fs.Caller
}

func (u user) as(c fs.Caller) user { return user{u.Frontend, c} }

// caller makes a request that arrives now.
func (u user) caller() fs.Caller {
	c := u.c
	c.Arrived = time.Now()
	return c
}

func (u user) find(p string) (fs.Attr, error) { return u.Find(u.Session.Context(), u.c, p) }

// in calls do with the directory of a path, and its last name.
func (u user) in(p string, do func(dir fs.Ino, name string) error) error {
	dir, err := u.find(path.Dir(p))
	if err != nil {
		return err
	}
	return do(dir.Ino, path.Base(p))
}

func errorOf[T any](_ T, err error) error { return err }

func (u user) mkdir(p string, mode uint32) error {
	return u.in(p, func(dir fs.Ino, name string) error {
		_, _, err := u.Create(u.Session.Context(), u.caller(), dir, name, fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: &mode}})
		return err
	})
}

// write creates a file if need be, and writes at its start.
func (u user) write(p, data string) error {
	return u.in(p, func(dir fs.Ino, name string) error {
		file, _, err := u.Create(u.Session.Context(), u.caller(), dir, name, fs.Spec{Kind: fs.Regular, Reuse: true})
		if err != nil {
			return err
		}
		return errorOf(u.Write(u.Session.Context(), u.caller(), file.Ino, 0, []byte(data)))
	})
}

func (u user) change(p string, change fs.Change) error {
	file, err := u.find(p)
	if err != nil {
		return err
	}
	return errorOf(u.SetAttr(u.Session.Context(), u.caller(), file.Ino, change))
}

func (u user) remove(p string) error {
	return u.in(p, func(dir fs.Ino, name string) error {
		return errorOf(u.Remove(u.Session.Context(), u.caller(), dir, name))
	})
}

func (u user) rmdir(p string) error {
	return u.in(p, func(dir fs.Ino, name string) error {
		return errorOf(u.Rmdir(u.Session.Context(), u.caller(), dir, name))
	})
}

func (u user) removeTree(p string) error {
	return u.in(p, func(dir fs.Ino, name string) error {
		return errorOf(u.RemoveTree(u.Session.Context(), u.caller(), dir, name))
	})
}

func (u user) rename(from, to string) error {
	return u.in(from, func(fromDir fs.Ino, fromName string) error {
		return u.in(to, func(toDir fs.Ino, toName string) error {
			_, _, err := u.Rename(u.Session.Context(), u.caller(), fromDir, fromName, toDir, toName)
			return err
		})
	})
}

func (u user) link(from, to string) error {
	file, err := u.find(from)
	if err != nil {
		return err
	}
	return u.in(to, func(dir fs.Ino, name string) error {
		_, _, err := u.Link(u.Session.Context(), u.caller(), file.Ino, dir, name)
		return err
	})
}

func bucketAndKey(p string) (bucket, key string) {
	bucket, key, _ = strings.Cut(p[1:], "/")
	return bucket, key
}

func (u user) withDraft(data string, use func(*fs.Draft) error) error {
	d, err := u.Stage(u.Session.Context(), strings.NewReader(data), int64(len(data)), nil)
	if err != nil {
		return err
	}
	defer d.Discard()
	return use(d)
}

func (u user) put(p, data string) error {
	bucket, key := bucketAndKey(p)
	return u.withDraft(data, func(d *fs.Draft) error {
		return errorOf(u.Put(u.Session.Context(), u.caller(), bucket, key, d, fs.Label{}, nil))
	})
}

func (u user) deleteKey(p string) error {
	bucket, key := bucketAndKey(p)
	return u.Delete(u.Session.Context(), u.caller(), bucket, key, nil)
}

// An upload is one that is in progress.
type upload struct {
	user
	bucket, key string
	id          fs.Ino
}

func (u user) startUpload(p string) (upload, error) {
	bucket, key := bucketAndKey(p)
	started, err := u.StartUpload(u.Session.Context(), u.caller(), bucket, key, nil)
	return upload{u, bucket, key, started.ID}, err
}

func (u upload) putPart(number int, data string) error {
	return u.withDraft(data, func(d *fs.Draft) error {
		return errorOf(u.PutPart(u.Session.Context(), u.caller(), u.bucket, u.key, u.id, number, d, nil))
	})
}

func (u upload) complete() error {
	all := func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) { return parts, fs.Label{}, nil }
	return errorOf(u.CompleteUpload(u.Session.Context(), u.caller(), u.bucket, u.key, u.id, all, nil))
}

func (u user) addProject(p string, s project.Settings) error {
	return errorOf(u.AddProject(u.Session.Context(), p, func(current *project.Settings) { *current = s }))
}

func (u user) restore(p string) error {
	return errorOf(u.Restore(u.Session.Context(), p, fs.RestoreOptions{}))
}

func (u user) finishRemovals() error { return u.FinishRemovalsAround(u.Session.Context(), "/") }

// build makes what a picture shows. See picture.
func (u user) build(top, picture string) (err error) {
	for item := range strings.FieldsSeq(picture) {
		if name, data, isFile := strings.Cut(item, "="); isFile {
			err = cmp.Or(err, u.write(path.Join(top, name), data))
		} else {
			err = cmp.Or(err, u.mkdir(path.Join(top, name), 0o755))
		}
	}
	return err
}

func (l *lab) attr(p string) fs.Attr {
	l.Helper()
	found, err := l.b.find(p)
	l.Must(err)
	return found
}

// walk visits all that is below a directory, by the calls that a client would make.
func (l *lab) walk(dir fs.Ino, base string, visit func(name string, a fs.Attr)) {
	l.Helper()
	page, err := l.b.ReadDir(l.Context(), root, dir, 0, 1<<20)
	l.Must(err)
	for _, e := range page.Entries {
		attr, err := l.b.GetAttr(l.Context(), e.Ino)
		l.Must(err)
		visit(base+e.Name, attr)
		if e.Kind == fs.Directory {
			l.walk(e.Ino, base+e.Name+"/", visit)
		}
	}
}

// picture shows a tree as "d/ d/f=data".
func (l *lab) picture(top string) string {
	l.Helper()
	var items []string
	l.walk(l.attr(top).Ino, "", func(name string, a fs.Attr) {
		if a.Kind == fs.Directory {
			items = append(items, name+"/")
			return
		}
		data := make([]byte, a.Size)
		_, _, err := l.b.Read(l.Context(), root, a.Ino, 0, data)
		l.Must(err)
		items = append(items, name+"="+string(data))
	})
	slices.Sort(items)
	return strings.Join(items, " ")
}

func (l *lab) expect(top string, pictures ...string) {
	l.Helper()
	if got := l.picture(top); !slices.Contains(pictures, got) {
		l.Fatalf("%s holds %.300q, want one of %.300q", top, got, pictures)
	}
}

func (l *lab) expectTrash(top, want string) {
	l.Helper()
	items, err := l.b.Trash(l.Context(), top)
	l.Must(err)
	var paths []string
	for _, item := range items {
		paths = append(paths, item.Path)
	}
	if got := strings.Join(paths, " "); got != want {
		l.Fatalf("the trash holds %q, want %q", got, want)
	}
}

func (l *lab) usage(top string) project.Usage {
	l.Helper()
	usage, err := l.b.DiskUsage(l.Context(), l.attr(top).Ino)
	l.Must(err)
	return usage
}

func (l *lab) expectUsage(top string, want project.Usage) {
	l.Helper()
	if got := l.usage(top); got != want {
		l.Fatalf("%s is said to use %+v, want %+v", top, got, want)
	}
}

// trueUsage is the slow and obvious twin of the ledger.
func (l *lab) trueUsage(top string) (u project.Usage) {
	l.Helper()
	seen := map[fs.Ino]bool{}
	l.walk(l.attr(top).Ino, "", func(_ string, a fs.Attr) {
		if a.Kind != fs.Directory && !seen[a.Ino] {
			seen[a.Ino] = true
			u.Files++
			u.Bytes += l.heldSize(a)
		}
	})
	items, err := l.b.Trash(l.Context(), top)
	l.Must(err)
	for _, item := range items {
		u.TrashItems++
		u.TrashBytes += item.Size
	}
	return u
}

// heldSize is a file's length, or the sum of the parts that it was completed from if that is more.
func (l *lab) heldSize(file fs.Attr) int64 {
	l.Helper()
	var endOfParts int64
	from, to := file.Ino.Span(schema.LayoutRecord)
	l.Must(l.b.DB.Scan(l.Context(), from, to, func(key, _ []byte) bool {
		endOfParts = int64(schema.KeyNumber(key))
		return true
	}))
	return max(file.Size, endOfParts)
}

// recount does, for the given front-ends, what their upkeep would.
func (l *lab) recount(users ...user) {
	l.Helper()
	for _, u := range slices.Concat(users, users) {
		l.Must(u.Ledger().Recount(l.Context()))
	}
}

// learnUsage has both front-ends count, and then learn the totals.
func (l *lab) learnUsage() {
	l.Helper()
	l.recount(l.a, l.b)
	l.Must(cmp.Or(errorOf(l.a.Projects(l.Context())), errorOf(l.b.Projects(l.Context()))))
}

func (l *lab) expectClean() {
	l.Helper()
	report, err := l.b.Fsck(l.Context(), false)
	l.Must(err)
	if report.Verdict != fsck.Clean {
		l.Fatalf("fsck: %+v", report)
	}
}
