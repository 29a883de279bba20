package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/frontend"
)

const (
	watchInterval = time.Second
	clearScreen   = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	var t target
	var asJSON, watch, hardware, allUp bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Say whether the data is safe, and what to do if not",
		Long: `Gives a verdict, then the figures, then each problem with a code and a next step.
It asks the enclosures, so it works when no front-end does. It exits with 0 only
if the cluster serves and has its full redundancy.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			monitor, closeMonitor, err := t.monitor(cmd)
			if err != nil {
				return err
			}
			defer closeMonitor()
			monitor.MeasureDrives = hardware
			if watch {
				return watchStatus(cmd.Context(), monitor, asJSON)
			}
			s := monitor.Status(cmd.Context())
			switch {
			case asJSON:
				err = printJSON(s)
			case hardware:
				err = printHardware(s)
			default:
				fmt.Print(s.Text(colourful()))
			}
			if err == nil && (!s.Healthy || allUp && !s.AllUp()) {
				return errReported
			}
			return err
		},
	}
	f := cmd.Flags()
	f.BoolVar(&asJSON, "json", false, "print JSON; with --watch, a line a second")
	f.BoolVarP(&watch, "watch", "w", false, "keep the report up to date until interrupted")
	f.BoolVar(&hardware, "hardware", false, "list every node and drive; it takes longer, to learn how full each is")
	f.BoolVar(&allUp, "all-up", false, "also exit with 1 while an enclosure or a drive is down, though what it held has been rebuilt")
	cmd.MarkFlagsMutuallyExclusive("watch", "hardware")
	cmd.MarkFlagsMutuallyExclusive("watch", "all-up")
	t.register(cmd)
	return cmd
}

// monitor returns a monitor that has begun to join, as an observer. Joining and looking
// at the hardware each wait a second for a dead enclosure, so they go side by side.
func (t *target) monitor(cmd *cobra.Command) (_ *admin.Monitor, close func(), _ error) {
	f, err := t.fabric()
	if err != nil {
		return nil, nil, err
	}
	life, stop := context.WithCancel(cmd.Context())
	join := func() *joining { return startJoining(life, f, t.sessionOptions(cmd, observer)) }
	latest := join()
	layers := func(ctx context.Context) (admin.Layers, error) {
		if latest.hasFailed() {
			latest = join()
		}
		return latest.await(ctx)
	}
	return &admin.Monitor{Fabric: f, Seeds: t.seeds, Layers: layers}, func() {
		stop()
		if <-latest.done; latest.err == nil {
			latest.stack.Close()
		}
	}, nil
}

// A joining is a stack that is being opened. Its other fields are set once done is closed.
type joining struct {
	done  chan struct{}
	stack *frontend.Stack
	err   error
}

func startJoining(ctx context.Context, f fabric.Fabric, o cluster.Options) *joining {
	j := &joining{done: make(chan struct{})}
	go func() {
		defer close(j.done)
		ctx, cancel := context.WithTimeout(ctx, toolJoinTimeout)
		defer cancel()
		j.stack, j.err = frontend.Open(ctx, f, o, toolHints)
	}()
	return j
}

// hasFailed reports whether the stack could not be opened, or its session has ended since.
func (j *joining) hasFailed() bool {
	select {
	case <-j.done:
		return j.err != nil || j.stack.Session.Context().Err() != nil
	default:
		return false
	}
}

func (j *joining) await(ctx context.Context) (admin.Layers, error) {
	select {
	case <-ctx.Done():
		return admin.Layers{}, context.Cause(ctx)
	case <-j.done:
	}
	if j.err != nil {
		return admin.Layers{}, j.err
	}
	return j.stack.Layers(), nil
}

func watchStatus(ctx context.Context, monitor *admin.Monitor, asJSON bool) error {
	for ticks := time.Tick(watchInterval); ; {
		switch s := monitor.Status(ctx); {
		case ctx.Err() != nil:
			return nil
		case asJSON:
			json.NewEncoder(os.Stdout).Encode(s)
		case isTerminal(os.Stdout):
			fmt.Print(clearScreen + s.Text(colourful()))
		default:
			fmt.Printf("%s\n%s\n", s.Time.Local().Format(time.TimeOnly), s.Text(false))
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func printHardware(s admin.Status) error {
	if len(s.Enclosures) == 0 {
		fmt.Print(s.Text(colourful()))
		return nil
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tRELEASE\tSIZE\tFULL\tWHERE")
	for _, e := range s.Enclosures {
		fmt.Fprintf(table, "%s\t%s\t%s\t\t\t\n", e.Name, e.State, e.Release)
		for _, p := range e.Paths {
			fmt.Fprintf(table, "  server\t%s\t%s\t\t\t%s\n", p.State, p.Release, p.Addr)
		}
		for _, d := range e.Drives {
			size, fill, where := "", "", d.Path
			if d.Size > 0 {
				size = admin.Size(d.Size)
			}
			if d.Fill != nil {
				fill = fmt.Sprintf("%.0f%%", 100**d.Fill)
			}
			if d.Error != "" {
				where += " (" + d.Error + ")"
			}
			fmt.Fprintf(table, "  %s\t%s\t\t%s\t%s\t%s\n", d.Name, d.State, size, fill, where)
		}
	}
	for _, f := range s.Frontends {
		fmt.Fprintf(table, "%s\t%s\t%s\t\t\t\n", f.Name, f.State, f.Release)
	}
	return table.Flush()
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }
func colourful() bool            { return isTerminal(os.Stdout) && os.Getenv("NO_COLOR") == "" }
