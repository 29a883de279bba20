package cell

// ForgetHints does at once what a full cache does by degrees.
func (s *Store) ForgetHints() { s.hints.InvalidateAll() }
