package mount

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Before Linux 6.16, a write-back sends a copy of its page. Neither a munmap nor a drop of the page waits for one
// that has begun, and the kernel may keep it in a queue. No notice waits for it either, but a close does.
// So before a lock goes, the mount opens the file under the secret name of ownlookup.go, and closes it.
//
// It would be simpler to wait for the write-backs that the mount has heard of. But that misses one which
// another thread has just taken from the kernel, and those that the kernel holds back during an fsync.

// waitingVersion is the first of FUSE, that of Linux 6.16, whose drops wait.
const waitingVersion = 44

// collectPages is dropPages, and then awaitWriteBacks.
func (fs *fileSystem) collectPages(ctx context.Context, n *node) error {
	began := time.Now()
	if err := fs.dropPages(ctx, n); err != nil {
		return err
	}
	if err := fs.awaitWriteBacks(ctx, n); err != nil {
		return err
	}
	n.pageTraffic.forgetReadsBefore(began)
	return nil
}

// awaitWriteBacks returns when write-behind has every page that the kernel has begun to write back.
// The caller must not hold the file's inode lock.
func (fs *fileSystem) awaitWriteBacks(ctx context.Context, n *node) error {
	if !fs.mayHaveLateWriteBacks(n) {
		return nil
	}
	err := fs.onOwnPath(ctx, n, func(path string) error {
		file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		switch err {
		case nil:
			unix.Close(file) // The failure of a page is for its own descriptors to report.
		case unix.ESTALE, unix.ENOENT:
			return nil // The file has gone, so no page can be saved, and its locks must still go.
		}
		return err
	})
	// If the last such file has been closed meanwhile, the kernel has waited for the write-backs itself.
	if err != nil && fs.mayHaveLateWriteBacks(n) {
		return fmt.Errorf("wait for mapped pages: %w", err)
	}
	return nil
}

func (fs *fileSystem) mayHaveLateWriteBacks(n *node) bool {
	return fs.copiesWriteBacks && n.hasPages.Load() && n.mappableFiles.Load() > 0
}

func isOwnThread(thread uint32) bool {
	return thread != 0 && unix.Tgkill(os.Getpid(), int(thread), 0) == nil
}
