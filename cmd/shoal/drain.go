package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/frontend"
)

func newDrainCommand() *cobra.Command {
	var c changeFlags
	var cancel bool
	cmd := &cobra.Command{
		Use:   "drain ENCLOSURE|DRIVE...",
		Short: "Empty drives or enclosures, and take them out of the cluster",
		Long: `Moves everything off the hardware, with full protection throughout, and then
removes it from the map for good. For hardware that has failed, waits until what
it held has been rebuilt.`,
		Example: "  shoal drain enc2/drive0\n  shoal drain enc2",
		Args:    wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, names []string) error {
			return c.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				drives, err := admin.FindDrives(s.Session.Map(), names)
				if err != nil {
					return err
				}
				if cancel {
					_, err := c.apply(ctx, s.Session, cluster.Undrain(drives...))
					return err
				}
				return c.drain(ctx, s.Layers(), drives, names)
			})
		},
	}
	cmd.Flags().BoolVar(&cancel, "cancel", false, "put hardware that is still draining back to use")
	c.register(cmd)
	return cmd
}

func (c *changeFlags) drain(ctx context.Context, l admin.Layers, drives []cluster.DriveID, names []string) error {
	estimateFill := func() (float64, error) { return l.FillAfterDrain(ctx, drives) }
	return c.empty(ctx, l, cluster.Drain(drives...), drives, names, estimateFill)
}

// empty makes a change that drains some drives, and follows it until they are removed.
func (c *changeFlags) empty(ctx context.Context, l admin.Layers, change cluster.Change, drives []cluster.DriveID, names []string, estimateFill func() (float64, error)) error {
	name := strings.Join(names, " and ")
	fill, err := estimateFill()
	if err != nil {
		return err
	}
	hasRoom := func() error {
		_, err := estimateFill()
		return err
	}
	// The room is estimated again, since the question may wait long for its answer.
	begin := func() error { return l.BeginDrain(ctx, change, drives, hasRoom) }
	_, err = c.applyWith(ctx, l.Session, change, begin,
		fmt.Sprintf("the other drives end up about %.0f%% full", 100*fill), name+" is removed once it is empty")
	if err != nil {
		return err
	}
	err = follow(ctx, "Emptying "+name, func(progress admin.Progress) error { return l.FinishDrain(ctx, drives, progress) })
	if err != nil {
		return err
	}
	if err := checkRemoved(l.Session.Map(), names); err != nil {
		return err
	}
	fmt.Printf("Removed %s. It holds nothing that the cluster needs.\n", name)
	return nil
}

// checkRemoved fails if an enclosure has been given drives since its name was looked up.
func checkRemoved(m *cluster.Map, names []string) error {
	for e := range cluster.EnclosureID(len(m.Enclosures)) {
		if left := m.DrivesOf(e); len(left) > 0 && slices.Contains(names, e.Name()) {
			return fmt.Errorf("%s is still in use, since %s has joined it meanwhile: keep it running, or run 'shoal drain %[1]s'", e.Name(), m.DriveName(left[0]))
		}
	}
	return nil
}
