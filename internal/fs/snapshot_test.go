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
