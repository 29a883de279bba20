package fs_test

import (
	"testing"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// A write that named no project would escape the project's limits.
func TestEveryUnstableWriteNotesItsProject(t *testing.T) {
	play(t, func(s *scene) {
		added, err := s.a.AddProject(s.Context(), "/p", func(*project.Settings) {})
		s.Must(err)
		top := fs.Ino(added.ID)
		file, _, err := s.a.Create(s.Context(), root, top, "f", fs.Spec{Kind: fs.Regular})
		s.Must(err)
		for i := range int64(3) {
			c := s.caller()
			c.Project = new(fs.ProjectNote)
			wrote, err := s.a.WriteUnstable(s.Context(), c, file.Ino, i*piece, pieces("a"), plenty())
			if err != nil || !wrote.Unstable || c.Project.Get() != top {
				s.Errorf("write %d noted project %d: %+v, %v", i, c.Project.Get(), wrote, err)
			}
		}
		s.commit(s.a, file.Ino)
	})
}
