// Command shoal runs every part of a Shoal cluster, and the tools that manage one.
//
// Each file holds one command: its flags, its help and what it prints. The
// logic lives under internal/.
//
// The directive repeats go.mod's, which "go install" ignores if it is given a version.
//
//go:debug multipathtcp=0
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errReported makes the exit status 1, when the command's output has said why.
var errReported = errors.New("failed")

func main() {
	// The first signal asks for an orderly stop; a second one kills.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	root.SetArgs(commandLine())
	if err := root.ExecuteContext(ctx); err != nil {
		if !errors.Is(err, errReported) {
			fmt.Fprintln(os.Stderr, "shoal:", err)
		}
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "shoal",
		Short:         "Shared-everything storage for training clusters, over NFS and S3",
		SilenceUsage:  true,
		SilenceErrors: true,
		Args:          cobra.ArbitraryArgs,
		RunE:          helpOrUnknown,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, cmd.CommandPath())
	})
	root.AddCommand(
		newUpCommand(),
		newMountCommand(),
		newCSICommand(),
		newEnclosureCommand(),
		newServerCommand(),
		newFormatCommand(),
		newFrontendCommand(),
		newStatusCommand(),
		newTopCommand(),
		newHistoryCommand(),
		newFsckCommand(),
		newMkdirCommand(),
		newChownCommand(),
		newKeyCommand(),
		newExportCommand(),
		newProjectCommand(),
		newDuCommand(),
		newFindCommand(),
		newRmCommand(),
		newTrashCommand(),
		newSnapshotCommand(),
		newCloneCommand(),
		newJobsCommand(),
		newReplicateCommand(),
		newRestoreCommand(),
		newImportCommand(),
		newAddressCommand(),
		newLocksCommand(),
		newGrowCommand(),
		newDrainCommand(),
		newReplaceCommand(),
		newReaddressCommand(),
		newDeclareLostCommand(),
		newAdoptCommand(),
		newRecoverCommand(),
		newUpgradeCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	return root
}
