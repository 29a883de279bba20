package enclosure

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// An area is a labelled file. Its methods take offsets from dataStart.
type area struct {
	file    file
	name    string
	size    int64
	changed atomic.Bool // since the label was last stamped

	mu     sync.Mutex
	media  uint64
	sealed []byte // the label as last written
	seen   [sectorSize]byte
}

// errUnusable means that a drive's files no longer add up to a drive.
var errUnusable = errors.New("files are missing, cut short or damaged")

// adopt checks that the file is whole and belongs to the media. A damaged label
// proves nothing against it.
func (a *area) adopt(media uint64, size int64) error {
	a.media, a.size = media, size
	actual, err := a.file.Size()
	if err != nil {
		return err
	}
	if actual < dataStart+size {
		return fmt.Errorf("%w: %s is too short", errUnusable, a.name)
	}
	if _, err := a.file.ReadAt(a.seen[:], 0); err != nil {
		return err
	}
	var l label
	intact, err := unseal(a.seen[:], labelMagic, l.words()...)
	if intact && l.media != media {
		return fmt.Errorf("%w: %s is from another drive", errUnusable, a.name)
	}
	return err
}

// stamp writes a new label. It need not be durable: only this run will look.
func (a *area) stamp() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	l := label{media: a.media, stamp: randomID()}
	a.sealed = seal(labelMagic, l.words()...)
	_, err := a.file.WriteAt(a.sealed, 0)
	return err
}

// verify fails if the file was removed, replaced, cut short or rolled back.
func (a *area) verify() error {
	size, err := a.file.Size()
	if err != nil {
		return err
	}
	if size < dataStart+a.size {
		return fmt.Errorf("%s was cut short", a.name)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, err := a.file.ReadAt(a.seen[:], 0); err != nil {
		return err
	}
	if !bytes.Equal(a.seen[:], a.sealed) {
		return fmt.Errorf("%s was overwritten", a.name)
	}
	return nil
}

// patrol verifies the file, and makes every copy taken so far look old.
func (a *area) patrol() error {
	if err := a.verify(); err != nil || !a.changed.Swap(false) {
		return err
	}
	return a.stamp()
}

func (a *area) read(p []byte, offset int64) error {
	_, err := a.file.ReadAt(p, dataStart+offset)
	return err
}

func (a *area) readCached(p []byte, offset int64) error {
	return a.file.ReadCached(p, dataStart+offset)
}

func (a *area) readDirect(p []byte, offset int64) error {
	return a.file.ReadDirect(p, dataStart+offset)
}

func (a *area) write(p []byte, offset int64) error {
	a.changed.Store(true)
	_, err := a.file.WriteAt(p, dataStart+offset)
	return err
}

func (a *area) writeDirect(p []byte, offset int64) error {
	a.changed.Store(true)
	return a.file.WriteDirect(p, dataStart+offset)
}

func (a *area) punch(offset, length int64) error {
	a.changed.Store(true)
	return a.file.Punch(dataStart+offset, length)
}

func (a *area) allocate(offset, length int64) error {
	return a.file.Allocate(dataStart+offset, length)
}
