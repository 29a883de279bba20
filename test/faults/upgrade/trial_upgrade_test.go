//go:build trial

// The trials take minutes each, so CI has only their short relatives. Run them before a release:
//
//	SHOAL_TESTS=full go test -tags trial ./test/faults/upgrade -v -run Trial -timeout 2h
//
// journal/runs/upgrade-from-25d8cf4e.md has their record.

package upgrade

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
	"shoal/internal/s3client"
	"shoal/test/faults/rig"
)

var trialSeed = flag.Uint64("trial.seed", 1, "seed of the changes to the lab, and of the kills")

// A trial is an upgrade by the manual, with everything in use.
type trial struct {
	*lab
	old, current string
	// store is a second cluster, which keeps the copies.
	store *local.Cluster
	// kills says whether nodes die midway.
	kills bool
}

func TestTrialOfAnUpgrade(t *testing.T) {
	for _, order := range []string{"enclosures first", "front-ends first", "enclosures first with kills", "front-ends first with kills"} {
		t.Run(order, func(t *testing.T) {
			x := startTrial(t)
			x.kills = strings.HasSuffix(order, "kills")
			if strings.HasPrefix(order, "enclosures") {
				x.upgradeEnclosures()
				x.upgradeFrontends()
			} else {
				x.upgradeFrontends()
				x.upgradeEnclosures()
			}
			x.enableFeatures()
			x.copyAndRestore()
			x.loseTwoDrives()
		})
	}
}

func startTrial(t *testing.T) *trial {
	x := &trial{old: buildCommit(t, lastRelease), current: rig.Binary()}
	o := operator{rig.Start(t, local.Options{
		Binary: x.old, Provision: localtest.ProvisionWith(x.old), Shape: local.Shape{Frontends: 3, Enclosures: 6, Drives: 2, DriveSize: 512 << 20},
	}), t}
	x.store = localtest.Start(t, local.Options{Binary: x.current, Shape: local.Shape{Frontends: 1, Enclosures: 3, Drives: 3}})
	o.UseMount(o.mountAs(x.old))
	o.UseMount(o.mountAs(x.current))
	o.mustRun(x.old, "project", "add", "/"+rig.Bucket, "--quota", "1TiB", "--trash", "5s")
	o.mustRun(x.old, "project", "add", "/lab", "--quota", "1GiB", "--trash", "1d")
	o.mustRun(x.old, "project", "add", "/tight", "--quota", "1MiB")
	c := o.Client()
	o.StartLoad(rig.HotKeys(c, 4), rig.Ledger(c), rig.Blocks(c), rig.Names(c), rig.NewLargeFiles(c), rig.Appends(c, "log"))

	x.lab = newLab(o, *trialSeed, x.old)
	for range 60 {
		x.put(x.newName())
	}
	for range 10 {
		x.startUpload()
	}
	x.takeSnapshot()
	x.cloneSnapshot()
	for range 3 {
		x.useEverything()
	}
	x.mustRun(x.old, "snapshot", "create", "/"+rig.Bucket, "before")
	x.clones["/"+rig.Bucket+"/.snapshot/before"] = x.read("/" + rig.Bucket + "/.snapshot/before")
	x.client.Must("fill the quota", x.putInTight("first", 1<<20))
	x.builds, x.mounts = append(x.builds, x.current), append(x.mounts, o.mountAs(x.current).Dir)
	return x
}

func (x *trial) putInTight(key string, size int) error {
	return x.client.Send(func(ctx context.Context, link *rig.Link) error {
		_, err := link.S3.Put(ctx, "tight", key, make([]byte, size))
		return err
	})
}

// useEverything comes after each step of the upgrade.
func (x *trial) useEverything() {
	for range 12 {
		x.change()
	}
	x.startUpload()
	x.completeUpload()
	x.restoreFromTrash(x.IntN(2))
	x.takeSnapshot()
	if len(x.snapshots) > 8 {
		x.deleteSnapshot(2 + x.IntN(6))
	}
	x.cloneSnapshot()
	if len(x.clones) > 4 {
		x.removeClone()
	}
	x.expectDiff(x.snapshots[len(x.snapshots)-2], x.snapshots[len(x.snapshots)-1])
}

func (x *trial) awaitAllUp() {
	x.Eventually("all is up", func() error { return x.Tool("status", "--all-up") })
}

// kill starts the nodes again after the others have noticed.
func (x *trial) kill(what string, nodes ...*local.Node) {
	if !x.kills {
		return
	}
	x.Phase(what+" killed", rig.Dropped)
	x.Kill(nodes...)
	x.Sleep(6 * time.Second)
	x.Work()
	x.Restart(nodes...)
	x.awaitAllUp()
}

func (x *trial) upgradeEnclosures() {
	for e := range x.Enclosures {
		x.Phase(fmt.Sprintf("enc%d and its servers upgraded", e))
		x.restartServer(e, 0, x.current)
		x.restartEnclosure(e, x.current)
		x.awaitAllUp()
		x.restartServer(e, 1, x.current)
		x.useEverything()
		if e == 2 {
			x.kill("a new enclosure", x.Enclosures[0])
			x.kill("an old enclosure", x.Enclosures[4])
			x.kill("a server of each, and fe1", append(x.ServerOfEach(0), x.Frontends[1])...)
		}
	}
}

func (x *trial) upgradeFrontends() {
	for f := range x.Frontends {
		x.Phase(fmt.Sprintf("fe%d upgraded", f), rig.Dropped)
		x.restartFrontend(f, x.current)
		x.useEverything()
		if f == 0 {
			x.refused("lacks the feature", x.current, "upgrade", "--yes")
			x.askForCopiesTooEarly()
			x.kill("a new front-end", x.Frontends[0])
			x.useEverything()
			x.kill("an old front-end", x.Frontends[2])
			x.kill("an enclosure", x.Enclosures[1])
			x.useEverything()
			x.expectEverything()
		}
	}
}

// withStore runs one of this build's commands on a cluster, with the store's key.
func (x *trial) withStore(cluster string, args ...string) (string, error) {
	command := exec.CommandContext(x.t.Context(), x.current, append(args, "--cluster", cluster)...)
	command.Env = append(os.Environ(), "AWS_ENDPOINT_URL="+x.store.File.Frontends[0].S3,
		"AWS_ACCESS_KEY_ID="+x.store.File.AccessKey, "AWS_SECRET_ACCESS_KEY="+x.store.File.SecretKey)
	out, err := command.CombinedOutput()
	return string(out), err
}

func (x *trial) mustWithStore(cluster string, args ...string) {
	x.t.Helper()
	if out, err := x.withStore(cluster, args...); err != nil {
		x.t.Fatalf("shoal %q: %v\n%s", args, err, out)
	}
}

// askForCopiesTooEarly wants a copy refused, but restores one that another cluster has made.
func (x *trial) askForCopiesTooEarly() {
	for _, args := range [][]string{{"run"}, {"add", "--every", "1h"}} {
		if out, err := x.withStore(x.Path, append(append([]string{"replicate"}, args...), "/lab", "s3://vault/lab")...); err == nil || !strings.Contains(out, "shoal upgrade") {
			x.t.Errorf("replicate %s before 'shoal upgrade': %v\n%s", args[0], err, out)
		}
	}
	x.mustWithStore(x.store.Path, "project", "add", "/other", "--quota", "1GiB", "--trash", "1h")
	file := x.store.File
	s3, err := s3client.New(s3client.Config{Endpoints: []string{file.Frontends[0].S3}, AccessKey: file.AccessKey, SecretKey: file.SecretKey, Region: file.Region})
	must(x.t, err)
	defer s3.Close()
	for name, body := range x.snapshots[0].files {
		_, err := s3.Put(x.t.Context(), "other", name, body)
		must(x.t, err)
	}
	x.mustWithStore(x.store.Path, "replicate", "run", "/other", "s3://vault/other")
	x.mustWithStore(x.Path, "restore", "s3://vault/other", "/restored-early")
	x.clones["/restored-early"] = x.snapshots[0].files
}

func (x *trial) enableFeatures() {
	x.awaitStatus(x.current, "only the features are missing", func(s status) bool { return len(s.Releases) == 1 && isUnfinished(s) })
	x.Phase("shoal upgrade", rig.Dropped)
	var upgrading sync.WaitGroup
	upgrading.Go(func() {
		time.Sleep(200 * time.Millisecond)
		if x.kills {
			x.Kill(x.Frontends[1], x.Enclosures[3])
		}
		x.Eventually("the features are enabled", func() error {
			out, err := x.run(x.current, "upgrade", "--yes")
			x.t.Logf("shoal upgrade: %v\n%s", err, out)
			return err
		})
	})
	// The old tools end here, and the old mounts go on.
	x.builds[0] = x.current
	x.useEverything()
	upgrading.Wait()
	x.useEverything()
	if x.kills {
		x.Restart(x.Frontends[1], x.Enclosures[3])
	}
	x.awaitStatus(x.current, "the upgrade is over", func(s status) bool { return !isUnfinished(s) })
	x.Work()
	x.refused("WRONG_BUILD", x.old, "status")
	x.useEverything()
}

func (x *trial) copyAndRestore() {
	x.Phase("replicate and restore")
	// The first snapshot is the old build's.
	x.mustRun(x.current, "project", "add", "/past")
	x.mustRun(x.current, "clone", "/lab/.snapshot/"+x.snapshots[0].name, "/past/first")
	x.mustWithStore(x.Path, "replicate", "run", "/past", "s3://vault/past")
	x.mustWithStore(x.Path, "restore", "s3://vault/past", "/restored-past")
	x.clones["/restored-past/first"] = x.snapshots[0].files
	// The later copies go by change marks, among files that the old build has named.
	for i := range 3 {
		x.useEverything()
		x.mustWithStore(x.Path, "replicate", "run", "/lab", "s3://vault/lab")
		x.mustWithStore(x.Path, "restore", "s3://vault/lab", fmt.Sprint("/restored", i))
		x.expect(fmt.Sprint("/restored", i), x.live)
	}
}

func (x *trial) loseTwoDrives() {
	x.Phase("two drives lost")
	x.Drive(0, 0).Empty()
	x.Drive(3, 1).Empty()
	x.Work()
	x.restoreFromTrash(len(x.trashed))
	for len(x.uploads) > 0 {
		x.completeUpload()
	}
	x.expectEverything()
	if err := x.putInTight("second", 100); !strings.Contains(strings.ToLower(fmt.Sprint(err)), "quota") {
		x.t.Errorf("a PUT beyond a quota that the old build has set and filled: %v", err)
	}
	x.AwaitRepair()
	x.Finish()
}
