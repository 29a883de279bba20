package fs

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"shoal/internal/fs/marks"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/txn"
)

// This file compares the records that marks cover, as two snapshots see them.

const (
	// maxScansPerPage bounds the ranges that are read for one page, side by side.
	maxScansPerPage = 128
	// inodesPerScan and namesPerScan bound what each finds, but a lane is always read whole.
	inodesPerScan = 1024
	namesPerScan  = 4096
)

func (c *Changes) cuts() [2]uint64 { return [2]uint64{c.from.Cut, c.to.Cut} }

// spansFrom returns the spans that end at an inode or later.
func (c *Changes) spansFrom(ino Ino) []marks.Span {
	return c.spans[sort.Search(len(c.spans), func(i int) bool { return c.spans[i].To >= ino }):]
}

// nextScans divides the next spans into work: all those of one inode, or one of several inodes.
func (c *Changes) nextScans(from Ino) (scans [][]marks.Span) {
	for spans := c.spansFrom(from); len(spans) > 0 && len(scans) < maxScansPerPage; spans = c.spansFrom(from) {
		first := spans[0]
		first.From = max(first.From, from)
		if first == marks.Whole(first.From, marks.Everything.To) {
			return append(scans, []marks.Span{first}) // It is too sparse to be divided by numbers.
		}
		first.To = min(first.To, first.From+inodesPerScan-1)
		scan := []marks.Span{first}
		for _, s := range spans[1:] {
			if s.From != first.From {
				break
			}
			scan = append(scan, s)
		}
		scans, from = append(scans, scan), first.To+1
	}
	return scans
}

// followMarks compares the next inodes. It passes over a directory unless that is in all the given trees.
func (c *Changes) followMarks(ctx context.Context, page *ChangePage, trees []*pastTree) error {
	scans := c.nextScans(page.Next.Ino)
	results, err := parallel.Map(scans, maxScansPerPage, func(spans []marks.Span) (comparedInodes, error) {
		found, err := c.compareInodes(ctx, spans)
		found.dirs = slices.DeleteFunc(found.dirs, func(d comparedDir) bool {
			return slices.ContainsFunc(trees, func(t *pastTree) bool {
				isIn, failure := t.has(ctx, d.ino)
				err = cmp.Or(err, failure)
				return !isIn
			})
		})
		return found, err
	})
	if err != nil {
		return err
	}
	for i, found := range results {
		for _, file := range found.files {
			if file.Project == c.to.Project {
				page.Inodes = append(page.Inodes, file)
			} else if c.isChanged(&file) || file.before.Atime != file.after.Atime || file.before.Ctime != file.after.Ctime {
				page.Next.Foreign = append(page.Next.Foreign, file.Ino)
			}
		}
		for _, d := range found.dirs {
			if d.differs {
				page.Inodes = append(page.Inodes, d.InodeChange)
			}
			page.Next.Lanes = append(page.Next.Lanes, d.lanesIn(scans[i])...)
		}
		page.Next.Ino = found.next
	}
	return nil
}

// comparedInodes is what one scan has found.
type comparedInodes struct {
	// files have changed, and may have names in the project at both cuts.
	files []InodeChange
	// dirs may be in the first tree.
	dirs []comparedDir
	// next is the first inode that has not been compared.
	next Ino
}

type comparedDir struct {
	InodeChange
	ino     Ino
	differs bool
}

func (d *comparedDir) lanesIn(spans []marks.Span) (ranges []laneRange) {
	for _, s := range spans {
		if s.Last > 0 {
			isWide := d.before.Layout == schema.Wide || d.after.Layout == schema.Wide
			ranges = append(ranges, laneRange{Dir: d.ino, First: int(max(s.First, 1) - 1), Last: int(min(s.Last, lanes) - 1), IsWide: isWide})
		}
	}
	return ranges
}

// An inodeScan gathers the differences of one inode after another.
type inodeScan struct {
	*Changes
	found comparedInodes

	ino     Ino
	current InodeChange
	// differs is for the inode's own record.
	differs bool
	// isWanted says that the other records of the current inode matter.
	isWanted bool
	// passedOver counts the records since the last that has mattered.
	passedOver int
}

// compareInodes takes the spans of one scan.
func (c *Changes) compareInodes(ctx context.Context, spans []marks.Span) (comparedInodes, error) {
	s := &inodeScan{Changes: c}
	s.found.next = spans[0].To + 1
	var err error
	if spans[0].IsWhole() {
		err = s.readWhole(ctx, spans[0])
	} else {
		err = s.readSlots(ctx, spans)
	}
	s.finishInode()
	return s.found, err
}

// readWhole leaps over the records of a large inode that do not matter, as scanInodes does.
func (s *inodeScan) readWhole(ctx context.Context, span marks.Span) error {
	const maxPassedOver = 64
	for from, leaps := span.From, true; leaps; from = s.ino + 1 {
		leaps = false
		err := s.f.db.Compare(ctx, s.cuts(), from.Key(), (span.To + 1).Key(), func(p txn.Pair) bool {
			if ino, _, _ := schema.ParseKey(p.Key); ino != s.ino && len(s.found.files)+len(s.found.dirs) >= inodesPerScan {
				s.found.next = ino // Only a span of more than inodesPerScan numbers comes to this.
				return false
			}
			s.add(p)
			leaps = s.passedOver == maxPassedOver
			return !leaps
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *inodeScan) readSlots(ctx context.Context, spans []marks.Span) error {
	read := func(from, to []byte) error {
		return s.f.db.Compare(ctx, s.cuts(), from, to, func(p txn.Pair) bool {
			s.add(p)
			return s.isWanted
		})
	}
	ino := spans[0].From
	firstChunk, _ := ino.Span(schema.ChunkRecord)
	err := read(ino.Key(), firstChunk)
	for _, span := range slices.Backward(spans) { // The last chunk comes first.
		if err == nil && s.isWanted && span.Last > 0 {
			from, to := int64(max(span.First, 1)-1)*marks.SlotBytes, int64(span.Last)*marks.SlotBytes
			err = read(ino.ChunkSpan(from, min(to, MaxFileSize)))
		}
	}
	if err == nil && s.isWanted && spans[0].First == 0 && s.current.after.BaseSize > 0 {
		err = read(ino.Span(schema.LayoutRecord))
	}
	return err
}

// add takes records in the order of their keys.
func (s *inodeScan) add(p txn.Pair) {
	ino, kind, _ := schema.ParseKey(p.Key)
	if ino != s.ino {
		s.finishInode()
		s.ino = ino
	}
	change := &s.current
	switch {
	case kind == 0:
		change.before, change.after = schema.DecodeInode(ino, p.Values[0]), schema.DecodeInode(ino, p.Values[1])
		s.differs = p.Differs()
		isInBoth := change.before.MayBeNamedIn(s.to.Project) && change.after.MayBeNamedIn(s.to.Project)
		s.isWanted = isInBoth && !ino.IsDirectory() && !change.after.Is(schema.IsPart|schema.IsUpload|schema.Completed)
	case !s.isWanted:
		s.passedOver++
	case !p.Differs() || kind == schema.XattrRecord: // The inode has their digest.
	case kind == schema.ChunkRecord:
		start := schema.KeyOffset(p.Key)
		if last := len(change.Written) - 1; last >= 0 && change.Written[last].From == start+schema.ChunkSize {
			change.Written[last].From = start
		} else {
			change.Written = append(change.Written, ByteRange{start, start + schema.ChunkSize})
		}
		change.otherRecordsDiffer = true
	case kind == schema.LayoutRecord:
		change.Written = []ByteRange{{0, MaxFileSize}}
	default:
		change.otherRecordsDiffer = true
	}
}

func (s *inodeScan) finishInode() {
	change := s.current
	change.Attr = change.after.AttrAt(s.to.Created)
	if s.ino.IsDirectory() && change.before.MayBeNamedIn(s.to.Project) {
		s.found.dirs = append(s.found.dirs, comparedDir{change, s.ino, s.differs})
	} else if s.isWanted && (s.differs || change.otherRecordsDiffer || len(change.Written) > 0) {
		change.Written = writtenBetween(&change.before, &change.after, change.Written)
		s.found.files = append(s.found.files, change)
	}
	s.current, s.differs, s.isWanted, s.passedOver = InodeChange{}, false, false, 0
}

// writtenBetween adds to the chunks that have changed the bytes that the inodes show or hide, and puts all in order.
func writtenBetween(before, after *schema.Inode, chunks []ByteRange) (written []ByteRange) {
	if after.Kind != Regular {
		return nil
	}
	ranges := append(chunks,
		ByteRange{before.Size, after.Size},
		ByteRange{min(before.BaseSize, after.BaseSize), max(before.BaseSize, after.BaseSize)})
	slices.SortFunc(ranges, func(a, b ByteRange) int { return cmp.Compare(a.From, b.From) })
	for _, r := range ranges {
		r.To = min(r.To, after.Size)
		switch last := len(written) - 1; {
		case r.From >= r.To:
		case last >= 0 && r.From <= written[last].To:
			written[last].To = max(written[last].To, r.To)
		default:
			written = append(written, r)
		}
	}
	return written
}

// isChanged is the meaning of Changed, for an inode that is not new.
func (c *Changes) isChanged(n *InodeChange) bool {
	return n.otherRecordsDiffer || len(n.Written) > 0 || attributesDiffer(&n.before, &n.after, c.from.Snapshot, c.to.Snapshot)
}

// compareLanes takes work off the cursor's stack.
func (c *Changes) compareLanes(ctx context.Context, page *ChangePage) error {
	stack := page.Next.Lanes
	var scans []laneRange
	for len(stack) > 0 && len(scans) < maxScansPerPage {
		top := &stack[len(stack)-1]
		scan := *top
		if top.IsWide && top.First < top.Last {
			scan.Last = scan.First
			top.First++
		} else {
			stack = stack[:len(stack)-1]
		}
		scans = append(scans, scan)
	}
	results, err := parallel.Map(scans, maxScansPerPage, func(r laneRange) (comparedNames, error) { return c.compareNames(ctx, r) })
	for _, found := range results {
		page.Names = append(page.Names, found.names...)
		if found.rest.First <= found.rest.Last {
			stack = append(stack, found.rest)
		}
	}
	page.Next.Lanes = stack
	return err
}

type comparedNames struct {
	names []NameChange
	rest  laneRange
}

// compareNames takes lanes of a narrow directory, or one of a wide. A name may be at home at one cut, and in its shared lane at the other.
func (c *Changes) compareNames(ctx context.Context, r laneRange) (comparedNames, error) {
	cuts := c.cuts()
	if r.IsNew {
		cuts[0] = 0
	}
	found := comparedNames{rest: r}
	found.rest.First = r.Last + 1
	byName := map[string]NameChange{}
	lane := r.First
	add := func(p txn.Pair) bool {
		if next := int(schema.KeyLane(p.Key)); next != lane && len(byName) >= namesPerScan {
			found.rest.First = next
			return false
		}
		lane = int(schema.KeyLane(p.Key))
		if !p.Differs() {
			return true
		}
		before, _ := schema.DecodeTarget(p.Values[0])
		after, _ := schema.DecodeTarget(p.Values[1])
		name := schema.KeyName(p.Key)
		elsewhere := byName[name]
		byName[name] = NameChange{r.Dir, name, cmp.Or(before, elsewhere.Before), cmp.Or(after, elsewhere.After)}
		return true
	}
	err := c.f.db.Compare(ctx, cuts, r.Dir.HomeKey(uint16(r.First), ""), r.Dir.HomeKey(uint16(r.Last+1), ""), add)
	if shared := r.Dir.LaneKey(uint16(r.First), ""); err == nil && r.IsWide {
		err = c.f.db.Compare(ctx, cuts, shared, keyspace.End(shared), add)
	}
	found.names = slices.DeleteFunc(slices.Collect(maps.Values(byName)), func(n NameChange) bool { return n.Before == n.After })
	slices.SortFunc(found.names, func(a, b NameChange) int { return cmp.Compare(a.Name, b.Name) })
	return found, err
}
