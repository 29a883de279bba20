package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"shoal/internal/local"
)

const defaultDir = "shoal-data"

func newUpCommand() *cobra.Command {
	o := local.Options{Shape: local.DefaultShape}
	cmd := &cobra.Command{
		Use:   "up [flags] [-- COMMAND...]",
		Short: "Run a whole cluster on this machine",
		Long: `Formats DIR if it is new, starts every node as its own process, and stays until
it is interrupted. A DIR that is reused keeps its shape and ports, except that
--frontends and --base-port add and move front-ends. A node that dies is not
restarted: run its argv from DIR/cluster.json.

With a COMMAND, runs that once the cluster serves, and then stops. It finds the
cluster in $SHOAL_CLUSTER and the AWS_* variables; "shoal" means this binary.`,
		Example: "  shoal up\n  shoal up -- shoal bench train",
		RunE: func(cmd *cobra.Command, command []string) error {
			if len(command) > 0 && cmd.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; name the directory with --dir, or put -- before a command to run", command[0])
			}
			if err := keepGivenFlags(cmd, &o); err != nil {
				return err
			}
			return up(cmd.Context(), o, command)
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&o.Dir, "dir", defaultDir, "`directory` for drives, logs and cluster.json")
	f.IntVar(&o.Frontends, "frontends", o.Frontends, "number of front-ends; 0 runs the enclosures alone, for tools")
	f.IntVar(&o.Enclosures, "enclosures", o.Enclosures, "number of enclosures")
	f.IntVar(&o.Drives, "drives", o.Drives, "drives in each enclosure")
	f.Var((*byteSize)(&o.DriveSize), "drive-size", "size of each drive; they are sparse")
	f.Var((*byteSize)(&o.BufferSize), "buffer-size", "write buffer in each enclosure, taken out of its drives")
	f.IntVar(&o.BasePort, "base-port", local.DefaultBasePort, "first port to use; 0 picks free ones")
	// --portmap lets Linux's NFS client take locks; no speed was measured. It is off because a kernel that
	// takes locks needs port 111 of its own machine. Turn it on when the clients are virtual machines. See
	// journal/design/locks.md for the locks, and docs/locks.md for the port.
	f.StringVar(&o.Portmap, "portmap", "", "`address` for a portmapper, such as 127.0.0.1:111, which gives virtual machines locks over NFS")
	return cmd
}

// keepGivenFlags checks the flags that were given, and clears the others, so
// that what the directory has recorded comes before their defaults.
func keepGivenFlags(cmd *cobra.Command, o *local.Options) error {
	given := cmd.Flags().Changed
	o.NoFrontends = o.Frontends == 0
	for name, count := range map[string]*int{"frontends": &o.Frontends, "enclosures": &o.Enclosures, "drives": &o.Drives} {
		if !given(name) || name == "frontends" && o.NoFrontends {
			*count = 0
		} else if *count < 1 || *count > 1000 {
			return fmt.Errorf("--%s %d is out of range; give a number from 1 to 1000", name, *count)
		}
	}
	for name, size := range map[string]*int64{"drive-size": &o.DriveSize, "buffer-size": &o.BufferSize} {
		if !given(name) {
			*size = 0
		}
	}
	switch {
	case !given("base-port"):
		o.BasePort = 0
	case o.BasePort == 0:
		o.BasePort = local.FreePorts
	case o.BasePort < 0:
		return fmt.Errorf("--base-port %d is not a port; give one, or 0 to pick free ones", o.BasePort)
	}
	return nil
}

func up(ctx context.Context, o local.Options, command []string) (err error) {
	if o.Binary, err = os.Executable(); err != nil {
		return err
	}
	// Reporting a death to a pipe that nobody reads any more must not end up itself.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	var serving atomic.Bool
	o.OnDeath = func(n *local.Node, state *os.ProcessState) {
		// Ctrl-C reaches the nodes too, and one of them may act on it first.
		select {
		case <-ctx.Done():
		case <-time.After(50 * time.Millisecond):
			if serving.Load() {
				fmt.Printf("%s died (pid %d, %v); the rest keep running. Its log is %s\n", n.Name, state.Pid(), state, n.Log)
			}
		}
	}
	c, err := local.Start(ctx, o)
	if err != nil && ctx.Err() != nil {
		return errors.New("interrupted")
	} else if err != nil {
		return err
	}
	defer c.Stop()
	serving.Store(true)

	fmt.Printf("Shoal is up: %d front-ends over %d enclosures of %d drives, %s each.\n",
		c.Shape.Frontends, c.Shape.Enclosures, c.Shape.Drives, humanize.IBytes(uint64(c.Shape.DriveSize)))
	if !o.NoFrontends {
		fmt.Printf("The dashboard is at %s\n\n", c.File.Frontends[0].Admin)
	}
	if len(command) > 0 {
		return runAgainst(ctx, c, o.Binary, command)
	}
	if !o.NoFrontends {
		fmt.Print(howToConnect(c, o))
	}
	fmt.Println("Ctrl-C stops the cluster and keeps its data.")
	<-ctx.Done()
	return nil
}

// mountCommand has no command unless there is a portmapper, without which locks would hang or exclude nobody. There is
// none by default, because a kernel's NFS client that takes locks needs that port of its own machine for itself.
func mountCommand(nfsAddress string, hasPortmapper bool) string {
	if !hasPortmapper {
		return "# Served at " + nfsAddress + ". Linux's own client needs --portmap for its locks: see docs/nfs.md."
	}
	host, port, _ := net.SplitHostPort(nfsAddress)
	return fmt.Sprintf("sudo mount -t nfs -o vers=3,tcp,lookupcache=none,sloppy,noalignwrite,port=%[1]s,mountport=%[1]s %s:/ /mnt/shoal", port, host) +
		"\n  # Before Linux 6.12, machines that write parts of one page of a file need O_SYNC. See docs/nfs.md."
}

func howToConnect(c *local.Cluster, o local.Options) string {
	fe := c.File.Frontends[0]
	return fmt.Sprintf(`Mount
  sudo mkdir -p /mnt/shoal
  sudo %[6]s mount nfs://%[7]s/ /mnt/shoal
  # That is always current and durable, and the slowest. Add options for the work (docs/mount.md):
  #   checkpoints, and other large writes    --write-behind
  #   a corpus that does not change          -o ro,cache=1h
  #   code, and many small files             --write-behind

NFS
  %[1]s

S3
  export AWS_DEFAULT_REGION=%[2]s AWS_ACCESS_KEY_ID=%[3]s
  export AWS_SECRET_ACCESS_KEY=$(grep secret_key %[4]s | cut -d'"' -f4)
  aws --endpoint-url %[5]s s3 mb s3://demo

Tools
  %[6]s status --cluster %[4]s
  %[6]s bench train --cluster %[4]s

`, mountCommand(fe.NFS, o.Portmap != ""), c.File.Region, c.File.AccessKey, shellQuote(c.Path), fe.S3, shellQuote(o.Binary), fe.NFS)
}

func shellQuote(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`*?[]{}()<>|&;#~!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func runAgainst(ctx context.Context, c *local.Cluster, binary string, command []string) error {
	name := command[0]
	if name == "shoal" {
		name = binary
	}
	cmd := exec.CommandContext(ctx, name, command[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(),
		clusterVariable+"="+c.Path,
		"AWS_DEFAULT_REGION="+c.File.Region,
		"AWS_ACCESS_KEY_ID="+c.File.AccessKey,
		"AWS_SECRET_ACCESS_KEY="+c.File.SecretKey)
	if len(c.File.Frontends) > 0 {
		cmd.Env = append(cmd.Env, "AWS_ENDPOINT_URL="+c.File.Frontends[0].S3)
	}
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w", strings.Join(command, " "), err)
	}
	return nil
}
