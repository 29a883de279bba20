package find

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/fs"
)

// A Share is what one directory, file or owner has of a tree.
type Share struct {
	// Name is a path, or a uid.
	Name string `json:"name"`
	// Bytes are the lengths of the regular files, and Files are all but the directories.
	Bytes int64 `json:"bytes"`
	Files int64 `json:"files"`
}

// A Grouping says what the shares are of.
type Grouping string

const (
	// ByDirectory is by the subdirectories of the top. The top's own share is the files that lie in it.
	ByDirectory Grouping = "directory"
	ByOwner     Grouping = "owner"
	ByFile      Grouping = "file"
)

// Top returns the largest shares of a tree, up to a count, and its total. A file with several names counts once, under any of them.
func Top(ctx context.Context, files *fs.FS, path string, top fs.Located, by Grouping, count int, l Limits) ([]Share, Share, error) {
	total, shares, counted := Share{Name: path}, map[string]*Share{}, map[fs.Ino]bool{}
	err := Search(ctx, files, path, top, Query{WantsAttrs: true, Limits: l}, func(f *File) error {
		if f.Kind == fs.Directory || (f.Links > 1 && counted[f.Ino]) {
			return nil
		}
		if f.Links > 1 {
			counted[f.Ino] = true
		}
		// No more comes to a file's share, so the small ones need not be remembered.
		if by == ByFile && len(shares)/2-inodesPerRead > count {
			for _, small := range ranked(shares)[count:] {
				delete(shares, small.Name)
			}
		}
		name := by.shareOf(f, path)
		if shares[name] == nil {
			shares[name] = &Share{Name: name}
		}
		shares[name].add(f)
		total.add(f)
		return nil
	})
	var largest []Share
	for _, s := range ranked(shares)[:min(count, len(shares))] {
		largest = append(largest, *s)
	}
	return largest, total, err
}

func (by Grouping) shareOf(f *File, top string) string {
	switch {
	case by == ByOwner:
		return strconv.FormatUint(uint64(f.UID), 10)
	case by == ByFile:
		return f.Path()
	}
	below := len(strings.TrimSuffix(top, "/")) + 1
	if len(f.Dir) <= below {
		return top
	}
	return f.Dir[:below+strings.IndexByte(f.Dir[below:], '/')]
}

func (s *Share) add(f *File) {
	s.Files++
	if f.Kind == fs.Regular {
		s.Bytes += min(f.Size, math.MaxInt64-s.Bytes) // Sparse files can add up to anything.
	}
}

func ranked(shares map[string]*Share) []*Share {
	return slices.SortedFunc(maps.Values(shares), func(a, b *Share) int {
		if a.Bytes != b.Bytes {
			return cmp.Compare(b.Bytes, a.Bytes)
		}
		return cmp.Or(cmp.Compare(b.Files, a.Files), strings.Compare(a.Name, b.Name))
	})
}
