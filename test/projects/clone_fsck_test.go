package projects

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/internal/txn"
)

func TestFsckFindsACloneThatHasLostItsPin(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.write("/f", noise(1, 9000)), l.b.clone("/f", "/g", false)))
		pin := schema.Pin{Source: l.attr("/f").Ino, Clone: l.attr("/g").Ino}
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Put(pin.Record().Key, nil)
			return nil
		}))
		report, err := l.b.Fsck(l.Context(), false)
		if err != nil || report.Verdict != fsck.Damaged || report.Problems[0].Path != "/g" {
			l.Errorf("fsck reports %+v (%v)", report, err)
		}
	})
}

func TestFsckFindsNoFaultInTheCloneOfAnObjectThatWasEmptied(t *testing.T) {
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.upload("/p/f", noise(1, 5000), noise(2, 5000))))
		l.Must(errors.Join(l.b.change("/p/f", fs.Change{Size: new(int64(0))}), l.b.write("/p/f", noise(3, 300_000))))
		time.Sleep(time.Second) // for its parts to go
		l.Must(l.b.clone("/p/f", "/p/g", false))
		l.expectClean()
	})
}

// expectDamageOf runs fsck, which must find one problem.
func (l *lab) expectDamageOf(path string) {
	l.Helper()
	l.recount(l.b)
	report, err := l.b.Fsck(l.Context(), false)
	if err != nil || report.Verdict != fsck.Damaged || len(report.Problems) != 1 || report.Problems[0].Path != path {
		l.Errorf("fsck reports %+v (%v), want damage of %s", report, err, path)
	}
}

func TestFsckFindsACloneWhoseSourceHasLostARecord(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]func(key []byte) bool{
		"the inode": func(key []byte) bool { return len(key) == schema.InodeKeySize },
		"a chunk":   func(key []byte) bool { return schema.IsChunkKey(key) && schema.KeyOffset(key) == 0 },
	} {
		t.Run(name, func(t *testing.T) {
			playWithoutUpkeep(t, func(l *lab) {
				l.Must(l.b.addProject("/p", project.Settings{}))
				l.Must(l.b.withDraft(noise(1, 300_000), func(d *fs.Draft) error {
					return errorOf(l.b.Put(l.Context(), l.b.caller(), "p", "f", d, fs.Label{Tag: []byte("digest")}, nil))
				}))
				l.Must(l.b.clone("/p/f", "/p/g", false))
				source, clone := l.attr("/p/f").Ino, l.attr("/p/g").Ino
				l.removeForGood("/p/f", source)
				lost := slices.DeleteFunc(l.versionsOf(source), func(v txn.Version) bool { return !isLost(v.Key) })
				l.Must(errorOf(l.b.DB.EditVersions(l.Context(), lost, func(txn.Version) ([]byte, error) { return nil, nil })))
				l.expectDamageOf("/p/g")

				l.Must(l.b.snapshot("/p", "v1"))
				l.removeForGood("/p/g", clone)
				l.expectDamageOf("/p/g (in a snapshot)")
			})
		})
	}
}

func TestFsckNamesOnlyTheFilesThatStillShowTheirDamagedBase(t *testing.T) {
	t.Parallel()
	playWithoutUpkeep(t, func(l *lab) {
		const size = 100_000
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", noise(1, size))))
		for _, how := range []string{"untouched", "in part", "wholly"} {
			l.Must(errors.Join(l.b.clone("/p/f", "/p/clone "+how, false), l.b.upload("/p/object "+how, noise(2, size))))
		}
		time.Sleep(5 * time.Second) // for the segment to close
		m := l.b.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			l.Drive(m, id).Rot(fabric.Bulk, 2000)
		}
		for _, kind := range []string{"/p/clone", "/p/object"} {
			l.Must(errors.Join(l.b.writeAt(kind+" in part", 0, noise(3, size-1)), l.b.writeAt(kind+" wholly", 0, noise(3, size))))
		}

		report, err := l.b.Fsck(l.Context(), false)
		l.Must(err)
		named := map[string]bool{}
		for _, p := range report.Problems {
			if p.Severity == fsck.Damaged && p.Path != "" {
				named[p.Path] = true
			}
		}
		want := []string{"/p/clone in part", "/p/clone untouched", "/p/f", "/p/object in part", "/p/object untouched"}
		if got := slices.Sorted(maps.Keys(named)); !slices.Equal(got, want) {
			l.Errorf("fsck names %q, want %q", got, want)
		}
	})
}
