package fs

import "shoal/internal/fs/schema"

// A file does not know its names, but a diff must find them. So one in a project keeps a hint of where one is.
// A hint that is missing or stale costs the diff a walk over the project's directories, and never changes its answer.

// hintAtName has an inode hint at a name that it has, or is being given.
func (f *FS) hintAtName(n *schema.Inode, dir Ino, name string) {
	n.SetNameHint(schema.NameHint{Dir: dir, Lane: f.laneOfName(name)})
}

// nameHint returns the zero hint if a file has none.
func (f *FS) nameHint(n *schema.Inode) schema.NameHint {
	if n.Is(schema.Unclaimed) {
		return schema.NameHint{Dir: n.Parent, Lane: f.laneOfName(string(n.Name))}
	}
	return n.NameHint()
}

// claim is MarkLinked for an inode that keeps its names.
func (f *FS) claim(n *schema.Inode) {
	hint := f.nameHint(n)
	n.MarkLinked()
	if hint.Dir != 0 {
		n.SetNameHint(hint)
	}
}
