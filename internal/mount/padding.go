package mount

import (
	"os"
	"slices"
	"time"
)

// The kernel pads a file's last page with zeros. If another machine then appends to the file,
// and the kernel learns the new size while that page is dirty, it writes the zeros back too.
// So of a page's padding only those bytes are written that a mapping has changed.
//
// A page may also be read when the file is already longer than the kernel knows. It then holds
// another machine's bytes beyond the kernel's size, and the kernel may clear those at any time.
// So they are padding too, and count as unchanged whether they are zeros or as they were read.

var pageSize = int64(os.Getpagesize())

// A padding is the part of one of the kernel's pages that lay beyond the end of the file.
type padding struct {
	offset int64
	// Each byte is as one of these has it, unless a mapping has stored into it. They are nil for zeros.
	asRead, asCleared []byte
}

func pageOf(offset int64) int64 { return offset / pageSize }

func (p *padding) end() int64 { return (pageOf(p.offset) + 1) * pageSize }

// notePagesRead says that the kernel has asked for some pages, and what it got.
func (n *node) notePagesRead(offset, length int64, got []byte, askedAt time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for page := pageOf(offset); page*pageSize < offset+length; page++ {
		delete(n.paddings, page)
	}
	end := offset + int64(len(got))
	if end < offset+length {
		n.kernel.noteShortRead(uint64(end), askedAt)
	}
	// The kernel's last page is one of these.
	for at := max(offset, int64(n.kernel.minSize)); at < min(end, int64(n.kernel.maxSize)+1); at = (pageOf(at) + 1) * pageSize {
		p := n.padAt(at)
		p.asRead = make([]byte, p.end()-at)
		copy(p.asRead, got[at-offset:])
	}
	if end < offset+length {
		n.padFrom(end)
	}
}

// padAt needs n.mu.
func (n *node) padAt(offset int64) *padding {
	if n.paddings == nil {
		n.paddings = map[int64]*padding{}
	}
	p := &padding{offset: offset}
	n.paddings[pageOf(offset)] = p
	return p
}

// padFrom needs n.mu.
func (n *node) padFrom(end int64) {
	if end%pageSize == 0 {
		return
	}
	if p := n.paddings[pageOf(end)]; p != nil && p.offset <= end {
		return
	}
	n.padAt(end)
}

func (n *node) forgetPages() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paddings = nil
	n.lingering = nil
}

// partsToWrite returns all of a program's write, and a write-back without its unchanged
// padding. It needs n.mu.
func (n *node) partsToWrite(offset int64, data []byte, isFromPages bool) []patch {
	var parts []patch
	start, end := offset, offset+int64(len(data))
	for page := pageOf(offset); page*pageSize < end; page++ {
		p := n.paddings[page]
		if p == nil {
			continue
		}
		for at := max(offset, p.offset); at < min(end, p.end()); at++ {
			if hasChanged := p.set(at, data[at-offset], !isFromPages); isFromPages && !hasChanged {
				parts = append(parts, patch{start, data[start-offset : at-offset]})
				start = at + 1
			}
		}
	}
	parts = append(parts, patch{start, data[start-offset:]})
	if isFromPages {
		n.padFrom(end) // A write-back stops at the kernel's size, and may clear the rest of its page.
	}
	return slices.DeleteFunc(parts, func(part patch) bool { return len(part.data) == 0 })
}

// noteInPages is for bytes that the kernel has put in its pages, and that no write-back is to send.
func (n *node) noteInPages(offset int64, data []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.partsToWrite(offset, data, false)
}

// set takes in a byte of a write-back, or one that a program has written.
func (p *padding) set(at int64, b byte, isWritten bool) (hasChanged bool) {
	if p.asRead == nil {
		p.asRead = make([]byte, p.end()-p.offset)
	}
	if p.asCleared == nil {
		p.asCleared = make([]byte, p.end()-p.offset)
	}
	i := at - p.offset
	hasChanged = b != p.asRead[i] && b != p.asCleared[i]
	if hasChanged || isWritten {
		p.asRead[i], p.asCleared[i] = b, b
	}
	return hasChanged
}
