package stripe

// AwaitingSegments returns how many of the clients' writes wait because there is no open segment.
func (s *Store) AwaitingSegments() (writes int) {
	for _, a := range []*appender{s.small, s.large} {
		a.mu.Lock()
		if len(a.open) == 0 {
			writes += len(a.queue)
		}
		a.mu.Unlock()
	}
	return writes
}
