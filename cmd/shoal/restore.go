package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/replica"
)

func newRestoreCommand() *cobra.Command {
	var t target
	var choice replica.Choice
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "restore URL PATH",
		Short: "Make a path from a copy that 'shoal replicate' has made",
		Long: `Make a path from a copy that 'shoal replicate' has made, in this cluster or another.

PATH must not exist, and appears only when it is whole. A whole copy becomes a project with
the settings that it had, unless PATH lies in one.

` + aboutURL,
		Example: `  shoal restore s3://vault/vision /vision
  shoal restore s3://vault/vision /vision/labels.old --copy 17 --only labels`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, store, err := openStore(args[0])
			if err != nil {
				return err
			}
			return t.withPath(cmd, member, args[1], func(ctx context.Context, s *frontend.Stack, path string) error {
				if path == "/" {
					return errors.New("the root exists; give the whole of the new path")
				}
				made, err := replica.Restore(ctx, s.FS, store, choice, path)
				if err != nil {
					return explainCopy(err)
				}
				if asJSON {
					return printJSON(made)
				}
				fmt.Printf("restored from copy %d: %s\n", made.Number, describeCopy(made))
				return nil
			})
		},
	}
	t.register(cmd)
	registerChoice(cmd, &choice)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func registerChoice(cmd *cobra.Command, c *replica.Choice) {
	cmd.Flags().Uint64Var(&c.Number, "copy", 0, "the copy's `number`, from 'shoal replicate copies' (default the newest)")
	cmd.Flags().StringVar(&c.Path, "only", "", "just this file or tree, by its `path` below the project's top")
}

func openStore(url string) (replica.Target, replica.Store, error) {
	t, err := replica.TargetFrom(url, os.Getenv)
	if err != nil {
		return t, nil, err
	}
	store, err := t.Open()
	return t, store, err
}

// explainCopy says what to do about a failure to read a copy.
func explainCopy(err error) error {
	switch {
	case errors.Is(err, replica.ErrNoCopy):
		return fmt.Errorf("%w at that URL; see 'shoal replicate copies'", err)
	case errors.Is(err, replica.ErrDamaged):
		return fmt.Errorf("%w; another --copy, or --only a part, may be sound, and 'shoal replicate run --full' makes one that is", err)
	case errors.Is(err, replica.ErrExpired):
		return fmt.Errorf("%w; take a newer one, or have its schedule --keep more", err)
	case errors.Is(err, fs.ErrExists):
		return fmt.Errorf("%w; give the whole of a new path", err)
	}
	return err
}
