// Command slowdown measures what one fault costs a job. For each fault that it is given, it starts
// a cluster of real processes, runs 'shoal bench', strikes at the peak of the load, and prints a line.
//
//	go build -o bin/ ./cmd/shoal ./test/slowdown
//	sudo bin/slowdown -shoal bin/shoal none enclosure-killed enclosure-stutters
//
// It needs root, to throttle links in a network namespace of its own. The bench checks every answer.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"

	"shoal/internal/local"
	"shoal/internal/local/localtest"
)

var (
	shoal      = flag.String("shoal", "bin/shoal", "the build to measure")
	loader     = flag.String("load", "", "the build that makes the load, if it is another")
	parentDir  = flag.String("dir", "/dev/shm", "where to put the drives")
	frontends  = flag.Int("frontends", 4, "number of front-ends")
	enclosures = flag.Int("enclosures", 8, "number of enclosures, of three drives each")
	driveMiB   = flag.Int64("drive-mib", 512, "size of each drive")
	protocol   = flag.String("protocol", "nfs", "nfs, s3 or mount")
	workload   = flag.String("workload", "train", "train, metadata or creates")
	benchFlags = flag.String("flags", "", "more flags for 'shoal bench'")
	logsDir    = flag.String("logs", "", "a directory in which to keep the nodes' logs")
)

// insideVariable is set once the program has its own network.
const insideVariable = "SHOAL_SLOWDOWN_INSIDE"

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "slowdown:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	isUnknown := func(name string) bool { return faults[name] == nil }
	if flag.NArg() == 0 || slices.ContainsFunc(flag.Args(), isUnknown) {
		return fmt.Errorf("name some faults: %s", strings.Join(slices.Sorted(maps.Keys(faults)), ", "))
	}
	if workloads[*workload] == "" {
		return fmt.Errorf("there is no workload %q", *workload)
	}
	if os.Getenv(insideVariable) == "" {
		return runInOwnNetwork()
	}
	if err := netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}); err != nil {
		return err
	}
	var failures error
	for _, name := range flag.Args() {
		line, err := measure(ctx, name)
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			continue
		}
		fmt.Printf("%s %s %s: %s\n", *workload, *protocol, name, line)
	}
	return failures
}

func runInOwnNetwork() error {
	again := exec.Command("/proc/self/exe", os.Args[1:]...)
	again.Env = append(os.Environ(), insideVariable+"=1")
	again.Stdout, again.Stderr = os.Stdout, os.Stderr
	again.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGTERM}
	return again.Run()
}

// measure tries one fault on a new cluster.
func measure(ctx context.Context, name string) (string, error) {
	binary, err := filepath.Abs(*shoal)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(*parentDir, "slowdown")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	c, err := local.Start(ctx, local.Options{
		Binary: binary, Dir: filepath.Join(dir, "cluster"), BasePort: local.FreePorts, DieWithParent: true,
		Shape:     local.Shape{Frontends: *frontends, Enclosures: *enclosures, Drives: 3, DriveSize: *driveMiB << 20, BufferSize: 32 << 20},
		Provision: localtest.ProvisionWith(binary),
	})
	if err != nil {
		return "", err
	}
	defer c.Stop()

	bench := strings.Fields(fmt.Sprintf("bench %s %s --json --timeline --keep --protocol %s", workloads[*workload], *benchFlags, *protocol))
	if *protocol == "mount" {
		mounts, unmount, err := mountTwice(ctx, binary, c, dir)
		defer unmount()
		if err != nil {
			return "", err
		}
		bench = append(bench, "--protocol", "posix", "--mounts", strings.Join(mounts, ","))
	}
	t := trial{Cluster: c, binary: binary, fault: faults[name]}
	line, err := t.run(ctx, exec.CommandContext(ctx, cmp.Or(*loader, binary), append(bench, "--cluster", c.Path)...))
	if *logsDir != "" {
		kept := filepath.Join(*logsDir, name+"-"+filepath.Base(dir))
		err = errors.Join(err, os.CopyFS(kept, os.DirFS(filepath.Dir(c.Frontends[0].Log))))
	}
	return line, err
}

// mountTwice stands for two client machines.
func mountTwice(ctx context.Context, binary string, c *local.Cluster, dir string) (mounts []string, unmount func(), _ error) {
	unmount = func() {
		for _, mount := range mounts {
			_ = syscall.Unmount(mount, syscall.MNT_DETACH) // If this fails, it goes with the namespace.
		}
	}
	for range 2 {
		mount, err := os.MkdirTemp(dir, "mount")
		if err != nil {
			return mounts, unmount, err
		}
		source := "nfs://" + c.File.Frontends[0].NFS + c.File.Export
		if out, err := exec.CommandContext(ctx, binary, "mount", "--write-behind", source, mount).CombinedOutput(); err != nil {
			return mounts, unmount, fmt.Errorf("mount: %w: %s", err, out)
		}
		mounts = append(mounts, mount)
	}
	return mounts, unmount, nil
}
