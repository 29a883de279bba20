package mount

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// For a read that goes round its pages, the kernel pins the caller's buffer, and fills it when the mount
// answers. If that buffer is a mapped page of another file, and is dropped meanwhile, the bytes go into
// a page that belongs to no file. The kernel drops such pages by itself, at each mmap for one.
//
// So a program that has a file of this mount mapped for writing reads the files that it then opens
// through the kernel's pages. It copies from those, and a page that has been dropped is faulted in again.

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
