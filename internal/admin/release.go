package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"shoal/internal/fabric/release"
	"shoal/internal/fabric/wire"
)

// A Release is one that some nodes run.
type Release struct {
	Version string `json:"version"`
	Nodes   int    `json:"nodes"`
}

// BuildInfo returns the metric by which a node of any kind tells its release.
func BuildInfo() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "shoal_build_info",
		Help:        "Always 1. The labels give this node's release, and the newest version of the fabric protocol that it has.",
		ConstLabels: prometheus.Labels{"version": release.Version(), "wire": strconv.Itoa(wire.Version)},
	}, func() float64 { return 1 })
}

// judgeReleases must follow judgeHardware and judgeFrontends, which list the nodes.
func (a *assessment) judgeReleases() {
	a.Features = append(a.Features, a.Map.Features...)
	a.Releases = append(a.Releases, a.countReleases()...)
	if len(a.Releases) > 1 {
		var counts []string
		for _, r := range a.Releases {
			counts = append(counts, fmt.Sprintf("%s on %d", r.Version, r.Nodes))
		}
		a.reportAll(UpgradeUnfinished, Notice, "nodes run different releases: %s", counts)
		return
	}
	// This build's features say nothing about the nodes, unless they run it too.
	if len(a.Releases) == 1 && a.Releases[0].Version == release.Version() {
		var missing []string
		for _, f := range a.Map.MissingFeatures() {
			missing = append(missing, string(f))
		}
		a.reportAll(UpgradeUnfinished, Notice, "features are not enabled yet: %s", missing)
		if missing == nil && !a.Map.Migrated {
			a.report(UpgradeUnfinished, Notice, "the records of earlier releases are not migrated yet")
		}
	}
}

func (s Status) countReleases() (releases []Release) {
	nodes := make(map[string]int)
	for _, f := range s.Frontends {
		nodes[f.Release]++
	}
	for _, e := range s.Enclosures {
		nodes[e.Release]++
		for _, p := range e.Paths {
			nodes[p.Release]++
		}
	}
	delete(nodes, "") // Those did not answer.
	for version, n := range nodes {
		releases = append(releases, Release{version, n})
	}
	slices.SortFunc(releases, func(x, y Release) int {
		return cmp.Or(cmp.Compare(y.Nodes, x.Nodes), cmp.Compare(x.Version, y.Version))
	})
	return releases
}
