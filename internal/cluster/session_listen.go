package cluster

import (
	"context"
	"slices"
)

// If every session read every beat in every round, the witnesses' load would grow
// with the square of the sessions. But only two things are urgent: that a session
// is alive, and that it has news. Its tick says both in eight bytes. So a round reads
//
//   - all the ticks, which are at most 8 KiB,
//   - the beats of the sessions whose ticks announce news, and
//   - one window of the other beats, which brings their notes up to date in turn.
const (
	// windowSlots bounds a window. With more sessions than this, notes are heard
	// less often than they are written.
	windowSlots = 80
	// maxSlotGap is how many unwanted beats are read to save an Op.
	maxSlotGap = 8
)

// A slotRange is some consecutive heartbeat slots.
type slotRange struct{ first, end int }

func (r slotRange) contains(slot uint16) bool { return r.first <= int(slot) && int(slot) < r.end }

// slotsInUse returns the shortest range that starts at 0 and has all of m's sessions.
func (m *Map) slotsInUse() (r slotRange) {
	for _, s := range m.Sessions {
		r.end = max(r.end, int(s.Slot)+1)
	}
	return r
}

// window returns the n'th of the equal windows into which r is divided, counting
// round and round.
func (r slotRange) window(n int) slotRange {
	slots := r.end - r.first
	windows := max((slots+windowSlots-1)/windowSlots, 1)
	n %= windows
	return slotRange{r.first + n*slots/windows, r.first + (n+1)*slots/windows}
}

// rangesOver returns a few ranges that cover the given slots.
func rangesOver(slots []int) (ranges []slotRange) {
	for _, slot := range slices.Sorted(slices.Values(slots)) {
		last := len(ranges) - 1
		if last >= 0 && slot-ranges[last].end <= maxSlotGap {
			ranges[last].end = slot + 1
		} else {
			ranges = append(ranges, slotRange{slot, slot + 1})
		}
	}
	return ranges
}

// listen reads one witness's ticks, its header for news of the map, and the beats
// that are in the window or have news.
func (s *Session) listen(ctx context.Context, m *Map, p port, window slotRange) error {
	windowHeard := make(chan error, 1)
	go func() { windowHeard <- s.hearBeats(m, p, window) }()
	h, ticks, err := p.readTicks(m)
	if h.epoch > s.Map().Epoch {
		s.mapStale.raise()
	}
	if err != nil {
		return err
	}
	if err := <-windowHeard; err != nil {
		return err
	}

	var withNews []int
	s.mu.Lock()
	s.heart.epochHeard = max(s.heart.epochHeard, h.epoch)
	for _, t := range ticks {
		if slot, hasNews := s.roster.hearTick(t); hasNews {
			withNews = append(withNews, int(slot))
		}
	}
	s.mu.Unlock()
	_, err = gather(ctx, rangesOver(withNews), func(r slotRange) (any, error) { return nil, s.hearBeats(m, p, r) }, nil)
	return err
}

func (s *Session) hearBeats(m *Map, p port, r slotRange) error {
	beats, err := p.readBeats(m, r)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range beats {
		s.hear(b)
	}
	return err
}

// readTicks returns a witness's header, and the ticks of m's sessions.
func (p port) readTicks(m *Map) (header, []tick, error) {
	start := headerOffset - int64(m.slotsInUse().end)*tickSize
	data, err := p.read(start, int(bodyOffset-start))
	if err != nil {
		return header{}, nil, err
	}
	ticks := make([]tick, 0, len(m.Sessions))
	for _, s := range m.Sessions {
		if t, ok := decodeTick(data[tickOffset(s.Slot)-start:], s.ID); ok {
			ticks = append(ticks, t)
		}
	}
	return p.decodeHeader(data[headerOffset-start:]), ticks, nil
}

// readBeats returns the beats of those of m's sessions whose slots are in a range.
func (p port) readBeats(m *Map, r slotRange) (beats []beat, _ error) {
	if r.first == r.end {
		return nil, nil
	}
	start := beatOffset(uint16(r.end - 1))
	data, err := p.read(start, (r.end-r.first)*beatSize)
	if err != nil {
		return nil, err
	}
	for _, s := range m.Sessions {
		if !r.contains(s.Slot) {
			continue
		}
		if b, ok := decodeBeat(data[beatOffset(s.Slot)-start:]); ok && b.session == s.ID {
			beats = append(beats, b)
		}
	}
	return beats, nil
}
