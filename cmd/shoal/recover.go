package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
)

func newRecoverCommand() *cobra.Command {
	var c changeFlags
	c.staysLocal = true // Nothing should join before the front-ends do.
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Save what is left after more faults than Shoal can bear",
		Long: `Forces a new map on a cluster that has lost its quorum of witnesses for good,
from the latest copy that is left. This is outside Shoal's promises: acked
writes may be lost. Stop the front-ends first, and start every enclosure that
still works. Hardware that is left out may have the only copies of some data. If
it is mended later, start it as it is, one enclosure at a time.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			f, err := c.fabric()
			if err != nil {
				return err
			}
			p, err := cluster.PreviewRecovery(ctx, f, c.seeds)
			if err != nil {
				return err
			}
			if err := c.confirm(ctx, p, "acked writes may be lost"); err != nil {
				return err
			}
			m, err := cluster.Recover(ctx, f, c.seeds)
			if err != nil {
				return err
			}
			fmt.Printf("Recovered at epoch %d. Next: start the front-ends, do what 'shoal status' says, and run 'shoal fsck'.\n", m.Epoch)
			return nil
		},
	}
	c.register(cmd)
	return cmd
}
