package nfs

import (
	"bytes"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/nfs/xdr"
	nfs3 "shoal/internal/nfsclient"
)

var lab = []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}

const (
	labRoot  = "10.1.2.3:700"
	labUser  = "10.1.2.3:40000"
	outsider = "10.2.2.3:700"
)

// share exports a new directory to the lab, and returns its handle under the export of "/".
func (c *testCluster) share(e Export) nfs3.Handle {
	admin, _, root := c.mountTwice()
	dir := must(admin.Mkdir(ctx, root, e.Path[1:], mode(0o777))).Handle
	e.Networks = lab
	c.export(e)
	return dir
}

// everyProcedure calls those that match with nothing but a handle, and expects a status.
func everyProcedure(t *testing.T, c nfs3.Client, h nfs3.Handle, want nfs3.Status, match func(procedure) bool) {
	t.Helper()
	var args xdr.Encoder
	args.Opaque(h)
	for number := procGetAttr; number < len(procedures); number++ {
		if p := procedures[number]; match == nil || match(p) {
			got := must(c.Raw(ctx, nfsProgram, uint32(number), args))
			if !bytes.Equal(got, append(words(uint32(want)), make([]byte, 4*p.optionals)...)) {
				t.Errorf("%s: got %x, want %v", p.name, got, want)
			}
		}
	}
}

func TestNothingIsExportedAtFirst(t *testing.T) {
	client := newCluster(t).dial(0, "127.0.0.1:700")
	refused(t, nfs3.ErrAccess)(client.Mount(ctx, "/"))
	equal(t, len(must(client.Exports(ctx))), 0)
}

func TestOtherNetworksAndPortsAreRefused(t *testing.T) {
	c := newCluster(t)
	c.share(Export{Path: "/data", PrivilegedPort: true})
	stolen := must(c.dial(0, labRoot).Mount(ctx, "/data"))
	must(c.dial(1, "[::ffff:10.1.2.3]:700").GetAttr(ctx, stolen))
	for _, peer := range []string{outsider, labUser} {
		refused(t, nfs3.ErrAccess)(c.dial(1, peer).Mount(ctx, "/data"))
		everyProcedure(t, c.dial(1, peer), stolen, nfs3.ErrAccess, nil)
	}
	equal(t, len(must(c.dial(1, outsider).Exports(ctx))), 0)
}

func TestForgedHandlesAreRefused(t *testing.T) {
	c := newCluster(t)
	a, _, root := c.mountTwice()
	must(a.Mkdir(ctx, root, "neighbour", mode(0o755)))
	for bit := 8; bit < 8*len(root); bit++ {
		forged := slices.Clone(root)
		forged[bit/8] ^= 1 << (bit % 8)
		refused(t, nfs3.ErrStale)(a.GetAttr(ctx, forged))
		refused(t, nfs3.ErrStale)(a.Link(ctx, root, forged, "x"))
	}
	h := must(c.servers[0].sealer.open(root, new(sealScratch)))
	everyProcedure(t, a, newSealer(testKey, [32]byte{2}, testClusterID).seal(h, new(sealScratch)), nfs3.ErrStale, nil)
	everyProcedure(t, a, newSealer(testKey, testSecret, testClusterID+1).seal(h, new(sealScratch)), nfs3.ErrStale, nil)
	fromTheDrivesAlone := newSealer(nil, testSecret, testClusterID)
	everyProcedure(t, a, fromTheDrivesAlone.seal(h, new(sealScratch)), nfs3.ErrStale, nil)
	everyProcedure(t, a, root[:handleBody], nfs3.ErrBadHandle, nil)
	everyProcedure(t, a, nil, nfs3.ErrBadHandle, nil)
}

func TestNoWayOutOfAnExport(t *testing.T) {
	c := newCluster(t)
	inside := c.share(Export{Path: "/data"})
	c.share(Export{Path: "/other"})
	admin, _, root := c.mountTwice()
	must(admin.Mkdir(ctx, root, "database", mode(0o777)))
	must(admin.Symlink(ctx, inside, "up", "..", nfs3.SetAttr{}))

	client := c.dial(1, labUser)
	for _, path := range []string{"/", "/database", "/data/..", "/data/../database"} {
		refused(t, nfs3.ErrAccess)(client.Mount(ctx, path))
	}
	refused(t, nfs3.ErrNotDir)(client.Mount(ctx, "/data/up"))

	top, other := must(client.Mount(ctx, "/data")), must(client.Mount(ctx, "/other"))
	sub := must(client.Mkdir(ctx, top, "sub", mode(0o777))).Handle
	equal(t, string(must(client.Lookup(ctx, sub, "..")).Handle), string(top))
	equal(t, string(must(client.Lookup(ctx, top, "..")).Handle), string(top))
	dots := must(client.ReadDirPlus(ctx, top, nfs3.Cursor{}, 4096)).Entries
	equal(t, dots[1].FileID, dots[0].FileID)

	file := must(client.Create(ctx, top, "file", mode(0o644))).Handle
	refused(t, nfs3.ErrXDev)(client.Link(ctx, file, other, "file"))
	equal[error](t, rename(client, top, "file", other, "file"), nfs3.ErrXDev)
	equal[error](t, rename(client, top, "file", root, "file"), nfs3.ErrXDev)
	if rename(client, top, "..", top, "parent") == nil {
		t.Error(`".." was renamed`)
	}
	if _, err := client.Create(ctx, top, "..", mode(0o644)); err == nil {
		t.Error(`".." was opened by CREATE`)
	}

	equal(t, rename(admin, inside, "sub", root, "moved"), nil)
	refused(t, nfs3.ErrStale)(client.Lookup(ctx, sub, ".."))
	if page, err := client.ReadDirPlus(ctx, sub, nfs3.Cursor{}, 4096); !errors.Is(err, nfs3.ErrStale) {
		equal(t, len(must(page, err).Entries[1].Handle), 0)
	}
}

func TestTheHandlesOfADirectoryEndWhenItLeavesItsExport(t *testing.T) {
	c := newCluster(t)
	inside := c.share(Export{Path: "/data"})
	admin, _, root := c.mountTwice()
	client := c.dial(1, labUser)
	top := must(client.Mount(ctx, "/data"))
	moved := must(client.Mkdir(ctx, top, "moved", mode(0o777))).Handle
	below := must(client.Mkdir(ctx, moved, "below", mode(0o777))).Handle
	stays := must(client.Mkdir(ctx, top, "stays", mode(0o777))).Handle
	file := must(client.Create(ctx, below, "file", mode(0o666))).Handle
	must(client.Link(ctx, file, stays, "file"))

	equal(t, rename(admin, inside, "moved", root, "outside"), nil)
	time.Sleep(exportsExpiry)
	for _, dir := range []nfs3.Handle{moved, below} {
		everyProcedure(t, client, dir, nfs3.ErrStale, func(procedure) bool { return true })
		refused(t, nfs3.ErrStale)(client.Link(ctx, file, dir, "link"))
		equal[error](t, rename(client, stays, "file", dir, "renamed"), nfs3.ErrStale)
	}

	equal(t, rename(admin, root, "outside", inside, "back"), nil)
	must(client.Lookup(ctx, below, "file"))
}

func TestReadOnlyExport(t *testing.T) {
	c := newCluster(t)
	c.share(Export{Path: "/data", ReadOnly: true})
	client := c.dial(1, labRoot)
	top := must(client.Mount(ctx, "/data"))
	writers := []string{"setattr", "write", "create", "mkdir", "symlink", "mknod", "remove", "rmdir", "rename", "link"}
	everyProcedure(t, client, top, nfs3.ErrROFS, func(p procedure) bool { return slices.Contains(writers, p.name) })
	equal(t, must(client.Access(ctx, top, 0x3f)), nfs3.AccessRead|nfs3.AccessLookup)
	equal(t, names(client, top), ". ..")
}

func TestRootSquash(t *testing.T) {
	c := newCluster(t)
	inside := c.share(Export{Path: "/data", RootSquash: true})
	admin, _, _ := c.mountTwice()
	must(admin.Create(ctx, inside, "secret", mode(0o660)))
	must(admin.Mkdir(ctx, must(admin.Mkdir(ctx, inside, "private", mode(0o770))).Handle, "open", mode(0o777)))

	for i, cred := range []nfs3.Cred{{}, {UID: 5}, {UID: 5, GID: 5, Groups: []uint32{0}}} {
		client := c.dial(1, labRoot).As(cred)
		top := must(client.Mount(ctx, "/data"))
		refused(t, nfs3.ErrAccess)(client.Read(ctx, must(client.Lookup(ctx, top, "secret")).Handle, 0, make([]byte, 1)))
		refused(t, nfs3.ErrAccess)(client.Mount(ctx, "/data/private/open"))
		refused(t, nfs3.ErrPerm)(client.Create(ctx, top, "planted", nfs3.SetAttr{Mode: new(uint32(0o4755)), UID: new(uint32(0))}))
		refused(t, nfs3.ErrPerm)(client.Mknod(ctx, top, "disk", nfs3.BlockDevice, mode(0o666), 8, 0))
		if made := must(client.Create(ctx, top, fmt.Sprint(i), mode(0o644))).Attr; made.UID == 0 || made.GID == 0 {
			t.Errorf("%+v made a file of %d:%d", cred, made.UID, made.GID)
		}
	}
}

func TestPermissions(t *testing.T) {
	admin, _, root := newCluster(t).mountTwice()
	owner := admin.As(nfs3.Cred{UID: 1, GID: 1})
	member := admin.As(nfs3.Cred{UID: 2, GID: 2, Groups: []uint32{9, 1}})
	stranger := admin.As(nfs3.Cred{UID: 3, GID: 3})
	tmp := must(admin.Mkdir(ctx, root, "tmp", mode(0o1777))).Handle
	dir := must(owner.Mkdir(ctx, tmp, "dir", mode(0o740))).Handle
	file := must(owner.Create(ctx, dir, "file", mode(0o640))).Handle

	equal(t, must(owner.Access(ctx, file, 0x3f)), nfs3.AccessRead|nfs3.AccessModify|nfs3.AccessExtend)
	equal(t, must(member.Access(ctx, file, 0x3f)), nfs3.AccessRead)
	equal(t, must(stranger.Access(ctx, file, 0x3f)), 0)
	equal(t, contents(member, file), "")
	refused(t, nfs3.ErrAccess)(stranger.Read(ctx, file, 0, make([]byte, 1)))
	refused(t, nfs3.ErrAccess)(member.Write(ctx, file, 0, []byte("x"), nfs3.FileSync))
	refused(t, nfs3.ErrAccess)(member.SetAttr(ctx, file, nfs3.SetAttr{Size: new(uint64(1))}, nil))
	refused(t, nfs3.ErrPerm)(member.SetAttr(ctx, file, mode(0o777), nil))
	refused(t, nfs3.ErrPerm)(owner.SetAttr(ctx, file, nfs3.SetAttr{UID: new(uint32(2))}, nil))

	refused(t, nfs3.ErrAccess)(stranger.ReadDir(ctx, dir, nfs3.Cursor{}, 4096))
	refused(t, nfs3.ErrAccess)(member.Lookup(ctx, dir, "file"))
	refused(t, nfs3.ErrAccess)(member.Create(ctx, dir, "new", mode(0o644)))
	refused(t, nfs3.ErrAccess)(member.Remove(ctx, dir, "file"))
	for _, e := range must(member.ReadDirPlus(ctx, dir, nfs3.Cursor{}, 4096)).Entries {
		equal(t, len(e.Handle), 0) // it may list the directory, but not search it
	}
	if rename(stranger, tmp, "dir", tmp, "taken") == nil {
		t.Error("the sticky bit was ignored")
	}
}

func TestChangesToExportsReachEveryFrontEnd(t *testing.T) {
	c := newCluster(t)
	c.share(Export{Path: "/data"})
	client := c.dial(1, labUser)
	top := must(client.Mount(ctx, "/data"))

	changed := Export{Path: "/data", Networks: lab, ReadOnly: true, RootSquash: true}
	c.export(changed)
	if got := must(ListExports(ctx, c.db)); len(got) != 2 || !reflect.DeepEqual(got[1], changed) {
		t.Errorf("got %+v", got)
	}
	time.Sleep(exportsRefresh)
	refused(t, nfs3.ErrROFS)(client.Mkdir(ctx, top, "x", mode(0o755)))

	equal(t, RemoveExport(ctx, c.db, "/data/"), nil)
	equal(t, errors.Is(RemoveExport(ctx, c.db, "/data"), ErrNoExport), true)
	time.Sleep(exportsRefresh)
	everyProcedure(t, client, top, nfs3.ErrStale, nil)

	c.export(changed)
	must(client.GetAttr(ctx, top))
}

func TestInvalidExports(t *testing.T) {
	c := newCluster(t)
	for _, e := range []Export{{Path: "/"}, {Path: "data", Networks: lab}, {Path: "/absent", Networks: lab}, {Path: "/", Networks: make([]netip.Prefix, 1)}} {
		if AddExport(ctx, c.db, c.servers[0].fs, e) == nil {
			t.Errorf("%+v was accepted", e)
		}
	}
	c.export(Export{Path: "/", Networks: slices.Repeat([]netip.Prefix{netip.MustParsePrefix("fd00::/8")}, MaxNetworks)})
}

func TestOnlyCertainFailuresHaveAStatus(t *testing.T) {
	for err, want := range map[error]nfs3.Status{fs.ErrTooOld: nfs3.ErrJukebox, fs.ErrDamaged: nfs3.ErrIO, errors.New("session was evicted"): 0} {
		got, known := statusOf(fmt.Errorf("wrapped: %w", err))
		equal(t, nfs3.Status(got), want)
		equal(t, known, want != 0)
	}
}

// FuzzArguments puts anything at all after a genuine handle. Every call must get a reply.
func FuzzArguments(f *testing.F) {
	name := []uint32{1, 'x' << 24}
	for number := range procedures {
		f.Add(uint8(number), true, words(append(name, make([]uint32, 12)...)...))
		f.Add(uint8(number), false, words(0, 0, 4, 2, 4, 0xffffffff))
		f.Add(uint8(number), true, words(0, 0, 0, 0, 4096, 4096))
	}
	c := newCluster(f)
	client, _, root := c.mountTwice()
	handles := map[bool]nfs3.Handle{true: root, false: must(client.Create(ctx, root, "file", mode(0o644))).Handle}
	f.Fuzz(func(t *testing.T, number uint8, directory bool, rest []byte) {
		var args xdr.Encoder
		args.Opaque(handles[directory])
		for program, args := range map[uint32][]byte{nfsProgram: append(args, rest...), mountProgram: rest} {
			if _, err := client.Raw(ctx, program, uint32(number%32), args); err != nil && !errors.As(err, new(nfs3.RPCError)) {
				t.Fatal(err)
			}
		}
	})
}
