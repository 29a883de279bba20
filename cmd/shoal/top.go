package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"shoal/internal/activity"
	"shoal/internal/admin"
	"shoal/internal/cluster"
)

const (
	defaultTopRows = 20
	topTimeout     = 20 * time.Second
)

type topFlags struct {
	target
	asJSON, once bool
	tables       []string
	rows         int
}

func newTopCommand() *cobra.Command {
	var o topFlags
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show who is loading the cluster, and where requests wait",
		Long: `Lists the busiest clients, users, keys and projects of the last ten seconds, over
all front-ends. On a terminal it keeps the lists up to date until it is interrupted.

Above the lists it says where requests wait, and names any enclosure or front-end that
is holding the others up.

Rows are ranked by their bytes, with each request counting as 64 KiB more.`,
		Example: "  shoal top\n  shoal top --by client --rows 50 --once\n  shoal top --by frontend,enclosure",
		Args:    wantArgs(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return o.run(cmd) },
	}
	f := cmd.Flags()
	f.BoolVar(&o.asJSON, "json", false, "print one report as JSON, with every list")
	f.BoolVar(&o.once, "once", false, "print one report, even on a terminal")
	f.StringSliceVar(&o.tables, "by", admin.UsualTopTables(), "the `lists` to show; there are also frontend and enclosure")
	f.IntVar(&o.rows, "rows", defaultTopRows, "most rows in each list; on a terminal, the default is what fits")
	o.register(cmd)
	return cmd
}

func (o *topFlags) run(cmd *cobra.Command) error {
	if o.rows < 1 {
		return errors.New("--rows is too small; give 1 or more")
	}
	known := admin.TopTables()
	if len(o.tables) == 0 || slices.ContainsFunc(o.tables, func(name string) bool { return !slices.Contains(known, name) }) {
		return fmt.Errorf("--by %q is not understood; give one or more of %s", strings.Join(o.tables, ","), strings.Join(known, ", "))
	}
	s, err := o.observe(cmd)
	if err != nil {
		return err
	}
	defer s.Close()
	if !o.asJSON && !o.once && isTerminal(os.Stdout) {
		return o.watch(cmd, s)
	}
	report, err := o.collect(cmd.Context(), s)
	if err != nil {
		return err
	}
	if o.asJSON {
		return printJSON(report)
	}
	fmt.Print(admin.TopText(report, o.tables))
	return nil
}

func (o *topFlags) collect(ctx context.Context, s *cluster.Session) (activity.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, topTimeout)
	defer cancel()
	report, err := activity.Collect(ctx, s, o.rows)
	if err != nil {
		return report, fmt.Errorf("%w; 'shoal status' says what is wrong", err)
	}
	return report, nil
}

func (o *topFlags) watch(cmd *cobra.Command, s *cluster.Session) error {
	ctx := cmd.Context()
	for {
		if _, height, err := term.GetSize(int(os.Stdout.Fd())); err == nil && !cmd.Flags().Changed("rows") {
			o.rows = admin.TopRowsThatFit(height, len(o.tables))
		}
		report, err := o.collect(ctx, s)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		fmt.Print(clearScreen + admin.TopText(report, o.tables))
		select {
		case <-time.After(activity.Interval):
		case <-ctx.Done():
			return nil
		}
	}
}
