package operator

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// change is a command that changes the hardware, and asks no question.
func change(t *testing.T, r *rig.Rig, args ...string) *exec.Cmd {
	shoal := r.File.Enclosures[0].Argv[0]
	return exec.CommandContext(t.Context(), shoal, append(args, "--yes", "--cluster", r.Path)...)
}

func mustChange(t *testing.T, r *rig.Rig, args ...string) string {
	t.Helper()
	output, err := change(t, r, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("shoal %v: %v: %s", args, err, output)
	}
	return string(output)
}

func serversOf(r *rig.Rig, e int) string {
	servers := r.File.Enclosures[e].Servers
	return servers[0].Addr + "," + servers[1].Addr
}

// plugInDrive starts a stopped enclosure with one more drive.
func plugInDrive(t *testing.T, r *rig.Rig, e int) {
	r.File.Enclosures[e].Argv = append(r.File.Enclosures[e].Argv, "--drive", t.TempDir())
	r.Restart(r.Enclosures[e])
	r.AwaitHealth()
}

func TestAnInterruptedReplaceCanBeRunAgain(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.Enclosures[2].Stop()
	plugInDrive(t, r, 2)

	start := time.Now()
	first := change(t, r, "replace", "enc2/drive0")
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	for hasNewDrive := false; !hasNewDrive; r.Sleep(0) {
		var status struct{ Enclosures []struct{ Drives []any } }
		r.Report(&status, "status") // It fails unless the cluster is healthy.
		hasNewDrive = strings.Contains(fmt.Sprint(status), "enc2/drive3")
		if time.Since(start) > rig.Patience {
			t.Fatal("the new drive is not in the map")
		}
	}
	first.Process.Signal(os.Interrupt)
	first.Wait()
	// The first run may have removed the drive before the signal came.
	if said, err := change(t, r, "replace", "enc2/drive0").CombinedOutput(); err != nil && !strings.Contains(string(said), "has no enc2/drive0") {
		t.Errorf("run again, it says: %s", said)
	}
}

// The enclosure would be called removed while its new drive is in use, and a second run would drain that too.
func TestAnEnclosureCannotReplaceItself(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.Enclosures[2].Stop()
	plugInDrive(t, r, 2)
	for _, with := range [][]string{nil, {"--with", serversOf(r, 2)}} {
		said, err := change(t, r, append([]string{"replace", "enc2"}, with...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), "cannot replace itself") {
			t.Fatalf("with %q: %v:\n%s", with, err, said)
		}
	}
}

func TestAPlaceholderIsNotTakenForANewDrive(t *testing.T) {
	r := rig.Start(t, local.Options{})
	mustChange(t, r, "drain", "enc2/drive0")
	r.Enclosures[2].Stop()
	r.Drive(2, 0).Empty() // The device has gone, and an empty directory keeps its place.
	plugInDrive(t, r, 2)

	servers := serversOf(r, 2)
	if said := mustChange(t, r, "grow", servers); strings.Contains(said, "enc2/drive0 is added") {
		t.Fatalf("adding enc2/drive3 has put the placeholder of enc2/drive0 to use too:\n%s", said)
	}
	if said := mustChange(t, r, "grow", servers, "--refill"); !strings.Contains(said, "enc2/drive0 is added") {
		t.Errorf("a retired slot cannot be used again:\n%s", said)
	}
}

// No front-end runs yet, and their last heartbeats say that they could reach every enclosure.
func TestADeadEnclosureCanBeDeclaredLostAfterAPowerCut(t *testing.T) {
	r := rig.Start(t, local.Options{})
	r.Sleep(time.Second)
	r.Kill(r.Nodes()...)
	r.Restart(r.Enclosures[1:]...)
	r.Restart(slices.Concat(r.Servers[1:]...)...)
	r.Sleep(5 * time.Second)
	mustChange(t, r, "declare-lost", "enc0")
}
