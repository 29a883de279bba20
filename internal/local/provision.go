package local

import (
	"context"
	"fmt"
	"log/slog"

	"shoal/internal/access"
	"shoal/internal/cluster"
	"shoal/internal/clusterfile"
	"shoal/internal/fabric/tcp"
	"shoal/internal/frontend"
	"shoal/internal/nfs"
)

// provision does for a new cluster what an operator would do with `shoal format`,
// `shoal export add` and `shoal key create`, and records that it is done.
func provision(ctx context.Context, p *plan, c *clusterfile.Cluster, o *Options) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	key, err := clusterfile.ReadKey(c.KeyFile)
	if err != nil {
		return err
	}
	f := tcp.New(tcp.Options{Key: key})

	format := cluster.FormatOptions{BufferSize: p.BufferSize}
	for _, e := range c.Enclosures {
		var servers []string
		for _, s := range e.Servers {
			servers = append(servers, s.Addr)
		}
		format.Enclosures = append(format.Enclosures, servers)
	}
	if o.Provision != nil {
		if p.AccessKey, p.SecretKey, err = o.Provision(ctx, c, format); err != nil {
			return err
		}
		return p.save()
	}
	if err := cluster.Format(ctx, f, format); err != nil {
		return fmt.Errorf("cannot format with %s: %w", p.hardware(), err)
	}

	const hintBytes = 1 << 20
	s, err := frontend.Open(ctx, f, cluster.Options{Name: "shoal up", Tool: true, Seeds: c.Seeds, Logger: slog.New(slog.DiscardHandler)}, hintBytes)
	if err != nil {
		return err
	}
	defer s.Close()
	if err := nfs.AddExport(ctx, s.DB, s.FS, nfs.Export{Path: c.Export, Networks: nfs.Loopback()}); err != nil {
		return err
	}
	root, err := access.Open(s.DB, key).Create(ctx, access.Key{Name: "root", Grants: map[string]access.Rights{access.AllBuckets: access.ReadWrite}})
	if err != nil {
		return err
	}
	p.AccessKey, p.SecretKey = root.ID, root.Secret
	return p.save()
}
