// Package find searches a tree by name, age, size and owner, and says what takes up its space.
//
// A directory lists its names by their hashes, so the inodes of one page lie in as many leaves as it has names.
// A walk therefore goes in rounds. Each lists many pages side by side, sorts what it has found by inode number,
// and only then reads the inodes, dozens to a leaf. See journal/design/find.md.
//
// A walk checks no permissions, and follows no symbolic links. In a live tree it sees no one instant:
// like find(1), it may miss or repeat what is renamed meanwhile.
package find

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs"
	"shoal/internal/parallel"
)

// A File is an inode of any kind, under one of its names.
type File struct {
	// Dir is the path of its directory, with a slash at the end.
	Dir, Name string
	fs.Attr
}

// Path is absolute.
func (f *File) Path() string { return f.Dir + f.Name }

// Limits are for tests, which reach them with a few files. The zero value stands for the usual ones.
type Limits struct {
	// Page is how many names are listed at once, and Round about how many are sorted together.
	Page, Round int
}

var defaultLimits = Limits{Page: 2048, Round: 1 << 20}

const (
	// maxListings bounds the pages that are listed side by side, and maxReads the batches of inodes.
	maxListings, maxReads = 64, 16
	inodesPerRead         = 2048
	// Small directories take a round trip for few names. While pages average under shortPage names, more are listed at once.
	shortPage, maxShortListings = 128, 512
)

// A walk visits a file, or a directory and all below it.
type walk struct {
	files  *fs.FS
	limits Limits
	// wants says by its name and kind whether a file is to be visited. It is called from several goroutines.
	wants func(name string, kind fs.Kind) bool
	// Without readsInodes, a file below the top has only the Ino and Kind of its attributes.
	readsInodes bool
	visit       func(*File) error

	// unlisted is a stack, which keeps it short in a bushy tree.
	unlisted []listing
	// hasShortPages is as the last pages were.
	hasShortPages bool
}

// A listing is the names of a directory whose cookies lie above after, and up to last.
type listing struct {
	*directory
	after, last uint64
}

type directory struct {
	ino  fs.Ino
	path string
}

type entry struct {
	in   *directory
	name string
	ino  fs.Ino
	kind fs.Kind
}

func wholeListing(ino fs.Ino, path string) listing {
	return listing{&directory{ino, strings.TrimSuffix(path, "/") + "/"}, 0, math.MaxUint64}
}

// run takes a clean, absolute path, and what is there.
func (w *walk) run(ctx context.Context, path string, top fs.Located) error {
	w.limits = cmp.Or(w.limits, defaultLimits)
	return w.files.In(ctx, top.Realm, func(ctx context.Context) error {
		slash := strings.LastIndexByte(path, '/') + 1
		if first := (File{path[:slash], path[slash:], top.Attr}); w.wants(cmp.Or(first.Name, "/"), top.Kind) {
			if err := w.visit(&first); err != nil {
				return err
			}
		}
		if top.Kind == fs.Directory {
			w.unlisted = []listing{wholeListing(top.Ino, path)}
		}
		return w.goInRounds(ctx)
	})
}

// goInRounds lists each round while the one before it is visited.
func (w *walk) goInRounds(ctx context.Context) error {
	both, ctx := errgroup.WithContext(ctx)
	rounds := make(chan []entry)
	both.Go(func() (err error) {
		defer close(rounds)
		var found []entry
		for len(w.unlisted) > 0 {
			if found, err = w.listSome(ctx, found); err != nil {
				return err
			}
			if len(found) < w.limits.Round && len(w.unlisted) > 0 && w.readsInodes {
				continue
			}
			select {
			case rounds <- found:
				found = nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		return nil
	})
	both.Go(func() error {
		for found := range rounds {
			if err := w.visitAll(ctx, found); err != nil {
				return err
			}
		}
		return nil
	})
	return both.Wait()
}

// A page is what one step of a listing has found, and what it has left to list.
type page struct {
	names  int
	wanted []entry
	left   []listing
}

// listSome adds the wanted entries of some pages to found.
func (w *walk) listSome(ctx context.Context, found []entry) ([]entry, error) {
	listings := maxListings
	if w.hasShortPages {
		listings = maxShortListings
	}
	rest := max(0, len(w.unlisted)-2*listings)
	pages, err := parallel.Map(w.unlisted[rest:], listings, func(l listing) (page, error) { return w.list(ctx, l) })
	w.unlisted = w.unlisted[:rest]
	names, wanted := 0, 0
	for _, p := range pages {
		names, wanted = names+p.names, wanted+len(p.wanted)
	}
	w.hasShortPages = len(pages) >= maxListings && names < len(pages)*shortPage
	if len(found)+wanted > cap(found) {
		found = slices.Grow(found, len(found)+wanted) // append would copy it five times as often.
	}
	for _, p := range pages {
		found, w.unlisted = append(found, p.wanted...), append(w.unlisted, p.left...)
	}
	return found, err
}

func (w *walk) list(ctx context.Context, l listing) (p page, _ error) {
	listed, err := w.files.ReadDir(ctx, fs.Caller{}, l.ino, l.after, w.limits.Page)
	if errors.Is(err, fs.ErrStale) {
		return p, nil // It has been removed meanwhile. If its snapshot has been, FS.In says so.
	}
	if err != nil {
		return p, err
	}
	p.names = len(listed.Entries)
	for _, e := range listed.Entries {
		if e.Cookie > l.last {
			return p, nil
		}
		if w.wants(e.Name, e.Kind) {
			p.wanted = append(p.wanted, entry{l.directory, e.Name, e.Ino, e.Kind})
		}
		if e.Kind == fs.Directory {
			p.left = append(p.left, wholeListing(e.Ino, l.path+e.Name))
		}
	}
	if !listed.End {
		p.left = append(p.left, l.divideAfter(listed.Entries[len(listed.Entries)-1].Cookie)...)
	}
	return p, nil
}

// divideAfter shares out what is left of a listing, once a page has reached a cookie. Cookies are hashes,
// so that page tells how many more there are. Each share has several, since its last is partly listed in vain.
func (l listing) divideAfter(reached uint64) (shares []listing) {
	const pagesPerShare = 8
	left := min(l.last, math.MaxInt64) - reached
	count := min(left/(reached-l.after)/pagesPerShare, maxListings)
	for ; count > 1; count-- {
		next := reached + left/count
		shares = append(shares, listing{l.directory, reached, next})
		reached, left = next, left-left/count
	}
	return append(shares, listing{l.directory, reached, l.last})
}

func (w *walk) visitAll(ctx context.Context, entries []entry) error {
	if w.readsInodes {
		slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.ino, b.ino) })
	}
	for some := range slices.Chunk(entries, 2*maxReads*inodesPerRead) {
		batches := slices.Collect(slices.Chunk(some, inodesPerRead))
		attrs, err := parallel.Map(batches, maxReads, func(batch []entry) ([]fs.Attr, error) { return w.attrsOf(ctx, batch) })
		if err != nil {
			return err
		}
		var f File
		for i, batch := range batches {
			for j, e := range batch {
				if f = (File{e.in.path, e.name, attrs[i][j]}); f.Ino == 0 {
					continue // It has been removed meanwhile.
				}
				if err := w.visit(&f); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (w *walk) attrsOf(ctx context.Context, entries []entry) ([]fs.Attr, error) {
	if !w.readsInodes {
		attrs := make([]fs.Attr, len(entries))
		for i, e := range entries {
			attrs[i] = fs.Attr{Ino: e.ino, Kind: e.kind}
		}
		return attrs, nil
	}
	inos := make([]fs.Ino, len(entries))
	for i, e := range entries {
		inos[i] = e.ino
	}
	return w.files.GetAttrs(ctx, inos)
}
