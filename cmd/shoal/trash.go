package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
)

func newTrashCommand() *cobra.Command {
	var t target
	cmd := group("trash", "List, restore or empty what has been deleted in projects",
		newTrashListCommand(&t), newTrashRestoreCommand(&t), newTrashEmptyCommand(&t))
	t.register(cmd)
	return cmd
}

type trashReport struct {
	Path      string    `json:"path"`
	Directory bool      `json:"directory"`
	Bytes     int64     `json:"bytes"`
	UID       uint32    `json:"uid"`
	Deleted   time.Time `json:"deleted"`
	Expires   time.Time `json:"expires"`
}

func (r trashReport) row() string {
	name := printablePath(r.Path)
	if r.Directory && !strings.HasSuffix(r.Path, "/") { // The key of a directory has its slash already.
		name += "/"
	}
	return fmt.Sprintf("%s\t%s\t%d\t%s\t%s", r.Deleted.Format(time.RFC3339), r.Expires.Format(time.RFC3339), r.UID, inBytes(r.Bytes), name)
}

func newTrashListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list [PATH]",
		Short: "List what can be restored at a path or below it",
		Args:  wantArgs(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withPath(cmd, observer, append(args, "/")[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				items, err := s.FS.Trash(ctx, path)
				if err != nil {
					return err
				}
				reports := make([]trashReport, len(items))
				for i, item := range items {
					reports[i] = trashReport{item.Path, item.Kind == fs.Directory, item.Length, item.UID, item.Deleted.Std(), item.Expires.Std()}
				}
				return printList(reports, asJSON, "DELETED\tEXPIRES\tOWNER\tSIZE\tPATH", trashReport.row)
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newTrashRestoreCommand(t *target) *cobra.Command {
	var since, before momentFlag
	var replace, resume, afresh, asJSON bool
	var journals string
	cmd := &cobra.Command{
		Use:   "restore PATH",
		Short: "Put back what was last deleted at a path, and below it",
		Long: `Put back what was last deleted at a path, and below it.

If PATH is a file that has been replaced, the two versions change places: the newer goes
to the trash. Below PATH, a name that is in use is left alone unless --replace is given.

What programs have deleted on purpose, such as a database's journal, can do harm if it comes
back. So if the files were deleted on several occasions, --since must say which are meant.
Scratch files, whose names come and go, are restored only by their own paths. If other files
may be journals, nothing is restored: they are listed, and --journals says what to do with them.

If a restore is interrupted, the same command carries on. If more has been deleted there
since, one with --since, --before or --replace must also be given --resume or --afresh.`,
		Example: "  shoal trash restore /vision/checkpoints/step-1000\n  shoal trash restore /vision/labels --since 2h --replace",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			choice, isKnown := journalChoices[journals]
			if !isKnown {
				return fmt.Errorf("--journals takes ask, leave or restore, and not %q", journals)
			}
			return t.withPath(cmd, member, args[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				options := fs.RestoreOptions{
					Since: since.at, Before: before.at, Period: since.text + "/" + before.text,
					Replace: replace, Resume: resume, Afresh: afresh, UndoesOneMistake: true, Journals: choice,
				}
				var printErr error
				options.Report = func(done fs.Restoration) { printErr = printRestoration(done, asJSON) }
				done, err := s.FS.Restore(ctx, path, options)
				if several, isUnclear := errors.AsType[*fs.SeveralOccasions](err); isUnclear {
					return explainOccasions(several)
				}
				if possible, isUnclear := errors.AsType[*fs.PossibleJournals](err); isUnclear {
					return explainJournals(possible)
				}
				if errors.Is(err, fs.ErrNotFound) && done.Scratch != nil {
					return fmt.Errorf("nothing was restored: the trash holds only scratch files there, such as %s, which are restored by their own paths", printablePath(done.Scratch[0]))
				}
				if errors.Is(err, fs.ErrNotFound) {
					return fmt.Errorf("the trash holds nothing to restore at %s; 'shoal trash list' shows what it holds", printablePath(path))
				}
				if errors.Is(err, fs.ErrAmbiguousRestore) {
					return fmt.Errorf("nothing was restored: %w; add --resume to finish the earlier one, or --afresh to forget it and choose again", err)
				}
				if errors.Is(err, fs.ErrPutBackAside) || errors.Is(err, fs.ErrNothingToResume) {
					return err
				}
				if err != nil && afresh {
					return fmt.Errorf("%w; run the command again without --afresh to restore the rest", err)
				}
				if err != nil {
					return fmt.Errorf("%w; run the command again to restore the rest", err)
				}
				if printErr == nil && done.Doubtful != nil {
					return fmt.Errorf("the rest is back, but scratch files such as %s stayed in the trash, and may have been in use when they were deleted; if one was, as a database's log is while that is open, or its journal during a commit, restore it by its own path before anything is opened", printablePath(done.Doubtful[0]))
				}
				if printErr == nil && done.MayBeIncomplete {
					return errors.New("some of what was deleted there may be missing, since its time in the trash had ended, or the trash was emptied, before the restore could keep it; the restore has ended, and to run it again could undo it")
				}
				if printErr != nil || done.Unlinkable == nil {
					return printErr
				}
				return fmt.Errorf("%s hard links such as %s could not be restored, since their files have been deleted for good or moved to another project",
					humanize.Comma(int64(len(done.Unlinkable))), printablePath(done.Unlinkable[0]))
			})
		},
	}
	f := cmd.Flags()
	f.Var(&since, "since", "only what was deleted since this time, or since this long ago")
	f.Var(&before, "before", "only what was deleted before this time, or longer ago than this")
	f.BoolVar(&replace, "replace", false, "also bring back replaced files below PATH, and send their successors to the trash")
	f.StringVar(&journals, "journals", "ask", "what to do with files that may be programs' journals: ask, leave or restore")
	f.BoolVar(&resume, "resume", false, "only finish the interrupted restore that had this path and these options")
	f.BoolVar(&afresh, "afresh", false, "forget that restore, and choose again")
	cmd.MarkFlagsMutuallyExclusive("resume", "afresh")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func explainOccasions(s *fs.SeveralOccasions) error {
	asFlag := func(t fs.Time) string { return t.Std().UTC().Format(time.RFC3339) } // It rounds down.
	return fmt.Errorf("nothing was restored, since %w, such as %s; give --since %s for the last occasion, or --since %s for all; 'shoal trash list' shows what went when",
		s, printablePath(s.Example), asFlag(s.Last), asFlag(s.First))
}

var journalChoices = map[string]fs.JournalChoice{"ask": fs.AskAboutJournals, "leave": fs.LeaveJournals, "restore": fs.RestoreJournals}

func explainJournals(p *fs.PossibleJournals) error {
	var list strings.Builder
	for _, path := range p.Paths {
		fmt.Fprintf(&list, "\n  %s", printablePath(path))
	}
	return fmt.Errorf("nothing was restored, since %w; a journal that comes back can undo a commit; give --journals leave to restore the rest, or --journals restore for these too:%s", p, &list)
}

// printRestoration fails if nothing at all could be put back.
func printRestoration(done fs.Restoration, asJSON bool) error {
	if done.Files+done.Directories == 0 && len(done.Skipped) > 0 {
		return fmt.Errorf("nothing was restored, since names such as %s are in use; move those away, or give --replace for files", printablePath(done.Skipped[0]))
	}
	if asJSON {
		return printJSON(map[string]any{
			"files": done.Files, "directories": done.Directories, "bytes": done.Bytes, "skipped": append([]string{}, done.Skipped...),
			"resumed": done.Resumed != 0, "scratch": append([]string{}, done.Scratch...),
		})
	}
	if done.Resumed != 0 {
		fmt.Printf("finished the restore that began at %s\n", done.Resumed.Std().Format(time.RFC3339))
	}
	fmt.Printf("restored %s files (%s) and %s directories\n", humanize.Comma(done.Files), inBytes(done.Bytes), humanize.Comma(done.Directories))
	if len(done.Skipped) > 0 {
		fmt.Printf("%s stayed in the trash, since names such as %s are in use\n", humanize.Comma(int64(len(done.Skipped))), printablePath(done.Skipped[0]))
	}
	for _, path := range done.Scratch {
		fmt.Printf("left the scratch file %s in the trash; if it is wanted, restore it by its own path\n", printablePath(path))
	}
	return nil
}

func newTrashEmptyCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "empty PATH",
		Short: "Delete for good what is in the trash at a path or below it",
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withPath(cmd, member, args[0], func(ctx context.Context, s *frontend.Stack, path string) error {
				done, err := s.FS.EmptyTrash(ctx, path)
				freed := done.Freed
				switch {
				case err != nil:
					return err
				case asJSON:
					return printJSON(map[string]any{"items": freed.TrashItems, "bytes": freed.TrashBytes, "left": append([]string{}, done.LeftAside...)})
				}
				fmt.Printf("deleted %s items (%s)\n", humanize.Comma(freed.TrashItems), inBytes(freed.TrashBytes))
				for _, aside := range done.LeftAside {
					fmt.Printf("left the trash of %s, which was put back under that name; to delete it too, empty that path\n", printablePath(aside))
				}
				return nil
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// A momentFlag is a time as 'trash list' prints it, or a period that ends now.
type momentFlag struct {
	at   fs.Time
	text string
}

func (m *momentFlag) Type() string { return "time" }

func (m *momentFlag) String() string { return m.text }

func (m *momentFlag) Set(text string) error {
	moment, err := time.Parse(time.RFC3339, text)
	if ago := new(periodFlag); err != nil && text != none && ago.Set(text) == nil {
		moment, err = time.Now().Add(-time.Duration(*ago)), nil
	}
	if err != nil || time.Since(moment).Abs() > 2*maxPeriod {
		return errors.New("want a time such as 2027-01-05T09:00:00Z, or how long ago, such as 90m or 2d")
	}
	*m = momentFlag{fs.Time(moment.UnixNano()), text}
	return nil
}
