package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/fs"
)

func readProjects(ctx context.Context, files *fs.FS) []fs.Project {
	// Damage to a project's directories is for fsck to find. It must not hide the state of the data.
	projects, _ := files.Projects(ctx)
	return projects
}

// ProjectSnapshots says what the snapshots of one project hold.
type ProjectSnapshots struct {
	Project string `json:"project"`
	fs.SnapshotUsage
}

func (a *assessment) judgeProjects() {
	if a.contents == nil {
		return
	}
	var counting []string
	for _, p := range a.contents.projects {
		if p.Adopting && !p.Removed {
			counting = append(counting, strconv.Quote(p.Path)) // Users choose names.
		}
		if p.Snapshots > 0 {
			a.Snapshots = append(a.Snapshots, ProjectSnapshots{p.Path, p.SnapshotUsage})
		}
	}
	slices.SortStableFunc(a.Snapshots, func(p, q ProjectSnapshots) int { return cmp.Compare(q.SnapshotBytes, p.SnapshotBytes) })
	a.reportAll(ProjectCounting, Notice, "projects are counting their files, so their quotas are not in force yet: %s", counting)
}

// describeSnapshots names the projects that hold the most.
func describeSnapshots(projects []ProjectSnapshots) string {
	const maxNamed = 3
	var parts []string
	for _, p := range projects[:min(len(projects), maxNamed)] {
		parts = append(parts, fmt.Sprintf("%s in %d of %q", Size(p.SnapshotBytes), p.Snapshots, p.Project))
	}
	if len(projects) > maxNamed {
		parts = append(parts, "and more: see 'shoal status --json'")
	}
	return strings.Join(parts, ", ")
}
