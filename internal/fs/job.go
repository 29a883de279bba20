package fs

import (
	"context"
	"fmt"

	"shoal/internal/job"
)

// These are the namespace's jobs.
const (
	RemovalJob  job.Kind = "remove"
	TrimJob     job.Kind = "free-snapshot"
	CloneJob    job.Kind = "clone"
	AdoptionJob job.Kind = "project-add"
)

// Jobs returns the session's access to the jobs that the cluster shares.
func (f *FS) Jobs() *job.Board { return f.jobs }

func (f *FS) openJobs() {
	f.jobs = job.Open(f.session, f.db, f.HasRoomForTraces)
	f.jobs.Define(RemovalJob, f.openRemoval)
	f.jobs.Define(TrimJob, f.openTrim)
	f.jobs.Define(CloneJob, f.openClone)
	f.jobs.Define(AdoptionJob, f.openAdoption)
}

// subjectOf returns a job.Job's Subject for work on a directory.
func (f *FS) subjectOf(ctx context.Context, dir Ino) func() string {
	return func() string {
		path, err := f.PathOf(ctx, dir)
		if err != nil {
			return fmt.Sprintf("<inode %#x>", uint64(dir))
		}
		return path
	}
}
