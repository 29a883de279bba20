package importer

// maxHeldNames bounds the memory for hard links, at about 400 MB.
const maxHeldNames = 500_000

// heldLinks has the names of each file whose other names the walk has yet to find. They are imported
// together, since the one that an earlier run has made may be the last to be found.
type heldLinks struct {
	byFile map[fileID][]fileName
	count  int
}

func (r *run) holdLink(name fileName) {
	held := &r.links
	if held.byFile == nil {
		held.byFile = map[fileID][]fileName{}
	}
	names := append(held.byFile[name.id], name)
	held.count++
	switch {
	case len(names) >= name.names:
	case len(names) == 1 && held.count > maxHeldNames:
		r.settle(name.entry, refuse("imported as a file of its own, since too many hard links are waiting for their other names"))
	default:
		held.byFile[name.id] = names
		return
	}
	delete(held.byFile, name.id)
	held.count -= len(names)
	r.beginFile(names)
}

// flushLinks imports the files that have names outside the source too.
func (r *run) flushLinks() {
	for _, names := range r.links.byFile {
		r.beginFile(names)
	}
}
