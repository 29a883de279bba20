package csi

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"shoal/internal/mount/mounttest"
	"shoal/test/openbug"
)

// It has a network of its own, so as to take no privileged port from the host.
func TestANodeHasPortsForAllThePodsOfOneVolume(t *testing.T) {
	openbug.OnRequest(t, "SPEC4", `pod \d+ of one volume cannot work: .*cannot assign requested address`)
	const marker, podsOfANode = "SHOAL_CSI_IN_OWN_NETWORK", 250 // Large nodes allow so many.
	mounttest.Require(t)
	if os.Getenv(marker) == "" {
		again := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), marker+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
		if output, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v\n%s", err, output)
		}
		return
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
		t.Fatal(err)
	}
	s := newSite(t)
	first := s.startNode().newPod(s.startController().create(claim("v", 1<<30)), readWriteMany("cache=1h")).run()
	for n := 2; n <= podsOfANode; n++ {
		other := first.neighbour()
		other.VolumeCapability = readWriteMany()
		began := make(chan error, 1)
		go func() {
			err := other.publish()
			if err == nil {
				err = other.write(fmt.Sprint(n), strings.Repeat("x", 4<<20)) // A mount connects as it needs to.
			}
			began <- err
		}()
		select {
		case err := <-began:
			if err != nil {
				t.Fatalf("pod %d of one volume cannot work: %v", n, err)
			}
		case <-time.After(20 * time.Second):
			t.Fatalf("pod %d of one volume cannot work: it hangs", n)
		}
	}
}
