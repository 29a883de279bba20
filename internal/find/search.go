package find

import (
	"context"
	"time"

	"shoal/internal/fs"
)

// A Query selects the files that meet all of its conditions. The zero value selects every one.
type Query struct {
	// Name, unless nil, is for the last name of a path.
	Name *Glob
	// Kind is 0 for any.
	Kind fs.Kind
	// ModifiedBefore is zero for any mtime.
	ModifiedBefore time.Time
	// LargerThan is in bytes.
	LargerThan *int64
	UID        *uint32
	// WantsAttrs has the inodes read, even if no condition needs them.
	WantsAttrs bool

	Limits Limits
}

// Search visits what a query selects at or below a clean, absolute path, in no order. The File is good only during each call.
func Search(ctx context.Context, files *fs.FS, path string, top fs.Located, q Query, visit func(*File) error) error {
	w := walk{
		files: files, limits: q.Limits,
		readsInodes: q.WantsAttrs || !q.ModifiedBefore.IsZero() || q.LargerThan != nil || q.UID != nil,
		wants: func(name string, kind fs.Kind) bool {
			return (q.Kind == 0 || kind == q.Kind) && (q.Name == nil || q.Name.Matches(name))
		},
		visit: func(f *File) error {
			if !q.admits(&f.Attr) {
				return nil
			}
			return visit(f)
		},
	}
	return w.run(ctx, path, top)
}

func (q *Query) admits(a *fs.Attr) bool {
	return (q.ModifiedBefore.IsZero() || a.Mtime.Std().Before(q.ModifiedBefore)) &&
		(q.LargerThan == nil || a.Size > *q.LargerThan) &&
		(q.UID == nil || a.UID == *q.UID)
}
