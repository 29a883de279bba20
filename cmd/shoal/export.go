package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/frontend"
	"shoal/internal/fs"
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
	var secretFile string
	var readOnly, trustRoot, anyPort, replace bool
	cmd := &cobra.Command{
		Use:   "add PATH --network CIDR...",
		Short: "Let clients mount a directory, or change who may",
		Long: `Sets the rule for the given networks, and prints all the rules of the path. Other
networks keep theirs. A client is judged by the narrowest network that holds it.`,
		Example: "  shoal export add /corpus --network 10.0.0.0/16 --read-only\n  shoal export add /corpus --network 10.0.9.0/24",
		Args:    wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(networks) == 0 {
				return errors.New("nobody could mount it; give --network the clients' addresses, such as 10.0.0.0/16")
			}
			e := nfs.Export{Path: args[0], ReadOnly: readOnly, RootSquash: !trustRoot, PrivilegedPort: !anyPort}
			var err error
			if e.Networks, err = parseNetworks(networks); err != nil {
				return err
			}
			if err := refuseMappedNetworks(e.Networks); err != nil {
				return err
			}
			if cmd.Flags().Changed("secret-file") {
				secret, err := os.ReadFile(secretFile)
				if err = cmp.Or(err, e.DemandSecret(strings.TrimSpace(string(secret)))); err != nil {
					return fmt.Errorf("--secret-file: %w", err)
				}
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return addExport(ctx, s, e, replace) })
		},
	}
	f := cmd.Flags()
	f.StringSliceVar(&networks, "network", nil, "`CIDR` of the clients that may mount; repeat for more")
	// --read-only keeps these clients from changing anything; there is no gain to measure. It is off because
	// jobs write to most exports. Turn it on for a corpus. See journal/design/unmeasured-switches.md.
	f.BoolVar(&readOnly, "read-only", false, "refuse every change")
	// --no-root-squash lets a client's root read and change every file; there is no gain to measure. It is off
	// because root on any client would have that power. Turn it on only for machines that administer the files
	// or back them up. See journal/design/unmeasured-switches.md.
	f.BoolVar(&trustRoot, "no-root-squash", false, "let a client's root be root, not nobody")
	// --any-port admits mounts that are not root's, and balancers; there is no gain to measure. It is off
	// because any user of a client could pose as any other. Turn it on only where all those users are trusted,
	// or a balancer controls access. See journal/design/unmeasured-switches.md.
	f.BoolVar(&anyPort, "any-port", false, "admit source ports above 1023; any user of a client can then pose as any other")
	// --secret-file keeps out clients that share an address with trusted ones; there is no gain to measure. It is off
	// because only the native mount can give a secret. Turn it on for Kubernetes' volumes. See
	// journal/bugs/limit1-pods-mount-every-volume.md.
	f.StringVar(&secretFile, "secret-file", "", "admit only native mounts that have the secret in this `file` in SHOAL_EXPORT_SECRET")
	f.BoolVar(&replace, "replace", false, "withdraw the path from all other networks")
	return cmd
}

func addExport(ctx context.Context, s *frontend.Stack, e nfs.Export, replace bool) error {
	add := nfs.ExtendExport
	if replace {
		add = nfs.AddExport
	}
	err := add(ctx, s.DB, s.FS, e)
	if errors.Is(err, fs.ErrNotFound) {
		return fmt.Errorf("%w; make it first, with 'shoal mkdir %s'", err, e.Path)
	}
	if errors.Is(err, nfs.ErrExportMoved) {
		return fmt.Errorf("%w; give --replace to withdraw that export, whose mounts then go stale", err)
	}
	if err != nil {
		return err
	}
	exports, err := nfs.ListExports(ctx, s.DB)
	if err != nil {
		return err
	}
	exports = slices.DeleteFunc(exports, func(other nfs.Export) bool { return other.Path != path.Clean(e.Path) })
	return cmp.Or(printExports(exports, false), warnOfEarlierPaths(ctx, s, e.Path))
}

// warnOfEarlierPaths fails if a change to an export leaves its directory open by other rules.
func warnOfEarlierPaths(ctx context.Context, s *frontend.Stack, dir string) error {
	earlier, err := nfs.EarlierPaths(ctx, s.DB, s.FS, dir)
	if err != nil || earlier == nil {
		return err
	}
	return fmt.Errorf("%s is still exported under a path that it had before, by the rules of that; withdraw it with 'shoal export remove %s'", dir, earlier[0])
}

func printExports(exports []nfs.Export, asJSON bool) error {
	return printList(exports, asJSON, "PATH\tREAD-ONLY\tROOT SQUASH\tANY PORT\tNETWORKS", func(e nfs.Export) string {
		networks := strings.Trim(fmt.Sprint(e.Networks), "[]")
		if e.NeedsSecret {
			networks += " (with a secret)"
		}
		return fmt.Sprintf("%s\t%t\t%t\t%t\t%s", e.Path, e.ReadOnly, e.RootSquash, !e.PrivilegedPort, networks)
	})
}

func parseNetworks(texts []string) (networks []netip.Prefix, _ error) {
	for _, text := range texts {
		network, err := parseNetwork(text)
		if err != nil {
			return nil, fmt.Errorf("--network %s is not a network; give one such as 10.0.0.0/16, or one address", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func parseNetwork(text string) (netip.Prefix, error) {
	if addr, err := netip.ParseAddr(text); err == nil {
		return addr.Prefix(addr.BitLen())
	}
	return netip.ParsePrefix(text)
}

// refuseMappedNetworks is for IPv4 that is written as IPv6, as ss shows the clients of a port that has both.
// Front-ends know those by their IPv4 addresses, so such a rule would match nobody.
func refuseMappedNetworks(networks []netip.Prefix) error {
	const mappedBits = 96
	for _, network := range networks {
		if !network.Addr().Is4In6() {
			continue
		}
		addr, bits := network.Addr().Unmap(), network.Bits()
		if bits >= mappedBits {
			bits -= mappedBits
		}
		meant := netip.PrefixFrom(addr, min(bits, addr.BitLen())).Masked()
		return fmt.Errorf("--network %s would match no IPv4 client; give %s", network, meant)
	}
	return nil
}

func newExportListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the exports",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, reader, func(ctx context.Context, s *frontend.Stack) error {
				exports, err := nfs.ListExports(ctx, s.DB)
				if err != nil {
					return err
				}
				return printExports(exports, asJSON)
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func newExportRemoveCommand(t *target) *cobra.Command {
	var texts []string
	cmd := &cobra.Command{
		Use:   "remove PATH",
		Short: "Withdraw an export; its mounts go stale within seconds",
		Args:  wantArgs(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			networks, err := parseNetworks(texts)
			if err != nil {
				return err
			}
			if len(networks) == 0 && cmd.Flags().Changed("network") {
				return errors.New("--network is empty; leave it out to withdraw the export from everybody")
			}
			err = t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error {
				var err error
				if len(networks) == 0 {
					err = nfs.RemoveExport(ctx, s.DB, args[0])
				} else {
					err = nfs.RemoveNetworks(ctx, s.DB, args[0], networks)
				}
				return errors.Join(err, warnOfEarlierPaths(ctx, s, args[0]))
			})
			if errors.Is(err, nfs.ErrNoExport) {
				return fmt.Errorf("%w; 'shoal export list' shows them", err)
			}
			return err
		},
	}
	cmd.Flags().StringSliceVar(&texts, "network", nil, "withdraw only the rule for this `CIDR`; repeat for more")
	return cmd
}
