package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
)

func newCloneCommand() *cobra.Command {
	var t target
	var replace, asJSON bool
	cmd := &cobra.Command{
		Use:   "clone [--replace] SOURCE TARGET",
		Short: "Copy a file or a tree without copying its bytes",
		Long: `Copy a file or a tree without copying its bytes.

TARGET is the new path, and must not exist. It gets SOURCE as that is at one instant, with
its owners, modes and times. SOURCE may be in a snapshot. Afterwards either can be changed
or deleted without affecting the other.`,
		Example: `  shoal clone /vision/checkpoints/step-1000 /models/v2
  shoal clone --replace /vision/.snapshot/v3/config.yaml /vision/config.yaml`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			from, badSource := pathInCluster(args[0])
			to, badTarget := pathInCluster(args[1])
			if err := cmp.Or(badSource, badTarget); err != nil {
				return err
			}
			if to == "/" {
				return errors.New("the root exists; give the whole of the new path")
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				made, err := clone(ctx, s.FS, from, to, replace)
				if err != nil {
					return err
				}
				if asJSON {
					return printJSON(made)
				}
				fmt.Printf("cloned %s in %s files\n", inBytes(made.Bytes), humanize.Comma(made.Files))
				return nil
			})
		},
	}
	t.register(cmd)
	cmd.Flags().BoolVar(&replace, "replace", false, "let a file take the place of one at TARGET")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func clone(ctx context.Context, files *fs.FS, from, to string, replace bool) (made fs.Cloned, _ error) {
	if _, err := findFiles(ctx, files, from); err != nil {
		return made, explainPath(from, err)
	}
	dir, err := files.FindAcross(ctx, fs.Caller{}, fs.Root, path.Dir(to))
	if err == nil && !dir.Realm.IsLive() {
		err = fs.ErrReadOnly
	}
	if err != nil {
		return made, explainPath(path.Dir(to), err)
	}
	made, err = files.ClonePath(ctx, from, dir.Ino, path.Base(to), replace)
	switch {
	case err == nil:
		return made, nil
	case errors.Is(err, fs.ErrExists):
		err = fmt.Errorf("%w; give the whole of a new path, or --replace for a file", err)
	case errors.Is(err, fs.ErrIsDir):
		err = errors.New("only a file can replace a file; clone to a new path, and rename that")
	case errors.Is(err, fs.ErrStale), errors.Is(err, fs.ErrNotFound):
		err = errors.New("the source, or the target's directory, has been deleted meanwhile")
	}
	return made, explainPath(to, err)
}
