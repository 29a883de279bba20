package main

import (
	"strings"
	"testing"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/test/stack"
)

// withUpkeep runs a script in virtual time, with a front-end to do the moving, and a command that asks no questions.
func withUpkeep(t *testing.T, script func(*stack.World, *changeFlags, admin.Layers)) {
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 5}, func(w *stack.World) {
		f := w.Start().WithUpkeep()
		script(w, &changeFlags{yes: true}, admin.Layers{Session: f.Session, DB: f.DB, Data: f.Data, FS: f.FS})
	})
}

func TestADrainDoesNotCallAnEnclosureRemovedThatHasGainedADrive(t *testing.T) {
	withUpkeep(t, func(w *stack.World, c *changeFlags, l admin.Layers) {
		drives := l.Session.Map().DrivesOf(2)
		w.Enclosure(2).AddDrive()
		_, err := c.apply(w.Context(), l.Session, cluster.AddEnclosure(w.Enclosure(2).Addresses()))
		w.Must(err)
		if err := c.drain(w.Context(), l, drives, []string{"enc2"}); err == nil || !strings.Contains(err.Error(), "enc2/drive3") {
			t.Errorf("the drain ends with %v", err)
		}
	})
}

func TestAGrowthThatAddsNothingNamesTheSlotsThatItPassedOver(t *testing.T) {
	withUpkeep(t, func(w *stack.World, c *changeFlags, l admin.Layers) {
		ctx, servers := w.Context(), w.Enclosure(0).Addresses()
		w.Must(c.drain(ctx, l, []cluster.DriveID{2}, []string{"enc0/drive2"}))
		w.Enclosure(0).Drive(2).Empty()
		p, err := c.apply(ctx, l.Session, cluster.AddEnclosure(servers))
		w.Must(err)
		contains(t, describeGrowth(ctx, l.Session, servers, p), "added no drive. It has passed over the slots of retired drives: enc0/drive2.")
	})
}
