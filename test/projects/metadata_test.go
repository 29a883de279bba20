package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/admin"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func longName(dir string, i int) string { return fmt.Sprintf("%s/%0250d", dir, i) }

// withLittleMetadata plays in a cluster whose metadata one client can fill. /p and /q have the given quota.
// a is a tool. A front-end that did no upkeep would leave its share of the leaves unpacked.
func withLittleMetadata(t *testing.T, quota int64, test func(*lab)) {
	withMetadataShare(t, 0.006, quota, test)
}

func withMetadataShare(t *testing.T, share float64, quota int64, test func(*lab)) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: share}, func(w *stack.World) {
		l := &lab{w, user{w.StartTool(), root}, user{w.Start().WithUpkeep(), root}}
		settings := project.Settings{Quota: quota}
		l.Must(errors.Join(l.b.addProject("/p", settings), l.b.addProject("/q", settings)))
		test(l)
	})
}

// untilRefused makes changes without a pause, and returns how many were made.
func untilRefused(change func(i int) error) (made int, refusal error) {
	for {
		if err := change(made); err != nil {
			return made, err
		}
		made++
	}
}

func (l *lab) fillWithFiles(dir string) (made int) {
	l.Helper()
	made, refusal := untilRefused(func(i int) error { return l.b.write(longName(dir, i), "") })
	l.expectError("the last create in "+dir, refusal, fs.ErrMetadataLimit)
	return made
}

func (l *lab) freeFiles() int64 {
	u, err := l.b.Usage(l.Context())
	l.Must(err)
	return u.FreeFiles
}

func (l *lab) expectRoomForAnotherTeam() {
	l.Helper()
	u, err := l.b.Usage(l.Context())
	l.Must(err)
	l.Logf("there is room for %d files of %d", u.FreeFiles, u.Files)
	if err := l.b.write("/q/f", ""); err != nil {
		l.Errorf("another team's create: %v", err)
	}
}

func TestOneTeamCannotFillTheMetadata(t *testing.T) {
	first := longName("/p", 0)
	for name, change := range map[string]func(l *lab, i int) error{
		"empty files": func(l *lab, i int) error { return l.b.write(longName("/p", i+1), "") },
		"directories": func(l *lab, i int) error { return l.b.mkdir(longName("/p", i+1), 0o755) },
		"links":       func(l *lab, i int) error { return l.b.link(first, longName("/p", i+1)) },
		"renames":     func(l *lab, i int) error { return l.b.rename(longName("/p", i), longName("/p", i+1)) },
		"uploads":     func(l *lab, i int) error { return errorOf(l.b.startUpload(longName(longName("/p", 1), i))) },
		"clones":      func(l *lab, i int) error { return l.b.clone(first, longName("/p", i+1), false) },
		"small writes": func(l *lab, i int) error {
			return l.b.as(fs.Caller{OpID: uint64(i + 1)}).writeAt(first, i*4099%(64<<20), "x")
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "empty files" {
				testtier.Long(t)
			}
			withLittleMetadata(t, 100<<20, func(l *lab) {
				l.Must(l.b.write(first, ""))
				made, refusal := untilRefused(func(i int) error { return change(l, i) })
				l.Logf("%d changes were made", made)
				l.expectError("the team's change", refusal, fs.ErrMetadataLimit)
				l.expectRoomForAnotherTeam()
			})
		})
	}
}

// Each refusal leaves a trace on its name, and so does the delete of a name that is not there.
func TestATeamThatIsRefusedCannotFillTheMetadataByGoingOn(t *testing.T) {
	testtier.Long(t)
	for name, change := range map[string]func(u user, path string) error{
		"creates": func(u user, path string) error { return u.write(path, "") },
		"removes": user.remove,
		"deletes": user.deleteKey,
	} {
		t.Run(name, func(t *testing.T) {
			withLittleMetadata(t, 100<<20, func(l *lab) {
				made := l.fillWithFiles("/p")
				for i := range 2000 {
					change(l.b, longName("/p", made+i))
					time.Sleep(5 * time.Millisecond)
				}
				l.expectRoomForAnotherTeam()
			})
		})
	}
}

func TestTheFilesThatOnlyASnapshotHoldsCountAsMetadata(t *testing.T) {
	testtier.Long(t)
	const files = 200
	withLittleMetadata(t, 100<<20, func(l *lab) {
		_, refusal := untilRefused(func(round int) error {
			dir := fmt.Sprint("/p/", round)
			err := l.b.mkdir(dir, 0o755)
			for i := 0; i < files && err == nil; i++ {
				err = l.b.write(longName(dir, i), "")
				time.Sleep(5 * time.Millisecond)
			}
			if err != nil {
				return err
			}
			defer time.Sleep(10 * time.Second) // Deleted files linger for a while.
			return errors.Join(l.b.snapshot("/p", fmt.Sprint("s", round)), l.b.removeTree(dir), l.b.finishRemovals())
		})
		l.expectError("the team's create", refusal, fs.ErrMetadataLimit)
		l.expectRoomForAnotherTeam()
	})
}

func TestAnOperatorSeesWhoHasTooManyFiles(t *testing.T) {
	withLittleMetadata(t, 1<<20, func(l *lab) {
		l.fillWithFiles("/p")
		projects, err := l.a.SurveyedProjects(l.Context())
		l.Must(err)
		p, q := admin.ReportProject(projects[0]), admin.ReportProject(projects[1])
		if p.State != "too many files" || p.Part < 0.5 || q.State != "ok" || q.IsHigh() {
			l.Errorf("the projects are %+v and %+v", p, q)
		}

		l.Must(l.b.addProject("/p", project.Settings{Quota: 1 << 50}))
		l.Within(10*time.Second, func() error { return l.b.write("/p/again", "") })
	})
}

func TestATeamThatHasTooMuchMetadataCanDeleteAndThenGoOn(t *testing.T) {
	testtier.Long(t)
	withLittleMetadata(t, 1<<20, func(l *lab) {
		made := l.fillWithFiles("/p")
		l.Must(l.b.write("/outside", ""))
		// A second team takes what it can. Its limit leaves only a few pages of so small a cluster, so either may stop it.
		_, refusal := untilRefused(func(i int) error { return l.b.write(longName("/q", i), "") })
		if !fs.IsShortage(refusal) {
			l.Fatalf("the second team's create gives %v", refusal)
		}
		for i := range made / 2 {
			l.Must(l.b.remove(longName("/p", i)))
		}
		l.Within(5*time.Minute, func() error { return l.b.write("/p/again", "") })
	})
}

func TestAQuotaOfTheWholeClusterCoversAllItsMetadata(t *testing.T) {
	testtier.Long(t)
	withLittleMetadata(t, 1<<50, func(l *lab) {
		_, refusal := untilRefused(func(i int) error { return l.b.write(longName("/p", i), "") })
		l.expectError("the last create", refusal, fs.ErrNoSpace)
	})
}

func TestAToolKnowsTheLimitBeforeItClones(t *testing.T) {
	testtier.Long(t)
	withLittleMetadata(t, 1<<20, func(l *lab) {
		l.Must(errors.Join(l.b.write("/q/f", ""), l.b.addProject("/p", project.Settings{})))
		for i := 0; l.freeFiles() > 600; i++ { // It goes so far beyond its limit that any sample shows it.
			l.Must(l.b.write(longName("/p", i), ""))
		}
		l.Must(l.b.addProject("/p", project.Settings{Quota: 1 << 20}))
		l.expectError("the clone", l.a.clone("/q/f", "/p/clone", false), fs.ErrMetadataLimit)
	})
}

// The second team's limit leaves a twenty-fifth of the room, so this takes a larger cluster.
func TestASecondTeamCannotTakeWhatTheFirstHasLeft(t *testing.T) {
	testtier.Long(t)
	withMetadataShare(t, 0.024, 1<<20, func(l *lab) {
		l.fillWithFiles("/p")
		_, refusal := untilRefused(func(i int) error {
			time.Sleep(20 * time.Millisecond) // What is left of so small a cluster could go between two surveys.
			return l.b.write(longName("/q", i), "")
		})
		l.expectError("the second team's create", refusal, fs.ErrMetadataLimit)
		l.Must(l.b.write("/outside", ""))
	})
}

// With no room free, a project's limit is just its entitlement, which an estimate often exceeds by chance.
func TestATeamWithinItsEntitlementIsNotBlamedForAFullCluster(t *testing.T) {
	testtier.Long(t)
	const teams, filesEach = 16, 20
	withLittleMetadata(t, 0, func(l *lab) {
		u, err := l.b.Usage(l.Context())
		l.Must(err)
		for team := range teams {
			dir := fmt.Sprint("/team", team)
			l.Must(l.b.addProject(dir, project.Settings{Quota: u.Bytes / 80}))
			for i := range filesEach { // They take about a hundredth of the room.
				l.Must(l.b.write(longName(dir, i), ""))
			}
		}
		_, refusal := untilRefused(func(i int) error { return l.b.write(longName("/p", i), "") })
		l.expectError("the last create with no quota", refusal, fs.ErrNoSpace)
		for range 5 {
			time.Sleep(time.Second)
			projects, err := l.b.SurveyedProjects(l.Context())
			l.Must(err)
			for _, p := range projects {
				if p.Metadata.IsHigh() {
					l.Errorf("%s is blamed: %+v", p.Path, p.Metadata)
				}
			}
		}
	})
}
