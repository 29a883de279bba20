package audit

import (
	"context"
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/history"
	"shoal/test/faults/rig"
)

// A walk is a path that mounts use often enough to be leased its directories. Its last one keeps being
// exchanged for another. In the record the path is one object, which holds the number of that
// directory's file, and the mode of the directory above is another.
type walk struct {
	harassed
	parent rig.Dir
	mounts []string
}

const currentName, modeObject = "current", "the mode of the parent"

// On a busy machine a change takes longer than a lease lasts, which would hide one that did not wait.
var longLeases = rig.Edit{File: "internal/fs/name_mountlease.go", Pattern: `(MountLeaseTerm +=) .*`, Replacement: "$1 400 * time.Millisecond"}

func TestLeasedDirectoriesAreCurrent(t *testing.T) {
	t.Run("as built", func(t *testing.T) { walkWhileChanging(t, local.Options{}) })
	t.Run("with long leases", func(t *testing.T) { walkWhileChanging(t, local.Options{Binary: rig.BuildEdited(t, "", longLeases)}) })
}

func walkWhileChanging(t *testing.T, o local.Options) {
	h := startHarassed(t, o)
	remote := h.RemoteMount()
	parent, err := h.random.Mkdir(h.random.Dir("walked"), "parent")
	h.random.Must("MKDIR", err)
	w := &walk{h, parent, []string{remote.Dir, h.PrivateMount(1).Dir, h.PrivateMount(2, "--trust-clock=false").Dir}}
	w.chmod(h.random)
	w.install(h.random)
	h.StartLoad(rig.HotKeys(h.random, 4), rig.Names(h.random), routine(func(c *rig.Client) {
		const callsPerStep = 10
		mount := c.IntN(len(w.mounts))
		for range callsPerStep {
			w.look(c, mount)
		}
	}))
	stop := h.keepDoing(w.change)
	h.harass(h.faultsOfMount(remote, 50*time.Millisecond, 500*time.Millisecond, rig.BriefPause)...)
	h.Eventually("a lease is revoked", func() error {
		if h.Metric("shoal_fs_lease_revocations_total") == 0 {
			return errors.New("none has been")
		}
		return nil
	})
	stop()
	h.Finish()
	wantReached(t, "leases revoked by the last front-ends", h.Metric("shoal_fs_lease_revocations_total"))
}

// change waits until the path may be leased again. One mount walks it just before the change, and just after.
func (w *walk) change(c *rig.Client) {
	const walksForALease = 80
	w.Sleep(300 * time.Millisecond)
	mount := c.IntN(len(w.mounts))
	for range walksForALease {
		w.look(c, mount)
	}
	if c.IntN(2) == 0 {
		w.chmod(c)
	} else {
		call := w.Record.Now()
		c.Must("RENAME", c.Rename(w.parent, currentName, w.parent, w.NewValue().String()))
		record(w.Rig, call, history.Op{Object: currentName, Kind: history.Remove})
		w.look(c, mount)
		w.install(c)
	}
	w.look(c, mount)
}

func (w *walk) install(c *rig.Client) {
	name := w.NewValue().String()
	dir, err := c.Mkdir(w.parent, name)
	c.Must("MKDIR", err)
	file, err := c.Create(dir, "file")
	c.Must("CREATE", err)
	call := w.Record.Now()
	c.Must("RENAME", c.Rename(w.parent, name, w.parent, currentName))
	record(w.Rig, call, history.Op{Object: currentName, Kind: history.Create, Value: history.Value(file.Attr.FileID)})
}

func (w *walk) chmod(c *rig.Client) {
	mode, call := 0o700|c.Uint32N(0o100), w.Record.Now()
	_, err := rig.NFS(c, func(ctx context.Context, n nfsclient.Client) (nfsclient.Change, error) {
		return n.SetAttr(ctx, w.parent.Handle, nfsclient.SetAttr{Mode: &mode}, nil)
	})
	c.Must("SETATTR", err)
	record(w.Rig, call, history.Op{Object: modeObject, Kind: history.Write, Value: history.Value(mode)})
}

func (w *walk) look(c *rig.Client, mount int) {
	stat := func(names ...string) (found unix.Stat_t) {
		err := error(unix.EINTR)
		for err == unix.EINTR {
			err = unix.Stat(path.Join(w.mounts[mount], pathOf(w.parent), path.Join(names...)), &found)
		}
		if err != unix.ENOENT {
			c.Must(fmt.Sprint("stat ", names, " on m", mount), err)
		}
		return found
	}
	call := w.Record.Now()
	record(w.Rig, call, history.Op{Object: modeObject, Kind: history.Read, Value: history.Value(stat().Mode & 0o777)}, "m", mount)
	call = w.Record.Now()
	record(w.Rig, call, history.Op{Object: currentName, Kind: history.Read, Value: history.Value(stat(currentName, "file").Ino)}, "m", mount)
}
