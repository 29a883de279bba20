package kept

import (
	"context"
	"fmt"
	"maps"
	"strings"
)

// fillSnapshots leaves a project with two snapshots, which hold versions of each kind of record, and a clone that outlives its source.
func (f *filler) fillSnapshots(m *manifest) {
	f.command("project add /frozen")
	f.upload("/frozen/uploaded", 70_000)
	f.put("/frozen/d/replaced", 9000)
	f.writeAt("/frozen/patched", 0, 300<<10)
	f.command("clone /frozen/uploaded /frozen/clone")
	m.Snapshots = map[string]map[string]string{}
	for i, name := range []string{"first", "second"} {
		f.command("snapshot create /frozen " + name)
		top := "/frozen/.snapshot/" + name
		f.do(func() (err error) {
			m.Snapshots[top], err = f.surveySnapshot(f.ctx, top)
			return err
		})
		f.put("/frozen/uploaded", 10+i)
		f.put("/frozen/d/replaced", 600+i)
		f.writeAt("/frozen/patched", 1000+i, 5000)
	}
	// This one records a directory above its project.
	f.command("project add /files/nested")
	f.command("snapshot create /files/nested first")
	f.do(func() error {
		return eventually(f.ctx, func() error {
			if list, err := f.tool(f.ctx, "snapshot list /frozen"); err != nil || strings.Contains(list, " 0 B") {
				return fmt.Errorf("the snapshots have not been measured (%v):\n%s", err, list)
			}
			return nil
		})
	})
}

func (c *instance) surveySnapshot(ctx context.Context, top string) (map[string]string, error) {
	dir, err := c.nfs.Mount(ctx, top)
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", top, err)
	}
	found := map[string]string{}
	return found, c.survey(ctx, dir, top, found)
}

func (c *instance) expectSnapshots(ctx context.Context, m manifest) error {
	for top, want := range m.Snapshots {
		if found, err := c.surveySnapshot(ctx, top); err != nil || !maps.Equal(found, want) {
			return fmt.Errorf("%s\n  was %q\n  is  %q (%v)", top, want, found, err)
		}
	}
	return nil
}
