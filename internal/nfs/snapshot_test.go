package nfs

import (
	"slices"
	"testing"

	"shoal/internal/fs"
	nfs3 "shoal/internal/nfsclient"
	"shoal/internal/project"
)

// A frozenProject is /p with a snapshot v1, since which its file f has been overwritten.
type frozenProject struct {
	*testCluster
	client                       nfs3.Client
	top                          fs.Ino
	liveDir, liveFile, dir, file nfs3.Handle
}

func newFrozenProject(t *testing.T) frozenProject {
	p := frozenProject{testCluster: newCluster(t)}
	p.client, _, _ = p.mountTwice()
	files := p.servers[0].fs
	p.top = fs.Ino(must(files.AddProject(ctx, "/p", func(*project.Settings) {})).ID)
	p.liveDir = must(p.client.Mount(ctx, "/p"))
	p.liveFile = must(p.client.Create(ctx, p.liveDir, "f", mode(0o666))).Handle
	must(p.client.Write(ctx, p.liveFile, 0, []byte("old"), nfs3.FileSync))
	must(files.CreateSnapshot(ctx, p.top, "v1"))
	must(p.client.Write(ctx, p.liveFile, 0, []byte("newer"), nfs3.FileSync))
	p.dir = must(p.client.Mount(ctx, "/p/.snapshot/v1"))
	p.file = must(p.client.Lookup(ctx, p.dir, "f")).Handle
	return p
}

func TestASnapshotIsADirectoryWithNumbersOfItsOwn(t *testing.T) {
	p := newFrozenProject(t)
	c := p.client
	attrs := must(c.GetAttrs(ctx, p.dir, []nfs3.Handle{p.liveFile, p.file}))
	equal(t, [2]uint64{attrs[0].Size, attrs[1].Size}, [2]uint64{5, 3})
	equal(t, attrs[0].FileID == attrs[1].FileID, false)
	equal(t, must(c.ReadDir(ctx, p.dir, nfs3.Cursor{}, 4096)).Entries[2].FileID, attrs[1].FileID)

	list := must(c.Lookup(ctx, p.liveDir, ".snapshot")).Handle
	equal(t, string(must(c.Lookup(ctx, p.dir, "..")).Handle), string(list))
	equal(t, string(must(c.Lookup(ctx, list, "..")).Handle), string(p.liveDir))
	listed := must(c.ReadDirPlus(ctx, list, nfs3.Cursor{}, 4096)).Entries[2]
	equal(t, listed.Name, "v1")
	equal(t, listed.FileID, must(c.GetAttr(ctx, p.dir)).FileID)
	refused(t, nfs3.ErrNoEnt)(c.Lookup(ctx, p.dir, ".snapshot"))

	equal(t, p.servers[0].fs.DeleteSnapshot(ctx, p.top, "v1"), nil)
	must(p.servers[0].fs.CreateSnapshot(ctx, p.top, "v1"))
	refused(t, nfs3.ErrStale)(c.Read(ctx, p.file, 0, make([]byte, 3)))
	equal(t, must(c.Hold(ctx, p.liveDir, []nfs3.Handle{p.file}))[0].FileID, 0)
}

func TestNoCallChangesASnapshotOrTheFileThatItShows(t *testing.T) {
	p := newFrozenProject(t)
	c := p.client
	for _, h := range []nfs3.Handle{p.dir, p.file, must(c.Lookup(ctx, p.dir, "..")).Handle} {
		everyProcedure(t, c, h, nfs3.ErrROFS, func(p procedure) bool { return p.effect != reads })
	}
	refused(t, nfs3.ErrROFS)(c.Link(ctx, p.liveFile, p.dir, "g"))
	equal[error](t, rename(c, p.liveDir, "f", p.dir, "g"), nfs3.ErrROFS)
	equal(t, must(c.Access(ctx, p.file, accessRead|accessModify)), accessRead)
}

func TestTheSealOfAHandleCoversItsSnapshot(t *testing.T) {
	p := newFrozenProject(t)
	for bit := 8; bit < 8*len(p.file); bit++ {
		damaged := slices.Clone(p.file)
		damaged[bit/8] ^= 1 << (bit % 8)
		refused(t, nfs3.ErrStale)(p.client.GetAttr(ctx, damaged))
	}
	refused(t, nfs3.ErrBadHandle)(p.client.GetAttr(ctx, p.file[:handleSize]))
}

func TestALockInASnapshotDoesNotTouchTheLiveFile(t *testing.T) {
	p := newFrozenProject(t)
	a, b := nlmClient{p.client, "a", 1, 3}, nlmClient{p.client, "b", 1, 3}
	live := nlmRequest{procedure: nlmLock, file: p.liveFile, exclusive: true}
	old := nlmRequest{procedure: nlmLock, file: p.file}
	equal(t, b.ask(old), nlmOK)
	equal(t, a.ask(live), nlmOK)
	equal(t, b.ask(old.as(nlmTest)), nlmOK)
	equal(t, a.ask(old), nlmOK)
	equal(t, a.ask(old.as(nlmUnlock)), nlmOK)
	equal(t, b.ask(live), nlmDenied)
	equal(t, a.ask(nlmRequest{procedure: nlmLock, file: p.file, exclusive: true}), nlmReadOnly)

	equal(t, p.servers[0].fs.DeleteSnapshot(ctx, p.top, "v1"), nil)
	equal(t, b.ask(old.as(nlmUnlock)), nlmOK)
	equal(t, b.ask(old), nlmStale)
	equal(t, len(p.locks()), 1)
}

func TestASnapshotKeepsNoDirectoryInItsExport(t *testing.T) {
	p := newFrozenProject(t)
	team := must(p.client.Mkdir(ctx, p.liveDir, "team", mode(0o777))).Handle
	must(p.client.Mkdir(ctx, team, "work", mode(0o777)))
	must(p.servers[0].fs.CreateSnapshot(ctx, p.top, "v2"))
	p.export(Export{Path: "/p/team", Networks: lab})
	member := p.dial(0, labRoot)
	top := must(member.Mount(ctx, "/p/team"))
	work := must(member.Lookup(ctx, top, "work")).Handle
	past := must(member.Mount(ctx, "/p/team/.snapshot/v2"))
	equal(t, rename(p.client, team, "work", p.liveDir, "private"), nil)
	p.servers[0].exportedDirs.InvalidateAll()

	refused(t, nfs3.ErrStale)(member.PathBelow(ctx, work, past))
	refused(t, nfs3.ErrStale)(member.GetAttr(ctx, work))
}
