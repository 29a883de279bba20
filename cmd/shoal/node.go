package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/clusterfile"
	"shoal/internal/fabric/congestion"
)

const (
	defaultKeyFile = "/etc/shoal/cluster.key"
	defaultSocket  = "@shoal/enclosure"
)

// nodeFlags are those that enclosures, servers and front-ends share.
type nodeFlags struct {
	keyFile string
	logFile string
	logJSON bool
	verbose bool
	cpus    int
	crowded bool
	dscp    uint8
}

func (n *nodeFlags) register(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&n.keyFile, "key-file", defaultKeyFile, "`file` that holds the cluster's key")
	f.StringVar(&n.logFile, "log-file", "", "append the log to this `file`, not to standard error")
	f.BoolVar(&n.logJSON, "log-json", false, "log in JSON")
	f.BoolVarP(&n.verbose, "verbose", "v", false, "log debugging detail")
	// --cpus keeps a node from wasting shared cores in looking for work. With one CPU for each node, a crowded
	// machine made 2,716 and 3,442 creates a second, against 1,942 and 2,729. It is off because a node with a
	// machine to itself should use all of it. Turn it on where nodes share one, as 'shoal up' does. See
	// journal/design/message-price.md.
	f.IntVar(&n.cpus, "cpus", 0, "run Go code on at most this many CPUs at once (default all)")
	// --crowded saves CPU: its scheduling cut the CPU-seconds for creates from 125 to 66. It is off because it
	// adds latency. Turn it on where there are more than four nodes to a CPU, as 'shoal up' does. See
	// journal/design/message-price.md.
	f.BoolVar(&n.crowded, "crowded", false, "trade latency for CPU, on a machine with many more nodes than cores")
}

// registerDSCP is for the nodes that send the fabric's traffic over the network.
func (n *nodeFlags) registerDSCP(cmd *cobra.Command) {
	cmd.Flags().Uint8Var(&n.dscp, "dscp", congestion.DefaultDSCP, "the `number` that marks all but bulk on the fabric, for switches to put first; 0 for none")
}

// setUp configures the process, and returns the cluster's key.
func (n *nodeFlags) setUp(heapHeadroom uint64) ([]byte, error) {
	if n.dscp > congestion.MaxDSCP {
		return nil, fmt.Errorf("--dscp must be from 0 to %d", congestion.MaxDSCP)
	}
	congestion.UseDSCP(n.dscp)
	leastHeadroom := heapHeadroom
	if n.crowded {
		if err := restartForCrowdedMachine(); err != nil {
			slog.Warn("--crowded has no effect", "err", err)
		}
		leastHeadroom /= crowdedHeadroomDivisor
	}
	runtime.UnlockOSThread() // see crowded.go
	prepareHeap(leastHeadroom, heapHeadroom)
	if n.cpus > 0 {
		runtime.GOMAXPROCS(n.cpus)
	}
	out := os.Stderr
	if n.logFile != "" {
		var err error
		if out, err = openLog(n.logFile); err != nil {
			return nil, fmt.Errorf("%w; give --log-file a file that you can write to", err)
		}
	}
	options := new(slog.HandlerOptions)
	if n.verbose {
		options.Level = slog.LevelDebug
	}
	queue := newLogQueue(out)
	var handler slog.Handler = slog.NewTextHandler(queue, options)
	if n.logJSON {
		handler = slog.NewJSONHandler(queue, options)
	}
	slog.SetDefault(slog.New(handler))
	return clusterfile.ReadKey(n.keyFile)
}

// openLog opens a log file, and sees to it that a crash is reported there too.
func openLog(path string) (*os.File, error) {
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	logInfo, _ := log.Stat()
	if stderrInfo, _ := os.Stderr.Stat(); os.SameFile(logInfo, stderrInfo) {
		return log, nil
	}
	return log, debug.SetCrashOutput(log, debug.CrashOptions{})
}

// listen opens the address that the named flag gave. It waits a little for one
// that is in use, since a predecessor that was just killed may still hold it.
func listen(network, addr, flag string) (net.Listener, error) {
	const patience, pause = time.Second, 20 * time.Millisecond
	for start := time.Now(); ; time.Sleep(pause) {
		l, err := net.Listen(network, addr)
		switch {
		case err == nil:
			return l, nil
		case !errors.Is(err, syscall.EADDRINUSE):
			return nil, fmt.Errorf("%w; give --%s another address", err, flag)
		case time.Since(start) > patience:
			return nil, fmt.Errorf("%s is taken; stop what listens there, or give --%s another address", addr, flag)
		}
	}
}
