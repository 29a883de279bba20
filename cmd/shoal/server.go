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
	registerFabricTLS(f, &o.TLS)
	// --trusted-network spares the CPU of TLS: reads of shards cost the cluster 1.2 CPU-seconds a GB in place of 2.8. It is off because
	// whoever can forge packets could then reach the drives. Turn it on where only the cluster's
	// machines are on the fabric's network. See journal/bugs/log16-wire-version-4.md.
	f.BoolVar(&o.TrustsNetwork, "trusted-network", false, "use no TLS with other machines; much less CPU, but whoever can forge packets can reach the drives")
	cmd.MarkFlagsMutuallyExclusive("fabric-tls", "trusted-network")
	registerMetricsAddress(f, &admin)
	node.registerDSCP(cmd)
	node.register(cmd)
	return cmd
}
