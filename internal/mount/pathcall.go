package mount

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"shoal/internal/mount/walk"
	"shoal/internal/nfsclient"
)

// This file finds out what package walk needs to know of a caller. A mount that may not trace it learns nothing, and asks the cluster at each step.

// canLookAtWalks is false where a look at a thread would wait for its execve, which may be waiting for the request.
var canLookAtWalks = sync.OnceValue(func() bool { return !isKernelBefore(5, 10) })

// pathCall returns the call that a request comes from, or the zero one.
func (r *request) pathCall() walk.Call {
	thread := r.caller.Pid
	if thread == anyThread || r.fs.dirCache > 0 || !canLookAtWalks() {
		return walk.Call{}
	}
	number, registers := callOf(thread)
	return walk.ParseCall(number, registers, func(address uint64) string { return pathAt(thread, address) })
}

// pathAt returns the string at an address of a thread's, or "".
func pathAt(thread uint32, address uint64) string {
	const usualLength = 256
	var path []byte
	for len(path) < unix.PathMax && address != 0 {
		length := min(usualLength, uint64(pageSize)-address%uint64(pageSize)) // The next page may not be mapped.
		part := readArray[byte](thread, address, length)
		if part == nil {
			break
		}
		if end := bytes.IndexByte(part, 0); end >= 0 {
			return string(append(path, part[:end]...))
		}
		path = append(path, part...)
		address += length
	}
	return ""
}

// isAtLastName reports whether a lookup is certain to be of the name that its caller is to create or unlink,
// and the kernel certain to allow that. The lookup then decides nothing that the change will not find out.
func (r *request) isAtLastName(name string) bool {
	if !r.walk.MayChangeIn(r.nodeID, name) || !r.mayChangeNames() || isSELinuxEnforcing() {
		return false
	}
	path := r.walk.Call.Path
	for links := 0; !r.hasWalked(path); links++ {
		var hasLink bool
		if path, hasLink = r.expandLink(path); !hasLink || links == maxOuterLinks {
			return false
		}
	}
	return true
}

// maxOuterLinks bounds the symbolic links that are followed on the way into the mount.
const maxOuterLinks = 4

// hasWalked reports whether all but the last name of a path lead along the request's walk.
func (r *request) hasWalked(path string) bool {
	prefix, startID, isSplit := r.walk.Split(path)
	start := r.fs.node(startID)
	if !isSplit || start == nil {
		return false
	}
	if prefix == "" || prefix == "./" {
		return r.fs.leadsTo(start, r.baseOf(prefix))
	}
	found, err := r.openAsCaller(prefix)
	if err != nil {
		return false
	}
	defer unix.Close(found)
	ino, isOwn := r.fs.inodeOf(found, "")
	return isOwn && ino == start.ino
}

// expandLink replaces the first symbolic link that a path has before it enters the mount, as in ~/checkpoints/file.
func (r *request) expandLink(path string) (expanded string, hasLink bool) {
	names := strings.Split(path, "/")
	var target [unix.PathMax]byte
	for i, name := range names[:len(names)-1] {
		if name == "" {
			continue
		}
		found, err := r.openAsCaller(strings.Join(names[:i+1], "/"))
		if err != nil {
			break
		}
		length := 0
		if _, isOwn := r.fs.inodeOf(found, ""); !isOwn {
			length, _ = unix.Readlinkat(found, "", target[:])
		}
		unix.Close(found)
		if length > 0 {
			names[i] = string(target[:length])
			if target[0] == '/' {
				names = names[i:]
			}
			return strings.Join(names, "/"), true
		}
	}
	return "", false
}

// isSELinuxEnforcing says that the kernel may refuse a change that the directory's mode allows, once it has checked that mode.
var isSELinuxEnforcing = sync.OnceValue(func() bool {
	mode, _ := os.ReadFile("/sys/fs/selinux/enforce")
	return bytes.HasPrefix(mode, []byte("1"))
})

// mayChangeNames reports whether the request's directory, as the kernel was last told of it, lets the caller make and remove names.
// It counts on no privilege of the caller's.
func (r *request) mayChangeNames() bool {
	const byOwner, byGroup, byOthers = 0o300, 0o030, 0o003
	attr, _, _ := r.node.latest()
	var needed uint32
	switch {
	case r.node.isFrozen() || r.node.handle.IsSnapshotList():
		return false
	case attr.UID == r.caller.Uid:
		needed = byOwner
	case attr.GID == r.caller.Gid || slices.Contains(r.credential().Groups, attr.GID):
		needed = byGroup
	default:
		needed = byGroup | byOthers // It may have more groups than a credential carries.
	}
	return attr.Type == nfsclient.Directory && attr.Mode&needed == needed
}

func (dir *node) isSticky() bool {
	attr, _, _ := dir.latest()
	return attr.Mode&unix.S_ISVTX != 0
}

// baseOf returns a path to the directory at which one of the caller's starts.
func (r *request) baseOf(path string) string {
	thread := "/proc/" + strconv.Itoa(int(r.caller.Pid))
	switch {
	case strings.HasPrefix(path, "/"):
		return thread + "/root"
	case r.walk.Call.Base == unix.AT_FDCWD:
		return thread + "/cwd"
	}
	return thread + "/fd/" + strconv.Itoa(int(r.walk.Call.Base))
}

// openAsCaller has the kernel resolve a path as it did for the caller, but only from its caches, and
// through no symbolic link. So this sends the mount no request. The result has O_PATH, and must be closed.
func (r *request) openAsCaller(path string) (descriptor int, _ error) {
	const resolveCached = 0x20 // Linux 5.12
	base, err := unix.Open(r.baseOf(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(base)
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: resolveCached | unix.RESOLVE_NO_SYMLINKS}
	if strings.HasPrefix(path, "/") {
		how.Resolve |= unix.RESOLVE_IN_ROOT
	}
	return unix.Openat2(base, path, &how)
}
