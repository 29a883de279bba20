package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/frontend"
	"shoal/internal/history"
	"shoal/internal/txn"
)

// recordPatience is how long a record waits for the cluster, before it goes into this machine's file.
const recordPatience = 3 * time.Second

// recorded runs a command's work between its two records. db is nil if the command has no session that can write.
func (t *target) recorded(ctx context.Context, db *txn.DB, work func() error) error {
	now := time.Now()
	if db != nil {
		now = db.Now()
	}
	r := history.Begin(now, commandWords())
	t.record(ctx, db, r)
	err := work()
	t.record(ctx, db, r.End(err))
	return err
}

// commandWords holds no secret, since every command takes those from a file, the environment or its input.
func commandWords() []string { return append([]string{"shoal"}, commandLine()...) }

// record never stops a command, which may be the one that mends the cluster, or makes room in it.
func (t *target) record(ctx context.Context, db *txn.DB, r history.Record) {
	if db != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordPatience)
		defer cancel()
		if history.Store(ctx, db, r) == nil {
			return
		}
	}
	if err := t.historyFile().Append(r); err != nil && r.Outcome == history.Unfinished {
		fmt.Fprintln(os.Stderr, "shoal: warning: this command may leave no record:", err)
	}
}

func (t *target) historyFile() history.File {
	return history.FileBeside(cmp.Or(t.keyFile, defaultKeyFile))
}

// recordLate copies a record into the cluster, for a command that has worked without a session that can write.
// If that fails, this machine's file has the record.
func (t *target) recordLate(cmd *cobra.Command, r history.Record) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), recordPatience)
	defer cancel()
	s, err := join(t, cmd, func(_ context.Context, f fabric.Fabric) (*frontend.Stack, error) {
		return frontend.Open(ctx, f, t.sessionOptions(cmd, member), toolHints)
	})
	if err == nil {
		defer s.Close()
		_ = history.Store(ctx, s.DB, r)
	}
}

// A changeRecord is that of a command that changes the map. It begins once the change is confirmed.
type changeRecord struct {
	begun *history.Record
	// staysLocal is set if no session should join just for the record.
	staysLocal bool
}

func (c *changeFlags) beginRecord(ctx context.Context, after *cluster.Map) {
	c.staysLocal = c.staysLocal || !after.Has(cluster.History)
	if c.begun == nil {
		c.begun = new(history.Begin(time.Now(), commandWords()))
		c.record(ctx, nil, *c.begun)
	}
}

// endRecord wraps a command's RunE.
func (c *changeFlags) endRecord(run func(*cobra.Command, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		err := run(cmd, args)
		if c.begun == nil {
			return err
		}
		c.record(cmd.Context(), nil, c.begun.End(err))
		if !c.staysLocal {
			c.recordLate(cmd, c.begun.End(err))
		}
		return err
	}
}
