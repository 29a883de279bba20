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
	var countsLinks bool
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "End an upgrade, by enabling this build's new features",
		Long: `Is the last step of an upgrade, once every node runs this build. Until then the
new build writes only what the old one can read, so any node can go back.
Afterwards a build that lacks the features refuses to join.

If the cluster has projects whose hard links are not counted yet, it then reads the
whole namespace to count them, while clients carry on. If that fails, run it again.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			defer s.Close()
			isCountDue := countsLinks || !s.Map().LinksCounted
			if len(s.Map().MissingFeatures()) == 0 {
				fmt.Println("The cluster has every feature of this build already.")
				if isCountDue {
					return countLinks(cmd, &c)
				}
				return nil
			}
			// Opening the namespace refuses the clusters that no upgrade can make readable.
			if err := c.withStack(cmd, observer, func(context.Context, *frontend.Stack) error { return nil }); err != nil {
				return err
			}
			_, err = c.apply(cmd.Context(), s, cluster.EnableFeatures(), "older builds can never read the cluster again")
			if err != nil || !isCountDue {
				return err
			}
			return countLinks(cmd, &c)
		},
	}
	c.register(cmd)
	f := cmd.Flags()
	// --count-links repeats a count that has succeeded; there is no gain to measure. It is off because it reads every
	// inode. Turn it on if a file counts towards a project in which it has no name. See journal/bugs/admin4-file-leaves-its-project.md.
	f.BoolVar(&countsLinks, "count-links", false, "count the hard links of projects, even if that has been done")
	return cmd
}

func countLinks(cmd *cobra.Command, c *changeFlags) error {
	fmt.Println("Counting the hard links of projects.")
	err := c.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return s.FS.CountLinks(ctx) })
	if err != nil {
		return fmt.Errorf("the features are enabled, but the hard links of projects have not all been counted: %w; run 'shoal upgrade' again", err)
	}
	return nil
}
