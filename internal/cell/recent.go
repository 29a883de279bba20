package cell

import (
	"context"
	"encoding/binary"
	"slices"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A member that has restarted may lack what was written from some epoch on. To find
// those cells without reading them all, each slab ends in a table of marks:
//
//	| cell 0 | cell 1 | ... | mark 0 | mark 1 | ... |
//
// A mark is the epoch in which that member was last given a version of the cell. It changes in
// the same Op as the page. Drives refuse earlier epochs, so it never goes back.
//
// An old copy has forgotten its marks along with its pages, so the marks of all the
// members are read, and one that is not at fault is enough. For that, all the members
// must get a version in the same epoch. Suppose that a version of epoch 5 had reached two
// members, and a reader copied it to the third in epoch 9. If that one were rolled back to
// epoch 8, no mark would be left to say that it lacked anything. So the reader reissues it.
//
// A reservation leaves the mark as it is. So a mark also tells a copy that has been lost from
// one that was never written, whatever has since been put in its place: see confirmUnwritten.
//
// Marks have no checksum. One that rots is on a drive that is at fault.
const markSize = 4 // an epoch every second would last over a century

func markOffset(m *cluster.Map, index uint32) int64 {
	return int64(cellsPerGroup(m))*Size + int64(index)*markSize
}

// mark returns the patch that sets the cell's mark, at an offset from the cell's own.
func (g group) mark() fabric.Patch {
	mark := g.m.Epoch
	if !showsVersion(mark) {
		mark++ // A mark that is too high costs only a scrub.
	}
	return fabric.Patch{
		Offset: markOffset(g.m, g.addr.index()) - int64(g.addr.index())*Size,
		Data:   binary.LittleEndian.AppendUint32(nil, uint32(mark)),
	}
}

// roomForMark returns a patch that makes a sparse drive find room for the cell's mark. It writes
// only the highest byte, which is 0 for the first 16 million epochs.
func (g group) roomForMark() fabric.Patch {
	mark := g.mark()
	return fabric.Patch{Offset: mark.Offset + markSize - 1, Data: mark.Data[markSize-1:]}
}

// showsVersion reports whether a mark has more than roomForMark can have written.
func showsVersion(mark uint64) bool { return mark%(1<<24) != 0 }

// confirmUnwritten is for a cell of which no Full member was seen to have a sound version. Zeros or a
// reservation may have taken the place of one, and only an absentee may still have that. So
// if the group has an absentee, the marks must agree that those members never had a version.
func (s *Store) confirmUnwritten(g group) error {
	if !g.m.HasCopyElsewhere(*g.Group) {
		return nil
	}
	marks, err := s.readMarks(g, 1)
	if err != nil {
		return err
	}
	var marked []int
	for i, x := range g.Members {
		if x.State == cluster.Full && showsVersion(marks[i].of(0)) {
			marked = append(marked, i)
		}
	}
	if marked == nil {
		return nil
	}
	// A first version may have come between the caller's read and that of the marks.
	replicas, err := s.survey(g)
	if err != nil {
		return err
	}
	if g.hasSoundFullMember(replicas) {
		return errRaced
	}
	// Once the map doubts every Full member, it takes the absentees back.
	for _, i := range marked {
		s.session.ReportRot(g.m, g.Members[i].Drive)
	}
	return errCopyAway
}

func (g group) hasSoundFullMember(replicas []replica) bool {
	for i, r := range replicas {
		if g.Members[i].State == cluster.Full && r.hasVersion() && !r.rotten {
			return true
		}
	}
	return false
}

// changes returns the patches that take a member from old, which may be nil, to next.
// Only a cell's first write in each epoch has to set the mark.
func (g group) changes(old, next *image) []fabric.Patch {
	patches := next.changesFrom(old)
	if old.isVersion() && old.epoch() == g.m.Epoch {
		return patches
	}
	return append(patches, g.mark())
}

// ScrubRecent scrubs the cells of t that any member has had written in the given epoch or
// later. For epoch 0 those are all that were ever written. It writes off those that are lost: see lost.go.
//
// An old disk's slab may have been another group's then. That group's pages pass for damaged
// copies, and where this group has written nothing they would stay for good. Their marks show them.
func (s *Store) ScrubRecent(ctx context.Context, t Tract, epoch uint64) error {
	before, err := s.scrubLedger(ctx, t)
	if err != nil {
		return err
	}
	written := t.Written(before.Body())
	var cells []Addr
	_, err = s.retryIn(ctx, t.Ledger, func(g group) (*Page, error) {
		g.verifies = true
		marks, err := s.readMarks(g, t.cells)
		if err != nil {
			return nil, err
		}
		cells = slices.DeleteFunc(slices.Clone(written), func(a Addr) bool {
			return !g.needsScrub(marks, uint32(a-t.Ledger), epoch) && !g.m.ListsAsLost(a.Group(), a.index())
		})
		return nil, s.eraseLeftovers(g, marks, uint32(len(written)+1))
	})
	if err != nil {
		return err
	}
	return s.scrubCells(ctx, t, before, cells, s.scrubOrWriteOff, nil, nil)
}

// A markTable is one member's marks for a tract.
type markTable []byte

func (t markTable) of(cell uint32) uint64 {
	return uint64(binary.LittleEndian.Uint32(t[cell*markSize:]))
}

// readMarks returns each member's marks for count cells, from that of g on.
func (s *Store) readMarks(g group, count uint32) ([]markTable, error) {
	marks := make([]markTable, len(g.Members))
	ops := make([]cluster.Op, len(g.Members))
	for i, x := range g.Members {
		marks[i] = make(markTable, count*markSize)
		ops[i] = g.read(i, marks[i])
		ops[i].Offset = g.m.Layout.SlabOffset(x.Slab) + markOffset(g.m, g.addr.index())
	}
	s.session.Do(g.m, ops)
	return marks, firstError(ops)
}

// needsScrub reports whether a cell is recent, or is marked though a Full member has never had it.
// A cell with no mark may have been reserved at any time, so it counts as recent.
func (g group) needsScrub(marks []markTable, cell uint32, epoch uint64) bool {
	var latest uint64
	unknownToFull := false
	for i, x := range g.Members {
		latest = max(latest, marks[i].of(cell))
		unknownToFull = unknownToFull || x.State == cluster.Full && !showsVersion(marks[i].of(cell))
	}
	return latest >= epoch || !showsVersion(latest) || unknownToFull
}

// eraseLeftovers zeroes the garbled headers that members which are not Full have in marked
// cells, from reach on. Nothing had been written there when the ledger was read, and a first
// version cannot have been completed since without replacing that header.
func (s *Store) eraseLeftovers(g group, marks []markTable, reach uint32) error {
	for i, x := range g.Members {
		var marked []group
		for cell := reach; x.State != cluster.Full && int(cell)*markSize < len(marks[i]); cell++ {
			if marks[i].of(cell) != 0 {
				at := g
				at.addr += Addr(cell)
				marked = append(marked, at)
			}
		}
		for batch := range slices.Chunk(marked, parallelism) {
			if err := s.eraseGarbled(batch, i); err != nil {
				return err
			}
		}
	}
	return nil
}

// eraseGarbled makes one member's copy of some cells blank, if its header is garbled.
func (s *Store) eraseGarbled(cells []group, member int) error {
	m := cells[0].m
	headers := make([]header, len(cells))
	reads := make([]cluster.Op, len(cells))
	for i, g := range cells {
		reads[i] = g.read(member, headers[i][:])
	}
	if s.session.Do(m, reads); firstError(reads) != nil {
		return firstError(reads)
	}
	var swaps []cluster.Op
	for i, g := range cells {
		if g.inspectHeader(&headers[i]).garbled {
			noMark := fabric.Patch{Offset: g.mark().Offset, Data: blankImage[:markSize]}
			swaps = append(swaps, g.swap(member, &headers[i], []fabric.Patch{{Data: blankImage[:headerSize]}, noMark}, nil))
		}
	}
	s.session.Do(m, swaps)
	return firstError(slices.DeleteFunc(swaps, func(op cluster.Op) bool { return op.Err == fabric.ErrMismatch }))
}
