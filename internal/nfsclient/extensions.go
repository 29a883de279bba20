package nfsclient

import "context"

// These procedures of ProgramFrontends serve the system calls that NFSv3 lacks.
const (
	frontendsGetXattr        = 33
	frontendsListXattrs      = 34
	frontendsChangeXattr     = 35
	frontendsRenameNoReplace = 36
	frontendsExtend          = 37
	frontendsSeek            = 38
)

func isChangingExtension(procedure uint32) bool {
	return procedure == frontendsChangeXattr || procedure == frontendsRenameNoReplace || procedure == frontendsExtend
}

// An XattrAction says what to do with an extended attribute.
type XattrAction uint32

const (
	SetXattr     XattrAction = iota
	CreateXattr              // fails with ErrExist if it is there
	ReplaceXattr             // fails with ErrNoXattr unless it is there
	RemoveXattr              // likewise
)

func (c Client) extensionOn(procedure uint32, h Handle) encoder {
	return c.headerFor(ProgramFrontends, frontendsVersion, procedure).opaque(h)
}

// GetXattr returns the value of an extended attribute.
func (c Client) GetXattr(ctx context.Context, h Handle, name string) ([]byte, error) {
	d := c.run(ctx, c.extensionOn(frontendsGetXattr, h).string(name))
	return d.opaque(), d.end()
}

// ListXattrs returns the names of a file's extended attributes, with a zero byte after each.
func (c Client) ListXattrs(ctx context.Context, h Handle) ([]byte, error) {
	d := c.run(ctx, c.extensionOn(frontendsListXattrs, h))
	return d.opaque(), d.end()
}

// ChangeXattr sets or removes an extended attribute.
func (c Client) ChangeXattr(ctx context.Context, h Handle, action XattrAction, name string, value []byte) (Change, error) {
	d := c.run(ctx, c.extensionOn(frontendsChangeXattr, h).u32(uint32(action)).string(name).opaque(value))
	return d.change(), d.end()
}

// RenameNoReplace is Rename, but fails with ErrExist if the new name is taken.
func (c Client) RenameNoReplace(ctx context.Context, fromDir Handle, fromName string, toDir Handle, toName string) (from, to Change, err error) {
	d := c.run(ctx, c.withReplaced(c.extensionOn(frontendsRenameNoReplace, fromDir).string(fromName).opaque(toDir).string(toName)))
	return d.change(), d.change(), d.end()
}

// Extend makes a file at least so long.
func (c Client) Extend(ctx context.Context, h Handle, size uint64) (Change, error) {
	d := c.run(ctx, c.extensionOn(frontendsExtend, h).u64(size))
	return d.change(), d.end()
}

// SeekIn returns the first offset from the given one on that is in a hole, or else in data, and the file's size.
// If there is none, that offset is the size.
func (c Client) SeekIn(ctx context.Context, h Handle, offset uint64, wantsHole bool) (found, size uint64, _ error) {
	d := c.run(ctx, c.extensionOn(frontendsSeek, h).u64(offset).bool(wantsHole))
	return d.Uint64(), d.Uint64(), d.end()
}
