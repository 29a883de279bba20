package main

import (
	"log/slog"
	"runtime"

	"github.com/spf13/cobra"

	"shoal/internal/server"
)

// cpusPerLoop is large because a busy loop is a cheap one: it seldom has to be woken.
const cpusPerLoop = 4

func newServerCommand() *cobra.Command {
	var node nodeFlags
	var addr, admin string
	var o server.Options
	cmd := &cobra.Command{
		Use:   "server",
		Short: "Be one of the two paths to an enclosure",
		Long: `Carries requests from front-ends to the enclosure on the same machine. A server
holds nothing, so either of an enclosure's two may be stopped at any time.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if o.Key, err = node.setUp(16 << 20); err != nil {
				return err
			}
			// A loop mostly sleeps on the processor that it holds, so those are extra.
			// A server that is given only one shares it, and wakes no second thread.
			cpus := runtime.GOMAXPROCS(0)
			o.Loops = max(cpus/cpusPerLoop, 1)
			if cpus > 1 {
				runtime.GOMAXPROCS(cpus + o.Loops)
			}
			if err := serveMetrics(cmd.Context(), admin, server.Metrics()...); err != nil {
				return err
			}
			l, err := listen("tcp", addr, "listen")
			if err != nil {
				return err
			}
			slog.Info("server serves", "listen", l.Addr(), "enclosure", o.Enclosure)
			return server.Serve(cmd.Context(), l, o)
		},
	}
	f := cmd.Flags()
	f.StringVar(&addr, "listen", ":9100", "`address` for front-ends")
	f.StringVar(&o.Enclosure, "socket", defaultSocket, "the enclosure's unix `socket`")
	// --fabric-tls encrypts the fabric. It is off because it costs CPU (not measured). Turn it on everywhere
	// if the network is not trusted. See journal/bugs/sec16-taking-a-servers-port.md.
	f.BoolVar(&o.TLS, "fabric-tls", false, fabricTLSUsage)
	// --admin serves this node's metrics, at a cost that was not measured. It is off because it opens a port
	// with no password. Turn it on where something collects metrics, as the systemd unit does.
	// journal/bugs/sec1-unbounded-admin-ports.md says how the port is bounded.
	f.StringVar(&admin, "admin", "", metricsUsage)
	node.registerDSCP(cmd)
	node.register(cmd)
	return cmd
}
