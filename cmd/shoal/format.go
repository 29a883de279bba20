package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/admin"
	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/frontend"
	"shoal/internal/local"
)

const (
	formatTimeout      = time.Minute
	largeBufferPercent = 10
)

func newFormatCommand() *cobra.Command {
	var t target
	var yes bool
	o := cluster.FormatOptions{BufferSize: local.DefaultShape.BufferSize}
	cmd := &cobra.Command{
		Use:   "format SERVER,SERVER...",
		Short: "Make a new cluster of blank enclosures",
		Long: `Writes the first map to running enclosures. Each argument is one enclosure: the
addresses of its servers, as front-ends will reach them. Drives that already
belong to a cluster are refused, and left as they are.

It first shows how the drives will be divided, which cannot be changed later. On a
terminal it then asks.`,
		Example: "  shoal format enc0:9100,enc0:9101 enc1:9100,enc1:9101 enc2:9100,enc2:9101 enc3:9100,enc3:9101",
		Args:    wantArgs(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, enclosures []string) error {
			for _, text := range enclosures {
				servers, err := parseServers(text)
				if err != nil {
					return err
				}
				o.Enclosures = append(o.Enclosures, servers)
			}
			t.seeds = o.Enclosures[0]
			f, err := t.fabric()
			if err != nil {
				return err
			}
			if err := showLayout(cmd.Context(), f, o); err != nil {
				return err
			}
			if !yes && isTerminal(os.Stdin) && !agrees(cmd.Context()) {
				return errUnconfirmed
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
	f.BoolVarP(&yes, "yes", "y", false, "go ahead without asking")
	f.StringVar(&t.keyFile, "key-file", defaultKeyFile, "`file` that holds the cluster's key")
	registerFabricTLS(f, &t.tls)
	return cmd
}

// showLayout says what formatting would give to each use, over all the drives.
func showLayout(ctx context.Context, f fabric.Fabric, o cluster.FormatOptions) error {
	ctx, cancel := context.WithTimeout(ctx, formatTimeout)
	defer cancel()
	m, err := cluster.PreviewFormat(ctx, f, o)
	if err != nil {
		return err
	}
	drives := int64(len(m.Drives))
	metadata := drives * cluster.SlabsPerDrive * m.Layout.SlabSize
	buffer := drives * int64(m.Layout.BufferZones) * m.Layout.BufferZoneSize
	var data int64
	for _, d := range m.Drives {
		data += int64(d.BulkZones) * m.Layout.BulkZoneSize
	}
	share := func(bytes int64) float64 { return 100 * float64(bytes) / float64(data+metadata+buffer) }

	fmt.Printf("The %d drives of these %d enclosures will be divided for good, in raw bytes:\n", drives, len(m.Enclosures))
	fmt.Printf("  data          %9s %3.0f%%\n", admin.Size(data), share(data))
	fmt.Printf("  metadata      %9s %3.0f%%  (--metadata-share)\n", admin.Size(metadata), share(metadata))
	fmt.Printf("  write buffer  %9s %3.0f%%  (--buffer-size)\n", admin.Size(buffer), share(buffer))
	if share(buffer) > largeBufferPercent {
		fmt.Println("Warning: the write buffer takes much of these drives (never more than a third). Consider a smaller --buffer-size.")
	}
	if !m.CanLoseEnclosure() {
		fmt.Println("Warning: this cluster will stop if it loses an enclosure. With four or more it would go on.")
	}
	return nil
}
