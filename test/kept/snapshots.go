package kept

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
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

// diffs are lines such as "added dir/name".
type diffs struct{ UpToSnapshot, UpToEnd []string }

// fillChangeMarks changes a project between two snapshots, and after them. A diff finds those changes only by their marks.
func (f *filler) fillChangeMarks(m *manifest) {
	f.command("project add /marked")
	for _, name := range []string{"stays", "d/goes", "d/written", "d/written later", "moves/file"} {
		f.put("/marked/"+name, 20)
	}
	f.command("snapshot create /marked from")
	f.put("/marked/d/new", 20)
	f.writeAt("/marked/d/written", 5, 20)
	f.do(func() error { return f.s3.Delete(f.ctx, "marked", "d/goes") })
	f.rename(f.handle("/marked"), "moves", "moved")
	delete(f.written, "/marked/d/goes")
	delete(f.written, "/marked/moves/file")
	f.command("snapshot create /marked to")
	f.writeAt("/marked/d/written later", 5, 20)
	first := []string{"removed d/goes", "added d/new", "changed d/written", "renamed moved/"}
	m.Diffs = map[string]diffs{"/marked": {UpToSnapshot: first, UpToEnd: slices.Insert(slices.Clone(first), 3, "changed d/written later")}}
}

// expectDiffs makes one more snapshot of each project. Only a diff that goes by marks reports a rename.
func (c *instance) expectDiffs(ctx context.Context, projects map[string]diffs) error {
	for top, d := range projects {
		if _, err := c.tool(ctx, "snapshot create "+top+" end"); err != nil {
			return err
		}
		for to, want := range map[string][]string{"to": d.UpToSnapshot, "end": d.UpToEnd} {
			out, err := c.tool(ctx, fmt.Sprintf("snapshot diff %s from %s --json --renames", top, to))
			if err != nil {
				return err
			}
			var found []struct{ Change, Path string }
			err = json.Unmarshal([]byte(out), &found)
			var lines []string
			for _, line := range found {
				lines = append(lines, line.Change+" "+line.Path)
			}
			if err != nil || !slices.Equal(lines, want) {
				return fmt.Errorf("the diff of %s up to %q should be %q, but is %s (%v)", top, to, want, out, err)
			}
		}
	}
	return nil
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
