package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/fs"
	"shoal/internal/replica"
	"shoal/internal/s3"
)

// Objects is a store's prefix. See replica.Objects.
type Objects interface {
	List(ctx context.Context, visit func(replica.Object) error) error
	Read(ctx context.Context, o replica.Object, offset, length int64) ([]byte, http.Header, error)
	Tags(ctx context.Context, key string) (map[string]string, error)
}

// An Owner is for objects whose metadata names none, and for the directories that keys imply.
type Owner struct{ UID, GID uint32 }

type bucket struct {
	url     string
	objects Objects
	owner   Owner
}

// Bucket returns the objects at a URL as a source.
func Bucket(url string, objects Objects, owner Owner) Source { return &bucket{url, objects, owner} }

func (b *bucket) origin() string { return b.url }

// A keyWalk makes a tree of keys that come in order.
type keyWalk struct {
	*bucket
	part  Part
	visit func(*entry) error
	// dir is the path of the last directory that has been visited and not left, with a slash before and after.
	dir string
	// waiting has the objects whose keys may yet turn out to be directories. Each key begins with the one before it.
	waiting []replica.Object
}

func (b *bucket) walk(ctx context.Context, part Part, visit func(*entry) error) error {
	w := &keyWalk{bucket: b, part: part, visit: visit}
	isEmpty := true
	err := b.objects.List(ctx, func(o replica.Object) error {
		isEmpty = false
		return w.take(o)
	})
	if err == nil && isEmpty {
		return fmt.Errorf("%s/ has no objects", b.url)
	}
	if err != nil {
		return err
	}
	return w.settleWaiting("")
}

func (w *keyWalk) take(o replica.Object) error {
	if err := checkKey(o); err != nil {
		return w.refuse(o, err)
	}
	if err := w.settleWaiting(o.Key); err != nil {
		return err
	}
	if o.Key == "" || strings.HasSuffix(o.Key, "/") {
		return w.enter(o)
	}
	w.waiting = append(w.waiting, o)
	return nil
}

func checkKey(o replica.Object) error {
	names, isMarker := strings.CutSuffix(o.Key, "/")
	if (isMarker || o.Key == "") && o.Size > 0 {
		return errors.New("cannot be a path, since it ends in a slash and has content")
	}
	for name := range strings.SplitSeq(names, "/") {
		if err := checkName(name); err != nil && o.Key != "" {
			return err
		}
	}
	return nil
}

func (w *keyWalk) refuse(o replica.Object, why error) error {
	if !w.part.has(o.Key) {
		return nil
	}
	return w.visit(&entry{path: cmp.Or(o.Key, "/"), refusal: why})
}

// settleWaiting is given the next key. If one key is a directory of others, the many are imported, and the one is refused.
func (w *keyWalk) settleWaiting(next string) (err error) {
	for len(w.waiting) > 0 && err == nil {
		o := w.waiting[len(w.waiting)-1]
		rest, isPrefix := strings.CutPrefix(next, o.Key)
		switch {
		case isPrefix && strings.HasPrefix(rest, "/"):
			err = w.refuse(o, errors.New("cannot be a path, since other keys need it as a directory"))
		case isPrefix:
			return nil
		default:
			if err = w.enter(o); err == nil && w.part.has(o.Key) {
				err = w.visit(w.fileOf(o))
			}
		}
		w.waiting = w.waiting[:len(w.waiting)-1]
	}
	return err
}

// enter visits those of a key's directories that the walk is not in.
func (w *keyWalk) enter(o replica.Object) error {
	path := "/" + o.Key
	for i := range len(path) {
		if path[i] != '/' || strings.HasPrefix(w.dir, path[:i+1]) {
			continue
		}
		e := &entry{path: strings.TrimPrefix(path[:i], "/"), hasNoAttrs: true, Description: w.describe(fs.Directory, 0o755, o)}
		e.IsShared, e.IsKey = true, i > 0 && i == len(path)-1
		if e.IsKey {
			e.etag = o.ETag
		}
		if err := w.visit(e); err != nil {
			return err
		}
	}
	w.dir = path[:strings.LastIndex(path, "/")+1]
	return nil
}

func (b *bucket) describe(kind fs.Kind, mode uint32, o replica.Object) fs.Description {
	modified := fs.Time(o.Modified.UnixNano())
	return fs.Description{Kind: kind, Mode: mode, UID: b.owner.UID, GID: b.owner.GID, Atime: modified, Mtime: modified}
}

func (b *bucket) fileOf(o replica.Object) *entry {
	e := &entry{path: o.Key, etag: o.ETag, Description: b.describe(fs.Regular, 0o644, o)}
	e.Size, e.version = o.Size, hashOf(fmt.Sprint(o.ETag, " ", o.Size, o.Modified.UnixNano()))
	e.open = func(ctx context.Context) (io.ReadCloser, error) { return b.open(ctx, o, e) }
	return e
}

func (b *bucket) open(ctx context.Context, o replica.Object, e *entry) (io.ReadCloser, error) {
	first, header, err := b.objects.Read(ctx, o, 0, min(o.Size, rangeSize))
	var tags map[string]string
	if err == nil && cmp.Or(header.Get("X-Amz-Tagging-Count"), "0") != "0" {
		tags, err = b.objects.Tags(ctx, o.Key)
	}
	if err == nil {
		e.Blob, err = s3.ImportedMeta(header, tags)
	}
	if err != nil {
		return nil, unlessOutage(err)
	}
	takeAttrs(&e.Description, header)
	return newObjectReader(ctx, b.objects, o, first), nil
}

// unlessOutage makes a failure one object's own.
func unlessOutage(err error) error {
	if err == nil || errors.Is(err, replica.ErrNoAnswer) {
		return err
	}
	return refusal{err}
}

// takeAttrs reads what rclone and s3fs keep in an object's metadata. Whoever
// could write in the bucket could have made that up, so it gives no setuid or setgid bit.
func takeAttrs(d *fs.Description, header http.Header) {
	field := func(name string) string { return header.Get("X-Amz-Meta-" + name) }
	for name, id := range map[string]*uint32{"Uid": &d.UID, "Gid": &d.GID} {
		if number, err := strconv.ParseUint(field(name), 10, 32); err == nil {
			*id = uint32(number)
		}
	}
	for _, base := range []int{8, 10} { // rclone's, and s3fs's
		if mode, err := strconv.ParseUint(field("Mode"), base, 16); err == nil && mode&unix.S_IFMT == unix.S_IFREG {
			d.Mode = uint32(mode & 0o777)
		}
	}
	if since1970, err := time.ParseDuration(field("Mtime") + "s"); err == nil {
		d.Mtime = fs.Time(since1970)
	} else if t, err := time.Parse(time.RFC3339Nano, field("Mtime")); err == nil {
		d.Mtime = nearestTime(t.Unix(), int64(t.Nanosecond()))
	}
}
