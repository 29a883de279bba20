package main

import (
	"errors"
	"testing"
)

func TestACrashIsReportedAsItsTestsFailure(t *testing.T) {
	j := job{suite: &suites[0], pkg: "./internal/txn", test: "TestCrashes"}
	const want = "--- FAIL: TestCrashes (exit status 2)\npanic: planted\nFAIL\t./internal/txn\n" +
		"to repeat it: go run ./test/spread -suites full -seed 0 -run '^TestCrashes$' ./internal/txn\n"
	if got := j.describeFailure("panic: planted", errors.New("exit status 2")); got != want {
		t.Errorf("got:\n%s", got)
	}
}
