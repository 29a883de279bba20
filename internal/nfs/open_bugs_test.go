package nfs

import (
	"testing"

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
