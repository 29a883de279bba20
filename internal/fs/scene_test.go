package fs_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

const bucket = "bucket"

// root is a caller whose requests never age.
var root fs.Caller

func withDraft(f *stack.Frontend, data []byte, use func(*fs.Draft) error) error {
	d, err := f.Stage(f.Session.Context(), bytes.NewReader(data), int64(len(data)), nil)
	if err != nil {
		return err
	}
	defer d.Discard()
	return use(d)
}

func put(f *stack.Frontend, c fs.Caller, key string, data []byte) error {
	return withDraft(f, data, func(d *fs.Draft) error {
		_, err := f.Put(f.Session.Context(), c, bucket, key, d, fs.Label{}, nil)
		return err
	})
}

func putPart(f *stack.Frontend, c fs.Caller, key string, upload fs.Ino, number int, data []byte) error {
	return withDraft(f, data, func(d *fs.Draft) error {
		_, err := f.PutPart(f.Session.Context(), c, bucket, key, upload, number, d, nil)
		return err
	})
}

// A scene is a bucket, and two front-ends: a, which is paused at
// the worst moments, and b, which carries on. Paths start in the bucket.
type scene struct {
	*stack.World
	a, b *stack.Frontend
	ids  uint64
}

func play(t *testing.T, script func(*scene)) {
	t.Parallel()
	stage(t, script)
}

func stage(t *testing.T, script func(*scene), without ...cluster.Feature) {
	stageOn(t, clustertest.Options{Enclosures: 3, Without: without}, script)
}

func stageOn(t *testing.T, o clustertest.Options, script func(*scene)) {
	stack.Run(t, o, func(w *stack.World) { script(newScene(w)) })
}

func newScene(w *stack.World) *scene {
	s := &scene{World: w, a: w.Start(), b: w.Start()}
	_, _, err := s.b.Create(w.Context(), root, fs.Root, bucket, fs.Spec{Kind: fs.Directory})
	w.Must(err)
	return s
}

// A request is a call whose handles have been looked up, and can be sent anywhere.
type request func(*stack.Frontend, fs.Caller) error

// do sends requests through b.
func (s *scene) do(requests ...request) {
	s.Helper()
	for _, r := range requests {
		s.Must(r(s.b, s.caller()))
	}
}

// orAgain follows the first copy of a request. If that was overtaken, it sends another, as a client does.
func (s *scene) orAgain(first error, r request) {
	s.Helper()
	if !s.either(first, fs.ErrTooOld) {
		s.do(r)
	}
}

// insisting returns a request that is sent again for as long as it is overtaken.
func insisting(r request) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		for {
			if err := r(f, c); !errors.Is(err, fs.ErrTooOld) {
				return err
			}
			c.Arrived = time.Now()
		}
	}
}

// caller makes a request that arrives now.
func (s *scene) caller() fs.Caller {
	s.ids++
	return fs.Caller{Arrived: time.Now(), OpID: s.ids}
}

func (s *scene) ino(p string) fs.Ino {
	ino := fs.Root
	for name := range strings.SplitSeq(path.Join(bucket, p), "/") {
		attr, _, err := s.b.Lookup(s.Context(), root, ino, name)
		if ino = attr.Ino; err != nil {
			s.Fatalf("look up %s: %v", p, err)
		}
	}
	return ino
}

func (s *scene) place(p string) (fs.Ino, string) { return s.ino(path.Dir(p)), path.Base(p) }

func (s *scene) making(p string, spec fs.Spec) request {
	dir, name := s.place(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, _, err := f.Create(s.Context(), c, dir, name, spec)
		return err
	}
}

func (s *scene) create(p string) request { return s.making(p, fs.Spec{Kind: fs.Regular}) }
func (s *scene) mkdir(p string) request  { return s.making(p, fs.Spec{Kind: fs.Directory}) }

func (s *scene) remove(p string) request {
	dir, name := s.place(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.Remove(s.Context(), c, dir, name)
		return err
	}
}

func (s *scene) rmdir(p string) request {
	dir, name := s.place(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.Rmdir(s.Context(), c, dir, name)
		return err
	}
}

func (s *scene) rename(from, to string) request {
	fromDir, fromName := s.place(from)
	toDir, toName := s.place(to)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, _, err := f.Rename(s.Context(), c, fromDir, fromName, toDir, toName)
		return err
	}
}

func (s *scene) link(from, to string) request {
	ino := s.ino(from)
	dir, name := s.place(to)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, _, err := f.Link(s.Context(), c, ino, dir, name)
		return err
	}
}

func (s *scene) write(p string, offset int64, data string) request {
	ino := s.ino(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.Write(s.Context(), c, ino, offset, []byte(data))
		return err
	}
}

func (s *scene) truncate(p string, size int64) request {
	ino := s.ino(p)
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.SetAttr(s.Context(), c, ino, fs.Change{Size: &size})
		return err
	}
}

func (s *scene) put(key, data string) request {
	return func(f *stack.Frontend, c fs.Caller) error { return put(f, c, key, []byte(data)) }
}

func (s *scene) delete(key string) request {
	return func(f *stack.Frontend, c fs.Caller) error { return f.Delete(s.Context(), c, bucket, key, nil) }
}

// complete uploads some parts now, and returns the request that completes them.
func (s *scene) complete(key string, parts ...string) request {
	u, err := s.b.StartUpload(s.Context(), root, bucket, key, nil)
	s.Must(err)
	for i, data := range parts {
		s.Must(putPart(s.b, root, key, u.ID, i+1, []byte(data)))
	}
	return s.completing(key, u)
}

func (s *scene) completing(key string, u fs.Upload) request {
	return func(f *stack.Frontend, c fs.Caller) error {
		_, err := f.CompleteUpload(s.Context(), c, bucket, key, u.ID, func(_ fs.Upload, parts []fs.Part) ([]fs.Part, fs.Label, error) {
			return parts, fs.Label{}, nil
		}, nil)
		return err
	}
}

// build makes what a picture shows.
func (s *scene) build(picture string) {
	for item := range strings.FieldsSeq(picture) {
		if name, data, isFile := strings.Cut(item, "="); isFile {
			s.do(s.put(name, data))
		} else {
			s.do(s.mkdir(path.Clean(name)))
		}
	}
}

// picture shows the bucket as "d/ d/f=data", with a dot for a zero byte.
func (s *scene) picture() string { return strings.Join(s.items(s.ino("."), ""), " ") }

func (s *scene) items(dir fs.Ino, base string) (items []string) {
	page, err := s.b.ReadDir(s.Context(), root, dir, 0, 100)
	s.Must(err)
	for _, e := range page.Entries {
		if name := base + e.Name; e.Kind == fs.Directory {
			items = append(append(items, name+"/"), s.items(e.Ino, name+"/")...)
		} else {
			data := make([]byte, 4096)
			n, _, err := s.b.Read(s.Context(), root, e.Ino, 0, data)
			s.Must(err)
			items = append(items, name+"="+strings.ReplaceAll(string(data[:n]), "\x00", "."))
		}
	}
	slices.Sort(items)
	return items
}

func (s *scene) expect(pictures ...string) {
	s.Helper()
	if got := s.picture(); !slices.Contains(pictures, got) {
		s.Fatalf("the bucket holds %q, want one of %q", got, pictures)
	}
}

// scatter puts each record in a leaf of its own.
func (s *scene) scatter() { s.Must(s.b.Scatter(s.Context(), func([]byte) bool { return true })) }

// makeBusy changes a directory so often that writers stop writing its inode.
func (s *scene) makeBusy(dir string) {
	create, remove := s.create(dir+"/burst"), s.remove(dir+"/burst")
	for range 33 {
		s.Must(errors.Join(create(s.b, root), remove(s.b, root)))
	}
}

func (s *scene) seal() *cluster.Map {
	_, err := s.b.Session.Refresh(s.Context())
	s.Must(err)
	m, err := s.b.Session.Seal(s.Context())
	s.Must(err)
	return m
}

// evict kills a, and waits until b has given up on it.
func (s *scene) evict() {
	s.a.Host.Kill()
	time.Sleep(7 * time.Second)
}

// sweep makes one pass of the upkeep over every page.
func (s *scene) sweep() {
	ctx, m := s.Context(), s.seal()
	s.Must(stack.EveryPage(s.b.Session, s.b.DB.Cells(), func(a cell.Addr, page *cell.Page) error {
		return s.b.DB.Tidy(ctx, m, a, page, func(records []txn.Record) error { return s.b.Sweep(ctx, m, records) })
	}))
}

var everyOp = flag.Bool("every-op", false, "pause at reads as well as at writes")

// atEveryStep plays a script once for each Op at which a can be paused, on a new
// cluster that shows the given picture. It does so with all records in one leaf,
// and with each in its own.
func atEveryStep(t *testing.T, picture string, script func(*scene, stack.Pause)) {
	t.Parallel()
	layouts := []string{"apart", "together"}
	if testtier.Quick() {
		layouts = layouts[:1]
	}
	for _, layout := range layouts {
		for step, pause := range stack.PausesAt(func(op *fabric.Op) bool { return *everyOp || len(op.Patches) > 0 }) {
			t.Run(fmt.Sprint(layout, "/", step), func(t *testing.T) {
				stage(t, func(s *scene) {
					if s.build(picture); layout == "apart" {
						s.scatter()
					}
					script(s, pause)
					s.expectSound()
				})
			})
		}
	}
}

// interrupt sends a request to a, and pauses a in the middle of it.
func (s *scene) interrupt(pause stack.Pause, r request, c fs.Caller) *stack.Sleeper {
	_, err := s.a.Check(s.Context(), func() {}) // with hints, a has fewer steps that only read
	s.Must(err)
	return pause(s.a.Host, func() error { return r(s.a, c) })
}

// either accepts success, or one of the given refusals, and says which it was.
func (s *scene) either(err error, refusals ...error) (succeeded bool) {
	s.Helper()
	if !slices.ContainsFunc(refusals, func(refusal error) bool { return errors.Is(err, refusal) }) {
		s.Must(err)
	}
	return err == nil
}

func (s *scene) expectSound() {
	s.Helper()
	if census, err := s.b.Check(s.Context(), func() {}); err != nil || len(census.Problems) > 0 {
		s.Fatalf("the namespace is not sound: %+v, %v", census, err)
	}
}
