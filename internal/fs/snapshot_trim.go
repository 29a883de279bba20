package fs

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// The trimmer alone drops versions. A snapshot holds a version if its cut sees that, and if a path in
// its project may then have led to the version's inode. A clone's pin holds versions too: see clone.go.
//
// The trimmer first sees a version, and only then reads the snapshots. A snapshot's record is older than
// its cut, which is older than any version that it sees. So no holder is missed. A version is
// never written twice (txn/version.go), so the one that is dropped is the one that was judged.
//
// It has three callers. Each session trims the versions that it has just made, so one project's
// snapshot holds nothing of another's. Deleting a snapshot trims where its notes say that it
// held any. The sweep trims whatever it passes, which makes up for lost sessions and lost notes.

const (
	// versionsPerTrim bounds the versions that are judged together.
	versionsPerTrim = 1024
	maxTrimsAtOnce  = 16
	// maxNewVersions bounds the versions that a session remembers one by one. It also bounds their neighbourhoods.
	maxNewVersions = 1 << 17
)

func (f *FS) declareHistory() {
	history := txn.History{Keeps: schema.HasHistory, Made: f.newVersions.add, Changing: f.marker.Note}
	f.db.KeepHistory(keyspace.Inodes, history)
	f.db.KeepHistory(keyspace.Lanes, history)
	f.db.Expect(keyspace.Snapshots, schema.CheckSnapshot)
	f.db.Expect(keyspace.SnapshotNotes, schema.CheckNote)
	f.db.Expect(keyspace.Pins, schema.CheckPin)
}

// untrimmed are the versions that a session has yet to judge.
type untrimmed struct {
	mu       sync.Mutex
	versions []txn.Version // without their values
	// overflow has the places of those for which versions had no room.
	overflow map[schema.Neighbourhood]bool
}

func (u *untrimmed) add(v txn.Version) {
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case len(u.versions) < maxNewVersions:
		u.versions = append(u.versions, txn.Version{Key: bytes.Clone(v.Key), Born: v.Born, Died: v.Died})
	case u.overflow == nil:
		u.overflow = map[schema.Neighbourhood]bool{schema.NeighbourhoodOf(v.Key): true}
	case len(u.overflow) < maxNewVersions:
		u.overflow[schema.NeighbourhoodOf(v.Key)] = true
	}
}

func (u *untrimmed) take() ([]txn.Version, []schema.Neighbourhood) {
	u.mu.Lock()
	defer u.mu.Unlock()
	versions, overflow := u.versions, slices.Collect(maps.Keys(u.overflow))
	u.versions, u.overflow = nil, nil
	return versions, overflow
}

// TrimNew trims the versions that this session has made since the last call.
func (f *FS) TrimNew(ctx context.Context) error {
	versions, overflow := f.newVersions.take()
	slices.SortFunc(versions, func(a, b txn.Version) int { return bytes.Compare(a.Key, b.Key) })
	batches := slices.Collect(slices.Chunk(versions, versionsPerTrim))
	return cmp.Or(
		parallel.Each(batches, maxTrimsAtOnce, func(batch []txn.Version) error { return f.Trim(ctx, batch) }),
		parallel.Each(overflow, maxTrimsAtOnce, func(n schema.Neighbourhood) error { return f.trimNeighbourhood(ctx, n) }))
}

func (f *FS) trimNeighbourhood(ctx context.Context, n schema.Neighbourhood) error {
	from, to := n.Span()
	return f.trimRange(ctx, from, to)
}

func (f *FS) trimRange(ctx context.Context, from, to []byte) error {
	var batch []txn.Version
	var failure error
	err := f.db.ScanVersions(ctx, from, to, func(v txn.Version) bool {
		if v.Died != 0 {
			batch = append(batch, v)
		}
		if len(batch) == versionsPerTrim {
			failure, batch = f.Trim(ctx, batch), nil
		}
		return failure == nil
	})
	if err = cmp.Or(err, failure); err != nil {
		return translate(err)
	}
	return f.Trim(ctx, batch)
}

// Trim drops those of some versions that no snapshot holds, and releases their bytes. For each
// of the others it files a note under the newest holder, and under the one that it counts for.
func (f *FS) Trim(ctx context.Context, versions []txn.Version) error {
	if len(versions) == 0 {
		return nil
	}
	judge, err := f.readHolders(ctx)
	if err != nil {
		return err
	}
	var unheld []txn.Version
	var notes []schema.Record
	for _, v := range versions {
		switch holder, err := judge.newest(v); {
		case err != nil:
			return err
		case holder == nil:
			unheld = append(unheld, v)
		case holder.State == schema.SnapshotPending:
			f.newVersions.add(v)
		default:
			charged, err := judge.charged(v)
			if err != nil {
				return err
			}
			place := schema.NeighbourhoodOf(v.Key)
			notes = append(notes, schema.Note(holder.ID, place), schema.Note(cmp.Or(charged, holder).ID, place))
		}
	}
	return cmp.Or(f.dropUnpinned(ctx, unheld), f.fileNotes(ctx, notes))
}

// dropUnpinned takes versions that no snapshot holds. A clone is pinned before its snapshot goes, so the pins are read only now.
// It may release bytes that other records still point at. That only makes the cleaner look.
func (f *FS) dropUnpinned(ctx context.Context, versions []txn.Version) error {
	pins := pinReader{view: f.db.View(ctx)}
	var unpinned []txn.Version
	for _, v := range versions {
		cut, err := pins.pinnedAt(v)
		if err != nil {
			return err
		}
		if cut == 0 {
			unpinned = append(unpinned, v)
		}
	}
	dropped, err := f.db.EditVersions(ctx, unpinned, func(txn.Version) ([]byte, error) { return nil, nil })
	for _, v := range dropped {
		if schema.IsChunkKey(v.Key) {
			f.release(extentsOfVersion(v))
		}
		err = cmp.Or(err, f.releaseBase(ctx, v.Key, v.Value))
	}
	return translate(err)
}

func extentsOfVersion(v txn.Version) schema.Extents {
	return schema.DecodeChunk(schema.KeyOffset(v.Key), v.Value)
}

func (f *FS) fileNotes(ctx context.Context, notes []schema.Record) error {
	if f.tight.Load() {
		return nil // The reserve is for deletes, and the sweep does without notes.
	}
	slices.SortFunc(notes, func(a, b schema.Record) int { return bytes.Compare(a.Key, b.Key) })
	notes = slices.CompactFunc(notes, func(a, b schema.Record) bool { return bytes.Equal(a.Key, b.Key) })
	return ignoring(f.putAll(ctx, notes), ErrNoSpace)
}

// holders finds the snapshots that hold a version. It judges only versions that were seen
// before it was read, and is for one goroutine.
type holders struct {
	f         *FS
	ctx       context.Context
	snapshots []Snapshot // in the order of their cuts
	// shows has what is known of the inode that was last asked about, by snapshot.
	ino   Ino
	shows map[Ino]showing
}

// A showing is what an inode is to a snapshot.
type showing struct {
	isReachable bool // a reader of the snapshot may come to its records
	isOwn       bool // it then counted towards the snapshot's project
}

func (f *FS) readHolders(ctx context.Context) (*holders, error) {
	snapshots, err := f.scanSnapshots(ctx, allSnapshots)
	return &holders{f: f, ctx: ctx, snapshots: snapshots, shows: map[Ino]showing{}}, err
}

// newest returns nil if no snapshot holds v.
func (h *holders) newest(v txn.Version) (*Snapshot, error) {
	return h.first(slices.Backward(h.snapshots), v)
}

// charged returns the newest holder of v in its file's own project, or nil.
// Other projects' snapshots hold a file with names in several projects too, but their writers must not be refused for it.
func (h *holders) charged(v txn.Version) (*Snapshot, error) {
	for i, s := range slices.Backward(h.snapshots) {
		if s.State == schema.SnapshotPending || s.IsTemporary() {
			continue
		}
		if isHeld, err := h.holds(s, v); err != nil || (isHeld && h.shows[s.ID].isOwn) {
			return &h.snapshots[i], err
		}
	}
	return nil, nil
}

func (h *holders) first(among iter.Seq2[int, Snapshot], v txn.Version) (*Snapshot, error) {
	for i, s := range among {
		if isHeld, err := h.holds(s, v); isHeld || err != nil {
			return &h.snapshots[i], err
		}
	}
	return nil, nil
}

func (h *holders) holds(s Snapshot, v txn.Version) (_ bool, err error) {
	if s.State == schema.SnapshotPending {
		return v.Died > s.Cut, nil
	}
	if !v.IsSeenBy(s.Cut) {
		return false, nil
	}
	if ino, _, _ := schema.ParseKey(v.Key); ino != h.ino {
		h.ino = ino
		clear(h.shows)
	}
	if _, isKnown := h.shows[s.ID]; !isKnown {
		h.shows[s.ID], err = h.f.showingOf(h.ctx, s, h.ino)
	}
	return h.shows[s.ID].isReachable, err
}

// showingOf judges a part, and the upload that owns it, by the object that was completed from them.
func (f *FS) showingOf(ctx context.Context, s Snapshot, ino Ino) (showing, error) {
	ctx = txn.AsOf(ctx, s.Cut)
	n, err := f.readInode(ctx, ino)
	if n.Is(schema.IsPart) {
		n, err = f.readInode(ctx, n.Parent)
	}
	if n.Is(schema.Completed) {
		n, err = f.readInode(ctx, n.Parent)
	}
	isCountedDraft := n.IsDraft() && n.Project != 0
	isReachable := !n.Is(schema.IsUpload) && !isCountedDraft && n.MayBeNamedIn(s.Project)
	return showing{isReachable: isReachable, isOwn: n.Project == s.Project}, ignoring(err, ErrStale)
}
