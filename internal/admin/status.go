// Package admin is the operator's side of a cluster: the status report, the
// dashboard that shows it, and changes to the hardware.
//
// Invariant: a cluster is called healthy only on fresh evidence that it serves
// promptly and has its full redundancy. The map may lag a fault by seconds, and for
// ever if no front-end runs, so the enclosures are asked as well. What cannot be
// found out counts against the cluster.
package admin

import (
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/floating"
)

// A Status is the whole report. Programs rely on its JSON.
type Status struct {
	Verdict Severity `json:"verdict"`
	Healthy bool     `json:"healthy"`
	Summary string   `json:"summary"`
	// CanLose is how many more drives, whichever they are, can be lost without
	// losing data or service. Like the other pointers, it is nil if unknown.
	CanLose *int `json:"can_lose"`
	// CanLoseEnclosure says whether any one enclosure can be lost instead.
	CanLoseEnclosure *bool `json:"can_lose_enclosure"`
	// DoubledStrips share an enclosure with another strip of their segment, until upkeep can part them.
	DoubledStrips int       `json:"doubled_strips"`
	Problems      []Problem `json:"problems"` // the worst first

	Data     *Space `json:"data"`
	Metadata *Space `json:"metadata"`
	Buffer   *Space `json:"buffer"`
	// Projects begins with those that hold the most deleted data.
	Projects []ProjectReport `json:"projects,omitempty"`
	// Replicas are those that have a schedule.
	Replicas []ReplicaReport `json:"replicas,omitempty"`
	Rebuild  *Rebuild        `json:"rebuild"` // nil if there is none
	Traffic  Traffic         `json:"traffic"`
	Delays   *Delays         `json:"delays"` // nil if no request is slow

	Frontends  []Frontend         `json:"frontends"`
	Addresses  []floating.Address `json:"addresses"` // the floating ones
	Enclosures []Enclosure        `json:"enclosures"`
	// Releases counts the nodes that run each release, the most common first.
	Releases []Release         `json:"releases"`
	Features []cluster.Feature `json:"features"` // those that have been enabled
	Epoch    uint64            `json:"epoch"`
	Time     time.Time         `json:"time"`
}

// A Severity grades a problem, and by its worst problem a cluster.
type Severity string

const (
	Healthy     Severity = "healthy"
	Notice      Severity = "notice" // worth knowing, but the cluster is healthy
	Degraded    Severity = "degraded"
	Unavailable Severity = "unavailable"
	Damaged     Severity = "damaged"
)

var severities = []Severity{Healthy, Notice, Degraded, Unavailable, Damaged}

// Space is in bytes as clients see them, after parity and copies. That of
// metadata is in typical files.
type Space struct {
	Used     int64 `json:"used"`
	Capacity int64 `json:"capacity"`
}

// Fill is the share that is used.
func (s Space) Fill() float64 {
	if s.Capacity <= 0 {
		return 1
	}
	return float64(s.Used) / float64(s.Capacity)
}

// A Rebuild is what remains to be copied or verified.
type Rebuild struct {
	BytesLeft  int64 `json:"bytes_left"`
	GroupsLeft int   `json:"groups_left"`
	// Done is the share finished since the observer first saw this rebuild.
	Done        float64 `json:"done"`
	SecondsLeft float64 `json:"seconds_left,omitempty"`
}

// A State is that of a front-end, a path or a drive.
type State string

const (
	Serving      State = "serving"
	OutOfService State = "out of service"
	Up           State = "up"
	Down         State = "down"
	Silent       State = "silent"
	Lost         State = "lost"
	Rebuilding   State = "rebuilding"
	Draining     State = "draining"
)

// A Frontend is a live session that serves clients, or should.
type Frontend struct {
	Name    string            `json:"name"`
	Session cluster.SessionID `json:"session"`
	State   State             `json:"state"`
	Release string            `json:"release"`
	Traffic Traffic           `json:"traffic"`
}

// An Enclosure is one that has not been removed.
type Enclosure struct {
	Name    string  `json:"name"`
	State   State   `json:"state"`
	Release string  `json:"release,omitempty"`
	Paths   []Path  `json:"paths"`
	Drives  []Drive `json:"drives"`
}

// A Path is one of an enclosure's servers.
type Path struct {
	Addr    string `json:"addr"`
	State   State  `json:"state"`
	Release string `json:"release,omitempty"`
}

// A Drive is one that has not been removed.
type Drive struct {
	Name  string          `json:"name"`
	ID    cluster.DriveID `json:"id"` // in the map
	State State           `json:"state"`
	Slot  uint8           `json:"slot"`
	// These are what its enclosure says, if that answers.
	Path  string `json:"path,omitempty"`
	Size  int64  `json:"size,omitempty"`
	Error string `json:"error,omitempty"`
	// Fill is the share of its room for data and buffer that is taken. It is nil unless it was asked for.
	Fill *float64 `json:"fill,omitempty"`
}

// AllUp reports whether no enclosure or drive is missing. A healthy cluster may lack some,
// once it has rebuilt what they held.
func (s Status) AllUp() bool {
	return !slices.ContainsFunc(s.Problems, func(p Problem) bool { return p.Code == EnclosureDown || p.Code == DriveLost })
}
