package nfs

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"shoal/internal/fs"
	nfs3 "shoal/internal/nfsclient"
)

func TestAClientIsJudgedByTheNarrowestNetwork(t *testing.T) {
	c := newCluster(t)
	networks := func(text string) []netip.Prefix { return []netip.Prefix{netip.MustParsePrefix(text)} }
	for _, rule := range []Export{
		{Path: "/", Networks: networks("10.0.9.0/24"), ReadOnly: true},
		{Path: "/", Networks: networks("10.0.9.1/24")}, // It takes the place of the first.
		{Path: "/", Networks: networks("10.0.0.0/16"), ReadOnly: true},
		{Path: "/", Networks: networks("10.0.7.0/24"), PrivilegedPort: true},
	} {
		equal(t, ExtendExport(ctx, c.db, c.servers[0].fs, rule), nil)
	}
	equal(t, len(must(ListExports(ctx, c.db))), 3)

	writer, reader, unprivileged := c.dial(0, "10.0.9.5:40000"), c.dial(1, "10.0.1.5:40000"), c.dial(0, "10.0.7.5:40000")
	root := must(writer.Mount(ctx, "/"))
	must(writer.Mkdir(ctx, root, "made", mode(0o777)))
	// A writer's handle gives another client no more than its own would.
	must(reader.Lookup(ctx, root, "made"))
	refused(t, nfs3.ErrROFS)(reader.Mkdir(ctx, root, "other", mode(0o777)))
	// A wider network is no way round the rule of a narrower one.
	refused(t, nfs3.ErrAccess)(unprivileged.Mount(ctx, "/"))
	refused(t, nfs3.ErrAccess)(unprivileged.Lookup(ctx, root, "made"))

	equal(t, errors.Is(RemoveNetworks(ctx, c.db, "/", networks("10.0.0.0/8")), ErrNoExport), true)
	equal(t, RemoveNetworks(ctx, c.db, "/", networks("10.0.9.0/24")), nil)
	refused(t, nfs3.ErrROFS)(writer.Mkdir(ctx, must(writer.Mount(ctx, "/")), "other", mode(0o777)))
}

func TestAnExportedDirectoryOutlastsItsLastKey(t *testing.T) {
	c := newCluster(t)
	files := c.servers[0].fs
	put := func(key string) error {
		draft := must(files.Stage(ctx, strings.NewReader(""), 0, nil))
		defer draft.Discard()
		_, err := files.Put(ctx, fs.Caller{}, "bucket", key, draft, fs.Label{}, nil)
		return err
	}
	_, _, err := files.Create(ctx, fs.Caller{}, fs.Root, "bucket", fs.Spec{Kind: fs.Directory})
	equal(t, errors.Join(err, put("team/data/f")), nil)
	c.export(Export{Path: "/bucket/team/data", Networks: Loopback()})
	client := c.dial(1, "127.0.0.1:700")
	mounted := must(client.Mount(ctx, "/bucket/team/data"))

	for _, key := range []string{"team/data/f", "team/data/"} {
		equal(t, files.Delete(ctx, fs.Caller{}, "bucket", key, nil), nil)
	}
	equal(t, errors.Is(put("team"), fs.ErrIsDir), true)
	equal(t, put("team/data/g"), nil)
	must(client.Lookup(ctx, mounted, "g"))
}

func TestANewDirectoryDoesNotTakeTheExportOfARenamedOneUnasked(t *testing.T) {
	c := newCluster(t)
	a, _, root := c.mountTwice()
	rule := Export{Path: "/a", Networks: Loopback()}
	extend := func() error { return ExtendExport(ctx, c.db, c.servers[0].fs, rule) }
	must(a.Mkdir(ctx, root, "a", mode(0o777)))
	equal(t, extend(), nil)
	must(a.Rmdir(ctx, root, "a"))
	must(a.Mkdir(ctx, root, "a", mode(0o777)))
	equal(t, extend(), nil)

	equal(t, rename(a, root, "a", root, "old"), nil)
	must(a.Mkdir(ctx, root, "a", mode(0o777)))
	equal(t, errors.Is(extend(), ErrExportMoved), true)
	equal(t, AddExport(ctx, c.db, c.servers[0].fs, rule), nil)
	equal(t, extend(), nil)
}

func TestExportsJudgeTheClientsThatATrustedBalancerNames(t *testing.T) {
	c := newCluster(t)
	c.servers[0].rpc.TrustBalancers(Loopback())
	c.export(Export{Path: "/", Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/32")}, PrivilegedPort: true})
	root := must(c.cloneAt(0, 1).Mount(ctx, "/"))
	must(c.cloneAt(0, 1).Mkdir(ctx, root, "made", mode(0o755)))

	// Another client of that balancer, its own machine, and a header that the other front-end has no reason to believe.
	for _, stranger := range []nfs3.Client{c.cloneAt(0, 2).Client, c.dial(0, "127.0.0.1:700"), c.cloneAt(1, 1).Client} {
		refused(t, nfs3.ErrAccess)(stranger.Mount(ctx, "/"))
		refused(t, nfs3.ErrAccess)(stranger.Rmdir(ctx, root, "made"))
	}
}
