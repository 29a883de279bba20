package kept

import (
	"fmt"
	"strings"
	"time"

	"shoal/internal/access"
	"shoal/internal/clusterfile"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/replica"
)

const scheduleEvery = time.Hour

// fillSchedule has a project copied into the cluster itself, with a key that may only read. So each run fails, and changes nothing.
func (f *filler) fillSchedule(project string, listings map[string][]string) {
	const url, keep = "s3://objects/copies", 48
	f.do(func() error {
		return f.withStack(func(s *frontend.Stack) error {
			clusterKey, err := clusterfile.ReadKey(f.File.KeyFile)
			if err != nil {
				return err
			}
			key, err := access.Open(s.DB, clusterKey).Create(f.ctx, access.Key{Name: "copier", Grants: map[string]access.Rights{"objects": access.Read}})
			if err != nil {
				return err
			}
			variables := map[string]string{"AWS_ENDPOINT_URL": f.File.Frontends[0].S3, "AWS_ACCESS_KEY_ID": key.ID, "AWS_SECRET_ACCESS_KEY": key.Secret}
			target, err := replica.TargetFrom(url, func(name string) string { return variables[name] })
			if err != nil {
				return err
			}
			store, err := target.Open()
			if err != nil {
				return err
			}
			top, err := s.FS.Find(f.ctx, fs.Caller{}, project)
			if err != nil {
				return err
			}
			return s.Replicas().Schedule(f.ctx, clusterKey, top.Ino, target, store, scheduleEvery, keep)
		})
	})
	listings["replicate list"] = []string{project, url, scheduleEvery.String(), "AccessDenied"}
	// Records expire only when later ones are written, and no command that is recorded runs before this is checked.
	listings["history"] = []string{"shoal project add " + project}
	f.do(func() error {
		return eventually(f.ctx, func() error {
			if out, err := f.tool(f.ctx, "replicate list"); err != nil || !strings.Contains(out, "AccessDenied") {
				return fmt.Errorf("the schedule has yet to be tried: %s (%v)", out, err)
			}
			return nil
		})
	})
}
