package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/mount/mounttest"
	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

func TestOrdinaryExportsFollowTheirDirectories(t *testing.T) {
	r := rig.Start(t, local.Options{})
	s := newScene(r)
	s.send(s.put("inner/sub/f"))
	top := "/" + rig.Bucket + "/" + s.dir.Prefix
	command(t, r, "export", "add", top+"inner", "--network", "127.0.0.0/8", "--any-port", "--no-root-squash", "--read-only")
	r.Sleep(3 * time.Second) // until it holds everywhere

	want := func(path string, outcome error) {
		t.Helper()
		for frontend := range r.Frontends {
			err := r.Client(frontend).Send(func(ctx context.Context, l *rig.Link) error {
				dir, err := l.NFS.Mount(ctx, path)
				if err == nil {
					_, err = l.NFS.Create(ctx, dir, "new", nfsclient.SetAttr{})
				}
				return err
			})
			if !errors.Is(err, outcome) {
				t.Errorf("a CREATE in a mount of %s from fe%d got %v, and not %v", path, frontend, err, outcome)
			}
		}
	}
	want(top, nil)
	want(top+"inner/sub", nfsclient.ErrROFS)

	// Clients go on mounting it by the path that it was exported under.
	s.send(s.rename("inner", "moved"))
	want(top+"inner/sub", nfsclient.ErrROFS)
}

// The mount dies while it holds bytes that follow the last fsync.
func TestAKilledMountLosesNothingThatWasSynced(t *testing.T) {
	r := rig.Start(t, local.Options{})
	c := r.Client()
	for round := range 5 * rig.Rounds() {
		dir, kill := mountToKill(t, r)
		name := fmt.Sprint("file", round)
		content := history.Content(r.NewValue(), 8<<20)
		synced := 1 + c.IntN(len(content)/2)
		file, err := rig.OpenFile(filepath.Join(dir, rig.Bucket, name), os.O_CREATE|os.O_WRONLY)
		c.Must("open", err)
		c.Must("write", file.WriteAt(content[:synced], 0))
		c.Must("fsync", file.Control(unix.Fsync))
		c.Must("write", file.WriteAt(content[synced:], synced))
		kill()
		saved := synced
		if file.Close() == nil {
			saved = len(content)
		}

		found, err := c.Lookup(r.Top, name)
		c.Must("LOOKUP", err)
		got, err := c.ReadAt(found.Handle, 0, saved)
		c.Must("READ", err)
		if !bytes.Equal(got, content[:saved]) {
			t.Errorf("%d bytes of %s were saved before its mount was killed, but the %d that it has differ", saved, name, len(got))
		}
	}
	r.Finish()
}

// mountToKill is for a mount that does not end cleanly, as those of the rig must.
func mountToKill(t *testing.T, r *rig.Rig) (dir string, kill func()) {
	dir = mounttest.Dir(t)
	mount := exec.Command(rig.Binary(), "mount", "--foreground", "--write-behind", "nfs://"+r.File.Frontends[0].NFS+r.File.Export, dir)
	if err := mount.Start(); err != nil {
		t.Fatal(err)
	}
	kill = sync.OnceFunc(func() {
		mount.Process.Kill()
		mount.Wait()
	})
	t.Cleanup(func() {
		kill()
		mounttest.Unmount(dir)
	})
	r.Eventually("it is mounted", func() error {
		_, err := os.Stat(filepath.Join(dir, rig.Bucket))
		return err
	})
	return dir, kill
}
