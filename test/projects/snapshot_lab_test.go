package projects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

func (u user) snapshot(top, name string) error {
	found, err := u.find(top)
	if err != nil {
		return err
	}
	return errorOf(u.CreateSnapshot(u.Session.Context(), found.Ino, name))
}

func (u user) deleteSnapshot(top, name string) error {
	found, err := u.find(top)
	if err != nil {
		return err
	}
	return u.DeleteSnapshot(u.Session.Context(), found.Ino, name)
}

func (u user) locate(p string) (fs.Located, error) {
	return u.FindAcross(u.Session.Context(), u.c, fs.Root, p)
}

func (u user) writeAt(p string, offset int, data string) error {
	file, err := u.find(p)
	if err != nil {
		return err
	}
	return errorOf(u.Write(u.Session.Context(), u.caller(), file.Ino, int64(offset), []byte(data)))
}

func (u user) upload(p string, parts ...string) error {
	up, err := u.startUpload(p)
	for i, part := range parts {
		if err == nil {
			err = up.putPart(i+1, part)
		}
	}
	if err != nil {
		return err
	}
	return up.complete()
}

// contents are the files of a tree, by path.
type contents map[string]string

// String shows long files by their checksums.
func (c contents) String() string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(c)) {
		data := c[name]
		if len(data) > 16 {
			data = fmt.Sprintf("%d#%08x", len(data), crc32.ChecksumIEEE([]byte(data)))
		}
		items = append(items, name+"="+data)
	}
	return strings.Join(items, " ")
}

// readTree reads a tree, which may be in a snapshot, by the calls that an NFS client would make.
func (u user) readTree(p string) (contents, error) {
	top, err := u.locate(p)
	if err != nil {
		return nil, err
	}
	found := contents{}
	return found, u.In(u.Session.Context(), top.Realm, func(ctx context.Context) error {
		return u.readBelow(ctx, top.Ino, "", found)
	})
}

func (u user) readBelow(ctx context.Context, dir fs.Ino, base string, found contents) error {
	page, err := u.ReadDir(ctx, u.c, dir, 0, 1<<20)
	for _, e := range page.Entries {
		attr, _, err := u.Lookup(ctx, u.c, dir, e.Name)
		switch {
		case err != nil:
		case e.Kind == fs.Directory:
			err = u.readBelow(ctx, e.Ino, base+e.Name+"/", found)
		case e.Kind == fs.Regular:
			data := make([]byte, attr.Size)
			_, _, err = u.Read(ctx, u.c, e.Ino, 0, data)
			found[base+e.Name] = string(data)
		}
		if err != nil {
			return fmt.Errorf("%s%s: %w", base, e.Name, err)
		}
	}
	return err
}

// readKeys is readTree by the calls that an S3 client would make.
func (u user) readKeys(p string) (contents, error) {
	bucket, prefix := bucketAndKey(p + "/")
	found := contents{}
	for q, more := (fs.Query{Prefix: prefix, Limit: 3}), true; more; {
		var page []fs.Listed
		var err error
		if page, more, err = u.List(u.Session.Context(), u.c, bucket, q); err != nil {
			return nil, err
		}
		for _, item := range page {
			q.After = item.Key
			if found[item.Key[len(prefix):]], err = u.get("/" + bucket + "/" + item.Key); err != nil {
				return nil, err
			}
		}
	}
	return found, nil
}

func (u user) open(p string) (*fs.Body, error) {
	bucket, key := bucketAndKey(p)
	_, body, err := u.Get(u.Session.Context(), u.c, bucket, key, func(o fs.Object) (int64, int64, error) { return 0, o.Size, nil })
	return body, err
}

func (u user) get(p string) (string, error) {
	var data strings.Builder
	body, err := u.open(p)
	if err == nil {
		_, err = body.WriteTo(&data)
	}
	return data.String(), err
}

// expectContents reads a tree in both ways.
func (l *lab) expectContents(u user, p string, want contents) {
	l.Helper()
	for way, read := range map[string]func(string) (contents, error){"files": u.readTree, "keys": u.readKeys} {
		if got, err := read(p); err != nil || !maps.Equal(got, want) {
			l.Fatalf("as %s, %s holds\n%v (%v), want\n%v", way, p, got, err, want)
		}
	}
}

// noise is bytes that no other seed gives.
func noise(seed uint64, size int) string {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return string(data)
}

// leftOfSnapshots counts the versions, the notes, the pins and the snapshots themselves.
func (l *lab) leftOfSnapshots() (records int) {
	l.Helper()
	for _, prefix := range [][]byte{{keyspace.Inodes}, {keyspace.Lanes}, {keyspace.Snapshots}, {keyspace.SnapshotNotes}, {keyspace.Pins}} {
		l.Must(l.b.DB.ScanVersions(l.Context(), prefix, keyspace.End(prefix), func(v txn.Version) bool {
			if v.Died != 0 || (prefix[0] >= keyspace.Snapshots && !bytes.Equal(v.Key, schema.LastCopyCutKey())) {
				records++
			}
			return true
		}))
	}
	return records
}

func (l *lab) awaitNothingLeftOfSnapshots() {
	l.Helper()
	l.Within(time.Minute, func() error {
		if left := l.leftOfSnapshots(); left > 0 {
			return fmt.Errorf("%d versions, notes, pins or snapshots are left", left)
		}
		return nil
	})
}

// trim does what upkeep would, but for the sweep.
func (l *lab) trim() {
	l.Helper()
	time.Sleep(time.Second) // for the records of deleted files to go
	l.Must(errors.Join(l.b.TrimNew(l.Context()), l.b.TendSnapshots(l.Context()), l.b.MeasureSnapshots(l.Context())))
}

func (l *lab) freeBytes() int64 {
	l.Helper()
	usage, err := l.b.Usage(l.Context())
	l.Must(err)
	return usage.FreeBytes
}
