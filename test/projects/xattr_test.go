package projects

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"shoal/internal/cluster/clustertest"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/project"
	"shoal/internal/txn"
	"shoal/test/stack"
)

func (u user) changeXattr(p string, action fs.XattrAction, name, value string) error {
	file, err := u.find(p)
	if err != nil {
		return err
	}
	return errorOf(u.ChangeXattr(u.Session.Context(), u.caller(), file.Ino, fs.XattrChange{Action: action, Name: name, Value: []byte(value)}))
}

func (u user) setXattr(p, value string) error { return u.changeXattr(p, fs.SetXattr, "user.a", value) }

func (l *lab) xattrs(p string) map[string]string {
	l.Helper()
	file, err := l.b.locate(p)
	l.Must(err)
	found := map[string]string{}
	l.Must(l.b.In(l.Context(), file.Realm, func(ctx context.Context) error {
		names, err := l.b.ListXattrs(ctx, root, file.Ino)
		for _, name := range names {
			value, getErr := l.b.GetXattr(ctx, root, file.Ino, name)
			found[name] = string(value)
			err = errors.Join(err, getErr)
		}
		return err
	}))
	return found
}

func (l *lab) expectXattr(want string, paths ...string) {
	l.Helper()
	for _, p := range paths {
		if got := l.xattrs(p); len(got) != 1 || got["user.a"] != want {
			l.Errorf("%s has %.20q, want %.20q", p, got, want)
		}
	}
}

func (l *lab) expectRefusal(err, want error) {
	l.Helper()
	if !errors.Is(err, want) {
		l.Fatalf("got %v, want %v", err, want)
	}
}

func TestExtendedAttributesMatchAMap(t *testing.T) {
	play(t, func(l *lab) {
		random := rand.New(rand.NewPCG(1, 2))
		l.Must(l.b.build("/", "f=1 d/"))
		for _, p := range []string{"/f", "/d"} {
			model := schema.Xattrs{}
			for step := range 60 {
				name, action := fmt.Sprint("user.", random.IntN(4)), fs.XattrAction(random.IntN(4))
				value := noise(uint64(step), []int{0, 10, txn.MaxValue, 9000, fs.MaxXattrValue}[random.IntN(5)])
				next := maps.Clone(model)
				next[name] = []byte(value)
				var want error
				switch _, exists := model[name]; {
				case exists && action == fs.CreateXattr:
					want = fs.ErrExists
				case !exists && action >= fs.ReplaceXattr:
					want = fs.ErrNoXattr
				case action == fs.RemoveXattr:
					delete(next, name)
				case len(next.Encode()) > schema.MaxXattrBytes:
					want = fs.ErrXattrsFull
				}
				l.expectRefusal([]user{l.a, l.b}[random.IntN(2)].changeXattr(p, action, name, value), want)
				if want == nil {
					model = next
				}
				if !maps.EqualFunc(l.xattrs(p), model, func(got string, want []byte) bool { return got == string(want) }) {
					l.Fatalf("%s differs after step %d", p, step)
				}
			}
		}
		l.expectClean()
	})
}

func TestRivalChangesOfExtendedAttributesAreAllKeptAndNeverTorn(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.write("/f", "1"), l.b.setXattr("/f", strings.Repeat("0", 20_000))))
		var rivals sync.WaitGroup
		for i, u := range []user{l.a, l.b, l.a, l.b} {
			rivals.Go(func() {
				ino := l.attr("/f").Ino
				set := func(name, value string) error {
					return errorOf(u.ChangeXattr(l.Context(), root, ino, fs.XattrChange{Name: name, Value: []byte(value)}))
				}
				for round := range 5 {
					err := errors.Join(set("user.a", strings.Repeat(fmt.Sprint(i%2), 20_000)), set(fmt.Sprint("user.", i, round), ""))
					value, getErr := u.GetXattr(l.Context(), root, ino, "user.a")
					if err != nil || getErr != nil || strings.Count(string(value), string(value[:1])) != 20_000 {
						l.Errorf("got %.20q: %v, %v", value, err, getErr)
					}
				}
			})
		}
		rivals.Wait()
		if count := len(l.xattrs("/f")); count != 21 {
			l.Errorf("the file has %d attributes of 21", count)
		}
	})
}

func TestAPausedChangeOfExtendedAttributesIsWholeAndUndoesNothing(t *testing.T) {
	atEveryWrite(t, func(l *lab, pause stack.Pause) {
		old, held := noise(1, 9000), noise(2, 11_000)
		l.Must(errors.Join(l.b.write("/f", "1"), l.b.setXattr("/f", old)))
		sleeper := pause(l.a.Host, func() error { return l.a.setXattr("/f", held) })
		if got := l.xattrs("/f")["user.a"]; got != old && got != held {
			l.Error("the value is torn")
		}
		l.Must(l.b.setXattr("/f", "newer"))
		_ = sleeper.Wake()
		l.expectXattr("newer", "/f")
		l.expectClean()
	})
}

func TestExtendedAttributesFollowTheModes(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/private", 0o700), l.b.mkdir("/readable", 0o755), l.b.mkdir("/open", 0o777), l.b.mkdir("/sticky", 0o1777)))
		guest := l.a.as(fs.Caller{UID: 7, GID: 7})
		l.Must(guest.setXattr("/open", "1"))
		l.expectRefusal(guest.setXattr("/readable", "1"), fs.ErrAccess)
		l.expectRefusal(guest.setXattr("/sticky", "1"), fs.ErrNotOwner)
		l.expectRefusal(errorOf(guest.GetXattr(l.Context(), guest.c, l.attr("/private").Ino, "user.a")), fs.ErrAccess)
		for _, name := range []string{"security.capability", "user.", "user.a\x00b"} {
			l.expectRefusal(l.b.changeXattr("/open", fs.SetXattr, name, ""), fs.ErrInvalid)
		}
	})
}

func TestExtendedAttributesAreInSnapshotsClonesAndTheTrashAndGoWithThose(t *testing.T) {
	play(t, func(l *lab) {
		old := noise(1, 5000)
		l.Must(errors.Join(l.b.addProject("/p", withTrash), l.b.build("/p", "d/ d/f=1 same=2")))
		l.Must(errors.Join(l.b.setXattr("/p/d", old), l.b.setXattr("/p/d/f", old), l.b.setXattr("/p/same", old), l.b.snapshot("/p", "v1")))
		l.Must(errors.Join(l.a.setXattr("/p/d", "new"), l.a.setXattr("/p/d/f", "new"), l.b.snapshot("/p", "v2")))
		l.trim()
		l.Must(l.b.clone("/p/.snapshot/v1/d", "/p/clone", false))
		l.expectXattr(old, "/p/.snapshot/v1/d", "/p/.snapshot/v1/d/f", "/p/clone", "/p/clone/f")
		diff, err := l.b.DiffSnapshots(l.Context(), l.attr("/p").Ino, "v1", "v2", fs.DiffOptions{})
		if got := fmt.Sprint(diff); err != nil || got != "[{changed d/} {changed d/f}]" {
			l.Errorf("the snapshots differ by %s: %v", got, err)
		}
		l.Must(l.b.MeasureSnapshots(l.Context()))
		l.expectHeld("/p", 2*int64(len(schema.Xattrs{"user.a": []byte(old)}.Encode())))

		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.finishRemovals(), l.b.restore("/p/d")))
		l.expectXattr("new", "/p/d", "/p/d/f")
		l.expectClean()

		l.Must(errors.Join(l.b.removeTree("/p/d"), l.b.removeTree("/p/clone"), l.b.remove("/p/same"), l.b.finishRemovals()))
		l.Must(errors.Join(l.b.deleteSnapshot("/p", "v1"), l.b.deleteSnapshot("/p", "v2"), errorOf(l.b.EmptyTrash(l.Context(), "/p"))))
		l.Within(5*time.Minute, l.requireNoXattrRecords)
	})
}

func (l *lab) requireNoXattrRecords() (left error) {
	prefix := []byte{keyspace.Inodes}
	l.Must(l.b.DB.ScanVersions(l.Context(), prefix, keyspace.End(prefix), func(v txn.Version) bool {
		if _, kind, _ := schema.ParseKey(v.Key); kind == schema.XattrRecord {
			left = fmt.Errorf("the record %x is left", v.Key)
		}
		return left == nil
	}))
	return left
}

func TestExtendedAttributesNeedNoSweepToGo(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.mkdir("/d", 0o755), l.b.setXattr("/d", "1"), l.b.rmdir("/d")))
		l.Within(time.Second, l.requireNoXattrRecords)
	})
}

func TestExtendedAttributesCountTowardsTheQuota(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: 1000}), l.b.build("/p", "d/ f=1")))
		l.Must(errors.Join(l.b.setXattr("/p/d", noise(1, 491)), l.b.setXattr("/p/f", noise(2, 491))))
		l.learnUsage()
		l.expectUsage("/p", project.Usage{Bytes: 1001, Files: 1})
		l.expectRefusal(l.a.setXattr("/p", ""), fs.ErrQuota)
		l.Must(l.a.setXattr("/p/f", noise(3, 491))) // It adds nothing.
		l.Must(l.a.changeXattr("/p/d", fs.RemoveXattr, "user.a", ""))
		l.learnUsage()
		l.expectUsage("/p", project.Usage{Bytes: 501, Files: 1})
	})
}

func TestExtendedAttributesRunOutBeforeFilesDo(t *testing.T) {
	t.Parallel()
	stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3, MetadataShare: 0.01}, func(w *stack.World) {
		l := &lab{w, user{w.Start(), root}, user{w.Start(), root}}
		for i, hasRoom := 0, true; hasRoom; i++ {
			l.Must(errors.Join(errorOf(l.b.Usage(l.Context())), l.b.write(fmt.Sprint("/", i), "")))
			hasRoom = l.either(l.b.setXattr(fmt.Sprint("/", i), noise(1, 20_000)), fs.ErrNoSpace)
		}
		l.Must(errors.Join(l.b.write("/more", "1"), l.b.setXattr("/more", "short")))
	})
}

func TestLostExtendedAttributesAreDamageAndNotAbsence(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.write("/f", "1"), l.b.setXattr("/f", noise(1, 3000))))
		ino := l.attr("/f").Ino
		l.Must(l.b.DB.Run(txn.WithoutRequest(l.Context()), func(tx *txn.Tx) error {
			tx.Put(ino.XattrKey(0), nil)
			return nil
		}))
		l.expectRefusal(errorOf(l.b.ListXattrs(l.Context(), root, ino)), fs.ErrDamaged)
		census, err := l.b.Check(l.Context(), func() {})
		l.Must(err)
		if len(census.Problems) != 1 || !strings.Contains(census.Problems[0].Detail, "extended attributes") {
			l.Errorf("the check has found %v", census.Problems)
		}
	})
}
