package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"shoal/internal/codec"
)

// An index is a B+ tree whose nodes are blobs. They are read when they are needed, changed in memory, and written
// to new places by flush. Nodes are split, and dropped when empty, but never merged.
// Calls that only read may overlap each other.
//
//	node: zstd of | is a leaf | count | key | value, or a child's blob | ... |
type index struct {
	store    Store
	root     *node
	nodeSize int
	// packs counts the nodes that are in use in each pack.
	packs map[packID]int
	// held is about how many bytes of nodes are in memory.
	held atomic.Int64

	decoder *zstd.Decoder
}

// A node's keys are in order. In an inner node each is a lower bound of its child, and the first is not looked at.
type node struct {
	mu sync.Mutex // for loading
	// stored is zero for a node that has been changed, as are then those of all above it.
	stored   blob
	isLoaded bool

	isLeaf   bool
	keys     []string
	values   [][]byte
	children []*node
	size     int
}

// perRecord is what a record, or a child, is taken to add to its node beyond its key and value.
const perRecord = 16

// openIndex returns an empty one if root is zero. It takes over packs.
func openIndex(store Store, root blob, packs map[packID]int, nodeSize int) *index {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlob)) // The options are valid.
	x := &index{store: store, root: &node{stored: root}, nodeSize: nodeSize, packs: packs, decoder: decoder}
	if root == (blob{}) {
		x.root = &node{isLoaded: true, isLeaf: true}
	}
	return x
}

func (x *index) load(ctx context.Context, n *node) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.isLoaded {
		return nil
	}
	found, err := readBlobs(ctx, x.store, []blob{n.stored})
	if err != nil {
		return err
	}
	encoded, err := x.decoder.DecodeAll(found[n.stored], nil)
	r := codec.NewReader(encoded)
	n.isLeaf, n.keys, n.values, n.children, n.size = r.Byte() != 0, nil, nil, nil, 0
	for range r.Count() {
		n.keys = append(n.keys, string(r.Bytes()))
		if n.isLeaf {
			n.values = append(n.values, r.Bytes())
		} else {
			n.children = append(n.children, &node{stored: readBlob(&r)})
		}
		n.size += n.sizeOf(len(n.keys) - 1)
	}
	r.Require(err == nil && n.isWellFormed())
	if err := r.End(); err != nil {
		return fmt.Errorf("%w: a node of its index in %s: %w", ErrDamaged, n.stored.pack.key(), err)
	}
	n.isLoaded = true
	x.held.Add(int64(n.size))
	return nil
}

// isWellFormed keeps what a store sends from crashing a front-end, even if it has the right checksum.
func (n *node) isWellFormed() bool {
	if !n.isLeaf {
		return len(n.keys) > 0 && slices.IsSorted(n.keys[1:])
	}
	return slices.IsSorted(n.keys) && !slices.ContainsFunc(n.keys, func(key string) bool { return !isKey(key) })
}

func (n *node) sizeOf(i int) int {
	if n.isLeaf {
		return perRecord + len(n.keys[i]) + len(n.values[i])
	}
	return 2*perRecord + len(n.keys[i])
}

// route returns the position of the child that covers key.
func (n *node) route(key string) int {
	i, isExact := slices.BinarySearch(n.keys[1:], key)
	if isExact {
		return i + 1
	}
	return i
}

// get returns nil if there is no such record. The caller must not change the value.
func (x *index) get(ctx context.Context, key string) ([]byte, error) {
	for n := x.root; ; n = n.children[n.route(key)] {
		if err := x.load(ctx, n); err != nil {
			return nil, err
		}
		if !n.isLeaf {
			continue
		}
		if i, isThere := slices.BinarySearch(n.keys, key); isThere {
			return n.values[i], nil
		}
		return nil, nil
	}
}

// prefetch loads the leaves of some sorted keys side by side, a level at a time.
func (x *index) prefetch(ctx context.Context, keys []string) error {
	at := make([]*node, len(keys))
	for i := range at {
		at[i] = x.root
	}
	for len(at) > 0 {
		if err := each(ctx, slices.Compact(slices.Clone(at)), maxRequests, x.load); err != nil || at[0].isLeaf {
			return err
		}
		for i, n := range at {
			if n.isLeaf {
				return fmt.Errorf("%w: the leaves of its index lie at different depths", ErrDamaged)
			}
			at[i] = n.children[n.route(keys[i])]
		}
	}
	return nil
}

type record struct {
	key   string
	value []byte
}

// scan returns up to limit records of [from, to).
func (x *index) scan(ctx context.Context, from, to string, limit int) (found []record, _ error) {
	const readAhead = 16
	var visit func(n *node) error
	visit = func(n *node) error {
		if err := x.load(ctx, n); err != nil {
			return err
		}
		if n.isLeaf {
			for i, _ := slices.BinarySearch(n.keys, from); i < len(n.keys) && n.keys[i] < to && len(found) < limit; i++ {
				found = append(found, record{n.keys[i], n.values[i]})
			}
			return nil
		}
		due := n.children[n.route(from) : n.route(to)+1]
		for i := 0; i < len(due) && len(found) < limit; i++ {
			if i%readAhead == 2 { // Most scans end sooner.
				if err := each(ctx, due[i:min(i+readAhead, len(due))], readAhead, x.load); err != nil {
					return err
				}
			}
			if err := visit(due[i]); err != nil {
				return err
			}
		}
		return nil
	}
	err := visit(x.root)
	return found, err
}

// set keeps value, which must not be empty. If it is nil, the record is deleted.
func (x *index) set(ctx context.Context, key string, value []byte) error {
	if old, err := x.get(ctx, key); err != nil || slices.Equal(old, value) {
		return err
	}
	x.held.Add(int64(perRecord + len(key) + len(value)))
	x.setBelow(x.root, key, value)
	if len(x.root.keys) == 0 {
		x.root = &node{isLoaded: true, isLeaf: true}
	}
	if x.isOverfull(x.root) {
		x.root = &node{isLoaded: true, keys: []string{""}, children: []*node{x.root}}
		x.root.size = x.root.sizeOf(0)
		x.root.splitChild(0)
	}
	return nil
}

// setBelow changes a record whose path has been loaded.
func (x *index) setBelow(n *node, key string, value []byte) {
	if n.stored != (blob{}) {
		x.packs[n.stored.pack]--
		n.stored = blob{}
	}
	if !n.isLeaf {
		i := n.route(key)
		child := n.children[i]
		x.setBelow(child, key, value)
		if len(child.keys) == 0 {
			n.size -= n.sizeOf(i)
			n.keys, n.children = slices.Delete(n.keys, i, i+1), slices.Delete(n.children, i, i+1)
		} else if x.isOverfull(child) {
			n.splitChild(i)
		}
		return
	}
	i, isThere := slices.BinarySearch(n.keys, key)
	if isThere {
		n.size -= n.sizeOf(i)
		n.keys, n.values = slices.Delete(n.keys, i, i+1), slices.Delete(n.values, i, i+1)
	}
	if value != nil {
		n.keys, n.values = slices.Insert(n.keys, i, key), slices.Insert(n.values, i, value)
		n.size += n.sizeOf(i)
	}
}

func (x *index) isOverfull(n *node) bool { return n.size > x.nodeSize && len(n.keys) >= 4 }

func (n *node) splitChild(i int) {
	left := n.children[i]
	half := len(left.keys) / 2
	right := &node{isLoaded: true, isLeaf: left.isLeaf, keys: slices.Clone(left.keys[half:])}
	left.keys = left.keys[:half]
	if left.isLeaf {
		left.values, right.values = left.values[:half], slices.Clone(left.values[half:])
	} else {
		left.children, right.children = left.children[:half], slices.Clone(left.children[half:])
	}
	for j := range right.keys {
		right.size += right.sizeOf(j)
	}
	left.size -= right.size
	n.keys, n.children = slices.Insert(n.keys, i+1, right.keys[0]), slices.Insert(n.children, i+1, right)
	n.size += n.sizeOf(i + 1)
}

// flush writes the nodes that have changed, and returns the root. After an error the index must not be used.
func (x *index) flush(ctx context.Context, p *packer) (blob, error) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest)) // The options are valid.
	var write func(n *node) error
	write = func(n *node) (err error) {
		if n.stored != (blob{}) {
			return nil
		}
		w := make(codec.Writer, 1, n.size+perRecord).Uint(uint64(len(n.keys)))
		if n.isLeaf {
			w[0] = 1
		}
		for i, key := range n.keys {
			w = w.String(key)
			if n.isLeaf {
				w = w.Bytes(n.values[i])
				continue
			}
			if err := write(n.children[i]); err != nil {
				return err
			}
			w = n.children[i].stored.appendTo(w)
		}
		n.stored, err = p.add(ctx, encoder.EncodeAll(w, nil))
		x.packs[n.stored.pack]++
		return err
	}
	if err := write(x.root); err != nil {
		return blob{}, err
	}
	return x.root.stored, p.flush(ctx)
}

// forgetBeyond frees the nodes' memory if they take more than so many bytes. None may have changed since the last flush.
func (x *index) forgetBeyond(bytes int64) {
	if x.held.Load() > bytes {
		x.root = &node{stored: x.root.stored}
		x.held.Store(0)
	}
}
