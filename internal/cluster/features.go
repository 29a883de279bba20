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
// A feature is enabled only in the successor of a map whose sessions all know it, and
// a build refuses to decode a map with one that it does not know, so it cannot join
// later. Joining and enabling both take an epoch, so one always sees the other.
//
// Nothing may be written in a feature's format unless Map.Has it. A reader must accept
// that format regardless, because the writer may have learned of the epoch sooner.
type Feature string

// WriteReceipts adds the records by which a write that is sent again takes effect only once.
// knownFeatures says when it is off. See journal/bugs/known8-resent-write.md.
const WriteReceipts Feature = "write-receipts"

// NLMOwnersByAddress makes the address that an NLM client called a part of a lock's owner.
// knownFeatures says when it is off. See journal/bugs/mount3-nlm-owners-by-address.md.
const NLMOwnersByAddress Feature = "nlm-owners-by-address"

// AbsentMembers lets a group remember every member that it has replaced, and have
// from one to MaxMembers members: see absent.go.
// knownFeatures says when it is off. See journal/bugs/repair1-replaced-copies.md.
const AbsentMembers Feature = "absent-members"

// ExactRestores adds the plans of restores, and the inodes that keep one name of several in the trash.
// knownFeatures says when it is off. See journal/bugs/fs4-restore-run-again.md.
const ExactRestores Feature = "exact-restores"

// HiddenLinks has an inode count the names under which native mounts keep it open.
// knownFeatures says when it is off. See journal/bugs/user7-removed-lock-file.md.
const HiddenLinks Feature = "hidden-links"

// SaveTimes has an inode keep the ctime that it had before one of several names changed.
// knownFeatures says when it is off. See journal/bugs/again3-removed-tree-comes-back.md.
const SaveTimes Feature = "save-times"

// WideTotals lets a project's record hold sums of 2^64 bytes and more.
// knownFeatures says when it is off. See journal/bugs/fs10-sparse-files-and-quotas.md.
const WideTotals Feature = "wide-totals"

// KeysInTrash counts a directory whose key has been deleted as an item of its project's trash.
// knownFeatures says when it is off. See journal/bugs/admin8-directory-keys-in-the-trash.md.
const KeysInTrash Feature = "keys-in-trash"

// LinuxHiddenLinks has an inode say which machine's Linux client keeps it open under a hidden name.
// knownFeatures says when it is off. See journal/bugs/user7-removed-lock-file.md.
const LinuxHiddenLinks Feature = "linux-hidden-links"

// NamesOutside has a file of a project count the names that it had elsewhere when it was adopted.
// knownFeatures says when it is off. See journal/bugs/admin4-file-leaves-its-project.md.
const NamesOutside Feature = "names-outside"

// AtomicBucketRemoval takes a bucket away at one instant, with its links and its empty directories.
// knownFeatures says when it is off. See journal/bugs/sec6-refused-delete-bucket.md.
const AtomicBucketRemoval Feature = "atomic-bucket-removal"

// ForeignNames notes the names that a file has in other projects than its own.
// knownFeatures says when it is off. See journal/bugs/admin4-file-leaves-its-project.md.
const ForeignNames Feature = "foreign-names"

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

// SoleCopies has a group list the members from which it was read while it had no room for a third copy: see sole.go.
// knownFeatures says when it is off. See journal/bugs/core3-reads-without-room.md.
const SoleCopies Feature = "sole-copies"

// Snapshots lets the map have cuts, and records keep the versions that they had at those: see cut.go.
// knownFeatures says when it is off. See journal/design/cuts.md.
const Snapshots Feature = "snapshots"

// NLMSenders tells apart the locks of Linux machines that have one host name and one address.
// knownFeatures says when it is off. See journal/bugs/edge8-one-name-behind-a-balancer.md.
const NLMSenders Feature = "nlm-senders"

// knownFeatures lists the features of this build, the oldest first. It only grows,
// so its length is all that a session need tell the others.
//
// An upgraded cluster has the new ones off, so that its nodes can go back to the old build. They fix bugs;
// no gain in speed was measured. Turn them on with 'shoal upgrade' once every node runs this build. See
// journal/design/upgrades.md.
var knownFeatures = []Feature{
	WriteReceipts,
	NLMOwnersByAddress,
	AbsentMembers,
	ExactRestores,
	HiddenLinks,
	SaveTimes,
	WideTotals,
	KeysInTrash,
	LinuxHiddenLinks,
	NamesOutside,
	AtomicBucketRemoval,
	ForeignNames,
	CountedNames,
	DelayedPurges,
	HiddenNameHandles,
	Seals,
	LingeringFiles,
	HeadStarts,
	SoleCopies,
	Snapshots,
	NLMSenders,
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

// withPostedFeatures returns m with the features that the signposts in reach say have been enabled since.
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
		// That feature would misread such a map, and can wait for the next upgrade.
		isPremature := f == AbsentMembers && slices.ContainsFunc(m.Groups, Group.reliesOnForebears)
		if posted.Has(f) && !isPremature {
			next.Features = append(slices.Clip(next.Features), f)
		}
	}
	return &next, context.Cause(ctx)
}

// EnableFeatures enables every feature of this build, for good.
func EnableFeatures() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		missing := d.MissingFeatures()
		if len(missing) == 0 {
			return nil
		}
		for _, s := range d.Sessions {
			if s.KnownFeatures < len(knownFeatures) {
				return refuse("%s runs release %s, which lacks the feature %q: upgrade or stop it first",
					s.Name, s.Release, knownFeatures[s.KnownFeatures])
			}
		}
		d.forgetForebearsGivenUp()
		if !d.Has(AbsentMembers) && slices.ContainsFunc(d.Groups, Group.reliesOnForebears) {
			return refuse("some metadata is being rebuilt: wait until 'shoal status' says healthy, or mend what it reports")
		}
		d.Features = slices.Concat(d.Features, missing)
		return nil
	}}
}

// CanCountLinks reports whether inodes may have all their counts of hard links.
func (m *Map) CanCountLinks() bool {
	return m.Has(NamesOutside) && m.Has(ForeignNames) && m.Has(CountedNames)
}

// NoteLinksCounted sets LinksCounted.
func NoteLinksCounted() Change {
	return Change{apply: func(_ *Session, d *draft) error {
		d.LinksCounted = true
		return nil
	}}
}
