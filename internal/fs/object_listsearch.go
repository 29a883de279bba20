package fs

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A common prefix stands for keys, so a directory is listed only if a key lies somewhere below it.
// S3's tools delete the keys that they are shown, and would never get rid of any other prefix.
//
// One search cannot tell that there is no key. The next one may be put where the search has been, and
// the last be deleted where it has yet to come. So the search is repeated until one of these holds:
//
//   - It finds a key, or the tombstone of one that has gone since the search before. The prefix is listed.
//   - It reads the same records as the search before. They all held between the two, so the prefix is left out.
//   - It has been made maxSearches times. The listing fails, and its client tries again.

const (
	maxSearches = 8
	// maxDirsAhead bounds the subdirectories whose inodes a search reads at once.
	maxDirsAhead = 256
)

var errPrefixKeepsChanging = fmt.Errorf("%w: directories under a prefix that seems to hold no key", ErrChanged)

// A prefixSearch finds out whether a common prefix has a key.
type prefixSearch struct {
	l *lister
	// oldest is the date before which tombstones are passed over, since the sweep may drop those at any time.
	oldest Time
	passes int
	searchPass
	previous searchPass
}

// A searchPass is what one search of a prefix has found.
type searchPass struct {
	view   *txn.View
	hasKey bool
	// digest sums up the records that it has read.
	digest uint64
	// lastKeyLost has the date of the latest tombstone of a key in each directory that has any.
	lastKeyLost map[route]Time
	// followed has the directories that links have led to. Links can form cycles.
	followed map[Ino]bool
}

// A route is a digest of the entries that lead to a directory. It changes if any of them does.
type route uint64

func (r route) through(key, value []byte) route {
	return route(xxhash.Sum64(binary.BigEndian.AppendUint64(slices.Concat(key, value), uint64(r))))
}

func (l *lister) newPrefixSearch() *prefixSearch {
	return &prefixSearch{l: l, oldest: l.f.now() - surelyKept}
}

// beginPass takes a view that holds nothing from before the end of the previous pass.
func (s *prefixSearch) beginPass(view *txn.View) {
	s.passes++
	s.previous = s.searchPass
	s.searchPass = searchPass{view: view, lastKeyLost: map[route]Time{}, followed: map[Ino]bool{}}
}

func (s *prefixSearch) isSettled() bool {
	return s.hasKey || (s.passes > 1 && s.digest == s.previous.digest)
}

func (s *prefixSearch) note(key, value []byte) { s.digest += xxhash.Sum64(slices.Concat(key, value)) }

// isOccupied reports whether a key lies in a directory, which a link may have led to. Its path ends in no slash.
// The view must have been begun after the directory's name was read.
func (l *lister) isOccupied(view *txn.View, dir Ino, path string, isLink bool) (_ bool, err error) {
	s := l.newPrefixSearch()
	for ; s.passes < maxSearches; view = l.f.db.View(l.ctx) {
		s.beginPass(view)
		if isLink { // It may have been turned since it was followed.
			s.hasKey, err = s.throughLink(path, 0)
		} else {
			s.hasKey, err = s.inDirectory(dir, path+"/", 0)
		}
		if err != nil || s.isSettled() {
			return s.hasKey, err
		}
	}
	return false, errPrefixKeepsChanging
}

// atEntry reports whether an entry is a key, has lately been one, or leads to one.
func (s *prefixSearch) atEntry(path string, way route, r schema.Record) (hasKey bool, err error) {
	e := schema.DecodeEntry(r.Value)
	if len(path) > s.l.maxKey || (e.Ino == 0 && e.Written < s.oldest) {
		return false, nil
	}
	s.note(r.Key, r.Value)
	switch {
	case e.Kind == Regular && way == 0:
		return true, nil
	case e.Kind == Regular:
		hasKey = true
	case e.WasFile:
		s.lastKeyLost[way] = max(s.lastKeyLost[way], e.Written)
		before, wasSearched := s.previous.lastKeyLost[way]
		return wasSearched && e.Written > before, nil
	case e.Kind == Directory:
		hasKey, err = s.inDirectory(e.Ino, path+"/", way.through(r.Key, r.Value))
	case e.Kind == Symlink && !s.l.SkipLinks:
		hasKey, err = s.throughLink(path, way)
	}
	if !hasKey || err != nil {
		return false, err
	}
	// A subdirectory may have had the key only while it was elsewhere.
	current, err := s.l.f.db.Get(s.l.ctx, r.Key)
	return bytes.Equal(current, r.Value), err
}

func (s *prefixSearch) inDirectory(ino Ino, base string, way route) (bool, error) {
	if len(base) > s.l.maxKey {
		return false, nil
	}
	value, err := s.view.Get(ino.Key())
	s.note(ino.Key(), value)
	switch dir := schema.DecodeInode(ino, value); {
	case err != nil || !dir.Exists():
		return false, err
	case s.l.countsByItself(&dir):
		return true, nil
	default:
		return s.amongEntries(&dir, base, way)
	}
}

// countsByItself reports whether a directory stands for a key, whatever it holds. One that the caller
// may not list does, unless it exists only for its keys. The caller must not learn whether it is empty.
func (l *lister) countsByItself(dir *schema.Inode) bool {
	return dir.Is(schema.Marked) || (!dir.Is(schema.Implied) && !l.c.May(dir.Attr, MayRead|MayExecute))
}

// amongEntries takes the subdirectories in growing batches. Mostly the first has a key, but
// a checkpoint whose keys have been deleted leaves thousands that have none.
func (s *prefixSearch) amongEntries(dir *schema.Inode, base string, way route) (hasKey bool, _ error) {
	var subdirs []schema.Record
	var failure error
	batchSize := 1
	err := scanEntries(s.view, dir, 0, func(key, value []byte) bool {
		if _, kind := schema.DecodeTarget(value); kind == Directory {
			subdirs = append(subdirs, schema.Record{Key: key, Value: value})
		} else {
			hasKey, failure = s.atEntry(base+schema.KeyName(key), way, schema.Record{Key: key, Value: value})
		}
		if len(subdirs) == batchSize {
			hasKey, failure = s.amongSubdirs(subdirs, base, way)
			subdirs = nil
			batchSize = min(4*batchSize, maxDirsAhead)
		}
		return !hasKey && failure == nil
	})
	if err = cmp.Or(err, failure); err != nil || hasKey {
		return hasKey, err
	}
	return s.amongSubdirs(subdirs, base, way)
}

func (s *prefixSearch) amongSubdirs(entries []schema.Record, base string, way route) (bool, error) {
	inodeKeys := make([][]byte, len(entries))
	for i, r := range entries {
		ino, _ := schema.DecodeTarget(r.Value)
		inodeKeys[i] = ino.Key()
	}
	if err := s.view.Prefetch(inodeKeys); err != nil {
		return false, err
	}
	for _, r := range entries {
		if hasKey, err := s.atEntry(base+schema.KeyName(r.Key), way, r); hasKey || err != nil {
			return hasKey, err
		}
	}
	return false, nil
}

// throughLink adds the names on a link's way to the digest. Otherwise two passes would
// agree although each had missed a target that came and went.
func (s *prefixSearch) throughLink(path string, way route) (bool, error) {
	to, linkWay, err := s.followLink(path, way)
	s.digest += uint64(linkWay)
	if link, ok := errors.AsType[*linkIntoSnapshots](err); ok {
		return s.inSnapshot(link)
	}
	if to.Kind != Directory || s.followed[to.Ino] {
		return to.Kind == Regular, err
	}
	s.followed[to.Ino] = true
	if hasKey, err := s.inDirectory(to.Ino, path+"/", linkWay); !hasKey {
		return false, err
	}
	// The link may have been turned, and its old target have got the key only then.
	_, currentWay, err := s.followLink(path, way)
	return currentWay == linkWay, ignoring(err, ErrNotFound)
}

// inSnapshot reports whether a link leads to an object in a snapshot, or to a directory there that has any.
func (s *prefixSearch) inSnapshot(link *linkIntoSnapshots) (bool, error) {
	_, hasKey, err := s.l.findInSnapshot(link)
	if hasKey || err != nil {
		return hasKey, err
	}
	_, hasKey, err = s.l.findInSnapshot(&linkIntoSnapshots{key: link.key + "/"})
	return hasKey, err
}

// followLink returns nothing for a link that leads astray, which anybody can make. It passes on a linkIntoSnapshots.
func (s *prefixSearch) followLink(path string, from route) (to destination, way route, err error) {
	err = s.l.f.run(s.l.ctx, func(tx *txn.Tx) (err error) {
		way = from
		to, err = s.l.f.followLinksNoting(tx, s.l.c, s.l.trail, path, func(key, value []byte) { way = way.through(key, value) })
		return err
	})
	if _, isInSnapshot := errors.AsType[*linkIntoSnapshots](err); isInSnapshot {
		return destination{}, way, err
	}
	if err != nil {
		return destination{}, way, ignoring(err, ErrNotFound, ErrAccess, ErrStale)
	}
	return to, way, nil
}
