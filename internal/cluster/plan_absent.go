package cluster

import (
	"iter"
	"slices"
)

// A group replaces a member that has been out of reach for a second, so that it can go on
// writing. But filling the successor takes hours, and until then the old member has one of
// only three copies of all that went before. So:
//
//	The last sound copy of a page is never given up, and none is trusted that may be old.
//
// Every acked write is on three drives, each of which is a member or an absentee.
// These rules keep it so, and make sure that a reader meets one that has it.
//
//  1. A member that is replaced becomes an absentee, whether it was silent, lost, slow or short
//     of room. Its slab is kept until three members are Full.
//  2. An absentee whose drive answers is taken back, beside its successor. It catches up on what
//     is recent, and the rebuild then drops the members that are not needed.
//  3. Only a Full member can stand in for an absentee. Without one the others may all be old
//     disks, so every absentee is taken back, and the group waits for those that are silent.
//     For a page that has rotted on the Full members, package cell waits likewise.
//  4. A drive that is Gone is not waited for. With three copies missing, so may some write
//     be, and the group is Lost until one comes back, unless a member has never been away.
//  5. A group for which no drive has a slab goes on with fewer members. It serves only reads.
//     What is read from fewer than three copies makes rule 4 stricter: see plan_sole.go.
//
// An absentee may hold a CAS that was never acked. That takes effect late, unless its cell
// has been read or written since.

// copies yields the members of a group, and then its absentees.
func (g Group) copies() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for _, x := range g.Members {
			if !yield(x) {
				return
			}
		}
		for _, a := range g.Absent {
			if !yield(a.Member) {
				return
			}
		}
	}
}

// ExpectsReturns reports whether a drive that has left the group may become a member again.
func (g Group) ExpectsReturns() bool { return len(g.Absent) > 0 }

// HasCopyElsewhere reports whether the group has an absentee that is worth waiting for.
func (m *Map) HasCopyElsewhere(g Group) bool { return slices.ContainsFunc(g.Absent, m.survives) }

// survives reports whether an absentee's cells are still there, as far as is known.
func (m *Map) survives(a Absentee) bool {
	drive := m.Drives[a.Drive]
	return !drive.Gone() && drive.Media == a.Media
}

// MayReturn reports whether an absentee's drive is still in its place, even if it is lost or being drained,
// and no operator has given it up.
func (m *Map) MayReturn(a Absentee) bool {
	drive := m.Drives[a.Drive]
	return drive.State != Removed && !drive.GivenUp && drive.Media == a.Media
}

// AwaitsDrive reports whether a drive that may return has some of a group's cells, or one is yet to be given up.
func (m *Map) AwaitsDrive(g Group) bool {
	if m.MissingSoleCopies(g) != nil {
		return true
	}
	for _, x := range g.Members {
		if x.State != Wiped && m.Drives[x.Drive].MayReturn() {
			return true
		}
	}
	return slices.ContainsFunc(g.Absent, func(a Absentee) bool { return m.Drives[a.Drive].MayReturn() })
}

// keepsOn reports whether a group has an absentee on the media that a drive has now.
func (m *Map) keepsOn(g Group, id DriveID) bool {
	return slices.ContainsFunc(g.Absent, func(a Absentee) bool { return a.Drive == id && a.Media == m.Drives[id].Media })
}

// forgetAbsentees is for a group that has three Full members.
func (g *Group) forgetAbsentees() {
	g.Absent = nil
	g.Destroyed = nil
	g.Sole = nil
	g.Dated = 0
	g.Spread = 0
}

// observeAbsentees keeps track of what the absentees of a group can vouch for.
func (d *draft) observeAbsentees(id GroupID) {
	absent := d.Groups[id].Absent
	for i, a := range absent {
		switch was, is := d.base.Drives[a.Drive], d.Drives[a.Drive]; {
		case is.Started != was.Started:
			absent[i].RecentFrom = a.recentAfterRestart(was, is, d.reportOf(a.Drive))
		case is.Rotted != was.Rotted:
			absent[i].RecentFrom = 0
		}
	}
}

// noteChangeOfMedia records that a member has been emptied, or has got its former media back.
func (d *draft) noteChangeOfMedia(g *Group, x Member) {
	if x.State == Wiped {
		g.Destroyed = including(g.Destroyed, x.Drive)
	} else {
		g.Destroyed = slices.DeleteFunc(g.Destroyed, func(id DriveID) bool { return id == x.Drive })
	}
}

func including[T comparable](set []T, element T) []T {
	if slices.Contains(set, element) {
		return set
	}
	return append(set, element)
}

// replaceFailed applies the rules above.
func (d *draft) replaceFailed(id GroupID) {
	g := &d.Groups[id]
	if d.Usable(*g) && g.Whole() && !slices.ContainsFunc(g.Members, d.isAvoided) {
		return
	}
	before, absent := slices.Clone(g.Members), slices.Clone(g.Absent)
	d.takeBack(g, func(a Absentee) bool { return d.answers(a.Drive) && d.isWanted(*g, a) })
	d.insist(g)
	if !g.Lost {
		d.releaseFailed(g)
		d.releaseHindering(id)
		d.recruit(id)
	}
	if slices.Equal(g.Members, before) {
		g.Absent = absent // one may have been taken back, only to be let go
		return
	}
	staying := d.chooseStaying(g.Members)
	for _, x := range before {
		d.load[x.Drive] -= bit(!x.Leaving)
	}
	for i, x := range g.Members {
		g.Members[i].Leaving = !holds(staying, x.Drive)
		d.load[x.Drive] += bit(holds(staying, x.Drive))
	}
	if !g.Short() && g.Whole() { // the fourth member of a move has failed
		g.forgetAbsentees()
	}
	d.reconfigure(id)
}

// insist applies rules 3 and 4, and so decides whether a group is Lost.
func (d *draft) insist(g *Group) {
	if d.countFull(*g) > 0 {
		g.Lost = false
		return
	}
	d.takeBack(g, func(a Absentee) bool { return d.answers(a.Drive) })
	g.Lost = !d.hasAckedWrites(*g) || d.missingHolders(*g) != nil
	if !g.Lost {
		d.takeBack(g, func(Absentee) bool { return true })
	}
}

// hasAckedWrites applies rule 4.
func (m *Map) hasAckedWrites(g Group) bool {
	neverAway := slices.ContainsFunc(g.Members, func(x Member) bool { return m.remembers(x) && !x.Recalled })
	return neverAway || m.piecesSuffice(g)
}

// piecesSuffice reports whether a group's members have every acked write between them.
func (m *Map) piecesSuffice(g Group) bool {
	missing := slices.Clone(g.Destroyed)
	for x := range g.copies() {
		if !holds(g.Members, x.Drive) || m.Drives[x.Drive].Gone() {
			missing = including(missing, x.Drive)
		}
	}
	return len(missing) < Copies && slices.ContainsFunc(g.Members, m.remembers)
}

func (d *draft) countFull(g Group) (n int) {
	for _, x := range g.Members {
		n += bit(x.State == Full && !d.Drives[x.Drive].Gone())
	}
	return n
}

// takeBack makes members again of the absentees that survive, and that are chosen.
func (d *draft) takeBack(g *Group, chosen func(Absentee) bool) {
	var still []Absentee
	for _, a := range g.Absent {
		if d.survives(a) && chosen(a) {
			a.Recalled = true
			g.Members = append(g.Members, a.Member)
		} else {
			still = append(still, a)
		}
	}
	g.Absent = still
}

// isWanted names the exceptions to rule 2, which would keep a rebuild from ever ending.
func (d *draft) isWanted(g Group, a Absentee) bool {
	if d.Avoids(a.Drive) {
		return false
	}
	// Each return begins the rebuild again, and a failing drive can hang every hour.
	keepsFailing := a.Recalled && a.RecentFrom == 0
	if keepsFailing && d.countFull(g) >= Copies-1 {
		return false
	}
	if d.hasRoom(a.Drive) {
		return true
	}
	// Where no host has room, it is still better off than a successor that needs every page.
	hasCrampedSuccessor := slices.ContainsFunc(g.Members, func(x Member) bool { return x.State == Wiped && d.isCramped(x) })
	return a.State != Wiped && hasCrampedSuccessor
}

// isCramped reports whether a member lacks pages, and has no room for them.
func (d *draft) isCramped(x Member) bool { return x.isCatchingUp() && !d.hasRoom(x.Drive) }

func (m *Map) isAvoided(x Member) bool { return m.Avoids(x.Drive) }

func (x Member) isCatchingUp() bool { return x.State == Wiped || x.Recalled }

// hasAnswering reports whether a member in the given state, or a better one, has just been seen.
func (d *draft) hasAnswering(g Group, state MemberState) bool {
	return slices.ContainsFunc(g.Members, func(x Member) bool { return x.State <= state && d.answers(x.Drive) })
}

// releaseFailed lets go the members whose drives are not Up, as far as rule 3 allows.
// A lost one is let go only while another can be read.
func (d *draft) releaseFailed(g *Group) {
	for _, x := range slices.Clone(g.Members) {
		drive := d.Drives[x.Drive]
		standIn := Full
		if drive.Gone() {
			standIn = Suspect
		}
		if drive.State != Up && d.hasAnswering(*g, standIn) {
			d.release(g, x)
		}
	}
}

// releaseHindering lets go the members that are slow or cannot be filled, if the group can
// do without them or another drive is fit. The latter hold up the writes of each page that they lack.
func (d *draft) releaseHindering(id GroupID) {
	g := &d.Groups[id]
	canStandIn := func(x Member) bool { return x.State == Full && d.answers(x.Drive) && !d.isAvoided(x) }
	if !slices.ContainsFunc(g.Members, canStandIn) {
		return
	}
	for _, x := range slices.Backward(slices.SortedStableFunc(slices.Values(g.Members), d.compareWorth)) {
		if !d.isCramped(x) && !d.isAvoided(x) {
			continue
		}
		staying := d.chooseStaying(without(g.Members, x))
		if len(staying) == Copies {
			d.release(g, x)
			continue
		}
		_, canMove := d.pick(id, staying, func(t DriveID) bool { return d.canJoin(*g, t) && d.isFit(t) })
		if canMove && d.hasPlace(*g) {
			d.release(g, x)
			d.recruit(id)
		}
	}
}

// release makes an absentee of a member.
func (d *draft) release(g *Group, x Member) {
	g.Members = without(g.Members, x)
	away := Member{Drive: x.Drive, Slab: x.Slab, State: x.State, RecentFrom: x.RecentFrom, Recalled: x.Recalled}
	if x.State == Full {
		away.State = Suspect
		away.RecentFrom = d.base.Epoch
	}
	g.Absent = append(g.Absent, Absentee{away, d.Drives[x.Drive].Media})
}

// recruit finds successors until the group has three members that can stay.
func (d *draft) recruit(id GroupID) {
	g := &d.Groups[id]
	for {
		staying := d.chooseStaying(g.Members)
		if len(staying) == Copies {
			return
		}
		target, ok := d.pickSuccessor(id, staying, func(t DriveID) bool { return d.canJoin(*g, t) })
		spare := slices.IndexFunc(g.Absent, func(a Absentee) bool { return d.survives(a) && d.answers(a.Drive) })
		switch canAdd := ok && d.hasPlace(*g); {
		case spare >= 0 && (!canAdd || !d.hasRoom(target)):
			drive := g.Absent[spare].Drive
			d.takeBack(g, func(a Absentee) bool { return a.Drive == drive })
		case canAdd:
			d.makePlace(g, target)
			g.Members = append(g.Members, d.allocate(target, Wiped))
			d.load[target]-- // replaceFailed counts it
		default:
			return
		}
	}
}

// canJoin reports whether a drive can be given a new copy of a group.
func (d *draft) canJoin(g Group, id DriveID) bool {
	return d.answers(id) && !holds(g.Members, id) && !d.keepsOn(g, id)
}

// hasPlace reports whether a group can have one more copy, without forgetting one that survives.
func (d *draft) hasPlace(g Group) bool {
	copies := len(g.Members)
	for _, a := range g.Absent {
		copies += bit(d.survives(a))
	}
	return copies < MaxMembers
}

// makePlace writes off an absentee that has not survived, if it is in the way of a successor.
func (d *draft) makePlace(g *Group, successor DriveID) {
	i := slices.IndexFunc(g.Absent, func(a Absentee) bool { return a.Drive == successor })
	if i < 0 && len(g.Members)+len(g.Absent) == MaxMembers {
		i = slices.IndexFunc(g.Absent, func(a Absentee) bool { return !d.survives(a) })
	}
	if i >= 0 {
		g.Destroyed = including(g.Destroyed, g.Absent[i].Drive)
		g.noteFreed(g.Absent[i])
		g.Absent = slices.Delete(g.Absent, i, i+1)
	}
}

// chooseStaying returns the members, three if possible, that a rebuild should leave.
func (d *draft) chooseStaying(members []Member) (staying []Member) {
	for _, x := range slices.SortedStableFunc(slices.Values(members), d.compareWorth) {
		if len(staying) < Copies && d.crowd(staying, x.Drive) < maxPerEnclosure {
			staying = append(staying, x)
		}
	}
	return staying
}

// compareWorth puts first the members that it is best to keep.
func (d *draft) compareWorth(a, b Member) int {
	rank := func(x Member) int {
		switch {
		case x.State != Wiped && !x.Recalled:
			return 0
		case x.RecentFrom != 0 && !d.Drives[x.Drive].Draining: // it has little to catch up on
			return 1
		case x.State == Wiped && d.isCramped(x):
			return 4
		case !x.Recalled:
			return 2
		}
		return 3
	}
	return rank(a) - rank(b)
}
