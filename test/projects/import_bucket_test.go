package projects

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/importer"
	"shoal/internal/replica"
	"shoal/internal/s3/meta"
)

// A fakeBucket serves all its objects with the same headers and tags.
type fakeBucket struct {
	objects map[string]string
	header  http.Header
	// failure, if not nil, ends every read of a later range.
	failure error
}

func (b *fakeBucket) source() importer.Source {
	return importer.Bucket("s3://old", b, importer.Owner{UID: 5, GID: 6})
}

func (b *fakeBucket) List(_ context.Context, visit func(replica.Object) error) error {
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		data := b.objects[key]
		if err := visit(replica.Object{Key: key, ETag: fmt.Sprintf("%x", md5.Sum([]byte(data))), Size: int64(len(data)), Modified: time.Unix(1e9, 0)}); err != nil {
			return err
		}
	}
	return nil
}

func (b *fakeBucket) Read(_ context.Context, o replica.Object, offset, length int64) ([]byte, http.Header, error) {
	if offset > 0 && b.failure != nil {
		return nil, nil, b.failure
	}
	return []byte(b.objects[o.Key][offset:][:length]), b.header, nil
}

func (b *fakeBucket) Tags(context.Context, string) (map[string]string, error) {
	return map[string]string{"split": "train"}, nil
}

func TestAnImportNamesEachKeyThatCannotBeAPath(t *testing.T) {
	play(t, func(l *lab) {
		bad := []string{"../up", "/rooted", "a", "d/./f", "d//f", "full/", strings.Repeat("n", 256), "zero\x00"}
		good := contents{"a-b/c": "1", "a/b": "2", "a.txt": "3", "a0": "4", "d/e/f": "5", "d/e/f2": "", "d/g": "6", "marker/": ""}
		b := &fakeBucket{objects: maps.Clone(good)}
		for _, key := range bad {
			b.objects[key] = "lost"
		}
		l.expectImport(b.source(), 7, 0, bad...)
		for key, want := range good {
			o, err := l.b.Head(l.Context(), root, "in", key)
			if got, _ := l.b.get("/in/" + key); err != nil || got != want || o.UID != 5 || o.GID != 6 {
				l.Errorf("%s has %q and %+v: %v", key, got, o.Attr, err)
			}
		}
		b.objects["d/g"] = "7"
		l.expectImport(b.source(), 1, 6, bad...)
	})
}

func TestAnImportKeepsAnObjectsMetadataOrLeavesItOut(t *testing.T) {
	play(t, func(l *lab) {
		b := &fakeBucket{objects: contents{"f": noise(1, 17<<20)}, failure: replica.ErrObjectChanged, header: http.Header{
			"Content-Type": {"image/png"}, "Server": {"old"}, "X-Amz-Tagging-Count": {"1"},
			"X-Amz-Meta-Uid": {"7"}, "X-Amz-Meta-Mode": {"104750"}, "X-Amz-Meta-Mtime": {"1500000000.25"},
		}}
		l.expectImport(b.source(), 0, 0, "f")
		if _, err := l.b.find("/in/f"); !errors.Is(err, fs.ErrNotFound) {
			l.Errorf("half an object has a name: %v", err)
		}
		b.failure = nil
		l.expectImport(b.source(), 1, 0)
		o, err := l.b.Head(l.Context(), root, "in", "f")
		l.Must(err)
		headers, tags := meta.Decode(o.Meta)
		const want = "7 6 750 1500000000250000000 [{Content-Type image/png} {x-amz-meta-mode 104750} {x-amz-meta-mtime 1500000000.25} {x-amz-meta-uid 7}] [{split train}]"
		if got := fmt.Sprintf("%d %d %o %d %v %v", o.UID, o.GID, o.Mode, o.Mtime, headers, tags); got != want {
			l.Errorf("the object has %s", got)
		}
	})
}

func TestAnImportCatchesUpWithTheKeyOfADirectoryThatIsThere(t *testing.T) {
	play(t, func(l *lab) {
		b := &fakeBucket{objects: contents{"late/f": "1", "own/f": "2"}}
		l.expectImport(b.source(), 2, 0)
		l.Must(l.b.put("/in/own/", ""))
		own := l.labelOf("/in/own", l.attr("/in/own"))

		b.objects["late/"], b.objects["own/"] = "", ""
		l.expectImport(b.source(), 0, 2)
		l.Must(l.b.deleteKey("/in/late/f"))
		o, err := l.b.Head(l.Context(), root, "in", "late/")
		if emptyMD5 := md5.Sum(nil); err != nil || !bytes.Contains(o.Tag, emptyMD5[:]) {
			l.Errorf("the new key has the tag %x: %v", o.Tag, err)
		}
		if got := l.labelOf("/in/own", l.attr("/in/own")); got != own || own == "" {
			l.Errorf("a user's key has the label %q, and had %q", got, own)
		}
	})
}

// A lyingBucket gets the last byte of each range wrong.
type lyingBucket struct{ *fakeBucket }

func (b lyingBucket) Read(ctx context.Context, o replica.Object, offset, length int64) ([]byte, http.Header, error) {
	data, header, err := b.fakeBucket.Read(ctx, o, offset, length)
	data[len(data)-1]++
	return data, header, err
}

func TestAnImportsVerificationFindsOneWrongByte(t *testing.T) {
	play(t, func(l *lab) {
		b := &fakeBucket{objects: contents{"f": noise(1, 4<<20+1)}}
		l.expectImport(importer.Bucket("s3://old", lyingBucket{b}, importer.Owner{}), 1, 0)
		l.expectImport(b.source(), 0, 1, "f")
	})
}
