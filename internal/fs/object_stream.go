package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/stripe"
	"shoal/internal/txn"
)

// A Body is a range of one version of an object. It outlives the object's
// replacement for a grace period at most, and then fails; it never mixes versions.
type Body struct {
	f   *FS
	ctx context.Context
	// The range is [start, end). Only a window of it is mapped at a time.
	start, end int64
	// window bounds the bytes of the next one.
	window int64
	mapping
}

// A window ends after maxWindow bytes, or sooner in a file of many small extents.
const (
	maxWindow        = 4 << 30
	maxWindowExtents = 4096
)

// A reader that can seek asks for all the rest of an object, and often hangs up after a few bytes. So the windows of such a range
// begin small, and grow. That is only for an object with a tag, whose later windows no change to its attributes can spoil.
const (
	firstWindowOfASeek = 16 << 20
	windowGrowth       = 16
)

var errChangedInRead = fmt.Errorf("%w while it was being read", ErrChanged)

// maxOpens bounds the attempts to open an object that is written during each.
const maxOpens = 4

// open takes the mapping that Get has begun for the range, and maps its first window. It fails
// with errChangedInRead if that may hold bytes which are newer than the object's description.
//
// A file may be written during every attempt. So the last, whose description is for once only, is
// content if the range is of one moment, or shows no write.
func (b *Body) open(isLastAttempt bool) error {
	b.start = b.from
	b.end = b.to
	b.window = maxWindow
	isSeek := b.start > 0 && b.end == b.Size && b.Len() > 4*firstWindowOfASeek
	if isSeek && len(b.Tag) > 0 {
		b.window = firstWindowOfASeek
	}
	b.to = min(b.end, b.from+b.window)
	if err := b.f.mapRest(b.ctx, &b.mapping, maxWindowExtents); err != nil {
		return err
	}
	isAtRest := b.scanned == nil || b.hasContentOf(b.scanned)
	switch {
	case isLastAttempt && (isAtRest || b.hasOnlyGrown()):
		return nil
	case !isAtRest:
		return errChangedInRead
	}
	return b.f.checkFinished(b.ctx, &b.mapping)
}

func (b *Body) hasOnlyGrown() bool {
	isNewer := func(e schema.Extent) bool { return timeOf(e.Written.Time()) > b.Ctime }
	return b.scanned.Size > b.Size && !slices.ContainsFunc(b.Extents, isNewer)
}

// slide maps the next window.
func (b *Body) slide() error {
	b.window = min(windowGrowth*b.window, maxWindow)
	b.mapping = mapping{Inode: b.Inode, from: b.to, to: min(b.end, b.to+b.window), unscanned: true}
	err := b.f.mapRest(b.ctx, &b.mapping, maxWindowExtents)
	var current schema.Inode
	if err == nil {
		current, err = b.f.readInode(b.ctx, b.Ino)
	}
	if ignoring(err, errTruncated, ErrStale) != nil {
		return err
	}
	if !b.hasContentOf(&current) {
		return errChangedInRead
	}
	return b.checkMidway(&b.mapping)
}

// requireUnwritten fails with errChangedInRead if the range has been written since it was
// opened, even by a write that the ctime does not yet tell of.
func (b *Body) requireUnwritten() (err error) {
	again := *b
	for again.to = b.start; again.to < b.end && err == nil; {
		err = again.slide()
	}
	return err
}

// checkMidway is checkFinished for a download that has begun, and so cannot start again. It
// moves the ctime for all the file's half-done writes, so that the client's next one succeeds.
func (b *Body) checkMidway(m *mapping) error {
	err := b.f.checkFinished(b.ctx, m)
	if _, isHalfDone := errors.AsType[*halfWrites](err); !isHalfDone {
		return b.f.unlessDeleted(b.ctx, err)
	}
	whole := mapping{Inode: m.Inode, to: m.Size, Extents: m.Extents}
	if half, ok := errors.AsType[*halfWrites](b.f.checkFinished(b.ctx, &whole)); ok {
		return cmp.Or(b.f.outwait(b.ctx, half, true), err)
	}
	return err
}

// hasContentOf reports whether the file is known not to have been written. A write
// drops its tag. Without one only Ctime can tell, since Mtime can be set back.
func (b *Body) hasContentOf(current *schema.Inode) bool {
	past := &b.Inode
	if past.IsBusyFile() && realmOf(b.ctx).IsLive() {
		return false
	}
	return current.Exists() && past.Truncations() == current.Truncations() && (past.Ctime == current.Ctime || len(current.Tag) > 0)
}

// Len is the length of the range.
func (b *Body) Len() int64 { return b.end - b.start }

// WriteTo streams the range.
func (b *Body) WriteTo(w io.Writer) (written int64, err error) {
	for {
		n, err := b.writeWindow(w)
		written += n
		if err != nil || b.to == b.end {
			return written, err
		}
		if err := b.slide(); err != nil {
			return written, err
		}
	}
}

// writeWindow reads ahead while turns and blocks are to spare.
func (b *Body) writeWindow(w io.Writer) (written int64, err error) {
	var queue []*fetch
	for next := b.from; len(queue) > 0 || next < b.to && err == nil; {
		for err == nil && next < b.to && len(queue) < admit.BlocksAhead {
			var t admit.Turn
			var ok bool
			if len(queue) == 0 {
				if t, err = b.f.reads.Enter(b.ctx, b.Len()); err != nil {
					return written, err
				}
			} else if !queue[len(queue)-1].IsLarge() {
				break
			} else if t, ok = b.f.reads.TryEnter(); !ok {
				break
			}
			one := b.fetch(next, t)
			next, queue = next+int64(len(one.data)), append(queue, one)
		}
		first := queue[0]
		if first.done.Wait(); err == nil {
			err = first.err
		}
		if err == nil {
			var n int
			n, err = w.Write(first.data)
			written += int64(n)
		}
		b.f.blocks.Put(first.Block)
		queue = queue[1:]
	}
	return written, err
}

// A fetch is a block that is being read.
type fetch struct {
	*admit.Block
	data []byte
	done sync.WaitGroup
	err  error
}

func (b *Body) fetch(offset int64, t admit.Turn) *fetch {
	one := &fetch{Block: b.f.blocks.Get(b.to - offset)}
	one.data = one.Bytes[:min(int64(len(one.Bytes)), b.to-offset)]
	read := func() {
		defer t.End()
		one.err = b.read(offset, one.data)
	}
	if int64(len(one.data)) == b.Len() {
		read()
	} else {
		one.done.Go(read)
	}
	return one
}

func (b *Body) read(offset int64, into []byte) error {
	isPopular := b.isPopular
	if offset > b.start { // The first block was counted when it was mapped.
		isPopular = b.f.popularFiles.Note(uint64(b.Ino), b.Size, offset, offset+int64(len(into)))
	}
	err := b.f.fill(b.ctx, b.Extents, isPopular, offset, into)
	if !errors.Is(err, stripe.ErrGone) {
		return err
	}
	// The bytes may only have been moved.
	var m mapping
	err = b.f.readMapped(b.ctx, &m, into, b.f.fill, func(tx *txn.Tx) (err error) {
		n := schema.DecodeInode(b.Ino, tx.Get(b.Ino.Key()))
		if !b.hasContentOf(&n) {
			return errChangedInRead
		}
		m, err = b.f.mapRange(b.ctx, tx, &n, offset, offset+int64(len(into)))
		return err
	})
	if err != nil {
		return err
	}
	return b.checkMidway(&m)
}
