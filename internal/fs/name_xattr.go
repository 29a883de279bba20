package fs

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// Linux's limits on extended attributes.
const (
	MaxXattrName  = 255
	MaxXattrValue = 64 << 10
	// MaxXattrList bounds an inode's names, with a zero byte after each.
	MaxXattrList = 64 << 10
)

// userXattrs begins the names of the only namespace that is kept. The others have meanings that Shoal would not enforce.
const userXattrs = "user."

var (
	ErrNoXattr    = errors.New("no such extended attribute")
	ErrXattrsFull = errors.New("the file has no room for more extended attributes")
)

// An XattrAction says what to do with an extended attribute.
type XattrAction uint32

const (
	SetXattr     XattrAction = iota
	CreateXattr              // fails with ErrExists if it is there
	ReplaceXattr             // fails with ErrNoXattr unless it is there
	RemoveXattr              // likewise
)

// An XattrChange is a change to one extended attribute.
type XattrChange struct {
	Action XattrAction
	Name   string
	Value  []byte
}

// GetXattr returns the value of an extended attribute.
func (f *FS) GetXattr(ctx context.Context, c Caller, ino Ino, name string) ([]byte, error) {
	if err := checkXattrName(name); err != nil {
		return nil, err
	}
	n, all, err := f.viewXattrs(ctx, c, ino)
	if err != nil {
		return nil, err
	}
	if !c.May(n.Attr, MayRead) {
		return nil, ErrAccess
	}
	value, exists := all[name]
	if !exists {
		return nil, ErrNoXattr
	}
	return value, nil
}

// ListXattrs returns the names of an inode's extended attributes, in order. As on Linux, that takes no rights.
func (f *FS) ListXattrs(ctx context.Context, c Caller, ino Ino) ([]string, error) {
	_, all, err := f.viewXattrs(ctx, c, ino)
	return all.Names(), err
}

func (f *FS) viewXattrs(ctx context.Context, c Caller, ino Ino) (schema.Inode, schema.Xattrs, error) {
	n, all, err := f.readXattrs(ctx, ino)
	c.Project.Set(n.Project)
	switch {
	case err != nil:
		return n, nil, err
	case !c.canReach(&n, MayRead):
		return n, nil, ErrStale
	case realmOf(ctx).isList():
		return n, nil, nil // They are those of the directory that it lies in.
	}
	return n, all, nil
}

// readXattrs returns an inode and its extended attributes, as they were at one instant.
func (f *FS) readXattrs(ctx context.Context, ino Ino) (schema.Inode, schema.Xattrs, error) {
	var earlier schema.Inode
	for {
		view := f.db.View(ctx)
		n, err := viewInode(view, ino)
		if err != nil || n.Xattrs.Size == 0 {
			return n, schema.Xattrs{}, err
		}
		if earlier.Exists() && earlier.Ctime == n.Ctime { // No change explains the last try's failure.
			return n, nil, fmt.Errorf("%w: the extended attributes of inode %#x", ErrDamaged, uint64(ino))
		}
		encoded, err := joinXattrRecords(view, &n)
		if err != nil {
			return n, nil, translate(err)
		}
		if schema.DigestXattrs(encoded) == n.Xattrs {
			all, err := schema.DecodeXattrs(encoded)
			return n, all, translate(err)
		}
		earlier = n
	}
}

func joinXattrRecords(view *txn.View, n *schema.Inode) ([]byte, error) {
	var keys [][]byte
	for offset := 0; offset < n.Xattrs.Size; offset += txn.MaxValue {
		keys = append(keys, n.Ino.XattrKey(offset))
	}
	if err := view.Prefetch(keys); err != nil {
		return nil, err
	}
	encoded := make([]byte, 0, n.Xattrs.Size)
	for _, key := range keys {
		record, err := view.Get(key)
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, record...)
	}
	return encoded, nil
}

// ChangeXattr sets or removes an extended attribute, and moves the inode's ctime. The Delta is empty if the request has taken effect before.
func (f *FS) ChangeXattr(ctx context.Context, c Caller, ino Ino, change XattrChange) (Delta, error) {
	if err := change.check(); err != nil {
		return Delta{}, err
	}
	ctx = f.begin(ctx, c)
	return f.mutateInode(ctx, c, ino, func(m *mutation) error {
		n, all, err := f.readXattrs(ctx, ino)
		if err != nil {
			return err
		}
		m.Watch(ino.Key(), func(current []byte) bool { return n.SameAccessAndXattrs(new(schema.DecodeInode(ino, current))) })
		if err := c.mayChangeXattrs(&n); err != nil {
			return err
		}
		old := all.Encode()
		if err := change.applyTo(all); err != nil {
			return err
		}
		return m.setXattrs(&n, old, all.Encode())
	})
}

func checkXattrName(name string) error {
	suffix, isUsers := strings.CutPrefix(name, userXattrs)
	switch {
	case len(name) > MaxXattrName:
		return ErrNameTooLong
	case !isUsers || suffix == "" || strings.ContainsRune(name, 0):
		return ErrInvalid
	}
	return nil
}

func (change XattrChange) check() error {
	if change.Action > RemoveXattr || len(change.Value) > MaxXattrValue {
		return ErrInvalid
	}
	return checkXattrName(change.Name)
}

func (change XattrChange) applyTo(all schema.Xattrs) error {
	_, exists := all[change.Name]
	mustExist := change.Action == ReplaceXattr || change.Action == RemoveXattr
	switch {
	case exists && change.Action == CreateXattr:
		return ErrExists
	case !exists && mustExist:
		return ErrNoXattr
	case change.Action == RemoveXattr:
		delete(all, change.Name)
		return nil
	}
	all[change.Name] = change.Value
	listSize := 0
	for name := range all {
		listSize += len(name) + 1
	}
	if listSize > MaxXattrList {
		return ErrXattrsFull
	}
	return nil
}

// mayChangeXattrs follows xattr(7).
func (c Caller) mayChangeXattrs(n *schema.Inode) error {
	isSticky := n.Kind == Directory && n.Mode&schema.Sticky != 0
	switch {
	case !c.canReach(n, MayWrite):
		return ErrStale
	case n.Kind != Regular && n.Kind != Directory, n.Is(schema.IsDropBox), isSticky && !c.owns(n.Attr):
		return ErrNotOwner
	case !c.May(n.Attr, MayWrite):
		return ErrAccess
	}
	return c.refuseIfBucketRemoving(n)
}

// copyXattrs gives a clone the extended attributes of its source.
func (c *cloning) copyXattrs(source *schema.Inode, clone Ino) error {
	if source.Xattrs.Size == 0 {
		return nil
	}
	_, all, err := c.f.readXattrs(c.past, source.Ino)
	if err != nil {
		return err
	}
	m := c.f.newMutation(c.f.begin(c.ctx, Caller{}), Caller{})
	return m.run(func() error {
		n, old, err := c.f.readXattrs(m.ctx, clone)
		if err != nil {
			return err
		}
		return m.setXattrs(&n, old.Encode(), all.Encode())
	})
}
