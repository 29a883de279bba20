// Package testtier says how much the tests do.
//
// Plain "go test ./..." is the quick tier, for every change. With SHOAL_TESTS=full,
// as in CI, the long tests run too, and sweeps take all of their cases.
// CI also runs the quick tier under the race detector, which adds the heavy tests to it.
package testtier

import (
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"testing"
)

const variable = "SHOAL_TESTS"

// Quick reports whether long tests are to be left out, and sweeps thinned.
func Quick() bool {
	switch value := os.Getenv(variable); value {
	case "", "quick":
		return true
	case "full":
		return false
	default:
		panic(fmt.Sprintf("%s is %q, but must be quick or full", variable, value))
	}
}

// Setting passes the tier on to a test that does not inherit the environment.
func Setting() string { return variable + "=" + os.Getenv(variable) }

// Long skips a test in the quick tier.
func Long(t testing.TB) {
	t.Helper()
	if Quick() {
		t.Skipf("a long test: set %s=full", variable)
	}
}

// Heavy is Long for a test that the race detector should see: it does not skip under that.
func Heavy(t testing.TB) {
	t.Helper()
	if !HasRaceDetector() {
		Long(t)
	}
}

// HasRaceDetector reports whether the tests were built with -race.
func HasRaceDetector() bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
