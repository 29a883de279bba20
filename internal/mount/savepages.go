package mount

import (
	"context"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Before a lock is released, the pages that were stored into under it must be saved, whichever file they are of. Only the kernel
// knows which are dirty. A close has those written back, and keeps them. A drop would lose what is being read into them: see pinned.go.
//
// So the mount opens and closes each file under the secret name of ownlookup.go. It answers
// its own requests for that from memory, and so a clean file costs the cluster nothing.

// savePages leaves failures for fsync and close to report.
func (fs *fileSystem) savePages(inodes []uint64) {
	ctx := context.Background()
	var mapped []*node
	for _, ino := range inodes {
		if n := fs.retainIfKnown(ino); n != nil {
			defer fs.forget(n, 1)
			mapped = append(mapped, n)
		}
	}
	mapped = slices.DeleteFunc(mapped, func(n *node) bool { return !n.hasPages.Load() })
	if len(mapped) == 0 {
		return
	}
	for _, n := range fs.closeEach(ctx, mapped) {
		_ = fs.collectPages(ctx, n)
	}
	for _, n := range mapped {
		_ = n.flush(ctx)
		_ = n.leases.Recall(ctx) // The lock's next holder must find the stores, even through a mapping.
	}
}

// closeEach returns the files that it could not open.
func (fs *fileSystem) closeEach(ctx context.Context, files []*node) (missed []*node) {
	fs.savingThreads <- struct{}{} // Otherwise each of many last closes would take a thread.
	defer func() { <-fs.savingThreads }()
	err := fs.onPathBelowRoot(ctx, fs.ownDirectory, func(path string) error {
		thread := uint32(unix.Gettid())
		fs.savers.Store(thread, true)
		defer fs.savers.Delete(thread)
		dir, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(dir)
		for _, n := range files {
			if openAndCloseAt(dir, strconv.FormatUint(n.ino, 10)) != nil {
				missed = append(missed, n)
			}
		}
		return nil
	})
	if err != nil {
		return files
	}
	return missed
}

func (r *request) isOfSaver() bool {
	_, isSaver := r.fs.savers.Load(r.caller.Pid)
	return isSaver
}
