// Package bufpool keeps spare buffers by their size, until the garbage collector takes them.
//
// It bounds nothing. Whoever takes buffers must bound how many are in use.
package bufpool

import (
	"slices"
	"sync"
	"weak"
)

// A Pool holds values that each own a buffer. A buffer has one of a few sizes.
type Pool[T any] struct {
	sizes    []int
	classes  []class[T] // one for each size
	allocate func(size int) *T
}

// New returns a pool with the given sizes, which must ascend. It calls allocate when it has no spare.
func New[T any](sizes []int, allocate func(size int) *T) *Pool[T] {
	p := &Pool[T]{sizes: sizes, classes: make([]class[T], len(sizes)), allocate: allocate}
	for i, size := range sizes {
		p.classes[i].isLarge = size >= largeSize
	}
	return p
}

// PowersOfTwo returns the sizes from least to most, each twice the last.
func PowersOfTwo(least, most int) (sizes []int) {
	for size := least; size <= most; size *= 2 {
		sizes = append(sizes, size)
	}
	return sizes
}

func (p *Pool[T]) classOf(n int) int {
	i, _ := slices.BinarySearch(p.sizes, n)
	return i
}

// Size returns the size of the buffers that serve for n bytes.
func (p *Pool[T]) Size(n int) int { return p.sizes[p.classOf(n)] }

// Get returns a value whose buffer has Size(n) bytes, of any content.
func (p *Pool[T]) Get(n int) *T {
	i := p.classOf(n)
	if spare := p.classes[i].take(); spare != nil {
		return spare
	}
	return p.allocate(p.sizes[i])
}

// Put takes back a value whose buffer has the given size.
func (p *Pool[T]) Put(size int, value *T) { p.classes[p.classOf(size)].keep(value) }

// A sync.Pool keeps a value for each processor that no other can take. From largeSize
// up, most buffers would so be made afresh and cleared while dozens lay idle.
const largeSize = 2 << 20

// A class holds the spares of one size.
type class[T any] struct {
	isLarge bool
	small   sync.Pool

	mu    sync.Mutex
	large []weak.Pointer[T]
}

// take returns nil if there is no spare.
func (c *class[T]) take() (spare *T) {
	if !c.isLarge {
		spare, _ = c.small.Get().(*T)
		return spare
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for spare == nil && len(c.large) > 0 {
		last := len(c.large) - 1
		spare = c.large[last].Value()
		c.large = c.large[:last]
	}
	return spare
}

func (c *class[T]) keep(spare *T) {
	if !c.isLarge {
		c.small.Put(spare)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.large = append(c.large, weak.Make(spare))
}

// plain serves all who need only the bytes.
var plain = New(PowersOfTwo(1, 1<<30), func(size int) *[]byte { return new(make([]byte, size)) })

// Borrow returns n bytes of any content, which the caller gives back to Recycle.
func Borrow(n int) *[]byte {
	b := plain.Get(n)
	*b = (*b)[:n]
	return b
}

// Recycle takes back what Borrow returned.
func Recycle(b *[]byte) { plain.Put(cap(*b), b) }

// Size returns the memory that Borrow takes for n bytes.
func Size(n int) int { return plain.Size(n) }
