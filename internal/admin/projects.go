package admin

import (
	"context"
	"strconv"

	"shoal/internal/fs"
)

// countingProjects returns the paths of the projects that are being added. They are quoted, since users choose names.
func countingProjects(ctx context.Context, files *fs.FS) (paths []string) {
	// Damage to a project's directories is for fsck to find. It must not hide the state of the data.
	projects, _ := files.Projects(ctx)
	for _, p := range projects {
		if p.Adopting && !p.Removed {
			paths = append(paths, strconv.Quote(p.Path))
		}
	}
	return paths
}

func (a *assessment) judgeProjects() {
	if a.contents != nil {
		a.reportAll(ProjectCounting, Notice, "projects are counting their files, so their quotas are not in force yet: %s", a.contents.counting)
	}
}
