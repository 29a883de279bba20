package cutoff

import (
	"context"
	"testing"

	"shoal/internal/local"
	"shoal/internal/nfsclient"
	"shoal/test/faults/rig"
)

// Clients go on asking the front-end that is cut off, so a stale read would be
// in the record. The hardware is sound throughout, and must be treated so.
func TestFrontendCutOff(t *testing.T) {
	for name, enclosures := range map[string][]int{"from one enclosure": {0}, "from two": {1, 2}, "from all": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			rig.SkipIfCramped(t, "from one enclosure")
			r := rig.Start(t, local.Options{})
			network := r.Interpose()
			r.Phase("relayed", rig.Dropped)
			r.StartLoad()

			r.Phase("cut briefly")
			network.Cut(0, enclosures...)
			r.WatchDrives(rig.BriefPause)
			network.Heal()
			r.Work()

			r.Phase("cut")
			network.Cut(0, enclosures...)
			r.WatchDrives(rig.LongPause / 2)
			r.Work()

			r.Phase("healed")
			network.Heal()
			r.Await(r.Frontends[0])
			r.Work()
			r.Finish()
		})
	}
}

// This is a test of the rig. Every test of a front-end that is cut off rests on it.
func TestACutKeepsAFrontendFromAcking(t *testing.T) {
	r := rig.Start(t, local.Options{})
	network := r.Interpose()
	link := r.Link(0)
	network.Cut(0, 0, 1, 2, 3)
	ctx, cancel := context.WithTimeout(t.Context(), rig.BriefPause)
	defer cancel()
	if _, err := link.NFS.Symlink(ctx, r.Top.Handle, "link", "target", nfsclient.SetAttr{}); err == nil {
		t.Error("a front-end that is cut off from every enclosure has acked a change")
	}
}
