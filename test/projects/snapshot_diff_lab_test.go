package projects

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
)

func (l *lab) diff(from, to string, o fs.DiffOptions) []fs.Difference {
	l.Helper()
	found, err := l.b.DiffSnapshots(l.Context(), l.attr("/p").Ino, from, to, o)
	l.Must(err)
	return found
}

// A mirror is a copy of a snapshot of /p, by inode.
type mirror struct {
	top    fs.Ino
	inodes map[fs.Ino]*mirrored
}

type mirrored struct {
	// attrs has all but the bytes, in words.
	attrs   string
	entries map[string]fs.Ino
	// chunks has the checksum of each that is not all zeros.
	chunks map[int64]uint32
}

func (l *lab) inSnapshot(name string, read func(context.Context)) {
	l.Helper()
	top, err := l.b.locate("/p/.snapshot/" + name)
	l.Must(err)
	l.Must(l.b.In(l.Context(), top.Realm, func(ctx context.Context) error {
		read(ctx)
		return nil
	}))
}

// mirrorOf reads a snapshot by the calls that a client would make.
func (l *lab) mirrorOf(name string) *mirror {
	m := &mirror{top: l.attr("/p").Ino, inodes: map[fs.Ino]*mirrored{}}
	l.inSnapshot(name, func(ctx context.Context) {
		for due := []fs.Ino{m.top}; len(due) > 0; due = due[1:] {
			attr, err := l.b.GetAttr(ctx, due[0])
			l.Must(err)
			n := m.renew(attr.Ino)
			l.refresh(ctx, n, attr, []fs.ByteRange{{To: attr.Size}})
			if attr.Kind != fs.Directory {
				continue
			}
			page, err := l.b.ReadDir(ctx, root, attr.Ino, 0, 1<<20)
			l.Must(err)
			for _, e := range page.Entries {
				n.entries[e.Name] = e.Ino
				due = append(due, e.Ino)
			}
		}
	})
	return m
}

func (m *mirror) renew(ino fs.Ino) *mirrored {
	m.inodes[ino] = &mirrored{entries: map[string]fs.Ino{}, chunks: map[int64]uint32{}}
	return m.inodes[ino]
}

// refresh reads an inode's attributes again, and the chunks that some ranges touch.
func (l *lab) refresh(ctx context.Context, n *mirrored, attr fs.Attr, written []fs.ByteRange) {
	xattr, _ := l.b.GetXattr(ctx, root, attr.Ino, "user.a")
	n.attrs = fmt.Sprintf("%d %o %q", attr.Kind, attr.Mode, xattr)
	if attr.Kind != fs.Regular {
		return
	}
	n.attrs += fmt.Sprint(" ", attr.Size, attr.Mtime)
	// A checksum cannot be cut short, so the last chunk is read again whenever the size may have fallen.
	maps.DeleteFunc(n.chunks, func(start int64, _ uint32) bool { return start >= attr.Size })
	for _, r := range append(slices.Clip(written), fs.ByteRange{From: max(attr.Size-1, 0), To: attr.Size}) {
		maps.DeleteFunc(n.chunks, func(start int64, _ uint32) bool { return start >= schema.ChunkStart(r.From) && start < r.To })
		for at := schema.ChunkStart(r.From); at < r.To; at += schema.ChunkSize {
			data, _, err := l.b.Seek(ctx, root, attr.Ino, at, false)
			l.Must(err)
			if at = schema.ChunkStart(data); data == attr.Size || at >= r.To {
				break
			}
			chunk := make([]byte, min(schema.ChunkSize, attr.Size-at))
			_, _, err = l.b.Read(ctx, root, attr.Ino, at, chunk)
			l.Must(err)
			if trimmed := strings.TrimRight(string(chunk), "\x00"); trimmed != "" {
				n.chunks[at] = crc32.ChecksumIEEE([]byte(trimmed))
			}
		}
	}
}

// follow applies the changes between two snapshots. It takes each page from a comparison of its own, by a cursor that has been stored.
func (l *lab) follow(m *mirror, from, to string) {
	l.Helper()
	l.inSnapshot(to, func(ctx context.Context) {
		stored := []byte("{}")
		for page := (fs.ChangePage{}); !page.End; {
			changes, err := l.b.OpenChanges(l.Context(), m.top, from, to)
			l.Must(err)
			var at fs.ChangeCursor
			l.Must(json.Unmarshal(stored, &at))
			page, err = changes.Next(l.Context(), at)
			l.Must(err)
			stored, err = json.Marshal(page.Next)
			l.Must(err)
			for _, c := range page.Inodes {
				if c.IsNew {
					l.refresh(ctx, m.renew(c.Ino), c.Attr, []fs.ByteRange{{To: c.Size}})
				} else if n := m.inodes[c.Ino]; n != nil {
					l.refresh(ctx, n, c.Attr, c.Written)
				}
			}
			for _, c := range page.Names {
				entries := m.inodes[c.Dir].entries
				if entries[c.Name] != c.Before {
					l.Fatalf("from %s to %s, %+v replaces %#x", from, to, c, entries[c.Name])
				}
				if entries[c.Name] = c.After; c.After == 0 {
					delete(entries, c.Name)
				}
			}
		}
	})
}

// paths describes what each path leads to. That of a directory ends in a slash.
func (m *mirror) paths() map[string]string {
	found := map[string]string{}
	var add func(path string, ino fs.Ino)
	add = func(path string, ino fs.Ino) {
		n := m.inodes[ino]
		if n == nil {
			found[path] = "missing"
			return
		}
		if ino.IsDirectory() {
			path += "/"
		}
		found[path] = fmt.Sprint(n.attrs, n.chunks)
		for name, child := range n.entries {
			add(path+name, child)
		}
	}
	add(".", m.top)
	return found
}

// applyDiff does to some paths what a diff with renames says, and takes what it must send from want.
func applyDiff(paths, want map[string]string, diff []fs.Difference) map[string]string {
	result := map[string]string{}
	for path, was := range paths {
		moved, longest := path, ""
		for _, d := range diff {
			if d.Change == fs.Renamed && strings.HasPrefix(path, "./"+d.From) && len(d.From) > len(longest) {
				moved, longest = "./"+d.Path+path[len("./"+d.From):], d.From
			}
		}
		if !slices.Contains(diff, fs.Difference{Change: fs.Removed, Path: path[2:]}) {
			result[moved] = was
		}
	}
	for _, d := range diff {
		if path := "./" + strings.TrimPrefix(d.Path, "./"); d.Change == fs.Added || d.Change == fs.Changed {
			result[path] = want[path]
		}
	}
	return result
}

// checkDiff holds all that is said of two snapshots of /p against reading them whole.
func (l *lab) checkDiff(from, to string) {
	l.Helper()
	if got, want := l.diff(from, to, fs.DiffOptions{}), l.diff(from, to, fs.DiffOptions{Full: true}); !slices.Equal(got, want) {
		l.Fatalf("from %s to %s, the diff is\n%v, and the full comparison\n%v", from, to, got, want)
	}
	m, want := l.mirrorOf(from), l.mirrorOf(to).paths()
	diff := l.diff(from, to, fs.DiffOptions{Renames: true})
	if got := applyDiff(m.paths(), want, diff); !maps.Equal(got, want) {
		l.Fatalf("from %s to %s, %v gives\n%v, want\n%v", from, to, diff, got, want)
	}
	if l.follow(m, from, to); !maps.Equal(m.paths(), want) {
		l.Fatalf("from %s to %s, the changes give\n%v, want\n%v", from, to, m.paths(), want)
	}
}
