package enclosure

import (
	"sync"

	"shoal/internal/fabric"
)

// tiles hold the parts of Fast that have lately been patched, and are newer than
// the file. A page that is swapped a hundred times between two checkpoints is
// then read once and written once. The log keeps them safe meanwhile.
//
// Invariant: a tile leaves only after the file has its bytes.
type tiles struct {
	// changing is held to change a tile or the file, across any I/O. mu is held
	// as well for the instant in which a tile changes, so either is enough to read.
	changing, mu sync.Mutex
	places       [1 << tileBits]tile
}

type tile struct {
	span
	*buffer // nil if the place is empty
}

const (
	tileSize = 8 << 10
	tileBits = 10 // 8 MiB
	// maxLoadingPatch is the largest that is worth reading its tile for.
	maxLoadingPatch = tileSize / 4
)

func (t *tiles) placeOf(offset int64) *tile { return &t.places[scatter(offset/tileSize, tileBits)] }

// under visits the tiles that overlap s.
func (t *tiles) under(s span, visit func(*tile) error) error {
	first := s.lo / tileSize
	count := (s.hi+tileSize-1)/tileSize - first
	for i := range min(count, int64(len(t.places))) {
		place := &t.places[i]
		if count < int64(len(t.places)) {
			place = t.placeOf((first + i) * tileSize)
		}
		if place.overlaps(s) {
			if err := visit(place); err != nil {
				return err
			}
		}
	}
	return nil
}

// view fills p from the tiles, and with read from the file if they are not enough.
func (f *fastArea) view(p []byte, offset int64, read func(*area, []byte, int64) error) error {
	f.tiles.mu.Lock()
	defer f.tiles.mu.Unlock()
	wanted := spanAt(offset, len(p))
	if !f.tiles.placeOf(offset).contains(wanted) {
		if err := read(&f.area, p, offset); err != nil {
			return err
		}
	}
	return f.tiles.under(wanted, func(t *tile) error {
		overlay(p, offset, []fabric.Patch{{Offset: t.lo, Data: t.bytes}})
		return nil
	})
}

// patchTile applies p to a tile, and reports false if the file must take it.
func (f *fastArea) patchTile(p fabric.Patch) (done bool, err error) {
	t, s := f.tiles.placeOf(p.Offset), spanOf(p)
	if !t.contains(s) {
		lo := p.Offset / tileSize * tileSize
		fresh := tile{span: span{lo, min(lo+tileSize, f.size)}}
		if s.hi-s.lo > maxLoadingPatch || !fresh.contains(s) {
			return false, nil
		}
		if err := f.evict(t); err != nil {
			return false, err
		}
		if fresh.buffer = getBuffer(int(fresh.hi - lo)); f.readCached(fresh.bytes, lo) != nil {
			fresh.release()
			return false, nil
		}
		f.tiles.put(t, fresh)
	}
	f.tiles.mu.Lock()
	defer f.tiles.mu.Unlock()
	overlay(t.bytes, t.lo, []fabric.Patch{p})
	return true, nil
}

func (t *tiles) put(place *tile, content tile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place.release()
	*place = content
}

func (f *fastArea) evict(t *tile) error {
	if t.buffer == nil {
		return nil
	}
	err := f.insist(func() error { return f.write(t.bytes, t.lo) })
	if err == nil {
		f.tiles.put(t, tile{})
	}
	return err
}

// sync makes all that has been applied durable in the file.
func (f *fastArea) sync() error {
	for i := range f.tiles.places {
		f.tiles.changing.Lock()
		err := f.evict(&f.tiles.places[i])
		f.tiles.changing.Unlock()
		if err != nil {
			return err
		}
	}
	return f.file.Sync()
}
