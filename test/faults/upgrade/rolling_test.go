// Package upgrade checks that one build of Shoal can take over from another.
package upgrade

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"shoal/internal/clusterfile"
	"shoal/internal/local"
	"shoal/test/faults/rig"
)

const (
	nextRelease = "v99.0.0"
	nextFeature = "time-travel"
)

func TestMain(m *testing.M) { rig.Main(m) }

// buildNextRelease builds this tree with a newer wire version and one more feature.
func buildNextRelease(t *testing.T) string {
	return rig.BuildEdited(t, "-X shoal/internal/fabric/release.version="+nextRelease,
		rig.Edit{File: "internal/fabric/wire/version.go", Pattern: `\tVersion += \d+`, Replacement: "$0 + 1"},
		rig.Edit{
			File:        "internal/cluster/features.go",
			Pattern:     `var newFeatures = (\[\]Feature\{[^}]*\})`,
			Replacement: `var newFeatures = append($1, "` + nextFeature + `")`,
		})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// An operator follows docs/upgrading.md.
type operator struct {
	*rig.Rig
	t *testing.T
}

// run returns all that a command prints.
func (o operator) run(binary string, args ...string) (string, error) {
	out, err := exec.CommandContext(o.t.Context(), binary, append(args, "--cluster", o.Path)...).CombinedOutput()
	return string(out), err
}

func (o operator) refused(words, binary string, args ...string) {
	o.t.Helper()
	if out, err := o.run(binary, args...); err == nil || !strings.Contains(out, words) {
		o.t.Errorf("shoal %q should fail with %q, but got %v:\n%s", args, words, err, out)
	}
}

// awaitStatus waits until the cluster is healthy, and its status passes a check.
func (o operator) awaitStatus(binary, what string, holds func(status) bool) {
	o.Eventually(what, func() error {
		var s status
		out, err := o.run(binary, "status", "--json")
		if err != nil || json.Unmarshal([]byte(out), &s) != nil || !holds(s) {
			return fmt.Errorf("status is %s", out)
		}
		return nil
	})
}

// restart stops a node in good order, and starts it again as the given build.
func (o operator) restart(n *local.Node, process *clusterfile.Process, binary string) {
	n.Stop()
	process.Argv[0] = binary
	o.Restart(n)
	o.AwaitHealth()
	o.Work()
}

func (o operator) restartServer(e, s int, binary string) {
	o.restart(o.Servers[e][s], &o.File.Enclosures[e].Servers[s].Process, binary)
}

func (o operator) restartEnclosure(e int, binary string) {
	o.restart(o.Enclosures[e], &o.File.Enclosures[e].Process, binary)
}

func (o operator) restartFrontend(f int, binary string) {
	o.restart(o.Frontends[f], &o.File.Frontends[f].Process, binary)
}

func (o operator) wireVersion(binary string) int {
	var build struct{ Wire int }
	out, err := o.run(binary, "version", "--json")
	must(o.t, err)
	must(o.t, json.Unmarshal([]byte(out), &build))
	return build.Wire
}

// A status is the part of 'shoal status --json' that concerns upgrades.
type status struct {
	Problems []problem
	Releases []release
	Features []string
}

type problem struct{ Code string }

type release struct {
	Version string
	Nodes   int
}

func isUnfinished(s status) bool { return slices.Contains(s.Problems, problem{"UPGRADE_UNFINISHED"}) }

// Every kind of node meets every other in both orders of age. No client may see an
// error, other than a closed connection when its own front-end stops.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	next := buildNextRelease(t)
	o := operator{rig.Start(t, local.Options{Shape: local.Shape{Frontends: 2}}), t}
	old := o.File.Frontends[0].Argv[0]
	nextWire := o.wireVersion(next)
	if oldWire := o.wireVersion(old); nextWire <= oldWire {
		t.Fatalf("the builds have wire versions %d and %d", oldWire, nextWire)
	}
	o.StartLoad()

	for e := range o.Enclosures {
		o.Phase(fmt.Sprintf("enc%d and its servers upgraded", e))
		o.restartServer(e, 0, next)
		o.restartEnclosure(e, next)
		o.restartServer(e, 1, next)
	}
	o.awaitStatus(old, "the old build sees both releases", func(s status) bool { return len(s.Releases) == 2 && isUnfinished(s) })

	o.Phase("a front-end upgraded", rig.Dropped)
	o.restartFrontend(0, next)
	o.refused("fe1 runs release", next, "upgrade", "--yes")

	o.Phase("an enclosure's servers go back, and forward again")
	for _, binary := range []string{old, next} {
		o.restartServer(0, 0, binary)
		o.restartServer(0, 1, binary)
	}

	o.Phase("the other front-end upgraded")
	o.restartFrontend(1, next)
	everyNode := []release{{Version: nextRelease, Nodes: len(o.Nodes())}}
	o.awaitStatus(next, "only the feature is missing", func(s status) bool { return slices.Equal(s.Releases, everyNode) && isUnfinished(s) })
	checkBuildInfo(t, o.File.Frontends[1].Admin, nextWire)

	o.Phase("the feature enabled")
	o.Fsck() // It is the old build's, which can still read everything.
	if out, err := o.run(next, "upgrade", "--yes"); err != nil {
		t.Fatalf("upgrade: %v\n%s", err, out)
	}
	o.Work()
	o.awaitStatus(next, "the upgrade is over", func(s status) bool { return slices.Contains(s.Features, nextFeature) && !isUnfinished(s) })

	o.refused("WRONG_BUILD", old, "status")
	o.refused(nextFeature, old, "key", "list")
	o.frontendRefused(nextFeature, old)

	o.StopLoad()
	o.Phase("read back")
	o.ReadBack()
	if out, err := o.run(next, "fsck"); err != nil {
		t.Errorf("fsck: %v\n%s", err, out)
	}
}

func checkBuildInfo(t *testing.T, adminURL string, wire int) {
	reply, err := http.Get(adminURL + "/metrics")
	must(t, err)
	defer reply.Body.Close()
	metrics, err := io.ReadAll(reply.Body)
	must(t, err)
	if want := fmt.Sprintf(`shoal_build_info{version=%q,wire="%d"} 1`, nextRelease, wire); !strings.Contains(string(metrics), want) {
		t.Errorf("the metrics lack %s", want)
	}
}
