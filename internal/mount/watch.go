package mount

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// sendfile and copy_file_range trust the kernel's pages and its size, and may not call the mount
// at all. The position after an append comes from that size too. So the files that are open for
// reading or appending are checked for others' changes, many in one call.
const (
	checkInterval = time.Second
	// maxUpdates bounds the files that are being brought up to date at once.
	maxUpdates = 16
	// oldCheckPause bounds what a mount asks of front-ends that take only one file in a call.
	oldCheckPause = time.Second / 64
)

// watchOpenFiles returns when ctx ends.
func (fs *fileSystem) watchOpenFiles(ctx context.Context) {
	var updates errgroup.Group
	updates.SetLimit(maxUpdates)
	rounds := time.NewTicker(checkInterval)
	defer rounds.Stop()
	for {
		select {
		case <-rounds.C:
		case <-ctx.Done():
			return
		}
		for batch := range slices.Chunk(fs.watchedNodes(), nfsclient.MaxGetAttrs) {
			for i, attr := range fs.getAttrs(ctx, batch) {
				n := batch[i]
				if !n.needsUpdate(attr) || n.isBeingUpdated.Swap(true) {
					continue
				}
				updates.Go(func() error {
					defer n.isBeingUpdated.Store(false)
					_, _ = fs.refreshKernel(ctx, n, false) // The next round will try again.
					return nil
				})
			}
		}
	}
}

func (fs *fileSystem) watchedNodes() []*node {
	watched := map[*node]bool{}
	for _, f := range fs.files.all() {
		if (f.readable || f.appends) && !f.isReleased.Load() && !f.node.isGone() {
			watched[f.node] = true
		}
	}
	return slices.Collect(maps.Keys(watched))
}

// getAttrs has no attributes for a file that has gone, and none at all if it fails.
func (fs *fileSystem) getAttrs(ctx context.Context, nodes []*node) []nfsclient.Attr {
	handles := make([]nfsclient.Handle, len(nodes))
	for i, n := range nodes {
		handles[i] = n.handle
	}
	client := fs.pool.Client(fs.self, pool.Affinity(fs.root.ino))
	attrs, err := client.GetAttrs(ctx, fs.root.handle, handles)
	if _, isOldFrontend := errors.AsType[nfsclient.RPCError](err); !isOldFrontend {
		return attrs
	}
	attrs = make([]nfsclient.Attr, len(nodes))
	for i := 0; i < len(nodes) && ctx.Err() == nil; i++ {
		time.Sleep(oldCheckPause)
		attrs[i], _ = client.GetAttr(ctx, handles[i])
	}
	return attrs
}

func (n *node) needsUpdate(now nfsclient.Attr) bool {
	shown := n.inKernel().shown
	switch {
	case now.Type == 0:
		return false
	case now.Links == 0 && now.Size == shown.Size && now.Mtime == shown.Mtime:
		return false // It has only been removed, and its pages may soon be the only copy that a running program has.
	}
	return now.Ctime != shown.Ctime
}
