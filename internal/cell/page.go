package cell

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
)

// A page on the media, in little-endian order:
//
//	0         8        12       15         16         20           24      32         768    8192
//	| counter | config | writer | pedigree | page sum | header sum | epoch | receipts | body |
//
// The pedigree is 0 without the feature that pipeline.go describes.
// The header is what a CAS compares. The page sum covers all that follows the
// header. The header sum is bound to the format, the cluster and the address.
// A header of zeros is a page that was never written. One whose config
// is 0 is a reservation, and vouches for no bytes either: see reserve.go.
const (
	Size     = fabric.PageSize
	BodySize = Size - bodyStart

	formatVersion = 2
	headerSize    = fabric.VersionSize
	pedigreeAt    = 15
	receiptsStart = 32
	bodyStart     = 768
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An Addr names a cell.
type Addr uint64

// At returns the address of a group's index'th cell.
func At(group cluster.GroupID, index uint32) Addr { return Addr(group)<<32 | Addr(index) }

func (a Addr) Group() cluster.GroupID { return cluster.GroupID(a >> 32) }
func (a Addr) index() uint32          { return uint32(a) }
func (a Addr) hash() uint64           { return uint64(a) * 0x9e3779b97f4a7c15 }
func (a Addr) String() string         { return fmt.Sprintf("cell %d/%d", a.Group(), a.index()) }

type header [headerSize]byte

func (h *header) counter() uint64 { return binary.LittleEndian.Uint64(h[0:]) }
func (h *header) config() uint32  { return binary.LittleEndian.Uint32(h[8:]) }
func (h *header) blank() bool     { return *h == header{} }

func (h *header) writer() cluster.SessionID {
	return cluster.SessionID(binary.LittleEndian.Uint32(h[12:])) & cluster.MaxSessionID
}

// reissued reports whether the version repeats an earlier one, which may never
// have been complete.
func (h *header) reissued() bool { return h.writer() == 0 }

// before orders versions. The configuration comes first: a member that was away
// may have any counter, left by attempts that never got further.
func (h *header) before(o *header) bool {
	if h.config() != o.config() {
		return h.config() < o.config()
	}
	return h.counter() < o.counter()
}

func (h *header) sum(clusterID uint64, a Addr) uint32 {
	place := (clusterID ^ uint64(a)*0x9e3779b97f4a7c15) + formatVersion
	return crc32.Update(uint32(place>>32)^uint32(place), castagnoli, h[:20])
}

func (h *header) intact(clusterID uint64, a Addr) bool {
	return h.blank() || binary.LittleEndian.Uint32(h[20:]) == h.sum(clusterID, a)
}

// An image is the bytes of a page. It never changes once it has been sealed.
type image [Size]byte

var blankImage = new(image)

func (p *image) header() *header { return (*header)(p[:headerSize]) }
func (p *image) body() []byte    { return p[bodyStart:] }

// epoch is that of the map under which the version was made.
func (p *image) epoch() uint64 { return binary.LittleEndian.Uint64(p[headerSize:]) }

func (p *image) clone() *image { return (*image)(bytes.Clone(p[:])) }

func (p *image) matchesHeader() bool {
	return binary.LittleEndian.Uint32(p[16:]) == crc32.Checksum(p[headerSize:], castagnoli)
}

// seal gives p its version and checksums.
func (p *image) seal(g group, counter uint64, writer cluster.SessionID, how pedigree) {
	binary.LittleEndian.PutUint64(p[0:], counter)
	binary.LittleEndian.PutUint32(p[8:], g.Config)
	binary.LittleEndian.PutUint32(p[12:], uint32(writer))
	if g.isPipelining() {
		p[pedigreeAt] = byte(how)
	}
	binary.LittleEndian.PutUint64(p[headerSize:], g.m.Epoch)
	binary.LittleEndian.PutUint32(p[16:], crc32.Checksum(p[headerSize:], castagnoli))
	binary.LittleEndian.PutUint32(p[20:], p.header().sum(g.m.ID, g.addr))
}

// isVersion reports whether p, which may be nil, is more than zeros or a reservation.
func (p *image) isVersion() bool {
	return p != nil && !p.header().blank() && !p.header().isReservation()
}

// changesFrom returns the patches that turn old into p, at offsets from 0.
func (p *image) changesFrom(old *image) []fabric.Patch {
	if !old.isVersion() { // nothing vouches for the bytes there
		return []fabric.Patch{{Data: p[:]}}
	}
	const grain = 64
	patches := make([]fabric.Patch, 0, 4)
	for at := 0; at < Size; at += grain {
		start := at
		for at < Size && !bytes.Equal(p[at:at+grain], old[at:at+grain]) {
			at += grain
		}
		if at > start {
			patches = append(patches, fabric.Patch{Offset: int64(start), Data: p[start:at]})
		}
	}
	return patches
}

// Receipts record, for each of the sessions that changed the page last, the
// counter of its last change. A session has one CAS in flight per cell, so one
// receipt each is enough, and the list reaches back as far on a page that
// changes ten thousand times a second as on a quiet one.
const (
	receiptSize = 8
	maxReceipts = (bodyStart - receiptsStart) / receiptSize
)

// receipt finds a session's receipt. If it has none, it finds an empty one or
// else the oldest.
func (p *image) receipt(id cluster.SessionID) (receipt []byte, holder cluster.SessionID, counter uint32) {
	now := uint32(p.header().counter())
	for i := range maxReceipts {
		r := p[receiptsStart+i*receiptSize:][:receiptSize]
		h, c := cluster.SessionID(binary.LittleEndian.Uint32(r)), binary.LittleEndian.Uint32(r[4:])
		if h == id || h == 0 {
			return r, h, c
		}
		if receipt == nil || now-c > now-counter {
			receipt, holder, counter = r, h, c
		}
	}
	return receipt, holder, counter
}

// shared reports whether another session has made one of the last few changes.
func (p *image) shared(id cluster.SessionID) bool {
	const lately = 4
	now := uint32(p.header().counter())
	for r := p[receiptsStart:bodyStart]; len(r) > 0; r = r[receiptSize:] {
		holder := cluster.SessionID(binary.LittleEndian.Uint32(r))
		if holder == 0 {
			break
		}
		if holder != id && now-binary.LittleEndian.Uint32(r[4:]) < lately {
			return true
		}
	}
	return false
}

func (p *image) addReceipt(id cluster.SessionID, counter uint64) {
	r, _, _ := p.receipt(id)
	binary.LittleEndian.PutUint32(r, uint32(id))
	binary.LittleEndian.PutUint32(r[4:], uint32(counter))
}

// includes reports whether p descends from the session's change with the given
// counter. It does not know if the receipts no longer reach back that far.
func (p *image) includes(id cluster.SessionID, counter uint64) (included, known bool) {
	_, holder, last := p.receipt(id)
	if holder == id {
		return last == uint32(counter), true
	}
	now := uint32(p.header().counter())
	return false, holder == 0 || now-last >= now-uint32(counter)
}

// A Page is one value of a cell, which every member once held.
type Page struct {
	image    *image
	config   uint32    // of the group, when every member held it
	found    time.Time // when this session first saw it
	readOnly bool
	// settledIn is an epoch under which this version was settled, or 0: see final.go.
	settledIn uint64
	// inLargeRead is when one last found this version, in Unix nanoseconds: see recheck.go.
	inLargeRead atomic.Int64
}

// Body returns the page's contents, which must not be changed.
func (p *Page) Body() []byte { return p.image.body() }

// ReadOnly reports whether the page was read without its third copy, for which there is no room.
// No update has then been made in the group's present configuration, and none of an earlier
// one can still take effect.
func (p *Page) ReadOnly() bool { return p.readOnly }

// Same reports whether two pages of one cell are the same version.
func (p *Page) Same(o *Page) bool { return *p.image.header() == *o.image.header() }

// Empty reports whether the cell is free.
func (p *Page) Empty() bool { return IsEmpty(p.Body()) }

// IsEmpty reports whether a body is that of a free cell.
func IsEmpty(body []byte) bool { return bytes.Equal(body, blankImage.body()) }
