package fs_test

import (
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
)

func TestABusyFileHasAnotherCtimeInEachSnapshot(t *testing.T) {
	play(t, func(s *scene) {
		_, err := s.b.AddProject(s.Context(), "/"+bucket, func(*project.Settings) {})
		s.Must(err)
		s.do(s.create("f"))
		s.Must(s.b.BeginTerm(s.Context(), s.ino("f")))
		ctimes := map[fs.Time]bool{}
		for _, name := range []string{"v1", "v2"} {
			_, err := s.b.CreateSnapshot(s.Context(), s.ino("."), name)
			s.Must(err)
			o, err := s.b.Head(s.Context(), root, bucket, ".snapshot/"+name+"/f")
			s.Must(err)
			ctimes[o.Ctime] = true
		}
		if len(ctimes) != 2 {
			s.Error("the file would have one ETag in both snapshots, whatever was written between them")
		}
	})
}

func TestACloneOfABusyFileCountsTheHolesThatWereFilled(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.create("f"))
		s.do(s.write("f", 1<<20, "end"))
		s.Must(s.b.BeginTerm(s.Context(), s.ino("f")))
		s.do(s.write("f", 0, "in a hole"))
		_, err := s.b.Clone(s.Context(), fs.Located{Attr: s.stat("f")}, s.ino("."), "g", false)
		if used := s.stat("g").Used(); err != nil || used < int64(len("in a hole"+"end")) {
			s.Errorf("the clone claims to use %d bytes (%v)", used, err)
		}
	})
}
