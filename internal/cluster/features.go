package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Feature is an addition to the formats that older builds would misread, or would
// destroy by rewriting. That includes any new field of the Map.
//
// Invariant: no session lives under a map that has a feature which it does not know.
// A feature is enabled only in the map after a map whose sessions all know it, and
// a build refuses to decode a map with one that it does not know, so it cannot join
// later. Joining and enabling both take an epoch, so one always sees the other.
//
// Nothing may be written in a feature's format unless Map.Has it. A reader must accept
// that format regardless, because the writer may have learned of the epoch sooner.
type Feature string

// LateResends keeps the receipts of a front-end's last seconds for a day after its death: see map_unanswered.go.
// It also has the answers to Linux's last calls stored many to a record, so that the end of a job slows nobody.
// newFeatures says when it is off. See journal/bugs/limit3-resend-after-a-long-cut.md.
const LateResends Feature = "late-resends"

// SnapshotAncestors has a snapshot record the directories above its project, so that renaming those hides it from nobody.
// newFeatures says when it is off. See journal/bugs/export5-project-brings-its-past-into-an-export.md.
const SnapshotAncestors Feature = "snapshot-ancestors"

// HungDrives lets the map make one drive Silent while its disk hangs, which then holds writes up for about a second and not for 20.
// It also lets a disk that crawls have its enclosure avoided within seconds: see slow_syncs.go.
// newFeatures says when it is off. See journal/design/hung-drives.md.
const HungDrives Feature = "hung-drives"

// Columns lets a stripe skip the enclosures that have a backlog, so that no write waits for the slowest.
// newFeatures says when it is off. See journal/design/columns.md, which has what it gains.
const Columns Feature = "columns"

// SnapshotMarkers has every marker of an S3 listing name its snapshot. An earlier build would take that for a part of the key.
// newFeatures says when it is off. See journal/bugs/pub1-missing-snapshot-lists-as-empty.md.
const SnapshotMarkers Feature = "snapshot-markers"

// OneCopy lets a lookup read one copy of a page, the quickest, in place of all three. Every session must then keep the rule in fence.go.
// newFeatures says when it is off. See journal/design/one-copy-lookups.md, which has what it gains.
const OneCopy Feature = "one-copy"

// ChangeMarks has writers mark where they change a project that has snapshots, so that a diff reads only those places.
// newFeatures says when it is off. See journal/design/change-marks.md, which has what it gains.
const ChangeMarks Feature = "change-marks"

// WorkLists has sessions record where they leave garbage, which then goes within minutes in a namespace of any size.
// newFeatures says when it is off. See journal/design/work-list.md.
const WorkLists Feature = "work-lists"

// Jobs lets the front-ends share the work on a whole tree. Without it, each such job runs on one machine.
// newFeatures says when it is off. See journal/design/jobs.md, which has what it gains.
const Jobs Feature = "jobs"

// Replicas lets the cluster keep the schedules by which projects are copied to other stores.
// newFeatures says when it is off. See journal/design/replication.md, which has what it gains.
const Replicas Feature = "replicas"

// History keeps in the cluster who has run each command that changes it. Without it, each machine keeps its own records.
// newFeatures says when it is off. See journal/design/history.md.
const History Feature = "history"

// PipelinedUpdates lets an update of a shared page read one copy, and build on a version that has yet to reach the others.
// newFeatures says when it is off. See journal/design/pipelined-updates.md, which has what it gains.
const PipelinedUpdates Feature = "pipelined-updates"

// SortedUploads keeps multipart uploads in the order of their keys, so that a page of their listing need not read them all.
// newFeatures says when it is off. See journal/design/sorted-uploads.md, which has what it gains.
const SortedUploads Feature = "sorted-uploads"

// Imports lets 'shoal import' leave a note in the tag of each inode that it makes, by which it resumes and catches up.
// newFeatures says when it is off. See journal/design/import.md, which has what it gains.
const Imports Feature = "imports"

// newFeatures lists those that this build can do without, the oldest first. Add each at the end.
//
// An upgraded cluster has them off, so that its nodes can go back to the last release. Each one's comment
// says what it gains. Turn them on with 'shoal upgrade' once every node runs this build. See
// journal/design/upgrades.md.
var newFeatures = []Feature{
	LateResends,
	SnapshotAncestors,
	HungDrives,
	Columns,
	SnapshotMarkers,
	OneCopy,
	ChangeMarks,
	WorkLists,
	Jobs,
	Replicas,
	History,
	PipelinedUpdates,
	SortedUploads,
	Imports,
}

// knownFeatures only grows, so its length is all that a session need tell the others.
var knownFeatures = slices.Concat(floorFeatures, newFeatures)

// KnownFeatures returns the features of this build. A new cluster has them all.
func KnownFeatures() []Feature { return slices.Clone(knownFeatures) }

// Has reports whether a feature has been enabled.
func (m *Map) Has(f Feature) bool { return slices.Contains(m.Features, f) }

// MissingFeatures returns the features of this build that have yet to be enabled.
func (m *Map) MissingFeatures() []Feature { return slices.DeleteFunc(KnownFeatures(), m.Has) }

func (m *Map) checkFeatures() error {
	for _, f := range m.Features {
		if !slices.Contains(knownFeatures, f) {
			return fmt.Errorf("%w: it uses the feature %q; run the release that enabled it, or a later one", ErrFormatVersion, f)
		}
	}
	return nil
}

func (m *Map) checkPageFormats() error {
	for id, g := range m.Groups {
		if g.PageFormat != 0 {
			return fmt.Errorf("%w: the pages of its group %d have the later format %d; run the release that wrote them, or a later one",
				ErrFormatVersion, id, g.PageFormat)
		}
	}
	return nil
}

// withPostedFeatures returns m with the features that the bootstrap records in reach say have been enabled since.
// Their records may be anywhere, so the builds that lack them must stay out.
func withPostedFeatures(ctx context.Context, l *links, m *Map) (*Map, error) {
	var drives []DriveID
	for _, e := range enclosureIDs(m.Enclosures) {
		drives = append(drives, m.DrivesOf(e)...)
	}
	// A recovery is made with whichever drives answer.
	lists, _ := gather(ctx, drives, func(id DriveID) ([]Feature, error) { return l.port(m, id).readFeatures() }, nil)
	posted := &Map{Features: slices.Concat(slices.Collect(maps.Values(lists))...)}
	if err := posted.checkFeatures(); err != nil {
		return nil, err
	}
	next := *m
	for _, f := range m.MissingFeatures() {
		if posted.Has(f) {
			next.Features = append(slices.Clip(next.Features), f)
		}
	}
	return &next, context.Cause(ctx)
}

// EnableFeatures enables every feature of this build, for good.
func EnableFeatures() Change { return enable(knownFeatures, "upgrade or stop it first") }

// enable takes the first few of knownFeatures. The remedy is for a session that lacks one.
func enable(features []Feature, remedy string) Change {
	return Change{apply: func(s *Session, d *draft) error {
		missing := slices.DeleteFunc(slices.Clone(features), d.Has)
		if len(missing) == 0 {
			return nil
		}
		// With every front-end stopped, nobody else evicts those that were killed.
		dead := s.longSilent(s.life, d.base)
		d.noteDeaths(dead, time.Time{}, s.Now())
		d.evict(dead...)
		for _, x := range d.Sessions {
			if x.KnownFeatures < len(features) {
				return refuse("%s runs release %s, which lacks the feature %q: %s", x.Name, x.Release, features[x.KnownFeatures], remedy)
			}
		}
		if slices.Contains(missing, LateResends) {
			d.LateResendsFrom = s.Now().UTC()
		}
		if slices.Contains(missing, OneCopy) {
			d.Fenced = d.Epoch
		}
		d.Features = slices.Concat(d.Features, missing)
		return nil
	}}
}
