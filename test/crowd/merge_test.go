package crowd

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/keyspace"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A storm leaves long runs of empty leaves. Every front-end's upkeep then merges
// them at once, and a reader that meets a merge has to finish it.
func TestReadsWhileEmptyLeavesAreMerged(t *testing.T) {
	testtier.Heavy(t)
	const leaves, spell = 3000, 25 * time.Second
	runBesideOthers(t, func(w *stack.World) {
		reader, ctx := w.Start(), w.Context()
		key := func(i int) []byte { return []byte{keyspace.Inodes, 0x7f, byte(i >> 8), byte(i)} }
		var cuts [][]byte
		for i := range leaves {
			cuts = append(cuts, key(i))
		}
		w.Must(reader.DB.Cut(ctx, cuts...))
		c := crowd{w, []*stack.Frontend{reader}, new(atomic.Int64)}
		for len(c.all) < frontends() {
			c.all = append(c.all, w.Start())
		}
		c.startUpkeep()

		var waits []time.Duration
		for start := time.Now(); time.Since(start) < spell; {
			began, from := time.Now(), key(int(reader.Session.Random()%leaves))
			w.Must(reader.DB.Scan(ctx, from, keyspace.End(from), func(_, _ []byte) bool { return true }))
			waits = append(waits, time.Since(began))
		}
		slices.Sort(waits)
		ops := int64(c.counters()[fabricOps])
		used, _, err := reader.DB.Cells().Usage(ctx)
		w.Must(err)
		t.Logf("%d reads: median %v, slowest %v; %d Ops in all; %d pages left", len(waits), waits[len(waits)/2], waits[len(waits)-1], ops, used)
	})
}
