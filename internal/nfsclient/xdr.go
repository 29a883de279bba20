package nfsclient

import (
	"errors"
	"math"

	"shoal/internal/nfs/xdr"
)

// ErrMalformed is a reply that does not decode.
var ErrMalformed = errors.New("malformed NFS reply")

const attrSize = 84

// An encoder is an xdr.Encoder whose calls can be chained, and which knows the types of NFS.
type encoder []byte

func (e *encoder) base() *xdr.Encoder { return (*xdr.Encoder)(e) }

func (e encoder) u32(v uint32) encoder    { e.base().Uint32(v); return e }
func (e encoder) u64(v uint64) encoder    { e.base().Uint64(v); return e }
func (e encoder) bool(v bool) encoder     { e.base().Bool(v); return e }
func (e encoder) opaque(v []byte) encoder { e.base().Opaque(v); return e }
func (e encoder) string(v string) encoder { e.base().String(v); return e }
func (e encoder) time(t Time) encoder     { return e.u32(t.Sec).u32(t.Nsec) }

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

// A decoder is an xdr.Decoder that knows the types of NFS.
type decoder struct {
	xdr.Decoder
	// failure is why there is nothing to decode: the call failed, or its status is an error.
	failure error
}

func newDecoder(message []byte) decoder { return decoder{Decoder: xdr.NewDecoder(message)} }

// Err returns the first error.
func (d *decoder) Err() error {
	if d.failure == nil && d.Decoder.Err() != nil {
		return ErrMalformed
	}
	return d.failure
}

// end is Err, but takes bytes that are left over for an error.
func (d *decoder) end() error {
	if len(d.Rest()) > 0 {
		return ErrMalformed
	}
	return d.Err()
}

// status consumes the status that opens most replies.
func (d *decoder) status() {
	if s := Status(d.Uint32()); s != 0 {
		*d = decoder{failure: s}
	}
}

func (d *decoder) time() Time     { return Time{d.Uint32(), d.Uint32()} }
func (d *decoder) opaque() []byte { return d.Opaque(math.MaxInt32) }
func (d *decoder) string() string { return string(d.opaque()) }

func (d *decoder) attr() Attr {
	a := Attr{
		Type: FileType(d.Uint32()), Mode: d.Uint32(), Links: d.Uint32(), UID: d.Uint32(), GID: d.Uint32(),
		Size: d.Uint64(), Used: d.Uint64(), Major: d.Uint32(), Minor: d.Uint32(), FSID: d.Uint64(), FileID: d.Uint64(),
		Atime: d.time(), Mtime: d.time(), Ctime: d.time(),
	}
	if a.Type == Regular {
		a.MapLeases, a.RecalledLeases = a.Major, a.Minor
		a.Major, a.Minor = 0, 0
	}
	return a
}

func (d *decoder) optionalAttr() Attr {
	if d.Bool() {
		return d.attr()
	}
	return Attr{}
}

func (d *decoder) optionalHandle() Handle {
	if d.Bool() {
		return d.opaque()
	}
	return nil
}

func (d *decoder) change() (c Change) {
	if c.HasBefore = d.Bool(); c.HasBefore {
		c.SizeBefore, c.MtimeBefore, c.CtimeBefore = d.Uint64(), d.time(), d.time()
	}
	c.After = d.optionalAttr()
	return c
}
