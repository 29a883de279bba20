package s3_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"shoal/internal/project"
	"shoal/test/testtier"
)

// followBackupPage backs the bucket up into a directory as docs/backup.md says, and restores that into another bucket.
func (r *rig) followBackupPage(directory, restored string) error {
	must(r.a.fs.AddProject(r.Context(), "/"+bucket, func(*project.Settings) {}))
	must(r.a.fs.CreateSnapshot(r.Context(), r.lookup(bucket).Ino, restored))
	follow := exec.CommandContext(r.Context(), "../../test/clients/follow", "../../docs/backup.md", "rclone-remote", "rclone", "rclone-restore")
	follow.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + r.TempDir(), "RCLONE_RETRIES=1",
		"SHOAL=true", "CLUSTER=", // No command can reach the simulated cluster, so the recipe's last checks find nothing.
		"AWS_ACCESS_KEY_ID=" + r.root.ID, "AWS_SECRET_ACCESS_KEY=" + r.root.Secret, "ENDPOINT=" + r.a.server.URL,
		"TOP=/" + bucket, "LAST=", "NEXT=" + restored, "BACKUP=" + directory, "RESTORED=" + restored,
	}
	output, err := follow.CombinedOutput()
	if err != nil {
		r.Log(strings.TrimSpace(string(output)))
	}
	return err
}

func TestABackupIntoADirectoryCopesWithAKeyThatBecomesAPrefix(t *testing.T) {
	testtier.Long(t)
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip(err)
	}
	for name, c := range map[string]struct{ oldKey, newKey string }{
		"key becomes prefix": {"run/ckpt", "run/ckpt/shard0"},
		"prefix becomes key": {"ckpt/shard0", "ckpt"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			backup := filepath.Join(t.TempDir(), "backup")
			r.put(c.oldKey, "old")
			if err := r.followBackupPage(backup, "first"); err != nil {
				t.Fatalf("the first backup: %v", err)
			}
			r.want("204", r.do(r.a, "DELETE", "/bucket/"+c.oldKey, ""))
			r.put(c.newKey, "new")
			if err := r.followBackupPage(backup, "second"); err != nil {
				t.Fatalf("the second backup: %v", err)
			}
			if got := r.do(r.b, "GET", "/second/"+c.newKey, ""); got.body != "new" {
				t.Errorf("the restored key holds %q", got.body)
			}
			kept := must(filepath.Glob(backup + ".replaced-*/" + c.oldKey))
			if len(kept) != 1 || string(must(os.ReadFile(kept[0]))) != "old" {
				t.Errorf("the old key has not been set aside: found %q", kept)
			}
		})
	}
}
