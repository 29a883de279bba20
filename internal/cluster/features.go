package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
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

// CountedNames has a file count its names in the trash, and stay for as long as it has any.
// knownFeatures says when it is off. See journal/bugs/cuddy6-file-expires-before-its-name.md.
const CountedNames Feature = "counted-names"

// DelayedPurges has the sweep spare an item of the trash that has only just expired, or that a restore may yet choose.
// knownFeatures says when it is off. See journal/bugs/ketch1-restore-fails-under-churn.md.
const DelayedPurges Feature = "delayed-purges"

// HiddenNameHandles gives other machines a second NFS handle for a file that Linux has hidden as .nfsXXXX.
// knownFeatures says when it is off. See journal/bugs/user7-removed-lock-file.md.
const HiddenNameHandles Feature = "hidden-name-handles"

// Seals marks the files whose next write must change the inode together with the chunks.
// knownFeatures says when it is off. See journal/design/seals.md.
const Seals Feature = "seals"

// LingeringFiles keeps a file that has lost its last name for as long as a native mount has it open.
// knownFeatures says when it is off. See journal/design/lingering-files.md.
const LingeringFiles Feature = "lingering-files"

// HeadStarts lets a request that keeps being overtaken on a record make its rivals wait.
// knownFeatures says when it is off. See journal/design/head-starts.md.
const HeadStarts Feature = "head-starts"

// SoleCopies has a group list the members from which it was read while it had no room for a third copy: see plan_sole.go.
// knownFeatures says when it is off. See journal/bugs/core3-reads-without-room.md.
const SoleCopies Feature = "sole-copies"

// Snapshots lets the map have cuts, and records keep the versions that they had at those: see cut.go.
// knownFeatures says when it is off. See journal/design/cuts.md.
const Snapshots Feature = "snapshots"

// NLMSenders tells apart the locks of Linux machines that have one host name and one address.
// knownFeatures says when it is off. See journal/bugs/edge8-one-name-behind-a-balancer.md.
const NLMSenders Feature = "nlm-senders"

// PrunedDirectories lets a put pass the pruning of its directory, and look there for the stamps of its own key.
// knownFeatures says when it is off. See journal/bugs/order2-put-into-a-pruned-directory.md.
const PrunedDirectories Feature = "pruned-directories"

// DirectoryLeases has a directory say whether native mounts may hold leases on it.
// knownFeatures says when it is off. See journal/design/directory-leases.md.
const DirectoryLeases Feature = "directory-leases"

// ProjectShares gives a project's record a weight, and limits on its bytes and operations a second.
// knownFeatures says when it is off. See journal/design/fair-sharing.md.
const ProjectShares Feature = "project-shares"

// FenceLists has the rename of a directory fence the busy ones below it, whose PUTs and DELETEs then claim nothing.
// That halves their swaps. knownFeatures says when it is off. See journal/design/fence-lists.md.
const FenceLists Feature = "fence-lists"

// BusyFiles lets the overwrites of a file that many sessions write leave its inode alone.
// That multiplies their rate. knownFeatures says when it is off. See journal/design/busy-files.md.
const BusyFiles Feature = "busy-files"

// SpanReferences lets a segment of the buffer record the spans of files that it holds bytes for, and not each piece.
// That saves most small writes a swap. knownFeatures says when it is off. See journal/design/span-references.md.
const SpanReferences Feature = "span-references"

// SlowEnclosures lets the map avoid an enclosure that is far slower than the others: see slow.go.
// knownFeatures says when it is off. See journal/design/slow-enclosures.md, which has what it gains.
const SlowEnclosures Feature = "slow-enclosures"

// NarrowKeys lets an access key be granted a prefix, and expire.
// knownFeatures says when it is off. See journal/design/s3-users.md.
const NarrowKeys Feature = "narrow-keys"

// HeldLimits refuses the writers of a project whose trash, snapshots and lingering files hold too much.
// knownFeatures says when it is off. See journal/design/held-bytes.md.
const HeldLimits Feature = "held-limits"

// MapLeases has a change to a file wait for the native mounts that have mapped it, which may then merge their pages with it.
// knownFeatures says when it is off. See journal/design/map-leases.md.
const MapLeases Feature = "map-leases"

// Xattrs gives files and directories extended attributes.
// knownFeatures says when it is off. See journal/design/extended-attributes.md.
const Xattrs Feature = "xattrs"

// VouchedBuckets has a chmod that closes the root change every bucket first, so that reads by key need not check the root.
// That saves each of them a page. knownFeatures says when it is off. See journal/design/steps-of-a-small-file.md.
const VouchedBuckets Feature = "vouched-buckets"

// DistinctNFSClients tells apart NFS clients that look alike: the processes that use libnfs, and machines of one name behind a balancer.
// knownFeatures says when it is off. See journal/bugs/export2-libnfs-processes-taken-for-each-other.md.
const DistinctNFSClients Feature = "distinct-nfs-clients"

// FencedMounts lets native mounts say what their changes count on: marks on map leases, and the time of a file's last truncation.
// No mount of this build starts without it. See journal/bugs/native9-pages-are-stored-before-their-answer.md.
const FencedMounts Feature = "fenced-mounts"

// ExportSecrets lets an export's rule demand a secret of whoever mounts it.
// knownFeatures says when it is off. See journal/bugs/limit1-pods-mount-every-volume.md.
const ExportSecrets Feature = "export-secrets"

// Columns lets a stripe skip the enclosures that have a backlog, so that no write waits for the slowest.
// knownFeatures says when it is off. See journal/design/columns.md, which has what it gains.
const Columns Feature = "columns"

// knownFeatures lists the features of this build, the oldest first. It only grows,
// so its length is all that a session need tell the others.
//
// An upgraded cluster has the new ones off, so that its nodes can go back to the old build. Each one's comment
// says what it gains. Turn them on with 'shoal upgrade' once every node runs this build. See
// journal/design/upgrades.md.
var knownFeatures = []Feature{
	// These are retired: see map_retired.go.
	"write-receipts",
	"nlm-owners-by-address",
	"absent-members",
	"exact-restores",
	"hidden-links",
	"save-times",
	"wide-totals",
	"keys-in-trash",
	"linux-hidden-links",
	"names-outside",
	"atomic-bucket-removal",
	"foreign-names",

	CountedNames,
	DelayedPurges,
	HiddenNameHandles,
	Seals,
	LingeringFiles,
	HeadStarts,
	SoleCopies,
	Snapshots,
	NLMSenders,
	PrunedDirectories,
	DirectoryLeases,
	ProjectShares,
	FenceLists,
	BusyFiles,
	SpanReferences,
	SlowEnclosures,
	NarrowKeys,
	HeldLimits,
	"ordered-puts", // It no longer changes anything. See journal/bugs/rival2-put-lost-to-a-fast-clock.md.
	MapLeases,
	Xattrs,
	VouchedBuckets,
	DistinctNFSClients,
	FencedMounts,
	ExportSecrets,
	Columns,
}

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
func EnableFeatures() Change {
	return Change{apply: func(s *Session, d *draft) error {
		missing := d.MissingFeatures()
		if len(missing) == 0 {
			return nil
		}
		// With every front-end stopped, nobody else evicts those that were killed.
		d.evict(s.longSilent(s.life, d.base)...)
		for _, x := range d.Sessions {
			if x.KnownFeatures < len(knownFeatures) {
				return refuse("%s runs release %s, which lacks the feature %q: upgrade or stop it first",
					x.Name, x.Release, knownFeatures[x.KnownFeatures])
			}
		}
		d.Features = slices.Concat(d.Features, missing)
		return nil
	}}
}

// CanCountLinks reports whether inodes may have all their counts of hard links.
func (m *Map) CanCountLinks() bool { return m.Has(CountedNames) }

// NoteLinksCounted sets LinksCounted.
func NoteLinksCounted() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.LinksCounted = true
		return nil
	}}
}
