package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/frontend"
	"shoal/internal/fs"
	"shoal/internal/project"
)

func newProjectCommand() *cobra.Command {
	var t target
	cmd := group("project", "Manage projects: directory trees with usage, a quota and a trash", newProjectAddCommand(&t), newProjectListCommand(&t))
	t.register(cmd)
	return cmd
}

func newProjectAddCommand(t *target) *cobra.Command {
	var quota quotaFlag
	var settings settingsFlags
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "add PATH [--quota SIZE] [--held-limit SIZE] [--trash DURATION] [--weight N] [--bandwidth SIZE] [--operations N]",
		Short: "Make a directory a project, or change a project's settings",
		Long: `Make a directory a project, or change a project's settings.

The directory is made if need be. Files that are in it already are added while clients
go on using them. The project is listed as "counting" until its quota is in force, and
only then does the command return. A setting that is not named stays as it is.`,
		Example: "  shoal project add /vision --quota 500TiB --trash 7d\n  shoal project add /scratch --weight 25 --bandwidth 10GiB --operations 50000",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			top, err := pathInCluster(args[0])
			if err != nil {
				return err
			}
			if top == "/" {
				return errors.New("the root cannot be a project; name a directory below it")
			}
			changeOthers, err := settings.change(cmd)
			if err != nil {
				return err
			}
			change := func(s *project.Settings) {
				if cmd.Flags().Changed("quota") {
					s.Quota = int64(quota)
				}
				changeOthers(s)
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				notice := time.AfterFunc(time.Second/2, func() {
					fmt.Fprintf(os.Stderr, "%s: counting; a quota is in force only once this command has returned\n", printablePath(top))
				})
				added, err := s.FS.AddProject(ctx, top, change)
				notice.Stop()
				if errors.Is(err, fs.ErrNested) {
					return fmt.Errorf("%w; choose a directory beside it", err)
				}
				if err != nil {
					return explainPath(top, err)
				}
				if asJSON {
					return printJSON(admin.ReportProject(added))
				}
				return printProjects([]fs.Project{added}, false)
			})
		},
	}
	f := cmd.Flags()
	// --quota keeps one project from filling the cluster, or its metadata. It is off because no size suits every project. Turn
	// it on where teams share the space. A project with a quota and a trash cost checkpoints 1.5% more
	// operations; the quota alone was not measured. See journal/design/usage.md and metadata-quotas.md.
	f.Var(&quota, "quota", "refuse writers once the project holds this much, or none")
	settings.register(cmd)
	f.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newProjectListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the projects, and what they use",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				projects, err := s.FS.SurveyedProjects(ctx)
				if err != nil {
					return err
				}
				return printProjects(projects, asJSON)
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func printProjects(projects []fs.Project, asJSON bool) error {
	var reports []admin.ProjectReport
	for _, p := range projects {
		reports = append(reports, admin.ReportProject(p))
	}
	return printList(reports, asJSON, "PATH\tUSED\tQUOTA\tFILES\tIN TRASH\tKEPT FOR\tSTATE\tWEIGHT\tBYTES/S\tOPS/S\tHELD\tHELD LIMIT", func(r admin.ProjectReport) string {
		quota, trash := quotaFlag(r.Quota), periodFlag(r.TrashSeconds*float64(time.Second))
		bandwidth, operations := quotaFlag(r.Bandwidth), countFlag(r.Operations)
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s",
			printablePath(r.Path), inBytes(r.Bytes), &quota, humanize.Comma(r.Files), inBytes(r.TrashBytes), &trash, r.State, r.Weight, &bandwidth, &operations,
			inBytes(r.HeldBytes), new(quotaFlag(r.HeldLimit)))
	})
}

func inBytes(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

// printablePath keeps a name that a user has chosen from taking over an operator's terminal.
func printablePath(p string) string {
	if quoted := strconv.Quote(p); quoted[1:len(quoted)-1] != p {
		return quoted
	}
	return p
}

// none is how a flag turns a setting off.
const none = "none"

// A quotaFlag is a byteSize, or none.
type quotaFlag int64

func (q *quotaFlag) Type() string { return "size" }

func (q *quotaFlag) String() string {
	if *q == 0 {
		return none
	}
	return inBytes(int64(*q))
}

func (q *quotaFlag) Set(text string) error {
	if text == none {
		*q = 0
		return nil
	}
	if err := (*byteSize)(q).Set(text); err != nil {
		return fmt.Errorf("%w, or none", err)
	}
	return nil
}

// A heldLimitFlag is a quotaFlag, or the word quota.
type heldLimitFlag int64

func (h *heldLimitFlag) Type() string { return "size" }

func (h *heldLimitFlag) String() string {
	switch *h {
	case 0:
		return "quota"
	case project.Unlimited:
		return none
	}
	return inBytes(int64(*h))
}

func (h *heldLimitFlag) Set(text string) error {
	switch text {
	case "quota":
		*h = 0
	case none:
		*h = project.Unlimited
	default:
		return (*quotaFlag)(h).Set(text)
	}
	return nil
}

// A countFlag is a positive number, or none.
type countFlag int64

func (c *countFlag) Type() string { return "number" }

func (c *countFlag) String() string {
	if *c == 0 {
		return none
	}
	return humanize.Comma(int64(*c))
}

func (c *countFlag) Set(text string) error {
	if text == none {
		*c = 0
		return nil
	}
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 1 {
		return errors.New("want a whole number from 1 up, or none")
	}
	*c = countFlag(n)
	return nil
}

// A periodFlag is a duration, a number of days such as 7d, or none.
type periodFlag time.Duration

const (
	oneDay    = 24 * time.Hour
	maxPeriod = 3650 * oneDay
)

func (p *periodFlag) Type() string { return "duration" }

func (p *periodFlag) String() string {
	switch d := time.Duration(*p); {
	case d == 0:
		return none
	case d%oneDay == 0:
		return fmt.Sprintf("%dd", d/oneDay)
	default:
		return d.String()
	}
}

func (p *periodFlag) Set(text string) error {
	d, err := time.ParseDuration(text)
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		d = time.Duration(days) * oneDay
	}
	if text == none {
		d, err = 0, nil
	}
	if err != nil || d < 0 || d > maxPeriod {
		return errors.New("want a time such as 30m, 12h or 7d, up to ten years, or none")
	}
	*p = periodFlag(d)
	return nil
}
