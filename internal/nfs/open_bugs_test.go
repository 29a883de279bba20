package nfs

import (
	"testing"

	"shoal/internal/fs"
	"shoal/internal/nfs/xdr"
	nfs3 "shoal/internal/nfsclient"
	"shoal/test/openbug"
)

func TestAReaderOfAReplacedFileGetsItsOldBytes(t *testing.T) {
	openbug.OnRequest(t, "LIMIT7", "the reader got NFS3ERR_STALE")
	reader, writer, root := newCluster(t).mountTwice()
	old := createFile(writer, root, "file", 0o644)
	must(writer.Write(ctx, old, 0, []byte("old"), nfs3.FileSync))
	equal(t, contents(reader, old), "old")
	createFile(writer, root, "new", 0o644)
	equal(t, rename(writer, root, "new", root, "file"), nil)
	if _, err := reader.Read(ctx, old, 0, make([]byte, 3)); err != nil {
		t.Errorf("the reader got %v", err)
	}
}

// Linux keeps the answer to an ACCESS for as long as the attributes stay the same.
func TestAFilesAttributesChangeWithTheRightsThatItsExportGives(t *testing.T) {
	openbug.OnRequest(t, "EXPORT6", "the rights have changed, and the attributes have not")
	c := newCluster(t)
	client, _, root := c.mountTwice()
	file := createFile(client, root, "file", 0o644)
	look := func(isReadOnly bool) (nfs3.Attr, string) {
		c.export(Export{Path: "/", Networks: Loopback(), ReadOnly: isReadOnly})
		must(client.Mount(ctx, "/")) // It has the front-end read the exports again.
		var args xdr.Encoder
		args.Opaque(file)
		args.Uint32(accessModify)
		return must(client.GetAttr(ctx, file)), string(must(client.Raw(ctx, nfsProgram, procAccess, args)))
	}
	before, oldRights := look(true)
	if after, rights := look(false); rights != oldRights && after == before {
		t.Error("the rights have changed, and the attributes have not")
	}
}

func TestACallThatIsResentFromAnotherAddressTakesEffectOnce(t *testing.T) {
	openbug.OnRequest(t, "LIMIT6", "the resent REMOVE has removed a newer file")
	for name, secondAddress := range map[string]byte{"control": 1, "another address": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			other, _, root := c.mountTwice()
			createFile(other, root, "file", 0o644)
			xid := nfs3.NewXID()
			must(c.cloneAt(0, 1).WithXID(xid).Remove(ctx, root, "file"))
			createFile(other, root, "file", 0o644)
			must(c.cloneAt(0, secondAddress).WithXID(xid).Remove(ctx, root, "file"))
			if _, err := other.Lookup(ctx, root, "file"); err != nil {
				t.Errorf("the resent REMOVE has removed a newer file: %v", err)
			}
		})
	}
}

// An older Linux truncates a file that it took for new only if its CREATE is refused.
func TestMachinesOfOneNameAreEachToldOfAFileBehindANAT(t *testing.T) {
	openbug.OnRequest(t, "EXPORT8", "the second machine is not told that the file has bytes")
	c := newCluster(t)
	a, _, root := c.mountTwice()
	must(a.Write(ctx, createFile(a, root, "file", 0o644), 0, []byte("bytes"), nfs3.FileSync))
	node := nfs3.Cred{Machine: "node", IsLinux: true}
	refused(t, nfs3.ErrStale)(c.dial(0, "127.0.0.1:40002").As(node).Create(ctx, root, "file", mode(0o644)))
	if _, err := c.dial(0, "127.0.0.1:40003").As(node).Create(ctx, root, "file", mode(0o644)); err == nil {
		t.Error("the second machine is not told that the file has bytes")
	}
}

func TestASharedLockCanBeReleasedWhileItsReadOnlyExportIsWithdrawn(t *testing.T) {
	openbug.OnRequest(t, "EXPORT9", "the lock stays")
	c := newCluster(t)
	c.export(Export{Path: "/", Networks: Loopback(), ReadOnly: true})
	_, _, err := c.servers[0].fs.Create(ctx, fs.Caller{}, fs.Root, "file", fs.Spec{Kind: fs.Regular, Attrs: fs.Change{Mode: new(uint32(0o644))}})
	equal(t, err, nil)
	reader := nlmClient{c.dial(0, "127.0.0.1:40000"), "a", 1, 3}
	shared := nlmRequest{procedure: nlmLock, file: must(reader.Lookup(ctx, must(reader.Mount(ctx, "/")), "file")).Handle}
	equal(t, reader.ask(shared), nlmOK)
	equal(t, RemoveExport(ctx, c.db, "/"), nil)
	must(c.servers[0].exports.fresh(ctx))
	if status := reader.ask(shared.as(nlmUnlock)); len(c.locks()) > 0 {
		t.Errorf("the lock stays, and its UNLOCK got %v", status)
	}
}
