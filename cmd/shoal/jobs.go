package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/job"
)

func newJobsCommand() *cobra.Command {
	var t target
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "jobs",
		Short: "List and cancel the long work that the front-ends share",
		Long: `Lists the long work that the front-ends share: taking removed trees apart, freeing
snapshots, clones, lifecycle rules, adding projects, and fsck. A job is listed once it has
taken a second, and for a minute after its end.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				list, err := s.FS.Jobs().List(ctx)
				if err != nil {
					return err
				}
				return printJobs(list, s.Session.Now(), asJSON)
			})
		},
	}
	t.register(cmd)
	cmd.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.AddCommand(newJobsCancelCommand(&t, &asJSON))
	return cmd
}

func newJobsCancelCommand(t *target, asJSON *bool) *cobra.Command {
	return &cobra.Command{
		Use:   "cancel ID",
		Short: "Stop a job",
		Long: `Stops a job, and returns once nobody works on it. What it has done stays done.

What is left of a removed tree comes back under its name. A clone or an fsck fails, and a
clone leaves nothing. The front-ends begin any other job again after an hour.`,
		Args: wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id, err := strconv.ParseUint(args[0], 16, 64)
			if err != nil {
				return fmt.Errorf("%q is not the ID of a job; 'shoal jobs' lists them", args[0])
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				ended, err := s.FS.Jobs().Cancel(ctx, job.ID(id))
				if errors.Is(err, job.ErrNotRunning) {
					return fmt.Errorf("%s: %w; 'shoal jobs' lists them", args[0], err)
				}
				if err != nil {
					return err
				}
				return printJobs([]job.Status{ended}, s.Session.Now(), *asJSON)
			})
		},
	}
}

type jobRow struct {
	ID      string    `json:"id"`
	Kind    job.Kind  `json:"kind"`
	Subject string    `json:"subject"`
	State   job.State `json:"state"`
	Reason  string    `json:"reason,omitempty"`
	Began   time.Time `json:"began"`
	Seconds float64   `json:"seconds"`
	Items   int64     `json:"items"`
	Bytes   int64     `json:"bytes"`
	Ranges  int       `json:"ranges"`
	Workers int       `json:"workers"`
}

func printJobs(list []job.Status, now time.Time, asJSON bool) error {
	rows := make([]jobRow, len(list))
	for i, s := range list {
		until := s.Ended
		if until.IsZero() {
			until = now
		}
		rows[i] = jobRow{
			ID: s.ID.String(), Kind: s.Kind, Subject: s.Subject, State: s.State, Reason: s.Reason, Began: s.Began.UTC(),
			Seconds: max(until.Sub(s.Began), 0).Seconds(), Items: s.Items, Bytes: s.Bytes, Ranges: s.Ranges, Workers: s.Workers,
		}
	}
	return printList(rows, asJSON, "ID\tKIND\tSTATE\tFOR\tITEMS\tRANGES\tWORKERS\tSUBJECT", func(r jobRow) string {
		subject := printablePath(r.Subject)
		if r.Reason != "" {
			subject += ": " + printablePath(r.Reason)
		}
		took := time.Duration(r.Seconds) * time.Second
		return fmt.Sprintf("%s\t%s\t%s\t%v\t%s\t%d\t%d\t%s", r.ID, r.Kind, r.State, took, humanize.Comma(r.Items), r.Ranges, r.Workers, subject)
	})
}
