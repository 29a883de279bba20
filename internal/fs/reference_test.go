package fs_test

import (
	"maps"
	"slices"
	"strings"

	"shoal/internal/fs"
)

// A node is an inode of the reference file system, which is slow and obvious.
type node struct {
	ino      fs.Ino // 0 until it has been looked up
	kind     fs.Kind
	links    int
	data     []byte
	children map[string]*node
	// A directory is implied if a key made it, and marked if it is itself a key.
	implied, marked bool
}

func newNode(kind fs.Kind) *node { return &node{kind: kind, children: map[string]*node{}} }

func (n *node) isDir() bool     { return n != nil && n.kind == fs.Directory }
func (n *node) prunable() bool  { return n.isDir() && n.implied && !n.marked }
func (n *node) names() []string { return slices.Sorted(maps.Keys(n.children)) }

// set gives a name a new meaning, or with nil none.
func (n *node) set(name string, child *node) {
	if old := n.children[name]; old != nil {
		old.links--
	}
	if delete(n.children, name); child != nil {
		n.children[name] = child
		child.links++
	}
}

// walk visits everything below n, with its key. A directory's ends in "/".
func (n *node) walk(base string, visit func(key string, n *node)) {
	for _, name := range n.names() {
		if child := n.children[name]; child.isDir() {
			visit(base+name+"/", child)
			child.walk(base+name+"/", visit)
		} else {
			visit(base+name, child)
		}
	}
}

func (n *node) holds(match func(*node) bool) (found bool) {
	n.walk("", func(_ string, below *node) { found = found || match(below) })
	return found
}

// hollow directories are implied by no key.
func (n *node) hollow() bool {
	return n.prunable() && !n.holds(func(below *node) bool { return !below.prunable() })
}

func (n *node) create(name string, child *node) error {
	if n.children[name] != nil {
		return fs.ErrExists
	}
	n.set(name, child)
	return nil
}

func (n *node) remove(name string, dir bool) error {
	switch child := n.children[name]; {
	case child == nil:
		return fs.ErrNotFound
	case dir && !child.isDir():
		return fs.ErrNotDir
	case !dir && child.isDir():
		return fs.ErrIsDir
	case len(child.children) > 0:
		return fs.ErrNotEmpty
	}
	n.set(name, nil)
	return nil
}

func (n *node) rename(name string, to *node, newName string) error {
	moving := n.children[name]
	switch {
	case moving == nil:
		return fs.ErrNotFound
	case moving == to.children[newName]:
		return nil
	case moving == to || moving.holds(func(below *node) bool { return below == to }):
		return fs.ErrInvalid
	}
	if err := to.remove(newName, moving.isDir()); err != nil && err != fs.ErrNotFound {
		return err
	}
	n.set(name, nil)
	to.set(newName, moving)
	return nil
}

func (n *node) truncate(size int) {
	n.data = append(n.data[:min(size, len(n.data))], make([]byte, max(0, size-len(n.data)))...)
}

func (n *node) write(offset int, data []byte) {
	n.truncate(max(len(n.data), offset+len(data)))
	copy(n.data[offset:], data)
}

// put stores data under a key, or marks a directory.
func (n *node) put(key string, data []byte) error {
	name, rest, deeper := strings.Cut(key, "/")
	switch child := n.children[name]; {
	case key == "":
		n.marked = true
	case deeper && child == nil:
		n.set(name, newNode(fs.Directory))
		n.children[name].implied = true
		return n.put(key, data)
	case deeper && child.isDir():
		return child.put(rest, data)
	case deeper:
		return fs.ErrNotDir
	case child.isDir() && !child.hollow():
		return fs.ErrIsDir
	default:
		n.set(name, &node{kind: fs.Regular, data: data})
	}
	return nil
}

// delete removes a key or a symbolic link, and reports whether n may have lost its reason to exist.
func (n *node) delete(key string) bool {
	name, rest, deeper := strings.Cut(key, "/")
	switch child := n.children[name]; {
	case key == "":
		n.marked = false
		return true
	case deeper && child.isDir() && child.delete(rest) && (rest == "" || child.prunable()) && len(child.children) == 0,
		!deeper && child != nil && !child.isDir():
		n.set(name, nil)
		return true
	}
	return false
}

// list returns the keys and common prefixes that a query selects, however many.
func (n *node) list(q fs.Query) (keys []string) {
	n.walk("", func(key string, n *node) {
		rest, selected := strings.CutPrefix(key, q.Prefix)
		common, _, cut := strings.Cut(rest, q.Delimiter)
		switch {
		case !selected || (n.kind != fs.Regular && !n.marked) || len(key) > fs.MaxKey:
		case cut && q.Delimiter != "":
			keys = append(keys, q.Prefix+common+q.Delimiter+commonMark)
		default:
			keys = append(keys, key)
		}
	})
	slices.Sort(keys)
	return slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return strings.TrimSuffix(key, commonMark) <= q.After })
}

// commonMark tells a common prefix from a key, and does not change its order.
const commonMark = "\x00"
