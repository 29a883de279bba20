package projects

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

func longName(dir string, i int) string { return fmt.Sprintf("%s/%0250d", dir, i) }

// withLittleMetadata plays in a cluster whose metadata one client can fill. /p and /q have the given quota.
func withLittleMetadata(t *testing.T, quota int64, test func(*lab)) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.006}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start().WithUpkeep(), root}}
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

func TestOneTeamCannotFillTheMetadata(t *testing.T) {
	first := longName("/p", 0)
	for name, change := range map[string]func(l *lab, i int) error{
		"empty files": func(l *lab, i int) error { return l.b.write(longName("/p", i+1), "") },
		"directories": func(l *lab, i int) error { return l.b.build("/p", longName("", i+1)[1:]+"/") },
		"links":       func(l *lab, i int) error { return l.b.link(first, longName("/p", i+1)) },
		"renames":     func(l *lab, i int) error { return l.b.rename(longName("/p", i), longName("/p", i+1)) },
		"small writes": func(l *lab, i int) error {
			return l.b.as(fs.Caller{OpID: uint64(i + 1)}).writeAt(first, i*4099%(64<<20), "x")
		},
	} {
		t.Run(name, func(t *testing.T) {
			if name == "small writes" {
				testtier.Long(t)
			}
			withLittleMetadata(t, 100<<20, func(l *lab) {
				l.Must(l.b.write(first, ""))
				made, refusal := untilRefused(func(i int) error { return change(l, i) })
				u, err := l.b.Usage(l.Context())
				l.Must(err)
				l.Logf("%d changes left room for %d files of %d", made, u.FreeFiles, u.Files)
				l.expectError("the team's change", refusal, fs.ErrMetadataLimit)
				if err := l.b.write("/q/f", ""); err != nil {
					l.Errorf("another team's create: %v", err)
				}
			})
		})
	}
}

func TestATeamThatHasTooMuchMetadataCanDeleteAndThenGoOn(t *testing.T) {
	withLittleMetadata(t, 1<<20, func(l *lab) {
		made, refusal := untilRefused(func(i int) error { return l.b.write(longName("/p", i), "") })
		l.expectError("the first team's create", refusal, fs.ErrMetadataLimit)
		_, refusal = untilRefused(func(i int) error {
			time.Sleep(20 * time.Millisecond) // What is left of so small a cluster could go between two surveys.
			return l.b.write(longName("/q", i), "")
		})
		l.expectError("the second team's create", refusal, fs.ErrMetadataLimit)
		l.Must(l.b.write("/outside", ""))
		for i := range made / 2 {
			l.Must(l.b.remove(longName("/p", i)))
		}
		t0 := time.Now()
		l.Within(10*time.Minute, func() error { err := l.b.write("/p/again", ""); if err == nil || time.Since(t0) > 599*time.Second { u, _ := l.b.Usage(l.Context()); l.Logf("DBG %v made %d %v %+v", time.Since(t0), made, err, u)}; return err })
	})
}

func TestAQuotaOfTheWholeClusterCoversAllItsMetadata(t *testing.T) {
	withLittleMetadata(t, 1<<50, func(l *lab) {
		_, refusal := untilRefused(func(i int) error { return l.b.write(longName("/p", i), "") })
		l.expectError("the last create", refusal, fs.ErrNoSpace)
	})
}
