package fs_test

import (
	"context"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
)

// A restore derives the file's ETag from that ctime.
func TestADescriptionOfABusyFileHasTheTimesThatItsSnapshotShows(t *testing.T) {
	play(t, func(s *scene) {
		s.build("p/")
		path, err := s.b.PathOf(s.Context(), s.ino("p"))
		s.Must(err)
		_, err = s.b.AddProject(s.Context(), path, func(*project.Settings) {})
		s.Must(err)
		file := s.busyFile("p/f")
		time.Sleep(time.Millisecond)
		snapshot, err := s.b.CreateSnapshot(s.Context(), s.ino("p"), "v1")
		s.Must(err)
		changes, err := s.b.OpenChanges(s.Context(), s.ino("p"), "", "v1")
		s.Must(err)
		inodes, err := changes.AsNew(s.Context(), []fs.Ino{file})
		s.Must(err)
		d, err := changes.Describe(s.Context(), &inodes[0])
		s.Must(err)
		frozen, err := s.b.FindAcross(s.Context(), root, fs.Root, path+"/.snapshot/v1/f")
		s.Must(err)
		s.Must(s.b.In(s.Context(), frozen.Realm, func(ctx context.Context) error {
			shown, err := s.b.GetAttr(ctx, file)
			if !d.IsBusyFile || d.CtimeAt(snapshot.Created) != shown.Ctime || d.MtimeAt(snapshot.Created) != shown.Mtime {
				s.Errorf("it is described as %+v, and shown as %+v", d, shown)
			}
			return err
		}))
	})
}
