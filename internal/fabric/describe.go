package fabric

// A Describer is a Link that can ask for more than a Report. Only operators need that.
type Describer interface {
	// Describe is urgent, and fails as an Op does.
	Describe() (Description, error)
}

// A Description is what an enclosure tells an operator about itself. It travels as
// JSON, so a field may be added in any release.
type Description struct {
	Release string             `json:"release"`
	Drives  []DriveDescription `json:"drives"` // by slot
	// ServerRelease is that of the server with which the link has last shaken hands.
	ServerRelease string `json:"-"`
	// ServerIdentity is that server's too. If two addresses give the same, one server listens at both.
	ServerIdentity string `json:"-"`
}

// A DriveDescription says where a drive is on its host, and what is wrong with it.
type DriveDescription struct {
	Path  string `json:"path"`
	Error string `json:"error,omitempty"` // why the drive is lost, if it is
}
