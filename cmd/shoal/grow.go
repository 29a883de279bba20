package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/frontend"
)

func newGrowCommand() *cobra.Command {
	var c changeFlags
	var refill bool
	cmd := &cobra.Command{
		Use:   "grow SERVER,SERVER",
		Short: "Add an enclosure, or an enclosure's new drives",
		Long: `Adds the running, blank enclosure behind the given servers, or the drives that
are new in one that belongs to the cluster. Metadata and data then move onto
them while the cluster serves. To add a front-end, just start one.`,
		Example: "  shoal grow enc4:9100,enc4:9101",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			servers, err := parseServers(args[0])
			if err != nil {
				return err
			}
			change := cluster.AddEnclosure(servers)
			if refill {
				change = cluster.RefillEnclosure(servers)
			}
			// Metadata may be waiting for these very drives, so the change must not need it.
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			p, err := c.apply(cmd.Context(), s, change)
			if s.Close(); err != nil {
				return err
			}
			return c.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				return followGrowth(ctx, s.Layers(), servers, p)
			})
		},
	}
	// --refill puts the slots of retired drives back to use; there is no gain to measure. It is off because an
	// empty directory that only keeps a slot's place would become a drive, on the system's disk. Turn it on
	// once every retired slot of the enclosure holds a real drive. See
	// journal/bugs/ops11-placeholder-taken-for-a-drive.md.
	cmd.Flags().BoolVar(&refill, "refill", false, "also add what is in the slots of retired drives, which must all be real drives")
	c.register(cmd)
	return cmd
}

func followGrowth(ctx context.Context, l admin.Layers, servers []string, p *cluster.Preview) error {
	err := follow(ctx, "Spreading metadata", func(progress admin.Progress) error { return l.FinishGrowth(ctx, p, progress) })
	if err == nil {
		fmt.Println(describeGrowth(ctx, l.Session, servers, p))
	}
	return err
}

// describeGrowth says what a finished growth has done. To add nothing is no failure: it may be a second run.
func describeGrowth(ctx context.Context, s *cluster.Session, servers []string, p *cluster.Preview) string {
	if len(p.After.Drives) > len(p.Before.Drives) {
		return "The new drives are in use. Old data spreads onto them in the background."
	}
	const nothing = "This run has added no drive."
	refill, err := s.Preview(ctx, cluster.RefillEnclosure(servers))
	if err != nil || len(refill.After.Drives) == len(refill.Before.Drives) {
		return nothing
	}
	var passedOver []string
	for id := len(refill.Before.Drives); id < len(refill.After.Drives); id++ {
		passedOver = append(passedOver, refill.After.DriveName(cluster.DriveID(id)))
	}
	return fmt.Sprintf("%s It has passed over the slots of retired drives: %s. If those all hold real drives now, give --refill.",
		nothing, strings.Join(passedOver, ", "))
}
