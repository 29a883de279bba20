package main

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/local"
)

const formatTimeout = time.Minute

func newFormatCommand() *cobra.Command {
	var keyFile string
	var tls bool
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
			key, err := clusterfile.ReadKey(keyFile)
			if err != nil {
				return err
			}
			for _, servers := range enclosures {
				o.Enclosures = append(o.Enclosures, strings.Split(servers, ","))
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), formatTimeout)
			defer cancel()
			if err := cluster.Format(ctx, tcp.New(tcp.Options{Key: key, TLS: tls}), o); err != nil {
				return err
			}
			fmt.Printf("Formatted %d enclosures. Next: start front-ends, then 'shoal export add' and 'shoal key create'.\n", len(enclosures))
			return nil
		},
	}
	f := cmd.Flags()
	f.Var((*byteSize)(&o.BufferSize), "buffer-size", "write buffer in each enclosure, taken out of its drives")
	f.Float64Var(&o.MetadataShare, "metadata-share", 0, "part of each drive that is set aside for metadata (default 1/6)")
	f.StringVar(&keyFile, "key-file", defaultKeyFile, "`file` that holds the cluster's key")
	f.BoolVar(&tls, "fabric-tls", false, fabricTLSUsage)
	return cmd
}
