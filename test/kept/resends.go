package kept

import (
	"errors"

	"shoal/internal/cluster"
	"shoal/internal/frontend"
	"shoal/internal/fs"
)

// fillLateResends leaves a block of answers, and a map that has the last seconds of an evicted front-end.
func (f *filler) fillLateResends() {
	f.do(func() error {
		dying, err := f.join(cluster.Options{Name: "dying"})
		if err != nil {
			return err
		}
		defer dying.Close()
		defer dying.Session.Abandon(errors.New("killed"))
		return dying.FS.KeepAnswers(f.ctx, []fs.Answer{{Call: fs.Call{Ino: fs.Root, OpID: 1, Client: 2, Number: 3}}})
	})
	f.do(func() error {
		return f.withStack(func(s *frontend.Stack) error {
			return eventually(f.ctx, func() error {
				m, err := s.Session.Refresh(f.ctx)
				if err == nil && len(m.Unanswered) == 0 {
					err = errors.New("no front-end has been evicted")
				}
				return err
			})
		})
	})
}
