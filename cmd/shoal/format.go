package main

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/frontend"
	"shoal/internal/local"
)

const formatTimeout = time.Minute

func newFormatCommand() *cobra.Command {
	var t target
	o := cluster.FormatOptions{BufferSize: local.DefaultShape.BufferSize}
	cmd := &cobra.Command{
		Use:   "format SERVER,SERVER...",
		Short: "Make a new cluster of blank enclosures",
		Long: `Writes the first map to running enclosures. Each argument is one enclosure: the
addresses of its servers, as front-ends will reach them. Drives that already
belong to a cluster are refused, and left as they are.`,
		Example: "  shoal format enc0:9100,enc0:9101 enc1:9100,enc1:9101 enc2:9100,enc2:9101 enc3:9100,enc3:9101",
		Args:    wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, enclosures []string) error {
			for _, servers := range enclosures {
				o.Enclosures = append(o.Enclosures, strings.Split(servers, ","))
			}
			t.seeds = o.Enclosures[0]
			f, err := t.fabric()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), formatTimeout)
			defer cancel()
			if err := cluster.Format(ctx, f, o); err != nil {
				return err
			}
			// The first member to open the namespace creates it.
			if err := t.withStack(cmd, member, func(context.Context, *frontend.Stack) error { return nil }); err != nil {
				return err
			}
			fmt.Printf("Formatted %d enclosures. Next: start front-ends, then 'shoal export add' and 'shoal key create'.\n", len(enclosures))
			return nil
		},
	}
	f := cmd.Flags()
	f.Var((*byteSize)(&o.BufferSize), "buffer-size", "write buffer in each enclosure, taken out of its drives")
	f.Float64Var(&o.MetadataShare, "metadata-share", 0, "part of each drive that is set aside for metadata (default 1/6)")
	f.StringVar(&t.keyFile, "key-file", defaultKeyFile, "`file` that holds the cluster's key")
	f.BoolVar(&t.tls, "fabric-tls", false, fabricTLSUsage)
	return cmd
}
