package cluster

import "slices"

// This file is how groups heal until the feature AbsentMembers is enabled. Earlier builds
// may still be running then, and every session must follow the same rules. They can
// lose the last sound copy of a page, which those of absent.go do not.
//
// Replacing a silent member leaves two whole copies until the rebuild ends, and
// two drives can fail. But the silent member has every write up to its
// replacement, and its heir every write since. So the heir remembers it, and if
// the whole copies fail, it is recalled.
//
// An heir that is itself replaced passes that memory on, and adds itself. All of
// such a line must be members at once to be recalled, and a group has three. That
// leaves room for one line with two forebears, or for two lines with one each, of
// which one is recalled while the other's heir stays. So a group that has two
// forebears waits for the next silent member, and does not replace it.
//
// A former member may hold a CAS that was never acked. That takes effect late, unless
// its cell has been settled or written since. Recall is the last resort. The short cut
// to a rebuild, for a member that comes back while the others are Full, is beginReturn.

const maxForebears = Copies - 1

// forebears returns the former members that x needs to have every acked write.
func (x Member) forebears() []FormerMember {
	switch {
	case x.Succeeds.Media == 0:
		return nil
	case x.Via.Media == 0:
		return []FormerMember{x.Succeeds}
	}
	return []FormerMember{x.Succeeds, x.Via}
}

func (g Group) hasForebears() bool {
	return slices.ContainsFunc(g.Members, func(x Member) bool { return x.Succeeds.Media != 0 })
}

// reliesOnForebears reports whether the rules of absent.go would misread the group.
func (g Group) reliesOnForebears() bool {
	return g.hasForebears() || slices.ContainsFunc(g.Members, func(x Member) bool { return x.Recalled })
}

// forgetForebearsGivenUp drops the lines whose drives an operator has given up, or replaced by blank
// ones. A lost page keeps its group's rebuild from ending, and with it the upgrade that would end it.
func (d *draft) forgetForebearsGivenUp() {
	mayReturn := func(f FormerMember) bool { return d.MayReturn(Absentee{Member{Drive: f.Drive}, f.Media}) }
	for _, g := range d.Groups {
		for i := range g.Members {
			if x := &g.Members[i]; !slices.ContainsFunc(x.forebears(), mayReturn) {
				x.Succeeds, x.Via, x.SucceededAt = FormerMember{}, FormerMember{}, 0
			}
		}
	}
}

func (x Member) descendsFrom(id DriveID) bool {
	return slices.ContainsFunc(x.forebears(), func(f FormerMember) bool { return f.Drive == id })
}

func (d *draft) asFormer(x Member) FormerMember {
	return FormerMember{x.Drive, x.Slab, d.Drives[x.Drive].Media}
}

// holdsALine reports whether x has forebears, and all of that line may yet be recalled.
func (d *draft) holdsALine(x Member) bool {
	gone := func(f FormerMember) bool { return d.Drives[f.Drive].Gone() || d.Drives[f.Drive].Media != f.Media }
	return x.forebears() != nil && !d.Drives[x.Drive].Gone() && !slices.ContainsFunc(x.forebears(), gone)
}

// forebearDrives lists the drives of those forebears of g that may yet be recalled.
func (d *draft) forebearDrives(g Group) (drives []DriveID) {
	for _, x := range g.Members {
		if d.holdsALine(x) {
			for _, former := range x.forebears() {
				drives = append(drives, former.Drive)
			}
		}
	}
	return drives
}

// bequeath has heir remember a member that is being replaced, if that is of use.
func (d *draft) bequeath(failed Member, heir *Member) {
	switch {
	case failed.Recalled || heir.Recalled || heir.State != Wiped || heir.Succeeds.Media != 0:
	case d.remembers(failed):
		heir.Succeeds = d.asFormer(failed)
		if failed.State == Full {
			heir.SucceededAt = d.base.Epoch
		}
	case len(failed.forebears()) == 1 && !failed.descendsFrom(heir.Drive):
		heir.Succeeds, heir.Via = failed.Succeeds, d.asFormer(failed)
	}
}

// recall takes back an heir's forebears, if the members that the group relied on
// instead have failed before the rebuild ended.
func (d *draft) recall(id GroupID) {
	g := &d.Groups[id]
	if i := slices.IndexFunc(g.Members, func(x Member) bool { return x.Recalled && x.State != Wiped }); i >= 0 && !d.hasItsHeirs(*g, g.Members[i]) {
		g.Members[i].State = Wiped // alone, it would serve old pages as new
		d.reconfigure(id)
	}
	missing := func(f FormerMember) bool { return !d.answers(f.Drive) || d.Drives[f.Drive].Media != f.Media }
	i := slices.IndexFunc(g.Members, func(heir Member) bool {
		return heir.forebears() != nil && d.answers(heir.Drive) && !slices.ContainsFunc(heir.forebears(), missing)
	})
	if i < 0 || slices.ContainsFunc(g.Members, d.remembers) {
		return
	}
	heir := g.Members[i]
	others := without(g.Members, heir)
	for n, former := range heir.forebears() {
		inTheWay := func(x Member) int {
			sameEnclosure := d.Drives[x.Drive].Enclosure == d.Drives[former.Drive].Enclosure
			// Another heir is kept, since its line is needed if a drive of this one fails.
			return 8*bit(heir.descendsFrom(x.Drive)) + 4*bit(!d.holdsALine(x)) + 2*bit(sameEnclosure) + bit(!d.answers(x.Drive))
		}
		dropped := slices.MaxFunc(others, func(a, b Member) int { return inTheWay(a) - inTheWay(b) })
		others = without(others, dropped)
		d.load[dropped.Drive] -= bit(!dropped.Leaving)
		d.load[former.Drive] += bit(!dropped.Leaving)
		recalled := Member{Drive: former.Drive, Slab: former.Slab, State: Suspect, Leaving: dropped.Leaving, Recalled: true}
		if n > 0 {
			recalled.State = Wiped // it cannot vouch for a cell that it lacks
		}
		g.Members = append(slices.DeleteFunc(g.Members, func(x Member) bool { return x == dropped }), recalled)
	}
	d.reconfigure(id)
}

// hasItsHeirs reports whether all the line of a recalled member is still in g.
func (d *draft) hasItsHeirs(g Group, recalled Member) bool {
	present := func(f FormerMember) bool {
		return slices.ContainsFunc(g.Members, func(x Member) bool { return d.asFormer(x) == f && !d.Drives[x.Drive].Gone() })
	}
	return slices.ContainsFunc(g.Members, func(heir Member) bool {
		return heir.Succeeds == d.asFormer(recalled) && present(d.asFormer(heir)) && (heir.Via.Media == 0 || present(heir.Via))
	})
}

// healByForebears replaces a group's failed members, where that cannot lose an acked write.
//
// A silent member may be the only one that is not an old disk, and a time-out
// proves nothing, so it is given up only while another is Full. A lost member is
// given up while another can be read. Otherwise the group keeps its members and
// waits, for they may yet come back.
func (d *draft) healByForebears(id GroupID) {
	g := &d.Groups[id]
	d.abandonReturn(id) // a drive may have been declared lost
	d.beginReturn(id)
	d.recall(id)
	var full, readable bool
	for _, x := range g.Members {
		full = full || x.State == Full && d.answers(x.Drive)
		readable = readable || x.State != Wiped && d.answers(x.Drive)
	}
	g.Lost = !slices.ContainsFunc(g.Members, d.remembers)
	// A recalled member alone would serve old pages as new, so it is no ground for
	// giving up an heir that is only misplaced.
	recalled := slices.ContainsFunc(g.Members, func(x Member) bool { return x.Recalled })
	for _, x := range slices.Clone(g.Members) {
		drive := d.Drives[x.Drive]
		dispensable := readable
		if drive.State == Silent || drive.Copied || (recalled && !drive.Gone()) {
			dispensable = full
		}
		if drive.State != Up && dispensable {
			d.replace(id, x)
		}
	}
}

// replace drops a failed member in favour of a wiped one, if there is room for that
// and for remembering the failed one. A group that was being moved has one to spare already.
func (d *draft) replace(id GroupID, failed Member) {
	g := &d.Groups[id]
	failed = g.Members[slices.IndexFunc(g.Members, func(x Member) bool { return x.Drive == failed.Drive })] // it may just have inherited
	rest := without(g.Members, failed)
	if len(rest) < Copies {
		forebears := d.forebearDrives(*g)
		becomesForebear := d.remembers(failed) || d.holdsALine(failed)
		if becomesForebear && len(forebears) >= maxForebears {
			return
		}
		// A forebear could not be recalled to a drive that an heir is on.
		target, ok := d.pickHeir(id, rest, func(t DriveID) bool { return d.answers(t) && !slices.Contains(forebears, t) })
		if !ok && !becomesForebear {
			target, ok = d.pickHeir(id, rest, d.answers)
		}
		if !ok {
			return
		}
		rest = append(rest, d.allocate(target, Wiped))
	}
	d.bequeath(failed, &rest[len(rest)-1])
	d.load[failed.Drive] -= bit(!failed.Leaving)
	for i, x := range rest {
		d.load[x.Drive] += bit(x.Leaving)
		rest[i].Leaving = false
	}
	g.Members = rest
	d.reconfigure(id)
}

// An enclosure that restarts is silent for long enough to have its members replaced, and
// to fill an heir takes a copy of every cell. So a member whose drive is back before its
// heir is Full returns as a fourth, catches up on what is recent, and the heir leaves.
//
// Until then it counts as Wiped, and so vouches for nothing. If anything happens to any
// drive of the group, it is dropped again, and the group is just as it was before.

func (x Member) isReturning() bool { return x.State == Wiped && x.RecentFrom != 0 }

// beginReturn takes back a replaced member whose drive has come Up in this very epoch.
func (d *draft) beginReturn(id GroupID) {
	g := &d.Groups[id]
	if len(g.Members) != Copies {
		return
	}
	heir, others := &g.Members[Copies-1], g.Members[:Copies-1]
	if heir.SucceededAt == 0 || heir.Via.Media != 0 || !(Group{Members: others}).Whole() || !d.Usable(*g) {
		return
	}
	former := heir.Succeeds
	was, is := d.base.Drives[former.Drive], d.Drives[former.Drive]
	justBack := was.State != Up && d.answers(former.Drive) && is.Media == former.Media
	// Of a restart that was recorded since it left, the map may have forgotten the details.
	unharmed := was.Started <= heir.SucceededAt && is.Doubted() <= heir.SucceededAt
	fits := !is.Draining && !holds(g.Members, former.Drive) && d.crowd(g.Members, former.Drive) == 0
	if !justBack || !unharmed || !fits {
		return
	}
	returning := Member{Drive: former.Drive, Slab: former.Slab, State: Wiped, RecentFrom: heir.SucceededAt}
	if is.Started != was.Started {
		returning.RecentFrom = min(returning.RecentFrom, is.RecentFrom)
	}
	heir.Leaving = true
	d.load[heir.Drive]--
	d.load[former.Drive]++
	g.Members = append(g.Members, returning)
	d.reconfigure(id)
}

// abandonReturn undoes beginReturn, if a drive of the group has failed or been doubted since.
func (d *draft) abandonReturn(id GroupID) {
	g := &d.Groups[id]
	i := slices.IndexFunc(g.Members, Member.isReturning)
	troubled := func(x Member) bool {
		was, is := d.base.Drives[x.Drive], d.Drives[x.Drive]
		return is.State != Up || is.Started != was.Started || is.Rotted != was.Rotted
	}
	if i < 0 || !slices.ContainsFunc(g.Members, troubled) {
		return
	}
	d.load[g.Members[i].Drive]--
	g.Members = slices.Delete(g.Members, i, i+1)
	for i, x := range g.Members {
		d.load[x.Drive] += bit(x.Leaving)
		g.Members[i].Leaving = false
	}
	d.reconfigure(id)
}
