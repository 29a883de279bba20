package projects

// Restores of whole trees and projects.

import (
	"errors"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
)

func TestProjectsComeBackAfterTheDirectoriesAboveThemAreRemoved(t *testing.T) {
	for how, remove := range map[string]func(user) error{
		"at once": func(u user) error { return u.removeTree("/labs") },
		"one by one": func(u user) (err error) {
			for _, team := range []string{"/labs/speech", "/labs/vision"} {
				err = errors.Join(err, u.remove(team+"/data/f"), u.rmdir(team+"/data"), u.rmdir(team))
			}
			return errors.Join(err, u.rmdir("/labs"))
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, func(l *lab) {
				for i, team := range []string{"speech", "vision"} {
					top := "/labs/" + team + "/data"
					l.Must(errors.Join(l.b.addProject(top, project.Settings{Trash: time.Duration(2-i) * time.Hour}), l.b.write(top+"/f", team)))
				}
				before := l.picture("/labs")
				l.Must(errors.Join(remove(l.b), l.b.restore("/labs")))
				l.expect("/labs", before)

				// The project that keeps /labs goes for good, and the other still needs it.
				l.Must(errors.Join(remove(l.b), errorOf(l.b.EmptyTrash(l.Context(), "/labs/speech"))))
				l.Within(time.Minute, l.b.Swept)
				time.Sleep(3 * maxAge)
				l.Must(l.b.restore("/labs/vision/data"))
				l.expect("/labs", "vision/ vision/data/ vision/data/f=vision")
				time.Sleep(maxAge)
				l.expectClean()
			})
		})
	}
}

func TestARestoreCannotNestProjects(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/a/p", withTrash), l.b.removeTree("/a/p")))
		l.refused(l.b.addProject("/a", project.Settings{}), fs.ErrNested)
		l.Must(errors.Join(errorOf(l.b.EmptyTrash(l.Context(), "/a/p")), l.b.addProject("/a", project.Settings{})))
	})
}

func TestATreeWhosePathsGrowVeryLongComesBackWhole(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(l.b.addProject("/p", withTrash))
		dir := "/p/t"
		for range 22 {
			l.Must(errors.Join(l.b.mkdir(dir, 0o755), l.b.write(dir+"/f", "1")))
			dir += "/" + strings.Repeat("n", 250)
		}
		before := l.picture("/p")
		l.Must(errors.Join(l.b.removeTree("/p/t"), l.b.restore("/p/t")))
		l.expect("/p", before)
	})
}

func TestAProjectIsNotRestoredIntoOneThatHasTakenItsPlace(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/x/a/p", withTrash), l.b.removeTree("/x/a"), l.b.finishRemovals()))
		l.Must(errors.Join(l.b.addProject("/x/y", project.Settings{}), l.b.rename("/x/y", "/x/a"), l.b.restore("/x/a/p")))
		l.expect("/x", "a/")
	})
}

func TestATreeIsRestoredAsItWasAfterAPartOfItHasBeen(t *testing.T) {
	t.Parallel()
	for _, part := range []string{"/p/a/sub/keep", "/p/a/sub"} {
		for _, rest := range []string{"/p/a", "/p"} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "a/ a/w=1 a/bad=1 a/sub/ a/sub/keep=1 a/sub/secret=1")))
				l.Must(errors.Join(l.b.remove("/p/a/bad"), l.b.remove("/p/a/sub/secret"), l.b.removeTree("/p/a")))
				l.Must(errors.Join(l.b.restore(part), l.b.restore(rest)))
				l.expect("/p/a", "sub/ sub/keep=1 w=1")
			})
		}
	}
}

// The first restore takes one version of the directory out of the trash, so that it no longer competes there with the other.
func TestVersionsOfADirectoryAreNotMixedAfterOneFileHasBeenRestored(t *testing.T) {
	t.Parallel()
	for first, want := range map[string]string{
		"manifest":   "manifest=new sub/ sub/shard0=new",
		"sub/shard0": "manifest=new sub/ sub/shard0=new",
		"sub/shard2": "manifest=new sub/ sub/shard0=new sub/shard2=old",
	} {
		for _, rest := range []string{"/p/job", "/p/job/latest"} {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "job/")))
				for _, version := range []string{"manifest=old extra=old sub/ sub/shard0=old sub/shard1=old sub/shard2=old", "manifest=new sub/ sub/shard0=new"} {
					l.Must(errors.Join(l.b.mkdir("/p/job/latest", 0o755), l.b.build("/p/job/latest", version)))
					l.Must(errors.Join(l.b.removeTree("/p/job/latest"), l.b.finishRemovals()))
				}
				l.Must(errors.Join(l.b.restore("/p/job/latest/"+first), l.b.restore(rest)))
				if got := l.picture("/p/job/latest"); got != want {
					l.Errorf("after %s, a restore of %s leaves %q", first, rest, got)
				}
			})
		}
	}
}
