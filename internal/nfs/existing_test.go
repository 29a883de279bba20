package nfs

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	nfs3 "shoal/internal/nfsclient"
	"shoal/test/openbug"
)

func TestLinuxIsToldThatTheFileItWouldCreateHasBytes(t *testing.T) {
	a, other, root := newCluster(t).mountTwice()
	linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
	file := must(other.Create(ctx, root, "file", nfs3.SetAttr{})).Handle
	must(linux.Create(ctx, root, "file", mode(0o644))) // There is nothing to truncate yet.
	must(other.Write(ctx, file, 0, []byte("bytes"), nfs3.FileSync))

	// An older Linux tries again by a LOOKUP, and must be told again the next time.
	refused(t, nfs3.ErrStale)(linux.Create(ctx, root, "file", mode(0o644)))
	must(linux.Lookup(ctx, root, "file"))
	refused(t, nfs3.ErrStale)(linux.Create(ctx, root, "file", mode(0o644)))
	// A newer one tries again by the same call, perhaps for two programs.
	must(linux.Create(ctx, root, "file", mode(0o644)))
	must(linux.Create(ctx, root, "file", mode(0o644)))

	must(other.As(nfs3.Cred{Machine: "libnfs"}).Create(ctx, root, "file", mode(0o644)))
	equal(t, contents(a, file), "bytes")
}

// An older Linux's second try finds the name absent, and makes the file. That is then removed, and another client makes it again.
func TestLinuxIsToldAgainAfterItsSecondTryHasFoundNoFile(t *testing.T) {
	for _, isBehindBalancer := range []bool{false, true} {
		c := newCluster(t)
		c.servers[0].isBehindBalancer = isBehindBalancer
		a, other, root := c.mountTwice()
		linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
		for range 2 {
			must(other.Write(ctx, must(other.Create(ctx, root, "file", nfs3.SetAttr{})).Handle, 0, []byte("bytes"), nfs3.FileSync))
			refused(t, nfs3.ErrStale)(linux.Create(ctx, root, "file", mode(0o644)))
			must(other.Remove(ctx, root, "file"))
			refused(t, nfs3.ErrNoEnt)(linux.Lookup(ctx, root, "file"))
			must(linux.Create(ctx, root, "file", mode(0o644)))
			must(linux.Remove(ctx, root, "file"))
		}
	}
}

// The refusal is lost with its connection. Linux has not seen it, so it would still skip the truncation.
func TestARetransmittedCreateIsNotTakenForLinuxsSecondTry(t *testing.T) {
	for _, isBehindBalancer := range []bool{false, true} {
		c := newCluster(t)
		c.servers[0].isBehindBalancer = isBehindBalancer
		a, other, root := c.mountTwice()
		must(other.Write(ctx, must(other.Create(ctx, root, "file", nfs3.SetAttr{})).Handle, 0, []byte("bytes"), nfs3.FileSync))
		linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
		firstTry := linux.WithXID(nfs3.NewXID())
		refused(t, nfs3.ErrStale)(firstTry.Create(ctx, root, "file", mode(0o644)))
		refused(t, nfs3.ErrStale)(firstTry.Create(ctx, root, "file", mode(0o644)))
		must(linux.Create(ctx, root, "file", mode(0o644)))
	}
}

func TestACreateDoesNotOpenItsOwnersWriteProtectedFile(t *testing.T) {
	a, _, root := newCluster(t).mountTwice()
	dir := must(a.Mkdir(ctx, root, "dir", mode(0o777))).Handle
	owner := a.As(nfs3.Cred{UID: 5678, GID: 5678, Machine: "node", IsLinux: true})
	file := must(owner.Create(ctx, dir, "file", mode(0o444))).Handle
	must(owner.Write(ctx, file, 0, []byte("bytes"), nfs3.FileSync))

	refused(t, nfs3.ErrAccess)(owner.Create(ctx, dir, "file", nfs3.SetAttr{Size: new(uint64(0))}))
	equal(t, contents(a, file), "bytes")
	refused(t, nfs3.ErrStale)(owner.Create(ctx, dir, "file", mode(0o644)))
	refused(t, nfs3.ErrExist)(owner.Create(ctx, dir, "file", mode(0o644)))
}

func TestLinuxIsToldOfAFileWithBytesBehindABalancerToo(t *testing.T) {
	c := newCluster(t)
	c.servers[0].isBehindBalancer, c.servers[1].isBehindBalancer = true, true
	a, b, root := c.mountTwice()
	node, neighbour := nfs3.Cred{Machine: "node", IsLinux: true}, nfs3.Cred{Machine: "neighbour", IsLinux: true}
	file := must(b.Create(ctx, root, "file", nfs3.SetAttr{})).Handle
	must(b.Write(ctx, file, 0, []byte("bytes"), nfs3.FileSync))

	// The second try of a newer Linux reaches another front-end.
	refused(t, nfs3.ErrStale)(a.As(node).Create(ctx, root, "file", mode(0o644)))
	must(b.As(node).Create(ctx, root, "file", mode(0o644)))
	refused(t, nfs3.ErrStale)(a.As(neighbour).Create(ctx, root, "file", mode(0o644)))

	// An older one may have found the name absent again, and its lookups may have gone anywhere.
	equal(t, rename(b, root, "file", root, "away"), nil)
	equal(t, rename(b, root, "away", root, "file"), nil)
	refused(t, nfs3.ErrStale)(a.As(node).Create(ctx, root, "file", mode(0o644)))
	must(a.As(node).Lookup(ctx, root, "file"))
	refused(t, nfs3.ErrStale)(b.As(node).Create(ctx, root, "file", mode(0o644)))
}

// With nconnect, the second try goes by another connection.
func TestLinuxIsToldOnlyOnceBehindABalancerThatSendsAProxyHeader(t *testing.T) {
	c := newCluster(t)
	a, _, root := c.mountTwice()
	must(a.Write(ctx, must(a.Create(ctx, root, "file", nfs3.SetAttr{})).Handle, 0, []byte("bytes"), nfs3.FileSync))
	node := nfs3.Cred{Machine: "node", IsLinux: true}
	refused(t, nfs3.ErrStale)(c.cloneAt(0, 1).As(node).Create(ctx, root, "file", mode(0o644)))
	must(c.cloneAt(1, 1).As(node).Create(ctx, root, "file", mode(0o644)))
}

// remakeDirectory returns the handles of a directory that has gone, and of its successor, whose file "log" has bytes.
func remakeDirectory(c nfs3.Client, root nfs3.Handle) (old, current nfs3.Handle) {
	old = must(c.Mkdir(ctx, root, "out", mode(0o777))).Handle
	must(c.Rmdir(ctx, root, "out"))
	current = must(c.Mkdir(ctx, root, "out", mode(0o777))).Handle
	must(c.Write(ctx, must(c.Create(ctx, current, "log", nfs3.SetAttr{})).Handle, 0, []byte("bytes"), nfs3.FileSync))
	return old, current
}

func TestLinuxIsNotRefusedInTheTryThatAStaleDirectoryHasLeftIt(t *testing.T) {
	openbug.Certain(t, "GUEST9", "the second try got")
	a, other, root := newCluster(t).mountTwice()
	linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
	old, current := remakeDirectory(other, root)
	refused(t, nfs3.ErrStale)(linux.Create(ctx, old, "log", mode(0o644)))
	if _, err := linux.Create(ctx, current, "log", mode(0o644)); err != nil {
		t.Errorf("the second try got %v", err)
	}
}

// An older Linux has found the name absent, and does not look again. It would pass "exists" on to a program that gave no O_EXCL.
func TestLinuxIsMadeToLookUpALinkThatItsCreateHasMet(t *testing.T) {
	openbug.Certain(t, "GUEST11", "the first try was told that the name exists")
	a, other, root := newCluster(t).mountTwice()
	linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
	refused(t, nfs3.ErrNoEnt)(linux.Lookup(ctx, root, "log"))
	must(other.Symlink(ctx, root, "log", "log.1", nfs3.SetAttr{}))
	_, err := linux.Create(ctx, root, "log", mode(0o644))
	if errors.Is(err, nfs3.ErrExist) {
		t.Fatal("the first try was told that the name exists")
	}
	equal(t, errors.Is(err, nfs3.ErrStale), true)
}

func TestALinuxThatHasShownThatItTruncatesIsNotRefused(t *testing.T) {
	c := newCluster(t)
	a, other, root := c.mountTwice()
	node := nfs3.Cred{Machine: "node", IsLinux: true}
	old, current := remakeDirectory(other, root)
	must(a.As(node).Create(ctx, root, "saved", nfs3.SetAttr{Size: new(uint64(0))}))
	refused(t, nfs3.ErrStale)(a.As(node).Create(ctx, old, "log", mode(0o644)))
	must(a.As(node).Create(ctx, current, "log", mode(0o644)))

	// That machine may have booted an older Linux.
	again, _, _ := c.mountTwice()
	refused(t, nfs3.ErrStale)(again.As(node).Create(ctx, current, "log", mode(0o644)))
}

func TestLinuxIsStillToldOfAFileAfterItHasMetAStaleDirectoryElsewhere(t *testing.T) {
	a, other, root := newCluster(t).mountTwice()
	linux := a.As(nfs3.Cred{Machine: "node", IsLinux: true})
	gone := must(other.Mkdir(ctx, root, "gone", mode(0o777))).Handle
	must(other.Rmdir(ctx, root, "gone"))
	_, dir := remakeDirectory(other, root)
	refused(t, nfs3.ErrStale)(linux.Create(ctx, gone, "log", mode(0o644)))
	refused(t, nfs3.ErrStale)(linux.Create(ctx, dir, "log", mode(0o644)))
}

// hideAsLinuxDoes makes a file, locks it, and renames it as Linux does if it is unlinked while open.
func hideAsLinuxDoes(t *testing.T, c nfs3.Client, dir nfs3.Handle) (file nfs3.Handle, hidden string) {
	file = must(c.Create(ctx, dir, "lock", nfs3.SetAttr{})).Handle
	equal(t, nlmClient{Client: c, host: "holder"}.ask(nlmRequest{procedure: nlmLock, file: file, exclusive: true}), nlmOK)
	hidden = fmt.Sprintf(".nfs%016x%08x", must(c.GetAttr(ctx, file)).FileID, 1)
	equal(t, rename(c, dir, "lock", dir, hidden), nil)
	return file, hidden
}

func TestTheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedElsewhere(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	a, b = a.As(nfs3.Cred{Machine: "holder", IsLinux: true}), b.As(nfs3.Cred{Machine: "waiter", IsLinux: true})
	file, hidden := hideAsLinuxDoes(t, a, root)
	equal(t, must(b.GetAttr(ctx, file)).Links, 0)
	equal(t, must(a.GetAttr(ctx, file)).Links, 1) // With none, its fstat would fail.
	equal(t, rename(b, root, hidden, root, "rescued"), nil)
	equal(t, must(b.GetAttr(ctx, file)).Links, 1)

	// Linux cannot open a file with no links, so a backup would fail on every temporary file.
	temporary := must(a.Create(ctx, root, "temporary", nfs3.SetAttr{})).Handle
	name := fmt.Sprintf(".nfs%016x%08x", must(a.GetAttr(ctx, temporary)).FileID, 2)
	equal(t, rename(a, root, "temporary", root, name), nil)
	equal(t, must(b.GetAttr(ctx, temporary)).Links, 0)
	found := must(b.Lookup(ctx, root, name))
	equal(t, found.Attr.Links, 1)
	equal(t, must(b.GetAttr(ctx, found.Handle)).Links, 1)
	listed := must(b.ReadDirPlus(ctx, root, nfs3.Cursor{}, 4096)).Entries
	entry := listed[slices.IndexFunc(listed, func(e nfs3.Entry) bool { return e.Name == name })]
	equal(t, entry.Attr.Links, 1)
	equal(t, string(entry.Handle), string(found.Handle))
	equal(t, string(must(a.Lookup(ctx, root, name)).Handle), string(temporary))

	// rsync gives its copy of such a file the same name.
	copied := must(a.Create(ctx, root, "copy", nfs3.SetAttr{})).Handle
	equal(t, rename(a, root, "copy", root, hidden), nil)
	equal(t, must(b.GetAttr(ctx, copied)).Links, 1)
}

func TestTheNameUnderWhichLinuxKeepsAnUnlinkedFileIsNotCountedOnItsOwnMachine(t *testing.T) {
	openbug.Certain(t, "USER7", `got 1, want 0`)
	a, _, root := newCluster(t).mountTwice()
	a = a.As(nfs3.Cred{Machine: "holder", IsLinux: true})
	file, _ := hideAsLinuxDoes(t, a, root)
	equal(t, must(a.GetAttr(ctx, file)).Links, 0)
}

// With nconnect, an older Linux's LOOKUP may reach a front-end that gave no warning.
func TestMachinesOfOneNameAreEachToldOfAFileBehindABalancer(t *testing.T) {
	c := newCluster(t)
	a, _, root := c.mountTwice()
	file := createFile(a, root, "file", 0o644)
	must(a.Write(ctx, file, 0, []byte("bytes"), nfs3.FileSync))
	node := nfs3.Cred{Machine: "node", IsLinux: true}
	refused(t, nfs3.ErrStale)(c.cloneAt(0, 1).As(node).Create(ctx, root, "file", mode(0o644)))
	refused(t, nfs3.ErrStale)(c.cloneAt(0, 2).As(node).Create(ctx, root, "file", mode(0o644)))

	elsewhere := c.cloneAt(1, 1).As(node)
	must(elsewhere.Lookup(ctx, root, "file"))
	must(elsewhere.SetAttr(ctx, file, nfs3.SetAttr{Size: new(uint64(0))}, nil))
	must(elsewhere.Write(ctx, file, 0, []byte("AAAAAAAA"), nfs3.FileSync))
	// A third machine shares the first one's NAT. The second is a newer Linux, and tries again.
	refused(t, nfs3.ErrStale)(c.cloneAt(1, 1).As(node).Create(ctx, root, "file", mode(0o644)))
	must(c.cloneAt(1, 2).As(node).Create(ctx, root, "file", mode(0o644)))
}

// A waiter that compares inode numbers needs the lock in order to learn that it must start again.
func TestAFileThatLinuxHasHiddenCanStillBeLocked(t *testing.T) {
	a, b, root := newCluster(t).mountTwice()
	a = a.As(nfs3.Cred{Machine: "holder", IsLinux: true})
	file, _ := hideAsLinuxDoes(t, a, root)
	whole := nlmRequest{procedure: nlmLock, file: file, exclusive: true}
	equal(t, nlmClient{Client: a, host: "holder"}.ask(whole.as(nlmUnlock)), nlmOK)
	equal(t, nlmClient{Client: a, host: "holder", process: 1}.ask(whole), nlmOK)
	equal(t, nlmClient{Client: b, host: "other"}.ask(whole), nlmDenied)
}
