package nfs

import (
	"context"
	"net/netip"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"shoal/internal/changelog"
	"shoal/internal/fs"
	"shoal/internal/nfs/xdr"
)

const (
	// maxRemembered bounds each of a changeRecorder's caches.
	maxRemembered = 32 << 10
	// A longer path of a directory than maxDirPath loses its middle.
	maxDirPath = 1024
	// pathAge is how long a directory's path is used before it is looked up again.
	pathAge = time.Second
	// writeInterval is how often one writer of one file is logged. A line for each
	// WRITE would be millions for a checkpoint.
	writeInterval = time.Minute
	// pathTimeout bounds what finding the paths may add to a request. It is long,
	// because they take no longer than the request's own reads.
	pathTimeout = 30 * time.Second
)

// A changeRecorder logs changes. NFS names files by handle, so it has to find their paths.
type changeRecorder struct {
	log *changelog.Log
	fs  *fs.FS

	dirPaths *otter.Cache[fs.Ino, dated[string]]
	// fileNames are those by which clients of this front-end have found files. Unlike a
	// directory, a file does not know its own.
	fileNames *otter.Cache[fs.Ino, dirEntry]
	writers   *otter.Cache[writer, time.Time] // when each was last logged
}

type dated[T any] struct {
	value T
	asOf  time.Time
}

type dirEntry struct {
	dir  fs.Ino
	name string
}

type writer struct {
	client netip.Addr
	uid    uint32
	file   fs.Ino
}

// newChangeRecorder returns nil if there is no log.
func newChangeRecorder(log *changelog.Log, files *fs.FS) *changeRecorder {
	if log == nil {
		return nil
	}
	return &changeRecorder{
		log: log, fs: files,
		dirPaths:  otter.Must(&otter.Options[fs.Ino, dated[string]]{MaximumSize: maxRemembered}),
		fileNames: otter.Must(&otter.Options[fs.Ino, dirEntry]{MaximumSize: maxRemembered}),
		writers:   otter.Must(&otter.Options[writer, time.Time]{MaximumSize: maxRemembered}),
	}
}

// note is called after a procedure has run on ino. It decodes the arguments that
// followed the handle a second time, so that no procedure has to remember the log.
func (c *changeRecorder) note(r *request, p *procedure, ino fs.Ino, args xdr.Decoder, outcome error) {
	if outcome != nil {
		if _, isRefusal := statusOf(outcome); isRefusal || outcome == xdr.ErrMalformed {
			return
		}
	}
	nextName := func() string { return string(args.Opaque(fs.MaxName)) }
	nextEntry := func() dirEntry {
		h, _ := r.sealer.open(args.Opaque(maxHandle), new(sealScratch)) // The procedure has checked it.
		return dirEntry{h.ino, nextName()}
	}
	if r.Procedure == procLookup && outcome == nil {
		c.fileNames.Set(r.givenHandle, dirEntry{ino, nextName()})
	}
	if p.effect == reads {
		return
	}
	if p.effect == changesBytes && !c.isNewWriter(writer{r.Client.Addr(), r.caller.UID, ino}) {
		return
	}

	// The change may have been made, so a client that hangs up must not keep its path out of the log.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), pathTimeout)
	defer cancel()
	e := changelog.Entry{Protocol: "nfs", Op: p.name, Client: r.Client.Addr(), UID: r.caller.UID, GID: r.caller.GID, Uncertain: outcome != nil}
	switch r.Procedure {
	case procCreate, procMkdir, procSymlink, procMknod:
		made := dirEntry{ino, nextName()}
		e.Path, e.Inode = c.entryPath(ctx, made), uint64(r.givenHandle)
		c.fileNames.Set(r.givenHandle, made)
	case procRemove, procRmdir:
		e.Path = c.entryPath(ctx, dirEntry{ino, nextName()})
	case procRename, frontendsRenameNoReplace:
		from := dirEntry{ino, nextName()}
		to := nextEntry()
		e.From, e.Path = c.entryPath(ctx, from), c.entryPath(ctx, to)
		if moved, _, err := c.fs.Lookup(ctx, fs.Caller{}, to.dir, to.name); err == nil {
			e.Inode = uint64(moved.Ino)
			c.fileNames.Set(moved.Ino, to)
			c.dirPaths.Invalidate(moved.Ino)
		}
	case procLink:
		e.From, e.Inode = c.inodePath(ctx, ino), uint64(ino)
		e.Path = c.entryPath(ctx, nextEntry())
	default:
		e.Path, e.Inode = c.inodePath(ctx, ino), uint64(ino)
	}
	c.log.Record(e)
}

func (c *changeRecorder) isNewWriter(w writer) (isNew bool) {
	c.writers.Compute(w, func(logged time.Time, _ bool) (time.Time, otter.ComputeOp) {
		if isNew = time.Since(logged) > writeInterval; !isNew {
			return logged, otter.CancelOp
		}
		return time.Now(), otter.WriteOp
	})
	return isNew
}

// dirPath returns "" if dir is not a directory, or its path cannot be found.
func (c *changeRecorder) dirPath(ctx context.Context, dir fs.Ino) string {
	if known, ok := c.dirPaths.GetIfPresent(dir); ok && time.Since(known.asOf) < pathAge {
		return known.value
	}
	asked := time.Now()
	found, err := c.fs.PathOf(ctx, dir)
	if err != nil {
		return ""
	}
	// Each of a path's names is bounded, but their number is not.
	if len(found) > maxDirPath {
		found = found[:maxDirPath/2] + "..." + found[len(found)-maxDirPath/2:]
	}
	c.dirPaths.Set(dir, dated[string]{found, asked})
	return found
}

// entryPath starts with "?" if the directory's path cannot be found.
func (c *changeRecorder) entryPath(ctx context.Context, e dirEntry) string {
	dir := c.dirPath(ctx, e.dir)
	if dir == "" {
		dir = "?"
	}
	return strings.TrimSuffix(dir, "/") + "/" + e.name
}

// inodePath returns "" for a file that no longer has the name by which it was found here.
func (c *changeRecorder) inodePath(ctx context.Context, ino fs.Ino) string {
	if e, ok := c.fileNames.GetIfPresent(ino); ok && e.name != "." && e.name != ".." {
		if found, _, err := c.fs.Lookup(ctx, fs.Caller{}, e.dir, e.name); err == nil && found.Ino == ino {
			return c.entryPath(ctx, e)
		}
	}
	return c.dirPath(ctx, ino)
}
