package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/find"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/project"
)

func newDuCommand() *cobra.Command {
	var t target
	var asJSON bool
	var count int
	var by string
	cmd := &cobra.Command{
		Use:   "du PATH [--top N [--by directory|owner|file]]",
		Short: "Say how many bytes and files are below a path",
		Long: `Say how many bytes and files are below a path.

For a project the answer comes at once, and is a few seconds old. Any other directory is
walked. Bytes are the lengths of the files, and files are all but the directories.

With --top it always walks, and lists the subdirectories, owners or files with the most bytes.`,
		Example: "  shoal du /vision --top 20 --by owner",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			isRanking := cmd.Flags().Changed("top") || cmd.Flags().Changed("by")
			if isRanking && (count < 1 || !slices.Contains([]find.Grouping{find.ByDirectory, find.ByOwner, find.ByFile}, find.Grouping(by))) {
				return errors.New("give --top a number from 1 up, and --by directory, owner or file")
			}
			return t.withPath(cmd, observer, args[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				if isRanking {
					return printTopShares(ctx, s.FS, path, find.Grouping(by), count, asJSON)
				}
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
	cmd.Flags().IntVar(&count, "top", 0, "list so many of the largest")
	cmd.Flags().StringVar(&by, "by", string(find.ByDirectory), "what --top lists: directory, owner or file")
	return cmd
}

func printTopShares(ctx context.Context, files *fs.FS, path string, by find.Grouping, count int, asJSON bool) error {
	top, err := findFiles(ctx, files, path)
	if err != nil {
		return explainPath(path, err)
	}
	prepareHeap(searchHeadroom, searchHeadroom)
	shares, total, err := find.Top(ctx, files, path, top, by, count, find.Limits{})
	if err != nil {
		return explainPath(path, err)
	}
	if asJSON {
		return printJSON(map[string]any{"bytes": total.Bytes, "files": total.Files, "top": append([]find.Share{}, shares...)})
	}
	total.Name = "(all)"
	return printList(append(shares, total), false, "SIZE\tFILES\t"+strings.ToUpper(string(by)), func(s find.Share) string {
		return fmt.Sprintf("%s\t%s\t%s", inBytes(s.Bytes), humanize.Comma(s.Files), printablePath(s.Name))
	})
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
