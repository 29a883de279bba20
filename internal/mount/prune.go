package mount

import (
	"context"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"shoal/internal/pace"
)

// The kernel keeps every inode that it has looked up until the machine is short of memory, and the mount must keep its node.
// Without a cache it asks about each again at every use, so that gains nothing. From Linux 6.18 it can be told
// to forget those that are out of use.
//
// An older kernel could be told to drop their names. But that would also detach whatever is mounted on one.

const (
	// memoryPerNode sets how many nodes a mount has before it prunes them. They take under a tenth of that.
	memoryPerNode = 32 << 10
	// pruneInterval is how often it looks. A node that was used within that time is spared.
	pruneInterval = time.Second
	// pruneBatch bounds the ids in one notice.
	pruneBatch = 512
)

// pruneNodes returns when ctx ends, or at once if it has nothing to do.
func (fs *fileSystem) pruneNodes(ctx context.Context, limit int) {
	if fs.cache > 0 || !fs.server.KernelSettings().SupportsNotify(fuse.NOTIFY_PRUNE) {
		return
	}
	for pace.Sleep(ctx, pruneInterval) == nil {
		for batch := range slices.Chunk(fs.idleIDs(limit), pruneBatch) {
			fs.server.PruneNotify(batch)
		}
	}
}

// idleIDs returns none unless the mount has more than limit nodes that the kernel need not keep.
func (fs *fileSystem) idleIDs(limit int) (ids []uint64) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.uncachedNodes <= limit {
		return nil
	}
	for _, n := range fs.nodes {
		if _, askedAt, _ := n.latest(); fs.timeoutOf(n) > 0 || n.opens.Load() > 0 || time.Since(askedAt) < pruneInterval {
			continue
		}
		if len(n.aliases) == 0 {
			ids = append(ids, n.id())
		}
		for _, a := range n.aliases {
			ids = append(ids, a.id)
		}
	}
	return ids
}
