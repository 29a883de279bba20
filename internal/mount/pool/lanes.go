package pool

import (
	"slices"

	"shoal/internal/lane"
)

// The names of a crowded directory lie in lanes, and each lane in one leaf. If every mount sends a lane's calls
// to the same front-end, that one's hint of the leaf stays current, and its swaps have no rivals.
//
// So the lanes are dealt out to the listed front-ends in equal runs, since neighbours may share a leaf.
// Rendezvous hashing would give some front-ends twice the share of others. It does deal out the lanes of one that is slow or gone.

// laneTag marks the affinities of lanes. One to which anything has been added is an ordinary one again.
const (
	laneTag   = Affinity(0x4C41) << 48
	laneShift = 32
)

// LaneAffinity returns an affinity that prefers the same front-end in every mount.
func LaneAffinity(number uint16) Affinity { return laneTag | Affinity(number)<<laneShift }

// ownerOf returns the address of the front-end that has an affinity's lane, or "".
func (p *Pool) ownerOf(affinity Affinity) string {
	number := uint16(affinity>>laneShift) % lane.Count
	owners := *p.laneOwners.Load()
	if affinity != LaneAffinity(number) || len(owners) == 0 {
		return ""
	}
	return owners[int(number)*len(owners)/lane.Count]
}

func (p *Pool) dealLanes(listed []string) {
	p.laneOwners.Store(new(slices.Sorted(slices.Values(listed))))
}
