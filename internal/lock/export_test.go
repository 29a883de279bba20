package lock

import "math"

// SetBytesPerAddress lets a test reach that limit with a few locks.
func (m *Manager) SetBytesPerAddress(limit int) { m.shares.limit = limit }

// SetAccountBytesPerSecond lets a test reach that limit with a few requests.
func (m *Manager) SetAccountBytesPerSecond(limit int) {
	m.allowances.bytesPerSecond = limit
	m.allowances.roomOneIn = math.MaxInt64 // as if the metadata were tiny
}
