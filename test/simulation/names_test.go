package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

// names is a tree of directories and empty files, used by handle as NFS does.
type names struct {
	*history
	top fs.Ino

	mu          sync.Mutex
	dirs, files []fs.Ino // that clients have heard of
}

var alphabet = []string{"a", "b", "c"}

type place struct {
	dir  fs.Ino
	name string
}

func (p place) String() string { return fmt.Sprintf("%x/%s", uint64(p.dir), p.name) }

type link struct {
	place
	target
}

type target struct {
	ino  fs.Ino
	kind fs.Kind
}

func (t target) String() string { return fmt.Sprintf("%x", uint64(t.ino)) }

// A namespace is the reference model: a list of links, in order, with unused
// ones last. The first names the top directory.
type namespace [maxLinks]link

const maxLinks = 96

func (n *namespace) at(p place) target {
	for _, l := range n {
		if l.place == p {
			return l.target
		}
	}
	return target{}
}

func (n *namespace) set(p place, t target) {
	links := slices.DeleteFunc(n[:], func(l link) bool { return l.place == p || l.ino == 0 })
	if t.ino != 0 {
		links = append(links, link{p, t})
	}
	slices.SortFunc(links, func(a, b link) int {
		if a.dir != b.dir {
			return int(a.dir) - int(b.dir)
		}
		return strings.Compare(a.name, b.name)
	})
}

func (n *namespace) count(match func(link) bool) (count int) {
	for _, l := range n {
		if l.ino != 0 && match(l) {
			count++
		}
	}
	return count
}

func (n *namespace) links(ino fs.Ino) int { return n.count(func(l link) bool { return l.ino == ino }) }
func (n *namespace) gone(ino fs.Ino) bool { return n.links(ino) == 0 }

func (n *namespace) occupied(dir fs.Ino) bool {
	return dir != 0 && n.count(func(l link) bool { return l.dir == dir }) > 0
}

func (n *namespace) inside(dir, ancestor fs.Ino) bool {
	return dir == ancestor || n.count(func(l link) bool { return l.ino == dir && n.inside(l.dir, ancestor) }) > 0
}

// grounds says which refusals apply. Any that does is a right answer.
type grounds map[error]bool

// rule makes a model's step. change is called for an answer that is not a
// refusal, and says whether the result is right.
func rule(refuse func(*namespace) grounds, change func(n *namespace, result any) bool) func(state, answer) (state, bool) {
	return func(before state, a answer) (state, bool) {
		n, refused := before.(namespace), false
		for refusal, applies := range refuse(&n) {
			if applies && isOneOf(a.err, refusal) {
				return before, true
			}
			refused = refused || applies
		}
		if refused || a.err != nil || !change(&n, a.result) {
			return nil, false
		}
		return n, true
	}
}

func newNames(c *client) *names {
	top := c.mustCreate(fs.Root, "names", fs.Directory)
	if c.random.IntN(6) == 0 { // enough changes to make it busy
		for range 34 {
			c.mustCreate(top, "burst", fs.Regular)
			c.ask(nil, remove(place{top, "burst"}, fs.Regular))
		}
	}
	return &names{history: &history{initial: namespace{{target: target{top, fs.Directory}}}}, top: top}
}

func (c *client) mustCreate(dir fs.Ino, name string, kind fs.Kind) fs.Ino {
	a := c.ask(nil, create(place{dir, name}, kind))
	c.Must(a.err)
	return a.result.(target).ino
}

// recent picks one of the last few inodes of a list, or else the top.
func (s *names) recent(c *client, list *[]fs.Ino) fs.Ino {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := len(*list) - 1 - c.random.IntN(4); i >= 0 && c.random.IntN(4) > 0 {
		return (*list)[i]
	}
	return s.top
}

func (s *names) act(c *client) {
	here := place{s.recent(c, &s.dirs), oneOf(c.random, alphabet...)}
	there := place{s.recent(c, &s.dirs), oneOf(c.random, alphabet...)}
	choices := []request{
		create(here, fs.Regular), create(here, fs.Directory), create(here, fs.Directory), lookup(here),
		remove(here, fs.Regular), remove(here, fs.Directory), remove(here, fs.Directory),
		rename(here, there), rename(here, there), rename(here, there),
	}
	if file := s.recent(c, &s.files); file != s.top {
		choices = append(choices, hardLink(file, here), countLinks(file))
	}
	a := c.ask(s.history, oneOf(c.random, choices...))
	if t, _ := a.result.(target); a.err == nil && t.ino != 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		list := &s.files
		if t.kind == fs.Directory {
			list = &s.dirs
		}
		*list = append(slices.DeleteFunc(*list, func(ino fs.Ino) bool { return ino == t.ino }), t.ino)
	}
}

func (s *names) readBack(c *client) {
	for _, dir := range append(s.dirs, s.top) {
		c.ask(s.history, list(dir))
	}
	for _, file := range s.files {
		c.ask(s.history, countLinks(file))
	}
}

func create(p place, kind fs.Kind) request {
	return request{
		text:        fmt.Sprint(map[fs.Kind]string{fs.Regular: "create ", fs.Directory: "mkdir "}[kind], p),
		sets:        []any{p},
		needsAnswer: true,
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			attr, _, err := f.Create(ctx, c, p.dir, p.name, fs.Spec{Kind: kind})
			return target{attr.Ino, attr.Kind}, err
		},
		step: rule(func(n *namespace) grounds {
			return grounds{fs.ErrStale: n.gone(p.dir), fs.ErrExists: n.at(p).ino != 0}
		}, func(n *namespace, result any) bool {
			made := result.(target)
			fresh := n.gone(made.ino)
			n.set(p, made)
			return fresh && made.kind == kind
		}),
	}
}

func lookup(p place) request {
	return request{
		text: fmt.Sprint("lookup ", p),
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			attr, _, err := f.Lookup(ctx, c, p.dir, p.name)
			return target{attr.Ino, attr.Kind}, err
		},
		step: rule(func(n *namespace) grounds {
			return grounds{fs.ErrStale: n.gone(p.dir), fs.ErrNotFound: n.at(p).ino == 0}
		}, func(n *namespace, result any) bool { return result == n.at(p) }),
	}
}

func remove(p place, kind fs.Kind) request {
	text, call := "remove ", (*fs.FS).Remove
	if kind == fs.Directory {
		text, call = "rmdir ", (*fs.FS).Rmdir
	}
	return request{
		text: fmt.Sprint(text, p),
		sets: []any{p},
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			_, err := call(f.FS, ctx, c, p.dir, p.name)
			return nil, err
		},
		step: rule(func(n *namespace) grounds {
			g := n.displacing(n.at(p), kind)
			g[fs.ErrStale], g[fs.ErrNotFound] = n.gone(p.dir), n.at(p).ino == 0
			return g
		}, func(n *namespace, _ any) bool {
			n.set(p, target{})
			return true
		}),
	}
}

// displacing gives the grounds on which a request for one kind may not unlink t.
func (n *namespace) displacing(t target, kind fs.Kind) grounds {
	return grounds{
		fs.ErrIsDir:    t.kind == fs.Directory && kind == fs.Regular,
		fs.ErrNotDir:   t.kind == fs.Regular && kind == fs.Directory,
		fs.ErrNotEmpty: n.occupied(t.ino),
	}
}

func rename(from, to place) request {
	return request{
		text: fmt.Sprint("rename ", from, " to ", to),
		sets: []any{from, to},
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			_, _, err := f.Rename(ctx, c, from.dir, from.name, to.dir, to.name)
			return nil, err
		},
		step: rule(func(n *namespace) grounds {
			moving, g := n.at(from), grounds{}
			if moving != n.at(to) {
				g = n.displacing(n.at(to), moving.kind)
			}
			g[fs.ErrStale], g[fs.ErrNotFound] = n.gone(from.dir) || n.gone(to.dir), moving.ino == 0
			g[fs.ErrInvalid] = moving.ino != 0 && n.inside(to.dir, moving.ino)
			return g
		}, func(n *namespace, _ any) bool {
			if moving := n.at(from); moving != n.at(to) {
				n.set(from, target{})
				n.set(to, moving)
			}
			return true
		}),
	}
}

func hardLink(file fs.Ino, p place) request {
	return request{
		text: fmt.Sprintf("link %x as %v", uint64(file), p),
		sets: []any{p},
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			_, _, err := f.Link(ctx, c, file, p.dir, p.name)
			return nil, err
		},
		step: rule(func(n *namespace) grounds {
			return grounds{fs.ErrStale: n.gone(p.dir) || n.gone(file), fs.ErrExists: n.at(p).ino != 0}
		}, func(n *namespace, _ any) bool {
			n.set(p, target{file, fs.Regular})
			return true
		}),
	}
}

func countLinks(file fs.Ino) request {
	return request{
		text: fmt.Sprintf("count the links of %x", uint64(file)),
		send: func(ctx context.Context, f *stack.Frontend, _ fs.Caller) (any, error) {
			attr, err := f.GetAttr(ctx, file)
			return int(attr.Links), err
		},
		step: rule(func(n *namespace) grounds { return grounds{fs.ErrStale: n.gone(file)} },
			func(n *namespace, result any) bool { return result == n.links(file) }),
	}
}

// list is atomic only while nothing changes.
func list(dir fs.Ino) request {
	return request{
		text: fmt.Sprintf("list %x", uint64(dir)),
		send: func(ctx context.Context, f *stack.Frontend, c fs.Caller) (any, error) {
			page, err := f.ReadDir(ctx, c, dir, 0, maxLinks)
			found := map[string]target{}
			for _, e := range page.Entries {
				found[e.Name] = target{e.Ino, e.Kind}
			}
			return found, err
		},
		step: rule(func(n *namespace) grounds { return grounds{fs.ErrStale: n.gone(dir)} }, func(n *namespace, result any) bool {
			found := result.(map[string]target)
			listed := n.count(func(l link) bool { return l.dir == dir && found[l.name] == l.target })
			return listed == len(found) && listed == n.count(func(l link) bool { return l.dir == dir })
		}),
	}
}

// removeAll empties a directory.
func removeAll(ctx context.Context, f *stack.Frontend, dir fs.Ino) error {
	page, err := f.ReadDir(ctx, fs.Caller{}, dir, 0, maxLinks)
	for i := 0; i < len(page.Entries) && err == nil; i++ {
		e := page.Entries[i]
		if e.Kind == fs.Directory {
			err = removeAll(ctx, f, e.Ino)
		}
		if err == nil {
			_, err = remove(place{dir, e.Name}, e.Kind).send(ctx, f, fs.Caller{})
		}
	}
	return err
}

// leftovers lists the keys of inodes, lanes, uploads and back-references, but for the root's.
func leftovers(ctx context.Context, f *stack.Frontend, mayStay func(key, value []byte) bool) (keys [][]byte, err error) {
	for _, space := range []byte{keyspace.Inodes, keyspace.Lanes, keyspace.Uploads, keyspace.BackRefs} {
		if err := f.DB.Scan(ctx, []byte{space}, []byte{space + 1}, func(key, value []byte) bool {
			if !mayStay(key, value) {
				keys = append(keys, key)
			}
			return true
		}); err != nil {
			return nil, err
		}
	}
	return keys[1:], nil
}
