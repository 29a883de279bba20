package nfs

import (
	"net"
	"net/netip"
	"testing"

	"shoal/internal/fs/schema"
	"shoal/internal/nfs/rpc"
	nfs3 "shoal/internal/nfsclient"
)

// Each is pid 1 of its container, and they have started at the same moment.
func TestProcessesOfLibnfsAreNotTakenForEachOther(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	dir := must(a.Mkdir(ctx, root, "dir", mode(0o777))).Handle
	file := createFile(a, dir, "file", 0o666)
	libnfs, xid := nfs3.Cred{Machine: "libnfs"}, nfs3.NewXID()
	open := func(c nfs3.Client) (dir, file nfs3.Handle) {
		dir = must(c.Lookup(ctx, must(c.Mount(ctx, "/")), "dir")).Handle
		return dir, must(c.ReadDirPlus(ctx, dir, nfs3.Cursor{}, 4096)).Entries[2].Handle
	}
	first, second := a.As(libnfs).WithXID(xid), b.As(libnfs).WithXID(xid)
	firstDir, firstFile := open(first)
	secondDir, secondFile := open(second)

	must(first.Mkdir(ctx, firstDir, "lock", mode(0o755)))
	refused(t, nfs3.ErrExist)(second.Mkdir(ctx, secondDir, "lock", mode(0o755)))
	must(second.Mkdir(ctx, firstDir, "lock", mode(0o755))) // The first one sends its call again.

	must(first.Write(ctx, firstFile, 0, []byte("1"), nfs3.FileSync))
	must(a.Write(ctx, file, 0, []byte("0"), nfs3.FileSync))
	must(second.Write(ctx, secondFile, 0, []byte("1"), nfs3.FileSync))
	equal(t, contents(a, file), "1")
}

// After ESTALE, Linux would look the name up and truncate the file.
func TestAResentCreateIsNotWarnedOfItsOwnFile(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	linux, xid := nfs3.Cred{Machine: "node", IsLinux: true}, nfs3.NewXID()
	file := createFile(a.As(linux).WithXID(xid), root, "file", 0o644)
	must(b.Write(ctx, file, 0, []byte("newer"), nfs3.FileSync))
	equal(t, string(createFile(b.As(linux).WithXID(xid), root, "file", 0o644)), string(file))
}

// After ESTALE, Linux would make each change again by its path.
func TestAResentChangeKeepsItsAnswerWhenItsDirectoryHasLeftTheExport(t *testing.T) {
	c := newCluster(t)
	inside := c.share(Export{Path: "/data"})
	admin, _, root := c.mountTwice()
	client := c.dial(1, labUser)
	top := must(client.Mount(ctx, "/data"))
	run := must(client.Mkdir(ctx, top, "run", mode(0o777))).Handle
	createFile(client, run, "result", 0o666)
	file := createFile(client, top, "file", 0o666)
	resending := client.WithXID(nfs3.NewXID())
	change := func() {
		must(resending.Remove(ctx, run, "result"))
		must(resending.Link(ctx, file, run, "link"))
		must(resending.Mkdir(ctx, run, "made", mode(0o777)))
		equal(t, rename(resending, top, "file", run, "moved"), nil)
	}
	change()

	equal(t, rename(admin, inside, "run", root, "outside"), nil)
	c.servers[1].exportedDirs.InvalidateAll()
	change()
	refused(t, nfs3.ErrStale)(client.Remove(ctx, run, "moved"))
}

func TestACallIsKnownByItsClientThroughAnyBalancer(t *testing.T) {
	c := newCluster(t)
	_, _, root := c.mountTwice()
	xid := nfs3.NewXID()
	must(c.cloneAt(0, 1).WithXID(xid).Mkdir(ctx, root, "lock", mode(0o755)))
	must(c.cloneBehind("127.0.0.2:700", 1, 1).WithXID(xid).Mkdir(ctx, root, "lock", mode(0o755)))
	refused(t, nfs3.ErrExist)(c.cloneAt(0, 2).WithXID(xid).Mkdir(ctx, root, "lock", mode(0o755)))
}

func TestLikeCallsOfMachinesAtOneAddressAreRivals(t *testing.T) {
	seen := map[uint64]bool{}
	for _, call := range []rpc.Call{
		{},
		{Credential: rpc.Credential{Machine: []byte("node")}},
		{Credential: rpc.Credential{Mount: 1}},
		{Relayed: rpc.Relayed{From: netip.MustParseAddr("10.0.0.1")}},
	} {
		seen[fingerprint(&call, nil)] = true
		call.XID, call.Connection = 1, 1 // It is repeated.
		seen[fingerprint(&call, nil)] = true
	}
	equal(t, len(seen), 4)
}

// The hang-up that follows the front-end's may be that of a proxy, which has lost its client.
func TestAFrontendThatStopsInOrderKeepsItsLastAnswers(t *testing.T) {
	c := newCluster(t)
	_, _, root := c.mountTwice()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(nfs3.Dial(ctx, listener.Addr().String()))
	defer client.Close()
	go c.servers[0].ServeConn(ctx, must(listener.Accept())) // A disguised connection could not be half closed.
	must(client.As(nfs3.Cred{Machine: "node", IsLinux: true}).Mkdir(ctx, root, "lock", mode(0o755)))
	c.servers[0].Drain()

	var kept int
	from, to := schema.NoInode.Span(schema.OpRecord)
	equal(t, c.db.Scan(ctx, from, to, func(_, _ []byte) bool { kept++; return true }), nil)
	equal(t, kept, 1)
}

// libnfs has the uptime for a stamp, and sends a NULL call before its MOUNT.
func TestProcessesThatGiveLibnfsOneNameAreNotTakenForEachOther(t *testing.T) {
	cluster := newCluster(t)
	a, _, root := cluster.mountTwice()
	file := createFile(a, root, "file", 0o666)
	cred, xid := nfs3.Cred{Machine: "worker", Stamp: 12345}, nfs3.NewXID()
	writeAsProcess := func(c nfs3.Client) {
		c = c.As(cred).WithXID(xid)
		must(c.Raw(ctx, nfs3.ProgramMount, mountNull, nil))
		must(c.Write(ctx, must(c.Lookup(ctx, must(c.Mount(ctx, "/")), "file")).Handle, 0, []byte("1"), nfs3.FileSync))
	}
	writeAsProcess(cluster.dial(0, "127.0.0.1:40002"))
	must(a.Write(ctx, file, 0, []byte("0"), nfs3.FileSync))
	writeAsProcess(cluster.dial(1, "127.0.0.1:40003"))
	equal(t, contents(a, file), "1")
}

// Linux before 5.1 has the uptime for a stamp too. With tags, it would cache a file once for each mount.
func TestAnOldLinuxGetsOneHandleForAllItsMounts(t *testing.T) {
	a, _, root := newCluster(t).mountTwice()
	equal(t, string(must(a.As(nfs3.Cred{Machine: "node", Stamp: 12345}).Mount(ctx, "/"))), string(root))
}
