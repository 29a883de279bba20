package main

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"shoal/internal/floating"
	"shoal/internal/frontend"
)

func newAddressCommand() *cobra.Command {
	var t target
	add := newAddressAddCommand(&t)
	remove := newAddressEditCommand(&t, "remove", "Withdraw addresses; clients that use them lose the cluster",
		func(ctx context.Context, s *frontend.Stack, addrs []netip.Addr) error {
			return floating.Remove(ctx, s.DB, addrs...)
		})
	cmd := group("address", "Manage the pool of floating addresses", add, newAddressListCommand(&t), remove)
	t.register(cmd)
	return cmd
}

func newAddressAddCommand(t *target) *cobra.Command {
	var force bool
	cmd := newAddressEditCommand(t, "add", "Let the front-ends with --floating-interface share these addresses",
		func(ctx context.Context, s *frontend.Stack, addrs []netip.Addr) error {
			if !force {
				if err := checkUnused(ctx, s, addrs); err != nil {
					return err
				}
			}
			return floating.Add(ctx, s.DB, addrs...)
		})
	// --force adds addresses without probing them; there is no gain to measure. It is off because a front-end
	// would take the traffic of a host that has one. Turn it on if the probe cannot run and you know that they
	// are free. No journal entry covers the probe; journal/design/floating-addresses.md covers the pool.
	cmd.Flags().BoolVar(&force, "force", false, "do not ask the network whether a host has the addresses")
	return cmd
}

// checkUnused refuses an address that a host has, since a front-end would take over its traffic.
func checkUnused(ctx context.Context, s *frontend.Stack, addrs []netip.Addr) error {
	pool, err := floating.List(ctx, s.Session, s.DB)
	if err != nil {
		return err
	}
	fresh := slices.DeleteFunc(slices.Clone(addrs), func(addr netip.Addr) bool {
		return slices.ContainsFunc(pool, func(a floating.Address) bool { return a.Addr == addr })
	})
	taken, elsewhere, err := floating.Probe(ctx, fresh)
	if err != nil {
		return fmt.Errorf("cannot ask whether the addresses are free: %w; add --force if you know that they are", err)
	}
	if len(taken) > 0 {
		return fmt.Errorf("a host answers at %v; choose addresses that are free, or add --force", taken[0])
	}
	if len(elsewhere) > 0 {
		fmt.Fprintf(os.Stderr, "This machine is not on the network of %v, so it cannot check that no host has it.\n", elsewhere[0])
	}
	return nil
}

func newAddressEditCommand(t *target, verb, short string, edit func(context.Context, *frontend.Stack, []netip.Addr) error) *cobra.Command {
	return &cobra.Command{
		Use:     verb + " ADDRESS[-LAST]...",
		Short:   short,
		Example: "  shoal address " + verb + " 10.0.8.1-10.0.8.16",
		Args:    wantArgs(1, floating.MaxAddresses),
		RunE: func(cmd *cobra.Command, args []string) error {
			addrs, err := parseAddresses(args)
			if err != nil {
				return err
			}
			return t.withStack(cmd, member, func(ctx context.Context, s *frontend.Stack) error { return edit(ctx, s, addrs) })
		},
	}
}

func parseAddresses(args []string) (addrs []netip.Addr, _ error) {
	for _, arg := range args {
		from, to, _ := strings.Cut(arg, "-")
		first, _ := netip.ParseAddr(from)
		last, _ := netip.ParseAddr(cmp.Or(to, from))
		if !first.Is4() || !last.Is4() || last.Less(first) {
			return nil, fmt.Errorf("%s is not an IPv4 address, or a range such as 10.0.8.1-10.0.8.16", arg)
		}
		for addr := first; addr.IsValid() && !last.Less(addr); addr = addr.Next() {
			if addrs = append(addrs, addr); len(addrs) > floating.MaxAddresses {
				return nil, fmt.Errorf("that is more than the %d addresses that the pool can hold", floating.MaxAddresses)
			}
		}
	}
	return addrs, nil
}

func newAddressListCommand(t *target) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the addresses, and who holds each",
		Args:  wantArgs(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return t.withStack(cmd, observer, func(ctx context.Context, s *frontend.Stack) error {
				addrs, err := floating.List(ctx, s.Session, s.DB)
				if err != nil {
					return err
				}
				return printList(addrs, asJSON, "ADDRESS\tFRONT-END", func(a floating.Address) string {
					return fmt.Sprintf("%v\t%s", a.Addr, cmp.Or(a.Frontend, "-"))
				})
			})
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
