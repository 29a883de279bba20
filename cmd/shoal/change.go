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
}

func (c *changeFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVarP(&c.yes, "yes", "y", false, "go ahead without asking")
	c.target.register(cmd)
}

// apply previews a change, with the given remarks, and makes it once confirmed.
func (c *changeFlags) apply(ctx context.Context, s *cluster.Session, change cluster.Change, remarks ...string) (*cluster.Preview, error) {
	p, err := s.Preview(ctx, change)
	if err != nil {
		return nil, err
	}
	if len(p.Steps) == 0 {
		fmt.Println("The map has this change already.")
		return p, nil
	}
	if err := c.confirm(ctx, p, remarks...); err != nil {
		return nil, err
	}
	_, err = s.Apply(ctx, change)
	return p, err
}

func (c *changeFlags) confirm(ctx context.Context, p *cluster.Preview, remarks ...string) error {
	fmt.Println("With this change:")
	for _, step := range append(p.Steps, remarks...) {
		fmt.Println("  -", step)
	}
	if c.yes {
		return nil
	}
	if isTerminal(os.Stdin) {
		fmt.Print("Go ahead? [y/N] ")
		answer := make(chan string, 1)
		go func() {
			line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
			answer <- strings.ToLower(strings.TrimSpace(line))
		}()
		select {
		case word := <-answer:
			if word == "y" || word == "yes" {
				return nil
			}
		case <-ctx.Done():
		}
	}
	return errors.New("nothing was changed; add --yes to go ahead")
}

// follow shows the progress of work that the front-ends do.
func follow(ctx context.Context, title string, wait func(admin.Progress) error) error {
	fmt.Printf("%s. The front-ends do this, and go on if you interrupt.\n", title)
	display := mpb.New(mpb.WithWidth(60))
	bar := display.AddBar(0, mpb.AppendDecorators(decor.Percentage(decor.WCSyncSpace), decor.AverageETA(decor.ET_STYLE_GO, decor.WCSyncSpace)))
	err := wait(func(done, total int64) {
		bar.SetTotal(total, false)
		bar.SetCurrent(done)
	})
	bar.Abort(true)
	display.Wait()
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted; run the same command to follow it to the end")
	}
	return err
}
