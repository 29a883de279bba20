package nfsclient

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is a reply that does not decode.
var ErrMalformed = errors.New("malformed NFS reply")

const attrSize = 84

func padding(n int) int { return -n & 3 }

// encoder is XDR under construction.
type encoder []byte

func (e encoder) u32(v uint32) encoder { return binary.BigEndian.AppendUint32(e, v) }
func (e encoder) u64(v uint64) encoder { return binary.BigEndian.AppendUint64(e, v) }
func (e encoder) time(t Time) encoder  { return e.u32(t.Sec).u32(t.Nsec) }
func (e encoder) pad() encoder         { return append(e, make([]byte, padding(len(e)))...) }

func (e encoder) bool(v bool) encoder {
	if v {
		return e.u32(1)
	}
	return e.u32(0)
}

func (e encoder) opaque(v []byte) encoder { return append(e.u32(uint32(len(v))), v...).pad() }
func (e encoder) string(v string) encoder { return append(e.u32(uint32(len(v))), v...).pad() }

func (e encoder) setAttr(a SetAttr) encoder {
	for _, v := range []*uint32{a.Mode, a.UID, a.GID} {
		if e = e.bool(v != nil); v != nil {
			e = e.u32(*v)
		}
	}
	if e = e.bool(a.Size != nil); a.Size != nil {
		e = e.u64(*a.Size)
	}
	return e.setTime(a.Atime, a.AtimeNow).setTime(a.Mtime, a.MtimeNow)
}

func (e encoder) setTime(t *Time, now bool) encoder {
	const toClientTime = 2
	if t != nil {
		return e.u32(toClientTime).time(*t)
	}
	return e.bool(now)
}

// decoder consumes a reply. After the first error it yields zeros, so callers
// check once, at the end.
type decoder struct {
	rest []byte
	err  error
}

func (d *decoder) take(n int) []byte {
	if d.err == nil && n > len(d.rest) {
		d.err = ErrMalformed
	}
	if d.err != nil {
		return nil
	}
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *decoder) u32() uint32 {
	if b := d.take(4); b != nil {
		return binary.BigEndian.Uint32(b)
	}
	return 0
}

func (d *decoder) u64() uint64 { return uint64(d.u32())<<32 | uint64(d.u32()) }
func (d *decoder) bool() bool  { return d.u32() != 0 }
func (d *decoder) time() Time  { return Time{d.u32(), d.u32()} }

func (d *decoder) opaque() []byte {
	n := int(d.u32())
	v := d.take(n)
	d.take(padding(n))
	return v
}

func (d *decoder) string() string { return string(d.opaque()) }

// status consumes the status that opens most replies.
func (d *decoder) status() {
	if s := Status(d.u32()); s != 0 {
		d.err = s
	}
}

// end returns the first error. Bytes left over are one.
func (d *decoder) end() error {
	if d.err == nil && len(d.rest) > 0 {
		return ErrMalformed
	}
	return d.err
}

func (d *decoder) attr() Attr {
	return Attr{
		Type: FileType(d.u32()), Mode: d.u32(), Links: d.u32(), UID: d.u32(), GID: d.u32(),
		Size: d.u64(), Used: d.u64(), Major: d.u32(), Minor: d.u32(), FSID: d.u64(), FileID: d.u64(),
		Atime: d.time(), Mtime: d.time(), Ctime: d.time(),
	}
}

func (d *decoder) optionalAttr() Attr {
	if d.bool() {
		return d.attr()
	}
	return Attr{}
}

func (d *decoder) optionalHandle() Handle {
	if d.bool() {
		return d.opaque()
	}
	return nil
}

func (d *decoder) change() (c Change) {
	if c.HasBefore = d.bool(); c.HasBefore {
		c.SizeBefore, c.MtimeBefore, c.CtimeBefore = d.u64(), d.time(), d.time()
	}
	c.After = d.optionalAttr()
	return c
}
