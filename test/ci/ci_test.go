// Package ci checks the scripts in .ci, on failures that are planted for them.
package ci

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func script(t *testing.T, name string) string {
	path, err := filepath.Abs(filepath.Join("..", "..", ".ci", name))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func expect(t *testing.T, output []byte, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(string(output), part) {
			t.Errorf("the output lacks %q:\n%s", part, output)
		}
	}
}

func TestWhatACheckLeavesBehindFailsIt(t *testing.T) {
	hasNamespaces := exec.Command("unshare", "--mount", "--pid", "--fork", "--mount-proc", "true").Run() == nil
	for name, c := range map[string]struct {
		command, complaint string
		needsNamespaces    bool
	}{
		"nothing":       {command: `touch $TMPDIR/file; sleep 0.1 & wait; rm $TMPDIR/file`},
		"a failure":     {command: `echo planted; false`, complaint: "planted"},
		"a file":        {command: `touch $TMPDIR/file`, complaint: "LEFT BEHIND: in $TMPDIR: file"},
		"shared memory": {`touch /dev/shm/file`, "LEFT BEHIND: in /dev/shm: file", true},
		"a mount":       {`mount -t tmpfs planted $TMPDIR`, "LEFT BEHIND: mount planted", true},
		// The output would stay open, and the test would not end, if the process outlived the check.
		"a process": {`setsid sleep 9999 & until [[ $(head -c 5 /proc/$!/cmdline) == sleep ]]; do :; done`, "LEFT BEHIND: process sleep 9999", true},
	} {
		t.Run(name, func(t *testing.T) {
			if c.needsNamespaces && !hasNamespaces {
				t.Skip("cannot make namespaces")
			}
			tmp := t.TempDir()
			cmd := exec.Command(script(t, "contain"), "bash", "-c", c.command)
			cmd.Env = append(cmd.Environ(), "TMPDIR="+tmp, "GRACE_SECONDS=0")
			output, err := cmd.CombinedOutput()
			if (err != nil) != (c.complaint != "") {
				t.Errorf("the verdict is %v:\n%s", err, output)
			}
			expect(t, output, c.complaint)
			if left, _ := os.ReadDir(tmp); len(left) > 0 {
				t.Errorf("%v is still there", left)
			}
		})
	}
}

const planted = `package planted

import "testing"

func TestPasses(t *testing.T) {}

func TestFails(t *testing.T) {
	t.Run("it's (sound)", func(t *testing.T) {})
	t.Run("it's (odd)", func(t *testing.T) {
		for i := range 10000 {
			t.Log("noise")
			if i == 5000 {
				t.Log("seed 42")
			}
		}
		t.Error("the planted message")
	})
}

func TestCrashes(t *testing.T) {
	go panic("the planted crash")
	select {}
}
`

func TestTheSummaryNamesEachFailureAndRepeatsIt(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"go.mod": "module planted\ngo 1.26\n", "planted_test.go": planted} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	mustFail := func(command string, args ...string) []byte {
		t.Helper()
		cmd := exec.Command("bash", append([]string{"-o", "pipefail", "-c", command}, args...)...)
		cmd.Dir = dir
		output, err := cmd.CombinedOutput()
		if err == nil {
			t.Fatalf("%s has passed:\n%s", command, output)
		}
		return output
	}

	summary := mustFail(`{ go test -skip Crashes .; go test -run Crashes .; } | REPEAT='go test PACKAGE' awk -f "$0"`, script(t, "failures.awk"))
	expect(t, summary, "--- FAIL: TestFails/it's_(odd)", "seed 42", "the planted message", "the planted crash")
	if lines := strings.Count(string(summary), "\n"); lines > 100 {
		t.Errorf("the summary has %d lines", lines)
	}

	var repeated []byte
	commands := regexp.MustCompile(`to repeat it: (.*)`).FindAllSubmatch(summary, -1)
	for _, command := range commands {
		repeated = append(repeated, mustFail(string(command[1]))...)
	}
	if len(commands) != 2 {
		t.Errorf("want a command for each of two failures:\n%s", summary)
	}
	expect(t, repeated, "the planted message", "the planted crash")
}
