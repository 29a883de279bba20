package main

import (
	"os"
	"regexp"
	"slices"
	"testing"
)

// A Service spreads the connections of one mount over the front-ends, and sends no PROXY header.
func TestTheShippedKubernetesFrontendsKnowOfTheirBalancer(t *testing.T) {
	manifest, err := os.ReadFile("../../deploy/kubernetes/frontend.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var flags []string
	for _, match := range regexp.MustCompile(`(?m)^ +- (--\S+)`).FindAllSubmatch(manifest, -1) {
		flags = append(flags, string(match[1]))
	}
	if !slices.Contains(flags, "--behind-balancer") {
		t.Errorf("their flags are %q", flags)
	}
}
