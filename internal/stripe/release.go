package stripe

import (
	"maps"
	"slices"
	"sync"
	"time"

	"shoal/internal/pace"
	"shoal/internal/parallel"
)

const (
	// releaseDelay is how long notes gather before they go to the tree.
	releaseDelay = 100 * time.Millisecond
	// maxReleaseNotes bounds the segments that have notes waiting. The scrub
	// makes up for those that are dropped.
	maxReleaseNotes = 1 << 18
)

// releases are dead bytes that have not yet been added to their segments' records.
type releases struct {
	mu      sync.Mutex
	bytes   map[SegmentID]int64
	posting bool
}

// Release notes, without waiting, that nothing points at ref any more. It only
// guides cleaning: a note may be lost or repeated.
func (s *Store) Release(ref Ref) {
	if ref.Length > 0 && ref.Segment.tier() == bulk {
		s.alarms.progress()
	}
	s.release(ref)
}

// release is Release for bytes that were never used, which is no sign of space
// coming back.
func (s *Store) release(ref Ref) {
	if ref.Length == 0 || ref.Segment.tier() == buffer {
		return // those are all flushed soon, dead or alive
	}
	r := &s.releases
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.bytes == nil {
		r.bytes = make(map[SegmentID]int64)
	}
	if len(r.bytes) < maxReleaseNotes {
		r.bytes[ref.Segment] += int64(ref.Length)
	}
	if !r.posting {
		r.posting = true
		go s.postReleases()
	}
}

func (s *Store) postReleases() {
	ctx, r := s.session.Context(), &s.releases
	for pace.Sleep(ctx, releaseDelay) == nil {
		r.mu.Lock()
		notes := r.bytes
		r.bytes, r.posting = nil, len(notes) > 0
		r.mu.Unlock()
		if len(notes) == 0 {
			return
		}
		now := s.session.Now()
		err := parallel.Each(slices.Sorted(maps.Keys(notes)), maxRecordsInFlight, func(id SegmentID) error {
			return s.amend(ctx, id, func(seg *segment) {
				if seg.state != empty {
					seg.released, seg.changed = seg.released+notes[id], now
				}
			})
		})
		if err != nil && ctx.Err() == nil {
			s.session.Logger().Warn("dropped notes of deleted data; the scrub will find it", "err", err)
		}
	}
}
