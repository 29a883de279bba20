package mount

import (
	"bytes"
	"fmt"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// For a read that goes round its pages, the kernel pins the caller's buffer, and fills it when the mount
// answers. If that buffer is a mapped page of another file, and is dropped meanwhile, the bytes go into
// a page that belongs to no file. The kernel drops such pages by itself, at each mmap for one.
//
// So a program that has a file of this mount, or of another, mapped for writing reads the files that it then opens
// through the kernel's pages. It copies from those, and a page that has been dropped is faulted in again.
//
// That leaves the files that it had open already, or opens for writing or with O_DIRECT. If one of those
// is read into a mapping, the mount writes the bytes to the mapped file before it answers, as for a
// pwrite. That is slower. It drops the pinned pages itself, so what the kernel puts in them does not matter.

// mapsForWriting is false for a process that the mount may not look at. It may wait for the write-back
// of the process's pages.
func (fs *fileSystem) mapsForWriting(thread uint32) bool {
	if fs.mappableFiles.Load() == 0 {
		return false
	}
	device := fs.device.Load()
	ours := fmt.Appendf(nil, " %02x:%02x ", unix.Major(device), unix.Minor(device))
	mappings, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", thread))
	for line := range bytes.Lines(mappings) {
		if bytes.Contains(line, []byte(" rw-s ")) && bytes.Contains(line, ours) {
			return true
		}
	}
	return false
}

// mapsRemoteFile is mapsForWriting for any mount of FUSE or NFS, which all drop pages. It is false before Linux 6.11.
func mapsRemoteFile(thread uint32) bool {
	maps, err := openMaps(thread)
	if err != nil {
		return false
	}
	defer unix.Close(maps)
	var lastMinor uint32
	for m, isFound := nextSharedMapping(maps, 0); isFound; m, isFound = nextSharedMapping(maps, m.end) {
		if m.major != 0 || m.minor == lastMinor {
			continue
		}
		// Of the file systems with no device, those that keep their files in memory have no such entry.
		if unix.Access(fmt.Sprintf("/sys/class/bdi/0:%d", m.minor), unix.F_OK) == nil {
			return true
		}
		lastMinor = m.minor
	}
	return false
}

func openMaps(thread uint32) (int, error) {
	return unix.Open(fmt.Sprintf("/proc/%d/maps", thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
}

// storeInMappings is given the answer to a READ that goes round the kernel's pages.
func (r *request) storeInMappings(in *fuse.ReadIn, data []byte) error {
	if r.fs.mappedFiles.Load() == 0 || len(data) == 0 {
		return nil
	}
	maps, err := openMaps(in.Pid)
	if err != nil {
		return nil // The mount may not look at this process.
	}
	defer unix.Close(maps)
	for _, place := range bufferOf(r.node, in, len(data)) {
		for at, end := place.address, place.address+place.length; at < end; {
			m, isFound := nextSharedMapping(maps, at)
			if !isFound || m.start >= end {
				break
			}
			from, to := max(at, m.start), min(end, m.end)
			if unix.Mkdev(m.major, m.minor) == r.fs.device.Load() {
				if err := r.storeInMapped(m.ino, m.offset+from-m.start, data[from-place.address:to-place.address]); err != nil {
					return err
				}
			}
			at = to
		}
		data = data[place.length:]
	}
	return nil
}

// storeInMapped goes by any open file that can have been mapped, as a write-back does.
func (r *request) storeInMapped(ino, offset uint64, data []byte) error {
	n := r.fs.retainIfKnown(ino)
	if n == nil {
		return nil // It has been unmapped meanwhile.
	}
	defer r.fs.forget(n, 1)
	mappers, size := n.mappers.current(), n.inKernel().maxSize
	if len(mappers) == 0 || offset >= size {
		return nil
	}
	data = data[:min(uint64(len(data)), size-offset)] // A store does not extend its file.
	f := mappers[len(mappers)-1].file
	cred := r.fs.writerOf(f, &fuse.WriteIn{WriteFlags: fuse.WRITE_CACHE})
	return r.fs.store(r.ctx, f, cred, f.writers.originOf(r.caller.Pid), r.caller.Pid, int64(offset), data, false)
}
