package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fsck"
)

// maxProblemsShown keeps a report on a badly damaged cluster readable.
const maxProblemsShown = 100

func newFsckCommand() *cobra.Command {
	var t target
	var asJSON, repair bool
	cmd := &cobra.Command{
		Use:   "fsck",
		Short: "Check every page, name, link count, extent and parity block",
		Long: `Reads everything in the cluster, which may be serving, and names damaged files by
path. It exits with 0 only if nothing is damaged and every copy is sound.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				checker := fsck.Checker{Session: s.Session, DB: s.DB, Data: s.Data, FS: s.FS, Repair: repair}
				report, err := checker.Run(ctx)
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
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&repair, "repair", false, "mend pages, link counts and names; unreachable files go to /lost+found")
	t.register(cmd)
	return cmd
}

func printReport(r fsck.Report) {
	fmt.Printf("%s: %d files, %d directories, %d bytes, %d metadata pages\n", r.Verdict, r.Files, r.Directories, r.Bytes, r.Pages)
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
	case fsck.Damaged:
		fmt.Println("Bring back any missing hardware first. Then run 'shoal fsck --repair', and restore the files that it still names.")
	}
}
