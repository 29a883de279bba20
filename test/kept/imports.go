package kept

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// An importedBucket must be found unchanged by a later import, which has only the inodes' notes to go by.
type importedBucket struct {
	URL, Path string
	Files     int
}

// fillImports leaves notes on each kind of inode, after a tag with another store's ETag and after one without.
func (f *filler) fillImports(m *manifest) {
	f.do(func() error { return f.s3.CreateBucket(f.ctx, "imports") })
	f.put("/imports/source/top", 100)
	f.put("/imports/source/below/deep", 5000)
	m.Imported = importedBucket{"s3://imports/source", "/imports/of-a-bucket", 2}
	f.do(func() error { return f.expectImport(f.ctx, m.Imported, m.Imported.Files) })

	const to = "/imports/of-a-directory"
	f.written[to+"/below/file"] = content(to, 5000)
	f.do(func() error {
		top, err := os.MkdirTemp("", "kept")
		if err != nil {
			return err
		}
		defer os.RemoveAll(top)
		err = errors.Join(os.Chmod(top, 0o755), os.Mkdir(filepath.Join(top, "below"), 0o755),
			os.WriteFile(filepath.Join(top, "below/file"), f.written[to+"/below/file"], 0o644), os.Symlink("below", filepath.Join(top, "link")))
		if err == nil {
			_, err = run(f.ctx, f.binary, "import", top, to, "--cluster", f.Path)
		}
		return err
	})
}

// expectImport imports from the cluster's own S3, and expects so many files to be copied.
func (c *instance) expectImport(ctx context.Context, b importedBucket, copied int) error {
	if b.URL == "" {
		return nil
	}
	// The variables of this process would belong to another store.
	out, err := run(ctx, "env", "-i", "AWS_ENDPOINT_URL="+c.File.Frontends[0].S3, "AWS_ACCESS_KEY_ID="+c.File.AccessKey,
		"AWS_SECRET_ACCESS_KEY="+c.File.SecretKey, c.binary, "import", b.URL, b.Path, "--verify", "--json", "--cluster", c.Path)
	if err != nil {
		return err
	}
	var got struct{ Files, Unchanged int }
	if json.Unmarshal([]byte(out), &got) != nil || got.Files != copied || got.Unchanged != b.Files-copied {
		return fmt.Errorf("an import of %s should copy %d of its %d files, but says %s", b.URL, copied, b.Files, out)
	}
	return nil
}
