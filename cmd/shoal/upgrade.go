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

It then reads the whole namespace once, while clients carry on, to clear the appends
that early builds left unfinished, and to count the hard links of projects. If that
fails, run it again.`,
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
					return walkNamespace(cmd, &c)
				}
				return nil
			}
			// The front-ends may be stopped, so that nobody else records the drives' restarts.
			if err := s.Reconcile(cmd.Context()); err != nil {
				return err
			}
			// Opening the namespace refuses the clusters that no upgrade can make readable.
			remarks := []string{"older builds can never read the cluster again"}
			err = c.withStack(cmd, observer, func(ctx context.Context, stack *frontend.Stack) error {
				if !s.Map().Has(cluster.HeldLimits) {
					remarks = append(remarks, warnOfHeldLimits(ctx, stack)...)
				}
				return nil
			})
			if err != nil {
				return err
			}
			_, err = c.apply(cmd.Context(), s, cluster.EnableFeatures(), remarks...)
			if err != nil || !isCountDue {
				return err
			}
			return walkNamespace(cmd, &c)
		},
	}
	c.register(cmd)
	f := cmd.Flags()
	// --count-links repeats a count that has succeeded; there is no gain to measure. It is off because it reads every
	// inode. Turn it on if a file counts towards a project in which it has no name. See journal/bugs/admin4-file-leaves-its-project.md.
	f.BoolVar(&countsLinks, "count-links", false, "count the hard links of projects, even if that has been done")
	return cmd
}

// warnOfHeldLimits names the projects whose writers the upgrade would stop.
func warnOfHeldLimits(ctx context.Context, s *frontend.Stack) (warnings []string) {
	projects, err := s.FS.Projects(ctx)
	if err != nil {
		return []string{fmt.Sprint("WARNING: could not check that no project's trash is larger than its quota: ", err)}
	}
	for _, p := range projects {
		if p.HoldsTooMuch() && !p.Removed {
			warnings = append(warnings, fmt.Sprintf("WARNING: the writers of %s will be refused, since its trash of %s has reached its quota; empty that, or raise the quota, first",
				printablePath(p.Path), inBytes(p.HeldBytes())))
		}
	}
	return warnings
}

// walkNamespace mends what earlier builds have left. The count comes last, since it records that the walk is done.
func walkNamespace(cmd *cobra.Command, c *changeFlags) error {
	err := c.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
		fmt.Println("Clearing unfinished appends.")
		if err := s.FS.ClearBytesBeyondEnds(ctx); err != nil {
			return err
		}
		fmt.Println("Counting the hard links of projects.")
		return s.FS.CountLinks(ctx)
	})
	if err != nil {
		return fmt.Errorf("the features are enabled, but the walk of the namespace has not finished: %w; run 'shoal upgrade' again", err)
	}
	return nil
}
