package audit

import (
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// A front-end must wind up all that its old session was doing before it can begin another.
// So each is evicted again and again under load, and must then serve by itself.
func TestEvictedFrontendsRejoin(t *testing.T) {
	const frontends, spared = 8, 2
	r := rig.Start(t, local.Options{Shape: local.Shape{Frontends: frontends, DriveSize: 1 << 30}})
	network, random := r.Interpose(), r.Client()
	r.StartLoad()
	for range 4 * rig.Rounds() {
		r.Phase("most are frozen or cut off", rig.Dropped)
		var frozen []*local.Node
		for _, f := range random.Perm(frontends)[spared:] {
			if random.IntN(3) == 0 {
				network.Cut(f, 0, 1, 2, 3)
			} else {
				frozen = append(frozen, r.Frontends[f])
			}
		}
		r.Freeze(frozen...)
		r.Sleep(rig.LongPause)

		r.Phase("they return")
		network.Heal()
		r.Thaw(frozen...)
		r.Sleep(2 * time.Second) // Until then one may not know that it was evicted.
		r.Await(r.Frontends...)
		r.Sleep(2 * time.Second)
	}
	wantReached(t, "sessions after the first", r.Metric("shoal_frontend_sessions_total")-frontends)
	r.Finish()
}
