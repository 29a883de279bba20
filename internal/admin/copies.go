package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"shoal/internal/fabric"
)

// allCopied is the status of a cluster whose map cannot be read, because the seeds lead only to copies.
// Without a map, the copies can be named only by their paths, and by the seeds behind which they are.
func (m *Monitor) allCopied(cause error) Status {
	var copies []string
	for _, seed := range m.Seeds {
		if paths := m.copiesBehind(seed); paths != nil {
			copies = append(copies, fmt.Sprintf("%s behind %s", strings.Join(paths, ", "), seed))
		}
	}
	if copies == nil {
		return unreachable(cause)
	}
	a := assessment{Status: newStatus(time.Now())}
	a.report(DriveCopied, Unavailable, "the map is on copies that wait to be adopted: %s", strings.Join(copies, "; "))
	a.conclude()
	return a.Status
}

// copiesBehind returns nothing if the seed does not answer.
func (m *Monitor) copiesBehind(seed string) (paths []string) {
	link := m.Fabric.Dial([]string{seed})
	defer link.Close()
	describer, canDescribe := link.(fabric.Describer)
	report, err := link.Probe()
	if err != nil || !canDescribe || !slices.ContainsFunc(report.Drives, fabric.DriveReport.IsCopy) {
		return nil
	}
	description, err := describer.Describe()
	if err != nil {
		return nil
	}
	for slot, d := range description.Drives {
		if slot < len(report.Drives) && report.Drives[slot].IsCopy() {
			paths = append(paths, d.Path)
		}
	}
	return paths
}
