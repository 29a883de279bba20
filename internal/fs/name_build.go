package fs

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"time"

	"shoal/internal/bufpool"
	"shoal/internal/fs/admit"
	"shoal/internal/fs/schema"
	"shoal/internal/pace"
)

// A Builder makes inodes from descriptions, and never under a name that is taken. It checks no permissions.
// Its methods may be called concurrently, but only one at a time for one inode.
type Builder struct {
	f   *FS
	ctx context.Context
	// Close must be called.
	Close func()

	batches fileBatches
	// bytesInFlight are those of the regular files that are being made.
	bytesInFlight atomic.Int64
}

// NewBuilder may be called in a tool's session.
func (f *FS) NewBuilder(ctx context.Context) (*Builder, error) {
	if err := f.learnLimits(ctx); err != nil {
		return nil, err
	}
	return &Builder{f: f, ctx: ctx, Close: f.keepAccounts(ctx), batches: fileBatches{next: map[Ino]*fileBatch{}}}, nil
}

// resendPause is the wait before a refused request is made again.
const resendPause = 50 * time.Millisecond

// Insist makes a request until it is not refused as ErrTooOld, as a client would. A slow moment is enough
// for that refusal, and so is setting the mtime of a large directory that has just been filled.
func Insist(ctx context.Context, request func() error) error {
	for {
		if err := request(); !errors.Is(err, ErrTooOld) {
			return err
		}
		if err := pace.Sleep(ctx, resendPause); err != nil {
			return err
		}
	}
}

// Make makes an inode. content has all the bytes of a regular file. If it is nil, those are holes,
// which Write may fill. Finish must follow for such a file, and for a directory once that has its names.
func (b *Builder) Make(name schema.NameIn, d *Description, content io.Reader) (ino Ino, err error) {
	if err := b.f.measureIfDue(b.ctx); err != nil {
		return 0, err
	}
	if d.Kind == Regular {
		ino, err = b.makeFile(name, d, content)
	} else {
		spec := Spec{Kind: d.Kind, Attrs: d.settable(), Device: d.Device, Shared: d.IsShared, tag: d.Tag}
		if d.IsKey {
			spec.flags = schema.Marked
		}
		if d.Kind == Symlink {
			spec.Target = string(d.Blob)
		}
		err = Insist(b.ctx, func() error {
			made, _, err := b.f.Create(b.ctx, Caller{copiesNames: true}, name.Dir, name.Name, spec)
			ino = made.Ino
			return err
		})
	}
	for _, xattr := range d.Xattrs.Names() {
		if err == nil {
			err = Insist(b.ctx, func() error {
				_, err := b.f.ChangeXattr(b.ctx, Caller{}, ino, XattrChange{Name: xattr, Value: d.Xattrs[xattr]})
				return err
			})
		}
	}
	return ino, err
}

func (d *Description) settable() Change {
	return Change{Mode: &d.Mode, UID: &d.UID, GID: &d.GID, Atime: &d.Atime, Mtime: &d.Mtime}
}

func (b *Builder) makeFile(name schema.NameIn, d *Description, content io.Reader) (Ino, error) {
	if err := cmp.Or(checkName(name.Name), Label{d.Tag, d.Blob}.check()); err != nil {
		return 0, err
	}
	if d.Size > MaxFileSize {
		return 0, ErrTooLarge
	}
	size, isSparse := d.Size, content == nil
	if isSparse {
		size, content = 0, strings.NewReader("")
	}
	b.bytesInFlight.Add(size)
	defer b.bytesInFlight.Add(-size)
	draft, err := b.stage(content, size)
	if err != nil {
		return 0, err
	}
	defer draft.Discard()
	if draft.Size() != size {
		return 0, io.ErrUnexpectedEOF
	}
	file := draft.content()
	if isSparse {
		file.SetSize(d.Size)
	} else {
		file.Tag = d.Tag
	}
	draft.with = append(file.SetBlob(d.Blob), draft.with...)
	unnamed := &unnamedFile{name: name, d: d, draft: draft, content: file}
	if !draft.written.Exists() && len(draft.with) <= maxBatchedRecords {
		b.tryInBatch(unnamed)
	}
	if draft.named {
		return draft.ino, unnamed.failure
	}
	return draft.ino, Insist(b.ctx, func() error { return b.nameFile(unnamed) })
}

// manyBytes in flight fill stripes well enough for small files to skip the buffer.
const manyBytes = 1 << 20

// stage is Stage, but a short file takes no more memory than it has bytes, and shares a stripe with the others that are being made.
func (b *Builder) stage(content io.Reader, size int64) (*Draft, error) {
	if size >= admit.LongTransfer || size <= schema.MaxInline || b.bytesInFlight.Load() < manyBytes {
		return b.f.Stage(b.ctx, content, size, nil)
	}
	buffer := bufpool.Borrow(int(size) + 1) // so that its end is seen
	defer bufpool.Recycle(buffer)
	n, _, err := readBlock(content, *buffer)
	if err = cmp.Or(err, b.f.mayGrow()); err != nil {
		return nil, err
	}
	draft := b.f.newDraft(DraftCharge{})
	written, err := b.f.data.WriteAmongMany(b.ctx, uint64(draft.ino), (*buffer)[:n], int(b.bytesInFlight.Load()/2))
	if err != nil {
		draft.Discard()
		return nil, translate(err)
	}
	draft.size = int64(n)
	if n > 0 {
		draft.carry(pendingData{schema.ExtentsOf(written.Pieces), &written})
	}
	return draft, nil
}

func (b *Builder) newMutation() *mutation {
	return b.f.newMutation(b.f.begin(b.ctx, Caller{}), Caller{copiesNames: true})
}

func (b *Builder) nameFile(file *unnamedFile) error {
	m := b.newMutation()
	err := m.run(func() error {
		s, err := m.openToAdd(file.name.Dir, file.name.Name)
		if err != nil || s.Ino != 0 {
			return cmp.Or(err, ErrExists)
		}
		n := b.inodeIn(s.parent.Inode, file)
		b.f.prepare(m.ctx, m.Tx, &file.draft.pendingInode, &n)
		m.setName(s, schema.Entry{Link: n.Link()})
		return nil
	})
	file.draft.named = m.isCommitted
	return err
}

// Write fills holes of a file.
func (b *Builder) Write(file Ino, offset int64, data []byte) (err error) {
	for at := 0; at < len(data) && err == nil; at += MaxWrite {
		err = Insist(b.ctx, func() error {
			_, err := b.f.Write(b.ctx, Caller{}, file, offset+int64(at), data[at:min(at+MaxWrite, len(data))])
			return err
		})
	}
	return err
}

// Link gives a file another name.
func (b *Builder) Link(file Ino, name schema.NameIn) error {
	return Insist(b.ctx, func() error {
		_, _, err := b.f.Link(b.ctx, Caller{copiesNames: true}, file, name.Dir, name.Name)
		return err
	})
}

// Finish sets what filling an inode has changed, or would have. A file is left with so many bytes of holes.
func (b *Builder) Finish(ino Ino, d *Description, holes int64) error {
	if len(d.Tag) > MaxTag || (d.Kind == Directory && len(d.Blob) > schema.MaxInlineBlob) {
		return ErrTooLarge
	}
	var set Delta
	err := Insist(b.ctx, func() (err error) {
		set, err = b.f.SetAttr(b.ctx, Caller{}, ino, Change{Mode: &d.Mode, Atime: &d.Atime, Mtime: &d.Mtime})
		return err
	})
	if err != nil || (d.Kind == Directory && !d.IsShared && !d.IsKey && !d.IsImplied) {
		return err
	}
	return b.f.rewriteInode(b.ctx, ino, func(n *schema.Inode) error {
		if d.Kind == Directory {
			n.Shared = d.IsShared
			n.SetFlag(schema.Marked, d.IsKey)
			n.SetFlag(schema.Implied, d.IsImplied)
			n.SetFlag(schema.KeepsFirstOwner, d.KeepsFirstOwner)
			n.Tag = d.Tag
			n.SetBlob(d.Blob)
			return nil
		}
		if n.IsBusyFile() || n.Ctime != set.After.Ctime {
			return ErrChanged // The tag would vouch for somebody else's bytes.
		}
		n.Tag, n.Holes = d.Tag, holes
		return nil
	})
}
