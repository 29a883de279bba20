package stripe

import (
	"context"
	"errors"
)

// ReportedDamage adds up the damaged segments that the sessions have reported. It reads nothing from the drives.
func (s *Store) ReportedDamage() (total Tally) {
	layout := s.session.Map().Layout
	for _, p := range s.session.Peers() {
		heard, ok := decodeReport(layout, p.SpaceNote)
		if !ok || !p.Active {
			continue
		}
		for _, share := range heard.shares {
			total.Segments += share.health.Damaged.Segments
			total.Bytes += share.health.Damaged.Bytes
		}
	}
	return total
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

// Check returns ErrDamaged if ref is in a damaged segment, and cannot be read.
// A segment's record does not say which of its rows are lost.
func (p *DamageProbe) Check(ctx context.Context, ref Ref) error {
	const bufferSize = 4 << 20
	if _, isKnown := p.isDamaged[ref.Segment]; !isKnown {
		seg, err := p.store.fetch(ctx, ref.Segment)
		if err != nil {
			return unlessGone(err)
		}
		p.isDamaged[ref.Segment] = seg.damaged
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
