// Package openbug marks a test as expected to fail, because it shows a bug that is still open.
//
// The mark is the first statement of a top-level test. It runs the test in a process of its
// own, and accepts only a failure whose output has the bug's symptom. The test then counts
// as skipped. Any other failure is a failure, and so is a pass: whoever fixes a bug removes
// its marks, and its row in docs/known-issues.md.
//
// scripts/open-bugs.sh runs every marked test, and prints a verdict for each.
package openbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"shoal/test/testtier"
)

const (
	// askedVariable is set by scripts/open-bugs.sh.
	askedVariable = "SHOAL_OPEN_BUGS"
	// insideVariable holds the name of the marked test that this process is to run.
	insideVariable = "SHOAL_OPEN_BUG_TEST"
)

// Certain marks a test that is quick, and fails every time. "go test" and CI run it.
// The symptom is a regular expression.
func Certain(t *testing.T, id, symptom string) {
	t.Helper()
	mark(t, id, symptom, !testtier.Quick())
}

// OnRequest marks a test that is slow, depends on timing, crashes its process or needs a real
// kernel's client. Only scripts/open-bugs.sh runs it.
func OnRequest(t *testing.T, id, symptom string) {
	t.Helper()
	mark(t, id, symptom, os.Getenv(askedVariable) != "")
}

func mark(t *testing.T, id, symptom string, shouldRun bool) {
	t.Helper()
	if os.Getenv(insideVariable) == t.Name() {
		return
	}
	if !shouldRun {
		t.Skipf("%s was not tried: run scripts/open-bugs.sh %s", id, id)
	}
	output, failed := runAlone(t)
	verdict, isExpected := judge(output, failed, regexp.MustCompile(symptom))
	if !isExpected {
		t.Fatalf("%s %s\n%s", id, verdict, output)
	}
	t.Skipf("%s %s", id, verdict)
}

func runAlone(t *testing.T) (output []byte, failed bool) {
	args := []string{"-test.v", "-test.run=^" + t.Name() + "$"}
	if deadline, has := t.Deadline(); has {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], args...)
	cmd.Env = append(os.Environ(), insideVariable+"="+t.Name())
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := cmd.CombinedOutput()
	return output, err != nil
}

var (
	// otherTrouble is never excused by a symptom elsewhere in the output. A control
	// is a subtest that leaves the bug's trigger out.
	otherTrouble = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE|\s*--- FAIL: \S+/control|.* has panicked:).*`)
	skipped      = regexp.MustCompile(`(?m)^\s*--- SKIP: `)
)

func judge(output []byte, failed bool, symptom *regexp.Regexp) (verdict string, isExpected bool) {
	if !failed && skipped.Match(output) {
		return "was not tried: this machine lacks something that the test needs", true
	}
	if !failed {
		return "did not show. If it is fixed, remove its marks and its row in docs/known-issues.md", false
	}
	for _, trouble := range otherTrouble.FindAll(output, -1) {
		if !symptom.Match(trouble) {
			return fmt.Sprintf("failed in another way: %s", trouble), false
		}
	}
	shown := symptom.Find(output)
	if shown == nil {
		return fmt.Sprintf("failed in another way: nothing matches %q", symptom), false
	}
	return fmt.Sprintf("is still open: %s", shown), true
}
