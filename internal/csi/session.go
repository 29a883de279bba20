package csi

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"shoal/internal/cluster"
	"shoal/internal/csi/volume"
	"shoal/internal/fs"
)

// sessionIdleTime is how long a session outlasts its last call. To join and to leave each change the
// cluster's map, so a burst of calls shares one session. An idle controller has none, and holds up no upgrade.
const sessionIdleTime = 30 * time.Second

// A Joiner opens a session of the cluster, or gives up after a while.
type Joiner func(context.Context) (*cluster.Session, *fs.FS, error)

// sessions lends one session to all calls, and opens another once that has ended.
type sessions struct {
	join    Joiner
	dir     string
	opening singleflight.Group

	mu      sync.Mutex
	current *cluster.Session
	store   *volume.Store
	users   int
	lastUse time.Time
}

// withStore calls use with a store whose session was alive a moment ago.
func withStore[T any](ctx context.Context, s *sessions, use func(*volume.Store) (T, error)) (none T, _ error) {
	s.addUsers(1)
	defer func() {
		s.addUsers(-1)
		time.AfterFunc(sessionIdleTime, s.closeIfIdle)
	}()
	store, err := share(ctx, &s.opening, "", s.open)
	if err != nil {
		return none, err
	}
	return use(store)
}

func (s *sessions) addUsers(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users += n
	s.lastUse = time.Now()
}

func (s *sessions) open(ctx context.Context) (*volume.Store, error) {
	s.mu.Lock()
	session, store := s.current, s.store
	s.mu.Unlock()
	if session != nil && session.Context().Err() == nil {
		return store, nil
	}
	session, files, err := s.join(ctx)
	if err != nil {
		return nil, err
	}
	if store, err = volume.Open(ctx, session, files, s.dir); err != nil {
		session.Close()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current, s.store = session, store
	return store, nil
}

func (s *sessions) closeIfIdle() {
	s.closeIf(func() bool { return s.users == 0 && time.Since(s.lastUse) >= sessionIdleTime })
}

func (s *sessions) close() { s.closeIf(func() bool { return true }) }

func (s *sessions) closeIf(isDue func() bool) {
	s.mu.Lock()
	session := s.current
	if session == nil || !isDue() {
		s.mu.Unlock()
		return
	}
	s.current, s.store = nil, nil
	s.mu.Unlock()
	session.Close()
}

// share waits for work, or for the run of it that has the same key and is under way. The work goes on if ctx ends.
func share[T any](ctx context.Context, runs *singleflight.Group, key string, work func(context.Context) (T, error)) (none T, _ error) {
	select {
	case result := <-runs.DoChan(key, func() (any, error) { return work(context.WithoutCancel(ctx)) }):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
