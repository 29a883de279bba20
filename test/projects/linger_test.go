package projects

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// Two native mounts, on which root acts.
var (
	here      = fs.Caller{Mount: 1}
	elsewhere = fs.Caller{Mount: 2}
)

// lingerLimit is how long after its last close a file may keep its space.
const lingerLimit = 2 * time.Minute

// oldVersion has several chunks.
var oldVersion = strings.Repeat("old version ", 50_000)

func (u user) readHandle(ino fs.Ino) (string, error) {
	data := make([]byte, 1<<20)
	n, _, err := u.Read(u.Session.Context(), u.caller(), ino, 0, data)
	return string(data[:n]), err
}

func (u user) writeHandle(ino fs.Ino, offset int64, data string) error {
	return errorOf(u.Write(u.Session.Context(), u.caller(), ino, offset, []byte(data)))
}

// keepOpen does what a mount would for so long.
func (l *lab) keepOpen(mount fs.Caller, ino fs.Ino, howLong time.Duration) {
	l.Helper()
	for range howLong / time.Second {
		time.Sleep(time.Second)
		l.Must(errorOf(l.b.Hold(l.Context(), mount, []fs.Ino{ino})))
	}
}

func (l *lab) expectContent(mount fs.Caller, ino fs.Ino, want string) {
	l.Helper()
	if got, err := l.b.as(mount).readHandle(ino); err != nil || got != want {
		l.Fatalf("the open file gives %.40q and %v, want %.40q", got, err, want)
	}
}

func (l *lab) expectError(what string, err, want error) {
	l.Helper()
	if !errors.Is(err, want) {
		l.Fatalf("%s gives %v, want %v", what, err, want)
	}
}

// expectReaped checks that a file has gone, and that nothing lingers or is queued.
func (l *lab) expectReaped(ino fs.Ino) {
	l.Helper()
	l.expectError("a read of the closed file", errorOf(l.b.as(here).readHandle(ino)), fs.ErrStale)
	l.Must(l.b.Swept())
	report, err := l.b.Fsck(l.Context(), false)
	if err != nil || report.Lingering > 0 {
		l.Fatalf("fsck: %+v, %v", report, err)
	}
	queues := []byte{keyspace.Lingering}
	l.Must(l.b.DB.Scan(l.Context(), queues, keyspace.End(queues), func(key, _ []byte) bool {
		l.Errorf("the record %x is still queued", key)
		return false
	}))
}

// reapFor does b's upkeep of the queues, and no sweep.
func (l *lab) reapFor(howLong time.Duration) {
	l.Helper()
	const period = 5 * time.Second
	for range howLong / period {
		time.Sleep(period)
		l.Must(l.b.ReapLingering(l.Context()))
	}
}

func TestAnOpenFileOutlivesItsName(t *testing.T) {
	testtier.Long(t)
	const file = "/p/d/f"
	withTrashOf := func(period time.Duration, u user) error { return u.addProject("/p", project.Settings{Trash: period}) }
	t.Parallel()
	for how, remove := range map[string]func(user) error{
		"remove": func(u user) error { return u.remove(file) },
		"rename": func(u user) error { return errors.Join(u.write("/p/new", "new"), u.rename("/p/new", file)) },
		"put":    func(u user) error { return u.put(file, "new") },
		"delete": func(u user) error { return u.deleteKey(file) },
		"complete": func(u user) error {
			up, err := u.startUpload(file)
			return errors.Join(err, up.putPart(1, "new"), up.complete())
		},
		"tree":          func(u user) error { return errors.Join(u.removeTree("/p/d"), u.finishRemovals()) },
		"expired trash": func(u user) error { return errors.Join(withTrashOf(20*time.Second, u), u.remove(file)) },
		"emptied trash": func(u user) error { return errors.Join(withTrashOf(time.Hour, u), u.remove(file), u.emptyTrash("/p")) },
		"emptied links": func(u user) error {
			return errors.Join(withTrashOf(time.Hour, u), u.link(file, "/p/link"), u.remove("/p/link"), u.remove(file), u.emptyTrash("/p"))
		},
	} {
		t.Run(how, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(l.b.build("/", "p/ p/d/"))
				up, err := l.b.startUpload(file) // Its bytes are then in other inodes, which must stay too.
				l.Must(errors.Join(err, up.putPart(1, oldVersion), up.complete()))
				ino := l.attr(file).Ino
				l.Must(remove(l.a))

				l.expectError("a plain NFS client's read", errorOf(l.b.readHandle(ino)), fs.ErrStale)
				l.expectError("a write", l.b.as(here).writeHandle(ino, 0, "lost"), fs.ErrStale)
				l.keepOpen(here, ino, lingerLimit)
				l.expectContent(here, ino, oldVersion)
				if report, err := l.b.Fsck(l.Context(), false); err != nil || len(report.Problems) > 0 || report.LingeringBytes != int64(len(oldVersion)) {
					l.Fatalf("fsck: %+v, %v", report, err)
				}
				time.Sleep(lingerLimit)
				l.expectReaped(ino)
			})
		})
	}
}

func TestOnlyItsRemoverChangesALingeringFile(t *testing.T) {
	t.Parallel()
	for _, settings := range []project.Settings{{}, withTrash} {
		playWithoutUpkeep(t, func(l *lab) {
			l.Must(errors.Join(l.b.addProject("/p", settings), l.b.write("/p/f", "one"), l.b.change("/p/f", fs.Change{Mode: new(uint32(0o600))})))
			ino := l.attr("/p/f").Ino
			l.Must(l.a.as(here).remove("/p/f"))

			for what, change := range map[string]func(fs.Caller) error{
				"write":  func(c fs.Caller) error { return l.b.as(c).writeHandle(ino, 0, "two") },
				"append": func(c fs.Caller) error { return errorOf(l.b.Append(l.Context(), c, ino, nil)) },
				"truncate": func(c fs.Caller) error {
					return errorOf(l.b.SetAttr(l.Context(), c, ino, fs.Change{Size: new(int64(3))}))
				},
				"touch": func(c fs.Caller) error { return errorOf(l.b.SetAttr(l.Context(), c, ino, fs.Change{MtimeNow: true})) },
			} {
				l.expectError("another mount's "+what, change(elsewhere), fs.ErrStale)
				l.expectError("a plain client's "+what, change(root), fs.ErrStale)
				l.expectError("the remover's "+what, change(here), nil)
			}
			l.expectContent(elsewhere, ino, "two")

			stranger := l.b.as(fs.Caller{UID: alice.UID, GID: alice.GID, Mount: here.Mount})
			l.expectError("a stranger's read", errorOf(stranger.readHandle(ino)), fs.ErrAccess)
			l.expectError("a stranger's write", stranger.writeHandle(ino, 0, "no"), fs.ErrAccess)
			_, _, err := l.b.Link(l.Context(), here, ino, l.attr("/p").Ino, "back")
			l.expectError("a link", err, fs.ErrStale)
		})
	}
}

func TestAnUnlinkedFileCountsWhileItsRemoverHasItOpen(t *testing.T) {
	t.Parallel()
	for _, trash := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("trash=", trash), func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1000, HeldLimit: project.Unlimited, Trash: trash}), l.b.write("/p/f", "")))
				ino := l.attr("/p/f").Ino
				l.Must(errors.Join(l.b.as(here).remove("/p/f"), l.b.as(here).writeHandle(ino, 0, oldVersion)))
				l.keepOpen(here, ino, maxAge)
				l.expectError("a further write", l.a.as(here).writeHandle(ino, int64(len(oldVersion)), "more"), fs.ErrQuota)

				l.keepOpen(elsewhere, ino, 2*maxAge)
				l.expectError("a new file, when only a reader is left", l.a.write("/p/g", "new"), nil)
			})
		})
	}
}

func TestARestoredFileNoLongerLingers(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.write("/p/f", "one")))
		ino := l.attr("/p/f").Ino
		l.Must(l.b.as(here).remove("/p/f"))
		l.keepOpen(here, ino, maxAge)
		l.Must(errors.Join(l.a.restore("/p/f"), l.a.as(elsewhere).writeHandle(ino, 0, "two")))
		time.Sleep(2 * lingerLimit)
		l.expect("/p", "f=two")
		l.expectUsage("/p", l.trueUsage("/p"))
	})
}

func TestAFileIsReapedWithoutASweepIfItsRemoverDies(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.write("/f", oldVersion))
		ino := l.attr("/f").Ino
		pause(l.a.Host, func() error { return l.a.remove("/f") })
		l.a.Host.Kill()
		l.either(l.b.remove("/f"), fs.ErrNotFound)
		l.reapFor(lingerLimit)
		l.expectReaped(ino)
	})
}

func TestALateMountGetsItsFileOrAnError(t *testing.T) {
	testtier.Long(t)
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		l.Must(l.b.write("/f", oldVersion))
		ino := l.attr("/f").Ino
		l.Must(l.a.remove("/f"))
		time.Sleep(lingerLimit)
		reaping := pause(l.a.Host, func() error { return l.a.ReapLingering(l.Context()) })
		l.Must(errorOf(l.b.Hold(l.Context(), here, []fs.Ino{ino})))
		isHeld := l.either(errorOf(l.b.as(here).readHandle(ino)), fs.ErrStale)
		l.Must(reaping.Wake())
		if isHeld {
			l.expectContent(here, ino, oldVersion)
		} else {
			l.expectReaped(ino)
		}
	})
}

func TestAnOpenFileOutlastsAnOutageOfTheCluster(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.write("/f", oldVersion))
		ino := l.attr("/f").Ino
		l.Must(l.b.remove("/f"))
		l.keepOpen(here, ino, time.Second)
		time.Sleep(2 * lingerLimit) // Nobody holds, and nobody reaps.
		l.reapFor(30 * time.Second)
		l.expectContent(here, ino, oldVersion)
	})
}

func TestAGraceDoesNotRunDuringAnOutage(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(l.b.write("/f", "open"))
		ino := l.attr("/f").Ino
		l.Must(l.b.remove("/f")) // No mount has heard of this yet.
		for _, e := range l.Enclosures() {
			e.Freeze()
		}
		time.Sleep(lingerLimit)
		for _, e := range l.Enclosures() {
			e.Thaw()
		}
		l.reapFor(10 * time.Second)
		l.expectContent(here, ino, "open")
		l.reapFor(lingerLimit)
		l.expectError("a read after the grace", errorOf(l.b.as(here).readHandle(ino)), fs.ErrStale)
	})
}

func TestLingeringFilesGiveWayToWriters(t *testing.T) {
	testtier.Long(t)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/b", 0o755), l.b.put("/b/open", oldVersion)))
		open := l.attr("/b/open").Ino
		l.Must(l.b.deleteKey("/b/open"))
		space, err := l.b.Usage(l.Context())
		l.Must(err)

		// One key is overwritten with twice what the cluster holds, within the ordinary grace.
		const puts = 40
		version := strings.Repeat("x", int(2*space.Bytes/puts))
		for range puts {
			l.Must(l.a.put("/b/key", version))
			l.keepOpen(here, open, time.Second)
		}
		l.expectContent(here, open, oldVersion)
	})
}

func TestAFrontEndThatHasJustJoinedEndsNoGrace(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		ctx, first := w.Context(), w.Start()
		attr, _, err := first.Create(ctx, root, fs.Root, "f", fs.Spec{Kind: fs.Regular})
		w.Must(errors.Join(err, errorOf(first.Remove(ctx, root, fs.Root, "f"))))
		first.Session.Close()
		time.Sleep(lingerLimit)

		next := w.Start()
		isKept := func(after time.Duration) bool {
			time.Sleep(after)
			w.Must(next.ReapLingering(ctx))
			_, _, err := next.Read(ctx, here, attr.Ino, 0, make([]byte, 1))
			return err == nil
		}
		if !isKept(2 * time.Second) {
			w.Error("the file has gone before a mount could ask after it")
		}
		if isKept(5 * time.Second) {
			w.Error("the file is kept for a whole grace more")
		}
	})
}
