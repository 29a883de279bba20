package kept

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/local"
)

// jobsTree is cloned by one job, and removed by another.
const jobsTree = "/jobs/tree"

// A listedJob is a line of 'shoal jobs'.
type listedJob struct {
	ID    string
	State job.State
	// Began tells a job that has gone on from one that has begun again.
	Began time.Time
}

// slowly makes the jobs of a tool last for long enough to be saved.
func (f *filler) slowly(s *frontend.Stack) context.Context {
	s.DB.Foreground().Begin()
	return job.WithBudget(f.ctx, func(cost job.Cost) time.Duration { return time.Duration(cost) * 30 * time.Millisecond })
}

// fillEndedJob clones a tree with a hard link. The job's header, and its memo of that file, stay for a minute.
func (f *filler) fillEndedJob() {
	f.do(func() error { return f.s3.CreateBucket(f.ctx, "jobs") })
	for _, name := range []string{"linked", "a/b/c/1", "a/d/2", "e/3"} {
		f.put(jobsTree+"/"+name, 30)
	}
	file, dir := f.handle(jobsTree+"/linked"), f.handle(jobsTree+"/a/b/c")
	f.do(func() error { return ignoring(f.nfs.Link(f.ctx, file, dir, "other name")) })
	f.do(func() error {
		return f.withStack(func(s *frontend.Stack) error {
			parent, err := s.FS.Find(f.ctx, fs.Caller{}, "/jobs")
			if err != nil {
				return err
			}
			return ignoring(s.FS.ClonePath(f.slowly(s), jobsTree, parent.Ino, "copy", false))
		})
	})
}

// fillUnfinishedJob leaves a tree half taken apart. It stops the front-end, which would finish that.
func (f *filler) fillUnfinishedJob(m *manifest) {
	maps.DeleteFunc(m.Files, func(path, _ string) bool { return strings.HasPrefix(path+"/", jobsTree+"/") })
	f.do(func() error {
		return f.withStack(func(s *frontend.Stack) error {
			local.Freeze(f.Frontends...)
			parent, parentErr := s.FS.Find(f.ctx, fs.Caller{}, "/jobs")
			top, err := s.FS.Find(f.ctx, fs.Caller{}, jobsTree)
			if err = errors.Join(parentErr, err); err == nil {
				_, err = s.FS.RemoveTree(f.ctx, fs.Caller{}, parent.Ino, "tree")
			}
			if err != nil {
				return err
			}
			removing, interrupt := context.WithCancel(f.slowly(s))
			defer interrupt()
			go func() {
				defer interrupt()
				for removing.Err() == nil && ignoring(findForkedJob(removing, s)) != nil {
					time.Sleep(pollInterval)
				}
			}()
			interruption := s.FS.FinishRemoval(removing, top.Ino)
			found, err := findForkedJob(f.ctx, s)
			if err != nil {
				return errors.Join(err, interruption)
			}
			m.UnfinishedJob = listedJob{ID: found.ID.String(), Began: found.Began.UTC()}
			const memos = 2
			return f.requireRecords(s, []byte{keyspace.Jobs, memos}, []byte{keyspace.WorkList}, []byte{keyspace.ChangeMarks})
		})
	})
}

func findForkedJob(ctx context.Context, s *frontend.Stack) (job.Status, error) {
	list, err := s.FS.Jobs().List(ctx)
	for _, j := range list {
		if j.State == job.Running && j.Ranges > 1 {
			return j, nil
		}
	}
	return job.Status{}, fmt.Errorf("no job is under way; try again: %+v (%v)", list, err)
}

// requireRecords is for those that upkeep writes or deletes in its own time.
func (f *filler) requireRecords(s *frontend.Stack, prefixes ...[]byte) (failures error) {
	for _, prefix := range prefixes {
		outcome := fmt.Errorf("no key starts with %q; try again", prefix)
		err := s.DB.Scan(f.ctx, prefix, keyspace.End(prefix), func(_, _ []byte) bool {
			outcome = nil
			return false
		})
		failures = errors.Join(failures, err, outcome)
	}
	return failures
}

// expectJobToEnd must come first, since a job is listed for only a minute after its end.
func (c *instance) expectJobToEnd(ctx context.Context, want listedJob) error {
	if want.ID == "" {
		return nil
	}
	return eventually(ctx, func() error {
		var list []listedJob
		out, err := c.tool(ctx, "jobs --json")
		if err != nil {
			return err
		}
		isWanted := func(j listedJob) bool { return j.ID == want.ID && j.Began.Equal(want.Began) && j.State == job.Done }
		if json.Unmarshal([]byte(out), &list) != nil || !slices.ContainsFunc(list, isWanted) {
			return fmt.Errorf("job %s of %v should be done, but the jobs are %s", want.ID, want.Began, out)
		}
		return nil
	})
}
