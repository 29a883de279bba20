package cluster

// The floor is the oldest state of a cluster that this build serves: every feature of the last release is enabled,
// and the records that predate those have been migrated. So no other code asks for those features, or writes an older form.
//
// Below the floor, an observer may read the cluster, record restarts, recover the map and enable the features.
// Then 'shoal upgrade' may join to migrate the records, and 'shoal fsck' to check them.
// See journal/design/format-floor.md.

import (
	"fmt"
	"slices"
)

// floorFeatures are those of release 25d8cf4e, in its order.
var floorFeatures = []Feature{
	"write-receipts", "nlm-owners-by-address", "absent-members", "exact-restores", "hidden-links", "save-times",
	"wide-totals", "keys-in-trash", "linux-hidden-links", "names-outside", "atomic-bucket-removal", "foreign-names",
	"counted-names", "delayed-purges", "hidden-name-handles", "seals", "lingering-files", "head-starts", "sole-copies",
	"snapshots", "nlm-senders", "pruned-directories", "directory-leases", "project-shares", "fence-lists", "busy-files",
	"span-references", "slow-enclosures", "narrow-keys", "held-limits", "ordered-puts", "map-leases", "xattrs",
	"vouched-buckets", "distinct-nfs-clients", "fenced-mounts", "export-secrets",
}

// An observer must still ask for these.
const (
	soleCopies Feature = "sole-copies"
	snapshots  Feature = "snapshots"
)

// IsBelowFloor reports whether the cluster needs 'shoal upgrade' before this build can serve it.
func (m *Map) IsBelowFloor() bool { return m.checkFloor() != nil }

func (m *Map) checkFloor() error {
	if err := m.checkFloorFeatures(); err != nil {
		return err
	}
	if !m.Migrated {
		return fmt.Errorf("%w: its last upgrade has not finished; run 'shoal upgrade' first", ErrFormatVersion)
	}
	return nil
}

func (m *Map) checkFloorFeatures() error {
	for _, f := range floorFeatures {
		if !m.Has(f) {
			return fmt.Errorf("%w: the feature %q of an earlier release is not enabled; run 'shoal upgrade' first", ErrFormatVersion, f)
		}
	}
	return nil
}

// EnableFloorFeatures enables only what the last release knows, so its front-ends may go on serving.
func EnableFloorFeatures() Change { return enable(floorFeatures, "stop it first") }

// NoteMigrated sets Migrated.
func NoteMigrated() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.Migrated = true
		return nil
	}}
}

// A lineage is how a member remembered those that it had replaced, before groups had absentees.
// It is kept so that such a map can be recognised, and a proposal of it finished unchanged.
type lineage struct {
	Succeeds, Via formerMember `json:",omitzero"`
	SucceededAt   uint64       `json:",omitzero"`
}

type formerMember struct {
	Drive DriveID
	Slab  uint8
	Media uint64
}

// checkNoLineage fails if the map has a rebuild that the rules of absentees would misread.
func (m *Map) checkNoLineage() error {
	if m.Has("absent-members") {
		return nil
	}
	hasLineage := func(x Member) bool { return x.Recalled || x.Succeeds.Media != 0 }
	if slices.ContainsFunc(m.Groups, func(g Group) bool { return slices.ContainsFunc(g.Members, hasLineage) }) {
		return fmt.Errorf("%w: an earlier build has begun to rebuild its metadata; run that build, or release b52cb85, "+
			"until 'shoal status' says healthy, and then run 'shoal upgrade'", ErrFormatVersion)
	}
	return nil
}
