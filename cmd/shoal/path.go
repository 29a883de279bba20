package main

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
)

// withPath is withStack for a command on a PATH, which it checks before it joins the cluster.
func (t *target) withPath(cmd *cobra.Command, as role, arg string, use func(context.Context, *frontend.Stack, string) error) error {
	clean, err := pathInCluster(arg)
	if err != nil {
		return err
	}
	return t.withStack(cmd, as, func(ctx context.Context, s *frontend.Stack) error { return use(ctx, s, clean) })
}

// pathInCluster checks a command's PATH, and cleans it.
func pathInCluster(arg string) (string, error) {
	if !path.IsAbs(arg) {
		return "", fmt.Errorf("%q is not absolute; give the path from the cluster's root, such as /bucket/directory", arg)
	}
	for name := range strings.SplitSeq(arg, "/") {
		if name == ".." {
			return "", fmt.Errorf("%q has a \"..\"; give the path without it", arg)
		}
		if len(name) > fs.MaxName {
			return "", fmt.Errorf("a name in the path has %d bytes; give at most %d", len(name), fs.MaxName)
		}
	}
	return path.Clean(arg), nil
}

// explainPath says what to do about the failure of a command on a path.
func explainPath(p string, err error) error {
	switch p = printablePath(p); {
	case errors.Is(err, fs.ErrNotFound):
		return fmt.Errorf("%s does not exist; give the path from the cluster's root, not from a mount point", p)
	case errors.Is(err, fs.ErrNotDir):
		return fmt.Errorf("%s is or passes through something that is not a directory; symbolic links are not followed, so give the real path", p)
	}
	return fmt.Errorf("%s: %w", p, err)
}

// namesOf splits an absolute path into its names.
func namesOf(absolute string) ([]string, error) {
	if !path.IsAbs(absolute) {
		return nil, fmt.Errorf("%q is not an absolute path; give one such as /corpus", absolute)
	}
	names := strings.FieldsFunc(path.Clean(absolute), func(c rune) bool { return c == '/' })
	for _, name := range names {
		if len(name) > fs.MaxName {
			return nil, fmt.Errorf("a name in that path is too long; keep each within %d bytes", fs.MaxName)
		}
	}
	return names, nil
}
