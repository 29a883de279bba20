package fs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/lane"
	"shoal/internal/pace"
)

// Every call by path on a native mount depends on each directory above its file. So a mount may lease a directory:
// for MountLeaseTerm from when it asked, the directory keeps its name, its parent and its attributes.
//
// Nobody records who holds a lease, and nobody is called back. The inode only says that there may be some:
//
//  1. A front-end that is often asked about an unchanging directory marks it as leased.
//  2. Whoever reads that mark grants a lease, and writes nothing.
//  3. A commit that would break a lease is stopped. Its session marks the directory as revoking, waits out
//     one term, takes the mark off unless that has changed, and runs the transaction again.
//
// Invariant: no such commit takes effect while a lease lasts. That rests on the rates of clocks, and
// not on their readings. Anybody can finish a dead session's revocation, by waiting a term of its own.
//
// It would be simpler to commit at once, and hold back the ack. But others could see the change meanwhile, and
// build on it with acked changes that the mount would then miss. And every directory would pay, leased or not.
const (
	MountLeaseTerm = 20 * time.Millisecond
	// revocationWait allows for a mount whose clock runs slow, or has stood still for too short a time to notice.
	revocationWait = MountLeaseTerm + MountLeaseTerm/4

	// asksForLease cost a mount about as much time as one revocation does.
	asksForLease = 64
	// leaseRest is how long a directory must have gone without a change or a revocation to be marked.
	leaseRest = Time(250 * time.Millisecond)
	// maxRestDoublings bounds the longer rests that a slow transaction gets, if the mark keeps coming back.
	maxRestDoublings = 8
	// restAfterRefusal covers several of the tries that Linux makes every five seconds.
	restAfterRefusal = Time(30 * time.Second)
	// maxAskedDirs bounds the directories whose asks are being counted.
	maxAskedDirs = 1 << 16
)

// A DirView is what a native mount needs in order to walk through a directory.
type DirView struct {
	// Attr has Ino 0 if the directory has gone.
	Attr
	Parent Ino
	// Name leads to it from Parent. It is empty if only a lookup can tell.
	Name string
	// IsLeased says that all this holds for MountLeaseTerm, except that the mtime and ctime of a busy directory follow the clock.
	IsLeased, IsBusy bool
	// MayBeRemoved says that only a lookup can tell whether it is in a removed tree.
	MayBeRemoved bool
	// LaneKey is nil unless a crowd is changing the directory, and would do well to choose front-ends by lane.
	LaneKey *lane.Key
}

// ViewDirs reads many directories at once. The caller is waiting for the first, and expects to need the others.
func (f *FS) ViewDirs(ctx context.Context, dirs []Ino, wantsLeases bool) ([]DirView, error) {
	inodes, err := readInodes(f.db.View(ctx), dirs)
	now := f.now()
	views := make([]DirView, len(inodes))
	for i := range inodes {
		n := &inodes[i]
		if n.Kind != Directory || n.Is(schema.Removed) {
			continue
		}
		due := schema.Unleased
		if wantsLeases {
			due = leaseStateFor(n, now)
		}
		isLeased := due != schema.Unleased && due == n.MountLease.State()
		views[i] = DirView{Attr: n.AttrAt(now), Parent: n.Parent, IsLeased: isLeased, IsBusy: due == schema.LeasedBusy}
		views[i].MayBeRemoved = n.Is(mayBeInRemovedTree)
		if !n.HasFormerName() && !n.Is(schema.InRemovedTree|schema.IsDropBox) {
			views[i].Name = n.OwnName()
		}
		if n.Layout == schema.Wide && n.BusyUntil > now && f.session.Map().SharesLaneKey {
			views[i].LaneKey = f.laneKey()
		}
		if i == 0 && !isLeased && due != schema.Unleased && f.dirAsks.addsUpToLease(n) {
			f.offerLeases(n.Ino)
		}
	}
	return views, translate(err)
}

// leaseStateFor returns the kind of lease that would suit a directory.
func leaseStateFor(n *schema.Inode, now Time) schema.LeaseState {
	isPinned := n.Is(schema.MtimePinned | schema.Pinning)
	switch {
	case now < n.MountLease.WithheldUntil():
	case n.BusyUntil > max(n.Ctime, now+Time(MountLeaseTerm)) && !isPinned:
		return schema.LeasedBusy
	case now > max(n.BusyUntil, n.Ctime+leaseRest):
		return schema.LeasedQuiet
	}
	return schema.Unleased
}

// offerLeases takes step 1 in the background. It costs only speed if it fails.
func (f *FS) offerLeases(dir Ino) {
	if f.tight.Load() {
		return
	}
	f.leaseOffers.DoChan(fmt.Sprint(dir), func() (any, error) {
		return nil, f.rewriteInode(f.session.Context(), dir, func(n *schema.Inode) error {
			due, state := leaseStateFor(n, f.now()), n.MountLease.State()
			// A quiet lease may still be running in those states, and the busy mark would not protect it.
			wouldWeaken := due == schema.LeasedBusy && (state == schema.Revoking || state == schema.LeasedQuiet)
			if due != schema.Unleased && !wouldWeaken {
				n.MountLease = n.MountLease.With(due)
			}
			return nil
		})
	})
}

// askCounts counts how often each directory has been asked about since it last changed.
type askCounts struct {
	mu     sync.Mutex
	counts map[dirVersion]int
}

type dirVersion struct {
	dir   Ino
	ctime Time
}

func (a *askCounts) addsUpToLease(n *schema.Inode) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts == nil || len(a.counts) == maxAskedDirs {
		a.counts = map[dirVersion]int{}
	}
	version := dirVersion{n.Ino, n.Ctime}
	a.counts[version]++
	return a.counts[version]%asksForLease == 0
}

// dirIsLeased ends a transaction that must revoke a directory's leases first.
type dirIsLeased Ino

func (dirIsLeased) Error() string { return "native mounts may hold leases on the directory" }

// respectMountLeases is a txn.Inspector of every transaction.
func respectMountLeases(key, old, new []byte) error {
	if key[0] != keyspace.Inodes || len(key) != schema.InodeKeySize {
		return nil
	}
	ino, _, _ := schema.ParseKey(key)
	if !ino.IsDirectory() {
		return nil
	}
	before, after := schema.DecodeInode(ino, old), schema.DecodeInode(ino, new)
	if before.BreaksMountLease(&after) {
		return dirIsLeased(ino)
	}
	return nil
}

// revokeLeases takes step 3, for a transaction that has made so many revocations before.
func (f *FS) revokeLeases(dir Ino, earlier int) error {
	_, err, _ := f.revocations.Do(fmt.Sprint(dir), func() (any, error) {
		return nil, f.outwaitLeases(f.session.Context(), dir, leaseRest<<min(earlier, maxRestDoublings))
	})
	return ignoring(err, ErrStale)
}

func (f *FS) outwaitLeases(ctx context.Context, dir Ino, rest Time) error {
	var mark schema.MountLease
	err := f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
		if state := n.MountLease.State(); state == schema.LeasedBusy || state == schema.LeasedQuiet {
			n.MountLease = n.MountLease.Revoked(f.now() + rest)
		}
		mark = n.MountLease
		return nil
	})
	if err != nil || mark.State() == schema.Unleased {
		return err
	}
	revocationsTotal.Inc()
	if err := pace.Sleep(ctx, revocationWait); err != nil {
		return err
	}
	return f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
		if n.MountLease == mark {
			n.MountLease = mark.With(schema.Unleased)
		}
		return nil
	})
}

// withholdLeases is for a request that was too old, or was given up, once it had revoked the leases of some directories.
// If those came back before its client did, every try would end the same way.
func (f *FS) withholdLeases(dirs []Ino) {
	slices.Sort(dirs)
	for _, dir := range slices.Compact(dirs) {
		_ = f.rewriteInode(f.session.Context(), dir, func(n *schema.Inode) error { // The next try will come here again.
			n.MountLease = n.MountLease.Revoked(f.now() + restAfterRefusal).With(n.MountLease.State())
			return nil
		})
	}
}
