// Package cluster keeps the map, the one small record that says what the
// cluster is made of, and the sessions through which front-ends use it.
package cluster

import "time"

// Identifiers. Those of enclosures, drives and groups index the map's slices,
// which only grow. No identifier is ever reused.
type (
	EnclosureID uint16
	DriveID     uint16
	GroupID     uint16
	// SessionID starts at 1 and stays below 1<<24.
	SessionID uint32
)

// A Map is one epoch's account of the cluster. Once chosen it never changes.
type Map struct {
	ID uint64 // drawn at format; checksums on the media are bound to it
	// Secret keys the hash of names, and signs file handles.
	Secret     [32]byte
	Epoch      uint64
	Layout     Layout
	Enclosures []Enclosure
	Drives     []Drive
	Groups     []Group
	// Sessions are the live ones. Any other below NextSession is evicted.
	Sessions    []SessionInfo
	NextSession SessionID
}

// An Enclosure is a set of drives that can fail together.
type Enclosure struct {
	Servers []string
}

// A Drive is the map's view of one device.
type Drive struct {
	Enclosure   EnclosureID
	Slot        uint8
	State       DriveState
	Since       time.Time // when State last changed
	Draining    bool      // serves, but is being emptied and takes nothing new
	Media       uint64
	Incarnation uint64
	// Started is the epoch that recorded Incarnation. What was written to the
	// drive in earlier epochs may have been rolled back.
	Started uint64
	// Blanked is the epoch that recorded Media. What was written to the drive
	// in earlier epochs is gone.
	Blanked   uint64
	BulkZones uint32
}

// DriveState says whether a drive can be used.
type DriveState uint8

const (
	Up      DriveState = iota
	Silent             // its enclosure does not answer; it may come back whole
	Lost               // reported lost by its enclosure or by an operator
	Removed            // taken out of the cluster for good
)

// A Group is a set of drives that hold the same cells.
type Group struct {
	// Config rises whenever a member joins, leaves or restarts.
	Config uint32
	// Members are three, or four while one is being moved. The first picks
	// the winner of each CAS.
	Members []Member
	// Lost says that no member is left that ever held the group's cells.
	Lost bool
}

// A Member is one copy of a group's cells.
type Member struct {
	Drive DriveID
	Slab  uint8 // which of the drive's slabs holds them
	State MemberState
}

// MemberState says how far a member can be trusted.
type MemberState uint8

const (
	Full    MemberState = iota // has every acked write
	Suspect                    // restarted, so perhaps an old disk
	Wiped                      // has only what was written since it joined
)

// SessionInfo describes one run of a front-end.
type SessionInfo struct {
	ID   SessionID
	Name string
}

// Live reports whether a session has joined and has not been evicted.
func (m *Map) Live(id SessionID) bool {
	for _, s := range m.Sessions {
		if s.ID == id {
			return true
		}
	}
	return false
}

// Evicted reports whether a session has ended. One that joined after this map
// was chosen is neither live nor evicted.
func (m *Map) Evicted(id SessionID) bool { return id < m.NextSession && !m.Live(id) }
