package fs_test

import (
	"errors"
	"testing"

	"shoal/internal/fs"
	"shoal/internal/keyspace"
)

// Every scan reads that b is below a, and then, in the lanes, that a is in b. The
// directory y lies between the two, and nothing ever changes it.
func TestACheckSeesNoLoopInDirectoriesThatChangePlaces(t *testing.T) {
	play(t, func(s *scene) {
		s.build("a/ a/y/ a/y/x/ a/y/x/b/")
		s.do(s.widen("a/y/x/b"))
		s.Must(s.b.DB.Cut(s.Context(), []byte{keyspace.Lanes}))
		top, x, b := s.ino("."), s.ino("a/y/x"), s.ino("a/y/x/b")
		move := func(name string, from, to fs.Ino) error {
			_, _, err := s.b.Rename(s.Context(), root, from, name, to, name)
			return err
		}
		turnOver := func() { s.Must(errors.Join(move("b", x, top), move("a", top, b))) }
		turnBack := func() { s.Must(errors.Join(move("a", b, top), move("b", top, x))) }
		turnOver()
		turnBack()
		var perScan, read int
		_, err := s.a.Check(s.Context(), func() { perScan++ })
		s.Must(err)

		census, err := s.a.Check(s.Context(), func() {
			switch read++; read % perScan {
			case perScan - 1: // The last record is the one in the lanes.
				turnOver()
			case 0:
				turnBack()
			}
		})
		s.Must(err)
		if read < 2*perScan || len(census.Problems) > 0 {
			s.Errorf("after %d scans, the problems are %+v", read/perScan, census.Problems)
		}
	})
}
