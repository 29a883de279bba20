package stripe

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"shoal/internal/cluster"

	"github.com/cespare/xxhash/v2"
)

// reportLag is more than the sessions take to report what a new map says of their segments.
const reportLag = time.Minute

// DamageMark is 0 unless some data is known to be lost, or rot has been found that may have cost some.
// It changes when more is found. It reads nothing from the drives.
func (s *Store) DamageMark() uint64 {
	m := s.session.Map()
	var damaged Tally
	var mostDoubted int
	for _, p := range s.session.Peers() {
		heard, ok := decodeReport(m.Layout, p.SpaceNote)
		if !ok || !p.Active {
			continue
		}
		for _, share := range heard.shares {
			damaged.Segments += share.health.Damaged.Segments
			damaged.Bytes += share.health.Damaged.Bytes
			mostDoubted = max(mostDoubted, share.health.MostDoubted)
		}
	}
	var lastRotted uint64
	for _, d := range m.Drives {
		if d.Rotted > d.Blanked && (mostDoubted > parityStrips || s.session.Now().Sub(d.RottedAt) < reportLag) {
			lastRotted = max(lastRotted, d.Rotted)
		}
	}
	if damaged.Segments == 0 && lastRotted == 0 {
		return 0
	}
	return xxhash.Sum64String(fmt.Sprint(damaged, lastRotted)) | 1
}

// mayBeDamaged does not wait for the verification of a rotten drive to come to the segment, which can take hours.
func (seg *segment) mayBeDamaged(m *cluster.Map, now time.Time) bool {
	if seg.damaged || !seg.knownTo(m) {
		return seg.damaged
	}
	hasRotted := slices.ContainsFunc(seg.strips, func(st strip) bool { return m.Drives[st.drive].Rotted > st.verified })
	return hasRotted && len(seg.strips)-seg.diagnose(m, now).in[whole].count() > parityStrips
}

// A DamageProbe tells whether data is among what has been found to be lost. It is for one goroutine.
type DamageProbe struct {
	store     *Store
	isDamaged map[SegmentID]bool
	buffer    []byte
}

// NewDamageProbe returns a probe, which looks each segment up only once.
func (s *Store) NewDamageProbe() *DamageProbe {
	return &DamageProbe{store: s, isDamaged: map[SegmentID]bool{}}
}

// Check returns ErrDamaged if ref is in a segment that may be damaged, and cannot be read.
// A segment's record does not say which of its rows are lost.
func (p *DamageProbe) Check(ctx context.Context, ref Ref) error {
	const bufferSize = 4 << 20
	if _, isKnown := p.isDamaged[ref.Segment]; !isKnown {
		seg, err := p.store.fetch(ctx, ref.Segment)
		if err != nil {
			return unlessGone(err)
		}
		p.isDamaged[ref.Segment] = seg.mayBeDamaged(p.store.session.Map(), p.store.session.Now())
	}
	if !p.isDamaged[ref.Segment] {
		return nil
	}
	if p.buffer == nil {
		p.buffer = make([]byte, bufferSize)
	}
	for skip := uint32(0); skip < ref.Length; skip += bufferSize {
		length := min(ref.Length-skip, bufferSize)
		if err := p.store.Read(ctx, ref.Slice(skip, length), p.buffer[:length]); err != nil {
			return unlessGone(err)
		}
	}
	return nil
}

// unlessGone drops the error for data that has been moved, which it could not be without being read.
func unlessGone(err error) error {
	if errors.Is(err, ErrGone) {
		return nil
	}
	return err
}

type needsLostDrive struct{}

func (needsLostDrive) Error() string { return "data cannot be read unless a lost drive returns" }
func (needsLostDrive) Unwrap() error { return ErrDamaged }
