package cluster

import (
	"testing"

	"shoal/internal/fabric"
)

func TestWhatARestartLeavesToVerify(t *testing.T) {
	known := Drive{Media: 1, Incarnation: 1, Started: 10}
	pending := known
	pending.RecentFrom = 8
	recovered := known
	recovered.Incarnation = 0
	for name, c := range map[string]struct {
		drive      Drive
		media      uint64
		epoch      uint64
		recentFrom uint64 // 0 for everything
	}{
		"as it was":                       {known, 1, 19, 19},
		"an old copy":                     {known, 1, 12, 12},
		"a copy from before its last run": {known, 1, 9, 0},
		"it vouches for nothing":          {known, 1, 0, 0},
		"other media":                     {known, 2, 19, 0},
		"the last is still unverified":    {pending, 1, 19, 8},
		"the map was recovered":           {recovered, 1, 19, 0},
	} {
		d := c.drive.restartedIn(20, fabric.DriveReport{Media: c.media, Incarnation: 2, Epoch: c.epoch})
		if d.RecentFrom != c.recentFrom || (d.Doubted() == 20) != (c.recentFrom == 0) {
			t.Errorf("%s: %+v", name, d)
		}
	}
}

func TestRotMakesAPartialRebuildWhole(t *testing.T) {
	h := newGroupHistory(witnessCount)
	h.advance(t, "start")
	h.devices[0].Incarnation++
	h.advance(t, "restart")
	before := h.m.Groups[0]
	o := h.observe()
	o.rot = map[DriveID]uint64{0: h.m.Epoch}
	after := plan(h.m, o).Groups[0]
	if before.RecentFrom() == 0 || after.RecentFrom() != 0 || after.Config == before.Config {
		t.Errorf("was %+v, is %+v", before, after)
	}
}
