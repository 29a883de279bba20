// Package popular lets the many readers of one file share their reads of the drives.
//
// Files tells which files have many readers, and a Cache holds bytes of those. The bytes of
// any other file go straight into their reader's memory. See journal/design/popular-files.md.
package popular

import (
	"sync"
	"time"
)

const (
	// lifetime is how long a read is remembered, a file stays popular, and its bytes are kept.
	lifetime = 5 * time.Second
	// A file is popular once one place in it has had so many reads. Two are common: a program reads a header, and then the whole.
	popularReads = 3

	// A read is counted at each multiple of placeGap that it covers, so reads need not be alike to meet.
	placeGap = 256 << 10
	// maxPlaces bounds the places at which one read is counted.
	maxPlaces = 4

	// These are the sizes of tables in which each entry replaces another. A place in a short file is soon forgotten.
	// So a small corpus does not pass for popular, but a file that is a fair share of all the reads does.
	longFilePlaces  = 1024
	shortFilePlaces = 64
	popularFiles    = 1024
	// minLongFile is well above a sample.
	minLongFile = 1 << 20
)

// Files counts reads in fixed memory. Only speed depends on its answers. The zero value is ready.
type Files struct {
	mu      sync.Mutex
	long    [longFilePlaces]tally
	short   [shortFilePlaces]tally
	popular [popularFiles]tally
}

// A tally counts the events of one key, as long as each follows the last within a lifetime.
type tally struct {
	key   uint64
	count int
	last  time.Time
}

func (t *tally) isOf(key uint64, now time.Time) bool {
	return t.key == key && now.Sub(t.last) < lifetime
}

func (t *tally) add(key uint64, now time.Time) (count int) {
	if !t.isOf(key, now) {
		t.key, t.count = key, 0
	}
	t.count++
	t.last = now
	return t.count
}

func slotOf(table []tally, key uint64) *tally { return &table[mix(key)%uint64(len(table))] }

func mix(x uint64) uint64 {
	x *= 0x9e3779b97f4a7c15
	return x ^ x>>32
}

// Note counts a read of [from, to) in a file of the given size, and reports whether that file is popular.
func (f *Files) Note(file uint64, size, from, to int64) (isPopular bool) {
	places := f.long[:]
	if size < minLongFile {
		places = f.short[:]
	}
	first := (from + placeGap - 1) / placeGap * placeGap
	if first >= to {
		first = from
	}
	now, verdict := time.Now(), slotOf(f.popular[:], file)
	f.mu.Lock()
	defer f.mu.Unlock()
	for at := first; at < min(to, first+maxPlaces*placeGap); at += placeGap {
		place := mix(mix(file) + uint64(at))
		if slotOf(places, place).add(place, now) >= popularReads {
			verdict.add(file, now)
		}
	}
	return verdict.isOf(file, now)
}
