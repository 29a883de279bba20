package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// observe returns a drive's state as its enclosure tells it, and whether the map agrees.
func observe(in *cluster.Inspection, d cluster.Drive) (state cluster.DriveState, recorded bool) {
	probe := in.Enclosures[d.Enclosure]
	switch {
	case d.State == cluster.Removed || probe.Err != nil && d.State == cluster.Lost:
		return d.State, true
	case probe.Err != nil:
		return cluster.Silent, d.State == cluster.Silent
	case int(d.Slot) >= len(probe.Report.Drives) || probe.Report.Drives[d.Slot].Lost || displaced(in, d) || tooSmall(in, d):
		return cluster.Lost, d.State == cluster.Lost
	case d.Hung && slices.Contains(probe.Report.Hung, d.Slot):
		return cluster.Silent, true
	}
	return cluster.Up, d.State == cluster.Up && probe.Report.Drives[d.Slot].Incarnation == d.Incarnation
}

// displaced reports whether the device in a drive's slot belongs elsewhere.
func displaced(in *cluster.Inspection, d cluster.Drive) bool {
	found := in.Enclosures[d.Enclosure].Report.Drives
	return int(d.Slot) < len(found) && d.Excludes(found[d.Slot])
}

// tooSmall reports whether the device in a drive's slot is one that the map will never take.
func tooSmall(in *cluster.Inspection, d cluster.Drive) bool {
	found := in.Enclosures[d.Enclosure].Report.Drives
	return int(d.Slot) < len(found) && !found[d.Slot].Lost && in.Map.IsTooSmall(d, found[d.Slot])
}

// judgeHardware holds dead hardware against the cluster only while it is missed.
func (a *assessment) judgeHardware(protected bool) {
	var down, deadPaths, lone, split, hung, lost, copied, restarted, rotted, draining, skewed []string
	recentlyDown := false
	copies, forked := a.Copies(), a.OfAnotherHistory()
	for id, e := range a.Map.Enclosures {
		if len(e.Servers) == 0 {
			continue
		}
		id, probe := cluster.EnclosureID(id), a.Inspection.Enclosures[id]
		shown := Enclosure{Name: id.Name(), State: Up, Release: describe(probe).Release, Paths: a.paths(id, probe)}
		if probe.Err != nil {
			shown.State, down = Down, append(down, shown.Name)
		} else if probe.Skew.Abs() > cluster.MaxClockSkew {
			skewed = append(skewed, fmt.Sprintf("%s by %v", shown.Name, probe.Skew.Round(time.Millisecond)))
		}
		if a.CountServers(id) < cluster.MinServers {
			lone = append(lone, shown.Name)
		}
		if probe.TwoMachines {
			split = append(split, fmt.Sprintf("%s (%s)", shown.Name, strings.Join(e.Servers, " and ")))
		}
		for _, p := range shown.Paths {
			if p.State == Down && probe.Err == nil {
				deadPaths = append(deadPaths, p.Addr+" of "+shown.Name)
			}
		}
		for _, id := range a.Map.DrivesOf(id) {
			d := a.Map.Drives[id]
			drive := a.describeDrive(id)
			switch state, recorded := observe(a.Inspection, d); {
			case state == cluster.Silent && probe.Err == nil:
				drive.State, hung = Silent, append(hung, drive.Name)
			case state == cluster.Silent:
				drive.State, recentlyDown = Silent, recentlyDown || a.Now.Sub(d.Since) < writtenOff
			case slices.Contains(copies, id):
				drive.State, copied = Lost, append(copied, fmt.Sprintf("%s (%s)", drive.Name, drive.Path))
			case displaced(a.Inspection, d), slices.Contains(forked, drive.Name):
				drive.State = Lost // and not to be replaced by a blank one, as DriveLost would advise
			case state == cluster.Lost && tooSmall(a.Inspection, d):
				drive.State, lost = Lost, append(lost, drive.Name+" (its replacement is too small)")
			case state == cluster.Lost:
				drive.State, lost = Lost, append(lost, drive.Name)
			case !recorded:
				drive.State, restarted = Rebuilding, append(restarted, drive.Name)
			case d.Draining:
				drive.State, draining = Draining, append(draining, drive.Name)
			case a.filling(id) || d.OnProbation(a.Now):
				drive.State = Rebuilding
			}
			if ago := a.Now.Sub(d.RottedAt); d.Rotted > d.Blanked && ago < rotRemembered {
				rotted = append(rotted, fmt.Sprintf("%s (%v ago)", drive.Name, max(ago, 0).Round(time.Second)))
			}
			shown.Drives = append(shown.Drives, drive)
		}
		// A drive that was added to a slot again has a later ID than its neighbours.
		slices.SortStableFunc(shown.Drives, func(x, y Drive) int { return cmp.Compare(x.Slot, y.Slot) })
		a.Status.Enclosures = append(a.Status.Enclosures, shown)
	}

	missed := func(yes bool) Severity {
		if yes {
			return Degraded
		}
		return Notice
	}
	a.reportAll(EnclosureDown, missed(!protected || recentlyDown), "no answer from %s", down)
	a.reportAll(ServersDisagree, Degraded, "two machines answer as %s", split)
	a.reportAll(DriveMisplaced, Degraded, "%s", a.Misplaced())
	a.reportAll(DriveCopied, Degraded, "copies wait to be adopted: %s", copied)
	a.reportAll(DriveHung, Degraded, "no progress on %s", hung)
	a.reportAll(DriveLost, missed(!protected), "lost %s", lost)
	a.reportAll(ServerDown, Degraded, "no answer from %s", deadPaths)
	a.reportAll(ServerMissing, Degraded, "the map has only one server for %s", lone)
	a.reportAll(DriveRestarted, Degraded, "not yet back in use: %s", restarted)
	a.reportAll(DriveRotted, Notice, "bad bytes were found on %s", rotted)
	a.reportAll(DriveDraining, Notice, "emptying %s", draining)
	// One probe is a poor measure. If the skew matters, front-ends stop serving.
	a.reportAll(ClockSkew, Notice, "clocks seem to be off: %s", skewed)
}

// paths counts a server as down if this observer cannot use it, or most front-ends cannot.
func (a *assessment) paths(e cluster.EnclosureID, probe cluster.EnclosureStatus) (paths []Path) {
	report := probe.Report
	for i, addr := range a.Map.Enclosures[e].Servers {
		complaints := count(a.Peers, func(p cluster.Peer) bool {
			return p.Silent < silentAfter && slices.Contains(p.DeadPaths, cluster.Path{Enclosure: e, Server: i})
		})
		state := Up
		if i >= len(report.Paths) || !report.Paths[i] || 2*complaints > len(a.Peers) {
			state = Down
		}
		path := Path{Addr: addr, State: state}
		if i < len(probe.Descriptions) {
			path.Release = probe.Descriptions[i].ServerRelease
		}
		paths = append(paths, path)
	}
	return paths
}

func (a *assessment) describeDrive(id cluster.DriveID) Drive {
	d := a.Map.Drives[id]
	drive := Drive{Name: a.Map.DriveName(id), ID: id, State: Up, Slot: d.Slot}
	probe := a.Inspection.Enclosures[d.Enclosure]
	if reports := probe.Report.Drives; int(d.Slot) < len(reports) && !reports[d.Slot].Lost {
		drive.Size = reports[d.Slot].Size
	}
	if described := describe(probe).Drives; int(d.Slot) < len(described) {
		drive.Path, drive.Error = described[d.Slot].Path, described[d.Slot].Error
	}
	if a.contents != nil && int(id) < len(a.contents.driveBytes) {
		l := a.Map.Layout
		room := int64(d.BulkZones)*l.BulkZoneSize + int64(l.BufferZones)*l.BufferZoneSize
		drive.Fill = new(Space{a.contents.driveBytes[id], room}.Fill())
	}
	return drive
}

// describe returns what an enclosure has said of itself through any of its servers.
func describe(probe cluster.EnclosureStatus) fabric.Description {
	for _, description := range probe.Descriptions {
		if description.Release != "" {
			return description
		}
	}
	return fabric.Description{}
}

// filling reports whether a drive holds a copy of some metadata that is not yet trusted.
func (a *assessment) filling(id cluster.DriveID) bool {
	return slices.ContainsFunc(a.Map.Groups, func(g cluster.Group) bool {
		return slices.ContainsFunc(g.Members, func(x cluster.Member) bool { return x.Drive == id && x.State != cluster.Full })
	})
}

// judgeSlowness names the nodes that answer, but far more slowly than they should.
func (a *assessment) judgeSlowness() {
	var enclosures, frontends []string
	for _, e := range a.Map.Avoided() {
		if a.Inspection.Enclosures[e].Err == nil {
			enclosures = append(enclosures, e.Name())
		}
	}
	for _, p := range a.Peers {
		if p.Starved {
			frontends = append(frontends, p.Name)
		}
	}
	a.reportAll(EnclosureSlow, Degraded, "far slower than the others, and avoided: %s", enclosures)
	a.reportAll(FrontendSlow, Notice, "stopped for most of the time: %s", frontends)
}
