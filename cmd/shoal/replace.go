package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/frontend"
)

func newReplaceCommand() *cobra.Command {
	var c changeFlags
	var servers []string
	cmd := &cobra.Command{
		Use:   "replace ENCLOSURE|DRIVE [--with SERVER,SERVER]",
		Short: "Add new hardware, then drain and remove the old",
		Long: `Is 'shoal grow' and 'shoal drain' in one step. For an enclosure, start the new one
and name its servers. For a drive, restart its enclosure with the new drive at
the end of the list.

A drive that has failed needs no command: put a blank one in its place.`,
		Example: "  shoal replace enc2 --with enc4:9100,enc4:9101\n  shoal replace enc2/drive0",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, names []string) error {
			if err := checkServers(servers); err != nil {
				return err
			}
			return c.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				m := s.Session.Map()
				drives, err := admin.FindDrives(m, names)
				if err != nil {
					return err
				}
				old := m.Drives[drives[0]]
				oldServers := m.Enclosures[old.Enclosure].Servers
				staysInPlace := len(servers) == 0 || slices.ContainsFunc(servers, func(s string) bool { return slices.Contains(oldServers, s) })
				if staysInPlace && names[0] == old.Enclosure.Name() {
					// The name would come to mean the new drives too, and a second run would drain them.
					return fmt.Errorf("%s cannot replace itself; name a new enclosure with --with, or run 'shoal grow' and then drain its old drives by their names", names[0])
				}
				isUnnamed := len(servers) == 0
				if isUnnamed {
					servers = oldServers
				}
				growth := cluster.AddReplacement(servers, drives)
				p, err := s.Session.Preview(ctx, growth)
				if err != nil {
					return err
				}
				if isUnnamed && len(p.After.Drives) == len(p.Before.Drives) && !old.Draining {
					return fmt.Errorf("the enclosure at %s has no new drive; restart it with one more --drive, or name a new enclosure with --with. If the new drive has been added already, run 'shoal drain %s'", strings.Join(servers, ","), names[0])
				}
				estimateFill := func() (float64, error) {
					p, err := s.Session.Preview(ctx, growth)
					if err != nil {
						return 0, err
					}
					return s.Layers().FillAfterReplacement(ctx, p.After, drives)
				}
				// These are one change, since it is by the drain that a second run knows of the first.
				return c.empty(ctx, s.Layers(), growth.Then(cluster.Drain(drives...)), drives, names, estimateFill)
			})
		},
	}
	cmd.Flags().StringSliceVar(&servers, "with", nil, "the `servers` of the enclosure that has the new drives (default the old one's)")
	c.register(cmd)
	return cmd
}
