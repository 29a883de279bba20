package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/frontend"
	"shoal/internal/fs"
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

If projects were added before the feature foreign-names, it then reads the whole
namespace, while clients carry on, to count the hard links that lead out of them.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			defer s.Close()
			if len(s.Map().MissingFeatures()) == 0 {
				fmt.Println("The cluster has every feature of this build already.")
				if countsLinks {
					return countLinks(cmd, &c)
				}
				return nil
			}
			isCountDue := countsLinks || !s.Map().Has(cluster.NamesOutside) || !s.Map().Has(cluster.ForeignNames)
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
	// --count-links repeats the walk that follows the features; there is no gain to measure. It is off because it
	// reads every inode. Turn it on if that walk was interrupted, or never made. See journal/bugs/admin4-file-leaves-its-project.md.
	f.BoolVar(&countsLinks, "count-links", false, "count the hard links that lead out of projects, even if there is nothing to enable")
	return cmd
}

// countLinks does not join the cluster unless that has a project.
func countLinks(cmd *cobra.Command, c *changeFlags) error {
	var projects []fs.Project
	err := c.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) (err error) {
		projects, err = s.FS.Projects(ctx)
		return err
	})
	if err == nil && len(projects) > 0 {
		fmt.Println("Counting the hard links that lead out of projects.")
		err = c.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return s.FS.CountNamesOutside(ctx) })
	}
	if err != nil {
		return fmt.Errorf("the features are enabled, but the hard links of projects have not all been counted: %w; run 'shoal upgrade --count-links'", err)
	}
	return nil
}
