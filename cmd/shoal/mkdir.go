package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
)

// ownerFlags say whose a file is, and who may use it.
type ownerFlags struct {
	uid, gid uint32
	mode     string
}

func (o *ownerFlags) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.Uint32Var(&o.uid, "uid", 0, "user that owns it")
	f.Uint32Var(&o.gid, "gid", 0, "group that owns it")
	f.StringVar(&o.mode, "mode", "", "permissions in `octal`, such as 2775")
}

// parse returns the names in a command's PATH, and the change that its flags ask for.
func (o *ownerFlags) parse(cmd *cobra.Command, arg string) ([]string, fs.Change, error) {
	names, err := namesOf(arg)
	if err != nil {
		return nil, fs.Change{}, err
	}
	change, err := o.change(cmd)
	return names, change, err
}

// change holds only what the operator has given.
func (o *ownerFlags) change(cmd *cobra.Command) (change fs.Change, _ error) {
	if cmd.Flags().Changed("uid") {
		change.UID = &o.uid
	}
	if cmd.Flags().Changed("gid") {
		change.GID = &o.gid
	}
	if cmd.Flags().Changed("mode") {
		const modeBits = 12
		mode, err := strconv.ParseUint(o.mode, 8, modeBits)
		if err != nil {
			return change, fmt.Errorf("--mode %q is not a mode; give one in octal, such as 755 or 2775", o.mode)
		}
		change.Mode = new(uint32(mode))
	}
	return change, nil
}

func newMkdirCommand() *cobra.Command {
	var t target
	var owner ownerFlags
	cmd := &cobra.Command{
		Use:   "mkdir PATH",
		Short: "Make a directory or a bucket, with no need of a mount",
		Long: `Makes a directory, and any that are missing above it. The flags apply only to the
last, which is otherwise root's, with mode 755. A directory at the top is a bucket.`,
		Example: "  shoal mkdir /checkpoints --uid 1000 --gid 1000 --mode 2775",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			names, change, err := owner.parse(cmd, args[0])
			if err != nil {
				return err
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				return makeDirectories(ctx, s.FS, names, change)
			})
		},
	}
	owner.register(cmd)
	t.register(cmd)
	return cmd
}

func makeDirectories(ctx context.Context, files *fs.FS, names []string, last fs.Change) error {
	dir, isNew := fs.Root, false
	for i, name := range names {
		spec := fs.Spec{Kind: fs.Directory}
		if i == len(names)-1 {
			spec.Attrs = last
		}
		if spec.Attrs.Mode == nil {
			spec.Attrs.Mode = new(uint32(0o755))
		}
		found, _, err := files.Lookup(ctx, fs.Caller{}, dir, name)
		isNew = errors.Is(err, fs.ErrNotFound)
		if isNew {
			found, _, err = files.Create(ctx, fs.Caller{}, dir, name, spec)
		}
		reached := "/" + path.Join(names[:i+1]...)
		if err != nil {
			return fmt.Errorf("%s: %w", reached, err)
		}
		if found.Kind != fs.Directory {
			return fmt.Errorf("%s is not a directory; choose another path", reached)
		}
		dir = found.Ino
	}
	if !isNew {
		return fmt.Errorf("/%s exists already; 'shoal chown' changes its owner and mode", path.Join(names...))
	}
	return nil
}

func newChownCommand() *cobra.Command {
	var t target
	var owner ownerFlags
	cmd := &cobra.Command{
		Use:     "chown PATH",
		Short:   "Set the owner, group or mode of one file or directory",
		Example: "  shoal chown /corpus --uid 1000 --gid 1000",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			names, change, err := owner.parse(cmd, args[0])
			if err != nil {
				return err
			}
			if change == (fs.Change{}) {
				return errors.New("there is nothing to change; give --uid, --gid or --mode")
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				return changeOwner(ctx, s.FS, names, change)
			})
		},
	}
	owner.register(cmd)
	t.register(cmd)
	return cmd
}

// changeOwner follows no symbolic link, since any user may have planted one.
func changeOwner(ctx context.Context, files *fs.FS, names []string, change fs.Change) error {
	ino := fs.Root
	for i, name := range names {
		found, _, err := files.Lookup(ctx, fs.Caller{}, ino, name)
		if errors.Is(err, fs.ErrNotFound) || errors.Is(err, fs.ErrNotDir) {
			return fmt.Errorf("/%s does not exist; check the path, or use 'shoal mkdir'", path.Join(names[:i+1]...))
		}
		if err != nil {
			return err
		}
		ino = found.Ino
	}
	_, err := files.SetAttr(ctx, fs.Caller{}, ino, change)
	return err
}
