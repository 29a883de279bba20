package cluster

import "errors"

// ErrStarved is why a front-end that hardly runs does not serve. It answers too often for its
// clients to time out, and would set the pace of every job that has one of them.
var ErrStarved = errors.New("this front-end hardly gets to run: check its machine's load, memory and limits")

// At most one front-end in starvedShare gives up its clients for that, and always one.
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

// canRelieve reports whether the other front-ends would serve the clients of a starved one any better.
func (r roster) canRelieve(self SessionID) bool {
	starved, well := 1, 0
	for _, e := range r {
		switch {
		case e.ID == self || e.Tool:
		case e.last.isStarved:
			starved++
		case e.serving():
			well++
		}
	}
	return well > 0 && starved <= max(1, (starved+well)/starvedShare)
}
