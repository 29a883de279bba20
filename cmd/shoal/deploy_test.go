package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"shoal/internal/local"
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

func TestAFrontendFindsSeedsAndKeyInTheClusterFile(t *testing.T) {
	c, o := startCluster(t, local.Shape{Frontends: 1})
	c.Frontends[0].Stop()
	fe := &c.File.Frontends[0]
	fe.Argv = []string{fe.Argv[0], "frontend", "--cluster", c.Path,
		"--nfs", fe.NFS, "--s3", "127.0.0.1:0", "--admin", strings.TrimPrefix(fe.Admin, "http://")}
	o.must(c.Frontends[0].Start(t.Context()))
	o.mount(0)
}
