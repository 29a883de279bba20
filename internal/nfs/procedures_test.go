package nfs

import (
	"bytes"
	"crypto/rand"
	"flag"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"shoal/internal/fs"
	nfs3 "shoal/internal/nfsclient"
	"shoal/internal/pagehash"
)

// In these tests a and b are clients of different front-ends.

func TestOnlyAClientThatResendsGetsUnstableWrites(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := must(a.Create(ctx, root, "file", mode(0o644))).Handle
	data := make([]byte, maxTransfer)
	equal(t, must(a.Write(ctx, file, 0, data, nfs3.Unstable)).Committed, nfs3.FileSync)

	a.Cred.Resends = true
	equal(t, must(a.Write(ctx, file, maxTransfer, data, nfs3.DataSync)).Committed, nfs3.FileSync)
	wrote := must(a.Write(ctx, file, 2*maxTransfer, data, nfs3.Unstable))
	equal(t, wrote.Committed, nfs3.Unstable)
	if must(b.Commit(ctx, file, 0, 0)) == wrote.Verifier {
		t.Error("a COMMIT vouches for a write that another front-end holds")
	}
	equal(t, must(a.Commit(ctx, file, 0, 0)), wrote.Verifier)
	equal(t, must(b.GetAttr(ctx, file)).Size, 3*maxTransfer)
}

func TestAConditionalWriteReplacesOnlyWhatItExpects(t *testing.T) {
	const offset = 256<<10 - 2 // The range lies in two pages, and in two chunks.
	a, b, root := newCluster(t).mountTwice()
	file := must(a.Create(ctx, root, "file", mode(0o622))).Handle
	expecting := func(first, second string) nfs3.Condition {
		return nfs3.Condition{Hashes: []pagehash.Hash{pagehash.Of([]byte(first)), pagehash.Of([]byte(second))}}
	}
	for _, c := range []struct {
		data      string
		condition nfs3.Condition
		err       error
		want      string
	}{
		{"aabb", nfs3.Condition{MinSize: 1}, nfs3.ErrNotSync, ""},
		{"aabb", nfs3.Condition{}, nil, "aabb"},
		{"aabb", nfs3.Condition{}, nil, "aabb"},
		{"aacc", nfs3.Condition{}, nfs3.ErrNotSync, "aabb"},
		{"ccdd", expecting("aa", "xx"), nfs3.ErrNotSync, "aabb"},
		{"ccdd", expecting("aa", "bb"), nil, "ccdd"},
		{"ccee", expecting("xx", "dd"), nil, "ccee"},
	} {
		_, err := b.WriteIf(ctx, file, offset, []byte(c.data), c.condition)
		got := make([]byte, 10)
		got = got[:must(a.Read(ctx, file, offset, got)).Count]
		if err != c.err || string(got) != c.want {
			t.Errorf("%+v gives %v, and leaves %q", c, err, got)
		}
	}
	if _, err := b.As(nfs3.Cred{UID: 4321}).WriteIf(ctx, file, offset, []byte("x"), nfs3.Condition{}); err != nfs3.ErrAccess {
		t.Errorf("a user who may not read the file is told %v", err)
	}
}

func TestWriteAndRead(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := must(a.Create(ctx, root, "file", mode(0o644))).Handle
	data := make([]byte, maxTransfer)
	rand.Read(data)

	const hole = 5<<20 + 3
	first := must(a.Write(ctx, file, 0, []byte("start"), nfs3.Unstable))
	second := must(b.Write(ctx, file, hole, data, nfs3.Unstable))
	equal(t, second.Count, len(data))
	equal(t, second.Committed, nfs3.FileSync)
	equal(t, must(a.Commit(ctx, file, 0, 0)), first.Verifier)

	got := make([]byte, 2*maxTransfer)
	for _, c := range []struct {
		offset uint64
		count  int
		want   []byte
		eof    bool
	}{
		{hole, len(got), data, true},
		{0, 7, []byte("start\x00\x00"), false},
		{1 << 20, maxTransfer, make([]byte, maxTransfer), false}, // in a buffer that has held data
		{hole - 1, 3, append([]byte{0}, data[:2]...), false},
		{0, 0, nil, false},
		{hole + maxTransfer, 10, nil, true},
		{math.MaxUint64, 10, nil, true},
	} {
		r := must(a.Read(ctx, file, c.offset, got[:c.count]))
		if !bytes.Equal(got[:r.Count], c.want) || r.EOF != c.eof || r.Attr.Size != hole+maxTransfer {
			t.Errorf("read of %d at %d: %+v", c.count, c.offset, r)
		}
	}

	equal(t, must(a.Write(ctx, file, 1<<30, nil, nfs3.FileSync)).Count, 0)
	equal(t, must(b.GetAttr(ctx, file)).Size, hole+maxTransfer)
	refused(t, nfs3.ErrFBig)(a.Write(ctx, file, math.MaxUint64, data[:1], nfs3.FileSync))
	refused(t, nfs3.ErrIsDir)(a.Write(ctx, root, 0, data[:1], nfs3.FileSync))
	refused(t, nfs3.ErrIsDir)(a.Read(ctx, root, 0, got))
}

func TestSetAttr(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := must(a.Create(ctx, root, "file", mode(0o644))).Handle
	must(a.Write(ctx, file, 0, []byte("abcdef"), nfs3.FileSync))

	must(a.SetAttr(ctx, file, nfs3.SetAttr{Size: new(uint64(2))}, nil))
	when := nfs3.Time{Sec: math.MaxUint32, Nsec: 999_999_999}
	change := nfs3.SetAttr{Mode: new(uint32(0o600)), UID: new(uint32(7)), GID: new(uint32(8)), Size: new(uint64(4)), Atime: &nfs3.Time{}, Mtime: &when}
	must(a.SetAttr(ctx, file, change, nil))
	attr := must(b.GetAttr(ctx, file))
	if attr.Mode != 0o600 || attr.UID != 7 || attr.GID != 8 || attr.Mtime != when || attr.Atime != (nfs3.Time{}) {
		t.Errorf("got %+v", attr)
	}
	equal(t, contents(b, file), "ab\x00\x00")

	must(b.SetAttr(ctx, file, nfs3.SetAttr{MtimeNow: true}, &attr.Ctime))
	refused(t, nfs3.ErrNotSync)(a.SetAttr(ctx, file, mode(0), &attr.Ctime))
	refused(t, nfs3.ErrFBig)(a.SetAttr(ctx, file, nfs3.SetAttr{Size: new(uint64(math.MaxUint64))}, nil))
}

func TestCreateModes(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	file := must(a.CreateGuarded(ctx, root, "file", mode(0o644)))
	must(a.Write(ctx, file.Handle, 0, []byte("old"), nfs3.FileSync))
	refused(t, nfs3.ErrExist)(b.CreateGuarded(ctx, root, "file", mode(0o644)))
	refused(t, nfs3.ErrExist)(b.CreateExclusive(ctx, root, "file", 0))

	reopened := must(b.Create(ctx, root, "file", nfs3.SetAttr{Mode: new(uint32(0)), Size: new(uint64(0))})).Attr
	if reopened.FileID != file.Attr.FileID || reopened.Size != 0 || reopened.Mode != 0o644 {
		t.Errorf("an unchecked create gave %+v", reopened)
	}

	for _, verifier := range []nfs3.Verifier{0, 77} {
		name := fmt.Sprint(verifier)
		xid := nfs3.NewXID()
		first := must(a.WithXID(xid).CreateExclusive(ctx, root, name, verifier))
		equal(t, must(b.WithXID(xid).CreateExclusive(ctx, root, name, verifier)).Attr.FileID, first.Attr.FileID)
		refused(t, nfs3.ErrExist)(b.WithXID(xid).CreateExclusive(ctx, root, name, verifier+1))
		// This is a twin of the first client: the same address, name and verifier.
		refused(t, nfs3.ErrExist)(b.CreateExclusive(ctx, root, name, verifier))
	}
}

func TestNames(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	for _, name := range []string{"\xff\xfe not UTF-8\n", "...", strings.Repeat("n", fs.MaxName)} {
		made := must(a.Create(ctx, root, name, mode(0o644)))
		equal(t, string(must(b.Lookup(ctx, root, name)).Handle), string(made.Handle))
	}
	for name, want := range map[string]nfs3.Status{
		"": nfs3.ErrInval, "a/b": nfs3.ErrInval, "a\x00b": nfs3.ErrInval, ".": nfs3.ErrExist, "..": nfs3.ErrExist,
		strings.Repeat("n", fs.MaxName+1): nfs3.ErrNameTooLong, strings.Repeat("n", 100_000): nfs3.ErrNameTooLong,
	} {
		refused(t, want)(a.Mkdir(ctx, root, name, mode(0o755)))
	}
	refused(t, nfs3.ErrNoEnt)(b.Lookup(ctx, root, "absent"))
	refused(t, nfs3.ErrNotDir)(b.Lookup(ctx, must(b.Lookup(ctx, root, "...")).Handle, "x"))
}

func TestSymlinksAndSpecialFiles(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	for i, target := range []string{"../\xff", strings.Repeat("t", fs.MaxTarget)} {
		link := must(a.Symlink(ctx, root, fmt.Sprint("link", i), target, nfs3.SetAttr{}))
		equal(t, link.Attr.Size, uint64(len(target)))
		equal(t, must(b.ReadLink(ctx, link.Handle)), target)
	}
	refused(t, nfs3.ErrNameTooLong)(a.Symlink(ctx, root, "long", strings.Repeat("t", 2*fs.MaxTarget), nfs3.SetAttr{}))
	refused(t, nfs3.ErrInval)(b.ReadLink(ctx, root))

	for kind, major := range map[nfs3.FileType]uint32{nfs3.BlockDevice: 8, nfs3.CharDevice: 1, nfs3.Socket: 0, nfs3.FIFO: 0} {
		node := must(a.Mknod(ctx, root, fmt.Sprint(kind), kind, mode(0o640), major, 2*major))
		if got := must(b.GetAttr(ctx, node.Handle)); got.Type != kind || got.Mode != 0o640 || got.Major != major || got.Minor != 2*major {
			t.Errorf("made %v, got %+v", kind, got)
		}
	}
	refused(t, nfs3.ErrBadType)(a.Mknod(ctx, root, "dir", nfs3.Directory, mode(0o755), 0, 0))
}

func TestLinkRenameAndRemove(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	dir := must(a.Mkdir(ctx, root, "dir", mode(0o755))).Handle
	sub := must(a.Mkdir(ctx, dir, "sub", mode(0o755))).Handle
	file := must(a.Create(ctx, root, "file", mode(0o644))).Handle
	victim := must(a.Create(ctx, sub, "victim", mode(0o644))).Handle
	equal(t, must(b.Link(ctx, file, dir, "second")).Attr.Links, 2)

	equal(t, rename(b, root, "file", sub, "victim"), nil)
	refused(t, nfs3.ErrStale)(a.GetAttr(ctx, victim))
	equal[error](t, rename(a, root, "dir", sub, "loop"), nfs3.ErrInval)
	equal[error](t, rename(a, root, "file", sub, "other"), nfs3.ErrNoEnt)
	refused(t, nfs3.ErrNotEmpty)(a.Rmdir(ctx, dir, "sub"))
	refused(t, nfs3.ErrNotDir)(a.Rmdir(ctx, dir, "second"))
	refused(t, nfs3.ErrIsDir)(a.Remove(ctx, dir, "sub"))

	must(a.Remove(ctx, sub, "victim"))
	equal(t, must(b.GetAttr(ctx, file)).Links, 1)
	must(b.Rmdir(ctx, dir, "sub"))
	refused(t, nfs3.ErrStale)(a.Create(ctx, sub, "late", mode(0o644)))
}

func TestRetransmissionToAnotherFrontEndHappensOnce(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	first := must(a.WithXID(1).CreateGuarded(ctx, root, "x", mode(0o644)))
	equal(t, must(b.WithXID(1).CreateGuarded(ctx, root, "x", mode(0o644))).Attr.FileID, first.Attr.FileID)
	refused(t, nfs3.ErrExist)(b.WithXID(2).CreateGuarded(ctx, root, "x", mode(0o644)))
	refused(t, nfs3.ErrExist)(b.As(nfs3.Cred{Machine: "other"}).WithXID(1).CreateGuarded(ctx, root, "x", mode(0o644)))

	for _, c := range []nfs3.Client{a, b} {
		must(c.WithXID(3).Mkdir(ctx, root, "dir", mode(0o755)))
		must(c.WithXID(4).Link(ctx, first.Handle, root, "y"))
		equal(t, rename(c.WithXID(5), root, "y", root, "z"), nil)
		must(c.WithXID(6).Rmdir(ctx, root, "dir"))
	}
	equal(t, names(b, root), ". .. x z")

	must(a.WithXID(7).Remove(ctx, root, "x"))
	newer := must(a.CreateGuarded(ctx, root, "x", mode(0o644)))
	must(b.WithXID(7).Remove(ctx, root, "x"))
	equal(t, must(a.Lookup(ctx, root, "x")).Attr.FileID, newer.Attr.FileID)
}

func TestListingInRepliesOfEverySize(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	const files = 600
	inParallel(files, func(i int) { must(a.Create(ctx, root, fmt.Sprint("kept", strings.Repeat("-", i%200), i), mode(0o644))) })

	for _, plus := range []bool{false, true} {
		list := nfs3.Client.ReadDir
		if plus {
			list = nfs3.Client.ReadDirPlus
		}
		seen := map[string]int{}
		for page, turn := (nfs3.Page{}), 0; !page.EOF; turn++ {
			page = must(list([]nfs3.Client{a, b}[turn%2], ctx, root, page.Next, 512<<(turn%5)))
			for _, e := range page.Entries {
				if strings.HasPrefix(e.Name, "kept") {
					seen[e.Name]++
					equal(t, seen[e.Name], 1)
					equal(t, e.Attr.FileID == e.FileID && e.Handle != nil, plus)
				}
			}
			must(a.Create(ctx, root, fmt.Sprint("churn", turn), mode(0o644)))
			b.Remove(ctx, root, fmt.Sprint("churn", turn-3))
		}
		equal(t, len(seen), files)
		refused(t, nfs3.ErrTooSmall)(list(a, ctx, root, nfs3.Cursor{}, 120))
	}
}

var entries = flag.Int("entries", 5000, "size of the directory in TestLargeDirectory")

// TestLargeDirectory lists a directory while others are adding to it and
// removing from it, and then empties it as rm -r does.
func TestLargeDirectory(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	dir := must(a.Mkdir(ctx, root, "large", mode(0o755))).Handle
	inParallel(*entries, func(i int) { must(a.CreateGuarded(ctx, dir, fmt.Sprint("kept", i), mode(0o644))) })
	list := func(visit func(names []string)) {
		for page, turn := (nfs3.Page{}), 0; !page.EOF; turn++ {
			page = must([]nfs3.Client{a, b}[turn%2].ReadDir(ctx, dir, page.Next, 32<<10))
			var names []string
			for _, e := range page.Entries {
				if e.Cookie > cookieOfDotDot {
					names = append(names, e.Name)
				}
			}
			visit(names)
		}
	}

	var churn sync.WaitGroup
	var listed atomic.Bool
	churn.Go(func() {
		for round := 0; !listed.Load(); round++ {
			inParallel(64, func(i int) {
				must(b.CreateGuarded(ctx, dir, fmt.Sprint(round, "-", i), mode(0o644)))
				a.Remove(ctx, dir, fmt.Sprint(round-1, "-", i/2))
			})
		}
	})
	seen := map[string]int{}
	list(func(names []string) {
		for _, name := range names {
			seen[name]++
		}
	})
	listed.Store(true)
	churn.Wait()
	for i := range *entries {
		equal(t, seen[fmt.Sprint("kept", i)], 1)
	}

	list(func(names []string) { inParallel(len(names), func(i int) { must(b.Remove(ctx, dir, names[i])) }) })
	must(a.Rmdir(ctx, root, "large"))
}

func TestDirectoryTimesFollowItsEntries(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	last := must(b.GetAttr(ctx, root))
	for _, change := range []func(){
		func() { must(a.Create(ctx, root, "x", mode(0o644))) },
		func() { rename(a, root, "x", root, "y") },
		func() { must(a.Remove(ctx, root, "y")) },
	} {
		change()
		now := must(b.GetAttr(ctx, root))
		if now.Mtime == last.Mtime || now.Ctime == last.Ctime {
			t.Errorf("times stayed at %v", now.Mtime)
		}
		last = now
	}
	equal(t, must(a.GetAttr(ctx, root)), last)
}

func TestDescriptionsOfTheFileSystem(t *testing.T) {
	a, _, root := newCluster(t).mountTwice()
	equal(t, a.Null(ctx), nil)
	info := must(a.FSInfo(ctx, root))
	if info.ReadMax != 1<<20 || info.WriteMax != 1<<20 || info.TimeDelta != (nfs3.Time{Nsec: 1}) || info.Properties != 0x1b {
		t.Errorf("got %+v", info)
	}
	equal(t, must(a.PathConf(ctx, root)), nfs3.PathConf{LinkMax: fs.MaxLinks, NameMax: 255, NoTrunc: true, ChownRestricted: true, CasePreserving: true})
	if s := must(a.FSStat(ctx, root)); s.FreeBytes == 0 || s.FreeBytes > s.TotalBytes || s.FreeFiles == 0 || s.FreeFiles > s.TotalFiles {
		t.Errorf("got %+v", s)
	}
}

func TestMount(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	dir := must(a.Mkdir(ctx, root, "dir", mode(0o755))).Handle
	must(a.Symlink(ctx, root, "link", "dir", nfs3.SetAttr{}))
	for _, path := range []string{"/dir", "dir/", "//dir/./x/.."} {
		equal(t, string(must(b.Mount(ctx, path))), string(dir))
	}
	refused(t, nfs3.ErrNoEnt)(b.Mount(ctx, "/absent"))
	refused(t, nfs3.ErrNotDir)(b.Mount(ctx, "/link"))

	equal(t, fmt.Sprint(must(b.Exports(ctx))), "[{/ [127.0.0.0/8 ::1/128]}]")
	equal(t, len(must(b.Mounts(ctx))), 0)
	equal(t, b.Unmount(ctx, "/dir"), nil)
	equal(t, b.UnmountAll(ctx), nil)
}
