package importer

// maxHeldNames bounds the memory for hard links, at about 400 MB.
const maxHeldNames = 500_000

// heldLinks has the names of each file whose other names the walk has yet to find. They are imported
// together, since the one that an earlier run has made may be the last to be found.
type heldLinks struct {
	byFile map[fileVersion][]fileName
	count  int
}

// A fileVersion tells apart the files that have had one inode number during a walk.
type fileVersion struct {
	id      fileID
	version uint64
}

func (r *run) holdLink(name fileName) {
	held := &r.links
	if held.byFile == nil {
		held.byFile = map[fileVersion][]fileName{}
	}
	file := fileVersion{name.id, name.version}
	names := append(held.byFile[file], name)
	held.count++
	switch {
	case len(names) >= name.names:
	case len(names) == 1 && held.count > maxHeldNames:
		r.settle(name.entry, refuse("imported as a file of its own, since too many hard links are waiting for their other names"))
	default:
		held.byFile[file] = names
		return
	}
	delete(held.byFile, file)
	held.count -= len(names)
	r.beginFile(names)
}

// flushLinks imports the files that have names outside the source too.
func (r *run) flushLinks() {
	for _, names := range r.links.byFile {
		r.beginFile(names)
	}
}
