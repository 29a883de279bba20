package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/s3"
)

// A sink is what a walk makes its inodes in. See fs.Builder.
type sink interface {
	Make(name schema.NameIn, d *fs.Description, content io.Reader) (fs.Ino, error)
	Write(file fs.Ino, offset int64, data []byte) error
	Link(file fs.Ino, name schema.NameIn) error
	Finish(ino fs.Ino, d *fs.Description, holes int64) error
}

// A walk reads a tree of a copy into a sink.
//
// It takes the entries of many directories together, in the order of their inodes. The index
// and the packs were written in that order, so few requests bring many small files.
type walk struct {
	store Store
	*manifest
	index  *index
	limits Limits
	sink   sink

	made Copy
	// unfilled is a stack of the directories that have been made, and lack some of their names.
	unfilled []*directory
	// linked has what has been made of each file with several names.
	linked map[fs.Ino]fs.Ino
}

// An entry is a name to make in the sink, for an inode of the copy.
type entry struct {
	name schema.NameIn
	ino  fs.Ino
}

// An item is an inode that is about to be made.
type item struct {
	entry
	inode
	extents       []extent
	stored        int64 // the bytes of its extents
	hasOtherNames bool
	made          fs.Ino
}

type directory struct {
	*item
	// next is the key at which its entries go on.
	next string
}

const (
	// maxFetched bounds the bytes that are read together for small files, and readAhead those for one large file.
	maxFetched, readAhead = 64 << 20, 16 << 20
	// These bound the inodes that are being made at once.
	maxSmallMakes, maxLargeMakes = 256, 8
)

func (w *walk) fillDirectories(ctx context.Context) error {
	for len(w.unfilled) > 0 {
		entries, filled, err := w.nextEntries(ctx)
		if err != nil {
			return err
		}
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.ino, b.ino) })
		for batch := range slices.Chunk(entries, w.limits.Batch) {
			if err := w.makeEntries(ctx, batch); err != nil {
				return err
			}
		}
		err = each(ctx, filled, maxSmallMakes, func(_ context.Context, d *directory) error { return w.sink.Finish(d.made, &d.Description, 0) })
		if err != nil {
			return err
		}
	}
	return nil
}

// nextEntries also returns the directories that have no more.
func (w *walk) nextEntries(ctx context.Context) (entries []entry, filled []*directory, _ error) {
	var keys []string
	for _, d := range w.unfilled[max(0, len(w.unfilled)-4*maxRequests):] {
		keys = append(keys, d.next)
	}
	slices.Sort(keys)
	if err := w.index.prefetch(ctx, keys); err != nil {
		return nil, nil, err
	}
	for room := w.limits.Round; room > 0 && len(filled) < len(keys); {
		d := w.unfilled[len(w.unfilled)-1]
		found, err := w.index.scan(ctx, d.next, kindKey(d.ino, entryRecord+1), room)
		if err != nil {
			return nil, nil, err
		}
		for _, r := range found {
			entries = append(entries, entry{schema.NameIn{Dir: d.made, Name: r.key[inodeKeySize+1:]}, fs.Ino(decodeNumber(r.value))})
			d.next = r.key + "\x00"
		}
		if room -= len(found); room > 0 {
			filled, w.unfilled = append(filled, d), w.unfilled[:len(w.unfilled)-1]
		}
	}
	return entries, filled, nil
}

// makeEntries takes them in the order of their inodes.
func (w *walk) makeEntries(ctx context.Context, entries []entry) error {
	w.index.forgetBeyond(w.limits.MaxHeld)
	var keys []string
	for _, e := range entries {
		keys = append(keys, inodeKey(e.ino))
	}
	if err := w.index.prefetch(ctx, keys); err != nil {
		return err
	}
	var items []*item
	var links []entry
	for i, e := range entries {
		if _, isMade := w.linked[e.ino]; isMade || (i > 0 && entries[i-1].ino == e.ino) {
			links = append(links, e)
			continue
		}
		it, err := w.readItem(ctx, e)
		if err != nil {
			return err
		}
		items = append(items, it)
	}
	if err := w.makeItems(ctx, items); err != nil {
		return err
	}
	for _, it := range items {
		w.noteMade(it)
	}
	return each(ctx, links, maxLargeMakes, func(_ context.Context, e entry) error { return w.sink.Link(w.linked[e.ino], e.name) })
}

func (w *walk) noteMade(it *item) {
	if it.Kind == fs.Directory {
		w.unfilled = append(w.unfilled, &directory{it, kindKey(it.ino, entryRecord)})
		return
	}
	if it.hasOtherNames {
		w.linked[it.ino] = it.made
	}
	w.made.Files++
	if it.Kind == fs.Regular {
		w.made.Bytes += it.Size
	}
}

func (w *walk) readItem(ctx context.Context, e entry) (*item, error) {
	it := &item{entry: e}
	key := inodeKey(e.ino)
	value, err := w.index.get(ctx, key)
	if err == nil {
		it.inode, err = decodeInode(record{key, value})
	}
	if err != nil {
		return nil, err
	}
	rest, err := w.index.scan(ctx, kindKey(e.ino, nameRecord), inodeKey(e.ino+1), math.MaxInt)
	names := 0
	for _, r := range rest {
		if kindOf(r.key) == nameRecord {
			names++
			continue
		}
		found, failure := decodeExtent(r)
		err = cmp.Or(err, failure)
		it.extents, it.stored = append(it.extents, found), it.stored+found.length()
	}
	if it.hasOtherNames = names > 1; it.hasOtherNames && it.Kind == fs.Directory {
		return nil, fmt.Errorf("%w: directory %#x has several names", ErrDamaged, uint64(e.ino))
	}
	created := fs.Time(w.Created.UnixNano())
	it.Mtime = it.MtimeAt(created)
	if it.Kind == fs.Regular && len(it.Tag) == 0 {
		// S3 has derived its ETag from what cannot be restored.
		label := s3.DerivedLabel(fs.Attr{Ino: e.ino, Size: it.Size, Ctime: it.CtimeAt(created)}, it.Blob)
		it.Tag, it.Blob = label.Tag, label.Meta
	}
	return it, err
}

func (w *walk) makeItems(ctx context.Context, items []*item) error {
	var small, large []*item
	var blobs []blob
	var bytes int64
	makeSmall := func() error {
		fetched, err := readBlobs(ctx, w.store, blobs)
		if err != nil {
			return w.blame(ctx, small, err)
		}
		err = each(ctx, small, maxSmallMakes, func(ctx context.Context, it *item) error { return w.makeItem(ctx, it, fetched) })
		small, blobs, bytes = nil, nil, 0
		return err
	}
	for _, it := range items {
		if it.stored > maxBlob || len(it.extents) > maxFetched/maxBlob {
			large = append(large, it)
			continue
		}
		small = append(small, it)
		for _, e := range it.extents {
			blobs, bytes = append(blobs, e.blob), bytes+e.blob.length
		}
		if bytes >= maxFetched {
			if err := makeSmall(); err != nil {
				return err
			}
		}
	}
	if err := makeSmall(); err != nil {
		return err
	}
	return each(ctx, large, maxLargeMakes, func(ctx context.Context, it *item) error { return w.makeItem(ctx, it, nil) })
}

// blame says which of some files a failure to read their bytes has hit.
func (w *walk) blame(ctx context.Context, items []*item, err error) error {
	damage, isDamage := errors.AsType[*damagedBlob](err)
	for _, it := range items {
		if isDamage && slices.ContainsFunc(it.extents, func(e extent) bool { return e.blob == damage.blob }) {
			return fmt.Errorf("%s: %w", w.pathOf(ctx, it.ino), err)
		}
	}
	return err
}

// pathOf returns as much of one of an inode's paths in the copy as can be read.
func (w *walk) pathOf(ctx context.Context, ino fs.Ino) string {
	const maxDepth = 1024
	var names []string
	for ino != w.Top {
		found, _ := w.index.scan(ctx, kindKey(ino, nameRecord), kindKey(ino, nameRecord+1), 1)
		if len(found) == 0 || len(names) == maxDepth {
			names = append(names, "...")
			break
		}
		ino, names = fs.Ino(wordAt(found[0].key, inodeKeySize+1)), append(names, found[0].key[inodeKeySize+1+8:])
	}
	slices.Reverse(names)
	return fmt.Sprintf("%q", strings.Join(names, "/"))
}

// makeItem reads whatever blobs have not been fetched.
func (w *walk) makeItem(ctx context.Context, it *item, fetched map[blob][]byte) (err error) {
	content := &extentReader{ctx: ctx, store: w.store, extents: it.extents, fetched: fetched}
	switch {
	case it.Kind != fs.Regular:
		it.made, err = w.sink.Make(it.name, &it.Description, nil)
	case it.stored == it.Size:
		it.made, err = w.sink.Make(it.name, &it.Description, content)
	default:
		err = w.makeSparse(it, content)
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("%s: %w", w.pathOf(ctx, it.ino), err)
	}
	return err
}

func (w *walk) makeSparse(it *item, content *extentReader) (err error) {
	it.made, err = w.sink.Make(it.name, &it.Description, nil)
	for i := 0; i < len(it.extents) && err == nil; i++ {
		var data []byte
		if data, err = content.next(); err == nil {
			err = w.sink.Write(it.made, it.extents[i].From, data)
		}
	}
	if err != nil {
		return err
	}
	return w.sink.Finish(it.made, &it.Description, it.Size-it.stored)
}

// An extentReader reads the bytes of some extents, end to end.
type extentReader struct {
	ctx     context.Context
	store   Store
	extents []extent
	fetched map[blob][]byte
	unread  []byte
}

// next returns the bytes of one extent.
func (r *extentReader) next() (_ []byte, err error) {
	if len(r.extents) == 0 {
		return nil, io.EOF
	}
	e := r.extents[0]
	if r.fetched[e.blob] == nil {
		var blobs []blob
		for bytes := int64(0); bytes < readAhead && len(blobs) < len(r.extents); {
			b := r.extents[len(blobs)].blob
			blobs, bytes = append(blobs, b), bytes+b.length
		}
		if r.fetched, err = readBlobs(r.ctx, r.store, blobs); err != nil {
			return nil, err
		}
	}
	r.extents = r.extents[1:]
	return r.fetched[e.blob][e.skip:][:e.length()], nil
}

func (r *extentReader) Read(into []byte) (n int, err error) {
	if len(r.unread) == 0 {
		r.unread, err = r.next()
	}
	n = copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, err
}
