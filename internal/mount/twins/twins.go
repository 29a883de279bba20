// Package twins remembers what the kernel's pages of a file held before any mapping stored into them.
//
// The kernel writes a dirty page back whole, and does not say which of its bytes a program has changed.
// A page's twin tells: it is the page as the mount last saw it, in a read, a write or a write-back.
//
// Invariant: while a File is in use, it has a twin of every page that the kernel has. A twin always has its
// hash, which is enough to write the page back if nobody else has changed it. It has its bytes too, which a
// merge needs, until newer twins have taken their room. A twin of zeros takes no memory.
package twins

import (
	"container/list"
	"sync"

	"shoal/internal/pagehash"
)

const (
	pageSize = pagehash.Size
	// groupPages is how many neighbouring pages have their hashes in one array.
	groupPages = 64
	// unknown is the hash of a page whose bytes can no longer be told.
	unknown = ^pagehash.Hash(0)
)

// A page's bytes never change once a twin has them.
type page = [pageSize]byte

var zeros page

// A Store bounds the bytes that the twins of many files keep. It is safe for concurrent use, and so are its files.
type Store struct {
	maxCopies int

	mu     sync.Mutex
	copies list.List // of *pageCopy, the oldest first
}

type pageCopy struct {
	file   *File
	number int64
	bytes  *page
	// original is the page before any write-back, or nil if there has been none.
	original []byte
}

// NewStore returns a Store that keeps up to the given bytes. A copy may have two versions of its page.
func NewStore(bytes int64) *Store { return &Store{maxCopies: int(bytes / (2 * pageSize))} }

// A File has the twins of one file. Its fields are under the store's lock, and its maps are nil unless it is in use.
type File struct {
	store      *Store
	users      int
	isComplete bool
	hashes     map[int64]*[groupPages]pagehash.Hash
	copies     map[int64]*list.Element
	// paddings says where in a page the kernel's size has lain. From there on the kernel may clear
	// the page at any time, so a zero there is no sign of a store.
	paddings map[int64]int
}

// NewFile returns a File that is not in use.
func (s *Store) NewFile() *File { return &File{store: s} }

// Use is for each open that allows a writable mapping, and Release must follow it. Unless it reports
// that the twins are complete, the caller must drop the kernel's pages, and then call NoteComplete.
func (f *File) Use() (isComplete bool) {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	if f.users == 0 {
		f.hashes = map[int64]*[groupPages]pagehash.Hash{}
		f.copies = map[int64]*list.Element{}
		f.paddings = map[int64]int{}
	}
	f.users++
	return f.isComplete
}

// NoteComplete says that the kernel has no page from before the file came into use.
func (f *File) NoteComplete() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.isComplete = true
}

// IsComplete is true from NoteComplete until the last Release.
func (f *File) IsComplete() bool {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	return f.isComplete
}

// Release undoes Use. The last one forgets all the twins.
func (f *File) Release() {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	f.users--
	if f.users > 0 {
		return
	}
	for _, element := range f.copies {
		f.store.copies.Remove(element)
	}
	f.isComplete = false
	f.hashes, f.copies, f.paddings = nil, nil, nil
}

// NoteRead says that the kernel has asked for some pages, and what it got. Its size lies between minSize and maxSize.
func (f *File) NoteRead(offset, length int64, got []byte, minSize, maxSize int64) {
	for at := offset; at < offset+length; at += pageSize {
		padding := int64(pageSize)
		if at <= maxSize {
			padding = min(max(minSize-at, 0), pageSize)
		}
		f.ifInUse(func() { f.set(at/pageSize, pageOf(got[min(at-offset, int64(len(got))):]), nil, int(padding)) })
	}
}

// NoteWritten is for a program's write that the kernel has copied into its pages.
// A page of which it covers only a part needs its bytes: see Restore.
func (f *File) NoteWritten(offset int64, data []byte) {
	for at, piece := range pagehash.Pieces(offset, data) {
		f.ifInUse(func() { f.overwrite(at/pageSize, int(at%pageSize), piece) })
	}
}

func (f *File) overwrite(number int64, start int, piece []byte) {
	old := f.bytesOf(number)
	if old == nil && len(piece) < pageSize {
		f.setHash(number, unknown)
		return
	}
	bytes := pageOf(old)
	padding := f.paddingOf(number)
	clear(bytes[min(padding, start):start])
	copy(bytes[start:], piece)
	f.set(number, bytes, f.copyOf(number).original, max(padding, start+len(piece)))
}

// Exchange is for a write-back, which starts where a page does. It returns the twins of its pages, which those then replace.
func (f *File) Exchange(offset int64, data []byte) (old []Twin) {
	for at, piece := range pagehash.Pieces(offset, data) {
		twin := Twin{Hash: unknown}
		f.ifInUse(func() {
			twin = f.twinOf(at/pageSize, piece)
			if twin.original = f.copyOf(at / pageSize).original; twin.original == nil {
				twin.original = twin.bytes
			}
			f.set(at/pageSize, pageOf(piece), twin.original, len(piece))
		})
		old = append(old, twin)
	}
	return old
}

func (f *File) twinOf(number int64, piece []byte) Twin {
	old, padding := f.bytesOf(number), f.paddingOf(number)
	if old == nil || min(padding, len(piece)) == pageSize {
		return Twin{Hash: f.hashOf(number), bytes: old}
	}
	bytes := pageOf(old)[:len(piece)]
	for i := padding; i < len(piece); i++ {
		if piece[i] == 0 {
			bytes[i] = 0
		}
	}
	return Twin{Hash: pagehash.Of(bytes), bytes: bytes}
}

// Restore comes before a write or a truncation that has an edge at offset. If that divides a page whose twin has
// only its hash, it gets the bytes back from read, which fills a page from the file as far as it can.
func (f *File) Restore(offset int64, read func(offset int64, page []byte)) {
	number := offset / pageSize
	var isNeeded bool
	if offset%pageSize != 0 {
		f.ifInUse(func() { isNeeded = f.bytesOf(number) == nil && f.hashOf(number) != unknown })
	}
	if !isNeeded {
		return
	}
	bytes := new(page)
	read(number*pageSize, bytes[:])
	f.ifInUse(func() {
		if padding := f.paddingOf(number); pagehash.Of(bytes[:padding]) == f.hashOf(number) {
			f.set(number, bytes, nil, padding)
		}
	})
}

// ifInUse holds the lock that all the methods below need.
func (f *File) ifInUse(do func()) {
	f.store.mu.Lock()
	defer f.store.mu.Unlock()
	if f.users > 0 {
		do()
	}
}

func (f *File) hashOf(number int64) pagehash.Hash {
	if group := f.hashes[number/groupPages]; group != nil {
		return group[number%groupPages]
	}
	return 0
}

// copyOf returns the zero pageCopy if there is none.
func (f *File) copyOf(number int64) pageCopy {
	if element := f.copies[number]; element != nil {
		return *element.Value.(*pageCopy)
	}
	return pageCopy{}
}

// bytesOf returns nil if only the hash is left.
func (f *File) bytesOf(number int64) []byte {
	if bytes := f.copyOf(number).bytes; bytes != nil {
		return bytes[:]
	}
	if f.hashOf(number) == 0 {
		return zeros[:]
	}
	return nil
}

func (f *File) paddingOf(number int64) int {
	if padding, has := f.paddings[number]; has {
		return padding
	}
	return pageSize
}

func (f *File) set(number int64, bytes *page, original []byte, padding int) {
	f.setHash(number, pagehash.Of(bytes[:padding]))
	delete(f.paddings, number)
	if padding < pageSize {
		f.paddings[number] = padding
	}
	s := f.store
	if element := f.copies[number]; element != nil {
		s.drop(element)
	}
	if *bytes != zeros || original != nil {
		f.copies[number] = s.copies.PushBack(&pageCopy{f, number, bytes, original})
	}
	if s.copies.Len() > s.maxCopies {
		s.drop(s.copies.Front())
	}
}

func (f *File) setHash(number int64, hash pagehash.Hash) {
	if hash == f.hashOf(number) {
		return
	}
	if f.hashes[number/groupPages] == nil {
		f.hashes[number/groupPages] = new([groupPages]pagehash.Hash)
	}
	f.hashes[number/groupPages][number%groupPages] = hash
}

func (s *Store) drop(element *list.Element) {
	dropped := s.copies.Remove(element).(*pageCopy)
	delete(dropped.file.copies, dropped.number)
}

// pageOf returns a new page that starts with the given bytes.
func pageOf(start []byte) *page {
	bytes := new(page)
	copy(bytes[:], start)
	return bytes
}
