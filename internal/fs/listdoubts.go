package fs

import (
	"cmp"
	"slices"
	"strings"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// With another delimiter than "/", a common prefix can end inside a name. It then stands for many
// entries of one directory, which a listing reads at different moments. It can read the place of "p-2"
// before that is put, and that of "p-1" after it is deleted, and so find no key under "p-".
//
// But the key that was there when the listing began has left a record: a tombstone, or an entry that
// no longer leads to a key. A prefix that has such a record is in doubt. Unless one of its keys turns up,
// it is searched until two searches in a row read the same records, as in isOccupied.
//
// A search of a large directory reads every lane, so a directory's doubts are settled together.

// maxDoubts bounds the prefixes that a listing has in doubt, and the entries of a batch that are no keys.
const maxDoubts = 1024

// surelyKept is an age at which no tombstone has been swept, even if the clocks differ.
const surelyKept = Time(memory / 2)

// endsInName reports whether a name's common prefix is one that other names of its directory can have too.
func (l *lister) endsInName(base, name string) bool {
	return l.hasOtherDelimiter() && l.commonPrefix(base+name) != ""
}

func (l *lister) hasOtherDelimiter() bool { return l.Delimiter != "" && l.Delimiter != "/" }

// takeFreshBatch is takeBatch, but begins a level again from its last child if its reads span so long
// that a key may have been deleted, and its tombstone swept, between two of them. Nothing would raise the doubt.
func (l *lister) takeFreshBatch(at *level) error {
	for range maxSearches {
		if err := l.takeBatch(at); err != nil || !l.hasOtherDelimiter() {
			return err
		}
		now := l.f.now()
		if now-max(l.began, at.renewed) < surelyKept {
			return nil
		}
		l.view.Forget()
		dirs, err := readInodes(l.view, []Ino{at.dir})
		if err != nil {
			return err
		}
		at.renewed = now
		at.layout = dirs[0].layout
		at.children = nil
	}
	return ErrChanged
}

// doubt notes the prefix of a child that may turn out to be no key.
func (l *lister) doubt(at *level, c child) {
	if !l.endsInName(at.base, c.name()) {
		return
	}
	common := l.commonPrefix(at.base + c.name())
	if common <= l.After || (len(at.doubts) > 0 && at.doubts[len(at.doubts)-1] == common) {
		return
	}
	at.doubts = append(at.doubts, common)
	l.doubtCount++
}

func (l *lister) settleAll() error {
	for _, at := range l.levels {
		if err := l.settle(at); err != nil {
			return err
		}
	}
	return nil
}

// settle puts in the page each of a level's doubted prefixes, unless it held no key at some moment.
func (l *lister) settle(at *level) error {
	if len(at.doubts) == 0 {
		return nil
	}
	doubts := slices.DeleteFunc(at.doubts, func(common string) bool {
		_, isListed := l.placeInPage(common)
		return isListed
	})
	l.doubtCount -= len(at.doubts)
	at.doubts = nil
	// The sweep drops old tombstones, which must not pass for keys that come and go.
	oldest := l.f.now() - surelyKept
	var last map[string]*prefixSearch
	for i := 0; i < maxSearches && len(doubts) > 0; i++ {
		searches, err := l.searchPrefixes(at, doubts, oldest)
		if err != nil {
			return err
		}
		doubts = slices.DeleteFunc(doubts, func(common string) bool {
			if searches[common].isOccupied {
				l.insertPrefix(common)
				return true
			}
			return i > 0 && searches[common].digest == last[common].digest
		})
		last = searches
	}
	for _, common := range doubts {
		l.insertPrefix(common)
	}
	return nil
}

func (l *lister) placeInPage(key string) (int, bool) {
	return slices.BinarySearchFunc(l.page, key, func(item Listed, key string) int { return cmp.Compare(item.Key, key) })
}

// insertPrefix is emit, for a prefix that the listing may have gone past.
func (l *lister) insertPrefix(common string) {
	i, _ := l.placeInPage(common)
	l.page = slices.Insert(l.page, i, Listed{Key: common, Common: true})
	l.After = max(l.After, common)
	l.relyOnLevels()
}

// A prefixSearch is what one search has found under one prefix.
type prefixSearch struct {
	keySearch
	isOccupied bool
}

// searchPrefixes looks afresh for a key under each of a level's prefixes, which are
// in order. It passes over the tombstones that were written before oldest.
func (l *lister) searchPrefixes(at *level, prefixes []string, oldest Time) (map[string]*prefixSearch, error) {
	view := l.f.db.View(l.ctx)
	dirs, err := readInodes(view, []Ino{at.dir})
	if err != nil {
		return nil, err
	}
	layout := dirs[0].layout
	searches := map[string]*prefixSearch{}
	for _, common := range prefixes {
		search := keySearch{f: l.f, ctx: l.ctx, view: view, negligible: (*inode).prunable, digest: uint64(layout)}
		searches[common] = &prefixSearch{keySearch: search}
	}
	var failure error
	first, last := prefixes[0][len(at.base):], prefixes[len(prefixes)-1][len(at.base):]
	err = scanNames(view, at.dir, layout, first, last, func(key, value []byte) bool {
		c := childOf(keyName(key), value)
		if !strings.HasPrefix(at.base+c.key, l.Prefix) || (c.ino == 0 && c.written < oldest) {
			return true
		}
		if search := searches[l.commonPrefix(at.base+c.key)]; search != nil && !search.isOccupied {
			search.note(key, value)
			search.isOccupied, failure = l.leadsToKey(&search.keySearch, at.base+c.key, c.link)
		}
		return failure == nil
	})
	return searches, cmp.Or(err, failure)
}

// leadsToKey reports whether an entry is enough for its common prefix to be listed.
func (l *lister) leadsToKey(search *keySearch, path string, to link) (bool, error) {
	switch {
	case to.kind == Regular:
		return len(path) <= MaxKey, nil
	case to.kind == Directory && len(path+"/") <= MaxKey:
		return search.inDirectory(to.ino, maxKeyDepth)
	case to.kind == Symlink && !l.SkipLinks:
		return l.linkLeadsToKey(search, path)
	}
	return false, nil
}

// linkLeadsToKey adds the names on a link's way to the search. Otherwise two searches would
// agree although each had missed a target that came and went.
func (l *lister) linkLeadsToKey(search *keySearch, path string) (bool, error) {
	if len(path) > MaxKey {
		return false, nil
	}
	var way keySearch
	var to destination
	err := l.f.run(l.ctx, func(tx *txn.Tx) (err error) {
		way = keySearch{}
		to, err = l.f.followLinksNoting(tx, l.c, l.trail, path, way.note)
		return err
	})
	search.digest += way.digest
	if err != nil {
		return false, ignoring(err, ErrNotFound, ErrAccess, ErrStale)
	}
	return to.kind == Regular || len(path+"/") <= MaxKey, nil
}

// scanNames visits a directory's entries and tombstones, from the name first to
// the last that starts with last. It keeps no order, and may visit others too.
func scanNames(view *txn.View, dir Ino, layout layout, first, last string, visit txn.Visitor) error {
	more := true
	visitWhileWanted := func(key, value []byte) bool {
		more = visit(key, value)
		return more
	}
	scanLanes := func(keyOf func(lane uint16, name string) []byte) error {
		starts := make([][]byte, lanes)
		for lane := range starts {
			starts[lane] = keyOf(uint16(lane), first)
		}
		err := view.Prefetch(starts)
		for lane := 0; lane < lanes && more && err == nil; lane++ {
			err = view.Scan(starts[lane], keyspace.End(keyOf(uint16(lane), last)), visitWhileWanted)
		}
		return err
	}
	from, to := dir.span(entryRecord)
	smallHome, err := view.Together(from, to)
	switch {
	case err != nil:
	case smallHome:
		err = view.Scan(from, to, visitWhileWanted)
	default:
		err = scanLanes(dir.homeKey)
	}
	if err == nil && more && layout == wide {
		err = scanLanes(dir.laneKey)
	}
	return err
}
