// Package lan tests floating addresses and balancers, with every machine in a
// network namespace of its own. Each test is a script, whose first lines say what it does.
package lan

import (
	"flag"
	"os"
	"os/exec"
	"strings"
	"testing"

	"shoal/test/openbug"
)

var long = flag.Bool("long", false, "also run the scripts that take minutes, or need a quiet machine")

func skipUnlessLong(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
}

// runScript takes a script's name, and any arguments after it.
func runScript(t *testing.T, command string, tools ...string) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	for _, tool := range append(tools, "ip", "jq", "curl", "python3") {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("needs ", tool)
		}
	}
	words := strings.Fields(command)
	cmd := exec.CommandContext(t.Context(), "test/lan/"+words[0], words[1:]...)
	cmd.Dir = "../.."
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}

func TestAHolderThatStuttersUndoesNoAckedWrite(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "stuttering-holder.sh")
}

func TestAHandOverAndItsReturnKeepThePromises(t *testing.T) {
	skipUnlessLong(t)
	for _, fault := range []string{"none", "freeze"} {
		t.Run(fault, func(t *testing.T) { runScript(t, "hand-over-and-return.sh "+fault, "tc") })
	}
}

func TestAnAddressLeavesAHolderThatNoClientCanReach(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "deaf-holder.sh")
}

func TestAnAddressLeavesAHolderBehindAFirewall(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "holder-behind-a-firewall.sh", "nft")
}

func TestAnAddressLeavesAHolderWhoseFirewallPassesPings(t *testing.T) {
	openbug.OnRequest(t, "EDGE3", `WRONG: \S+ has not answered for`)
	runScript(t, "holder-behind-a-firewall.sh tcp dport 9000", "nft")
}

func TestAddressesFollowTheCheckOfAHostBeyondARouter(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "checked-beyond-a-router.sh")
}

func TestAddressesStayWithThoseThatHearTheClientsRouter(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "clients-beyond-a-router.sh")
}

func TestAMonitorDrawsNoAddressToAFrontendThatIsCutOff(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "monitor-beside-a-deaf-frontend.sh")
}

func TestAMountOutlivesTheFrontendOnItsOwnMachine(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "mount-beside-a-frontend.sh")
}

func TestAMountLeavesAFrontendBehindAWrongMTU(t *testing.T) {
	skipUnlessLong(t)
	for _, arguments := range []string{"write sent", "write both", "read both"} {
		t.Run(arguments, func(t *testing.T) { runScript(t, "mount-behind-a-wrong-mtu.sh "+arguments, "nft") })
	}
}

func TestAMountLeavesAFrontendWhoseLargeRepliesAreLost(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "mount-behind-a-wrong-mtu.sh read received", "nft")
}

func TestAMountWorksThroughATunnel(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "mount-through-a-tunnel.sh")
}

func TestARebootReleasesLocksThroughAFloatingAddress(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "reboot-behind-a-firewall.sh", "nft", "sm-notify")
}

func TestAClientBehindAFirewallLeavesAFrozenHolder(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "frozen-holder-behind-a-firewall.sh", "nft")
}

func TestAMountWorksThroughABalancer(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "mount-through-a-balancer.sh", "haproxy")
}

func TestLocksExcludeEachOtherBehindABalancer(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "locks-behind-a-balancer.sh", "haproxy")
}

// These are the two ways that docs/deploying.md gives to outlive a front-end.
func TestAShortCutUndoesNoAckedPut(t *testing.T) {
	skipUnlessLong(t)
	for _, way := range []string{"floating", "forwarder"} {
		for _, seconds := range []string{"0.8", "1.6", "3"} {
			t.Run(way+" "+seconds, func(t *testing.T) { runScript(t, "short-cut-behind-a-balancer.sh "+seconds+" "+way, "nft") })
		}
	}
}

func TestAShortCutBehindAProxyUndoesNoAckedPut(t *testing.T) {
	openbug.OnRequest(t, "EDGE1", `WRONG: \d+ of 12 newer objects are gone`)
	runScript(t, "short-cut-behind-a-balancer.sh 0.8 proxy", "haproxy")
}

func TestAFrontendThatIsBrieflyCutOffOverwritesNothing(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "briefly-cut-off.sh")
}

func TestADistantClientCanMoveATreeIntoTheTrash(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "distant-client.sh 0.6")
}

func TestAVeryDistantClientCanMoveATreeIntoTheTrash(t *testing.T) {
	openbug.OnRequest(t, "LATE2", `WRONG: the move has been refused for`)
	runScript(t, "distant-client.sh 2.5")
}

func TestLargePacketsThatAreLostOverwriteNothing(t *testing.T) {
	skipUnlessLong(t)
	runScript(t, "large-packets-are-lost.sh 3 2000 2700 8000 64000", "nft")
}
