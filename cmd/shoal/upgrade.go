package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/frontend"
)

func newUpgradeCommand() *cobra.Command {
	var c changeFlags
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "End an upgrade, by enabling this build's new features",
		Long: `Is the last step of an upgrade, once every node runs this build. Until then the
new build writes only what the old one can read, so any node can go back.
Afterwards a build that lacks the features refuses to join.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			defer s.Close()
			if len(s.Map().MissingFeatures()) == 0 {
				fmt.Println("The cluster has every feature of this build already.")
				return nil
			}
			// Opening the namespace refuses the clusters that no upgrade can make readable.
			if err := c.withStack(cmd, observer, func(context.Context, *frontend.Stack) error { return nil }); err != nil {
				return err
			}
			_, err = c.apply(cmd.Context(), s, cluster.EnableFeatures(), "older builds can never read the cluster again")
			return err
		},
	}
	c.register(cmd)
	return cmd
}
