package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/s3"
)

func newSnapshotCommand() *cobra.Command {
	var t target
	cmd := group("snapshot", "Manage snapshots: read-only copies of a project at one instant",
		newSnapshotCreateCommand(&t), newSnapshotListCommand(&t), newSnapshotDiffCommand(&t), newSnapshotCheckLinksCommand(&t),
		newSnapshotHeadersCommand(&t), newSnapshotDeleteCommand(&t))
	t.register(cmd)
	return cmd
}

func newSnapshotCreateCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "create PROJECT NAME",
		Short: "Freeze a project as it is now",
		Long: `Freeze a project as it is now.

The snapshot has all that was saved before the command, and nothing that was begun after
it. No bytes are copied, and clients carry on. Its files are then at PROJECT/.snapshot/NAME,
over NFS, the native mount and S3.`,
		Example: "  shoal snapshot create /vision v3",
		Args:    wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withProject(cmd, member, args[0], func(ctx context.Context, files *fs.FS, top projectTop) error {
				if _, _, err := files.Lookup(ctx, fs.Caller{}, top.ino, fs.SnapshotsName); err == nil {
					return fmt.Errorf("its entry %s would hide the snapshots; rename that first", fs.SnapshotsName)
				}
				made, err := files.CreateSnapshot(ctx, top.ino, args[1])
				if err != nil {
					return err
				}
				if asJSON {
					return printJSON(top.report(made))
				}
				fmt.Println(printablePath(top.report(made).Path))
				return nil
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newSnapshotListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list PROJECT",
		Short: "List a project's snapshots, the oldest first",
		Long: `List a project's snapshots, the oldest first.

HOLDS is the data that is in a snapshot, and in no later one or live file. Deleting
the oldest frees that much. The front-ends measure it in the background.`,
		Args: wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withProject(cmd, observer, args[0], func(ctx context.Context, files *fs.FS, top projectTop) error {
				snapshots, err := files.Snapshots(ctx, top.ino)
				if err != nil {
					return err
				}
				var reports []snapshotReport
				for _, s := range snapshots {
					reports = append(reports, top.report(s))
				}
				return printList(reports, asJSON, "NAME\tCREATED\tHOLDS", func(r snapshotReport) string {
					return fmt.Sprintf("%s\t%s\t%s", printablePath(r.Name), r.Created.Format(time.RFC3339), inBytes(r.Bytes))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newSnapshotDiffCommand(t *target) *cobra.Command {
	var asJSON, toSend, toRemove, asObjects bool
	var options fs.DiffOptions
	cmd := &cobra.Command{
		Use:   "diff PROJECT FROM TO",
		Short: "List the paths that differ between two snapshots",
		Long: `List the paths that differ between two snapshots.

Each is added, removed or changed. A file that has been renamed is removed under its old
path, and added under the new. In the table, a renamed directory is one line. For programs
it is removed and added with all its contents, unless --json is given with --renames.

The command reads only the metadata that has changed, and no data. With --objects or --full,
or if a snapshot is from before the feature change-marks, it reads all the metadata of both.`,
		Example: "  shoal snapshot diff /vision v2 v3",
		Args:    wantArgs(3, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("renames") {
				options.Renames = !asJSON && !toSend && !toRemove
			}
			return t.withProject(cmd, observer, args[0], func(ctx context.Context, files *fs.FS, top projectTop) (err error) {
				var found []fs.Difference
				if asObjects {
					found, err = files.DiffObjects(ctx, top.ino, args[1], args[2])
				} else {
					found, err = files.DiffSnapshots(ctx, top.ino, args[1], args[2], options)
				}
				switch {
				case err != nil:
					return err
				case toSend:
					return printPaths(found, fs.Added, fs.Changed)
				case toRemove:
					return printPaths(found, fs.Removed)
				}
				return printList(found, asJSON, "CHANGE\tPATH", func(d fs.Difference) string {
					if d.Change == fs.Renamed {
						return fmt.Sprintf("%s\t%s -> %s", d.Change, printablePath(d.From), printablePath(d.Path))
					}
					return fmt.Sprintf("%s\t%s", d.Change, printablePath(d.Path))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&toSend, "to-send", false, "print only the added and changed paths, each followed by a zero byte, as for tar --null")
	cmd.Flags().BoolVar(&toRemove, "to-remove", false, "the same for the removed paths")
	cmd.Flags().BoolVar(&asObjects, "objects", false, "compare what S3 serves, so that a symbolic link changes with the file that it leads to")
	cmd.Flags().BoolVar(&options.Renames, "renames", false, "report a renamed directory as one change (default true for the table)")
	cmd.Flags().BoolVar(&options.Full, "full", false, "read all the metadata of both snapshots, and report no renames")
	cmd.MarkFlagsMutuallyExclusive("json", "to-send", "to-remove")
	cmd.MarkFlagsMutuallyExclusive("renames", "to-send", "to-remove")
	return cmd
}

func printPaths(found []fs.Difference, kinds ...fs.ChangeKind) error {
	out := bufio.NewWriter(os.Stdout)
	for _, d := range found {
		if slices.Contains(kinds, d.Change) {
			fmt.Fprint(out, d.Path, "\x00")
		}
	}
	return out.Flush()
}

func newSnapshotCheckLinksCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:   "check-links PROJECT NAME",
		Short: "Name the links that S3 follows in the bucket, but not in a snapshot",
		Long: `Name the links that S3 follows in the bucket, but not in a snapshot.

They lead to files outside the project, so a backup over S3 lacks them. The command
fails if there are any. It reads all the snapshot's directories.`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withProject(cmd, observer, args[0], func(ctx context.Context, files *fs.FS, top projectTop) error {
				links, err := files.LinksOutOf(ctx, top.ino, args[1])
				if err != nil || len(links) == 0 {
					return err
				}
				for _, link := range links {
					fmt.Println(printablePath(path.Join(top.path, link)))
				}
				return errors.New("those links lead out of the snapshot, so S3 does not serve them there; replace them with copies, or back up with tar")
			})
		},
	}
}

func newSnapshotHeadersCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:   "headers PROJECT NAME",
		Short: "List the headers that S3 keeps with a snapshot's objects",
		Long: `List the headers that S3 keeps with a snapshot's objects.

Each line is JSON, with a path, a header's name in lower case, and its value. A backup can
check by them what its tool has left out. The command reads all the snapshot's metadata.`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withProject(cmd, observer, args[0], func(ctx context.Context, files *fs.FS, top projectTop) error {
				out := bufio.NewWriter(os.Stdout)
				lines := json.NewEncoder(out)
				err := files.EachObjectIn(ctx, top.ino, args[1], func(below string, o fs.Object) error {
					for _, h := range s3.StoredHeaders(&o) {
						line := map[string]string{"path": path.Join(top.path, below), "name": strings.ToLower(h.Key), "value": h.Value}
						if err := lines.Encode(line); err != nil {
							return err
						}
					}
					return nil
				})
				return errors.Join(err, out.Flush())
			})
		},
	}
}

func newSnapshotDeleteCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "delete PROJECT NAME",
		Short: "Delete a snapshot",
		Long: `Delete a snapshot.

Programs that are reading it get errors. The front-ends then free what only it has held.`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withProject(cmd, member, args[0], func(ctx context.Context, files *fs.FS, top projectTop) error {
				if err := files.DeleteSnapshot(ctx, top.ino, args[1]); err != nil || !asJSON {
					return err
				}
				return printJSON(map[string]string{"deleted": args[1]})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// A projectTop is the PROJECT of a command.
type projectTop struct {
	path string
	ino  fs.Ino
}

type snapshotReport struct {
	Name    string    `json:"name"`
	Path    string    `json:"path"`
	Created time.Time `json:"created"`
	Bytes   int64     `json:"bytes"`
}

func (top projectTop) report(s fs.Snapshot) snapshotReport {
	return snapshotReport{s.Name, path.Join(top.path, fs.SnapshotsName, s.Name), s.Created.Std().UTC(), s.Bytes}
}

// withProject is withStack for a command on a project's snapshots. It says what to do about a failure.
func (t *target) withProject(cmd *cobra.Command, as role, arg string, do func(context.Context, *fs.FS, projectTop) error) error {
	return t.withPath(cmd, as, arg, func(ctx context.Context, s *frontend.Stack, top string) error {
		return inProject(ctx, s.FS, top, do)
	})
}

func inProject(ctx context.Context, files *fs.FS, top string, do func(context.Context, *fs.FS, projectTop) error) error {
	found, err := files.Find(ctx, fs.Caller{}, top)
	if err == nil && found.Project != found.Ino {
		err = fs.ErrNotProjectTop
	}
	if err == nil {
		err = do(ctx, files, projectTop{top, found.Ino})
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, fs.ErrNotProjectTop):
		err = fmt.Errorf("%w; name one that 'shoal project list' shows, or make it one with 'shoal project add'", err)
	case errors.Is(err, fs.ErrProjectNotReady):
		err = fmt.Errorf("%w; wait until 'shoal project list' shows it as ok", err)
	case errors.Is(err, fs.ErrSnapshotUnsettled):
		err = fmt.Errorf("%w; a front-end undoes a killed command within about 10 s, so try again then", err)
	case errors.Is(err, fs.ErrNoSnapshot), errors.Is(err, fs.ErrSnapshotExists), errors.Is(err, fs.ErrTooManySnapshots):
		err = fmt.Errorf("%w; see 'shoal snapshot list'", err)
	}
	return explainPath(top, err)
}

// findFiles finds a file or a tree, which may be in a snapshot.
func findFiles(ctx context.Context, files *fs.FS, path string) (fs.Located, error) {
	found, err := files.FindAcross(ctx, fs.Caller{}, fs.Root, path)
	if err == nil && !found.Realm.IsLive() && found.Realm.Snapshot == 0 {
		err = errors.New("name one of its snapshots; see 'shoal snapshot list'")
	}
	return found, err
}
