package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A Fault is a kind of Problem.
type Fault string

const (
	LostRecords    Fault = "lost-records"     // a range of the tree cannot be read
	BadRecord      Fault = "bad-record"       // a record does not decode
	DanglingEntry  Fault = "dangling-entry"   // its inode is missing, or of another kind
	HiddenEntry    Fault = "hidden-entry"     // it is not where lookups look for its name
	WrongLinks     Fault = "wrong-links"      // an inode's count is not that of its names
	WrongKeptNames Fault = "wrong-kept-names" // a file's count is not that of its names in the trash
	WrongParent    Fault = "wrong-parent"     // a directory's ".." is not where its name is
	Unreachable    Fault = "unreachable"      // no path leads to it
	WrongProject   Fault = "wrong-project"    // it is not in the project of its directory
	DanglingExtent Fault = "dangling-extent"  // its bytes are in freed or unaccounted space
)

// A Problem is a broken invariant of the namespace.
type Problem struct {
	Fault  Fault
	Ino    Ino
	Detail string

	// The rest tells this problem from a change that the scan raced with, and
	// says how to repair it.
	ctime Time
	dir   Ino
	name  string
	links uint32
	loop  uint64 // see findLoops
	// keptNames is what the file counts, which changes without its ctime.
	keptNames uint32
}

// Counts are the totals of a namespace.
type Counts struct {
	Files, Directories, Bytes int64
	// Garbage counts inodes with no name yet, and records with no inode any
	// more. Work in progress looks like that, and Sweep frees the rest.
	Garbage int64
	// Lingering counts the files that are kept only because a native mount may have them open.
	Lingering, LingeringBytes int64
	// Versions counts the old values of records, which snapshots hold or which are yet to be trimmed.
	Versions int64
}

// A Census is what was found in the namespace.
type Census struct {
	Counts
	Problems []Problem

	// inodes has the directories, and some files: see upkeep_checkbatches.go.
	inodes  map[Ino]*tally
	batches batches          // of a first scan
	exact   map[batchID]bool // of a further one
	// uploads holds the unfinished ones that FindNames has come to.
	uploads map[Ino]Upload
	// atHome holds the names that wide directories have at home.
	atHome map[schema.NameIn]bool
	// removals holds the removed trees that are due to be taken apart.
	removals []Ino
	// loops holds the digest of each loop, by the climbedFrom of its members.
	loops map[Ino]uint64
}

// isHidden takes in the key of an entry, and reports whether that is not the place
// where lookups look for its name. It must be given the keys in order.
func (c *Census) isHidden(dir Ino, key []byte) bool {
	t := c.tally(dir)
	name := schema.NameIn{Dir: dir, Name: schema.KeyName(key)}
	if key[0] == keyspace.Lanes {
		return t.kind == Directory && (t.layout != schema.Wide || c.atHome[name])
	}
	if t.layout == schema.Wide {
		c.atHome[name] = true
	}
	return false
}

type tally struct {
	kind           Kind // 0 until the inode has been seen
	flags          schema.Flags
	layout         schema.Layout
	links          uint32
	names, subdirs uint32
	// keptNames is what it counts, and namesInTrash what has been found.
	keptNames, namesInTrash uint32
	blobMissing             int32 // the bytes of its blob that no record has supplied
	xattrsMissing           int32 // and those of its extended attributes
	ctime                   Time
	parent                  Ino
	project                 Ino
	// One of its names, and the kind that this says it is.
	dir       Ino
	name      string
	namedKind Kind
	// hasOnlyFormerName says that the name is in a snapshot.
	hasOnlyFormerName bool
	// See doubtSubdirs.
	wasBusy, mayBeMiscounted bool
	// See findLoops.
	inLoop         bool
	climbedFrom    Ino
	linkGeneration uint64
}

func (c *Census) tally(ino Ino) *tally {
	if c.inodes[ino] == nil {
		c.inodes[ino] = new(tally)
	}
	return c.inodes[ino]
}

func (c *Census) isExact(ino Ino) bool { return c.exact[batchIDOf(ino)] }

func (t *tally) canHoldNames() bool { return t.kind == Directory && t.flags&schema.Trashed == 0 }

// Path returns a path of an inode, or of the object that it is a part of. A path
// that is too deep to be a key starts from the number of an inode. So does that
// of a file which has no Problem, and has not been given to FindNames.
func (c *Census) Path(ino Ino) string {
	path, note := c.pathAndNote(ino)
	return path + note
}

const inASnapshot = " (in a snapshot)"

// PathInSnapshot is Path for what an inode had in a snapshot, and has no longer.
func (c *Census) PathInSnapshot(ino Ino) string {
	path, _ := c.pathAndNote(ino)
	return path + inASnapshot
}

func (c *Census) pathAndNote(ino Ino) (path, note string) {
	var names []string
	for range min(len(c.inodes), maxKeyDepth) {
		t := c.inodes[ino]
		if ino == Root || t == nil {
			break
		}
		if t.flags&(schema.IsPart|schema.Completed) != 0 {
			ino = t.parent
		} else if u, ok := c.uploads[ino]; ok {
			names, ino = append(names, u.Key), t.parent
			note = fmt.Sprintf(" (unfinished upload %s)", u.Name())
		} else if t.dir != 0 {
			names, ino = append(names, t.name), t.dir
			if t.hasOnlyFormerName {
				note = inASnapshot
			}
		} else if t.flags&schema.Restorable != 0 {
			names, ino = append(names, t.name), t.parent
			note = " (in the trash)"
		} else {
			if t.flags&schema.Lingering != 0 {
				note = " (deleted)"
			}
			break
		}
	}
	top := ""
	if ino != Root {
		top = fmt.Sprintf("<inode %#x>", uint64(ino))
	}
	slices.Reverse(names)
	return cmp.Or(strings.Join(append([]string{top}, names...), "/"), "/"), note
}

// Check scans the namespace, and changes nothing. A scan is no snapshot, so it
// keeps only the problems that several in a row agree on. It needs about 200
// bytes of memory for each directory, and a bounded amount for all the files. It calls progress for each record that it reads.
func (f *FS) Check(ctx context.Context, progress func()) (*Census, error) {
	const scans = 3
	census, err := f.takeCensus(ctx, progress)
	for i := 1; i < scans && err == nil && len(census.Problems) > 0; i++ {
		earlier := make(map[Problem]bool)
		for _, p := range census.Problems {
			earlier[p] = true
		}
		if census, err = f.takeCensus(ctx, progress); err == nil {
			// No race makes records look lost. They are kept even if the gap now follows
			// another inode, since a repair must know that the census is not whole.
			census.Problems = slices.DeleteFunc(census.Problems, func(p Problem) bool { return !earlier[p] && p.Fault != LostRecords })
		}
	}
	if err != nil {
		return nil, err
	}
	var troubled []Ino
	for _, p := range census.Problems {
		troubled = append(troubled, p.Ino)
	}
	return census, f.FindNames(ctx, census, troubled, progress)
}

// maxChunkChecks bounds the chunks whose extents are being looked up at once.
const maxChunkChecks = 512

// scanNamespace keeps tallies for the directories, and for the files of the exact batches.
// Without those it is a census's first scan, which sums up the files and checks their extents.
func (f *FS) scanNamespace(ctx context.Context, exact map[batchID]bool, progress func()) (*Census, error) {
	c := &Census{inodes: map[Ino]*tally{}, uploads: map[Ino]Upload{}, atHome: map[schema.NameIn]bool{}, batches: batches{}, exact: exact}
	isFirst := exact == nil
	var mu sync.Mutex
	reported := map[Problem]bool{}
	report := func(p Problem) {
		mu.Lock()
		defer mu.Unlock()
		if !reported[p] { // Two scans may pass the same damage.
			reported[p] = true
			c.Problems = append(c.Problems, p)
		}
	}
	var pieces errgroup.Group
	pieces.SetLimit(maxChunkChecks)
	var owner Ino
	var ownersTally *tally
	finishOwner := func() {
		if isFirst && ownersTally != nil && ownersTally.kind != Directory {
			c.sumInode(owner, *ownersTally)
		}
	}
	lost := func(from []byte, err error) {
		if !errors.Is(err, txn.ErrMalformed) {
			p := Problem{Fault: LostRecords, Detail: fmt.Sprintf("from key %x: %v", from, err)}
			if len(from) > 0 && from[0] == keyspace.Inodes {
				p.Ino = owner // whose records may go on into the gap
			}
			report(p)
			return
		}
		p := Problem{Fault: BadRecord, Detail: err.Error()}
		if len(from) >= schema.LaneKeySize || (len(from) >= schema.InodeKeySize && from[0] == keyspace.Inodes) {
			p.Ino, _, _ = schema.ParseKey(from)
		}
		report(p)
	}
	visit := func(key, value []byte) bool {
		progress()
		switch ino, kind, _ := schema.ParseKey(key); {
		case kind == 0:
			finishOwner()
			n, t := schema.DecodeInode(ino, value), new(tally)
			if n.Kind == Directory || c.isExact(ino) {
				t = c.tally(ino)
			}
			ownersTally = t
			owner, t.kind, t.flags, t.links, t.ctime, t.parent = ino, n.Kind, n.Flags, n.Links, n.Ctime, n.Parent
			t.project, t.linkGeneration, t.keptNames = n.Project, n.LinkGeneration, n.KeptNames
			if n.Is(schema.IsCounted) && c.isExact(n.StandsFor) {
				c.tally(n.StandsFor).namesInTrash++
			} else if n.Is(schema.IsCounted) && isFirst {
				c.sumKeptName(n.StandsFor)
			}
			if n.Is(schema.Removed) && t.names == 0 {
				t.name = string(n.Name)
			}
			if n.IsDeleted() {
				c.Lingering++
				c.LingeringBytes += n.Size
			} else if n.Kind == Regular && !n.Is(schema.IsPart|schema.IsUpload|schema.Trashed) {
				c.Bytes += n.Size
			}
			t.layout = n.Layout
			t.wasBusy = n.BusyUntil != 0
			t.blobMissing = int32(n.BlobSize - len(n.Blob))
			t.xattrsMissing = int32(n.Xattrs.Size)
		case kind == schema.EntryRecord:
			hidden := c.isHidden(ino, key) // It must see tombstones too, which hide as well as names.
			if child, kind := schema.DecodeTarget(value); child != 0 {
				if kind == Directory || c.isExact(child) {
					t := c.tally(child)
					t.names, t.dir, t.name, t.namedKind = t.names+1, ino, schema.KeyName(key), kind
				} else if isFirst {
					c.sumName(c.tally(ino), child, kind)
				}
				c.tally(ino).subdirs += uint32(subdirs(kind))
				if hidden {
					report(Problem{Fault: HiddenEntry, Ino: child, Detail: fmt.Sprintf("no lookup finds its name %q in directory %#x", schema.KeyName(key), uint64(ino))})
				}
			}
		case schema.IsReceiptsKey(key):
		case kind != schema.OpRecord && ino != owner:
			c.Garbage++
		case kind == schema.BlobRecord:
			ownersTally.blobMissing -= int32(len(value))
		case kind == schema.XattrRecord:
			ownersTally.xattrsMissing -= int32(len(value))
		case kind == schema.LayoutRecord && isFirst && decodePart(value).Cut != 0:
			pieces.Go(func() error { return f.checkClone(ctx, ino, decodePart(value), report) })
		case kind == schema.ChunkRecord && isFirst:
			pieces.Go(func() error { return f.checkChunk(ctx, key, value, report) })
		}
		return true
	}
	removals := []byte{keyspace.Removals}
	err := f.db.Salvage(ctx, removals, keyspace.End(removals), func(key, _ []byte) bool {
		c.removals = append(c.removals, parseRemovalKey(key))
		return true
	}, lost)
	if err == nil {
		err = f.salvageNamespace(ctx, visit, lost)
	}
	finishOwner()
	if err == nil && isFirst {
		err = f.checkVersions(ctx, c, report, lost)
	}
	return c, cmp.Or(err, pieces.Wait())
}

func (f *FS) checkChunk(ctx context.Context, key, value []byte, report func(Problem)) error {
	ino, _, _ := schema.ParseKey(key)
	for _, e := range schema.DecodeChunk(schema.KeyOffset(key), value).Stored() {
		err := f.data.CheckPiece(ctx, stripe.Piece{File: uint64(ino), Offset: e.Offset, Ref: e.Ref})
		if errors.Is(err, stripe.ErrGone) || errors.Is(err, stripe.ErrNoBackRef) || errors.Is(translate(err), ErrDamaged) {
			detail := fmt.Sprintf("bytes %d to %d, in segment %v: %v", e.Offset, e.End(), e.Ref.Segment, err)
			report(Problem{Fault: DanglingExtent, Ino: ino, Detail: detail})
		} else if err != nil {
			return err
		}
	}
	return nil
}

// judge also adds the inode to counts. dir is the tally of t.dir, if it has a name.
func (c *Census) judge(ino Ino, t, dir *tally, counts *Counts) Problem {
	if t.kind != 0 && t.keptNames != t.namesInTrash {
		detail := fmt.Sprintf("it counts %d names in the trash, but has %d", t.keptNames, t.namesInTrash)
		return Problem{Fault: WrongKeptNames, Detail: detail, links: t.namesInTrash, keptNames: t.keptNames}
	}
	if t.flags&schema.Nameless != 0 && t.keptNames == 0 && t.names == 0 {
		return Problem{Fault: Unreachable, Detail: "neither a directory nor the trash names it"}
	}
	if t.names == 0 && t.flags&(schema.Trashed|schema.Lingering|schema.IsDropBox) != 0 {
		return Problem{}
	}
	if _, isDue := slices.BinarySearch(c.removals, ino); isDue && t.names == 0 && t.flags&schema.RemovedTreeTop != 0 {
		counts.Garbage++
		return Problem{}
	}
	if t.kind == Directory {
		counts.Directories++
	} else if t.names > 0 {
		counts.Files++
	}
	wantLinks := t.names
	if t.kind == Directory {
		wantLinks = t.subdirs + 2
	}
	switch {
	case t.names > 0 && t.kind != t.namedKind:
		return Problem{Fault: DanglingEntry, Detail: "the name has no inode of its kind", dir: t.dir, name: t.name}
	case t.names > 0 && t.blobMissing != 0:
		return Problem{Fault: BadRecord, Detail: fmt.Sprintf("its blob lacks %d bytes", t.blobMissing)}
	case t.names > 0 && t.xattrsMissing != 0:
		return Problem{Fault: BadRecord, Detail: fmt.Sprintf("its extended attributes lack %d bytes", t.xattrsMissing)}
	case t.kind == 0 || t.flags&(schema.IsUpload|schema.IsPart) != 0:
		return Problem{} // its entries are reported as unreachable
	case t.names == 0 && t.flags&schema.Unclaimed != 0:
		counts.Garbage++
		return Problem{}
	case ino != Root && (t.names == 0 || !dir.canHoldNames()):
		return Problem{Fault: Unreachable, Detail: "no directory names it", dir: t.dir, name: t.name}
	case t.kind == Directory && ino != Root && (t.names != 1 || t.parent != t.dir):
		return Problem{Fault: WrongParent, Detail: fmt.Sprintf("it has %d names, and its parent is %#x", t.names, uint64(t.parent)), dir: t.dir}
	case t.links != wantLinks && t.flags&schema.Uncounted == 0 && !t.mayBeMiscounted:
		return Problem{Fault: WrongLinks, Detail: fmt.Sprintf("it counts %d links, but has %d", t.links, wantLinks), links: wantLinks}
	case t.kind == Directory && t.inLoop:
		return Problem{Fault: Unreachable, Detail: "it is inside itself", dir: t.dir, name: t.name, loop: c.loops[t.climbedFrom]}
	case t.names > 0 && t.flags&schema.Removed != 0:
		return Problem{Fault: DanglingEntry, Detail: "the name is of an inode that has been removed", dir: t.dir, name: t.name}
	case ino != Root && isInWrongProject(ino, t, dir):
		return Problem{Fault: WrongProject, Detail: fmt.Sprintf("it counts towards project %#x", uint64(t.project)), dir: t.dir, name: t.name}
	}
	return Problem{}
}

// isInWrongProject excuses a file that has, or may have had, a name somewhere else.
func isInWrongProject(ino Ino, t, dir *tally) bool {
	if t.project == dir.project || t.project == ino || dir.flags&schema.Adopting != 0 {
		return false
	}
	return t.kind == Directory || (t.links == 1 && t.flags&schema.HasLinkGeneration == 0)
}

// doubtSubdirs marks the directories whose subdirectories the scan may have miscounted. It can
// meet a renamed entry twice, or not at all. That changes the Ctime of the subdirectory, so further scans
// do not confirm its problem. But it leaves that of a busy parent alone, which would be blamed and
// "repaired". If the subdirectory's problem is real, the parent is judged once that has been mended.
func (c *Census) doubtSubdirs() {
	for ino, t := range c.inodes {
		needsName := t.kind == Directory && ino != Root && t.flags&(schema.Trashed|schema.IsDropBox|schema.RemovedTreeTop) == 0
		if parent := c.inodes[t.parent]; needsName && t.names != 1 && parent != nil {
			parent.mayBeMiscounted = parent.wasBusy
		}
	}
}

// findLoops marks the directories that are inside themselves. It climbs from each
// inode until it meets one that a climb has passed, so it passes each only once.
// If that climb was this very one, it has gone round a loop.
//
// A scan also sees a loop if two directories change places while it runs. Those that lie between
// the two keep their Ctime, so further scans could confirm their problems. So each problem has a
// digest of the whole loop, which changes whenever one of its members is moved.
func (c *Census) findLoops() {
	c.loops = map[Ino]uint64{}
	for start, t := range c.inodes {
		for t != nil && t.climbedFrom == 0 {
			t.climbedFrom = start
			t = c.inodes[t.dir]
		}
		for t != nil && t.climbedFrom == start && !t.inLoop {
			t.inLoop = true
			c.loops[start] += maphash.Comparable(nameSeed, [2]uint64{uint64(t.dir), t.linkGeneration})
			t = c.inodes[t.dir]
		}
	}
}
