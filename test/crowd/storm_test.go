package crowd

import (
	"cmp"
	"flag"
	"fmt"
	"sync/atomic"
	"testing"

	"shoal/internal/fs"
	"shoal/test/stack"
	"shoal/test/testtier"
)

var turnsFlag = flag.Int("turns", 0, "files that each writer creates in a storm (default a few)")

// A storm has every writer take some turns, each of which leaves one new name.
type storm struct {
	turns int
	// dirs is how many directories the writers share; 0 gives each its own.
	dirs int
	turn func(c client, dir fs.Ino, name string) error
}

// run logs how quickly the turns went, and what each cost.
func (s storm) run(t *testing.T) {
	turns := cmp.Or(*turnsFlag, s.turns)
	runBesideOthers(t, func(w *stack.World) {
		c := gather(w)
		dirs := make([]fs.Ino, min(cmp.Or(s.dirs, writers()), writers()))
		c.everyWriter(func(rank int) (err error) {
			if rank < len(dirs) {
				dirs[rank], err = c.client(rank).create(fs.Root, fmt.Sprint("dir", rank), fs.Directory)
			}
			return err
		})

		before := c.counters()
		took := c.everyWriter(func(rank int) (err error) {
			for turn := 0; turn < turns && err == nil; turn++ {
				dir := dirs[rank%len(dirs)]
				if s.dirs > 0 {
					dir = dirs[c.client(rank).frontend.Session.Random()%uint64(len(dirs))]
				}
				err = s.turn(c.client(rank), dir, fmt.Sprintf("step%04d-rank%05d", turn, rank))
			}
			return err
		})
		total := writers() * turns
		t.Logf("%d writers, %d turns: %.2f s, %.0f turns a second; for each %s",
			writers(), turns, took.Seconds(), float64(total)/took.Seconds(), c.counters().since(before).per(total))

		var listed atomic.Int64
		c.everyWriter(func(rank int) error {
			if rank >= len(dirs) {
				return nil
			}
			names, err := c.client(rank + 1).count(dirs[rank])
			listed.Add(int64(names))
			return err
		})
		if listed.Load() != int64(total) {
			t.Errorf("%d names are listed, of %d", listed.Load(), total)
		}
		c.mustBeClean()
	})
}

func createEmpty(c client, dir fs.Ino, name string) error { return c.put(dir, name, nil) }

func TestCreatesInANewDirectory(t *testing.T) { storm{turns: 8, dirs: 1, turn: createEmpty}.run(t) }
func TestCreatesInSharedDirectories(t *testing.T) {
	testtier.Heavy(t)
	storm{turns: 8, dirs: 128, turn: createEmpty}.run(t)
}
func TestCreatesInADirectoryEach(t *testing.T) { storm{turns: 8, turn: createEmpty}.run(t) }

func TestSmallFilesInANewDirectory(t *testing.T) {
	data := make([]byte, 4<<10)
	storm{turns: 4, dirs: 1, turn: func(c client, dir fs.Ino, name string) error { return c.put(dir, name, data) }}.run(t)
}

func TestEverybodyTouchesOneInode(t *testing.T) {
	storm{turns: 1, dirs: 1, turn: func(c client, dir fs.Ino, name string) error {
		err := createEmpty(c, dir, name)
		for i := 0; i < 8 && err == nil; i++ {
			err = c.touch(fs.Root)
		}
		return err
	}}.run(t)
}

func TestFirstWritesAllClaimSpace(t *testing.T) {
	sizes := [][]byte{make([]byte, 4<<10), make([]byte, 64<<10)} // one for each tier
	storm{turns: 1, dirs: 1, turn: func(c client, dir fs.Ino, name string) error {
		return c.put(dir, name, sizes[c.frontend.Session.Random()%2])
	}}.run(t)
}

// Every write moves the file's times, so its writers all meet at its inode.
func TestEverybodyOverwritesOneFile(t *testing.T) {
	const spacing = 256 << 10 // a chunk each, so that few share a leaf with the inode
	turns := cmp.Or(*turnsFlag, 1)
	runBesideOthers(t, func(w *stack.World) {
		c := gather(w)
		file, err := c.client(0).create(fs.Root, "shared", fs.Regular)
		c.Must(err)
		page := make([]byte, 4096)
		c.everyWriter(func(rank int) error { return c.client(rank).write(file, int64(rank)*spacing, page) })

		before := c.counters()
		took := c.everyWriter(func(rank int) (err error) {
			for turn := 0; turn < turns && err == nil; turn++ {
				err = c.client(rank).write(file, int64(rank)*spacing, page)
			}
			return err
		})
		total := writers() * turns
		t.Logf("%d writers, %d turns: %.2f s, %.0f turns a second; for each %s",
			writers(), turns, took.Seconds(), float64(total)/took.Seconds(), c.counters().since(before).per(total))
		c.mustBeClean()
	})
}
