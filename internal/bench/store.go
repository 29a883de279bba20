package bench

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// errMissing is a wrong answer, unless the caller was asking whether a file exists.
var errMissing = fmt.Errorf("%w: not found", ErrWrongAnswer)

// A store is one simulated client's view of the cluster, over one protocol.
// Paths are "bucket/dir/name". Whatever returns without an error is durable.
// It is safe for concurrent use.
type store interface {
	// mkdir succeeds if the directory exists.
	mkdir(ctx context.Context, dir string) error
	rmdir(ctx context.Context, dir string) error
	// put creates a file.
	put(ctx context.Context, path string, data *io.SectionReader) error
	// publish is put, except that no reader sees a part of the file.
	publish(ctx context.Context, path string, data *io.SectionReader) error
	// touch renews the modification time of a file that holds data.
	touch(ctx context.Context, path string, data *io.SectionReader) error
	stat(ctx context.Context, path string) (size int64, err error)
	// read passes a span of a file to sink, in pieces that may overlap in time
	// or repeat. It is a wrong answer for the file not to have the given size.
	read(ctx context.Context, path string, size int64, part span, sink io.WriterAt) error
	// list passes each page of a directory to visit.
	list(ctx context.Context, dir string, visit func([]entry) error) error
	remove(ctx context.Context, path string) error
	// removeAll removes files from one directory, as quickly as the protocol allows.
	removeAll(ctx context.Context, dir string, names []string) error
	Close() error
}

// A fileStore is a store whose protocol has files, and not only objects.
type fileStore interface {
	store
	// openToWrite makes a file, or opens the one that is there.
	openToWrite(ctx context.Context, path string) (openFile, error)
	// rename works within one directory.
	rename(ctx context.Context, from, to string) error
	capacity(ctx context.Context) (total, used int64, err error)
}

type openFile struct {
	// write makes a span of data durable at the same place in the file.
	write func(ctx context.Context, data io.ReaderAt, part span) error
	close func() error
}

func publishByRename(ctx context.Context, s fileStore, path string, data *io.SectionReader) error {
	const suffix = ".tmp"
	if err := s.put(ctx, path+suffix, data); err != nil {
		return err
	}
	return s.rename(ctx, path+suffix, path)
}

// removeDepth is how many unlinks removeEach keeps in flight.
const removeDepth = 16

func removeEach(ctx context.Context, s store, dir string, names []string) error {
	return inFlight(ctx, len(names), removeDepth, func(ctx context.Context, i int) error {
		return s.remove(ctx, dir+"/"+names[i])
	})
}

// A nameLister is a store whose listings cost less without sizes.
type nameLister interface {
	listNames(ctx context.Context, dir string, visit func([]entry) error) error
}

// listNames is list for a caller that needs no sizes, as rm needs none.
func listNames(ctx context.Context, s store, dir string, visit func([]entry) error) error {
	if cheaper, ok := s.(nameLister); ok {
		return cheaper.listNames(ctx, dir, visit)
	}
	return s.list(ctx, dir, visit)
}

// An entry is a line of a listing.
type entry struct {
	name  string
	size  int64 // of a file
	isDir bool
}

// maxEmptyPages stops a listing that neither advances nor ends.
const maxEmptyPages = 10_000

// A span is a range of bytes.
type span struct{ offset, length int64 }

// piece returns the i'th of the pieces of the given length that make up s.
func (s span) piece(i int, length int64) span {
	skip := int64(i) * length
	return span{s.offset + skip, min(length, s.length-skip)}
}

func (s span) pieces(length int64) int { return int((s.length + length - 1) / length) }

// inFlight calls do for each number below n, in order, up to depth at a time.
func inFlight(ctx context.Context, n, depth int, do func(ctx context.Context, i int) error) error {
	if n == 1 {
		return do(ctx, 0)
	}
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(n, depth) {
		group.Go(func() error {
			for i := int(next.Add(1) - 1); i < n; i = int(next.Add(1) - 1) {
				if err := do(ctx, i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// splitPath returns "" as the directory of a bucket.
func splitPath(path string) (dir, name string) {
	i := strings.LastIndexByte(path, '/')
	return path[:max(i, 0)], path[i+1:]
}

// failed names the operation and the path in an error.
func failed(operation, path string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", operation, path, err)
}

func checkSize(got, want int64) error {
	if got != want {
		return wrong("%d bytes, not %d", got, want)
	}
	return nil
}

// A checklist is the files that a directory should hold, with their sizes.
type checklist map[string]int64

// tick takes a page's entries off the list.
func (c checklist) tick(page []entry) error {
	for _, e := range page {
		size, expected := c[e.name]
		if !expected || e.isDir {
			return wrong("%s is listed twice, or should not be there", e.name)
		}
		if err := checkSize(e.size, size); err != nil {
			return failed("entry", e.name, err)
		}
		delete(c, e.name)
	}
	return nil
}

// done reports the entries that were never ticked.
func (c checklist) done() error {
	for name := range c {
		return wrong("%s and %d more are not listed", name, len(c)-1)
	}
	return nil
}
