package fs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A change by key depends on the name of every directory above it. So a rename of
// one of those, which was held up and given up, must not land after the change. It
// would carry an acked key away from its path.
//
// A stamp on each of those directories would see to that, but would make a bucket's
// inode a lock. So a directory has a lease instead, which stands for the stamps of
// all the changes by key that are received before it ends. One request in thousands
// renews it, and the others only watch it. For a rename there are three cases:
//
//  1. The lease ended before the rename's deadline. Any successor must renew it,
//     and that conflicts with the rename's own change to the inode.
//  2. The lease ends later, and the rename is still young, so it has no successor
//     yet. It first limits the lease to its own deadline, with a CAS of its own.
//     Any successor must then lift the limit, which conflicts as in case 1. A change
//     that comes sooner only watches the inode. So the rename claims that while it
//     is young, and the change waits for the outcome, or aborts a silent rename.
//  3. The lease ends later, and the rename is old. It may have been overtaken, and
//     nothing can tell, so it is refused.
//
// A rename that goes ahead takes the stamps below it out of the way of the requests
// that they would have refused. So in case 2 it stamps the old name with the time of its claim.
// A change that came in between is moved with the directory, and nothing of it is replaced.
//
// Changes over NFS name their directory by its handle. They commute with its
// rename, and take no lease. So a job that fills a directory over NFS and then
// renames it never meets case 3, however slow the cluster is.

const (
	// pathLeaseTerm is less than the five seconds for which Linux waits before it
	// sends a refused call again.
	pathLeaseTerm = Time(4 * time.Second)
	// Each request renews a lease with a chance that rises to 1 over its last
	// pathLeaseMargin. So a crowd does not all find at once that it has ended.
	pathLeaseMargin = Time(time.Second)
	// maxRenewals bounds the leases that one request renews at once.
	maxRenewals = 16
)

// leasePath makes tx depend on the leases of a trail's directories, if it belongs
// to a request for a change. It returns a prerequisite if some must be renewed first.
func (f *FS) leasePath(ctx context.Context, tx *txn.Tx, c Caller, t trail, p path) error {
	if tx.Request() == nil {
		return nil
	}
	// A caller who can change nothing here must not be able to hold off a rename. The
	// path of an upload's part is just its bucket, which its owner need not be able to write.
	if !p.isBucket() && !c.May(watchInode(tx, t.last(), nil).Attr, MayWrite) {
		return nil
	}
	now := f.now()
	stamp := timeOf(tx.Request().Stamp().Time())
	wanted := stamp + Time(f.session.Random()%uint64(pathLeaseMargin))
	var due []Ino
	for level := 1; level < len(t.dirs); level++ { // The root cannot be renamed.
		// A change stamps the inode of its key's own directory, unless that is busy. A
		// bucket always needs its lease, for the sake of its uploads.
		holdsKey := level == len(p.dirs) && level > 1
		isStamped := func(n *schema.Inode) bool { return holdsKey && n.BusyUntil < now }
		isCovered := func(n *schema.Inode) bool { return isStamped(n) || n.Lease.Covers(stamp) }
		past := watchInode(tx, t.dirs[level], func(past, current *schema.Inode) bool {
			// The entry is only watched, so the rename may yet land before the stamp does.
			notMoved := current.LinkGeneration == past.LinkGeneration
			return notMoved && isCovered(current) == isCovered(past)
		})
		if !past.Exists() {
			return dangling(t.dirs[level])
		}
		if isStamped(past) {
			tx.TraceOn(past.Ino.Key()) // An answer that changes nothing must stamp it too.
		}
		endsSoon := !isStamped(past) && past.Lease.Until < wanted
		if !isCovered(past) || endsSoon {
			due = append(due, past.Ino)
		}
	}
	if due == nil {
		return nil
	}
	return prerequisite(func() error { return f.renewLeases(ctx, due, stamp) })
}

func (f *FS) renewLeases(ctx context.Context, dirs []Ino, stamp Time) error {
	renew := func(n *schema.Inode) error {
		// Every session does this at about the same time, and only the first need write.
		if n.Lease.Until < stamp+pathLeaseMargin {
			n.Lease.Until = max(stamp, f.now()) + pathLeaseTerm
		}
		if n.Lease.Limit < stamp {
			n.Lease.Limit = 0
		}
		return nil
	}
	var renewals errgroup.Group
	renewals.SetLimit(maxRenewals)
	for _, dir := range dirs {
		renewals.Go(func() error { return ignoring(f.rewriteInode(ctx, dir, renew), ErrStale) })
	}
	return renewals.Wait()
}

// meetLease is called by the edit that moves a directory.
func (f *FS) meetLease(ctx context.Context, n *schema.Inode) error {
	request := txn.RequestOf(ctx)
	deadline := timeOf(request.Deadline())
	switch {
	case n.Lease.Until <= deadline:
		return nil
	case request.IsOverdue():
		return nil // It is too late for its claim, and the commit refuses it.
	case n.Lease.Limit != 0 && n.Lease.Limit <= deadline:
		return nil
	}
	dir := n.Ino
	return prerequisite(func() error {
		return ignoring(f.rewriteInode(ctx, dir, func(n *schema.Inode) error {
			if n.Lease.Limit == 0 || n.Lease.Limit > deadline {
				n.Lease.Limit = deadline
			}
			return nil
		}), ErrStale)
	})
}
