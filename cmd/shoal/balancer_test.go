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
	for _, probe := range []string{"option clitcpka", "clitcpka-idle 1s", "clitcpka-intvl 1s", "clitcpka-cnt 1"} {
		if !slices.Contains(settings, probe) {
			t.Errorf("%q is missing", probe)
		}
	}
	for _, limit := range []string{
		"bind :2049 tcp-ut 2s", "mode http", "timeout http-keep-alive 2s", "timeout http-request 2s",
		"http-request wait-for-body time 2s at-least 1 if { req.hdr(expect) -m found }",
	} {
		if !slices.Contains(settings, limit) {
			t.Errorf("without %q it keeps a client that is owed bytes", limit)
		}
	}
}

// Linux applies tcp-ut to a closed window too.
func TestTheShippedBalancerKeepsAClientThatReadsSlowly(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "bind :9000") {
		t.Error("the S3 port has options")
	}
}

func TestTheShippedBalancerDropsAClientThatWasCutOffInItsHandshake(t *testing.T) {
	settings := balancerSettings(t)
	for _, rule := range []string{
		"tcp-request content reject if { fc_rtt(ms) ge 2000 }",
		"tcp-request content reject if { fc_rtt(us) eq 0 } { fc_rttvar(ms) gt 0 }",
		"http-request reject if { http_first_req } { fc_rtt(ms) ge 2000 }",
		"http-request reject if { http_first_req } { fc_rtt(us) eq 0 } { fc_rttvar(ms) gt 0 }",
	} {
		if !slices.Contains(settings, rule) {
			t.Errorf("%q is missing", rule)
		}
	}
}

// Otherwise it would hold a pipelined request behind that answer, or time out with the answer's tail unsent.
func TestTheShippedBalancerEndsAConnectionWithALargeOrSlowAnswer(t *testing.T) {
	const rule = "http-response set-header Connection close if { var(sess.waited) -m int gt 100 } || " +
		"{ var(sess.sent) -m int gt 24576 } || { res.hdr(transfer-encoding) -m found }"
	if !slices.Contains(balancerSettings(t), rule) {
		t.Errorf("%q is missing", rule)
	}
}

func TestTheShippedBalancerEndsAConnectionWithARefusedUpload(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "http-response set-header Connection close if { status ge 300 } { method PUT POST }") {
		t.Error("it closes that connection under the client's next request")
	}
}

func TestTheShippedBalancerLetsAFrontendDrain(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "http-check disable-on-404") {
		t.Error("it takes a front-end that drains for a failed one")
	}
}

// The old process checks no front-end, so it would never cut its clients loose from a frozen one.
func TestTheShippedBalancerEndsItsOldProcessAfterAReload(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "hard-stop-after 30s") {
		t.Error("it keeps its NFS clients for ever")
	}
}

// Without it, Linux's locks hang.
func TestTheShippedBalancerCarriesThePortmapper(t *testing.T) {
	if !slices.Contains(balancerSettings(t), "bind :111") {
		t.Error("it does not listen on port 111")
	}
}
