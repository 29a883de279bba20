package mount

import (
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Before Linux 6.16, a munmap only starts the write-backs of its pages, and they do not keep the mount busy.
// An unmount that follows at once ends the kernel's connection, and those that it has yet to send are lost.
// The kernel reports a file's last close only after them. So until it has reported that of every file
// that can be mapped for writing, the mount keeps a copy of itself, which is attached nowhere.
// An unmount then still succeeds, but the connection lasts for as long as the copy.
//
// A plain descriptor of the directory would need no capability, but would fail the unmount with EBUSY.

// An anchor is that copy. It is safe for concurrent use.
type anchor struct {
	mu         sync.Mutex
	descriptor int
	// path leads to it from other processes too. It is "" while there is none.
	path string
}

// holdAnchor must come after a file has been added to mappableFiles.
// It does nothing if the mount lacks CAP_SYS_ADMIN, or is no longer at its directory.
func (fs *fileSystem) holdAnchor() {
	a := &fs.anchor
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.path != "" || !fs.isAt(fs.dir) {
		return
	}
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, fs.dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
	if !fs.isAt(path) {
		unix.Close(descriptor) // An unmount has come between, and this is a copy of what lay below.
		return
	}
	a.descriptor, a.path = descriptor, path
}

// dropIdleAnchor is called now and then, and not at each last close, because the kernel takes a while to dissolve a mount.
func (fs *fileSystem) dropIdleAnchor() {
	a := &fs.anchor
	a.mu.Lock()
	descriptor := a.descriptor
	isIdle := a.path != "" && fs.mappableFiles.Load() == 0
	if isIdle {
		a.path = ""
	}
	a.mu.Unlock()
	if isIdle {
		unix.Close(descriptor) // After an unmount, this ends the connection.
	}
}

// rootPath returns a path that leads to the mount, or "". It prefers the anchor, which outlasts an unmount.
func (fs *fileSystem) rootPath() string {
	fs.anchor.mu.Lock()
	path := fs.anchor.path
	fs.anchor.mu.Unlock()
	if path == "" && fs.isAt(fs.dir) {
		return fs.dir
	}
	return path
}

func (fs *fileSystem) isAt(path string) bool {
	device, err := deviceOf(path)
	return err == nil && device == fs.device.Load()
}
