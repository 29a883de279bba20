package fs

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/pace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

const (
	// minClonedObject is the size from which an object is worth a cut, which all writers notice.
	minClonedObject = 256 << 20
	// maxSlices makes the shortest range that is cloned 4 MiB, just under S3's shortest part. A pin holds whole chunks.
	maxSlices = 64
	// copyCutGap is the least time between two cuts for clients' copies, in the whole cluster.
	copyCutGap = time.Second
	// copyCutPatience is how long a copy waits for a cut, which needs every group of metadata.
	copyCutPatience = 3 * time.Second
)

var errChangedSinceCut = errors.New("the file has changed since the cut")

// StageClone is Stage for the range of an object that Get has opened, but copies no bytes. It
// returns no draft if either is small, if the object keeps changing, or if a clone would hide too much.
// The caller then copies it.
func (f *FS) StageClone(ctx context.Context, o Object, body *Body) (*Draft, error) {
	source := cloneSource{Attr: o.Attr, realm: o.realm, start: body.start, end: body.end}
	if !f.isWorthCloning(source) || body.Len() < f.minClonedObject.Load()/maxSlices {
		return nil, nil
	}
	cut, check, err := f.chooseCut(ctx, source)
	if err != nil {
		return nil, ignoring(err, ErrMustCopy)
	}
	d, err := f.beginClone(ctx, o.Ino, cut, body.start, body.Len())
	if err == nil {
		err = check()
	}
	if err == nil {
		err = body.requireUnwritten() // The copy's conditions were judged before the cut.
	}
	if err == nil {
		err = f.refuseDamagedSource(ctx, o.Ino, cut, body.start, body.end)
	}
	if err != nil {
		d.Discard()
		return nil, ignoring(err, ErrMustCopy, errChangedSinceCut, errChangedInRead)
	}
	if body.Len() == o.Size {
		d.parts = o.Parts
	}
	return d, nil
}

// A cloneSource is a range of a file that a client copies.
type cloneSource struct {
	Attr
	realm      Realm
	start, end int64
}

func (f *FS) isWorthCloning(source cloneSource) bool {
	return source.Size >= f.minClonedObject.Load() && source.start < source.end
}

// chooseCut returns the cut as of which to clone a source, and the check that must follow the pins.
func (f *FS) chooseCut(ctx context.Context, source cloneSource) (cut uint64, check func() error, err error) {
	if source.realm.IsLive() {
		cut, err = f.cutAfterLastChange(ctx, source)
		return cut, func() error { return f.requireUnchangedSince(ctx, cut, source) }, err
	}
	s, err := f.snapshotOf(ctx, source.realm)
	return s.Cut, func() error { return f.requireUndeleted(ctx, s) }, err
}

// requireUnchangedSince checks that a range of a live file is as a cut sees it. It looks at the chunks
// themselves, since a write need not change the inode. The inode comes last, and shows that none has been deleted.
// It settles them, since the version that an undecided change has left may have been trimmed already.
func (f *FS) requireUnchangedSince(ctx context.Context, cut uint64, source cloneSource) error {
	var hasChanged atomic.Bool
	visit := func(v txn.Version) bool {
		if v.Born >= cut || v.Died >= cut {
			hasChanged.Store(true)
		}
		return !hasChanged.Load()
	}
	firstChunk, endOfChunks := source.Ino.ChunkSpan(source.start, source.end)
	firstPart, endOfParts := source.Ino.Span(schema.LayoutRecord)
	err := errors.Join(
		f.db.SettleVersions(ctx, firstChunk, endOfChunks, visit),
		f.db.SettleVersions(ctx, firstPart, endOfParts, visit),
		f.settleParts(ctx, source, visit))
	if err != nil {
		return translate(err)
	}
	var n schema.Inode
	err = f.db.SettleVersions(ctx, source.Ino.Key(), append(source.Ino.Key(), 0), func(v txn.Version) bool {
		if v.Died == 0 {
			n = schema.DecodeInode(source.Ino, v.Value)
		}
		return visit(v)
	})
	switch {
	case err != nil:
		return translate(err)
	case !n.Exists() || n.Ctime != source.Ctime:
		return ErrMustCopy
	case hasChanged.Load():
		return errChangedSinceCut
	}
	return nil
}

// settleParts visits, side by side, the records that a clone of a range would read from the source's parts.
// Their bytes never change. But a search for damage marks their inodes, and the cleaner may rewrite their chunks.
func (f *FS) settleParts(ctx context.Context, source cloneSource, visit func(txn.Version) bool) error {
	parts, err := f.partsUnder(ctx, Part{Ino: source.Ino, Offset: source.start, Size: source.end - source.start})
	if err != nil {
		return err
	}
	return parallel.Each(parts, maxLookups, func(p usedPart) error {
		if p.Cut != 0 {
			return nil // The source has pinned it.
		}
		first, end := p.Ino.ChunkSpan(p.from, p.to)
		return errors.Join(f.db.SettleVersions(ctx, p.Ino.Key(), append(p.Ino.Key(), 0), visit), f.db.SettleVersions(ctx, first, end, visit))
	})
}

// cutAfterLastChange returns a cut that is likely to see a range as it is now. Mostly the latest does.
func (f *FS) cutAfterLastChange(ctx context.Context, source cloneSource) (uint64, error) {
	latest := f.session.Map().Cut
	if err := f.requireUnchangedSince(ctx, latest, source); !errors.Is(err, errChangedSinceCut) {
		return latest, err
	}
	ctx, cancel := context.WithTimeout(ctx, copyCutPatience)
	defer cancel()
	for f.session.Map().Cut == latest {
		isDue, err := f.claimCopyCut(ctx)
		if isDue {
			_, err = f.session.MakeCut(ctx)
		} else if err == nil {
			err = pace.Sleep(ctx, copyCutGap/20)
		}
		if err != nil {
			return 0, ErrMustCopy
		}
	}
	return f.session.Map().Cut, nil
}

// claimCopyCut reports whether the caller may make a cut now.
func (f *FS) claimCopyCut(ctx context.Context) (isDue bool, _ error) {
	key := schema.LastCopyCutKey()
	err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		last, now := codec.NewReader(tx.Get(key)), f.now()
		isDue = time.Duration(now-Time(last.Uint())).Abs() >= copyCutGap
		if isDue {
			tx.Put(key, codec.Writer(nil).Uint(uint64(now)))
		}
		return nil
	})
	return isDue && err == nil, err
}

// CloneObjectsFrom spares a test the making of objects of minClonedObject bytes.
func (f *FS) CloneObjectsFrom(size int64) { f.minClonedObject.Store(size) }
