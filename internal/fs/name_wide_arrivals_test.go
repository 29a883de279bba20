package fs_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/fs/schema"
)

func TestManyRequestsAtOnceWidenOnlyAnotherSessionsNewDirectory(t *testing.T) {
	for name, c := range map[string]struct {
		puts, sessions         int
		age                    time.Duration
		isOwn, widens, overNFS bool
	}{
		"a crowd":          {puts: 16, sessions: 6, widens: true},
		"a crowd over NFS": {puts: 16, sessions: 6, widens: true, overNFS: true},
		"few puts":         {puts: 15, sessions: 6},
		"few sessions":     {puts: 16, sessions: 5},
		"an old directory": {puts: 16, sessions: 6, age: 3 * time.Second},
		"its own":          {puts: 16, sessions: 6, isOwn: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s *scene) {
				for len(s.b.Session.Map().Sessions) < c.sessions {
					s.Start()
					time.Sleep(time.Second)
				}
				s.do(s.put("d/first", ""))
				time.Sleep(c.age)
				putter := s.a
				if c.isOwn {
					putter = s.b
				}
				var all []request // Making one takes time, so none starts before all are made.
				for n := range c.puts {
					put := s.put(fmt.Sprint("d/", n), "")
					if c.overNFS {
						put = s.create(fmt.Sprint("d/", n))
					}
					all = append(all, put)
				}
				var puts errgroup.Group
				for _, put := range all {
					puts.Go(func() error { return put(putter, root) })
				}
				s.Must(puts.Wait())

				dir := s.ino("d")
				value, err := s.b.DB.Get(s.Context(), dir.Key())
				s.Must(err)
				if isWide := schema.DecodeInode(dir, value).Layout == schema.Wide; isWide != c.widens {
					s.Errorf("that the directory is wide is %v", isWide)
				}
				if names := s.readDir(dir, 100, func() {}); len(names) != c.puts+1 {
					s.Errorf("it holds %q", names)
				}
			})
		})
	}
}
