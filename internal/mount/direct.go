package mount

import (
	"errors"
	"syscall"
)

// A file that is opened with O_RDWR and O_DIRECT is left to go round the kernel's pages by that flag alone: see pageFlags.
// fcntl can remove the flag, and FUSE can neither refuse that nor change an open file's path. Two things would then go wrong:
//
//   - A read could copy the padding of the last page, just as another machine's append makes it part of the file.
//   - The kernel would divide an append where it crosses a page, and another machine's could come between the parts.
//
// So those two are refused. Plain writes go on working, since dd removes the flag for its last block.

var errLostDirectFlag = errors.New("a file that was opened with O_RDWR and O_DIRECT needs that flag to append, or to read its last page; open it again without the flag")

// hasLostDirectFlag is given the flags of a READ or a WRITE.
func (f *openFile) hasLostDirectFlag(flags uint32) bool {
	return f.needsDirectFlag && flags&syscall.O_DIRECT == 0
}
