package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/importer"
	"shoal/internal/replica"
)

// importHeadroom spares collections, each of which scans the stacks of a thousand tasks.
const importHeadroom = 192 << 20

func newImportCommand() *cobra.Command {
	var t target
	var part, owner string
	var asJSON bool
	o := importer.Options{Progress: new(importer.Progress)}
	o.Report = func(path string, problem error) { fmt.Fprintf(os.Stderr, "%q: %v\n", path, problem) }
	cmd := &cobra.Command{
		Use:   "import SOURCE PATH",
		Short: "Bring in a local directory or a bucket, with owners, modes and times",
		Long: `Bring in a local directory or a bucket, with owners, modes and times.

Run it again to resume, or to catch up. It replaces only files that it has imported from SOURCE,
and that nobody has changed since. It deletes nothing. It names all that it leaves out, and then fails.

SOURCE is a directory, or a URL.
` + aboutURL,
		Example: `  shoal import /lustre/home /home
  shoal import s3://old/corpus /corpus --verify
  shoal import /lustre/corpus /corpus --part 1/2   # and 2/2 on another machine`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			p := &o.Part
			if !scansAs(part, "%d/%d", &p.Number, &p.Of) || p.Number < 1 || p.Number > p.Of || p.Of > importer.MaxParts {
				return fmt.Errorf("give --part as NUMBER/COUNT, from 1/COUNT to COUNT/COUNT, with a COUNT of at most %d", importer.MaxParts)
			}
			source, err := openSource(args[0], owner)
			if err != nil {
				return err
			}
			prepareHeap(importHeadroom, importHeadroom)
			return t.withPath(cmd, member, args[1], func(ctx context.Context, s *frontend.Stack, path string) error {
				stop := showImportProgress(o.Progress)
				counts, err := importer.Run(ctx, s.FS, source, path, o)
				stop()
				if err != nil && !errors.Is(err, importer.ErrIncomplete) {
					return explainPath(path, err)
				}
				if !asJSON {
					fmt.Println(describeImport(counts))
				} else if err := printJSON(counts); err != nil {
					return err
				}
				if err != nil {
					return fmt.Errorf("%w; see the problems above, %d in all", err, counts.Problems)
				}
				return nil
			})
		},
	}
	t.register(cmd)
	f := cmd.Flags()
	f.BoolVar(&o.Verify, "verify", false, "read every file back, and compare it with the source")
	f.StringVar(&part, "part", "1/1", "this importer's share, as `NUMBER/COUNT`; run one for each number")
	f.StringVar(&owner, "owner", "", "`UID:GID` for a bucket's directories, and objects whose metadata names no owner (default 0:0)")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// scansAs is fmt.Sscanf, but allows nothing after the format.
func scansAs(text, format string, into ...any) bool {
	_, err := fmt.Sscanf(text+"\n", format+"\n", into...)
	return err == nil
}

func openSource(arg, ownerFlag string) (importer.Source, error) {
	if !strings.Contains(arg, "://") {
		if ownerFlag != "" {
			return nil, errors.New("--owner is for a bucket; a directory's files keep their owners")
		}
		return importer.Directory(arg)
	}
	var owner importer.Owner
	if ownerFlag != "" && !scansAs(ownerFlag, "%d:%d", &owner.UID, &owner.GID) {
		return nil, errors.New("give --owner as UID:GID, in numbers")
	}
	t, err := replica.TargetFrom(arg, os.Getenv)
	if err != nil {
		return nil, err
	}
	objects, err := t.OpenObjects()
	return importer.Bucket(t.URL, objects, owner), err
}

const importProgressPeriod = 5 * time.Second

func showImportProgress(p *importer.Progress) (stop func()) {
	done := make(chan struct{})
	go func() {
		for before := (importer.Counts{}); ; {
			select {
			case <-done:
				return
			case <-time.After(importProgressPeriod):
			}
			now, seconds := p.Counts(), int64(importProgressPeriod/time.Second)
			files := now.Files + now.Unchanged - before.Files - before.Unchanged
			fmt.Fprintf(os.Stderr, "%s; %d files/s, %s/s\n", describeImport(now), files/seconds, inBytes((now.Bytes-before.Bytes)/seconds))
			before = now
		}
	}()
	return func() { done <- struct{}{} }
}

func describeImport(c importer.Counts) string {
	text := fmt.Sprintf("imported %d files, %s; %d unchanged", c.Files, inBytes(c.Bytes), c.Unchanged)
	if c.Verified > 0 {
		text += "; verified " + inBytes(c.Verified)
	}
	if c.LostACLs > 0 {
		text += fmt.Sprintf("; %d without their ACLs", c.LostACLs)
	}
	return text
}
