package cluster

import "time"

// Rot is seldom alone, and what has not been met counts against the two drives
// all the same. So a drive on which any is found is doubted as a whole, like one
// that cannot show how recent it is, until all that it holds has been verified.
//
// That verification meets the rest of the rot, which is no news: only bytes that
// were trusted are reported. A drive that keeps rotting is doubted again, but at
// most once in rotPause. What is found in between waits in its session.
const (
	rotPause = 5 * time.Second
	// probation outlasts rotPause by enough for such a finding to reach the map.
	probation = rotPause + 3*time.Second
)

// Doubted is an epoch before which nothing that was written to the drive, or
// verified on it, can be relied on.
func (d Drive) Doubted() uint64 { return max(d.Unproven, d.Rotted) }

// OnProbation reports whether the drive has rotted so lately that a session may
// know of more than the map does.
func (d Drive) OnProbation(now time.Time) bool {
	return d.State == Up && d.Rotted > d.Blanked && now.Sub(d.RottedAt) < probation
}

// ReportRot says that a drive, read under m, had wrong bytes where m had no
// doubt of them. It does not wait: Reconcile does.
func (s *Session) ReportRot(m *Map, id DriveID) {
	rotFound.Inc()
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Epoch > s.rot[id] {
		s.rot[id] = m.Epoch
		s.planStale.raise()
	}
}

// doubt returns what the map after m should say about a drive's rot.
func (o observations) doubt(m *Map, id DriveID, d Drive) Drive {
	if found, ok := o.rot[id]; ok && found >= d.Doubted() && d.State == Up && o.now.Sub(d.RottedAt) >= rotPause {
		d.Rotted, d.RottedAt = m.Epoch+1, o.now
	}
	return d
}
