package audit

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"shoal/internal/local"
	"shoal/test/faults/rig"
)

// An operator's command is a process too, and may be killed or paused at any step. Here drives are
// retired and their slots filled again, by commands that are cut short and run again, while nodes fail.
// A drain keeps full protection throughout, so two other drives are lost during each, or as it ends.
func TestInterruptedChangesOfHardwareLoseNothing(t *testing.T) {
	const trials = 6
	r := rig.Start(t, local.Options{Shape: local.Shape{Enclosures: 5, Drives: 2, DriveSize: 1 << 30}})
	o := &operator{t: t, r: r, random: r.Client()}
	readBack := storeKeys(r, "small", 50, 500)
	readBackLarge := storeKeys(r, "large", 8, 1<<20)
	r.StartLoad()
	r.StartLoad(newLinkedTrees(r))

	for trial := range trials * rig.Rounds() {
		order := o.random.Perm(r.Shape.Enclosures * r.Shape.Drives)
		drive := func(i int) rig.Drive { return r.Drive(order[i]/r.Shape.Drives, order[i]%r.Shape.Drives) }
		retired := drive(0)
		loseTwoDrives := func() {
			r.Phase(fmt.Sprint(drive(1), " and ", drive(2), " emptied"))
			drive(1).Empty()
			drive(2).Empty()
		}

		drain := []string{"drain", retired.String()}
		first := o.interrupt(trial, drain...)
		if o.random.IntN(2) == 0 {
			o.run("drain", "--cancel", retired.String()) // It comes too late if the drive has gone.
		}
		isLossEarly := trial%2 == 0
		if isLossEarly {
			loseTwoDrives()
		}
		o.insist(drain, "Removed "+retired.String(), "has no "+retired.String())
		retired.Empty()
		if !isLossEarly {
			loseTwoDrives()
		}
		first.finish()
		r.Work()
		r.AwaitRepair()

		servers := r.File.Enclosures[order[0]/r.Shape.Drives].Servers
		grow := []string{"grow", "--refill", servers[0].Addr + "," + servers[1].Addr}
		first = o.interrupt(trial, grow...)
		o.insist(grow, "The new drives are in use", "This run has added no drive")
		first.finish()
		o.awaitDrives(r.Shape.Enclosures * r.Shape.Drives)
		r.AwaitHealth()
	}

	// The front-ends' memory of the pages must not help.
	r.Phase("all front-ends killed", rig.Dropped)
	r.Kill(r.Frontends...)
	r.Restart(r.Frontends...)
	readBack()
	readBackLarge()
	r.Finish()
	wantReached(t, "commands that were struck before they ended", o.struck)
}

type operator struct {
	t      *testing.T
	r      *rig.Rig
	random *rig.Client
	struck int
}

// A runningCommand is one that changes the hardware, and asks no question.
type runningCommand struct {
	t      *testing.T
	cmd    *exec.Cmd
	output bytes.Buffer
	ended  chan struct{}
}

func (o *operator) launch(args ...string) *runningCommand {
	ctx, cancel := context.WithTimeout(o.t.Context(), 2*rig.Patience)
	c := &runningCommand{t: o.t, ended: make(chan struct{})}
	c.cmd = exec.CommandContext(ctx, rig.Binary(), append(args, "--yes", "--cluster", o.r.Path)...)
	c.cmd.Stdout, c.cmd.Stderr = &c.output, &c.output
	if err := c.cmd.Start(); err != nil {
		cancel()
		o.t.Fatal(err)
	}
	go func() {
		defer close(c.ended)
		defer cancel()
		c.cmd.Wait() // Commands are judged by what they say.
	}()
	return c
}

// finish wakes the command if it is paused, and returns all that it has said.
func (c *runningCommand) finish() string {
	c.cmd.Process.Signal(syscall.SIGCONT)
	<-c.ended
	said := c.output.String()
	lines := strings.Split(strings.TrimSpace(said), "\n")
	c.t.Logf("shoal %s: %v: %s", strings.Join(c.cmd.Args[1:3], " "), c.cmd.ProcessState, lines[len(lines)-1])
	return said
}

func (o *operator) run(args ...string) string { return o.launch(args...).finish() }

// interrupt starts a command, and soon kills, pauses or interrupts it. Some nodes fail just afterwards.
func (o *operator) interrupt(trial int, args ...string) *runningCommand {
	signals := []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGINT}
	signal := signals[trial%len(signals)]
	nodes := [][]*local.Node{
		{o.r.Frontends[o.random.IntN(len(o.r.Frontends))]}, o.r.Frontends, o.r.ServerOfEach(o.random.IntN(2)),
	}[o.random.IntN(3)]
	o.r.Phase(fmt.Sprintf("%s %s, and %d nodes killed", args[0], signal, len(nodes)), rig.Dropped)

	c := o.launch(args...)
	// A command changes the map in its first moments, and then mostly waits.
	o.r.Sleep(time.Duration(o.random.Int64N(int64(100*time.Millisecond) << o.random.IntN(6))))
	if c.cmd.Process.Signal(signal) == nil {
		o.struck++
	}
	o.r.Kill(nodes...)
	o.r.Restart(nodes...)
	return c
}

// insist runs a command until it says one of the given things. It may be refused while drives are being rebuilt.
func (o *operator) insist(args []string, endings ...string) {
	o.r.Eventually(fmt.Sprint("shoal ", args, " is done"), func() error {
		said := o.run(args...)
		for _, ending := range endings {
			if strings.Contains(said, ending) {
				return nil
			}
		}
		return fmt.Errorf("it says %s", said)
	})
}

// awaitDrives waits until status lists so many drives as up.
func (o *operator) awaitDrives(want int) {
	o.r.Eventually(fmt.Sprint(want, " drives are up"), func() error {
		var status struct {
			Enclosures []struct{ Drives []struct{ State string } }
		}
		o.r.Report(&status, "status") // It fails unless the cluster is healthy.
		up := 0
		for _, e := range status.Enclosures {
			for _, d := range e.Drives {
				if d.State == "up" {
					up++
				}
			}
		}
		if up != want {
			return fmt.Errorf("status has %+v", status)
		}
		return nil
	})
}
