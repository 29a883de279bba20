package mount

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// The mount asks after all its open files every second, many in one call. That does three things:
//
//   - The cluster keeps a file that has lost its last name for as long as some mount asks after it.
//   - The kernel learns of others' changes. sendfile and copy_file_range trust its pages and its size,
//     and may not call the mount at all. The position after an append comes from that size too.
//   - The mount learns that a map lease has been recalled, or may have been taken away.
const (
	checkInterval = time.Second
	// maxChecks bounds the calls of a round that are in flight.
	maxChecks = 8
	// maxUpdates bounds the files that are being brought up to date at once.
	maxUpdates = 16
)

// newMountID returns the number by which the cluster tells this mount's removals from those of others.
func newMountID() uint64 { return max(rand.Uint64(), 1) }

var errNeedsUpgrade = errors.New("the cluster is older than this mount; upgrade its nodes, and then run 'shoal upgrade'")

// requireUpgraded refuses a cluster that lacks the feature fenced-mounts. One that has it has no older front-end.
func requireUpgraded(ctx context.Context, client nfsclient.Client, root nfsclient.Handle) error {
	_, err := client.LastChange(ctx, root, 0, 0)
	if _, isUnknownCall := errors.AsType[nfsclient.RPCError](err); isUnknownCall || errors.Is(err, nfsclient.ErrNotSupp) {
		return errNeedsUpgrade
	}
	return err
}

// watchOpenFiles returns when ctx ends.
func (fs *fileSystem) watchOpenFiles(ctx context.Context) {
	updates := make(chan struct{}, maxUpdates)
	rounds := time.NewTicker(checkInterval)
	defer rounds.Stop()
	for {
		select {
		case <-rounds.C:
		case <-ctx.Done():
			return
		}
		wantsChanges := fs.openNodes()
		var checks errgroup.Group
		checks.SetLimit(maxChecks)
		for batch := range slices.Chunk(slices.Collect(maps.Keys(wantsChanges)), nfsclient.MaxGetAttrs) {
			checks.Go(func() error {
				attrs, err := fs.hold(ctx, batch)
				for i, attr := range attrs {
					n := batch[i]
					if attr.RecalledLeases > 0 || n.needsUpdate(attr) {
						n.leases.NoteRecall()
					}
					if wantsChanges[n] && n.needsUpdate(attr) {
						fs.startUpdate(ctx, n, updates)
					}
				}
				return err
			})
		}
		_ = checks.Wait() // The next round will try again.
	}
}

// openNodes returns the files that are open or mapped, and whether the kernel must be shown their changes.
func (fs *fileSystem) openNodes() map[*node]bool {
	open := map[*node]bool{}
	for _, f := range fs.files.all() {
		if f.node.isFrozen() {
			continue
		}
		wantsChanges := fs.cache == 0 && (f.readable || f.appends)
		open[f.node] = open[f.node] || wantsChanges
	}
	return open
}

// hold has no attributes for a file that has gone.
func (fs *fileSystem) hold(ctx context.Context, nodes []*node) ([]nfsclient.Attr, error) {
	handles := make([]nfsclient.Handle, len(nodes))
	for i, n := range nodes {
		handles[i] = n.handle
	}
	return fs.pool.Client(fs.self, pool.Affinity(fs.root.ino)).Hold(ctx, fs.root.handle, handles)
}

func (n *node) needsUpdate(now nfsclient.Attr) bool {
	return now.Type != 0 && now.Ctime != n.inKernel().shown.Ctime
}

// startUpdate never waits. An update may be held up by the kernel, and the rounds must go on meanwhile.
func (fs *fileSystem) startUpdate(ctx context.Context, n *node, updates chan struct{}) {
	if n.isBeingUpdated.Swap(true) {
		return
	}
	go func() {
		defer n.isBeingUpdated.Store(false)
		updates <- struct{}{}
		defer func() { <-updates }()
		_, _ = fs.refreshKernel(ctx, n, false) // The next round will try again.
	}()
}
