package mount

import (
	"context"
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
// The copy needs CAP_SYS_ADMIN. Without that, the mount keeps a descriptor of its directory, and the unmount fails with EBUSY.
// A mount that can find no way to itself can do neither, and opens no file for both reading and writing.
//
// The kernel copies only a mount that is attached, so the way to it leads through the directories above it. Those
// may be in a file system that is cut off. So the copy is made in the background, and no lock is held meanwhile.

// anchorPatience is how long opens wait for the copy. It is still made if it takes longer.
const anchorPatience = time.Second

// An anchor is that copy or descriptor. It is safe for concurrent use.
type anchor struct {
	mu         sync.Mutex
	descriptor int
	isCopy     bool
	// path leads to it from other processes too. It is "" while there is none.
	path string
	// making is nil unless a copy is being made. It ends once that is no longer worth waiting for.
	making context.Context
}

// holdAnchor must come after a file has been added to mappableFiles.
// It reports false if there can be none.
func (fs *fileSystem) holdAnchor() bool {
	a := &fs.anchor
	a.mu.Lock()
	if a.path == "" && a.making == nil {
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
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.path != "" || (a.making != nil && a.making == making)
}

func (fs *fileSystem) makeAnchor() {
	descriptor, isCopy, err := fs.copyMount()
	a := &fs.anchor
	a.mu.Lock()
	defer a.mu.Unlock()
	a.making = nil
	if err == nil {
		a.isCopy = isCopy
		a.descriptor, a.path = descriptor, fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)
	}
}

// copyMount returns the mount's own directory if it cannot be copied.
func (fs *fileSystem) copyMount() (descriptor int, isCopy bool, err error) {
	dir, _, err := fs.findMount()
	if err != nil {
		return 0, false, err
	}
	copied, err := unix.OpenTree(dir, "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return dir, false, nil
	}
	unix.Close(dir)
	return copied, true, nil
}

// dropIdleAnchor drops a copy only now and then, and not at each last close, because the kernel takes a while to dissolve a mount.
func (fs *fileSystem) dropIdleAnchor(evenIfCopy bool) {
	a := &fs.anchor
	a.mu.Lock()
	descriptor := a.descriptor
	isIdle := a.path != "" && fs.mappableFiles.Load() == 0 && (evenIfCopy || !a.isCopy)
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

// findMount returns a directory of this mount, wherever that has been moved or bound. The caller must close it.
func (fs *fileSystem) findMount() (dir int, path string, err error) {
	if dir, path, err = fs.findMountAt(fs.dir); err == nil {
		return dir, path, nil
	}
	for _, place := range mountPointsOf(fs.device.Load()) {
		if dir, path, err = fs.findMountAt(place); err == nil {
			break
		}
	}
	return dir, path, err
}

// mountPointsOf lists those that this process can see.
func mountPointsOf(device uint64) (places []string) {
	const deviceField, placeField = 2, 4
	unescape := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	name := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	table, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > placeField && fields[deviceField] == name {
			places = append(places, unescape.Replace(fields[placeField]))
		}
	}
	return places
}

// findMountAt returns the first directory on the way to place that is in this mount.
//
// It goes one name at a time, because the mount may have been bound over a directory above its own. A walk of
// the whole path would then look up a name in the mount itself, and wait for the very call that is being served.
func (fs *fileSystem) findMountAt(place string) (dir int, path string, err error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC
	path = "/"
	if dir, err = unix.Open(path, flags, 0); err != nil {
		return 0, "", err
	}
	for names := strings.Split(place, "/")[1:]; !fs.contains(dir); names = names[1:] {
		if len(names) == 0 {
			unix.Close(dir)
			return 0, "", errDetached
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
