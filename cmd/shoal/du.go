package main

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/project"
)

func newDuCommand() *cobra.Command {
	var t target
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "du PATH",
		Short: "Say how many bytes and files are below a path",
		Long: `Say how many bytes and files are below a path.

For a project the answer comes at once, and is a few seconds old. Any other directory is
walked. Bytes are the lengths of the files, and files are all but the directories.`,
		Args: wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withPath(cmd, observer, args[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				usage, err := measurePath(ctx, s.FS, path)
				if err != nil {
					return explainPath(path, err)
				}
				if asJSON {
					return printJSON(usage)
				}
				fmt.Printf("%s in %s files\n", inBytes(usage.Bytes), humanize.Comma(usage.Files))
				if usage.TrashItems > 0 {
					fmt.Printf("%s more in %s items of trash\n", inBytes(usage.TrashBytes), humanize.Comma(usage.TrashItems))
				}
				if usage.LingeringBytes > 0 {
					fmt.Printf("%s more in deleted files that are still open\n", inBytes(usage.LingeringBytes))
				}
				if usage.Snapshots > 0 {
					fmt.Printf("%s more in %d snapshots\n", inBytes(usage.SnapshotBytes), usage.Snapshots)
				}
				return nil
			})
		},
	}
	t.register(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

type duReport struct {
	project.Usage
	fs.SnapshotUsage
}

func measurePath(ctx context.Context, files *fs.FS, path string) (report duReport, _ error) {
	found, err := findFiles(ctx, files, path)
	if err != nil {
		return report, err
	}
	err = files.In(ctx, found.Realm, func(ctx context.Context) (err error) {
		report.Usage, err = files.DiskUsage(ctx, found.Ino)
		return err
	})
	if err != nil || !found.Realm.IsLive() {
		return report, err
	}
	snapshots, err := files.SnapshotUsage(ctx)
	report.SnapshotUsage = snapshots[found.Ino]
	return report, err
}
