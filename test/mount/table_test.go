package mount

import (
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/lock"
	"shoal/internal/mount/locks"
	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// These tests play the kernel's part, so that they can report a last close late.

// newTable returns a mount's table of locks, and a way to open the scene's one file in it.
func (s scene) newTable(isBacklogged func() bool) (_ *locks.Table, open func() *locks.File) {
	s.write(s.there+"/file", nil)
	logger := slog.New(slog.DiscardHandler)
	frontends := must(pool.Open(s.Context(), pool.Options{Seeds: []string{s.File.Frontends[0].NFS}, Path: s.path, Logger: logger}))
	s.Cleanup(frontends.Close)
	file := must(frontends.Client(nfsclient.Cred{}, 0).Lookup(s.Context(), frontends.Root(), "file"))
	return locks.New(frontends, nfsclient.Cred{}, isBacklogged, logger), func() *locks.File {
		return &locks.File{Ino: file.Attr.FileID, Handle: file.Handle, Flush: func() {}}
	}
}

func oneByte(file *locks.File, owner, at uint64) locks.Request {
	return locks.Request{File: file, Owner: owner, Range: lock.Range{Start: at, End: at + 1, Mode: lock.Exclusive}}
}

func aLateReportOfACloseIsWaitedFor(s scene) {
	var closed *locks.File
	var table *locks.Table
	var report sync.WaitGroup
	defer report.Wait()
	// The backlog lasts longer than a report takes without one.
	reportLate := sync.OnceFunc(func() {
		report.Go(func() {
			time.Sleep(200 * time.Millisecond)
			table.Release(closed)
		})
	})
	table, open := s.newTable(func() bool {
		reportLate()
		return true
	})
	closed = open()
	s.check(table.Lock(s.Context(), oneByte(closed, 1, 0)))
	s.wantError(table.Lock(s.Context(), oneByte(open(), 2, 0)), locks.ErrConflict)
	table.NoteClose(closed, 0)
	s.check(table.Lock(s.Context(), oneByte(open(), 2, 0)))
}

func anOwnersNumberMayPassToAnotherOpenFile(s scene) {
	table, open := s.newTable(func() bool { return false })
	closed, next := open(), open()
	s.check(table.Lock(s.Context(), oneByte(closed, 1, 0)))
	s.check(table.Lock(s.Context(), oneByte(next, 1, 1)))
	table.Release(closed)

	rival := s.open(s.there+"/file", os.O_RDWR)
	lockByte := func(at int64) error {
		return unix.FcntlFlock(rival.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1})
	}
	s.check(lockByte(0))
	s.wantError(lockByte(1), unix.EAGAIN)
	table.Release(next)
	s.check(lockByte(1))
}
