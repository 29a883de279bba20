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

// A bay is a slot of the enclosure. It keeps a drive running there if it can.
type bay struct {
	openDirectory func() (directory, error)
	path          string
	size          int64
	timing        timing
	log           *slog.Logger

	dir   directory             // locked; nil if that failed
	drive atomic.Pointer[drive] // nil while there is none
	// hasFailed says that the disk has failed, or the files were changed under a drive, since one was last opened.
	hasFailed bool
	// failure is why the drive was last lost, or could not be opened.
	failure atomic.Pointer[error]
	// adopted is the name of the copy that a front-end has last adopted: see copied.go.
	adopted atomic.Uint64
}

// lock opens the directory afresh, since it may have been replaced.
func (b *bay) lock() (err error) {
	b.unlock()
	b.dir, err = b.openDirectory()
	return err
}

func (b *bay) unlock() {
	if b.dir != nil {
		b.dir.Close()
		b.dir = nil
	}
}

func (b *bay) start() error {
	var worn wornOutError
	if last := b.failure.Load(); last != nil && errors.As(*last, &worn) && worn.persistsIn(b.dir) {
		return worn
	}
	s, err := openStore(b.dir, b.size, b.hasFailed, b.adopted.Load(), b.log)
	if errors.Is(err, fabric.ErrCopied) || errors.Is(err, errUnusable) {
		// It may be a copy, or half of one, and Adopt must be able to lock it. It can still be listed.
		b.dir.Close()
	}
	if errors.Is(err, fabric.ErrCopied) {
		return err
	}
	b.hasFailed = err != nil
	if err == nil {
		b.drive.Store(startDrive(s, b.timing))
	}
	return err
}

// tend replaces the drive each time that it is lost, until ctx ends.
func (b *bay) tend(ctx context.Context) {
	defer b.unlock()
	for pause := 1; ; pause = min(2*pause, maxReopenPause) {
		if d := b.drive.Load(); d != nil {
			started := time.Now()
			b.outlive(ctx, d)
			if time.Since(started) > time.Duration(pause)*b.timing.quiet {
				pause = 1
			}
		}
		if pace.Sleep(ctx, time.Duration(pause-1)*b.timing.quiet) != nil || !b.awaitQuiet(ctx) {
			return
		}
		err := b.lock()
		if err == nil {
			err = b.start()
		}
		if err == nil {
			b.log.Info("drive is back")
			continue
		}
		last := b.failure.Swap(&err)
		if errors.Is(err, fabric.ErrCopied) {
			pause = 1 // It may be adopted at any moment.
			if last != nil && errors.Is(*last, err) {
				continue
			}
		}
		b.log.Error("drive is still lost", "err", err)
	}
}

// outlive returns once d has stopped, with none of its I/O left to land.
func (b *bay) outlive(ctx context.Context, d *drive) {
	select {
	case <-ctx.Done():
		d.fail(errClosed)
	case <-d.lost:
		b.hasFailed = true
		failure := d.failure // A pointer into d would keep all its memory.
		b.failure.Store(&failure)
		b.log.Error("drive is lost, and will be reopened if it can be", "err", d.failure)
	}
	b.drive.Store(nil)
	d.workers.Wait()
	if d.failure == errClosed {
		if err := d.emptyLog(); err != nil {
			b.log.Warn("cannot empty the drive's log; the next opening will replay it", "err", err)
			d.recordFailure()
		} else if err := d.recordStop(); err != nil {
			b.log.Warn("writes to the drive's files while it is stopped will go unnoticed until the scrub", "err", err)
		}
	} else {
		d.recordFailure()
	}
	d.close()
}

// awaitQuiet waits until nobody is changing the files. A drive opened in the
// middle of a copy would have old bytes written under it without knowing.
func (b *bay) awaitQuiet(ctx context.Context) bool {
	list := func() (files map[string]string) {
		if b.dir != nil {
			files, _ = b.dir.List()
		}
		return files
	}
	for before := list(); pace.Sleep(ctx, b.timing.quiet) == nil; {
		after := list()
		if maps.Equal(before, after) {
			return true
		}
		before = after
	}
	return false
}
