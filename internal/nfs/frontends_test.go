package nfs

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	nfs3 "shoal/internal/nfsclient"
)

func TestOnlyClientsOfAnExportLearnOfTheFrontends(t *testing.T) {
	c := newCluster(t)
	c.servers[0].frontends = func() []string { return []string{"127.0.0.1:2049", "10.0.0.1:2049"} }
	c.export(Export{Path: "/", Networks: append(Loopback(), netip.MustParsePrefix("10.0.0.0/24"))})
	local := c.dial(0, "127.0.0.1:40000")
	root := must(local.Mount(ctx, "/"))

	equal(t, strings.Join(must(local.Frontends(ctx, root)), " "), "127.0.0.1:2049 10.0.0.1:2049")
	equal(t, strings.Join(must(c.dial(0, "10.0.0.7:40000").Frontends(ctx, root)), " "), "10.0.0.1:2049")
	refused(t, nfs3.ErrAccess)(c.dial(0, "10.0.1.7:40000").Frontends(ctx, root))
	refused(t, nfs3.ErrBadHandle)(local.Frontends(ctx, nfs3.Handle("forged")))
}

func TestTheAttributesOfManyFilesComeInOneCall(t *testing.T) {
	a, _, root := newCluster(t).mountTwice()
	kept, gone := must(a.Create(ctx, root, "kept", nfs3.SetAttr{})), must(a.Create(ctx, root, "gone", nfs3.SetAttr{}))
	must(a.Remove(ctx, root, "gone"))
	handles := append(slices.Repeat([]nfs3.Handle{kept.Handle}, nfs3.MaxGetAttrs-1), gone.Handle)
	attrs := must(a.GetAttrs(ctx, root, handles))
	equal(t, attrs[0], must(a.GetAttr(ctx, kept.Handle)))
	equal(t, attrs[len(attrs)-1], nfs3.Attr{})
	refused(t, nfs3.ErrBadHandle)(a.GetAttrs(ctx, root, []nfs3.Handle{[]byte("forged")}))
}

func TestAProbeIsAnsweredAsAConnectionsFirstCall(t *testing.T) {
	c := newCluster(t)
	_, _, root := c.mountTwice()
	equal(t, c.dial(0, "127.0.0.1:40002").Probe(ctx, root), nil)
}

func TestThePathOfADirectoryFollowsItsMove(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	old, next := must(a.Mkdir(ctx, root, "old", nfs3.SetAttr{})), must(a.Mkdir(ctx, root, "new", nfs3.SetAttr{}))
	dir := must(a.Mkdir(ctx, old.Handle, "dir", nfs3.SetAttr{}))
	equal(t, must(a.PathBelow(ctx, root, dir.Handle)), "old/dir")
	_, _, err := b.Rename(ctx, old.Handle, "dir", next.Handle, "moved")
	equal(t, err, nil)
	equal(t, must(a.PathBelow(ctx, root, dir.Handle)), "new/moved")
	refused(t, nfs3.ErrNoEnt)(a.PathBelow(ctx, old.Handle, dir.Handle))
	refused(t, nfs3.ErrNotDir)(a.PathBelow(ctx, root, must(a.Create(ctx, root, "file", nfs3.SetAttr{})).Handle))
}

func TestOnlyLivingDirectoriesHaveViews(t *testing.T) {
	a, _, root := newCluster(t).mountTwice()
	dir, gone := must(a.Mkdir(ctx, root, "dir", nfs3.SetAttr{})), must(a.Mkdir(ctx, root, "gone", nfs3.SetAttr{}))
	file := must(a.Create(ctx, root, "file", nfs3.SetAttr{}))
	must(a.Rmdir(ctx, root, "gone"))
	views := must(a.ViewDirs(ctx, root, []nfs3.Handle{gone.Handle, file.Handle, dir.Handle}))
	equal(t, views[0], nfs3.DirView{})
	equal(t, views[1], nfs3.DirView{})
	equal(t, views[2], nfs3.DirView{Attr: must(a.GetAttr(ctx, dir.Handle)), Parent: must(a.GetAttr(ctx, root)).FileID, Name: "dir"})
	refused(t, nfs3.ErrBadHandle)(a.ViewDirs(ctx, root, []nfs3.Handle{[]byte("forged")}))

	long := must(a.Mkdir(ctx, root, strings.Repeat("n", 255), nfs3.SetAttr{}))
	must(a.ViewDirs(ctx, root, slices.Repeat([]nfs3.Handle{long.Handle}, nfs3.MaxViewDirs)))
}
