package openbug

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The process that a mark starts gets no flags of ours, so the case travels in the environment.
const plantedVariable = "SHOAL_PLANTED_CASE"

var cases = map[string]struct {
	body    func(*testing.T)
	verdict string
	isGreen bool
}{
	"the symptom":     {func(t *testing.T) { t.Error("3 files are lost") }, "is still open: 3 files are lost", true},
	"a missing tool":  {func(t *testing.T) { t.Skip() }, "was not tried", true},
	"a pass":          {func(t *testing.T) { t.Log("0 files are lost") }, "did not show", false},
	"another failure": {func(t *testing.T) { t.Error("no cluster") }, "failed in another way", false},
	"a panic as well": {func(t *testing.T) { t.Error("3 files are lost"); panic("planted") }, "failed in another way", false},
	"a failed control": {func(t *testing.T) {
		t.Run("control", func(t *testing.T) { t.Error("3 files are lost") })
	}, "failed in another way", false},
}

func TestAMarkAcceptsOnlyItsBugsFailure(t *testing.T) {
	if name := os.Getenv(plantedVariable); name != "" {
		Certain(t, "PLANTED1", `\d+ files are lost`)
		cases[name].body(t)
		return
	}
	for name, c := range cases {
		cmd := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), plantedVariable+"="+name, "SHOAL_TESTS=full")
		output, err := cmd.CombinedOutput()
		if (err == nil) != c.isGreen || !strings.Contains(string(output), "PLANTED1 "+c.verdict) {
			t.Errorf("%s: want %q, and got %v:\n%s", name, c.verdict, err, output)
		}
	}
}
