package cell

import "time"

// PretendLargeRead lets a cell's hint be rechecked, however long ago it was found.
func (s *Store) PretendLargeRead(a Addr) { s.Hint(a).inLargeRead.Store(time.Now().UnixNano()) }

const MinRechecked = minRechecked
