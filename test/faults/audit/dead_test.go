package audit

import (
	"fmt"
	"slices"
	"testing"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// No blank drive takes the place of these, so the cluster must make do with fewer and fewer.
// It must go on reading and writing after each loss that status has said it can bear.
func TestDrivesDieForAsLongAsStatusAllows(t *testing.T) {
	for _, shape := range []local.Shape{{Enclosures: 4, Drives: 3}, {Enclosures: 3, Drives: 4}, {Enclosures: 7, Drives: 1}} {
		t.Run(fmt.Sprintf("%d enclosures of %d", shape.Enclosures, shape.Drives), func(t *testing.T) {
			shape.DriveSize, shape.BufferSize = 1<<30, 32<<20
			r := rig.Start(t, local.Options{Shape: shape})
			r.StartLoad()
			var living []rig.Drive
			for enclosure := range shape.Enclosures {
				living = append(living, drivesOf(r, enclosure)...)
			}
			r.Client().Shuffle(len(living), func(i, j int) { living[i], living[j] = living[j], living[i] })

			dead := 0
			for spare := awaitSpareDrives(r); spare > 0; spare = awaitSpareDrives(r) {
				victims := living[:spare]
				living = living[spare:]
				r.Phase(fmt.Sprint(victims, " die"))
				for _, drive := range victims {
					drive.Remove()
				}
				r.AwaitSuspicion(victims...)
				r.Work()
				dead += spare
			}
			wantReached(t, "dead drives", dead)

			r.Phase("everything is killed", rig.Dropped)
			r.Kill(r.Nodes()...)
			// An enclosure that has no drive left does not start.
			nodes := slices.Clone(r.Frontends)
			for i, enclosure := range r.Enclosures {
				if slices.ContainsFunc(living, func(d rig.Drive) bool { return d.Enclosure == enclosure }) {
					nodes = slices.Concat([]*local.Node{enclosure}, r.Servers[i], nodes)
				}
			}
			r.Restart(nodes...)
			r.Work()
			r.StopLoad()
			r.ReadBack()
		})
	}
}

// awaitSpareDrives gives the rebuild some time, and returns how many more drives status says can be lost.
func awaitSpareDrives(r *rig.Rig) (spare int) {
	const tries, fullRedundancy = 10, 2
	for range tries {
		var status struct {
			CanLose int `json:"can_lose"`
		}
		_ = r.Report(&status, "status") // which fails unless the cluster is healthy
		if spare = status.CanLose; spare == fullRedundancy {
			break
		}
		r.Sleep(settleTime)
	}
	return spare
}
