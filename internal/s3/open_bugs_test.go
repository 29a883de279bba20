package s3_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"shoal/test/openbug"
)

func TestBatchDeleteDoesNotIgnoreAnEmptyETag(t *testing.T) {
	openbug.OnRequest(t, "TRANSOM2", `the key has been deleted in spite of its condition`)
	for name, etag := range map[string]string{"control": `"other"`, "empty": ""} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.put("k", "first")
			r.do(r.b, "POST", "/bucket?delete", "<Delete><Object><Key>k</Key><ETag>"+etag+"</ETag></Object></Delete>")
			if r.do(r.a, "GET", "/bucket/k", "").outcome == "NoSuchKey" {
				t.Fatal("the key has been deleted in spite of its condition")
			}
			r.wantContent("k", "first")
		})
	}
}

// followBackupPage backs the bucket up into a directory as docs/backup.md says, and restores that into another bucket.
func (r *rig) followBackupPage(directory, restored string) error {
	follow := exec.CommandContext(r.Context(), "../../test/clients/follow", "../../docs/backup.md", "rclone")
	follow.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + r.TempDir(), "RCLONE_RETRIES=1",
		"AWS_ACCESS_KEY_ID=" + r.root.ID, "AWS_SECRET_ACCESS_KEY=" + r.root.Secret, "ENDPOINT=" + r.a.server.URL,
		"BUCKET=" + bucket, "BACKUP=" + directory, "RESTORED=" + restored,
	}
	output, err := follow.CombinedOutput()
	if err != nil {
		r.Log(strings.TrimSpace(string(output)))
	}
	return err
}

func TestABackupIntoADirectoryCopesWithAKeyThatBecomesAPrefix(t *testing.T) {
	openbug.OnRequest(t, "TRANSOM1", `cp: cannot overwrite (non-)?directory`)
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip(err)
	}
	for name, c := range map[string]struct {
		oldKey, newKey string
		isMovedAway    bool // as the page advises
	}{
		"key becomes prefix": {"ckpt", "ckpt/shard0", false},
		"prefix becomes key": {"ckpt/shard0", "ckpt", false},
		"control":            {"ckpt", "ckpt/shard0", true},
		"control, reversed":  {"ckpt/shard0", "ckpt", true},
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
			if c.isMovedAway {
				if err := os.Rename(filepath.Join(backup, "ckpt"), backup+".ckpt"); err != nil {
					t.Fatal(err)
				}
			}
			if err := r.followBackupPage(backup, "second"); err != nil {
				t.Fatalf("the second backup: %v", err)
			}
			if got := r.do(r.b, "GET", "/second/"+c.newKey, ""); got.body != "new" {
				t.Errorf("the restored key holds %q", got.body)
			}
		})
	}
}
