package kept

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink"

	"shoal/internal/local/localtest"
	"shoal/test/testtier"
)

// If this fails, the change that broke it needs a feature. See docs/upgrading.md.
func TestThisBuildOpensEveryKeptCluster(t *testing.T) {
	if testtier.Quick() {
		t.Skip("needs a cluster")
	}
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
			if err := Check(t.Context(), binary, archive, t.TempDir()); err != nil {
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
	again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	again.Env = append(os.Environ(), marker+"=1", "SHOAL_BINARY="+binary)
	again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	output, err := again.CombinedOutput()
	if again.Process == nil {
		t.Logf("staying on the host's network: %v", err)
		return false
	}
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}
