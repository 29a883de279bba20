package fs

import (
	"cmp"
	"maps"
	"slices"

	"shoal/internal/fs/schema"
	"shoal/internal/parallel"
)

// A pathDiffer turns Changes, which are by inode, into the paths that a differ would find by reading everything.
type pathDiffer struct {
	*differ
	changes     *Changes
	withRenames bool

	// lost and gained have the names of the first tree and of the second that may lack a counterpart.
	lost, gained map[anchoredPath]namedInode
	// changed has the inodes that have changed under the names that they keep.
	changed map[Ino]bool
	// gainedNames has those of each file.
	gainedNames map[Ino][]schema.NameIn
	spelt       map[*pastTree]map[Ino]spelling
}

// An anchoredPath is a path below a directory that is in both trees. Two names are counterparts if they have the
// same. That directory is the nearest such if renames are reported, and otherwise the top.
type anchoredPath struct {
	anchor Ino
	below  string
}

// A spelling has both paths of a name. Those of a directory end in a slash.
type spelling struct {
	anchoredPath
	path  string
	depth int
}

type namedInode struct {
	path string
	ino  Ino
}

func (d *differ) followChanges(c *Changes, withRenames bool) error {
	p := &pathDiffer{
		differ: d, changes: c, withRenames: withRenames,
		lost: map[anchoredPath]namedInode{}, gained: map[anchoredPath]namedInode{},
		changed: map[Ino]bool{}, gainedNames: map[Ino][]schema.NameIn{},
		spelt: map[*pastTree]map[Ino]spelling{c.from: {}, c.to: {}},
	}
	if err := c.Each(d.ctx, p.addPage); err != nil {
		return err
	}
	if err := p.matchNames(); err != nil {
		return err
	}
	return translate(p.noteChanged())
}

func (p *pathDiffer) addPage(page ChangePage) error {
	for _, n := range page.Inodes {
		if !n.IsNew && p.changes.isChanged(&n) {
			p.changed[n.Ino] = true
		}
	}
	for _, n := range page.Names {
		name := schema.NameIn{Dir: n.Dir, Name: n.Name}
		if err := cmp.Or(p.addTree(p.changes.from, name, n.Before), p.addTree(p.changes.to, name, n.After)); err != nil {
			return translate(err)
		}
	}
	return nil
}

// addTree adds a name, and those below it that the changes do not tell of.
func (p *pathDiffer) addTree(t *pastTree, name schema.NameIn, ino Ino) error {
	if ino == 0 {
		return nil
	}
	hasMore, err := p.addName(t, name, ino)
	if err != nil || !hasMore {
		return err
	}
	if t == p.changes.to {
		if wasThere, err := p.changes.from.has(p.ctx, ino); err != nil || !wasThere {
			return err
		}
	}
	return t.walk(p.ctx, ino, func(name schema.NameIn, ino Ino) (bool, error) { return p.addName(t, name, ino) })
}

// addName reports whether the name is of a directory whose contents are to be added too.
func (p *pathDiffer) addName(t *pastTree, name schema.NameIn, ino Ino) (bool, error) {
	s, err := p.spell(t, name, ino)
	if err != nil {
		return false, err
	}
	names := p.lost
	if t == p.changes.to {
		names = p.gained
	}
	if _, isAdded := names[s.anchoredPath]; isAdded {
		return false, nil
	}
	names[s.anchoredPath] = namedInode{s.path, ino}
	if !ino.IsDirectory() {
		if t == p.changes.to {
			p.gainedNames[ino] = append(p.gainedNames[ino], name)
		}
		return false, nil
	}
	isAnchor, err := p.isAnchor(ino)
	return !isAnchor, err
}

func (p *pathDiffer) isAnchor(ino Ino) (bool, error) {
	if !p.withRenames || !ino.IsDirectory() {
		return false, nil
	}
	inFrom, fromErr := p.changes.from.has(p.ctx, ino)
	inTo, toErr := p.changes.to.has(p.ctx, ino)
	return inFrom && inTo, cmp.Or(fromErr, toErr)
}

// spell takes a name in a directory of the tree.
func (p *pathDiffer) spell(t *pastTree, name schema.NameIn, ino Ino) (spelling, error) {
	s, err := p.spellDir(t, name.Dir)
	last := name.Name
	if ino.IsDirectory() {
		last += "/"
	}
	return spelling{anchoredPath{s.anchor, s.below + last}, s.path + last, s.depth + 1}, err
}

// spellDir returns what the spellings of a directory's contents start with.
func (p *pathDiffer) spellDir(t *pastTree, dir Ino) (spelling, error) {
	if s, isKnown := p.spelt[t][dir]; isKnown {
		return s, nil
	}
	if dir == t.Project {
		return spelling{anchoredPath: anchoredPath{anchor: dir}}, nil
	}
	name, err := t.nameOf(p.ctx, dir)
	if err != nil || name.Dir == 0 {
		return spelling{}, cmp.Or(err, dangling(dir))
	}
	s, err := p.spell(t, name, dir)
	if err != nil {
		return s, err
	}
	if s.depth > maxWalkDepth {
		return s, errTooDeep
	}
	isAnchor, err := p.isAnchor(dir)
	if isAnchor {
		s.anchoredPath = anchoredPath{anchor: dir}
	}
	p.spelt[t][dir] = s
	return s, err
}

// matchNames notes what has become of the names that are lost and gained.
func (p *pathDiffer) matchNames() error {
	var pairs [][2]namedInode
	for at, after := range p.gained {
		before, isPaired := p.lost[at]
		movesAway, errAway := p.isAnchor(before.ino)
		movesHere, errHere := p.isAnchor(after.ino)
		if err := cmp.Or(errAway, errHere); err != nil {
			return err
		}
		switch {
		case isPaired && (before.ino == after.ino || !(movesAway || movesHere)):
			pairs = append(pairs, [2]namedInode{before, after})
			delete(p.lost, at)
			delete(p.gained, at)
			continue
		case movesHere:
			was, err := p.spellDir(p.changes.from, after.ino)
			if err != nil {
				return err
			}
			p.found = append(p.found, Difference{Change: Renamed, Path: after.path, From: was.path})
		default:
			p.note(Added, after.path, after.ino)
		}
	}
	for _, before := range p.lost {
		if movesAway, err := p.isAnchor(before.ino); err != nil {
			return err
		} else if !movesAway {
			p.note(Removed, before.path, before.ino)
		}
	}
	return parallel.Each(pairs, maxScansPerPage, func(pair [2]namedInode) error {
		return p.compare(pair[1].path, pair[1].ino, pair[0].ino)
	})
}

// noteChanged notes the names that have not been noted yet, of the inodes that have changed, and of the files to send.
func (p *pathDiffer) noteChanged() error {
	to := p.changes.to
	files := slices.Collect(maps.Values(p.toSend))
	for ino := range p.changed {
		if !ino.IsDirectory() {
			files = append(files, ino)
			continue
		}
		s, err := p.spellDir(to, ino)
		if err != nil {
			return err
		}
		if err := p.noteChangedDir(s.path, ino); err != nil {
			return err
		}
	}
	slices.Sort(files)
	names, err := p.findNames(slices.Compact(files))
	if err != nil {
		return err
	}
	for ino, list := range names {
		for _, name := range list {
			if isIn, err := to.has(p.ctx, name.Dir); err != nil {
				return err
			} else if !isIn {
				continue
			}
			s, err := p.spell(to, name, ino)
			if err != nil {
				return err
			}
			if p.toSend[s.path] == 0 {
				p.note(Changed, s.path, ino)
			}
		}
	}
	return nil
}

// noteChangedDir leaves a directory to matchNames if that has compared it with another, or noted it as added.
func (p *pathDiffer) noteChangedDir(path string, dir Ino) error {
	if p.withRenames || path == "" {
		p.note(Changed, cmp.Or(path, "./"), dir)
		return nil
	}
	before, err := p.spellDir(p.changes.from, dir)
	if err == nil && before.path == path {
		p.note(Changed, path, dir)
	}
	return err
}

// findNames returns at least the names that some files have in the second tree. It walks that
// only if a file counts more links than its hint and the changes account for.
func (p *pathDiffer) findNames(files []Ino) (map[Ino][]schema.NameIn, error) {
	to := p.changes.to
	names := map[Ino][]schema.NameIn{}
	var elusive []Ino
	for batch := range slices.Chunk(files, maxScansPerPage*inodesPerScan) {
		inodes, err := to.readInodes(p.ctx, batch)
		if err != nil {
			return nil, err
		}
		inodes = slices.DeleteFunc(inodes, func(n schema.Inode) bool {
			names[n.Ino] = p.gainedNames[n.Ino]
			return len(names[n.Ino]) >= int(n.Links)
		})
		hinted, err := to.followHints(p.ctx, inodes)
		if err != nil {
			return nil, err
		}
		for _, n := range inodes {
			if name, isFound := hinted[n.Ino]; isFound && !slices.Contains(names[n.Ino], name) {
				names[n.Ino] = append(names[n.Ino], name)
			}
			if len(names[n.Ino]) < int(n.Links) && !n.Is(schema.Unclaimed) {
				elusive = append(elusive, n.Ino)
			}
		}
	}
	found, err := to.searchFor(p.ctx, elusive)
	maps.Copy(names, found)
	return names, err
}
