package fs_test

import (
	"bytes"
	"fmt"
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

func (s *scene) clone(from, to string, replace bool) error {
	_, err := s.b.Clone(s.Context(), fs.Located{Attr: s.stat(from)}, s.ino("."), to, replace)
	return err
}

func TestADownloadMapsNoMoreOfACloneThanOfItsSource(t *testing.T) {
	play(t, func(s *scene) {
		s.do(s.create("f"))
		for i := range int64(32) {
			s.do(s.write("f", i<<20, "piece"))
		}
		s.Must(s.clone("f", "g", false))
		ofSource, sourceErr := s.b.WindowOf(s.Context(), s.ino("f"), 10)
		ofClone, cloneErr := s.b.WindowOf(s.Context(), s.ino("g"), 10)
		if sourceErr != nil || cloneErr != nil || ofClone != ofSource || ofClone > 10<<20 {
			s.Errorf("it maps %d bytes of the source (%v), and %d of the clone (%v)", ofSource, sourceErr, ofClone, cloneErr)
		}
	})
}

func TestACloneThatMustBeCopiedKeepsItsHoles(t *testing.T) {
	play(t, func(s *scene) {
		const size = 8 << 20
		s.do(s.create("0"))
		s.do(s.write("0", 5, "start"), s.write("0", size/2, "middle"), s.truncate("0", size))
		for i := range 5 {
			s.Must(s.clone(fmt.Sprint(i), fmt.Sprint(i+1), false))
		}
		want, got := make([]byte, size), make([]byte, size)
		copy(want[5:], "start")
		copy(want[size/2:], "middle")
		_, attr, err := s.b.Read(s.Context(), root, s.ino("5"), 0, got)
		s.Must(err)
		if !bytes.Equal(got, want) || attr.Size != size || attr.Used() > size/2 || attr.Mtime != s.stat("0").Mtime {
			s.Errorf("the fifth clone differs, or is %+v", attr)
		}
	})
}
