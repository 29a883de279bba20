package projects

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/fsck"
	"shoal/internal/project"
	"shoal/internal/replica"
	"shoal/internal/replica/replicatest"
	"shoal/internal/txn"
	"shoal/test/openbug"
	"shoal/test/stack"
)

func TestASnapshotCountsNoLinkInARemovedTree(t *testing.T) {
	openbug.OnRequest(t, "SUSPECT1", `has one name, and 2 links`)
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "f=1 old/"), l.b.link("/p/f", "/p/old/f")))
		l.Must(errors.Join(l.b.removeTree("/p/old"), l.b.snapshot("/p", "v1")))
		if file, err := l.b.locate("/p/.snapshot/v1/f"); err != nil || file.Links != 1 {
			l.Errorf("the file has one name, and %d links (%v)", file.Links, err)
		}
	})
}

func TestAnUploadOutlivesTheReservationOfANameInItsKey(t *testing.T) {
	openbug.OnRequest(t, "KEEPER5", `a snapshot cannot be changed`)
	play(t, func(l *lab) {
		l.Must(l.b.build("/", "p/"))
		up, err := l.b.startUpload("/p/.snapshot/f")
		l.Must(err)
		l.Must(errors.Join(up.putPart(1, "part"), l.b.addProject("/p", project.Settings{})))
		l.Must(up.complete())
	})
}

// GNU mv looks at each new name but the last.
func TestATreeIsFoundInTheDropBoxJustAfterItsMove(t *testing.T) {
	openbug.OnRequest(t, "WEEK5", `it is not in the drop box`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "d/"), l.b.rename("/p/d", "/p/.trash/d")))
		if _, err := l.b.find("/p/.trash/d"); errors.Is(err, fs.ErrNotFound) {
			l.Error("it is not in the drop box")
		}
	})
}

// tar takes a directory whose times have moved for one that has changed.
func TestTheListOfSnapshotsKeepsItsTimes(t *testing.T) {
	openbug.OnRequest(t, "PUB8", `its ctime has moved`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.snapshot("/p", "v1")))
		before, err := l.b.locate("/p/.snapshot")
		l.Must(err)
		time.Sleep(time.Second)
		after, err := l.b.locate("/p/.snapshot")
		l.Must(err)
		if after.Ctime != before.Ctime {
			l.Error("its ctime has moved")
		}
	})
}

// Files that were written in parallel, and then deleted by mistake, have the same times.
func TestARestoreLeavesAJournalThatWentWithTheMistake(t *testing.T) {
	openbug.OnRequest(t, "WEEK1", `the journal has come back`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Trash: time.Hour}), l.b.build("/p", "data=3 db=0 undo=old")))
		l.Must(errors.Join(l.b.writeAt("/p/db", 0, "1"), l.b.remove("/p/undo"), l.b.remove("/p/data")))
		_, refusal := l.b.undo("/p", 0)
		if _, err := l.b.find("/p/undo"); refusal == nil && err == nil {
			l.Error("the journal has come back")
		}
	})
}

// The writer's link was slow when it learnt the time, so it dates its changes ahead and holds back their acks.
func TestAFileThatWasSeenBeforeItsAckGoesWithItsTree(t *testing.T) {
	openbug.OnRequest(t, "LOG30", `the tree has come back`)
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.build("/p", "t/ t/d/")))
		host := l.NewHost()
		host.Delay(80*time.Millisecond, 0)
		writer, err := l.StartOn(l.Context(), host, 1<<20)
		l.Must(err)
		l.Must(user{writer, root}.write("/p/first", ""))
		time.Sleep(time.Second)
		host.Delay(0, 0)

		acked := make(chan error, 1)
		go func() { acked <- user{writer, root}.write("/p/t/d/f", "") }()
		dir := l.attr("/p/t/d").Ino
		for errorOf2(l.b.Lookup(l.Context(), root, dir, "f")) != nil {
			time.Sleep(time.Millisecond)
		}
		l.Must(l.b.rename("/p/t", "/p/.trash/t"))
		l.either(<-acked, fs.ErrStale, fs.ErrTooOld)
		l.Must(l.b.finishRemovals())
		if _, err := l.b.find("/p/t/d/f"); err == nil {
			l.Error("the tree has come back")
		}
	})
}

func errorOf2[A, B any](_ A, _ B, err error) error { return err }

// The test drops the version that a trimmer of an earlier build could. The source was written through NFS, and so may have holes.
func TestFsckFindsACloneOfAFileThatHasLostAChunk(t *testing.T) {
	openbug.OnRequest(t, "FROZEN2", `the clone has other bytes, and fsck finds no damage`)
	playWithoutUpkeep(t, func(l *lab) {
		content := noise(1, 300_000)
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", content), l.b.clone("/p/f", "/p/g", false)))
		source := l.attr("/p/f").Ino
		l.removeForGood("/p/f", source)
		isKept := func(v txn.Version) bool { return !schema.IsChunkKey(v.Key) || schema.KeyOffset(v.Key) != 0 }
		lost := slices.DeleteFunc(l.versionsOf(source), isKept)
		l.Must(errorOf(l.b.DB.EditVersions(l.Context(), lost, func(txn.Version) ([]byte, error) { return nil, nil })))

		read, readErr := l.a.get("/p/g")
		report, err := l.b.Fsck(l.Context(), false)
		if l.Must(err); readErr == nil && read != content && report.Verdict != fsck.Damaged {
			l.Error("the clone has other bytes, and fsck finds no damage")
		}
	})
}

// Here all clocks are one. So the test leaves out the deletion's wait, for which the paused machine's clock stands still.
func TestAMachineThatWasPausedWithItsClockServesNoDeletedSnapshot(t *testing.T) {
	openbug.OnRequest(t, "RECORD9", `the deleted snapshot is served`)
	playWithoutUpkeep(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{}), l.b.write("/p/f", "1")))
		s, err := l.b.CreateSnapshot(l.Context(), l.attr("/p").Ino, "v1")
		l.Must(err)
		file, err := l.a.locate("/p/.snapshot/v1/f")
		l.Must(err)

		l.a.Host.Pause()
		s.State = schema.SnapshotDeleted
		l.Must(l.b.DB.Run(l.Context(), func(tx *txn.Tx) error {
			tx.Put(schema.SnapshotKey(s.Project, s.Name), s.Encode())
			return nil
		}))
		l.a.Host.Resume()
		if l.either(errorOf(l.a.GetAttrIn(l.Context(), file.Realm, file.Ino)), fs.ErrStale) {
			l.Error("the deleted snapshot is served")
		}
	})
}

func TestFilesThatAreHeldNowAndThenCountTowardsAQuota(t *testing.T) {
	openbug.OnRequest(t, "LOG22", `the client keeps ten times its quota`)
	for name, pause := range map[string]time.Duration{"control": 0, "now and then": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			play(t, func(l *lab) {
				l.Must(l.b.addProject("/p", project.Settings{Quota: int64(len(oldVersion))}))
				client := l.b.as(here)
				var files []fs.Ino
				for range 10 {
					if !l.either(client.write("/p/f", oldVersion), fs.ErrQuota) {
						return
					}
					files = append(files, l.attr("/p/f").Ino)
					l.Must(client.remove("/p/f"))
					for range 15 {
						l.Must(errorOf(l.b.Hold(l.Context(), here, files)))
						time.Sleep(time.Second)
					}
					time.Sleep(pause)
				}
				for _, file := range files {
					l.expectContent(here, file, oldVersion)
				}
				l.Error("the client keeps ten times its quota")
			})
		})
	}
}

// The mount takes 10 s to come back, which is well within the grace of a removed file.
func TestAnOpenFileOutlastsTheEndOfEveryFrontend(t *testing.T) {
	openbug.OnRequest(t, "ROOM7", `the open file has been freed`)
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		l := &lab{World: w, b: user{w.Start(), root}}
		l.Must(l.b.write("/f", "open"))
		file := l.attr("/f").Ino
		l.Must(l.b.remove("/f"))
		l.b.Host.Kill()
		time.Sleep(lingerLimit)

		l.b = user{w.Start(), root}
		l.reapFor(10 * time.Second)
		if !l.either(errorOf(l.b.as(here).readHandle(file)), fs.ErrStale) {
			l.Error("the open file has been freed")
		}
	})
}

func TestAQuotaBitesInTimeWithVeryManyFrontends(t *testing.T) {
	openbug.OnRequest(t, "LOG39", `the quota took \S+ to bite`)
	for name, count := range map[string]int{"control": 4, "very many": 270} {
		t.Run(name, func(t *testing.T) {
			stack.Run(t, clustertest.Options{Seed: 1, Enclosures: 3}, func(w *stack.World) {
				l := &lab{World: w, b: user{w.Start().WithUpkeep(), root}}
				for range count {
					w.Start()
				}
				var slowest time.Duration
				for i := range 3 {
					top := fmt.Sprint("/p", i)
					l.Must(errors.Join(l.b.addProject(top, project.Settings{Quota: 1000}), l.b.write(top+"/f", oldVersion)))
					began := time.Now()
					for n := 0; l.either(l.b.write(fmt.Sprint(top, "/", n), "more"), fs.ErrQuota) && time.Since(began) < time.Minute; n++ {
						time.Sleep(500 * time.Millisecond)
					}
					slowest = max(slowest, time.Since(began))
				}
				if slowest > maxAge {
					l.Errorf("the quota took %v to bite", slowest)
				}
			})
		})
	}
}

func TestFsckNamesNoCloneThatLacksTheDamagedBytes(t *testing.T) {
	openbug.OnRequest(t, "WINCH2", `fsck names a sound clone`)
	playWithoutUpkeep(t, func(l *lab) {
		const size = 100_000
		l.Must(errors.Join(l.b.build("/", "p/"), l.b.write("/p/f", noise(1, size)), l.b.clone("/p/f", "/p/child", false)))
		time.Sleep(5 * time.Second) // for the segment to close
		m := l.b.Session.Map()
		for id := range cluster.DriveID(len(m.Drives)) {
			l.Drive(m, id).Rot(fabric.Bulk, 2000)
		}
		l.Must(errors.Join(l.b.writeAt("/p/child", 0, noise(2, size)), l.b.addProject("/p", project.Settings{}), l.b.snapshot("/p", "later")))
		report, err := l.b.Fsck(l.Context(), false)
		l.Must(err)
		for _, p := range report.Problems {
			if p.Severity == fsck.Damaged && strings.Contains(p.Path, "/child") {
				l.Errorf("fsck names a sound clone: %+v", p)
			}
		}
	})
}

func TestALongOverwriteLeavesRoomForOtherWriters(t *testing.T) {
	openbug.OnRequest(t, "SHARING1", `a small PUT beside the overwrite: .*quota`)
	play(t, func(l *lab) {
		l.Must(errors.Join(l.b.addProject("/p", project.Settings{Quota: putBlock * 3 / 2}), l.b.put("/p/k", string(make([]byte, putBlock)))))
		l.learnUsage()
		overwrite := l.openPut("k")
		l.send(overwrite)
		if err := l.b.put("/p/small", "x"); err != nil {
			l.Errorf("a small PUT beside the overwrite: %v", err)
		}
		l.Must(overwrite.end())
	})
}

func TestARestoreThatHasFailedCarriesOnWhereItWas(t *testing.T) {
	openbug.OnRequest(t, "THRONG4", `the second try read \d+ packs`)
	playWithoutUpkeep(t, func(l *lab) {
		store := new(replicatest.Store)
		l.Must(l.b.addProject("/p", project.Settings{}))
		for i := range uint64(100) {
			l.Must(l.b.write(fmt.Sprint("/p/", i), noise(i, 9000)))
		}
		l.Must(errorOf(l.b.replicate(store, replica.Options{Limits: tinyLimits})))
		// restore counts its reads of packs, of which the store serves only so many.
		restore := func(to string, served int64) (int64, error) {
			var reads atomic.Int64
			store.Intercept(func(_ bool, key string) error {
				if strings.HasPrefix(key, "packs/") && reads.Add(1) > served {
					return errStoreIsDown
				}
				return nil
			})
			_, err := replica.Restore(l.Context(), l.b.FS, store, replica.Choice{Limits: tinyLimits}, to)
			return reads.Load(), err
		}
		whole, err := restore("/whole", math.MaxInt64)
		l.Must(err)
		_, err = restore("/restored", whole*9/10)
		l.expectError("the first try", err, errStoreIsDown)
		second, err := restore("/restored", math.MaxInt64)
		if l.Must(err); second > whole*3/4 {
			l.Errorf("the second try read %d packs, of %d, although the first had read nine tenths", second, whole)
		}
	})
}
