package fs_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/fs"
)

func TestAPutThatTheStickyBitForbidsGivesWayToNobody(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.making("tmp", fs.Spec{Kind: fs.Directory, Attrs: fs.Change{Mode: new(uint32(0o1777))}}))
		replace := s.put("tmp/k", "1")
		s.Must(replace(s.b, alice))
		var isDone atomic.Bool
		var owners sync.WaitGroup
		for range 3 {
			f := s.Start()
			owners.Go(func() {
				for !isDone.Load() {
					if err := replace(f, alice); err != nil {
						s.Errorf("the owner got %v", err)
					}
				}
			})
		}
		stranger := fs.Caller{UID: alice.UID + 1, GID: alice.GID + 1}
		for range 100 {
			if err := replace(s.a, stranger); !errors.Is(err, fs.ErrNotOwner) {
				s.Errorf("another user got %v", err)
				break
			}
		}
		isDone.Store(true)
		owners.Wait()
	})
}
