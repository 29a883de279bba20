package cluster

import (
	"fmt"
	"math"
	"slices"
)

// Describe says in words how one map differs from an earlier one.
func Describe(from, to *Map) (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for id, was := range from.Enclosures {
		if is := to.Enclosures[id].Servers; len(is) > 0 && !slices.Equal(is, was.Servers) {
			say("%s is reached at %s, and no longer at %s", EnclosureID(id).Name(), linkKey(is), linkKey(was.Servers))
		}
		if is := to.Enclosures[id]; is.Avoided && !was.Avoided {
			say("%s is far slower than the others, and is avoided", EnclosureID(id).Name())
		} else if was.Avoided && !is.Avoided {
			say("%s is no longer avoided", EnclosureID(id).Name())
		}
	}
	for id, is := range to.Drives {
		name := to.DriveName(DriveID(id))
		if id >= len(from.Drives) {
			say("%s is added", name)
			continue
		}
		was := from.Drives[id]
		switch {
		case is.Media != was.Media:
			say("%s has other media", name)
		case is.Started != was.Started:
			say("%s has restarted", name)
		case is.Rotted != was.Rotted:
			say("%s has rot, and will be verified", name)
		case is.Misplaced && !was.Misplaced:
			say("%s is misplaced", name)
		case is.Copied && !was.Copied:
			say("%s is a copy", name)
		case is.Hung && !was.Hung:
			say("%s hangs, and is silent", name)
		case is.State != was.State:
			say("%s is %v", name, is.State)
		case is.GivenUp && !was.GivenUp:
			say("%s is no longer waited for", name)
		case is.Draining && !was.Draining:
			say("%s is draining", name)
		case was.Draining && !is.Draining:
			say("%s is no longer draining", name)
		}
	}
	joined := 0
	for id, was := range from.Groups {
		is := to.Groups[id]
		for _, x := range is.Members {
			joined += bit(!holds(was.Members, x.Drive))
		}
		if !was.Lost && to.MissingSoleCopies(is) != nil {
			say("part %d of the metadata waits for the drives from which it was last read", id)
		} else if is.Lost && !was.Lost {
			say("part %d of the metadata has no copy left", id)
		} else if was.Lost && !is.Lost {
			say("part %d of the metadata has a copy again", id)
		}
	}
	if joined > 0 {
		say("about %.0f%% of the stored metadata is copied to other drives", math.Ceil(100*float64(joined)/float64(Copies*len(from.Groups))))
	}
	if added := len(to.Groups) - len(from.Groups); added > 0 {
		say("the room for metadata grows by %.0f%%", 100*float64(added)/float64(max(len(from.Groups), 1)))
	}
	for _, id := range to.Witnesses {
		if !slices.Contains(from.Witnesses, id) {
			say("%s takes over a copy of the cluster's map", to.DriveName(id))
		}
	}
	for _, f := range to.Features {
		if !from.Has(f) {
			say("the feature %q is enabled", f)
		}
	}
	for _, s := range from.Sessions {
		if !to.Live(s.ID) {
			say("session %d (%s) is evicted", s.ID, s.Name)
		}
	}
	return lines
}

// Name is what operators call an enclosure.
func (e EnclosureID) Name() string { return fmt.Sprintf("enc%d", e) }

// DriveName is what operators call a drive: its enclosure and its slot.
func (m *Map) DriveName(id DriveID) string {
	return driveName(m.Drives[id].Enclosure, m.Drives[id].Slot)
}

func driveName(e EnclosureID, slot uint8) string { return fmt.Sprintf("%s/drive%d", e.Name(), slot) }
