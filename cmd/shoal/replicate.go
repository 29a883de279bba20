package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/replica"
)

const aboutURL = `URL is s3://BUCKET/PREFIX, in the store that AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY lead to.`

func newReplicateCommand() *cobra.Command {
	var t target
	var asJSON bool
	cmd := group("replicate", "Keep copies of projects in any S3 store",
		newReplicateRunCommand(&t, &asJSON), newReplicateAddCommand(&t, &asJSON), newReplicateRemoveCommand(&t, &asJSON),
		newReplicatePruneCommand(&t, &asJSON), newReplicateListCommand(&t, &asJSON), newReplicateCopiesCommand(&asJSON), newReplicateVerifyCommand(&asJSON))
	t.register(cmd)
	cmd.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newReplicateRunCommand(t *target, asJSON *bool) *cobra.Command {
	var o replica.Options
	cmd := &cobra.Command{
		Use:   "run PROJECT URL",
		Short: "Bring the copy at a URL up to a new snapshot",
		Long: `Bring the copy at a URL up to a new snapshot.

Only what has changed since the last copy is sent. The snapshot is kept for the next run.
If a run is killed, the earlier copies stay whole, and the next run goes on with its work.

` + aboutURL,
		Example: "  shoal replicate run /vision s3://vault/vision --keep 48",
		Args:    wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			to, store, err := openStore(args[1])
			if err != nil {
				return err
			}
			if o.Keep < 0 {
				return errors.New("--keep cannot be negative")
			}
			return t.withReplicas(cmd, args[0], func(ctx context.Context, source replica.Source, top fs.Ino) error {
				report, err := source.Run(ctx, top, to, store, o)
				if err != nil {
					return explainRun(err)
				}
				if *asJSON {
					return printJSON(report)
				}
				fmt.Printf("copy %d has %s; sent %s\n", report.Number, describeCopy(report.Copy), inBytes(report.SentBytes))
				return nil
			})
		},
	}
	cmd.Flags().IntVar(&o.Keep, "keep", 0, "delete the oldest copies until so many are left (default that of the schedule, or all)")
	cmd.Flags().BoolVar(&o.Full, "full", false, "send everything, and rely on nothing that the store has")
	return cmd
}

func explainRun(err error) error {
	if errors.Is(err, replica.ErrDamaged) {
		return fmt.Errorf("%w; make a copy that relies on no other with 'shoal replicate run --full'", err)
	}
	return err
}

func newReplicatePruneCommand(t *target, asJSON *bool) *cobra.Command {
	var keep int
	cmd := &cobra.Command{
		Use:   "prune PROJECT URL --keep N",
		Short: "Delete the oldest copies, without making a new one",
		Long: `Delete the oldest copies, without making a new one.

A run deletes copies only once it has made its own, which it cannot if the store is full.

` + aboutURL,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, store, err := openStore(args[1])
			if err != nil {
				return err
			}
			if keep < 1 {
				return errors.New("say how many copies to leave, with --keep of at least 1")
			}
			return t.withReplicas(cmd, args[0], func(ctx context.Context, source replica.Source, top fs.Ino) error {
				expired, err := source.Prune(ctx, top, store, keep)
				if err != nil {
					return explainRun(err)
				}
				if *asJSON {
					return printJSON(map[string]int{"expired": expired})
				}
				fmt.Printf("copies deleted: %d\n", expired)
				return nil
			})
		},
	}
	cmd.Flags().IntVar(&keep, "keep", 0, "how many copies to leave")
	return cmd
}

func describeCopy(c replica.Copy) string {
	return fmt.Sprintf("%s in %s files, as of %s", inBytes(c.Bytes), humanize.Comma(c.Files), c.Created.Format(time.RFC3339))
}

func newReplicateAddCommand(t *target, asJSON *bool) *cobra.Command {
	var every time.Duration
	var keep int
	cmd := &cobra.Command{
		Use:   "add PROJECT URL",
		Short: "Have the front-ends copy a project on a schedule",
		Long: `Have the front-ends copy a project on a schedule.

The first copy begins within seconds. The keys are kept in the cluster, encrypted. Run the
command again to change them, or the schedule. 'shoal status' says when a copy is behind.

` + aboutURL,
		Example: "  shoal replicate add /vision s3://vault/vision --every 1h --keep 48",
		Args:    wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			to, store, err := openStore(args[1])
			if err != nil {
				return err
			}
			if every < time.Second || keep < 1 {
				return errors.New("--every must be at least 1s, and --keep at least 1")
			}
			return t.withReplicas(cmd, args[0], func(ctx context.Context, source replica.Source, top fs.Ino) error {
				if err := source.Schedule(ctx, t.key, top, to, store, every, keep); err != nil {
					return err
				}
				return printReplicas(ctx, source, *asJSON)
			})
		},
	}
	cmd.Flags().DurationVar(&every, "every", time.Hour, "the time from one copy's snapshot to the next")
	cmd.Flags().IntVar(&keep, "keep", 48, "how many copies to keep")
	return cmd
}

func newReplicateRemoveCommand(t *target, asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "remove PROJECT URL",
		Short: "End a schedule, and leave its copies",
		Long: `End a schedule, and leave its copies.

The snapshot that was kept for the next copy is deleted, so that one would send everything.`,
		Args: wantArgs(2, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			url, err := replica.CleanURL(args[1])
			if err != nil {
				return err
			}
			return t.withReplicas(cmd, args[0], func(ctx context.Context, source replica.Source, top fs.Ino) error {
				if err := source.Unschedule(ctx, top, url); err != nil || !*asJSON {
					return err
				}
				return printJSON(map[string]string{"removed": url})
			})
		},
	}
}

func newReplicateListCommand(t *target, asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the schedules, and how they are going",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				return printReplicas(ctx, s.Replicas(), *asJSON)
			})
		},
	}
}

func printReplicas(ctx context.Context, source replica.Source, asJSON bool) error {
	replicas, err := replica.Schedules(ctx, source.DB)
	projects, projectsErr := source.FS.Projects(ctx)
	if err = cmp.Or(err, projectsErr); err != nil {
		return err
	}
	reports := admin.ReportReplicas(replicas, projects, source.Session.Now())
	return printList(reports, asJSON, "PROJECT\tURL\tEVERY\tKEEP\tNEWEST\tSTATE", func(r admin.ReplicaReport) string {
		newest, state := "none", r.State
		if !r.Newest.IsZero() {
			newest = r.Newest.Format(time.RFC3339)
		}
		if r.Failure != "" {
			state += ": " + printablePath(r.Failure)
		}
		every := time.Duration(r.EverySeconds * float64(time.Second))
		return fmt.Sprintf("%s\t%s\t%v\t%d\t%s\t%s", printablePath(r.Project), printablePath(r.URL), every, r.Keep, newest, state)
	})
}

func newReplicateCopiesCommand(asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "copies URL",
		Short: "List the copies at a URL, the oldest first",
		Long:  "List the copies at a URL, the oldest first. It needs no cluster.\n\n" + aboutURL,
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, store, err := openStore(args[0])
			if err != nil {
				return err
			}
			copies, err := replica.Copies(cmd.Context(), store)
			if err != nil && copies == nil {
				return err
			}
			return errors.Join(err, printList(copies, *asJSON, "COPY\tCREATED\tPROJECT\tSIZE\tFILES", func(c replica.Copy) string {
				return fmt.Sprintf("%d\t%s\t%s\t%s\t%s", c.Number, c.Created.Format(time.RFC3339), printablePath(c.Path), inBytes(c.Bytes), humanize.Comma(c.Files))
			}))
		},
	}
}

func newReplicateVerifyCommand(asJSON *bool) *cobra.Command {
	var choice replica.Choice
	cmd := &cobra.Command{
		Use:   "verify URL",
		Short: "Read all that a restore would, and check it",
		Long:  "Read all that a restore would, and check it. It needs no cluster, and stops at the first damage.\n\n" + aboutURL,
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			_, store, err := openStore(args[0])
			if err != nil {
				return err
			}
			read, err := replica.Verify(cmd.Context(), store, choice)
			if err != nil {
				return explainCopy(err)
			}
			if *asJSON {
				return printJSON(read)
			}
			fmt.Printf("copy %d is sound: %s\n", read.Number, describeCopy(read))
			return nil
		},
	}
	registerChoice(cmd, &choice)
	return cmd
}

// withReplicas is withProject for a command on a project's replicas.
func (t *target) withReplicas(cmd *cobra.Command, arg string, do func(context.Context, replica.Source, fs.Ino) error) error {
	return t.withPath(cmd, member, arg, func(ctx context.Context, s *frontend.Stack, path string) error {
		return inProject(ctx, s.FS, path, func(ctx context.Context, _ *fs.FS, top projectTop) error { return do(ctx, s.Replicas(), top.ino) })
	})
}
