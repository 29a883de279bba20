package explore

import (
	"flag"
	"strings"
	"testing"
)

// Deep asks for the searches that are too large for CI.
var Deep = flag.Bool("deep", false, "search the large scenarios too, which takes minutes and gigabytes")

// MustHold fails the test if the model has a violation.
func (m Model[State]) MustHold(t *testing.T) {
	t.Helper()
	result := m.Exhaust()
	if result.Violation != "" {
		t.Fatalf("%s:\n%s", result.Violation, result.Trace)
	}
	t.Logf("%d states", result.States)
}

// MustBreak fails the test unless the first violation that is found has the given words. It logs the trace.
func (m Model[State]) MustBreak(t *testing.T, words string) {
	t.Helper()
	result := m.Exhaust()
	if result.Violation == "" {
		t.Fatalf("no violation in %d states", result.States)
	}
	t.Logf("%s:\n%s", result.Violation, result.Trace)
	if !strings.Contains(result.Violation, words) {
		t.Errorf("the violation does not say %q", words)
	}
}
