package stale

import (
	"flag"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/project"
	"shoal/test/testtier"
)

var projectShare = flag.Float64("project-share", 0.02, "the share of the pairs that are also played in a project")

// In a project with a trash, a delete changes the inode that it would otherwise have deleted.
var projectScenes = []*scene{
	{"an object in a project with a trash", buffered, []kind{createBucket, addProject, put(target)}},
	{"a subdirectory in a project with a trash", inline, []kind{createBucket, addProject, mkdir(directory), mkdir(target)}},
}

// addProject makes the bucket a project with a trash.
var addProject = kind{prepare: func(c *client) request {
	return func(via route) error {
		return errorOf(via.AddProject(c.Context(), "/"+bucket, func(s *project.Settings) { s.Trash = time.Hour }))
	}
}}

var dropTarget = rename(target, bucket+"/"+fs.DropBoxName+"/f").named("RENAME into the drop box")

func TestPairsInAProject(t *testing.T) {
	all := append([]kind{dropTarget}, requests...)
	for _, held := range all {
		t.Run(held.name, func(t *testing.T) {
			t.Parallel()
			for _, newer := range all {
				random := randomFor(held.name + newer.name)
				share := *projectShare
				if testtier.Quick() {
					share /= 8
				}
				playedIn := projectScenes
				if held.name == dropTarget.name || newer.name == dropTarget.name {
					// The removal of a tree ends with upkeep, which these worlds lack. Package projects tests that.
					playedIn = projectScenes[:1]
					share *= 25
				}
				if random.Float64() < share {
					t.Run(newer.name, func(t *testing.T) { testPair(t, playedIn, held, change{newer.name, []kind{newer}}, random) })
				}
			}
		})
	}
}
