package main

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// balancerSettings returns the lines of the shipped configuration of HAProxy.
func balancerSettings(t *testing.T) (lines []string) {
	text, err := os.ReadFile("../../deploy/haproxy.cfg")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		lines = append(lines, strings.TrimSpace(line))
	}
	return lines
}

func TestTheShippedBalancerDropsClientsThatAreOutOfReach(t *testing.T) {
	settings := balancerSettings(t)
	for _, probe := range []string{"option clitcpka", "clitcpka-idle 2s", "clitcpka-intvl 1s", "clitcpka-cnt 3"} {
		if !slices.Contains(settings, probe) {
			t.Errorf("%q is missing", probe)
		}
	}
	for _, line := range settings {
		if strings.HasPrefix(line, "bind ") && !strings.Contains(line, " tcp-ut 5s") {
			t.Errorf("%q keeps a client that is owed bytes", line)
		}
	}
}

func TestTheShippedBalancerLetsAFrontendDrain(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "http-check disable-on-404") {
		t.Error("it takes a front-end that drains for a failed one")
	}
}
