package crowd

import (
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/keyspace"
	"shoal/test/stack"
)

// A storm leaves long runs of empty leaves. Every front-end's upkeep then merges
// them at once, and a reader that meets a merge has to finish it.
func TestReadsWhileEmptyLeavesAreMerged(t *testing.T) {
	const leaves, spell = 3000, 25 * time.Second
	o := clustertest.Options{Enclosures: max(4, *frontends*3/10), DriveSize: 4 << 30, Latency: *roundTrip / 2}
	stack.Run(t, o, func(w *stack.World) {
		reader, ctx := w.Start(), w.Context()
		key := func(i int) []byte { return []byte{keyspace.Inodes, 0x7f, byte(i >> 8), byte(i)} }
		var cuts [][]byte
		for i := range leaves {
			cuts = append(cuts, key(i))
		}
		w.Must(reader.DB.Cut(ctx, cuts...))
		crowd := []*stack.Frontend{reader}
		for len(crowd) < *frontends {
			crowd = append(crowd, w.Start())
		}
		for _, f := range crowd {
			f.WithUpkeep()
		}

		var waits []time.Duration
		for start := time.Now(); time.Since(start) < spell; {
			began, from := time.Now(), key(int(reader.Session.Random()%leaves))
			w.Must(reader.DB.Scan(ctx, from, keyspace.End(from), func(_, _ []byte) bool { return true }))
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		var ops int64
		for _, f := range crowd {
			ops += f.Host.Stats().Ops
		}
		used, _, err := reader.DB.Cells().Usage(ctx)
		w.Must(err)
		t.Logf("%d reads: median %v, slowest %v; %d Ops in all; %d pages left", len(waits), waits[len(waits)/2], waits[len(waits)-1], ops, used)
	})
}
