package restart

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
	"shoal/internal/fs"
	"shoal/test/stack"
)

func snapshots(w *stack.World, m *cluster.Map, ids []cluster.DriveID) map[*sim.Drive]sim.Snapshot {
	taken := make(map[*sim.Drive]sim.Snapshot)
	for _, id := range ids {
		taken[w.Drive(m, id)] = w.Drive(m, id).Snapshot()
	}
	return taken
}

func TestCopiesAreAdoptedOnlyIfTheOtherDrivesSuffice(t *testing.T) {
	for name, count := range map[string]int{"two of a group": 2, "a whole group": 3} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
				if count == cluster.Copies {
					w.Join(w.T) // It touches no page, so it lives to judge the copies even if the root is lost.
				}
				f := w.Start().WithUpkeep()
				m := f.Session.Map()
				// The group has a member that is no witness, so that the map keeps its quorum.
				isNoWitness := func(x cluster.Member) bool { return !slices.Contains(m.Witnesses, x.Drive) }
				group := slices.IndexFunc(m.Groups, func(g cluster.Group) bool { return slices.ContainsFunc(g.Members, isNoWitness) })
				var ids []cluster.DriveID
				for _, x := range m.Groups[group].Members[:count] {
					ids = append(ids, x.Drive)
				}
				copies := snapshots(w, m, ids)
				_, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, "later", fs.Spec{Kind: fs.Regular})
				w.Must(err)
				for drive, old := range copies {
					drive.CopyFiles(old)
				}
				time.Sleep(2 * time.Minute)

				if count == cluster.Copies {
					for drive, old := range copies {
						if !drive.Holds(old) {
							w.Error("a copy that is needed has been written to")
						}
					}
					return
				}
				m = f.Session.Map()
				if m.Tolerance() != 2 || slices.ContainsFunc(m.Drives, func(d cluster.Drive) bool { return d.State != cluster.Up }) {
					w.Errorf("the copies have not been rebuilt: %+v", m.Drives)
				}
				_, _, err = w.Start().Lookup(w.Context(), fs.Caller{}, fs.Root, "later")
				w.Must(err)
			})
		})
	}
}

// Three witnesses are replaced by their copies, one after another. Then all the originals return.
func TestOriginalsWhoseCopiesWereAdoptedHaveNoVote(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 7, Drives: 1}, func(w *stack.World) {
		f := w.Start().WithUpkeep()
		m := f.Session.Map()
		originals := snapshots(w, m, m.Witnesses[:3])
		for _, id := range m.Witnesses[:3] {
			w.Drive(m, id).CopyFiles(w.Drive(m, id).Snapshot())
			time.Sleep(time.Minute)
		}
		if f.Session.Map().WitnessTolerance() != 2 {
			w.Fatal("the copies were not adopted")
		}
		for drive, original := range originals {
			drive.RollBack(original)
		}
		ctx, cancel := context.WithTimeout(w.Context(), 10*time.Second)
		defer cancel()
		if _, err := f.Session.Refresh(ctx); !errors.Is(err, cluster.ErrNoQuorum) {
			w.Errorf("reading the map ended with %v", err)
		}
	})
}

// Only one drive is at fault. The group's other two have been moved to other file systems.
func TestAnOldDiskIsNotTrustedWhileCopiesWait(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		f := w.Start()
		m := f.Session.Map()
		members := m.Groups[0].Members
		faulty := w.Drive(m, members[0].Drive)
		old := faulty.Snapshot()
		_, _, err := f.Create(w.Context(), fs.Caller{}, fs.Root, "later", fs.Spec{Kind: fs.Regular})
		w.Must(err)

		for _, x := range members[1:] {
			w.Drive(m, x.Drive).CopyFiles(w.Drive(m, x.Drive).Snapshot())
		}
		faulty.RollBack(old)
		_, _, err = w.Start().Lookup(w.Context(), fs.Caller{}, fs.Root, "later")
		w.Must(err)
	})
}
