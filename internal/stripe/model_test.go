package stripe

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// A model is the plainest possible file system: for each file, the bytes that
// it should hold and the pieces that it points at.
type model struct {
	mu      sync.Mutex
	bytes   map[uint64][]byte
	extents map[uint64][]Piece
}

func newModel() *model {
	return &model{bytes: make(map[uint64][]byte), extents: make(map[uint64][]Piece)}
}

// point makes p's range of its file point at p, and returns what it replaced.
func (m *model) point(p Piece) (replaced []Piece) {
	kept := []Piece{p}
	for _, e := range m.extents[p.File] {
		overlap, ok := e.within(p)
		if !ok {
			kept = append(kept, e)
			continue
		}
		replaced = append(replaced, overlap)
		if before := uint32(overlap.Offset - e.Offset); before > 0 {
			kept = append(kept, Piece{e.File, e.Offset, e.Ref.Slice(0, before)})
		}
		if after := uint32(e.end() - overlap.end()); after > 0 {
			kept = append(kept, Piece{e.File, overlap.end(), e.Ref.Slice(e.Ref.Length-after, after)})
		}
	}
	slices.SortFunc(kept, func(a, b Piece) int { return cmp.Compare(a.Offset, b.Offset) })
	m.extents[p.File] = kept
	return replaced
}

// using returns the parts of p that its file points at.
func (m *model) using(p Piece) (parts []Piece) {
	for _, e := range m.extents[p.File] {
		if part, ok := p.within(e); ok {
			if same, _ := e.within(p); same == part {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

func (m *model) pieces(file uint64) []Piece {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.extents[file]
}

func (m *model) content(file uint64) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes[file]
}

func (m *model) files() (files []uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for file := range m.extents {
		files = append(files, file)
	}
	slices.Sort(files)
	return files
}

// hasMasks reports whether any file points into a stripe that skips columns.
func (m *model) hasMasks() bool {
	return slices.ContainsFunc(m.files(), func(file uint64) bool {
		return slices.ContainsFunc(m.pieces(file), func(p Piece) bool { return p.Ref.Skipped != 0 })
	})
}

// Live implements Index.
func (f *frontEnd) Live(_ context.Context, pieces []Piece) (live []Piece, _ error) {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	for _, p := range pieces {
		live = append(live, f.model.using(p)...)
	}
	return live, nil
}

// LiveInSpans implements Index.
func (f *frontEnd) LiveInSpans(_ context.Context, id SegmentID, spans []FileSpan) (live []Piece, _ error) {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	for _, s := range spans {
		for _, e := range f.model.extents[s.File] {
			if part, ok := e.within(Piece{Offset: s.From, Ref: Ref{Length: uint32(s.To - s.From)}}); ok && e.Ref.Segment == id {
				live = append(live, part)
			}
		}
	}
	return live, nil
}

// Move implements Index.
func (f *frontEnd) Move(_ context.Context, from Piece, to Ref) error {
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	if err := f.admitted(); err != nil {
		return err
	}
	unused := to
	for _, part := range f.model.using(from) {
		copied, _ := Piece{from.File, from.Offset, to}.within(part)
		f.model.point(copied)
		unused.Length -= part.Ref.Length
	}
	f.Release(unused)
	return nil
}

// publish points a file at data that has been written.
func (f *frontEnd) publish(w Written, data []byte) error {
	defer w.Done()
	f.model.mu.Lock()
	defer f.model.mu.Unlock()
	if err := f.admitted(); err != nil {
		return err
	}
	file, offset := w.Pieces[0].File, int(w.Pieces[0].Offset)
	content := make([]byte, max(len(f.model.bytes[file]), offset+len(data)))
	copy(content, f.model.bytes[file])
	copy(content[offset:], data)
	f.model.bytes[file] = content
	for _, p := range w.Pieces {
		for _, old := range f.model.point(p) {
			f.Release(old.Ref)
		}
	}
	return nil
}

// forget deletes a file, and returns what it pointed at.
func (m *model) forget(file uint64) []Piece {
	m.mu.Lock()
	defer m.mu.Unlock()
	defer delete(m.extents, file)
	delete(m.bytes, file)
	return m.extents[file]
}

func (f *frontEnd) remove(file uint64) {
	for _, p := range f.model.forget(file) {
		f.Release(p.Ref)
	}
}
