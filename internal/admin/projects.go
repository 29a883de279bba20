package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"shoal/internal/fs"
	"shoal/internal/project"
)

func readProjects(ctx context.Context, files *fs.FS) []fs.Project {
	// Damage to a project's directories is for fsck to find. It must not hide the state of the data.
	projects, _ := files.SurveyedProjects(ctx)
	return projects
}

// A ProjectReport is a project's settings, and what it uses. A limit of 0 is none.
type ProjectReport struct {
	Path string `json:"path"`
	project.Usage
	fs.SnapshotUsage
	fs.MetadataShare
	Quota        int64   `json:"quota"`
	HeldBytes    int64   `json:"held_bytes"`
	HeldLimit    int64   `json:"held_limit"`
	TrashSeconds float64 `json:"trash_seconds"`
	State        string  `json:"state"`
	Weight       int64   `json:"weight"`
	Bandwidth    int64   `json:"bandwidth"`
	Operations   int64   `json:"operations"`

	id project.ID
}

// ReportProject describes a project to an operator.
func ReportProject(p fs.Project) ProjectReport {
	return ProjectReport{
		Path: p.Path, Usage: p.Usage, SnapshotUsage: p.SnapshotUsage, MetadataShare: p.Metadata, State: stateOfProject(p), id: p.ID,
		Quota: p.Quota, HeldBytes: p.HeldBytes(), HeldLimit: p.MaxHeld(), TrashSeconds: p.Trash.Seconds(),
		Weight: cmp.Or(p.Weight, project.DefaultWeight), Bandwidth: p.BytesPerSecond, Operations: p.OperationsPerSecond,
	}
}

func stateOfProject(p fs.Project) string {
	switch {
	case p.Removed:
		return "removed"
	case p.Adopting:
		return "counting"
	case p.IsOverQuota():
		return "over quota"
	case p.HoldsTooMuch():
		return "holds too much"
	case p.Metadata.IsHigh():
		return "too many files"
	}
	return "ok"
}

func (a *assessment) judgeProjects() {
	if a.contents == nil {
		return
	}
	var counting, holding, crowded []string
	for _, p := range a.contents.projects {
		a.Projects = append(a.Projects, ReportProject(p))
		name := strconv.Quote(p.Path) // Users choose names.
		if p.Adopting && !p.Removed {
			counting = append(counting, name)
		}
		if p.HoldsTooMuch() && !p.Removed {
			holding = append(holding, name)
		}
		if p.Metadata.IsHigh() && !p.Removed {
			crowded = append(crowded, name)
		}
	}
	slices.SortStableFunc(a.Projects, func(p, q ProjectReport) int { return cmp.Compare(q.HeldBytes, p.HeldBytes) })
	a.reportAll(ProjectCounting, Notice, "projects are counting their files, so their quotas are not in force yet: %s", counting)
	a.reportAll(ProjectHoldsTooMuch, Notice, "projects hold as much deleted data as they may: %s", holding)
	a.reportAll(ProjectTooManyFiles, Notice, "projects are at or near their limits on metadata, at which they can only read and delete: %s", crowded)
}

// describeHeld says, a line each, what holds deleted data and what frees it. It names the
// projects that hold the most, and all that are at their limits.
func describeHeld(projects []ProjectReport) (lines []string) {
	const maxNamed = 3
	unnamed := 0
	for i, p := range projects {
		switch {
		case i < maxNamed || (p.HeldLimit > 0 && p.HeldBytes >= p.HeldLimit):
			lines = append(lines, p.describeHeld()...)
		case p.HeldBytes > 0:
			unnamed++
		}
	}
	if unnamed > 0 {
		lines = append(lines, fmt.Sprintf("less in %d more: see 'shoal project list'", unnamed))
	}
	return lines
}

func (p ProjectReport) describeHeld() (lines []string) {
	path := shellWord(p.Path)
	if p.TrashBytes > 0 {
		lines = append(lines, fmt.Sprintf("%s in the trash of %s; to free it: shoal trash empty %[2]s", Size(p.TrashBytes), path))
	}
	if p.Snapshots > 0 {
		lines = append(lines, fmt.Sprintf("%s in %d snapshots of %s; to free it: shoal snapshot delete %[3]s NAME", Size(p.SnapshotBytes), p.Snapshots, path))
	}
	if p.LingeringBytes > 0 {
		lines = append(lines, fmt.Sprintf("%s in deleted files of %s; to free it, end the programs that have them open", Size(p.LingeringBytes), path))
	}
	return lines
}

// shellWord quotes a name that a user has chosen, so that an operator can safely paste it into a shell.
func shellWord(name string) string {
	isPlain := func(c byte) bool {
		return strings.IndexByte("/._-", c) >= 0 || '0' <= c && c <= '9' || 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
	}
	var word strings.Builder
	for _, c := range []byte(name) {
		if isPlain(c) {
			word.WriteByte(c)
		} else {
			fmt.Fprintf(&word, `\x%02x`, c)
		}
	}
	if word.String() == name {
		return name
	}
	return "$'" + word.String() + "'"
}
