package projects

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"shoal/internal/codec"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/project"
	"shoal/internal/txn"
)

func TestAClonedTreeIsLikeItsSourceAndOutlivesIt(t *testing.T) {
	play(t, func(l *lab) {
		want := contents{"tiny": "1", "d/f": noise(1, 600_000), "d/link": noise(1, 600_000), "parts": noise(2, 20_000)}
		l.Must(errors.Join(l.b.build("/", "src/ src/tiny=1"), l.b.put("/src/d/f", want["d/f"]), l.b.link("/src/d/f", "/src/d/link")))
		l.Must(l.b.upload("/src/parts", want["parts"][:5000], want["parts"][5000:]))
		for _, name := range []string{"d", "d/f"} {
			l.Must(l.b.change("/src/"+name, fs.Change{Mode: new(uint32(0o750)), UID: &alice.UID, Mtime: new(fs.Time(12345))}))
		}
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.a.clone("/src", "/p/copy", false)))
		for _, name := range []string{".", "d", "d/f", "tiny"} {
			a, b := l.attr(path.Join("/src", name)), l.attr(path.Join("/p/copy", name))
			if a.Ino == b.Ino || a.Mode != b.Mode || a.UID != b.UID || a.Mtime != b.Mtime || a.Links != b.Links {
				l.Errorf("%s is %+v, and its copy %+v", name, a, b)
			}
		}
		l.expectError("a name that is taken", l.a.clone("/src/tiny", "/p/copy/parts", false), fs.ErrExists)
		l.expectError("replacing a tree", l.a.clone("/src", "/p/copy", true), fs.ErrIsDir)

		l.Must(l.b.removeTree("/src"))
		time.Sleep(2 * time.Minute)
		l.expectContents(l.b, "/p/copy", want)
		object, err := l.b.Head(l.Context(), root, "p", "copy/parts")
		l.Must(err)
		if parts, err := l.b.PartsOf(l.Context(), object); err != nil || len(parts) != 2 {
			l.Errorf("the clone of two parts has %v (%v)", parts, err)
		}
		l.expectUsage("/p", project.Usage{Bytes: 620_001, Files: 3})
		l.expectClean()

		l.Must(l.b.addProject("/p", project.Settings{Quota: 1}))
		l.expectError("over the quota", l.b.clone("/p/copy/parts", "/p/more", false), fs.ErrQuota)
		l.expectError("a copy over the quota", l.b.copyObject("/p/copy/parts", "/p/more"), fs.ErrQuota)
		l.awaitNothingLeftOf("/p/copy")
	})
}

func TestARangeIsClonedOnlyWithTheRightsToCopyIt(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/d", 0o777), l.b.write("/d/public", noise(1, 9000)), l.b.write("/d/private", noise(2, 9000))))
		l.Must(errors.Join(l.b.change("/d/private", fs.Change{Mode: new(uint32(0o600))}), l.b.write("/d/of root", "")))
		l.expectError("a private source", l.b.as(alice).copyFile("/d/private", "/d/own"), fs.ErrAccess)
		_, _, err := l.b.CloneRange(l.Context(), alice, fs.Realm{}, l.attr("/d/public").Ino, l.attr("/d/of root").Ino, 0, 9000)
		l.expectError("another's target", err, fs.ErrAccess)
		l.Must(l.b.as(alice).copyFile("/d/public", "/d/own"))
	})
}

func TestClonedDirectoriesInheritNoSetgidBit(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "src/ src/d/"), l.b.mkdir("/team", 0o2775), l.b.clone("/src", "/team/src", false)))
		for _, dir := range []string{"/src", "/src/d"} {
			if got, want := l.attr("/team"+dir).Mode, l.attr(dir).Mode; got != want {
				l.Errorf("%s has the mode %o, and its clone %o", dir, want, got)
			}
		}
	})
}

// Upkeep can rewrite a part's records, and leave its object alone.
func TestAnObjectIsClonedAfterItsPartWasRewritten(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		want := noise(1, 9000)
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.upload("/p/f", want[:5000], want[5000:])))
		first := l.attr("/p/f").Ino.LayoutKey(5000, 0)
		time.Sleep(time.Second) // for the completion to tidy up
		l.Must(errorOf(l.b.Session.MakeCut(l.Context())))
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			layout := codec.NewReader(tx.Get(first))
			tx.Renew(schema.ReadPart(&layout).Ino.ChunkKey(0))
			return nil
		}))
		l.trim()
		l.Must(l.b.copyObject("/p/f", "/p/g"))
		l.expectContents(l.a, "/p", contents{"f": want, "g": want})
	})
}

func TestASparseCloneThatMustBeCopiedKeepsItsLabel(t *testing.T) {
	play(t, func(l *lab) {
		label := fs.Label{Tag: []byte("digest"), Meta: []byte("metadata")}
		l.Must(errors.Join(l.b.build("/", "p/ p/sparse=start"), l.b.writeAt("/p/sparse", 2<<20, "end")))
		l.Must(l.b.withClone("/p/sparse", 0, -1, func(d *fs.Draft) error {
			return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "0", d, label, nil))
		}))
		for i := range 5 {
			l.Must(l.b.clone(fmt.Sprint("/p/", i), fmt.Sprint("/p/", i+1), false))
		}
		if o, err := l.a.Head(l.Context(), root, "p", "5"); err != nil || string(o.Tag) != "digest" || string(o.Meta) != "metadata" {
			l.Errorf("the last clone has the label %q (%v)", o.Label, err)
		}
		l.expectClean()
	})
}
