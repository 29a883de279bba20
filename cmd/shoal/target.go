package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric"
	"shoal/internal/fabric/release"
	"shoal/internal/fabric/tcp"
	"shoal/internal/frontend"
)

const (
	clusterVariable = "SHOAL_CLUSTER"
	seedUsage       = "`address` of a server; name a few, of different enclosures"

	toolHints       = 32 << 20
	toolJoinTimeout = 20 * time.Second
)

// defaultClusterFile is where tools look for a cluster unless they are told.
func defaultClusterFile() string {
	return cmp.Or(os.Getenv(clusterVariable), filepath.Join(defaultDir, clusterfile.Name))
}

// A target is the cluster that a tool works on. Tools talk to the enclosures
// directly, so they need no front-end.
type target struct {
	file    string
	seeds   []string
	keyFile string
	tls     bool
	key     []byte // what keyFile holds
}

// --fabric-tls has every node insist on TLS, whatever its server says. It is off because a server asks for TLS by itself
// beyond its own machine, and within one machine it only costs CPU. Turn it on, for every server, front-end and tool, so that
// no server can be started with --trusted-network. See journal/bugs/log16-wire-version-4.md.
func registerFabricTLS(f *pflag.FlagSet, isOn *bool) {
	f.BoolVar(isOn, "fabric-tls", false, "insist on TLS between front-ends and servers, even on one machine; all must agree")
}

// register adds the flags to cmd and to its subcommands.
func (t *target) register(cmd *cobra.Command) {
	f := cmd.PersistentFlags()
	f.StringVar(&t.file, "cluster", defaultClusterFile(), "the cluster's `file`; $"+clusterVariable+" sets the default")
	f.StringSliceVar(&t.seeds, "seed", nil, "instead of --cluster: "+seedUsage)
	f.StringVar(&t.keyFile, "key-file", "", "`file` that holds the cluster's key (default that of --cluster, or "+defaultKeyFile+")")
	registerFabricTLS(f, &t.tls)
}

// fabric returns the way to the enclosures, and settles t.seeds and t.key.
func (t *target) fabric() (fabric.Fabric, error) {
	if len(t.seeds) == 0 {
		c, err := clusterfile.Load(t.file)
		if err != nil {
			return nil, err
		}
		if len(c.Seeds) == 0 {
			return nil, fmt.Errorf("%s names no seeds; give --seed and --key-file", t.file)
		}
		t.seeds, t.keyFile, t.tls = c.Seeds, cmp.Or(t.keyFile, c.KeyFile), t.tls || c.FabricTLS
	}
	if err := checkServers(t.seeds); err != nil {
		return nil, err
	}
	key, err := clusterfile.ReadKey(cmp.Or(t.keyFile, defaultKeyFile))
	if err != nil {
		return nil, err
	}
	t.key = key
	return tcp.New(tcp.Options{Key: key, TLS: t.tls}), nil
}

// A role is how a tool takes part in the cluster.
type role int

const (
	member   role = iota // has a session in the map, and so may change the tree; its command is recorded
	reader               // is a member whose command changes nothing, and is not recorded
	observer             // leaves no trace
	migrator             // is a member, even of a cluster that is below the floor
)

// withStack runs use in a session of its own.
func (t *target) withStack(cmd *cobra.Command, as role, use func(context.Context, *frontend.Stack) error) error {
	stack, err := join(t, cmd, func(ctx context.Context, f fabric.Fabric) (*frontend.Stack, error) {
		return frontend.OpenWithin(ctx, toolJoinTimeout, f, t.sessionOptions(cmd, as), toolHints)
	})
	if err != nil {
		return err
	}
	defer stack.Close()
	work := func() error { return use(cmd.Context(), stack) }
	if as == member {
		err = t.recorded(cmd.Context(), stack.DB, work)
	} else {
		err = work()
	}
	if err == nil {
		_ = stack.FS.Marker().NarrowAll(cmd.Context()) // A mark that stays wide only slows a diff.
	}
	return err
}

// observe returns a bare session, for which the tree need not be readable.
func (t *target) observe(cmd *cobra.Command) (*cluster.Session, error) {
	return join(t, cmd, func(ctx context.Context, f fabric.Fabric) (*cluster.Session, error) {
		ctx, cancel := context.WithTimeout(ctx, toolJoinTimeout)
		defer cancel()
		return cluster.Join(ctx, f, t.sessionOptions(cmd, observer))
	})
}

func join[T any](t *target, cmd *cobra.Command, open func(context.Context, fabric.Fabric) (*T, error)) (*T, error) {
	f, err := t.fabric()
	if err != nil {
		return nil, err
	}
	joined, err := open(cmd.Context(), f)
	if cluster.Misconfigured(err) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("%w; 'shoal status' says what is wrong", err)
	}
	return joined, nil
}

func (t *target) sessionOptions(cmd *cobra.Command, as role) cluster.Options {
	return cluster.Options{
		Name: cmd.CommandPath(), Profile: cluster.Profile{Release: release.Version()},
		Seeds: t.seeds, Observer: as == observer, Tool: true, Migrates: as == migrator,
		Logger: slog.New(slog.DiscardHandler),
	}
}
