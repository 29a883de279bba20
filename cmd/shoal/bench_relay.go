package main

import (
	"errors"
	"net"

	"github.com/spf13/cobra"

	"shoal/internal/bench/relay"
	"shoal/internal/bench/usage"
)

func newRelayCommand() *cobra.Command {
	var listen string
	var sinks []string
	var node usage.Node
	var server relay.Server
	cmd := &cobra.Command{
		Use:   "relay --listen ADDRESS",
		Short: "Stand beside a node, so that 'bench train --table' can measure its machine",
		Long: `Run one beside each enclosure, and one with --sinks beside each front-end. Name them
as "relay" in the cluster file. They pass zeros on as fast as they can, which gives the
table its limit, and they report what their machines spend their time on.

A relay asks for no key, so let only the benchmark's machines reach it. It starts to
listen once it has reached all its sinks.`,
		Args: wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if listen == "" {
				return errors.New("give --listen, such as 10.0.0.7:9700")
			}
			for _, sink := range sinks {
				if _, _, err := net.SplitHostPort(sink); err != nil {
					return err
				}
			}
			ctx := cmd.Context()
			if server.Recorder, err = usage.Record(node); err != nil {
				return err
			}
			defer server.Recorder.Close()
			if len(sinks) > 0 {
				if server.Sinks, err = relay.Connect(ctx, sinks); err != nil {
					return err
				}
				go server.Sinks.Ping(ctx, server.Recorder)
			}
			listener, err := net.Listen("tcp", listen)
			if err != nil {
				return err
			}
			return server.Serve(ctx, listener)
		},
	}
	f := cmd.Flags()
	f.StringVar(&listen, "listen", "", "the `address` to listen on")
	f.StringSliceVar(&sinks, "sinks", nil, "beside a front-end: the `addresses` of the enclosures' relays, as in the cluster file")
	f.StringVar(&node.Admin, "admin", "", "beside a front-end: the `URL` of its admin address, for what its requests wait for")
	f.IntSliceVar(&node.PIDs, "pids", nil, "process `ids` of the front-end, or of the enclosure and its servers")
	f.StringVar(&server.Machine, "machine", "", "a `name` for relays that share their cores though their addresses differ")
	return cmd
}
