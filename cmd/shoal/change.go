package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"shoal/internal/admin"
	"shoal/internal/cluster"
)

// changeFlags are those of the commands that change the hardware. Each shows
// what it would do, and does it only once that is confirmed.
type changeFlags struct {
	target
	yes bool
	changeRecord
}

// register must follow the setting of cmd.RunE.
func (c *changeFlags) register(cmd *cobra.Command) {
	cmd.RunE = c.endRecord(cmd.RunE)
	cmd.Flags().BoolVarP(&c.yes, "yes", "y", false, "go ahead without asking")
	c.target.register(cmd)
}

// apply previews a change, with the given remarks, and makes it once confirmed.
func (c *changeFlags) apply(ctx context.Context, s *cluster.Session, change cluster.Change, remarks ...string) (*cluster.Preview, error) {
	apply := func() error {
		_, err := s.Apply(ctx, change)
		return err
	}
	return c.applyWith(ctx, s, change, apply, remarks...)
}

// applyWith is apply, for a caller that makes the change itself.
func (c *changeFlags) applyWith(ctx context.Context, s *cluster.Session, change cluster.Change, apply func() error, remarks ...string) (*cluster.Preview, error) {
	p, err := s.Preview(ctx, change)
	if err != nil {
		return nil, err
	}
	if len(p.Steps) == 0 {
		fmt.Println("The map has this change already.")
		return p, nil
	}
	if !p.After.CanLoseEnclosure() {
		remarks = append(remarks, "WARNING: the cluster will then stop if it loses an enclosure")
	}
	if err := c.confirm(ctx, p, remarks...); err != nil {
		return nil, err
	}
	return p, apply()
}

func (c *changeFlags) confirm(ctx context.Context, p *cluster.Preview, remarks ...string) error {
	fmt.Println("With this change:")
	for _, step := range append(p.Steps, remarks...) {
		fmt.Println("  -", step)
	}
	if c.yes || isTerminal(os.Stdin) && agrees(ctx) {
		c.beginRecord(ctx, p.After)
		return nil
	}
	return errUnconfirmed
}

var errUnconfirmed = errors.New("nothing was changed; add --yes to go ahead")

// agrees asks the operator whether to go ahead.
func agrees(ctx context.Context) bool {
	fmt.Print("Go ahead? [y/N] ")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		return word == "y" || word == "yes"
	case <-ctx.Done():
		return false
	}
}

// follow shows the progress of work that the front-ends do.
func follow(ctx context.Context, title string, wait func(admin.Progress) error) error {
	fmt.Printf("%s. The front-ends do this, and go on if you interrupt.\n", title)
	show := showLines
	if isTerminal(os.Stdout) {
		show = showBar
	}
	err := show(wait)
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted; run the same command to follow it to the end")
	}
	return err
}

func showBar(wait func(admin.Progress) error) error {
	display := mpb.New(mpb.WithWidth(60))
	defer display.Wait()
	bar := display.AddBar(0, mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpace), decor.AverageETA(decor.ET_STYLE_GO, decor.WCSyncSpace)))
	defer bar.Abort(true)
	return wait(func(done, total int64) {
		bar.SetTotal(total, false)
		bar.SetCurrent(done)
	})
}

// showLines is for a pipe or a log. It prints a line for each new percentage.
func showLines(wait func(admin.Progress) error) error {
	shown := -1
	return wait(func(done, total int64) {
		if percent := int(100 * float64(done) / float64(max(total, 1))); percent != shown {
			shown = percent
			fmt.Printf("  %d%% done\n", percent)
		}
	})
}
