package stripe

import (
	"slices"
	"sync"

	"shoal/internal/delay"
)

// A Prefetch is a read that was sent on a guess, while its Ref was still being
// checked. That is safe because a block that passes its checksum is right,
// whenever it was read. It does only what needs no waiting and no decoding, and
// may be dropped at any time. A nil Prefetch has nothing.
type Prefetch struct {
	store *Store
	ref   Ref
	direct
	done sync.WaitGroup
}

// Prefetch starts to read ref, unless that is not straightforward.
func (s *Store) Prefetch(ref Ref) *Prefetch {
	m := s.session.Map()
	seg, hinted := s.hints.GetIfPresent(ref.Segment)
	if !hinted || !seg.holds(ref) || !seg.knownTo(m) {
		return nil
	}
	spans, slow := slices.Collect(seg.spans(ref)), s.lag.slowDrives().in(seg)
	if slices.ContainsFunc(spans, func(sp span) bool { return slow.has(sp.strip) || !up(m, seg.strips[sp.strip].drive) }) {
		return nil
	}
	c, isSample := seg.columnsOf(ref), ref.Length < maxSample
	if _, ok := s.reads.chooseDetour(m, c, spans, 0, int(ref.Length)); ok {
		return nil
	}
	p := &Prefetch{store: s, ref: ref, direct: newDirect(m, c, spans)}
	for i := range p.ops {
		p.ops[i].IsSample = isSample
	}
	if seg.tier() != bulk {
		s.session.Start(m, p.ops, &p.done)
		return p
	}
	bs := s.reads.backlogsFor(isSample)
	flight := bs.beginReads(m, p.ops)
	s.session.Start(m, p.ops, &p.done)
	go func() {
		p.done.Wait()
		bs.finish(flight)
	}()
	return p
}

// Has reports whether p is for ref, and has not been used.
func (p *Prefetch) Has(ref Ref) bool { return p != nil && p.ref == ref && p.memory != nil }

// Deliver uses p up, and reports whether it has filled into with the bytes of
// ref. If not, the caller must Read them.
func (p *Prefetch) Deliver(ref Ref, into []byte) bool {
	if !p.Has(ref) {
		return false
	}
	p.store.beginTransfer()
	defer p.store.endTransfer()
	defer delay.Fetching.Begin(1).End()
	defer p.free()
	p.done.Wait()
	if len(p.deliver(into, nil)) > 0 {
		return false
	}
	p.store.noteServed(len(into))
	return true
}
