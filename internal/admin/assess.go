package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/floating"
	"shoal/internal/fs"
	"shoal/internal/stripe"
)

const (
	// fullRedundancy is how many drives a healthy cluster can lose.
	fullRedundancy = 2
	// An enclosure that has been silent for writtenOff, and whose contents have
	// been rebuilt elsewhere, no longer counts against the cluster.
	writtenOff = 30 * time.Second
	// rotRemembered is how long a drive that has rotted stays a notice.
	rotRemembered = 24 * time.Hour
)

// evidence is all that a status is made from.
type evidence struct {
	*cluster.Inspection
	// contents is nil if the tree could not be read, for the reason in contentsErr.
	contents    *contents
	contentsErr error
}

// contents is what the tree says about the data.
type contents struct {
	health                 stripe.Health
	data, metadata, buffer Space
	segmentSize            int64 // see stripe.Usage
	addresses              []floating.Address
	driveBytes             []int64 // by DriveID; nil unless the drives were measured
	projects               []fs.Project
}

// An assessment turns evidence into a status. It does no I/O.
type assessment struct {
	evidence
	Status
}

func newStatus(now time.Time) Status {
	return Status{
		Time: now, Problems: []Problem{}, Frontends: []Frontend{}, Addresses: []floating.Address{}, Enclosures: []Enclosure{},
		Releases: []Release{}, Features: []cluster.Feature{},
	}
}

func unreachable(err error) Status {
	a := assessment{Status: newStatus(time.Now())}
	code := ClusterUnreachable
	if errors.Is(err, cluster.ErrFormatVersion) {
		code = WrongBuild
	}
	a.report(code, Unavailable, "%v", err)
	a.conclude()
	return a.Status
}

func assess(e evidence) Status {
	a := assessment{e, newStatus(e.Now)}
	a.Epoch, a.Traffic = e.Map.Epoch, clusterTraffic(e.Peers)
	a.judgeService()
	protected := a.judgeRedundancy()
	a.judgePages()
	a.judgeHardware(protected)
	a.judgeFrontends()
	a.judgeSlowness()
	a.judgeDelays()
	a.judgeAddresses()
	a.judgeHosts()
	a.judgeSpace()
	a.judgeReleases()
	a.judgeProjects()
	a.conclude()
	return a.Status
}

func (a *assessment) report(code Code, severity Severity, format string, args ...any) {
	a.Problems = append(a.Problems, Problem{code, severity, fmt.Sprintf(format, args...), nextSteps[code]})
}

// reportAll reports a problem if it has any instances.
func (a *assessment) reportAll(code Code, severity Severity, format string, names []string) {
	if len(names) > 0 {
		a.report(code, severity, format, some(names))
	}
}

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

// readable reports whether the map is true and lets the whole tree be read.
func readable(in *cluster.Inspection) bool {
	return in.Quorum && !in.Behind && in.Map.CopyTolerance() >= 0 &&
		!slices.ContainsFunc(in.Map.Drives, func(d cluster.Drive) bool { _, recorded := observe(in, d); return !recorded })
}

func (a *assessment) intactWitnesses() int {
	return count(a.Witnesses, func(w cluster.WitnessStatus) bool { return w.Err == nil })
}

func (a *assessment) anySilent() bool {
	return slices.ContainsFunc(a.Map.Drives, func(d cluster.Drive) bool { return d.State == cluster.Silent })
}

// beyondHope reports whether no drive that may return has a group's cells.
func (a *assessment) beyondHope(g cluster.Group) bool {
	return g.Lost && !a.Map.AwaitsDrive(g)
}

// missingSoleCopies names the drives that an operator would have to give up.
func (a *assessment) missingSoleCopies() (names []string) {
	for _, g := range a.Map.Groups {
		for _, id := range a.Map.MissingSoleCopies(g) {
			names = append(names, a.Map.DriveName(id))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (a *assessment) judgeService() {
	if a.MayBeCopy {
		a.report(NoQuorum, Unavailable, "an enclosure with three of the map's witnesses has restarted while another is silent, so it cannot be told from a copy")
	} else if !a.Quorum {
		a.report(NoQuorum, Unavailable, "only %d of the map's %d witnesses answer and are intact", a.intactWitnesses(), len(a.Witnesses))
	} else if a.Behind {
		a.report(MapRolledBack, Unavailable, "drives have served a later map than any witness remembers")
	}
	groups := a.Map.Groups
	if n := count(groups, a.beyondHope); n > 0 {
		a.report(MetadataLost, Damaged, "%d of %d groups of metadata have no copy left", n, len(groups))
	}
	if errors.Is(a.contentsErr, cell.ErrDamaged) && !slices.ContainsFunc(groups, func(g cluster.Group) bool { return g.Lost }) {
		a.report(MetadataLost, Damaged, "%v", a.contentsErr)
	}
	if n := count(groups, func(g cluster.Group) bool { return !a.beyondHope(g) && !a.Map.Usable(g) }); n > 0 {
		awaited := "a drive with room for another copy"
		if !slices.ContainsFunc(groups, func(g cluster.Group) bool { return !a.beyondHope(g) && !a.Map.Readable(g) }) {
			awaited += ", and serve only reads"
		} else if names := a.missingSoleCopies(); names != nil {
			awaited = "what was on " + strings.Join(names, ", ") + "; the copy that is left has every acked change, but perhaps not all that were read"
		} else if a.anySilent() {
			awaited = "a silent drive"
		} else if slices.ContainsFunc(a.Map.Drives, func(d cluster.Drive) bool { return d.Misplaced && !d.Gone() }) {
			awaited = "a misplaced drive"
		} else if a.Copies() != nil {
			awaited = "a copy to be adopted"
		} else if slices.ContainsFunc(groups, func(g cluster.Group) bool { return g.Lost }) {
			awaited = "a lost drive to come back"
		}
		a.report(MetadataUnavailable, Unavailable, "%d of %d groups of metadata wait for %s", n, len(groups), awaited)
	}
	if a.contents == nil {
		return
	}
	h := a.contents.health
	damaged, missing, severity := h.Damaged.Segments, h.Unavailable, Damaged
	if slices.ContainsFunc(a.Map.Drives, cluster.Drive.MayReturn) {
		damaged, severity = damaged-h.Curable.Segments, Unavailable
		missing.Segments, missing.Bytes = missing.Segments+h.Curable.Segments, missing.Bytes+h.Curable.Bytes
	}
	if damaged > 0 {
		a.report(DataDamaged, Damaged, "%d segments hold data that cannot be decoded", damaged)
	}
	if missing.Segments > 0 {
		a.report(DataUnavailable, severity, "about %s of data has more than two strips missing", Size(missing.Bytes))
	}
}

// judgePages tells of the single pages that scrubs could not read.
func (a *assessment) judgePages() {
	isAwaited := func(p cluster.LostPage) bool {
		return slices.ContainsFunc(a.Map.Groups[p.Group].Absent, a.Map.MayReturn)
	}
	isLost := func(p cluster.LostPage) bool { return p.WrittenOff || !isAwaited(p) }
	if n := count(a.Map.LostPages, isLost); n > 0 && !a.has(MetadataLost) {
		a.report(MetadataLost, Damaged, "at least %d pages of metadata have no sound copy left", n)
	}
	if n := count(a.Map.LostPages, isAwaited); n > 0 && !a.has(MetadataUnavailable) {
		a.report(MetadataUnavailable, Unavailable, "at least %d pages of metadata are damaged, and their rebuild waits for a lost drive to come back", n)
	}
}

func (a *assessment) has(code Code) bool {
	return slices.ContainsFunc(a.Problems, func(p Problem) bool { return p.Code == code })
}

// judgeRedundancy reports whether everything is known to be fully protected.
func (a *assessment) judgeRedundancy() bool {
	if a.contents == nil {
		if len(a.Problems) == 0 {
			a.report(RedundancyUnknown, Degraded, "%v", a.contentsErr)
		}
		return false
	}
	h := a.contents.health
	witnessesMissing := len(a.Witnesses) - a.intactWitnesses()
	rotting := count(a.Map.Drives, func(d cluster.Drive) bool { return d.OnProbation(a.Now) })
	byCopies := max(0, min(a.Map.CopyTolerance(), h.Margin(), fullRedundancy-max(witnessesMissing, h.MostDoubted, rotting)))
	canLose := max(0, min(byCopies, a.Map.Tolerance()))
	if canLose < byCopies {
		// Every page has its copies, and reads would go on. But a healthy verdict promises that writes would too.
		loss := "two more drives"
		if canLose == 0 {
			loss = "one more drive"
		}
		a.report(SpareRoomLow, Degraded, "after losing %s, some metadata could have no room for its copies, and take no writes", loss)
	}
	a.CanLose = &canLose
	a.CanLoseEnclosure = new(byCopies == fullRedundancy && a.Map.CanLoseEnclosure())

	left := Rebuild{
		BytesLeft:  h.ToRebuild + h.ToVerify,
		GroupsLeft: count(a.Map.Groups, func(g cluster.Group) bool { return !g.Whole() }),
	}
	if left != (Rebuild{}) {
		if a.Traffic.RebuiltBytes > 0 {
			left.SecondsLeft = float64(left.BytesLeft) / a.Traffic.RebuiltBytes
		}
		a.Rebuild = &left
	}

	var short []string
	if exposed := h.CanLose[0].Segments + h.CanLose[1].Segments; exposed > 0 {
		short = append(short, fmt.Sprintf("%d segments of data lack parity", exposed))
	}
	if h.ToVerify > 0 {
		short = append(short, Size(h.ToVerify)+" on doubted drives is unverified")
	}
	if n := count(a.Map.Groups, func(g cluster.Group) bool { return a.Map.GroupTolerance(g) < fullRedundancy }); n > 0 {
		short = append(short, fmt.Sprintf("%d parts of the metadata lack a trusted copy", n))
	}
	if rotting > 0 {
		short = append(short, fmt.Sprintf("%d drives may still be rotting", rotting))
	}
	if witnessesMissing > 0 {
		short = append(short, fmt.Sprintf("%d of the map's %d copies are missing", witnessesMissing, len(a.Witnesses)))
	}
	if len(short) == 0 && h.Margin() >= 0 && byCopies < fullRedundancy {
		short = append(short, "data on doubted drives has yet to be moved or verified")
	}
	a.reportAll(RedundancyReduced, Degraded, "%s", short)
	return len(short) == 0 && byCopies == fullRedundancy
}

// judgeHardware holds dead hardware against the cluster only while it is missed.
func (a *assessment) judgeHardware(protected bool) {
	var down, deadPaths, lone, split, lost, copied, restarted, rotted, draining, skewed []string
	recentlyDown := false
	copies := a.Copies()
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
			case state == cluster.Silent:
				drive.State, recentlyDown = Silent, recentlyDown || a.Now.Sub(d.Since) < writtenOff
			case slices.Contains(copies, id):
				drive.State, copied = Lost, append(copied, fmt.Sprintf("%s (%s)", drive.Name, drive.Path))
			case displaced(a.Inspection, d):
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

func (a *assessment) judgeFrontends() {
	if used := a.Map.NextSession; used > cluster.MaxSessionID/8 {
		a.report(SessionsLow, Notice, "%d of the cluster's %d session numbers have been used", used-1, cluster.MaxSessionID)
	}
	var down []string
	for _, p := range a.Peers {
		if p.Tool {
			continue
		}
		f := Frontend{Name: p.Name, Session: p.ID, State: Serving, Release: p.Release, Traffic: clusterTraffic([]cluster.Peer{p})}
		if p.Silent >= silentAfter {
			f.State = Silent
		} else if !p.Serving {
			f.State = OutOfService
		}
		if f.State != Serving {
			down = append(down, fmt.Sprintf("%s is %s", f.Name, f.State))
		}
		a.Frontends = append(a.Frontends, f)
	}
	slices.SortStableFunc(a.Frontends, func(x, y Frontend) int { return compareNames(x.Name, y.Name) })
	if len(down) < len(a.Frontends) {
		a.reportAll(FrontendDown, Notice, "%s", down)
	} else if a.Quorum {
		a.report(NoFrontend, Unavailable, "no front-end is serving")
	}
}

// compareNames puts shorter names first, and so fe9 before fe10.
func compareNames(x, y string) int { return cmp.Or(cmp.Compare(len(x), len(y)), cmp.Compare(x, y)) }

func (a *assessment) judgeAddresses() {
	if a.contents == nil {
		return
	}
	var vacant []string
	for _, addr := range a.contents.addresses {
		if !slices.ContainsFunc(a.Frontends, func(f Frontend) bool { return f.Session == addr.Session && f.State == Serving }) {
			addr.Frontend, addr.Session, vacant = "", 0, append(vacant, addr.Addr.String())
		}
		a.Addresses = append(a.Addresses, addr)
	}
	a.reportAll(AddressVacant, Notice, "no front-end answers at %s", vacant)
}

func (a *assessment) conclude() {
	slices.SortStableFunc(a.Problems, func(x, y Problem) int {
		return slices.Index(severities, y.Severity) - slices.Index(severities, x.Severity)
	})
	a.Verdict = Healthy
	if len(a.Problems) > 0 && a.Problems[0].Severity != Notice {
		a.Verdict = a.Problems[0].Severity
	}
	a.Healthy = a.Verdict == Healthy
	a.keepWhatIsNeeded()

	switch {
	case a.Verdict == Damaged:
		a.Summary = "Some data cannot be read."
	case a.Verdict == Unavailable:
		a.Summary = "Some requests wait or fail. Nothing is known to be lost."
	case a.CanLose == nil:
		a.Summary = "It is not yet known how many more drives can be lost."
	case *a.CanLose == 0 && a.has(SpareRoomLow):
		a.Summary = "Serving, but losing one more drive could stop writes."
	case *a.CanLose == 2 && a.has(SpaceFull):
		a.Summary = "Full: writes are refused. What is stored is safe, and any 2 drives can be lost."
	default:
		serving := "Serving"
		if a.Delays != nil {
			serving = "Serving slowly"
		}
		a.Summary = serving + [...]string{
			", but losing one more drive could lose data.",
			". Any 1 more drive can be lost.",
			", fully protected. Any 2 drives can be lost.",
		}[*a.CanLose]
	}
}

// keepWhatIsNeeded withdraws the advice to replace or retire missing hardware, while that
// hardware may hold the only copy of something.
func (a *assessment) keepWhatIsNeeded() {
	isNeeded := slices.ContainsFunc(a.Problems, func(p Problem) bool {
		return slices.Contains([]Code{MetadataLost, DataDamaged, NoQuorum, MapRolledBack, MetadataUnavailable, DataUnavailable}, p.Code)
	})
	for i, p := range a.Problems {
		if isNeeded && (p.Code == DriveLost || p.Code == EnclosureDown) {
			a.Problems[i].Next = nextStepIfNeeded
		}
		if a.has(DriveCopied) && slices.Contains([]Code{NoQuorum, MetadataUnavailable, DataUnavailable}, p.Code) {
			a.Problems[i].Next = nextStepIfCopied
		}
	}
}

func count[T any](items []T, counts func(T) bool) (n int) {
	for _, item := range items {
		if counts(item) {
			n++
		}
	}
	return n
}
