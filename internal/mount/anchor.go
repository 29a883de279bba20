package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Before Linux 6.16, a munmap only starts the write-backs of its pages, and they do not keep the mount busy.
// An unmount that follows at once ends the kernel's connection, and those that it has yet to send are lost.
// The kernel reports a file's last close only after them. So until it has reported that of every file
// that can be mapped for writing, the mount keeps a copy of itself, which is attached nowhere.
// An unmount then still succeeds, but the connection lasts for as long as the copy.
//
// A plain descriptor of the directory would need no capability, but would fail the unmount with EBUSY.
//
// The kernel copies only a mount that is attached, so the way to it leads through the directories above it. Those
// may be in a file system that is cut off. So the copy is made in the background, and no lock is held meanwhile.

// anchorPatience is how long opens wait for the copy. It is still made if it takes longer.
const anchorPatience = time.Second

// An anchor is that copy. It is safe for concurrent use.
type anchor struct {
	mu         sync.Mutex
	descriptor int
	// path leads to it from other processes too. It is "" while there is none.
	path string
	// making is nil unless a copy is being made. It ends once that is no longer worth waiting for.
	making context.Context
}

// holdAnchor must come after a file has been added to mappableFiles.
// It does nothing if the mount lacks CAP_SYS_ADMIN, or is no longer at its directory.
func (fs *fileSystem) holdAnchor() {
	a := &fs.anchor
	a.mu.Lock()
	if a.path == "" && a.making == nil && hasCapability(unix.CAP_SYS_ADMIN) {
		making, end := context.WithTimeout(context.Background(), anchorPatience)
		a.making = making
		go func() {
			defer end()
			fs.makeAnchor()
		}()
	}
	making := a.making
	a.mu.Unlock()
	if making != nil {
		<-making.Done()
	}
}

func (fs *fileSystem) makeAnchor() {
	descriptor, err := fs.copyMount()
	a := &fs.anchor
	a.mu.Lock()
	defer a.mu.Unlock()
	a.making = nil
	if err == nil {
		a.descriptor, a.path = descriptor, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
	}
}

func (fs *fileSystem) copyMount() (descriptor int, err error) {
	dir, _, err := fs.findMount()
	if err != nil {
		return 0, err
	}
	defer unix.Close(dir)
	return unix.OpenTree(dir, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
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
	if path != "" {
		return path
	}
	dir, path, err := fs.findMount()
	if err != nil {
		return ""
	}
	unix.Close(dir)
	return path
}

// findMount returns the first directory on the way to fs.dir that is in this mount. The caller must close it.
//
// It goes one name at a time, because the mount may have been bound over a directory above its own. A walk of
// the whole path would then look up a name in the mount itself, and wait for the very call that is being served.
func (fs *fileSystem) findMount() (dir int, path string, err error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC
	path = "/"
	if dir, err = unix.Open(path, flags, 0); err != nil {
		return 0, "", err
	}
	for names := strings.Split(fs.dir, "/")[1:]; !fs.contains(dir); names = names[1:] {
		if len(names) == 0 {
			unix.Close(dir)
			return 0, "", errors.New("the mount is no longer at its directory")
		}
		next, err := unix.Openat(dir, names[0], flags, 0)
		unix.Close(dir)
		if err != nil {
			return 0, "", err
		}
		dir, path = next, filepath.Join(path, names[0])
	}
	return dir, path, nil
}

// contains makes no call to the file system that dir is in.
func (fs *fileSystem) contains(dir int) bool {
	var stat unix.Statx_t
	err := unix.Statx(dir, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &stat)
	return err == nil && unix.Mkdev(stat.Dev_major, stat.Dev_minor) == fs.device.Load()
}

// hasCapability is for one of the first 32.
func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}
