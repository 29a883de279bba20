package writebehind

import (
	"slices"

	"shoal/internal/nfsclient"
)

// A block is filled for as long as writes continue it. Several may be filling at once, since a
// parallel download writes several runs of one file in turn. Only plain blocks wait beside others.
//
// Such a block holds nothing back. One that is sent first sends those which it must follow: see order.go.

// maxFilling bounds them. Most downloaders have 5 to 16 runs.
const maxFilling = 32

// fillingFor returns the block to which the input belongs, or nil.
func (f *File) fillingFor(in input) *block {
	for _, b := range slices.Backward(f.filling) {
		if b.takes(in) {
			return b
		}
	}
	return nil
}

func (b *block) takes(in input) bool {
	if b.kind != in.kind || !isSameWriter(b.cred, in.cred) || in.offset < b.offset || in.offset > b.end() {
		return false
	}
	return b.kind != mappedPages || (in.offset == b.end() && slices.Equal(b.cover, in.cover))
}

func isSameWriter(a, b *nfsclient.Cred) bool {
	return a == b || (a.UID == b.UID && a.GID == b.GID && a.Lease == b.Lease && slices.Equal(a.Groups, b.Groups))
}

// extend puts the input into a block that takes it. It returns false if there is no memory to spare.
func (f *File) extend(b *block, in input) bool {
	size := max(len(b.buffer.Bytes), int(in.offset-b.offset)+len(in.data))
	if size > cap(b.buffer.Bytes) {
		larger := f.Budget.TryTake(size)
		if larger == nil {
			return false
		}
		copy(larger.Bytes, b.buffer.Bytes)
		b.buffer.Release()
		b.buffer = larger
	}
	b.buffer.Bytes = b.buffer.Bytes[:size]
	copy(b.buffer.Bytes[in.offset-b.offset:], in.data)
	return true
}

// makeWayFor sends the blocks that may not go on filling beside a new one for the input.
func (f *File) makeWayFor(in input) {
	isAlone := in.kind != plain || in.origin.Waits
	f.sendFillingIf(nfsclient.Unstable, func(b *block) bool { return isAlone || b.kind != plain || b.end() == in.offset })
	if len(f.filling) == maxFilling {
		f.sendFilled(f.filling[0], nfsclient.Unstable)
	}
}

// sendFilling sends all the blocks that are being filled.
func (f *File) sendFilling(how nfsclient.Stability) {
	f.sendFillingIf(how, func(*block) bool { return true })
}

func (f *File) sendFillingIf(how nfsclient.Stability, isDue func(*block) bool) {
	for i := slices.IndexFunc(f.filling, isDue); i >= 0; i = slices.IndexFunc(f.filling, isDue) {
		f.sendFilled(f.filling[i], how)
	}
}

func (f *File) sendFilled(b *block, how nfsclient.Stability) {
	f.filling = slices.DeleteFunc(f.filling, func(other *block) bool { return other == b })
	f.sendFillingIf(how, func(other *block) bool {
		return other.number < b.number && (other.end() == b.offset || b.liesBeyond(other))
	})
	b.isFilling = false
	f.enqueue(b, how)
	f.commitIfDue()
}
