package projects

import (
	"errors"
	"strings"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// whileAdding makes /p a project through a, and kills that at each of its writes. If the project is then listed, it calls use.
func whileAdding(t *testing.T, use func(*lab)) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", "p/ p/top=1 p/tree/ p/tree/d/ p/tree/d/f=2 p/other/ p/other/d/ p/other/d/f=3"))
		pause(l.a.Host, func() error { return l.a.addProject("/p", withTrash) })
		l.a.Host.Kill()
		projects, err := l.b.Projects(l.Context())
		if l.Must(err); len(projects) > 0 {
			use(l)
		}
	})
}

func TestATrashHoldsWhileItsProjectIsAdded(t *testing.T) {
	whileAdding(t, func(l *lab) {
		before := l.picture("/p")
		l.Must(errors.Join(l.b.remove("/p/other/d/f"), l.b.rmdir("/p/other/d"), l.b.removeTree("/p/tree")))
		// The adoption ends before the tree is taken apart, and without having met it.
		l.Must(errors.Join(l.b.addProject("/p", withTrash), errorOf(l.b.Projects(l.Context())), l.b.restore("/p")))
		l.expect("/p", before)
	})
}

func TestHardLinksCanBeMadeWhileAProjectIsAdded(t *testing.T) {
	whileAdding(t, func(l *lab) {
		l.Must(errors.Join(l.b.link("/p/tree/d/f", "/p/tree/d/g"), l.b.link("/p/other/d/f", "/p/g"), l.b.link("/p/top", "/p/other/d/g")))
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.write("/outside", "1")))
		l.refused(l.b.link("/outside", "/p/h"), fs.ErrCrossProject)
		for _, name := range []string{"/p/tree/d/g", "/p/g", "/p/other/d/g"} {
			if l.attr(name).Project != l.attr("/p").Ino {
				l.Errorf("%s is not in the project", name)
			}
		}
	})
}

func TestATreeOfAnyDepthCanBecomeAProject(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.mkdir("/p", 0o777))
		bottom := l.dig("/p", "d", 2100)
		l.Must(l.b.addProject("/p", withTrash))
		dir, err := l.b.GetAttr(l.Context(), bottom)
		l.Must(err)
		projects, err := l.b.Projects(l.Context())
		if l.Must(err); projects[0].Adopting || dir.Project != l.attr("/p").Ino {
			l.Fatalf("the project is %+v, and the deepest directory is in %#x", projects[0], dir.Project)
		}
		l.expectClean()
	})
}

func TestAnUploadThatWasBegunBeforeItsProjectCounts(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.build("/", "bucket/ bucket/p/"))
		inside, err := l.a.startUpload("/bucket/p/new/f")
		l.Must(errors.Join(err, inside.putPart(1, "123")))
		outside, err := l.a.startUpload("/bucket/f")
		l.Must(errors.Join(err, l.b.addProject("/bucket/p", project.Settings{Quota: 5}), inside.putPart(2, "45")))
		l.learnUsage()
		l.expectUsage("/bucket/p", project.Usage{Bytes: 5})
		l.refused(inside.putPart(3, "6"), fs.ErrQuota)
		l.Must(errors.Join(outside.putPart(1, "1"), inside.complete()))
		l.learnUsage()
		l.expectUsage("/bucket/p", project.Usage{Bytes: 5, Files: 1})
	})
}

func TestAFileStaysInItsProjectWhenItsNameOutsideIsRenamed(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ p/f=123 out/"), l.b.link("/p/f", "/out/f"), l.b.addProject("/p", project.Settings{})))
		l.Must(errors.Join(l.b.rename("/out/f", "/out/g"), l.b.remove("/out/g")))
		l.learnUsage()
		l.expectUsage("/p", project.Usage{Bytes: 3, Files: 1})
	})
}

// A tool has a new session, which does no upkeep.
func TestAToolsDeleteGoesToTheTrashOfAProjectThatIsBeingAdded(t *testing.T) {
	whileAdding(t, func(l *lab) {
		l.Must(user{l.Start(), root}.removeTree("/p/other/d/f"))
		l.expectTrash("/p", "/p/other/d/f")
	})
}

// beginAdding lets a list /p as a project, if it gets so far before it is killed.
func (l *lab) beginAdding(pause stack.Pause, s project.Settings) (isListed bool) {
	pause(l.a.Host, func() error { return l.a.addProject("/p", s) })
	l.a.Host.Kill()
	p, err := l.b.Ledger().Get(l.Context(), project.ID(l.attr("/p").Ino))
	l.Must(err)
	return p.ID != 0
}

// The front-end has last looked at the projects just before the command began.
func TestATrashHoldsFromTheFirstMoment(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(errors.Join(l.b.build("/", "p/ p/d/ p/d/f=1"), errorOf(l.b.Projects(l.Context()))))
		if l.beginAdding(pause, withTrash) {
			l.Must(l.b.remove("/p/d/f"))
			l.expectTrash("/p", "/p/d/f")
		}
	})
}

func TestAQuotaHoldsWhileItsProjectIsAdded(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", "p/ p/d/ p/d/e/ p/d/empty= out/ out/f=1"))
		if !l.beginAdding(pause, project.Settings{Quota: 1}) {
			return
		}
		l.Must(l.b.write("/p/f", "full"))
		l.recount(l.b)
		l.Must(errorOf(l.b.Projects(l.Context())))
		if l.either(l.b.write("/p/d/g", "more"), fs.ErrQuota) {
			l.Error("a full project has taken a file")
		}
		l.refused(l.b.put("/p/d/g", "more"), fs.ErrQuota)
		l.refused(errorOf(l.b.startUpload("/p/d/g")), fs.ErrQuota)
		l.refused(l.b.rename("/out/f", "/p/d/g"), fs.ErrQuota)
		l.Must(errors.Join(l.b.rename("/p/d/empty", "/p/d/e/empty"), l.b.write("/out/g", "1")))
	})
}

// The first command is killed at each of its writes, with files that it has adopted and not added up.
func TestAQuotaIsInForceOnceItsProjectHasBeenAdded(t *testing.T) {
	testtier.Heavy(t)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.b.WithUpkeep()
		l.Must(l.b.build("/", "p/ p/d/ p/d/old= p/f=full"))
		l.beginAdding(pause, project.Settings{Quota: 4})
		l.Must(user{l.Start(), root}.addProject("/p", project.Settings{Quota: 4}))
		l.refused(l.b.write("/p/d/old", "more"), fs.ErrQuota)
	})
}

// The command is killed at each of its writes, and a front-end finishes its work.
func TestAFileGrowsInAFullProjectOnlyWhileThatIsListedAsCounting(t *testing.T) {
	testtier.Long(t)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.b.WithUpkeep()
		l.Must(l.b.build("/", "p/ p/d/ p/d/old= p/f=full"))
		if !l.beginAdding(pause, project.Settings{Quota: 4}) {
			return
		}
		other := l.Start().WithUpkeep() // To ask b would make it read the totals.
		for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
			projects, err := other.Projects(l.Context())
			if l.Must(err); !projects[0].Adopting {
				break
			}
			if time.Since(began) > 2*time.Minute {
				l.Fatal("the project is still counting")
			}
		}
		if l.either(l.b.write("/p/d/old", "more"), fs.ErrQuota) {
			l.Error("a file has grown in a full project")
		}
	})
}

func TestAQuotaIsInForceOnceItHasBeenChanged(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ p/old= p/f=full"), l.b.addProject("/p", project.Settings{})))
		l.Must(l.a.addProject("/p", project.Settings{Quota: 4}))
		l.refused(l.b.write("/p/old", "more"), fs.ErrQuota)
		l.Must(errors.Join(l.a.addProject("/p", project.Settings{Quota: 100}), l.b.write("/p/old", "more")))
	})
}

func TestAnUploadThatIsNotCountedYetCannotGrowInAFullProject(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.build("/", "bucket/ bucket/p/ bucket/p/d/"))
		inside, err := l.b.startUpload("/bucket/p/d/new/f")
		l.Must(err)
		outside, err := l.b.startUpload("/bucket/f")
		l.Must(err)
		pause(l.a.Host, func() error { return l.a.addProject("/bucket/p", project.Settings{Quota: 1}) })
		l.a.Host.Kill()
		projects, err := l.b.Projects(l.Context())
		if l.Must(err); len(projects) == 0 {
			return
		}
		l.Must(l.b.write("/bucket/p/f", "full"))
		l.recount(l.b)
		l.Must(errorOf(l.b.Projects(l.Context())))
		l.refused(inside.putPart(1, "more"), fs.ErrQuota)
		l.Must(outside.putPart(1, "more"))
	})
}

func TestATrashHoldsAtAnyDepthWhileItsProjectIsAdded(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.mkdir("/p", 0o777))
		bottom := l.dig("/p", "d", 1100)
		_, _, err := l.b.Create(l.Context(), root, bottom, "f", fs.Spec{Kind: fs.Regular})
		l.Must(err)
		go l.a.addProject("/p", withTrash)
		for l.attr("/p").Project == 0 {
		}
		l.a.Host.Kill()
		l.Must(errorOf(l.b.Remove(l.Context(), root, bottom, "f")))
		l.expectTrash("/p", "/p"+strings.Repeat("/d", 1100)+"/f")
	})
}

// The adoption is paused at each write, while another does it all again, and names change.
func TestAFileLeavesItsProjectWithItsLastNameThere(t *testing.T) {
	for name, meanwhile := range map[string]func(*lab) error{
		"nothing":  func(*lab) error { return nil },
		"a delete": func(l *lab) error { return l.b.remove("/p/d/extra") },
		"a rename": func(l *lab) error {
			return errors.Join(l.b.rename("/p/d/extra", "/p/d/x"), l.b.rename("/p/d/x", "/p/d/extra"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(l.b.build("/", "p/ p/f=123 p/d/"))
				l.Must(errors.Join(l.b.link("/p/f", "/p/d/f"), l.b.link("/p/f", "/p/d/extra"), l.b.link("/p/f", "/f"), l.b.link("/p/f", "/g")))
				adding := pause(l.a.Host, func() error { return l.a.addProject("/p", project.Settings{}) })
				l.Must(errors.Join(meanwhile(l), l.b.addProject("/p", project.Settings{}), adding.Wake()))
				l.either(l.b.remove("/p/d/extra"), fs.ErrNotFound)
				l.Must(errors.Join(l.b.remove("/g"), l.b.remove("/p/f")))
				l.learnUsage()
				l.expectUsage("/p", project.Usage{Bytes: 3, Files: 1})
				l.Must(l.b.remove("/p/d/f"))
				l.learnUsage()
				l.expectUsage("/p", project.Usage{})
			})
		})
	}
}

func TestAFileThatHasLeftItsProjectComesBackWithItsName(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/ p/f=123"), l.b.link("/p/f", "/f"), l.b.addProject("/p", withTrash)))
		for range 2 {
			l.Must(l.b.remove("/p/f"))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{TrashItems: 1})
			l.Must(l.b.restore("/p/f"))
			l.learnUsage()
			l.expectUsage("/p", project.Usage{Bytes: 3, Files: 1})
		}
		l.expectClean()
	})
}

func TestProjectsDoNotNestWhileOneIsAdded(t *testing.T) {
	for name, nest := range map[string]func(*lab) error{
		"another is added inside":        func(l *lab) error { return l.b.addProject("/a/p/x/y", withTrash) },
		"another is added above":         func(l *lab) error { return l.b.addProject("/a", withTrash) },
		"another is moved in":            func(l *lab) error { return l.b.rename("/d/q", "/a/p/x/y/q") },
		"what holds another is moved in": func(l *lab) error { return l.b.rename("/d", "/a/p/x/y/d") },
	} {
		t.Run(name, func(t *testing.T) {
			atEveryWrite(t, func(l *lab, pause stack.Pause) {
				l.Must(errors.Join(l.b.build("/", "a/ a/p/ a/p/x/ a/p/x/y/"), l.b.addProject("/d/q", withTrash)))
				adding := pause(l.a.Host, func() error { return l.a.addProject("/a/p", withTrash) })
				isNested := l.either(nest(l), fs.ErrNested, fs.ErrCrossProject)
				if isAdded := l.either(adding.Wake(), fs.ErrNested); isAdded == isNested {
					l.Errorf("both have succeeded, or neither: %v", isAdded)
				}
			})
		})
	}
}
