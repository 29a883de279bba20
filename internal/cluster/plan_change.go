package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"shoal/internal/fabric"
)

// ErrRefused marks a Change that would break a promise, or makes no sense. The
// error that wraps it gives the reason.
var ErrRefused = errors.New("refused")

func refuse(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrRefused, fmt.Errorf(format, args...))
}

// A Change is an operator's change to the hardware in the map. Making one twice
// is the same as making it once. For a whole enclosure, pass Map.DrivesOf.
type Change struct {
	drives []DriveID // which must exist
	apply  func(*Session, *draft) error
}

// Then returns both changes as one, so that no map has only the first.
func (c Change) Then(next Change) Change {
	return Change{slices.Concat(c.drives, next.drives), func(s *Session, d *draft) error {
		if err := c.apply(s, d); err != nil {
			return err
		}
		return next.apply(s, d)
	}}
}

// AddEnclosure adds the enclosure behind the given servers, with new groups for
// its drives; members and witnesses then move to it by themselves. Given an
// enclosure that is in the map already, it adds the drives that are new.
//
// It passes over the slots of retired drives. An empty directory keeps such a slot's
// place, and the enclosure cannot tell that from a new drive.
func AddEnclosure(servers []string) Change { return addEnclosure(servers, false, nil) }

// RefillEnclosure is AddEnclosure for an operator who has put new drives in the slots of retired ones.
func RefillEnclosure(servers []string) Change { return addEnclosure(servers, true, nil) }

// AddReplacement is AddEnclosure for drives that take the place of old ones. Groups are never
// removed, so it adds none for those, or each replacement would leave fewer slabs for successors.
func AddReplacement(servers []string, old []DriveID) Change { return addEnclosure(servers, false, old) }

func addEnclosure(servers []string, refill bool, replaced []DriveID) Change {
	return Change{apply: func(s *Session, d *draft) error {
		l := newLinks(s.links.fabric)
		defer l.close()
		link := l.to(servers)
		report, err := link.Probe()
		if err != nil {
			return refuse("enclosure at %s: %w", linkKey(servers), err)
		}
		e := d.enclosureAt(servers)
		// An enclosure that is in the map had its servers compared when it joined,
		// so it may get a new drive while one of them is down.
		err = compareServers(l, servers, fabric.Link.Probe)
		if err == nil && e < 0 {
			err = checkServersDiffer(l, servers)
		}
		if errors.Is(err, ErrTwoMachines) || (err != nil && e < 0) {
			return refuse("enclosure at %s: %w", linkKey(servers), err)
		}
		if known, moved := d.movedEnclosure(servers, report); moved {
			return refuse("%s is known at %s; to give it other addresses, use 'shoal readdress'", known.Name(), linkKey(d.Enclosures[known].Servers))
		}
		slots := slices.DeleteFunc(workingSlots(report), func(slot uint8) bool {
			return slices.ContainsFunc(d.Drives, func(x Drive) bool {
				isRefilled := refill && x.State == Removed && x.Media != report.Drives[slot].Media
				return int(x.Enclosure) == e && x.Slot == slot && !isRefilled
			})
		})
		if len(slots) == 0 && e < 0 {
			return refuse("enclosure at %s has no working drive", linkKey(servers))
		}
		if slot, found := d.brokenNewSlot(e, report); found && len(slots) == 0 && replaced == nil {
			return refuse("drive %d of %s is new, and does not work: see the enclosure's log", slot, EnclosureID(e).Name())
		}
		// An earlier attempt may have raised the drives' epoch, by wiping slabs.
		if err := checkBlank(link, report, slots, d.base.Epoch); err != nil {
			return refuse("enclosure at %s: %w", linkKey(servers), err)
		}
		if err := d.addDrives(servers, report, slots); err != nil {
			return refuse("%w", err)
		}
		d.addGroups(replaced)
		d.spareSlabs()
		return nil
	}}
}

// brokenNewSlot finds a drive that an enclosure has lost, and that has never been in the map.
func (d *draft) brokenNewSlot(enclosure int, report fabric.Report) (slot int, found bool) {
	for slot, drive := range report.Drives {
		isHere := func(x Drive) bool { return int(x.Enclosure) == enclosure && int(x.Slot) == slot }
		if drive.Lost && !slices.ContainsFunc(d.Drives, isHere) {
			return slot, true
		}
	}
	return 0, false
}

// spareSlabs takes back groups that have just been added, while they leave too few slabs for successors.
func (d *draft) spareSlabs() {
	for len(d.Groups) > len(d.base.Groups) && !d.hasSlabsToSpare(Copies-1) {
		if end := project(d.Map); end.Tolerance() == end.CopyTolerance() {
			return
		}
		for _, x := range d.Groups[len(d.Groups)-1].Members {
			d.taken[x.Drive] &^= 1 << x.Slab
			d.load[x.Drive]--
		}
		d.Groups = d.Groups[:len(d.Groups)-1]
	}
}

// MayServeAgain reports whether a drive is out of service only because it is silent.
func (m *Map) MayServeAgain(id DriveID) bool {
	return m.Drives[id].State == Silent && !m.Drives[id].Draining
}

// IfSilentForGood ends the refusal of a drain of such a drive.
const IfSilentForGood = "add hardware first, or if the silent drives are gone for good, run 'shoal declare-lost' on them"

// Drain starts to empty drives, which serve until they are removed.
func Drain(drives ...DriveID) Change {
	return Change{drives, func(_ *Session, d *draft) error {
		inService, isSilent := false, slices.ContainsFunc(drives, d.MayServeAgain)
		for _, id := range drives {
			inService = inService || d.Drives[id].State == Up && !d.Drives[id].Draining
			d.Drives[id].Draining = d.Drives[id].State != Removed
		}
		var enclosures enclosureSet
		remaining := 0
		for _, drive := range d.Drives {
			if drive.State == Up && !drive.Draining {
				enclosures.add(drive.Enclosure)
				remaining++
			}
		}
		if n := len(enclosures.list()); (inService || isSilent) && (remaining < witnessCount || n < Copies) {
			advice := "add hardware first"
			if !inService {
				advice = IfSilentForGood
			}
			return refuse("that would leave %d working drives in %d enclosures, and the cluster needs %d in %d: %s",
				remaining, n, witnessCount, Copies, advice)
		}
		if !inService {
			// Nobody waits for a silent drive whose replacement is at hand.
			if isReplaced := len(d.Drives) > len(d.base.Drives); isSilent && !isReplaced {
				return checkRoomForMetadata(project(withSilentBack(d.base, drives)), project(withSilentBack(d.Map, drives)), IfSilentForGood)
			}
			return nil
		}
		end := project(d.Map)
		for _, id := range drives {
			if members, _ := end.Holds(id); members > 0 {
				return refuse("%d parts of the metadata on %s could not move: the other drives have no room, or those parts are out of service",
					members, d.DriveName(id))
			}
		}
		return checkRoomForMetadata(project(d.base), end, "add hardware first")
	}}
}

// checkRoomForMetadata compares the maps that a cluster would end with, without a drain and with it.
func checkRoomForMetadata(without, with *Map, advice string) error {
	if left := with.Tolerance(); left < with.CopyTolerance() && left < without.Tolerance() {
		return refuse("the other drives would have too little room for metadata: losing %d of them could stop writes; %s", left+1, advice)
	}
	return nil
}

// withSilentBack returns m as it would be if those of the drives that are silent were only restarting.
func withSilentBack(m *Map, drives []DriveID) *Map {
	back := m.nextEpoch()
	for _, id := range drives {
		if back.Drives[id].State == Silent {
			back.Drives[id].State = Up
		}
	}
	return back
}

// ErrDrainedSince means that another drain has begun since the room for this one was estimated.
var ErrDrainedSince = errors.New("another drain has begun")

// UnlessDrainedSince fails with ErrDrainedSince if a drive that was to stay under an
// earlier map is now draining or removed, and is not one of the given ones.
func UnlessDrainedSince(checked *Map, drives ...DriveID) Change {
	isRetiring := func(d Drive) bool { return d.Draining || d.State == Removed }
	return Change{apply: func(_ *Session, d *draft) error {
		for id, now := range d.base.Drives {
			wasToStay := id < len(checked.Drives) && !isRetiring(checked.Drives[id])
			if wasToStay && isRetiring(now) && !slices.Contains(drives, DriveID(id)) {
				return ErrDrainedSince
			}
		}
		return nil
	}}
}

// Undrain puts draining drives back to full use.
func Undrain(drives ...DriveID) Change {
	return Change{drives, func(_ *Session, d *draft) error {
		for _, id := range drives {
			drive := &d.Drives[id]
			if drive.Draining && drive.State == Up {
				drive.Since = d.seen.now // See RemoveIfUnusedSince.
			}
			drive.Draining = false
		}
		return nil
	}}
}

// Remove takes drained or failed drives out of the cluster for good, and with
// its last drive an enclosure. The caller must have checked that no data needs them.
func Remove(drives ...DriveID) Change {
	return Change{drives, func(_ *Session, d *draft) error {
		for _, id := range drives {
			drive := &d.Drives[id]
			switch members, witness := d.Holds(id); {
			case drive.State == Removed:
				continue
			case drive.State == Up && !drive.Draining:
				return refuse("%s is in use: drain it first", d.DriveName(id))
			case members > 0:
				return refuse("%s still holds copies of %d groups: wait for them to move", d.DriveName(id), members)
			case d.Backs(id) > 0:
				return refuse("%s has a copy that %d groups may still need: wait for them to be rebuilt", d.DriveName(id), d.Backs(id))
			case witness:
				return refuse("%s is still a witness: wait for another drive to take its place", d.DriveName(id))
			}
			drive.State, drive.Since, drive.Draining = Removed, d.seen.now, false
			drive.Hung = false
			if len(d.DrivesOf(drive.Enclosure)) == 0 {
				// The origin is kept, so that its drives cannot pass for those of another at its addresses.
				d.Enclosures[drive.Enclosure] = d.Enclosures[drive.Enclosure].movedTo(nil)
			}
		}
		return nil
	}}
}

// ErrUsedSince means that a drive may have taken data since it was found to be empty.
var ErrUsedSince = errors.New("the drive has been back in use")

// RemoveIfUnusedSince is Remove for drives that were draining, and held no data, under an earlier
// map. It fails with ErrUsedSince if the drain may have been cancelled and begun again since.
func RemoveIfUnusedSince(checked *Map, drives ...DriveID) Change {
	return Change{drives, func(_ *Session, d *draft) error {
		for _, id := range drives {
			if now := d.base.Drives[id]; now.State != Removed && !now.Since.Equal(checked.Drives[id].Since) {
				return ErrUsedSince
			}
		}
		return nil
	}}.Then(Remove(drives...))
}

// DeclareLost says that drives which do not answer will not come back, so that
// their groups stop waiting for them. If those groups' other members are old
// disks, acked writes are then lost. So are the pages whose other copies are damaged,
// and the changes that were read from those drives alone.
func DeclareLost(drives ...DriveID) Change {
	return Change{drives, func(_ *Session, d *draft) error {
		for _, id := range drives {
			drive := &d.Drives[id]
			if d.answers(id) || drive.State == Up && d.seen.up.has(drive.Enclosure) {
				if d.giveUpSoleCopies(id) {
					continue // A blank drive answers in its place.
				}
				return refuse("%s still answers: drain it instead", d.DriveName(id))
			}
			drive.Misplaced = false
			drive.Copied = false
			if drive.State < Lost {
				drive.State, drive.Since = Lost, d.seen.now
			}
			drive.GivenUp = drive.State == Lost
			d.giveUpSoleCopies(id)
		}
		return nil
	}}
}

// plan is the usual one, with the change in the middle.
func (c Change) plan(s *Session, base *Map, o observations) (*Map, error) {
	for _, id := range c.drives {
		if int(id) >= len(base.Drives) {
			return nil, refuse("there is no drive %d", id)
		}
	}
	d := newDraft(base, o)
	d.observeDrives()
	if err := c.apply(s, d); err != nil {
		return nil, err
	}
	if err := cmp.Or(base.checkNoLineage(), d.checkFloorFeatures()); err != nil {
		return nil, err
	}
	d.respond()
	return d.finish(), nil
}

// A Preview says what a change would do.
type Preview struct {
	Before *Map
	// After is the map once every move that follows from the change is done.
	// It is never to be used for an Op.
	After *Map
	Steps []string // Describe(Before, After)
}

// Preview works out a change without making it.
func (s *Session) Preview(ctx context.Context, c Change) (*Preview, error) {
	base, err := s.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	next, err := c.plan(s, base, s.observeAfresh(ctx, base))
	if s.isOutdatedRefusal(ctx, base, err) {
		return s.Preview(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	after := base
	if next != nil {
		after = project(next)
	}
	return &Preview{base, after, Describe(base, after)}, nil
}

// Apply makes a change, and returns a map that has it. The front-ends then move
// whatever must move.
func (s *Session) Apply(ctx context.Context, c Change) (*Map, error) {
	var planned *Map
	m, err := s.rearrange(ctx, func(base *Map, o observations) (*Map, error) {
		planned = base
		return c.plan(s, base, o)
	})
	if s.isOutdatedRefusal(ctx, planned, err) {
		return s.Apply(ctx, c)
	}
	if err != nil {
		return nil, err
	}
	s.mendBootstrapRecords(m)
	return m, nil
}

// isOutdatedRefusal reports whether drives were found to hold a cluster, and have perhaps
// just been added to this one. The refusal would tell the operator to empty them.
func (s *Session) isOutdatedRefusal(ctx context.Context, base *Map, err error) bool {
	if base == nil || !errors.Is(err, ErrFormatted) {
		return false
	}
	latest, err := s.Refresh(ctx)
	return err == nil && len(latest.Drives) > len(base.Drives)
}
