package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/txn"
)

func newUpgradeCommand() *cobra.Command {
	var c changeFlags
	var countsLinks, skipsDamage bool
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "End an upgrade, by enabling this build's new features",
		Long: `Is the last step of an upgrade, once every node runs this build. Until then the
new build writes only what the old one can read, so any node can go back.
Afterwards a build that lacks the features refuses to join.

A cluster that has not finished an earlier upgrade needs it first too. It then enables
the features of release 25d8cf4e, and reads the whole namespace once, to migrate older
records. Front-ends of that release may serve meanwhile, and older ones must be stopped.
If it fails or is interrupted, run it again.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			defer s.Close()
			if s.Map().IsBelowFloor() {
				if err := raiseToFloor(cmd, &c, s, skipsDamage); err != nil {
					return err
				}
			} else if countsLinks {
				if err := migrate(cmd, &c, skipsDamage); err != nil {
					return err
				}
			}
			if len(s.Map().MissingFeatures()) == 0 {
				fmt.Println("The cluster has every feature of this build.")
				return nil
			}
			// The front-ends may be stopped, so that nobody else records the drives' restarts.
			if err := s.Reconcile(cmd.Context()); err != nil {
				return err
			}
			_, err = c.apply(cmd.Context(), s, cluster.EnableFeatures(), "older builds can never read the cluster again")
			return err
		},
	}
	c.register(cmd)
	f := cmd.Flags()
	// --count-links repeats a count that has succeeded; there is no gain to measure. It is off because it reads every
	// inode. Turn it on if a file counts towards a project in which it has no name. See journal/bugs/admin4-file-leaves-its-project.md.
	f.BoolVar(&countsLinks, "count-links", false, "count the hard links of projects, even if that has been done")
	// --skip-damaged lets a cluster serve that has lost some metadata. It is off because a record that came back would be
	// in its old form. Turn it on once every drive that can come back has. See journal/design/format-floor.md.
	f.BoolVar(&skipsDamage, "skip-damaged", false, "migrate what can be read, although some metadata is lost")
	return cmd
}

// raiseToFloor does what is left of the upgrades to the last release.
func raiseToFloor(cmd *cobra.Command, c *changeFlags, s *cluster.Session, skipsDamage bool) error {
	// The front-ends may be stopped, so that nobody else records the drives' restarts.
	if err := s.Reconcile(cmd.Context()); err != nil {
		return err
	}
	remarks := []string{"builds before release 25d8cf4e can never read the cluster again"}
	err := c.withStack(cmd, observer, func(ctx context.Context, stack *frontend.Stack) error {
		if !s.Map().Has("held-limits") {
			remarks = append(remarks, warnOfHeldLimits(ctx, stack)...)
		}
		// The stack's own DB would pass over the very records that the check looks for, as malformed.
		unchecked, err := txn.Open(ctx, s, toolHints)
		if err != nil {
			return err
		}
		return fs.CheckFormat(ctx, s.Map(), unchecked)
	})
	if err != nil {
		return err
	}
	if _, err := c.apply(cmd.Context(), s, cluster.EnableFloorFeatures(), remarks...); err != nil {
		return err
	}
	if !s.Map().Migrated {
		if err := migrate(cmd, c, skipsDamage); err != nil {
			return err
		}
	}
	fmt.Println("Front-ends of this build can now serve the cluster.")
	return nil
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

func migrate(cmd *cobra.Command, c *changeFlags, skipsDamage bool) error {
	fmt.Println("Migrating the records of earlier releases: clearing unfinished appends, and counting hard links.")
	err := c.withStack(cmd, migrator, func(ctx context.Context, s *frontend.Stack) error {
		if skipsDamage {
			return s.FS.MigratePastDamage(ctx)
		}
		return s.FS.Migrate(ctx)
	})
	if errors.Is(err, fs.ErrDamaged) {
		return fmt.Errorf("the migration has not finished: %w; put back the drives that 'shoal status' misses, or add --skip-damaged", err)
	}
	if err != nil {
		return fmt.Errorf("the migration has not finished: %w; run 'shoal upgrade' again", err)
	}
	return nil
}
