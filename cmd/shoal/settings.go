package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/project"
)

// settingsFlags are all of a project's settings but its quota.
type settingsFlags struct {
	heldLimit  heldLimitFlag
	trash      periodFlag
	weight     int64
	bandwidth  quotaFlag
	operations countFlag
}

func (o *settingsFlags) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.Var(&o.heldLimit, "held-limit", "refuse writers once its trash, snapshots and open deleted files hold this much; or none, or quota")
	// --trash lets a delete be undone: a million empty files came back in 246 s. It is off because deleting
	// then frees no space until the time is up or the trash is emptied. Turn it on where a mistaken delete
	// costs more than that space. See journal/design/removal-and-trash.md.
	f.Var(&o.trash, "trash", "keep what is deleted or replaced for this long, such as 7d or 12h, or none")
	f.Int64Var(&o.weight, "weight", project.DefaultWeight, "the project's share of a busy front-end, against the weights of the other jobs there")
	// The limits keep a project from loading the cluster, drives and network included. They are off because they hold
	// it back even while nobody else wants the room. Turn them on for a project that must never disturb a checkpoint.
	// See journal/design/fair-sharing.md.
	f.Var(&o.bandwidth, "bandwidth", "delay clients beyond this many bytes a second, read and written, or none")
	f.Var(&o.operations, "operations", "delay clients beyond this many requests a second, or none")
}

// change sets only what the operator has given.
func (o *settingsFlags) change(cmd *cobra.Command) (func(*project.Settings), error) {
	if o.weight < 1 || o.weight > project.MaxWeight {
		return nil, fmt.Errorf("--weight %d is out of range; give 1 to %d", o.weight, project.MaxWeight)
	}
	isGiven := cmd.Flags().Changed
	return func(s *project.Settings) {
		if isGiven("held-limit") {
			s.HeldLimit = int64(o.heldLimit)
		}
		if isGiven("trash") {
			s.Trash = time.Duration(o.trash)
		}
		if isGiven("weight") {
			s.Weight = o.weight
		}
		if isGiven("bandwidth") {
			s.BytesPerSecond = int64(o.bandwidth)
		}
		if isGiven("operations") {
			s.OperationsPerSecond = int64(o.operations)
		}
	}, nil
}
