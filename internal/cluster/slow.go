package cluster

// An enclosure that is slow but answers would set the pace of the whole cluster, since a page waits for all its
// copies. So the map can mark one as Avoided. That copies its share of all the metadata, and
// is only for one that is far worse than the others for many seconds.
//
//  1. Each session watches the latency of its own Ops. It suspects an enclosure that keeps
//     it waiting while the others do not, and says so in its heartbeats (slow_latency.go).
//  2. Under full load the whole queue gathers at the slowest enclosure, however little slower that is.
//     And a session's own link may be at fault. So another session (slow_judge.go) tries the suspect
//     against its fellows, to tell slow from busy (slow_trial.go). A disk that crawls is found sooner (slow_syncs.go).
//  3. If it keeps failing, the map avoids it. Each session gives up the Ops that it has there.
//     Groups replace their members on it, new stripes leave it out, and reads decode around it.
//  4. The trials go on. It is used again once it has passed them for its hold-down, or has restarted.
//
// Its drives stay Up, and serve whatever cannot be had elsewhere. So avoiding it costs no
// redundancy: its strips still count, and its members become absentees, which are taken back at need.

import (
	"slices"
	"time"
)

const (
	// The hold-down doubles whenever an enclosure is slow again within relapseTime of its return.
	minHoldDown = 10 * time.Second
	maxHoldDown = time.Hour
	relapseTime = time.Hour

	// One enclosure in avoidedShare may be avoided, and always one. Stripes could not do without more.
	avoidedShare = 12
)

// An Avoidance is what the map knows of an enclosure's slowness.
type Avoidance struct {
	Avoided bool `json:",omitzero"`
	// HoldDown is how long it must be well before it is used again.
	HoldDown time.Duration `json:",omitzero"`
	// Returned is when it last ceased to be Avoided.
	Returned time.Time `json:",omitzero"`
}

// Avoids reports whether a drive is in an enclosure that is avoided.
func (m *Map) Avoids(id DriveID) bool { return m.Enclosures[m.Drives[id].Enclosure].Avoided }

// AvoidsSince reports whether m avoids a drive that an earlier map did not. Whoever chose it under that map should choose again.
func (m *Map) AvoidsSince(earlier *Map, id DriveID) bool {
	return m.Epoch > earlier.Epoch && m.Avoids(id) && !earlier.Avoids(id)
}

// Avoided returns the enclosures that answer, and are avoided.
func (m *Map) Avoided() []EnclosureID {
	return slices.DeleteFunc(m.inUse().list(), func(e EnclosureID) bool { return !m.Enclosures[e].Avoided })
}

// inFullUse returns the enclosures that answer, and are not avoided.
func (m *Map) inFullUse() []EnclosureID {
	return slices.DeleteFunc(m.inUse().list(), func(e EnclosureID) bool { return m.Enclosures[e].Avoided })
}

// canDoWithout reports whether an enclosure is in full use, and enough others are.
func (m *Map) canDoWithout(e EnclosureID) bool {
	used := m.inFullUse()
	return slices.Contains(used, e) && len(used) >= Copies
}

// hasPlaceToAvoid reports whether one more enclosure may be avoided.
func (m *Map) hasPlaceToAvoid() bool {
	return len(m.Avoided()) < max(1, len(m.inUse().list())/avoidedShare)
}

// nextHoldDown returns the hold-down of an enclosure that is avoided from now on.
func (a Avoidance) nextHoldDown(now time.Time) time.Duration {
	if now.Sub(a.Returned) >= relapseTime {
		return minHoldDown
	}
	return min(max(2*a.HoldDown, minHoldDown), maxHoldDown)
}

// planAvoidance returns the map after m in which an enclosure is avoided, in the place of those replaced, or nil.
// It has failed trials that began in the epoch tried.
func planAvoidance(m *Map, o observations, e EnclosureID, tried uint64, replaced ...EnclosureID) *Map {
	hasRestarted := func(id DriveID) bool { return m.Drives[id].Started > tried }
	if !m.canDoWithout(e) || slices.ContainsFunc(m.DrivesOf(e), hasRestarted) {
		return nil
	}
	d := newDraft(m, o)
	for _, well := range replaced {
		d.stopAvoiding(well)
	}
	if !d.hasPlaceToAvoid() {
		return nil
	}
	d.observeDrives()
	a := &d.Enclosures[e].Avoidance
	a.Avoided = true
	a.HoldDown = a.nextHoldDown(o.now)
	d.respond()
	return d.finish()
}

// planReturn returns the map after m in which an enclosure is no longer avoided, or nil.
func planReturn(m *Map, o observations, e EnclosureID) *Map {
	d := newDraft(m, o)
	d.observeDrives()
	d.stopAvoiding(e)
	d.respond()
	return d.finish()
}

func (d *draft) stopAvoiding(e EnclosureID) {
	if a := &d.Enclosures[e].Avoidance; a.Avoided {
		a.Avoided = false
		a.Returned = d.seen.now
	}
}
