package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/nfs"
)

func newExportCommand() *cobra.Command {
	var t target
	cmd := group("export", "Manage NFS exports", newExportAddCommand(&t), newExportListCommand(&t), newExportRemoveCommand(&t))
	t.register(cmd)
	return cmd
}

func newExportAddCommand(t *target) *cobra.Command {
	var networks []string
	var readOnly, trustRoot, anyPort bool
	cmd := &cobra.Command{
		Use:     "add PATH --network CIDR...",
		Short:   "Let clients mount a directory, or change who may",
		Example: "  shoal export add /corpus --network 10.0.0.0/16 --read-only",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(networks) == 0 {
				return errors.New("nobody could mount it; give --network the clients' addresses, such as 10.0.0.0/16")
			}
			e := nfs.Export{Path: args[0], ReadOnly: readOnly, RootSquash: !trustRoot, PrivilegedPort: !anyPort}
			for _, text := range networks {
				network, err := parseNetwork(text)
				if err != nil {
					return fmt.Errorf("--network %s is not a network; give one such as 10.0.0.0/16, or one address", text)
				}
				e.Networks = append(e.Networks, network)
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return nfs.AddExport(ctx, s.DB, s.FS, e) })
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&networks, "network", nil, "`CIDR` of the clients that may mount; repeat for more")
	f.BoolVar(&readOnly, "read-only", false, "refuse every change")
	f.BoolVar(&trustRoot, "no-root-squash", false, "let a client's root be root, not nobody")
	f.BoolVar(&anyPort, "any-port", false, "admit source ports above 1023; any user of a client can then pose as any other")
	return cmd
}

func parseNetwork(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Prefix(addr.BitLen())
	}
	return netip.ParsePrefix(text)
}

func newExportListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the exports",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				exports, err := nfs.ListExports(ctx, s.DB)
				if err != nil {
					return err
				}
				return printList(exports, asJSON, "PATH\tREAD-ONLY\tROOT SQUASH\tANY PORT\tNETWORKS", func(e nfs.Export) string {
					return fmt.Sprintf("%s\t%t\t%t\t%t\t%s", e.Path, e.ReadOnly, e.RootSquash, !e.PrivilegedPort, strings.Trim(fmt.Sprint(e.Networks), "[]"))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newExportRemoveCommand(t *target) *cobra.Command {
	return &cobra.Command{
		Use:   "remove PATH",
		Short: "Withdraw an export; its mounts go stale within seconds",
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return nfs.RemoveExport(ctx, s.DB, args[0]) })
		},
	}
}
