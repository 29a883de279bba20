package fs

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"strings"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// A Query selects keys, in byte order.
type Query struct {
	Prefix, Delimiter string
	// After excludes keys and common prefixes up to itself.
	After string
	Limit int
}

// A Listed is a key and its object (without Meta), or a common prefix.
type Listed struct {
	Key    string
	Common bool
	Object Object
}

// List returns one page of keys, and whether there are more.
func (f *FS) List(ctx context.Context, c Caller, bucket string, q Query) (page []Listed, more bool, err error) {
	base := q.Prefix[:strings.LastIndexByte(q.Prefix, '/')+1]
	p, badPrefix := parsePath(bucket, base)
	if errors.Is(badPrefix, ErrNoBucket) {
		return nil, false, badPrefix
	}
	var dir *inode
	err = f.run(ctx, func(tx *txn.Tx) error {
		t, err := f.follow(tx, c, p)
		if dir = nil; err != nil || badPrefix != nil || !t.reaches(p) {
			return err
		}
		dir = watchInode(tx, t.last(), func(past, current *inode) bool { return past.flags == current.flags })
		return c.mayUseDir(dir, MayRead|MayExecute)
	})
	if err != nil || dir == nil || len(q.Prefix)-len(base) > MaxName {
		return nil, false, err
	}
	l := &lister{f: f, ctx: ctx, view: f.db.View(ctx), c: c, Query: q}
	if err := l.list(dir, base); err != nil {
		return nil, false, translate(err)
	}
	return l.page[:min(len(l.page), q.Limit)], l.full(), nil
}

type lister struct {
	f    *FS
	ctx  context.Context
	view *txn.View
	c    Caller
	Query
	page []Listed
}

// full says that the page has one more key than was asked for.
func (l *lister) full() bool { return len(l.page) > l.Limit }

func (l *lister) emit(item Listed) {
	if item.Key > l.After {
		l.page, l.After = append(l.page, item), item.Key
	}
}

// list emits the keys in a directory, all of which start with base.
func (l *lister) list(dir *inode, base string) error {
	if dir.is(marked) && len(base) >= len(l.Prefix) {
		l.emit(Listed{Key: base, Object: dir.object()})
	}
	after, inside := strings.CutPrefix(l.After, base)
	if !inside {
		if after = ""; l.After > base {
			return nil
		}
	}
	after, _, _ = strings.Cut(after, "/")
	children, err := l.children(dir.Ino, l.Prefix[min(len(base), len(l.Prefix)):], after[:min(len(after), MaxName)])
	for err == nil && !l.full() {
		var batch []child
		if batch, err = children.take(l.Limit + 1 - len(l.page)); len(batch) == 0 {
			break
		}
		err = cmp.Or(err, l.listBatch(dir.Ino, base, batch))
	}
	return err
}

func (l *lister) listBatch(dir Ino, base string, batch []child) error {
	inos := make([]Ino, len(batch))
	for i, c := range batch {
		inos[i] = c.ino
	}
	inodes, err := readInodes(l.view, inos)
	for i := 0; i < len(batch) && err == nil && !l.full(); i++ {
		n := &inodes[i]
		if !n.exists() { // replaced since its entry was read: the key may well be there
			err = l.f.run(l.ctx, func(tx *txn.Tx) error {
				ino, kind := decodeTarget(tx.Get(l.f.entryKey(dir, batch[i].name())))
				if *n = (inode{}); kind == batch[i].kind {
					*n = decodeInode(ino, tx.Get(ino.key()))
				}
				return nil
			})
		}
		if err == nil && n.exists() {
			err = l.listOne(n, base+batch[i].key)
		}
	}
	return err
}

func (l *lister) listOne(n *inode, key string) error {
	cut := -1
	if l.Delimiter != "" {
		cut = strings.Index(key[len(l.Prefix):], l.Delimiter)
	}
	switch {
	case cut >= 0:
		common := key[:len(l.Prefix)+cut+len(l.Delimiter)]
		if common > l.After && n.prunable() {
			if occupied, err := holdsKeys(l.view, n.Ino, (*inode).prunable); err != nil || !occupied {
				return err
			}
		}
		l.emit(Listed{Key: common, Common: true})
	case n.Kind == Regular:
		l.emit(Listed{Key: key, Object: n.object()})
	case l.c.May(n.Attr, MayRead|MayExecute):
		return l.list(n, key)
	}
	return nil
}

// holdsKeys reports whether there is anything below dir but directories that
// count for nothing.
func holdsKeys(view *txn.View, dir Ino, negligible func(*inode) bool) (occupied bool, err error) {
	var failure error
	from, to := dir.span(entryRecord)
	err = view.Scan(from, to, func(_, value []byte) bool {
		ino, kind := decodeTarget(value)
		if occupied = ino != 0; kind == Directory {
			value, failure = view.Get(ino.key())
			if n := decodeInode(ino, value); failure == nil && (!n.exists() || negligible(&n)) {
				occupied, failure = holdsKeys(view, ino, negligible)
			}
		}
		return !occupied && failure == nil
	})
	return occupied, cmp.Or(err, failure)
}

// A child is an entry, under the key that orders it: a directory's ends in "/".
type child struct {
	key  string
	ino  Ino
	kind Kind
	// rest, if not nil, bounds the entries after this one in its lane. The
	// child then stands in the heap under its bare name, until they are read.
	rest *[2][]byte
}

func (c child) name() string { return strings.TrimSuffix(c.key, "/") }

// A merge yields a directory's children in key order, by merging its lanes.
// A page costs about one leaf per lane, however large the directory.
type merge struct {
	view *txn.View
	heap []child
}

// children merges the children whose names start with prefix. It may leave out
// those whose keys are below after.
func (l *lister) children(dir Ino, prefix, after string) (*merge, error) {
	m := &merge{view: l.view}
	start := max(prefix, after)
	from, to := dir.span(entryRecord)
	small, err := l.view.Together(from, to)
	if err != nil {
		return nil, err
	}
	if small {
		return m, l.view.Scan(from, to, func(key, value []byte) bool {
			if name := keyName(key); strings.HasPrefix(name, prefix) {
				m.add(name, value, nil)
			}
			return true
		})
	}

	// The directory "a" sorts after the file "a.txt", but is stored before it.
	for n := max(1, len(prefix)); n < len(start); n++ {
		if start[n] < '/' && strings.HasPrefix(start, prefix) {
			value, err := l.view.Get(l.f.entryKey(dir, start[:n]))
			if err != nil {
				return nil, err
			}
			m.add(start[:n], value, nil)
		}
	}
	starts := make([][]byte, lanes)
	for lane := range starts {
		starts[lane] = dir.entryKey(uint16(lane), start)
	}
	err = l.view.Prefetch(starts)
	for lane := 0; lane < lanes && err == nil; lane++ {
		err = m.advance(&[2][]byte{starts[lane], keyspace.End(dir.entryKey(uint16(lane), prefix))})
	}
	return m, err
}

// add puts an entry in the heap, if it is a file or a directory.
func (m *merge) add(name string, value []byte, rest *[2][]byte) bool {
	ino, kind := decodeTarget(value)
	if kind != Regular && kind != Directory {
		return false
	}
	if kind == Directory && rest == nil {
		name += "/"
	}
	heap.Push(m, child{name, ino, kind, rest})
	return true
}

// advance adds the first child in a range of one lane.
func (m *merge) advance(rest *[2][]byte) error {
	return m.view.Scan(rest[0], rest[1], func(key, value []byte) bool {
		rest[0] = append(key[:len(key):len(key)], 0)
		return !m.add(keyName(key), value, rest)
	})
}

func (m *merge) take(n int) (batch []child, err error) {
	for len(batch) < n && len(m.heap) > 0 && err == nil {
		c := heap.Pop(m).(child)
		if c.rest != nil {
			if err = m.advance(c.rest); c.kind == Directory {
				heap.Push(m, child{c.key + "/", c.ino, c.kind, nil})
				continue
			}
		}
		batch = append(batch, c)
	}
	return batch, err
}

func (m *merge) Len() int           { return len(m.heap) }
func (m *merge) Less(i, j int) bool { return m.heap[i].key < m.heap[j].key }
func (m *merge) Swap(i, j int)      { m.heap[i], m.heap[j] = m.heap[j], m.heap[i] }
func (m *merge) Push(c any)         { m.heap = append(m.heap, c.(child)) }

func (m *merge) Pop() any {
	last := m.heap[len(m.heap)-1]
	m.heap = m.heap[:len(m.heap)-1]
	return last
}
