package main

import (
	"errors"
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"shoal/internal/enclosure"
)

func newAdoptCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "adopt DIR...",
		Short: "Let drives serve whose files have been copied or restored",
		Long: `A copy of a drive's files serves nothing until it is adopted. The front-ends adopt
it by themselves if the other drives suffice. If they do not, as when a whole
cluster has been restored or moved to another file system, run this on the
drives' machine. Their enclosure may be running.

With this command you say that the originals will never run again. If they do,
the cluster can split in two. If the copies are old, what was written since may be lost.`,
		Example: "  shoal adopt /mnt/nvme*/shoal",
		Args:    wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, paths []string) error {
			return new(target).recorded(cmd.Context(), nil, func() error { return adopt(paths) })
		},
	}
}

func adopt(paths []string) error {
	var failures []error
	for _, path := range paths {
		switch wasCopy, err := enclosure.Adopt(path); {
		case err != nil:
			failures = append(failures, fmt.Errorf("drive %s: %w", path, err))
		case wasCopy:
			fmt.Println("Adopted", path)
		default:
			fmt.Println(path, "needs no adoption")
		}
	}
	return errors.Join(failures...)
}
