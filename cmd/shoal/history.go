package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/history"
)

func newHistoryCommand() *cobra.Command {
	var t target
	var since periodFlag
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "history",
		Short: "List who has run each command that changes the cluster",
		Long: `List who has run each command that changes the cluster, the oldest first.

The cluster keeps these records for 400 days. One that it could not take is in a file beside
the cluster's key on the machine that ran the command, and is shown only there, as "local".`,
		Example: "  shoal history --since 24h",
		Args:    wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var from time.Time
			if since > 0 {
				from = time.Now().Add(-time.Duration(since))
			}
			var shared []history.Record
			err := t.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) (err error) {
				ctx, cancel := context.WithTimeout(ctx, historyPatience)
				defer cancel()
				shared, err = history.Load(ctx, s.DB, from)
				return err
			})
			if err != nil {
				err = fmt.Errorf("the cluster's own records are missing from the list: %w", err)
			}
			local, localErr := t.historyFile().Load(from)
			records := history.Merge(shared, local)
			return errors.Join(err, localErr, printList(records, asJSON, "TIME\tUSER\tHOST\tOUTCOME\tCOMMAND", describeRecord))
		},
	}
	t.register(cmd)
	cmd.Flags().Var(&since, "since", "only the commands of the last `duration`, such as 24h or 7d")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON, with the error of each command that has failed")
	return cmd
}

// historyPatience bounds the wait for metadata that is out of reach, after which this machine's records are still shown.
const historyPatience = time.Minute

func describeRecord(r history.Record) string {
	user, outcome := r.User, string(r.Outcome)
	if r.Login != "" {
		user = r.Login + " as " + r.User
	}
	if r.IsLocal {
		outcome += ", local"
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", r.Time.Format(time.RFC3339), printablePath(user), printablePath(r.Host), outcome, r.Command)
}
