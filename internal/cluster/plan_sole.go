package cluster

// A group that has no room for a third copy still serves reads. A reader may then be shown a
// version that was never acked, and that only one or two members hold. If those are
// lost, a member that was away cannot know of it, and would show the version before.
//
// So the map lists the holders before such a read is served. While all of some list are
// missing and no member is Full, the group is Lost, until a holder returns or an operator
// gives them up. The lists end when three members are Full.
//
// A holder that comes back as an old disk is missing too. Such a version was made in an
// earlier configuration than the read, so the read also waits until the map has dated
// the members: it has seen each of them serve an epoch of the present configuration.
//
// A later image may still lack a change that a reader has copied to it from another holder. That
// is rare, so the reader tells the map first. One that restarts afterwards cannot stand in for the others.

import (
	"context"
	"slices"
)

// A Holder is a drive's copy of a group's cells.
type Holder struct {
	Drive DriveID
	Media uint64 // 0 once its slab has been freed, or rolled back
}

// SoleHolders each have some versions that have been read, and that may be on no other drive.
type SoleHolders []Holder

// holdersExcept returns the members of a group other than those that lack room.
func (m *Map) holdersExcept(g Group, lacksRoom func(Member) bool) (holders SoleHolders) {
	for _, x := range g.Members {
		if !lacksRoom(x) {
			holders = append(holders, Holder{x.Drive, m.Drives[x.Drive].Media})
		}
	}
	return holders
}

// listsSomeOf reports whether the group has a list that is missing whenever all the holders are.
func (g Group) listsSomeOf(holders SoleHolders) bool {
	isOther := func(h Holder) bool { return !slices.Contains(holders, h) }
	return slices.ContainsFunc(g.Sole, func(listed SoleHolders) bool { return !slices.ContainsFunc(listed, isOther) })
}

func (g *Group) list(holders SoleHolders) {
	if !g.listsSomeOf(holders) {
		g.Sole = append(g.Sole, holders)
	}
}

// MayReadWithout reports whether a group may show a version for which some members have no room.
func (m *Map) MayReadWithout(g Group, full []DriveID) bool {
	// Any other member that lacks a page is an old disk, which the map cannot know.
	lacksRoom := func(x Member) bool { return x.isCatchingUp() && slices.Contains(full, x.Drive) }
	if !m.Has(soleCopies) || !slices.ContainsFunc(g.Members, lacksRoom) {
		return true
	}
	return g.listsSomeOf(m.holdersExcept(g, lacksRoom))
}

// noteSoleHolders lists them, if the group lacks room.
func (d *draft) noteSoleHolders(g *Group) {
	if !d.Readable(*g) {
		return
	}
	if !g.Short() && !slices.ContainsFunc(g.Members, d.isCramped) {
		return
	}
	if holders := d.holdersExcept(*g, d.isCramped); holders != nil {
		g.list(holders)
		return
	}
	// No member has room, so any one may be alone with a page.
	for _, x := range g.Members {
		g.list(SoleHolders{{x.Drive, d.Drives[x.Drive].Media}})
	}
}

// AwaitsDating reports whether a read that lacks a third copy must wait for the map.
func (g Group) AwaitsDating() bool { return len(g.Sole) > 0 && g.Dated != g.Config }

// canDate reports whether a group awaits dating, and all its members have served m.
func (o observations) canDate(m *Map, g Group) bool {
	isBehind := func(x Member) bool {
		drive := m.Drives[x.Drive]
		all := o.reports[drive.Enclosure].Drives
		return int(drive.Slot) >= len(all) || all[drive.Slot].Incarnation != drive.Incarnation || all[drive.Slot].Epoch < m.Epoch
	}
	return g.AwaitsDating() && m.Readable(g) && !slices.ContainsFunc(g.Members, isBehind)
}

// dateMembers notes the epoch that a group's members have reached, if it can.
func (d *draft) dateMembers(id GroupID) {
	g := &d.Groups[id]
	if !g.AwaitsDating() || g.Config != d.base.Groups[id].Config || !d.seen.canDate(d.base, *g) {
		return
	}
	g.Dated = g.Config
	for _, x := range g.Members {
		d.Drives[x.Drive].Reached = d.base.Epoch
	}
}

// observeHolders counts as missing the holders that have restarted, and cannot show that they are recent enough.
func (d *draft) observeHolders(id GroupID) {
	for _, holders := range d.Groups[id].Sole {
		for i, h := range holders {
			if drive := d.Drives[h.Drive]; drive.Media == h.Media && drive.Reached < d.base.Drives[h.Drive].Reached {
				holders[i].Media = 0
			}
		}
	}
}

func (m *Map) isThere(h Holder) bool {
	return !m.Drives[h.Drive].Gone() && m.Drives[h.Drive].Media == h.Media
}

// hasAllThatWasShown reports whether one of the holders is left that can stand in for the others.
func (m *Map) hasAllThatWasShown(g Group, holders SoleHolders) bool {
	return slices.ContainsFunc(holders, func(h Holder) bool {
		mayBeOld := g.Spread != 0 && m.Drives[h.Drive].Started > g.Spread
		return m.isThere(h) && !mayBeOld
	})
}

// NoteSpread must return before a reader without room copies a change that only some members have.
func (s *Session) NoteSpread(ctx context.Context, id GroupID) error {
	isNoted := func(m *Map) bool { return m.Groups[id].Spread != 0 || !m.Has(soleCopies) }
	if isNoted(s.Map()) {
		return nil
	}
	_, err := s.change(ctx, func(base *Map) (*Map, error) {
		if isNoted(base) {
			return nil, nil
		}
		next := base.nextEpoch()
		next.Groups[id].Spread = next.Epoch
		return next, nil
	})
	return err
}

// missingHolders returns the holders that are gone, and for which no other can stand in. To remove a drive gives it up.
func (m *Map) missingHolders(g Group) (ids []DriveID) {
	for _, holders := range g.Sole {
		if m.hasAllThatWasShown(g, holders) {
			continue
		}
		for _, h := range holders {
			if !m.isThere(h) && m.Drives[h.Drive].State != Removed {
				ids = including(ids, h.Drive)
			}
		}
	}
	return ids
}

// MissingSoleCopies returns the drives that a Lost group could do without, if an operator gave them up.
func (m *Map) MissingSoleCopies(g Group) []DriveID {
	if !g.Lost || !m.hasAckedWrites(g) {
		return nil
	}
	return m.missingHolders(g)
}

// noteFreed records that an absentee's copy is gone, even if its drive comes back.
func (g *Group) noteFreed(a Absentee) {
	for _, holders := range g.Sole {
		if i := slices.Index(holders, Holder{a.Drive, a.Media}); i >= 0 {
			holders[i].Media = 0
		}
	}
}

// giveUpSoleCopies stops the groups waiting for what a drive held. It reports whether one was Lost for that.
func (d *draft) giveUpSoleCopies(id DriveID) (wasAwaited bool) {
	for i := range d.Groups {
		g := &d.Groups[i]
		wasAwaited = wasAwaited || slices.Contains(d.MissingSoleCopies(*g), id)
		for j, holders := range g.Sole {
			g.Sole[j] = slices.DeleteFunc(holders, func(h Holder) bool { return h.Drive == id && !d.isThere(h) })
		}
		g.Sole = slices.DeleteFunc(g.Sole, func(holders SoleHolders) bool { return len(holders) == 0 })
	}
	return wasAwaited
}

func cloneLists(lists []SoleHolders) (clones []SoleHolders) {
	for _, holders := range lists {
		clones = append(clones, slices.Clone(holders))
	}
	return clones
}
