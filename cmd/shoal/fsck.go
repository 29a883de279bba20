package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/frontend"
	"shoal/internal/fsck"
)

const (
	// maxProblemsShown keeps a report on a badly damaged cluster readable.
	maxProblemsShown = 100

	defaultFsckPatience = 30 * time.Second
	// A check is looked in on every lookInterval, and its progress is shown at
	// every looksPerLine'th look.
	lookInterval = time.Second
	looksPerLine = 5
)

func newFsckCommand() *cobra.Command {
	var t target
	var asJSON, repair bool
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check every page, name, link count, extent and parity block",
		Long: `Reads everything in the cluster, which may be serving, and names damaged files by
path. It exits with 0 only if nothing is damaged and no copy is bad or missing. Only
'shoal status' knows whether a drive that has restarted is trusted again.

Progress goes to standard error, and so does what the check is waiting for.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			report, err := t.fsck(cmd, &fsck.Checker{Repair: repair}, patience, !asJSON || isTerminal(os.Stderr))
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(report)
			} else {
				printReport(report)
			}
			if err == nil && report.Verdict != fsck.Clean {
				return errReported
			}
			return err
		},
	}
	cmd.Flags().DurationVar(&patience, "patience", defaultFsckPatience, "how long to wait for metadata that is out of reach")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	// --repair mends what the check finds; there is no gain to measure. It is off so that a check changes
	// nothing. Turn it on after reading a report, once every drive that can come back has. See
	// journal/bugs/write1-repair-with-records-missing.md.
	cmd.Flags().BoolVar(&repair, "repair", false, "mend pages, link counts and names; unreachable files go to /lost+found")
	t.register(cmd)
	return cmd
}

// fsck joins the cluster and runs the checker, for as long as that gets anywhere.
func (t *target) fsck(cmd *cobra.Command, c *fsck.Checker, patience time.Duration, showProgress bool) (report fsck.Report, _ error) {
	f, err := t.fabric()
	if err != nil {
		return report, err
	}
	ctx, giveUp := context.WithCancelCause(cmd.Context())
	defer giveUp(nil)
	go func() {
		giveUp(oversee(ctx, c, &admin.Monitor{Fabric: f, Seeds: t.seeds}, patience, showProgress))
	}()

	s, err := frontend.OpenWithin(ctx, patience+toolJoinTimeout, f, t.sessionOptions(cmd, migrator), toolHints)
	if err == nil {
		defer s.Close()
		c.Session, c.DB, c.Data, c.FS = s.Session, s.DB, s.Data, s.FS
		check := func() (err error) {
			report, err = c.Run(ctx)
			return err
		}
		if c.Repair {
			err = t.recorded(ctx, s.DB, check)
		} else {
			err = check()
		}
	} else {
		err = fmt.Errorf("%w; 'shoal status' says what is wrong", err)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return report, err
}

// oversee says how a check is getting on. It returns when ctx ends, or with the
// obstacle that has held the check up for too long.
func oversee(ctx context.Context, c *fsck.Checker, monitor *admin.Monitor, patience time.Duration, showProgress bool) error {
	var last fsck.Progress
	var told admin.Problem
	moved := time.Now()
	for look := 1; ; look++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(lookInterval):
		}
		if now := c.Progress(); now != last {
			last, told, moved = now, admin.Problem{}, time.Now()
			if showProgress && look%looksPerLine == 0 {
				fmt.Fprintf(os.Stderr, "checked %v\n", now)
			}
			continue
		}
		switch obstacle, found := monitor.Obstacle(ctx); {
		case !found || ctx.Err() != nil:
			moved = time.Now() // it is only slow
		case time.Since(moved) >= patience:
			return fmt.Errorf("gave up after %v, with the check unfinished: %s: %s. %s", patience, obstacle.Code, obstacle.Message, obstacle.Next)
		case obstacle != told:
			told = obstacle
			fmt.Fprintf(os.Stderr, "waiting for up to %v: %s: %s\n", patience, obstacle.Code, obstacle.Message)
		}
	}
}

func printReport(r fsck.Report) {
	fmt.Printf("%s: %d files, %d directories, %d bytes, %d metadata pages\n", r.Verdict, r.Files, r.Directories, r.Bytes, r.Pages)
	if r.Versions > 0 {
		fmt.Printf("%d old versions of records are kept for snapshots and clones\n", r.Versions)
	}
	if r.Lingering > 0 {
		fmt.Printf("%d deleted files (%d bytes) will be freed once no native mount has them open\n", r.Lingering, r.LingeringBytes)
	}
	if r.Repaired > 0 {
		fmt.Printf("repaired %d problems\n", r.Repaired)
	}
	for i, p := range r.Problems {
		if i == maxProblemsShown {
			fmt.Printf("  and %d more; --json lists them all\n", len(r.Problems)-i)
			break
		}
		if p.Path != "" {
			p.Detail = p.Path + ": " + p.Detail
		}
		fmt.Printf("  %-16s %s\n", p.Fault, p.Detail)
	}
	switch r.Verdict {
	case fsck.Degraded:
		fmt.Println("No data is lost. Running front-ends will restore the copies; 'shoal status' shows their progress.")
	case fsck.Unavailable:
		fmt.Println("These need drives that are silent or lost, and may be sound. Bring those back, or run 'shoal declare-lost' on them. Then check again.")
	case fsck.Damaged:
		fmt.Println("Bring back any missing hardware first. Then run 'shoal fsck --repair', and restore the files that it still names.")
	}
}
