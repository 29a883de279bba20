package enclosure

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/pace"
)

// maxReopenPause bounds the back-off, in quiet periods, of a drive that keeps failing.
const maxReopenPause = 32

var errClosed = errors.New("enclosure closed")

// A driveSlot is a place for a drive in the enclosure. It keeps one running there if it can.
type driveSlot struct {
	openDirectory func() (directory, error)
	path          string
	size          int64
	timing        timing
	log           *slog.Logger

	dir   directory             // locked; nil if that failed
	drive atomic.Pointer[drive] // nil while there is none
	// lastLocked is the latest dir, for other goroutines. It is nil until the slot has had one on the host.
	lastLocked atomic.Pointer[hostDirectory]
	// hasFailed says that the disk has failed, or the files were changed under a drive, since one was last opened.
	hasFailed bool
	// failure is why the drive was last lost, or could not be opened.
	failure atomic.Pointer[error]
	// adopted is the name of the copy that a front-end has last adopted: see copied.go.
	adopted atomic.Uint64
}

// lock opens the directory afresh, since it may have been replaced.
func (slot *driveSlot) lock() (err error) {
	slot.unlock()
	slot.dir, err = slot.openDirectory()
	if dir, isOnHost := slot.dir.(hostDirectory); isOnHost {
		slot.lastLocked.Store(&dir)
	}
	return err
}

func (slot *driveSlot) unlock() {
	if slot.dir != nil {
		slot.dir.Close()
		slot.dir = nil
	}
}

func (slot *driveSlot) start() error {
	var worn wornOutError
	if last := slot.failure.Load(); last != nil && errors.As(*last, &worn) && worn.persistsIn(slot.dir) {
		return worn
	}
	s, err := openStore(slot.dir, slot.size, slot.hasFailed, slot.adopted.Load(), slot.log)
	if errors.Is(err, fabric.ErrCopied) || errors.Is(err, errUnusable) {
		// It may be a copy, or half of one, and Adopt must be able to lock it. It can still be listed.
		slot.dir.Close()
	}
	if errors.Is(err, fabric.ErrCopied) {
		return err
	}
	slot.hasFailed = err != nil
	if err == nil {
		slot.drive.Store(startDrive(s, slot.timing))
	}
	return err
}

// tend replaces the drive each time that it is lost, until ctx ends.
func (slot *driveSlot) tend(ctx context.Context) {
	defer slot.unlock()
	for pause := 1; ; pause = min(2*pause, maxReopenPause) {
		if d := slot.drive.Load(); d != nil {
			started := time.Now()
			slot.outlive(ctx, d)
			if time.Since(started) > time.Duration(pause)*slot.timing.quiet {
				pause = 1
			}
		}
		if pace.Sleep(ctx, time.Duration(pause-1)*slot.timing.quiet) != nil || !slot.awaitQuiet(ctx) {
			return
		}
		err := slot.lock()
		if err == nil {
			err = slot.start()
		}
		if err == nil {
			slot.log.Info("drive is back")
			continue
		}
		last := slot.failure.Swap(&err)
		if errors.Is(err, errInUse) && slot.lastLocked.Load() == nil {
			slot.log.Error("drive is another enclosure's, and will not be opened; mend --drive, and restart", "err", err)
			return
		}
		if errors.Is(err, fabric.ErrCopied) {
			pause = 1 // It may be adopted at any moment.
			if last != nil && errors.Is(*last, err) {
				continue
			}
		}
		slot.log.Error("drive is still lost", "err", err)
	}
}

// outlive returns once d has stopped, with none of its I/O left to land.
func (slot *driveSlot) outlive(ctx context.Context, d *drive) {
	select {
	case <-ctx.Done():
		d.fail(errClosed)
	case <-d.lost:
		slot.hasFailed = true
		failure := d.failure // A pointer into d would keep all its memory.
		slot.failure.Store(&failure)
		slot.log.Error("drive is lost, and will be reopened if it can be", "err", d.failure)
	}
	slot.drive.Store(nil)
	d.workers.Wait()
	if d.failure == errClosed {
		if err := d.emptyLog(); err != nil {
			slot.log.Warn("cannot empty the drive's log; the next opening will replay it", "err", err)
			d.recordFailure()
		} else if err := d.recordStop(); err != nil {
			slot.log.Warn("writes to the drive's files while it is stopped will go unnoticed until the scrub", "err", err)
		}
	} else {
		d.recordFailure()
	}
	d.close()
}

// awaitQuiet waits until nobody is changing the files. A drive opened in the
// middle of a copy would have old bytes written under it without knowing.
func (slot *driveSlot) awaitQuiet(ctx context.Context) bool {
	list := func() (files map[string]string) {
		if slot.dir != nil {
			files, _ = slot.dir.List()
		}
		return files
	}
	for before := list(); pace.Sleep(ctx, slot.timing.quiet) == nil; {
		after := list()
		if maps.Equal(before, after) {
			return true
		}
		before = after
	}
	return false
}
