package cluster

import "errors"

// ErrStarved is why a front-end that hardly runs does not serve. It answers too often for its
// clients to time out, and would set the pace of every job that has one of them.
var ErrStarved = errors.New("this front-end hardly gets to run: check its machine's load, memory and limits")

// At most one front-end in starvedShare may be starved or strained, or else one, if any is to give up its clients.
const starvedShare = 4

// SetStarved says whether the process hardly gets to run. The session then stops serving, if enough others are well.
func (s *Session) SetStarved(isStarved bool) {
	starvedGauge.Set(float64(bit(isStarved)))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.heart.isStarved != isStarved {
		s.heart.isStarved = isStarved
		s.takeStock()
		s.beatStale.raise()
	}
}

// SetStrained says whether the process has lately been held up at all. It is then no refuge for another's clients.
func (s *Session) SetStrained(isStrained bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heart.isStrained = isStrained
}

// canRelieve reports whether the other front-ends would serve the clients of a starved one any better.
func (r roster) canRelieve(self SessionID) bool {
	starved, well := 1, 0
	for _, e := range r {
		switch {
		case e.ID == self || e.Tool:
		case e.last.isStarved || e.last.isStrained:
			starved++
		case e.serving():
			well++
		}
	}
	return well > 0 && starved <= max(1, (starved+well)/starvedShare)
}
