package nfsclient

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"shoal/internal/nfs/xdr"
)

const (
	maxReplySize = 16 << 20
	maxAuthSize  = 400
)

// replyReader decodes replies as they arrive, across the fragments of their
// records (RFC 5531, section 11). Its first error is final.
type replyReader struct {
	source  *bufio.Reader
	left    int  // unread bytes of this fragment
	last    bool // this fragment ends its record
	err     error
	scratch [maxAuthSize]byte
}

// begin starts the next record and returns its xid.
func (r *replyReader) begin() uint32 {
	r.last = false
	return r.u32()
}

// more reports whether the record has unread bytes.
func (r *replyReader) more() bool {
	for r.err == nil && r.left == 0 && !r.last {
		var header []byte
		if header, r.err = r.source.Peek(4); r.err == nil {
			mark := binary.BigEndian.Uint32(header)
			r.left, r.last = int(mark&^lastFragment), mark&lastFragment != 0
			r.source.Discard(4)
		}
	}
	return r.err == nil && r.left > 0
}

func (r *replyReader) require(ok bool) bool {
	if !ok && r.err == nil {
		r.err = ErrMalformed
	}
	return r.err == nil
}

func (r *replyReader) fill(p []byte) {
	for len(p) > 0 && r.require(r.more()) {
		n := min(len(p), r.left)
		_, r.err = io.ReadFull(r.source, p[:n])
		p, r.left = p[n:], r.left-n
	}
}

func (r *replyReader) u32() uint32 {
	r.fill(r.scratch[:4])
	return binary.BigEndian.Uint32(r.scratch[:])
}

func (r *replyReader) append(to []byte, n int) []byte {
	to = slices.Grow(to, n)[:len(to)+n]
	r.fill(to[len(to)-n:])
	return to
}

func (r *replyReader) appendRest(to []byte) []byte {
	for r.more() && r.require(len(to)+r.left <= maxReplySize) {
		to = r.append(to, r.left)
	}
	return to
}

// decode reads the rest of the record into call. It returns an RPCError if the
// server did not run the call.
func (r *replyReader) decode(call *Call) error {
	const typeReply = 1
	r.require(r.u32() == typeReply)
	denied := r.u32() != 0
	if !denied {
		flavour := r.u32()
		if n := int(r.u32()); r.require(n <= maxAuthSize) {
			r.fill(r.scratch[:xdr.Padded(n)])
			if flavour == verifierDates && n == readingSize {
				call.reading = Date(binary.BigEndian.Uint64(r.scratch[:]))
			}
		}
	}
	if code := r.u32(); denied || code != 0 {
		r.appendRest(nil)
		return RPCError{Denied: denied, Code: code}
	}
	call.Reply = nil
	if call.Sink != nil {
		call.Reply = r.divertData(call.Sink)
	}
	call.Reply = r.appendRest(call.Reply)
	return nil
}

// divertData reads a READ3res, putting its data in sink and returning what precedes that.
func (r *replyReader) divertData(sink []byte) []byte {
	const countEOFLength = 12
	head := r.append(make([]byte, 0, 8+attrSize+countEOFLength), 8)
	if status := binary.BigEndian.Uint32(head); status != 0 {
		return head
	}
	if hasAttr := binary.BigEndian.Uint32(head[4:]) != 0; hasAttr {
		head = r.append(head, attrSize)
	}
	head = r.append(head, countEOFLength)
	if n := int(binary.BigEndian.Uint32(head[len(head)-4:])); r.require(n <= len(sink)) {
		r.fill(sink[:n])
		r.fill(r.scratch[:xdr.Padding(n)])
	}
	return head
}
