package nfs

import (
	"shoal/internal/fs"
	"shoal/internal/nfs/xdr"
)

const (
	// maxListing bounds the reply to a READDIR or a READDIRPLUS.
	maxListing = 128 << 10

	// The sizes of the parts of such a reply.
	listingFrame = 4 + optionalAttrSize + 8 + 4 + 4 // status, directory, verifier, end of list, eof
	entryFrame   = 4 + 8 + 4 + 8                    // follows, inode, length of name, cookie
	entryPlus    = optionalAttrSize + 4 + 4         // attributes, follows, length of handle
	// usualName sets how many entries are fetched. More would often be wasted.
	usualName = 16

	cookieOfDot, cookieOfDotDot = 1, 2
)

// decodeListing ignores the verifier, since a cookie never goes bad, and, as
// Linux does, READDIRPLUS's second limit, on the names alone.
func decodeListing(d *xdr.Decoder, plus bool) (cookie uint64, size int) {
	cookie = d.Uint64()
	d.Uint64()
	if plus {
		d.Uint32()
	}
	return cookie, int(min(d.Uint32(), maxListing))
}

func (r *request) readDir(dir fs.Ino) error {
	page, err := r.listPage(dir, false)
	if err != nil {
		return err
	}
	r.putListing(page, func(int) {})
	return nil
}

func (r *request) readDirPlus(dir fs.Ino) error {
	page, err := r.listPage(dir, true)
	if err != nil {
		return err
	}
	// Handles and attributes are given only to those who could look them up.
	attrs := make([]fs.Attr, len(page.Entries))
	if r.caller.May(page.Dir, fs.MayExecute) {
		if attrs, err = r.fs.AttrsOfPage(r.ctx, page); err != nil {
			return err
		}
	}
	r.putListing(page, func(i int) {
		attr := attrs[i]
		if page.Entries[i].Cookie == cookieOfDotDot {
			attr = fs.Attr{} // it may be outside the export, which only LOOKUP checks
		}
		r.noteFound(page.Entries[i].Name, attr)
		r.putOptionalAttr(attr)
		if r.Reply.Bool(attr.Ino != 0) {
			r.putHandle(attr.Ino)
		}
	})
	return nil
}

// listPage returns the entries that were asked for, with "." and "..", as far as they fit.
func (r *request) listPage(dir fs.Ino, plus bool) (fs.DirPage, error) {
	cookie, size := decodeListing(&r.Args, plus)
	if err := r.Args.Err(); err != nil {
		return fs.DirPage{}, err
	}
	room, perEntry := size-listingFrame, entryFrame
	read := r.fs.ReadDir
	if plus {
		read = r.fs.ReadDirPlus
		perEntry += entryPlus + kindIn(r.realm).size() + r.tag.size()
	}
	page, err := read(r.ctx, r.caller, dir, cookie, max(room/(perEntry+usualName), 1))
	if err != nil {
		return page, err
	}
	if cookie < cookieOfDotDot {
		if dir == r.export.root {
			page.Parent = dir
		}
		dots := []fs.DirEntry{{Name: ".", Ino: dir, Cookie: cookieOfDot}, {Name: "..", Ino: page.Parent, Cookie: cookieOfDotDot}}
		page.Entries = append(dots[cookie:], page.Entries...)
	}
	for i, e := range page.Entries {
		if room -= perEntry + xdr.Padded(len(e.Name)); room < 0 {
			page.Entries, page.End = page.Entries[:i], false
			break
		}
	}
	if len(page.Entries) == 0 && room < 0 {
		return page, errTooSmall
	}
	return page, nil
}

func (r *request) putListing(page fs.DirPage, putExtra func(entry int)) {
	r.putOptionalAttr(page.Dir)
	r.Reply.Uint64(0) // the verifier
	for i, e := range page.Entries {
		r.Reply.Bool(true)
		r.Reply.Uint64(r.realm.FileID(e.Ino))
		r.Reply.String(e.Name)
		r.Reply.Uint64(e.Cookie)
		putExtra(i)
	}
	r.Reply.Bool(false)
	r.Reply.Bool(page.End)
}
