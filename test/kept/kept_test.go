package kept

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"shoal/internal/local/localtest"
	"shoal/test/testtier"
)

// If this fails, the change that broke it needs a feature. See docs/internals/formats.md.
func TestThisBuildOpensEveryKeptCluster(t *testing.T) {
	forEachArchive(t, func(t *testing.T, binary, archive string) error {
		return Check(t.Context(), binary, archive, t.TempDir())
	})
}

func TestAnUpgradeThatKeepsBeingKilledLosesNothing(t *testing.T) {
	forEachArchive(t, func(t *testing.T, binary, archive string) error {
		dir := t.TempDir()
		if err := unpack(t.Context(), binary, archive, dir); err != nil {
			return err
		}
		err := upgradeWithoutFrontends(t.Context(), binary, dir, func(c *instance, ctx context.Context) error {
			// The first runs are killed while they enable the features, and the others while they migrate the records.
			c.killUpgradesUntil(t, "Migrating")
			c.killUpgradesUntil(t, "has every feature")
			return c.upgrade(ctx)
		})
		if err != nil {
			return err
		}
		return checkUnpacked(t.Context(), binary, dir)
	})
}

// killUpgradesUntil runs 'shoal upgrade' for longer each time, until a run says the given words, or ends by itself.
func (c *instance) killUpgradesUntil(t *testing.T, words string) {
	for life := time.Duration(0); ; life += life/2 + time.Millisecond {
		said, wasKilled := c.upgradeFor(t, life, words)
		if !wasKilled || strings.Contains(said, words) {
			return
		}
		t.Logf("killed after %v, at: %s", life, said)
	}
}

// upgradeFor kills the command when it says the given words, or so long after its first, before which it has only looked.
func (c *instance) upgradeFor(t *testing.T, life time.Duration, words string) (lastLine string, wasKilled bool) {
	upgrade := exec.CommandContext(t.Context(), c.binary, "upgrade", "--yes", "--cluster", c.Path)
	stdout, err := upgrade.StdoutPipe()
	if err == nil {
		err = upgrade.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(stdout)
	lines.Scan()
	defer time.AfterFunc(life, func() { _ = upgrade.Process.Kill() }).Stop()
	for lastLine = lines.Text(); !strings.Contains(lastLine, words) && lines.Scan(); {
		lastLine = lines.Text()
	}
	if strings.Contains(lastLine, words) {
		_ = upgrade.Process.Kill() // It may have ended.
	}
	_ = upgrade.Wait() // The run that follows the last reports any failure.
	return lastLine, !upgrade.ProcessState.Exited()
}

func forEachArchive(t *testing.T, check func(t *testing.T, binary, archive string) error) {
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
	t.Parallel()
	archives, _ := filepath.Glob("testdata/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("no cluster has been kept")
	}
	binary := localtest.Binary(t)
	if runInOwnNetwork(t, binary) {
		return
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			if err := check(t, binary, archive); err != nil {
				t.Error(err)
			}
		})
	}
}

// runInOwnNetwork runs the test again in a new network namespace, and reports whether it did.
//
// A kept cluster needs the very ports that it was made on. If the host's range of outgoing
// ports includes those, any connection of another test may be holding one. Without the right
// to make a namespace, the test takes its chance on the host's network.
func runInOwnNetwork(t *testing.T, binary string) bool {
	const marker = "SHOAL_KEPT_IN_OWN_NETWORK"
	if os.Getenv(marker) != "" {
		if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
			t.Fatal(err)
		}
		return false
	}
	again := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), marker+"=1", "SHOAL_BINARY="+binary)
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	output, err := again.CombinedOutput()
	if again.Process == nil {
		t.Logf("staying on the host's network: %v", err)
		return false
	}
	if err != nil {
		t.Error(err)
	}
	t.Logf("%s", output)
	return true
}
