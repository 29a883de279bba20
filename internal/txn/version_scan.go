package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cell"
	"shoal/internal/tree"
)

// This file is for those who look after versions: it finds, changes and drops them.

// A step says how a walk over records and versions goes on.
type step uint8

const (
	proceed step = iota
	stop
	// reread starts again at this record, with leaves that are read afterwards.
	reread
)

func proceedIf(more bool) step {
	if more {
		return proceed
	}
	return stop
}

// walkVersions visits what is stored for each key in [from, to), and then its versions. A change moves
// a value from the one to the other. So no version is taken from a leaf that was got before its
// record's, or the value could be missed in both. access may return old leaves, and read may not.
func (db *DB) walkVersions(ctx context.Context, from, to []byte, access, read tree.Access, visit func(Record) (step, error)) error {
	end := beyondVersions(to)
	var failure error
	for next, first := from, access; next != nil; first = read {
		start := next
		next = nil
		get := func(ctx context.Context, key []byte) (tree.Leaf, error) {
			if bytes.Equal(key, start) {
				return first(ctx, key)
			}
			return access(ctx, key)
		}
		visitInRange := func(r Record) bool {
			key := recordKeyOf(r)
			if bytes.Compare(key, to) > 0 {
				return false
			}
			if bytes.Compare(key, from) < 0 || bytes.Equal(key, to) {
				return true
			}
			var s step
			s, failure = visit(r)
			if s == reread {
				next = r.Key
			}
			return s == proceed && failure == nil
		}
		err := db.tree.Walk(ctx, start, end, get, func(leaf tree.Leaf, low, high []byte) bool {
			if !bytes.Equal(low, start) && !bytes.Equal(low, beyondVersions(low)) {
				next = low
				return false
			}
			return leaf.Each(low, high, visitInRange)
		})
		if err != nil || failure != nil {
			return cmp.Or(err, failure)
		}
	}
	return nil
}

// beyondVersions returns fence, unless that may lie between a record and one of its versions. It then
// ends in the start of a version's suffix, whose top bytes are all ones for any epoch below 2^40.
func beyondVersions(fence []byte) []byte {
	start := []byte{0, 0xff, 0xff, 0xff}
	for i := max(len(fence)-versionSuffix-1, 1); i < len(fence); i++ {
		if bytes.HasPrefix(fence[i:], start) || bytes.HasPrefix(start, fence[i:]) {
			return append(versionKey(fence[:i], 0), 0xff, 0xff)
		}
	}
	return fence
}

// ScanVersions is Scan, but each record is followed by its versions, the newest first. So are
// records that have gone. It ignores AsOf. visit may keep what it is shown.
func (db *DB) ScanVersions(ctx context.Context, from, to []byte, visit func(Version) bool) error {
	sc := &scan{db: db}
	return db.walkVersions(ctx, from, to, db.tree.Read, db.tree.Read, func(r Record) (step, error) {
		return db.visitAsVersion(ctx, r, sc.recordOf, visit)
	})
}

// SettleVersions is to ScanVersions what Settle is to Scan. It misses no value that was there
// throughout the call, even if that became a version meanwhile.
func (db *DB) SettleVersions(ctx context.Context, from, to []byte, visit func(Version) bool) error {
	return db.settleVersions(ctx, from, to, db.tree.Settle, visit)
}

// SettleVersionsOfEach is SettleVersions for many ranges. Neighbours in the list share the settling
// of their leaf, and up to limit leaves are worked on at once. visit is given the range's index.
func (db *DB) SettleVersionsOfEach(ctx context.Context, ranges []Range, limit int, visit func(int, Version)) error {
	starts := make([][]byte, len(ranges))
	for i, r := range ranges {
		starts[i] = r.From
	}
	var runs errgroup.Group
	runs.SetLimit(limit)
	for first, end := range db.tree.Runs(starts) {
		runs.Go(func() error {
			var last atomic.Pointer[tree.Leaf] // A walk gets several leaves at once.
			settleOnce := func(ctx context.Context, key []byte) (tree.Leaf, error) {
				if leaf := last.Load(); leaf != nil && leaf.Covers(key) {
					return *leaf, nil
				}
				leaf, err := db.tree.Settle(ctx, key)
				if err == nil {
					last.Store(&leaf)
				}
				return leaf, err
			}
			for i := first; i < end; i++ {
				err := db.settleVersions(ctx, ranges[i].From, ranges[i].To, settleOnce, func(v Version) bool {
					visit(i, v)
					return true
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return runs.Wait()
}

func (db *DB) settleVersions(ctx context.Context, from, to []byte, access tree.Access, visit func(Version) bool) error {
	return db.walkVersions(ctx, from, to, access, db.tree.Settle, func(r Record) (step, error) {
		// A malformed intent is reported below.
		if _, in, _ := parse(r.Key, r.Value); in != nil {
			return reread, db.clear(ctx, r.Key, in)
		}
		return db.visitAsVersion(ctx, r, db.settledRecordOf, visit)
	})
}

// SalvageVersions is to ScanVersions what Salvage is to Scan. It may miss a value that becomes a
// version meanwhile. Neither end of the range may lie among a record's versions.
func (db *DB) SalvageVersions(ctx context.Context, from, to []byte, visit func(Version) bool, lost func(from []byte, err error)) error {
	var failure error
	sc := &scan{db: db}
	err := db.tree.Salvage(ctx, from, to, func(leaf tree.Leaf, low, high []byte) bool {
		return leaf.Each(low, high, func(r Record) bool {
			s, err := db.visitAsVersion(ctx, r, sc.recordOf, visit)
			if isDamage(err) {
				lost(recordKeyOf(r), err)
				return true
			}
			failure = err
			return s == proceed && err == nil
		})
	}, lost)
	return cmp.Or(err, failure)
}

func (db *DB) visitAsVersion(ctx context.Context, r Record, interpret interpreter, visit func(Version) bool) (step, error) {
	if isVersion(r.Value) {
		v, err := db.parseVersion(r)
		return proceedIf(err == nil && visit(v)), err
	}
	rec, err := interpret(ctx, r.Key, r.Value)
	if err != nil || rec.value == nil {
		return proceed, err
	}
	return proceedIf(visit(Version{Key: r.Key, Value: rec.value, Born: rec.born})), nil
}

// VersionsIn returns the versions in a page that Tidy is given. Malformed ones are left out.
func (db *DB) VersionsIn(page *cell.Page) (versions []Version) {
	for _, r := range tree.LeafRecords(page.Body()) {
		if !isVersion(r.Value) {
			continue
		}
		if v, err := db.parseVersion(r); err == nil {
			versions = append(versions, v)
		}
	}
	return versions
}

// EditVersions gives some versions new values, with one CAS for each leaf. Only their Key and Died
// count, and those that have gone are passed over. edit is called as an Edit is, and returns nil to drop
// a version, which needs no room. The result has those that were changed, as they were, even after an error.
func (db *DB) EditVersions(ctx context.Context, versions []Version, edit func(Version) ([]byte, error)) (were []Version, _ error) {
	keys := make([][]byte, len(versions))
	for i, v := range versions {
		keys[i] = versionKey(v.Key, v.Died)
	}
	slices.SortFunc(keys, bytes.Compare)
	for keys = slices.CompactFunc(keys, bytes.Equal); len(keys) > 0; {
		var inLeaf int
		var changed []Version
		err := db.tree.Apply(ctx, keys[0], keys[0], func(leaf tree.Leaf) (writes []Record, err error) {
			inLeaf = len(keys)
			if i := slices.IndexFunc(keys, func(key []byte) bool { return !leaf.Covers(key) }); i >= 0 {
				inLeaf = i
			}
			writes, changed, err = db.editVersionsIn(leaf, keys[:inLeaf], edit)
			return writes, err
		})
		if err != nil {
			return were, err
		}
		were = append(were, changed...)
		keys = keys[inLeaf:]
	}
	return were, nil
}

func (db *DB) editVersionsIn(leaf tree.Leaf, keys [][]byte, edit func(Version) ([]byte, error)) (writes []Record, were []Version, _ error) {
	for _, key := range keys {
		s := leaf.Get(key)
		if !isVersion(s) {
			continue
		}
		// The leaf is about to be changed.
		old, err := db.parseVersion(Record{Key: key, Value: bytes.Clone(s)})
		if err != nil {
			return nil, nil, err
		}
		next := old
		next.Value, err = edit(old)
		switch {
		case err != nil:
			return nil, nil, err
		case bytes.Equal(next.Value, old.Value):
			continue
		case next.Value == nil:
			writes = append(writes, Record{Key: key})
		default:
			writes = append(writes, next.store())
		}
		were = append(were, old)
	}
	return writes, were, nil
}
