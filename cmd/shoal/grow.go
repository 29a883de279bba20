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
	cmd := &cobra.Command{
		Use:   "grow SERVER,SERVER",
		Short: "Add an enclosure, or an enclosure's new drives",
		Long: `Adds the running, blank enclosure behind the given servers, or the drives that
are new in one that belongs to the cluster. Metadata and data then move onto
them while the cluster serves. To add a front-end, just start one.`,
		Example: "  shoal grow enc4:9100,enc4:9101",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return c.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				return c.grow(ctx, s.Layers(), strings.Split(args[0], ","))
			})
		},
	}
	c.register(cmd)
	return cmd
}

func (c *changeFlags) grow(ctx context.Context, l admin.Layers, servers []string) error {
	p, err := c.apply(ctx, l.Session, cluster.AddEnclosure(servers))
	if err != nil {
		return err
	}
	err = follow(ctx, "Spreading metadata", func(progress admin.Progress) error { return l.FinishGrowth(ctx, p, progress) })
	if err == nil {
		fmt.Println("The new drives are in use. Old data spreads onto them in the background.")
	}
	return err
}
