package projects

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"shoal/internal/fs"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/internal/s3"
)

var (
	vault = replica.Target{URL: "s3://vault/p", Endpoint: "http://vault"}
	// tinyLimits give a few files a deep index, many packs, and a save after every batch.
	tinyLimits = replica.Limits{PackSize: 8 << 10, NodeSize: 300, Batch: 3, Round: 4, MaxHeld: 2000}
)

func (u user) replicas() replica.Source {
	return replica.Source{Session: u.Session, DB: u.DB, FS: u.FS}
}

func (u user) replicate(store replica.Store, o replica.Options) (replica.Report, error) {
	top, err := u.find("/p")
	if err != nil {
		return replica.Report{}, err
	}
	return u.replicas().Run(u.Session.Context(), top.Ino, vault, store, o)
}

// portrait says, for each path of a tree or of one file, all that a restore must bring back.
func (l *lab) portrait(p string) map[string]string {
	l.Helper()
	top, err := l.b.locate(p)
	l.Must(err)
	found, names := map[string]string{}, map[fs.Ino][]string{}
	var add func(ctx context.Context, path string, ino fs.Ino)
	add = func(ctx context.Context, path string, ino fs.Ino) {
		a, err := l.b.GetAttr(ctx, ino)
		l.Must(err)
		var n mirrored
		n.chunks = map[int64]uint32{}
		l.refresh(ctx, &n, a, []fs.ByteRange{{To: a.Size}})
		found[path] = fmt.Sprint(n.attrs, n.chunks, a.UID, a.GID, a.Atime, a.Mtime, a.Device, a.Shared, l.dataOf(ctx, a), l.labelOf(p+path, a))
		names[ino] = append(names[ino], path)
		if a.Kind == fs.Symlink {
			target, _, err := l.b.Readlink(ctx, ino)
			l.Must(err)
			found[path] += target
		}
		if a.Kind == fs.Directory {
			page, err := l.b.ReadDir(ctx, root, ino, 0, 1<<20)
			l.Must(err)
			for _, e := range page.Entries {
				add(ctx, path+"/"+e.Name, e.Ino)
			}
		}
	}
	l.Must(l.b.In(l.Context(), top.Realm, func(ctx context.Context) error {
		add(ctx, "", top.Ino)
		return nil
	}))
	for _, paths := range names {
		for _, path := range paths {
			found[path] += " linked with " + slices.Min(paths)
		}
	}
	return found
}

// dataOf returns the offsets at which a file's holes end and begin.
func (l *lab) dataOf(ctx context.Context, a fs.Attr) (offsets []int64) {
	for at := int64(0); a.Kind == fs.Regular && at < a.Size; {
		var err error
		at, _, err = l.b.Seek(ctx, root, a.Ino, at, len(offsets)%2 == 1)
		l.Must(err)
		offsets = append(offsets, at)
	}
	return offsets
}

// labelOf returns what S3 makes an object's ETag and headers from.
func (l *lab) labelOf(p string, a fs.Attr) string {
	if a.Kind == fs.Directory {
		p += "/"
	}
	bucket, key := bucketAndKey(p)
	o, err := l.b.Head(l.Context(), root, bucket, key)
	if err != nil || a.Kind == fs.Symlink || strings.HasSuffix(strings.TrimSuffix(key, "/"), ".snapshot") {
		return ""
	}
	if len(o.Tag) == 0 && a.Kind == fs.Regular {
		o.Label = s3.DerivedLabel(o.Attr, o.Meta)
	}
	return fmt.Sprintf("%x %x", o.Tag, o.Meta)
}

// expectCopy restores one, or the newest for 0, and compares that with a portrait.
func (l *lab) expectCopy(store replica.Store, number uint64, want map[string]string) {
	l.Helper()
	choice := replica.Choice{Number: number, Limits: tinyLimits}
	l.Must(errorOf(replica.Verify(l.Context(), store, choice)))
	l.Must(errorOf(replica.Restore(l.Context(), l.b.FS, store, choice, "/restored")))
	if got := l.portrait("/restored"); !maps.Equal(got, want) {
		for path := range maps.Keys(want) {
			if got[path] == want[path] {
				delete(got, path)
			} else {
				l.Errorf("%q is\n%s, want\n%s", path, got[path], want[path])
			}
		}
		l.Fatalf("copy %d differs at %q", number, slices.Sorted(maps.Keys(got)))
	}
	l.Must(l.b.removeTree("/restored"))
}

// expectNoGarbage checks that the store has nothing but what its copies need, and the project no snapshot but the last copy's.
func (l *lab) expectNoGarbage(store *replicatest.Store) {
	l.Helper()
	var mu sync.Mutex
	unread := store.Objects()
	store.Intercept(func(_ bool, key string) error {
		mu.Lock()
		defer mu.Unlock()
		delete(unread, key)
		return nil
	})
	defer store.Intercept(nil)
	copies, err := replica.Copies(l.Context(), store)
	l.Must(err)
	for _, c := range copies {
		l.Must(errorOf(replica.Verify(l.Context(), store, replica.Choice{Number: c.Number})))
	}
	if len(unread) > 0 {
		l.Errorf("no copy needs %q", slices.Sorted(maps.Keys(unread)))
	}
	if snapshots, err := l.b.Snapshots(l.Context(), l.attr("/p").Ino); err != nil || len(snapshots) != 1 {
		l.Errorf("the project has the snapshots %v: %v", snapshots, err)
	}
}
