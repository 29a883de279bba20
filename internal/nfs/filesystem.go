package nfs

import "shoal/internal/fs"

// The properties of FSINFO.
const (
	hasLinks    = 0x01
	hasSymlinks = 0x02
	homogeneous = 0x08
	canSetTime  = 0x10
)

// putAttrOf starts the replies that describe the file system.
func (r *request) putAttrOf(ino fs.Ino) error {
	attr, err := r.fs.GetAttrFor(r.ctx, r.caller, ino, fs.MayRead)
	r.putOptionalAttr(attr)
	return err
}

func (r *request) fsStat(ino fs.Ino) error {
	if err := r.putAttrOf(ino); err != nil {
		return err
	}
	u, err := r.fs.UsageAt(r.ctx, r.caller, ino)
	r.Reply.Uint64(uint64(u.Bytes), uint64(u.FreeBytes+u.UnbackedBytes), uint64(u.FreeBytes)) // in all, unused, available
	r.Reply.Uint64(uint64(u.Files), uint64(u.FreeFiles), uint64(u.FreeFiles))
	r.Reply.Uint32(0) // seconds for which this will not change
	return err
}

func (r *request) fsInfo(ino fs.Ino) error {
	err := r.putAttrOf(ino)
	r.Reply.Uint32(maxTransfer, maxTransfer, blockSize) // reads: largest, preferred, multiple
	r.Reply.Uint32(maxTransfer, maxTransfer, blockSize) // writes
	r.Reply.Uint32(maxListing)
	r.Reply.Uint64(fs.MaxFileSize, wireTime(1)) // and the resolution of times
	r.Reply.Uint32(hasLinks | hasSymlinks | homogeneous | canSetTime)
	return err
}

func (r *request) pathConf(ino fs.Ino) error {
	err := r.putAttrOf(ino)
	r.Reply.Uint32(fs.MaxLinks, fs.MaxName)
	r.Reply.Bool(true)  // long names are refused, not cut
	r.Reply.Bool(true)  // only root may give a file away
	r.Reply.Bool(false) // case is not ignored
	r.Reply.Bool(true)  // and is preserved
	return err
}
