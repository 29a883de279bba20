package mount

import (
	"os"
	"slices"
)

// The kernel pads a file's last page with zeros. If another machine then appends to the file,
// and the kernel learns the new size while that page is dirty, it writes the zeros back too.
// So of a page's padding only those bytes are written that a mapping has changed.

var pageSize = int64(os.Getpagesize())

// A padding is the part of one of the kernel's pages that lay beyond the end of the file.
type padding struct {
	offset int64
	// known is what it holds, unless a mapping has stored into it. It is nil for zeros.
	known []byte
}

func pageOf(offset int64) int64 { return offset / pageSize }

func (p *padding) end() int64 { return (pageOf(p.offset) + 1) * pageSize }

// notePagesRead says that the kernel has asked for some pages, and got the bytes up to end.
func (n *node) notePagesRead(offset, length, end int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for page := pageOf(offset); page*pageSize < offset+length; page++ {
		delete(n.paddings, page)
	}
	if end < offset+length {
		n.padFrom(end)
	}
}

// padFrom needs n.mu.
func (n *node) padFrom(end int64) {
	if end%pageSize == 0 {
		return
	}
	if p := n.paddings[pageOf(end)]; p != nil && p.offset <= end {
		return
	}
	if n.paddings == nil {
		n.paddings = map[int64]*padding{}
	}
	n.paddings[pageOf(end)] = &padding{offset: end}
}

func (n *node) forgetPaddings() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paddings = nil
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
			if hasChanged := p.set(at, data[at-offset]); isFromPages && !hasChanged {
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

func (p *padding) set(at int64, b byte) (hasChanged bool) {
	if p.known == nil {
		p.known = make([]byte, p.end()-p.offset)
	}
	hasChanged = p.known[at-p.offset] != b
	p.known[at-p.offset] = b
	return hasChanged
}
