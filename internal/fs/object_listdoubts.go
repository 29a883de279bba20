package fs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// With another delimiter than "/", a common prefix can end inside a name. It then stands for many
// entries of one directory, which a listing reads at different moments. It can read the place of "p-2"
// before that is put, and that of "p-1" after it is deleted, and so find no key under "p-".
//
// But the key that was there when the listing began has left a record: a tombstone, or an entry that
// no longer leads to a key. A prefix that has such a record is in doubt. Unless one of its keys turns up,
// it is searched as a directory is: see object_listsearch.go.
//
// A search of a large directory reads every lane, so a directory's doubts are settled together.

// maxDoubts bounds the prefixes that a listing has in doubt, and the entries of a batch that are no keys.
const maxDoubts = 1024

// surelyKept is an age at which no tombstone has been swept, even if the clocks differ.
const surelyKept = Time(schema.TombstoneTTL / 2)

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
		at.view = l.newView()
		dirs, err := readInodes(at.view, []Ino{at.dir})
		if err != nil {
			return err
		}
		at.renewed = now
		at.layout = dirs[0].Layout
		at.children, at.batch = nil, nil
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
	searches := map[string]*prefixSearch{}
	for _, common := range doubts {
		searches[common] = l.newPrefixSearch()
	}
	for passes := 0; len(searches) > 0; passes++ {
		if passes == maxSearches {
			return errPrefixKeepsChanging
		}
		if err := l.searchPrefixes(at, searches); err != nil {
			return err
		}
		for _, common := range slices.Sorted(maps.Keys(searches)) {
			if searches[common].hasKey {
				l.insertPrefix(common)
			}
			if searches[common].isSettled() {
				delete(searches, common)
			}
		}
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

// searchPrefixes makes one more pass of each search. They are given by their prefixes, which are a level's.
func (l *lister) searchPrefixes(at *level, searches map[string]*prefixSearch) error {
	view := l.f.db.View(l.ctx)
	dirs, err := readInodes(view, []Ino{at.dir})
	if err != nil {
		return err
	}
	layout := dirs[0].Layout
	for _, search := range searches {
		search.beginPass(view)
		search.digest = uint64(layout)
	}
	var failure error
	prefixes := slices.Sorted(maps.Keys(searches))
	first, last := prefixes[0][len(at.base):], prefixes[len(prefixes)-1][len(at.base):]
	err = scanNames(view, at.dir, layout, first, last, func(key, value []byte) bool {
		path := at.base + schema.KeyName(key)
		if !strings.HasPrefix(path, l.Prefix) {
			return true
		}
		if search := searches[l.commonPrefix(path)]; search != nil && !search.hasKey {
			search.hasKey, failure = search.atEntry(path, 0, schema.Record{Key: key, Value: value})
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// scanNames visits a directory's entries and tombstones, from the name first to
// the last that starts with last. It keeps no order, and may visit others too.
func scanNames(view *txn.View, dir Ino, layout schema.Layout, first, last string, visit txn.Visitor) error {
	more := true
	visitWhileWanted := func(key, value []byte) bool {
		more = visit(key, value)
		return more
	}
	scanLanes := func(keyOf func(lane uint16, name string) []byte) error {
		inLane := func(lane int) txn.Range {
			return txn.Range{From: keyOf(uint16(lane), first), To: keyspace.End(keyOf(uint16(lane), last))}
		}
		return view.ScanEach(txn.Ranges{Count: lanes, At: inLane}, lanes, visitWhileWanted)
	}
	from, to := dir.Span(schema.EntryRecord)
	smallHome, err := view.Together(from, to)
	switch {
	case err != nil:
	case smallHome:
		err = view.Scan(from, to, visitWhileWanted)
	default:
		err = scanLanes(dir.HomeKey)
	}
	if err == nil && more && layout == schema.Wide {
		err = scanLanes(dir.LaneKey)
	}
	return err
}
