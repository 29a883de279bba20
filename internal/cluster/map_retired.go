package cluster

// A retired feature is one that this build cannot do without. It does not serve a cluster
// that lacks one, nor heal it. An observer may read it, record restarts, and enable the features.

import (
	"fmt"
	"slices"
)

// retiredFeatures is how many of knownFeatures are retired.
const retiredFeatures = 12

// checkRetiredFeatures fails if one has yet to be enabled.
func (m *Map) checkRetiredFeatures() error {
	for _, f := range knownFeatures[:retiredFeatures] {
		if !m.Has(f) {
			return fmt.Errorf("%w: the feature %q is not enabled; stop the front-ends, and run 'shoal upgrade'", ErrFormatVersion, f)
		}
	}
	return nil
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
