package cluster

import (
	"context"
	"slices"
)

// maxLostPages bounds the pages that the map lists. One is enough for status to tell of a loss.
const maxLostPages = 32

// A LostPage is a cell of which a scrub has found no copy that can be trusted.
type LostPage struct {
	Group GroupID
	Cell  uint32
	// WrittenOff says that its group has been rebuilt without it.
	WrittenOff bool `json:",omitzero"`
}

func (m *Map) indexOfLost(group GroupID, cell uint32) int {
	return slices.IndexFunc(m.LostPages, func(p LostPage) bool { return p.Group == group && p.Cell == cell })
}

// ListsAsLost reports whether a cell is among the map's LostPages.
func (m *Map) ListsAsLost(group GroupID, cell uint32) bool { return m.indexOfLost(group, cell) >= 0 }

// NoteLost lists a page in the map, if there is room.
func (s *Session) NoteLost(ctx context.Context, p LostPage) error {
	return s.editLostPages(ctx, func(m *Map) []LostPage {
		i := m.indexOfLost(p.Group, p.Cell)
		switch {
		case m.Groups[p.Group].Lost: // That says more, and a drive's return may end it.
		case i < 0 && len(m.LostPages) < maxLostPages:
			return append(slices.Clone(m.LostPages), p)
		case i >= 0 && p.WrittenOff:
			return slices.Replace(slices.Clone(m.LostPages), i, i+1, p)
		}
		return m.LostPages
	})
}

// NoteSound takes a page off that list.
func (s *Session) NoteSound(ctx context.Context, group GroupID, cell uint32) error {
	return s.editLostPages(ctx, func(m *Map) []LostPage {
		if i := m.indexOfLost(group, cell); i >= 0 {
			return slices.Delete(slices.Clone(m.LostPages), i, i+1)
		}
		return m.LostPages
	})
}

// editLostPages costs no round trip if the session's map needs no change.
func (s *Session) editLostPages(ctx context.Context, edited func(*Map) []LostPage) error {
	if m := s.Map(); slices.Equal(edited(m), m.LostPages) {
		return nil
	}
	_, err := s.change(ctx, func(base *Map) (*Map, error) {
		next := base.nextEpoch()
		if next.LostPages = edited(base); slices.Equal(next.LostPages, base.LostPages) {
			return nil, nil
		}
		return next, nil
	})
	return err
}
