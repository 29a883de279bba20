package enclosure

// A thread that hangs on a disk outlives its process, and keeps that drive's directory locked. The enclosure's
// next process must start without that drive, and open it once it is free. But a drive that a living
// enclosure holds is not its own, and it must not wait for that: it would take it when its owner restarts.
//
// So an enclosure marks its drives as abandoned when it begins to close them. The mark is a second
// lock on the same descriptor. It needs no I/O, is seen from every container, and ends with the first.

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

var errAbandoned = errors.New("is still in use by an enclosure that has been stopped; its disk may hang")

// abandonDrives marks the directories that are still locked.
func (e *Enclosure) abandonDrives() {
	for _, slot := range e.slots {
		if dir := slot.lastLocked.Load(); dir != nil {
			dir.abandon()
		}
	}
}

// abandon does nothing once the directory has been closed.
func (d hostDirectory) abandon() {
	if raw, err := d.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}) })
	}
}

// whyLocked returns the error for a directory that turns out to be locked.
func whyLocked(dir *os.File) error {
	mark := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &mark) == nil && mark.Type != unix.F_UNLCK {
		return errAbandoned
	}
	return errInUse
}
