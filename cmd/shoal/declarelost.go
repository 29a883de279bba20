package main

import (
	"math"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/cluster"
)

func newDeclareLostCommand() *cobra.Command {
	var c changeFlags
	cmd := &cobra.Command{
		Use:   "declare-lost ENCLOSURE|DRIVE...",
		Short: "Stop waiting for hardware that will not come back",
		Long: `Metadata that has no trusted copy in reach, as after a power cut, waits for each
of its silent drives, because one of them may hold the latest writes. A time-out
cannot prove that a drive is gone; with this command you say so. A page whose
other copies are damaged likewise waits for a lost drive, and is then written off.
Metadata that was read while it had no room for a third copy waits for the drives
that status names, even if blank ones have taken their places.`,
		Example: "  shoal declare-lost enc2",
		Args:    wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, names []string) error {
			// Only the map is used: the tree may be what is waiting.
			s, err := c.observe(cmd)
			if err != nil {
				return err
			}
			defer s.Close()
			drives, err := admin.FindDrives(s.Map(), names)
			if err != nil {
				return err
			}
			_, err = c.apply(cmd.Context(), s, cluster.DeclareLost(drives...),
				"if other drives have also rotted or been put back from old copies, acked writes may be lost")
			return err
		},
	}
	c.register(cmd)
	return cmd
}
