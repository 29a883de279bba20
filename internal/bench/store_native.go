package bench

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"shoal/internal/mount/pool"
	"shoal/internal/nfsclient"
)

// A nativeMount stands for the process of a "shoal mount", with no kernel above it. It has connections to every
// front-end. So it serves as many clients as there are front-ends, or one machine would run out of sockets.
type nativeMount struct {
	pool *pool.Pool
	cred nfsclient.Cred

	viewing pool.Rounds[string, error] // by directory
	mu      sync.Mutex
	users   int
	views   map[string]leasedView // by directory
}

type leasedView struct {
	nfsclient.DirView
	askedAt time.Time
}

// nativeDialer returns stores that are like template, but make the calls of a native mount.
func nativeDialer(ctx context.Context, template nfsStore, addresses []string, export string) dialer {
	var mu sync.Mutex
	var current *nativeMount
	return func([]int) store {
		mu.Lock()
		defer mu.Unlock()
		if current == nil || !current.join(len(addresses)) {
			cred := nfsclient.Cred{Mount: rand.Uint64() | 1, Resends: true}
			p, err := pool.Open(ctx, pool.Options{Seeds: addresses, Path: export, Cred: cred, Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				unreachable := template
				unreachable.Transport = failingTransport{err}
				return &unreachable
			}
			current = &nativeMount{pool: p, cred: cred, users: 1, views: map[string]leasedView{}}
		}
		s := &nativeStore{nfsStore: template, native: current}
		s.Client = current.pool.Client(current.cred, pool.Affinity(rand.Uint64()))
		return s
	}
}

type failingTransport struct{ err error }

func (t failingTransport) RoundTrip(context.Context, *nfsclient.Call) error { return t.err }
func (t failingTransport) Close() error                                     { return nil }

func (m *nativeMount) join(maxUsers int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	hasRoom := 0 < m.users && m.users < maxUsers
	if hasRoom {
		m.users++
	}
	return hasRoom
}

// view asks about a directory, unless it is leased. A real mount has the directories above it in the same call.
func (m *nativeMount) view(ctx context.Context, dir string, handle nfsclient.Handle) (nfsclient.DirView, error) {
	latest := func() leasedView {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.views[dir]
	}
	if v := latest(); time.Since(v.askedAt) < v.Lease {
		return v.DirView, nil
	}
	err := m.viewing.Ask(ctx, dir, func(ctx context.Context) error {
		askedAt := time.Now()
		views, err := m.pool.Client(m.cred, 0).LeaseDirs(ctx, handle, []nfsclient.Handle{handle})
		if err == nil {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.views[dir] = leasedView{views[0], askedAt}
		}
		return err
	})
	return latest().DirView, cmp.Or(err, context.Cause(ctx))
}

// A nativeStore is one program on a nativeMount.
type nativeStore struct {
	nfsStore
	native *nativeMount
}

func (s *nativeStore) Close() error {
	m := s.native
	m.mu.Lock()
	defer m.mu.Unlock()
	m.users--
	if m.users == 0 {
		m.pool.Close()
	}
	return nil
}

var pathSeed = maphash.MakeSeed()

// walkTo returns a store whose calls go to the front-end that the mount would choose for a path.
func (s *nativeStore) walkTo(ctx context.Context, path string) (*nfsStore, error) {
	dir, name := splitPath(path)
	handle, err := s.dir(ctx, dir)
	if err != nil {
		return nil, failed("look up", dir, err)
	}
	view, err := s.native.view(ctx, dir, handle)
	affinity := pool.Affinity(maphash.String(pathSeed, path))
	if view.LaneKey != nil {
		affinity = pool.LaneAffinity(view.LaneKey.Of(name))
	}
	routed := s.nfsStore
	routed.Client = s.native.pool.Client(s.native.cred, affinity)
	return &routed, failed("walk to", path, err)
}

// afterLookups makes a change. The kernel looks up each of its names first.
func (s *nativeStore) afterLookups(ctx context.Context, change func(*nfsStore) error, paths ...string) error {
	routed, err := s.walkTo(ctx, paths[0])
	if err != nil {
		return err
	}
	for _, path := range paths {
		parent, name, err := routed.parent(ctx, path)
		if err == nil {
			_, err = routed.LookupInViewed(ctx, parent, name)
		}
		if err != nil && !errors.Is(err, nfsclient.ErrNoEnt) {
			return failed("look up", path, err)
		}
	}
	return change(routed)
}

func (s *nativeStore) put(ctx context.Context, path string, data *io.SectionReader) error {
	return s.afterLookups(ctx, func(routed *nfsStore) error { return routed.put(ctx, path, data) }, path)
}

func (s *nativeStore) publish(ctx context.Context, path string, data *io.SectionReader) error {
	return publishByRename(ctx, s, path, data)
}

func (s *nativeStore) rename(ctx context.Context, from, to string) error {
	return s.afterLookups(ctx, func(routed *nfsStore) error { return routed.rename(ctx, from, to) }, from, to)
}

func (s *nativeStore) remove(ctx context.Context, path string) error {
	return s.afterLookups(ctx, func(routed *nfsStore) error { return routed.remove(ctx, path) }, path)
}

func (s *nativeStore) removeAll(ctx context.Context, dir string, names []string) error {
	return removeEach(ctx, s, dir, names)
}
