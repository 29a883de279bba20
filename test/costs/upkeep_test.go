package costs

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"shoal/internal/fs"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/worklist"
	"shoal/test/testtier"
)

// followChanges does a front-end's upkeep for a time, but for the sweep of all pages.
func (c *client) followChanges(d time.Duration) {
	for start := time.Now(); time.Since(start) < d; time.Sleep(worklist.Period) {
		ctx := c.Context()
		_, err := c.FS.RefreshProjects(ctx)
		c.Must(errors.Join(err, c.FS.InheritAccounts(ctx), c.FS.ReapLingering(ctx), c.FS.SaveWorkList(ctx), c.FS.SweepListed(ctx, func() {})))
	}
}

// census counts the namespace's inodes of files, and its tombstones.
func (c *client) census() (files, tombstones int) {
	c.Must(c.DB.Scan(c.Context(), []byte{keyspace.Inodes}, []byte{keyspace.Lanes + 1}, func(key, value []byte) bool {
		ino, kind, _ := schema.ParseKey(key)
		target, _ := schema.DecodeTarget(value)
		if kind == 0 && !ino.IsDirectory() {
			files++
		} else if kind == schema.EntryRecord && target == 0 {
			tombstones++
		}
		return true
	}))
	return files, tombstones
}

// upkeepOfDeletes returns the Ops that it takes to clear away all that some scattered deletes have left.
func upkeepOfDeletes(t *testing.T, files int, trash time.Duration, deleterDies bool) (ops int) {
	const deletes = 10
	withLoneClient(t, func(maker *client) {
		_, err := maker.FS.AddProject(maker.Context(), "/"+bucket, func(s *project.Settings) { s.Trash = trash })
		maker.Must(err)
		dir := maker.bucket
		if trash == 0 {
			dir = maker.make(fs.Root, "plain", fs.Directory)
		}
		names := maker.fill(dir, files)
		for range 2 { // The second ends the ledger's marks.
			time.Sleep(3 * time.Minute)
			maker.Must(maker.FS.Ledger().RecountDue(maker.Context()))
		}
		maker.followChanges(time.Minute)

		deleter := maker
		if deleterDies {
			deleter = maker.start()
		}
		for i := range deletes {
			_, err := deleter.FS.Remove(maker.Context(), maker.caller(), dir, names[i*files/deletes])
			maker.Must(err)
		}
		if deleterDies {
			deleter.Session.Abandon(errors.New("killed"))
		}
		maker.meter.take()
		maker.followChanges(6 * time.Minute)
		ops = maker.meter.take().ops
		if left, tombstones := maker.census(); left != files-deletes || (tombstones > 0 && !deleterDies) {
			maker.Errorf("%d of %d files are left, and %d tombstones", left, files, tombstones)
		}
	})
	return ops
}

// opsToScanAZone is for 16,384 inodes, 64 to a leaf, on three drives.
const opsToScanAZone = 16384 / 64 * 3

func TestUpkeepCostsTheSameAmongMoreFiles(t *testing.T) {
	testtier.Long(t)
	for _, trash := range []time.Duration{0, 3 * time.Minute} {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprintf("trash %v, deleter dies %v", trash, dies), func(t *testing.T) {
				t.Parallel()
				few, many := upkeepOfDeletes(t, 2000, trash, dies), upkeepOfDeletes(t, 10_000, trash, dies)
				t.Logf("%d and %d ops", few, many)
				limit := few + few/20
				if dies && trash > 0 {
					limit += 3 * opsToScanAZone // The ledger settles and counts the zone, and then its trash is listed.
				}
				if many > limit {
					t.Errorf("it takes %d ops, and %d among five times the files", few, many)
				}
			})
		}
	}
}

func TestADeadFrontendsUnnamedFilesAreFreedWithoutASweep(t *testing.T) {
	for name, age := range map[string]time.Duration{"just begun": 0, "begun long ago": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			withLoneClient(t, func(heir *client) {
				dying := heir.start()
				defer dying.Close()
				dying.followChanges(time.Second)
				// A draft gets its inode only if it is long, or slow.
				const size = 20 * mib
				body, sender := io.Pipe()
				go func() {
					defer sender.Close()
					for range 2 {
						sender.Write(make([]byte, size/2))
						time.Sleep(6 * time.Second)
					}
				}()
				_, err := dying.FS.Stage(dying.Context(), body, size, nil)
				dying.Must(err)
				named := len(dying.fill(dying.bucket, 300))
				var both sync.WaitGroup
				both.Go(func() { heir.followChanges(age) })
				dying.followChanges(age)
				both.Wait()
				if files, _ := heir.census(); files != named+1 {
					heir.Fatalf("there are %d files while its maker lives", files)
				}
				dying.Session.Abandon(errors.New("killed"))
				heir.followChanges(3 * time.Minute)
				if files, _ := heir.census(); files != named {
					t.Errorf("%d files are left, and %d have names", files, named)
				}
			})
		})
	}
}

func TestTheLeavesOfDeletedFilesAreFreedWithoutASweep(t *testing.T) {
	withLoneClient(t, func(c *client) {
		leaves := func() (count int) {
			c.census() // It renews the hints.
			for key := []byte{0}; key[0] < 0xff; key = c.DB.GuessEndOfLeaf(c.Context(), key) {
				count++
			}
			return count
		}
		dir := c.smallDir()
		for range 2000 { // A storm would also cut leaves for files that are yet to come.
			c.create(dir)
		}
		before := leaves()
		_, err := c.FS.RemoveTree(c.Context(), fs.Caller{}, fs.Root, bucket)
		c.Must(errors.Join(err, c.FS.FinishRemoval(c.Context(), c.bucket)))
		c.followChanges(4 * time.Minute)
		if after := leaves(); after > 8 {
			t.Errorf("%d of %d leaves are left", after, before)
		}
	})
}

// idleOps returns the Ops of one round of the reaper, and of listing a directory.
func (c *client) idleOps(dir fs.Ino) (reaper, listing int) {
	for range 2 { // The first renews the hints.
		c.meter.take()
		c.Must(c.FS.ReapLingering(c.Context()))
		reaper = c.meter.take().ops
		_, err := c.FS.ReadDir(c.Context(), fs.Caller{}, dir, 0, pageSize)
		c.Must(err)
		listing = c.meter.take().ops
	}
	return reaper, listing
}

func TestDeletesLeaveNothingToRead(t *testing.T) {
	withLoneClient(t, func(c *client) {
		other := c.start()
		defer other.Close()
		dir := c.smallDir()
		c.Must(errors.Join(c.FS.MakeBoundaries(c.Context()), other.FS.MakeBoundaries(c.Context())))
		reaperBefore, listingBefore := c.idleOps(dir)
		otherBefore, _ := other.idleOps(dir)
		c.Must(parallel.Each(c.fill(dir, 3000), 256, func(name string) error {
			_, err := c.FS.Remove(c.Context(), c.caller(), dir, name)
			return err
		}))
		if got, _ := other.idleOps(dir); got > 2*otherBefore {
			t.Errorf("beside a full queue, another's reaper takes %d ops and not %d", got, otherBefore)
		}
		c.followChanges(80 * time.Second)
		if got, _ := c.idleOps(dir); got > 2*reaperBefore {
			t.Errorf("once the files have gone, the reaper takes %d ops and not %d", got, reaperBefore)
		}
		c.followChanges(2 * time.Minute)
		if _, got := c.idleOps(dir); got > 2*listingBefore {
			t.Errorf("listing the emptied directory takes %d ops and not %d", got, listingBefore)
		}
	})
}
