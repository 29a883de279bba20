package cluster

// The whole cluster is rushed once one front-end in rushedShare is. Fewer are no checkpoint, and only they need yield.
const rushedShare = 4

// SetRushed says in the session's heartbeats whether its clients are saving a checkpoint. Package pace gives that its meaning.
func (s *Session) SetRushed(isRushed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isRushed && !s.heart.isRushed {
		s.beatStale.raise()
	}
	s.heart.isRushed = isRushed
}

// ArePeersRushed reports whether enough of the other front-ends that serve have said so. Earlier builds never do.
func (s *Session) ArePeersRushed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var serving, rushed int
	for i := range s.roster {
		if e := &s.roster[i]; !e.Tool && e.serving() {
			serving++
			rushed += bit(e.last.isRushed && e.ID != s.self.ID)
		}
	}
	return rushed > 0 && rushed*rushedShare >= serving
}
