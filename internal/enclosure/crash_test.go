package enclosure

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
	"shoal/test/testtier"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds the crash tests try")

// crashAfter kills the process just before its n'th call that changes the disk.
func crashAfter(d *fakeDisk, n int) (crashed *atomic.Bool) {
	var calls atomic.Int64
	crashed = new(atomic.Bool)
	d.setIntercept(func(call, _ string) error {
		switch call {
		case "write", "sync", "punch", "truncate", "remove", "open":
			if calls.Add(1) == int64(n) {
				crashed.Store(true)
				d.kill()
			}
		}
		return nil
	})
	return crashed
}

// A counter is a writer that fills its ranges with ever higher numbers.
type counter struct {
	space       fabric.Space
	ranges      []span
	acked, sent byte
}

func newCounters() []*counter {
	return []*counter{
		{space: fabric.Fast, ranges: []span{{0, 8}, {1000, 1008}, {8000, 8192}}},
		{space: fabric.Fast, ranges: []span{{8192, 8200}, {1 << 20, 1<<20 + 5000}}},
		{space: fabric.Fast, ranges: []span{{2 << 20, 2<<20 + 300_000}, {3 << 20, 3<<20 + 300_000}}},
		{space: fabric.Bulk, ranges: []span{{0, 2 * blockSize}}},
	}
}

func (c *counter) count(link fabric.Link, times int) {
	for range times {
		c.sent = c.acked + 1
		op := write(c.space)
		for _, s := range c.ranges {
			op.Patches = append(op.Patches, at(s.lo, fill(c.sent, int(s.hi-s.lo))))
		}
		if fabrictest.Do(link, op) != nil {
			return
		}
		c.acked = c.sent
	}
}

// check takes what it reads as acked: a reader must never see it undone.
func (c *counter) check(r *rig) {
	var all []byte
	for _, s := range c.ranges {
		all = append(all, r.read(c.space, s.lo, int(s.hi-s.lo))...)
	}
	acked, sent := bytes.Count(all, []byte{c.acked}), bytes.Count(all, []byte{c.sent})
	switch {
	case acked == len(all):
	case sent == len(all):
		c.acked = c.sent
	case c.space == fabric.Bulk && acked+sent == len(all): // torn, as it may be
		c.count(r.link, 1)
	default:
		r.Fatalf("%+v: of %d bytes, %d are as acked and %d as sent", *c, len(all), acked, sent)
	}
	c.sent = c.acked
}

// Processes die at random calls, while formatting and recovering too, and the
// power fails or not. Acked and revealed writes stay, and Fast ones are whole.
func TestCrashes(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, disk := rand.New(rand.NewPCG(seed, 1)), newFakeDisk(seed)
			counters := newCounters()
			var known fabric.DriveReport
			for range 16 {
				crashAfter(disk, 1+random.IntN(20))
				if e, err := openFakes(calm, disk); err == nil {
					disk.kill()
					e.Close()
				}
				if random.IntN(2) == 0 {
					disk.cutPower()
				}

				disk.setIntercept(nil)
				r := onFakes(t, calm, disk)
				now := r.drive()
				if known.Media != 0 && (now.Media != known.Media || now.Epoch < known.Epoch) {
					t.Fatalf("was %+v, is %+v", known, now)
				}
				known = now
				for _, c := range counters {
					c.check(r)
				}

				crashAfter(disk, 1+random.IntN(1<<random.IntN(9)))
				var writers sync.WaitGroup
				for _, c := range counters {
					writers.Go(func() { c.count(r.link, 12) })
				}
				raise := fabric.Op{Guard: fabric.Guard{Epoch: known.Epoch + 1, Incarnation: known.Incarnation}}
				if fabrictest.Do(r.link, &raise) == nil {
					known.Epoch++
				}
				writers.Wait()
				if disk.kill(); random.IntN(2) == 0 {
					disk.cutPower()
				}
				r.stop()
			}
		})
	}
}

// eachCrash opens a drive that prepare has left on a disk, dies before each call
// in turn or after the last, cuts the power, and has check look at what is left.
func eachCrash(t *testing.T, prepare func(*fakeDisk), check func(r *rig, opened *fabric.DriveReport)) {
	for seed := range *seeds {
		for n, finished := 1, false; !finished; n++ {
			disk := newFakeDisk(seed<<8 + uint64(n))
			prepare(disk)
			crashed := crashAfter(disk, n)
			var opened *fabric.DriveReport
			if e, err := openFakes(calm, disk); err == nil {
				opened = &e.report().Drives[0]
				e.Close()
			}
			finished = !crashed.Load()
			disk.setIntercept(nil)
			disk.cutPower()
			r := onFakes(t, calm, disk)
			check(r, opened)
			r.stop()
		}
	}
}

func TestCrashWhileWritingSuperblocks(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	eachCrash(t, func(disk *fakeDisk) {
		r := onFakes(t, calm, disk)
		r.expect(nil, write(fabric.Fast, at(0, "kept")))
		disk.kill()
		r.stop()
	}, func(r *rig, _ *fabric.DriveReport) { r.expectBytes(fabric.Fast, 0, []byte("kept")) })
}

func TestCrashWhileFormattingOverARuin(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	var ruined uint64
	eachCrash(t, func(disk *fakeDisk) {
		r := onFakes(t, calm, disk)
		r.expect(nil, write(fabric.Bulk, at(0, fill('x', blockSize))))
		ruined = r.drive().Media
		r.stop()
		delete(disk.names, bulkName)
		delete(disk.saved, bulkName)
		for _, n := range disk.names { // Only a ruin with no label and no superblock is formatted.
			for block := range int64(3) {
				n.cache[block], n.saved[block] = nil, nil
			}
		}
	}, func(r *rig, opened *fabric.DriveReport) {
		if media := r.drive().Media; media == ruined || opened != nil && media != opened.Media {
			t.Fatalf("media is %x; it was %x, and then %+v", media, ruined, opened)
		}
	})
}

func TestAFormatThatIsCutShortLeavesNothingToWaitFor(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	eachCrash(t, func(*fakeDisk) {}, func(r *rig, opened *fabric.DriveReport) {
		if opened != nil && r.drive().Media != opened.Media {
			t.Fatalf("was %+v, is %+v", opened, r.drive())
		}
		r.expect(nil, write(fabric.Fast, at(0, "works")))
	})
}

func TestADriveDoesNotOpenPastAFailedSync(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(*fakeDisk){
		"blank": func(*fakeDisk) {},
		"used":  func(disk *fakeDisk) { onFakes(t, calm, disk).stop() },
	} {
		for n := int64(1); ; n++ {
			disk := newFakeDisk(1)
			prepare(disk)
			var syncs atomic.Int64
			disk.setIntercept(func(call, _ string) error {
				if call == "sync" && syncs.Add(1) == n {
					return syscall.EIO
				}
				return nil
			})
			e, err := openFakes(calm, disk)
			serves, failed := err == nil && !e.report().Drives[0].Lost, syncs.Load() >= n
			if err == nil {
				e.Close()
			}
			if serves == failed {
				t.Errorf("a %s drive: sync %d failed: %v; it serves: %v", name, n, failed, serves)
			}
			if !failed {
				break
			}
		}
	}
}

// killBeforeSync leaves op's bytes in the cache only.
func killBeforeSync(t *testing.T, disk *fakeDisk, op *fabric.Op) {
	r := onFakes(t, calm, disk)
	disk.setIntercept(func(call, _ string) error {
		if call == "sync" {
			disk.kill()
		}
		return nil
	})
	r.expect(fabric.ErrDriveLost, op)
	r.stop()
	disk.setIntercept(nil)
}

func TestCrashWhileReplayingAnUnsyncedRecord(t *testing.T) {
	testtier.Heavy(t)
	t.Parallel()
	eachCrash(t, func(disk *fakeDisk) {
		killBeforeSync(t, disk, write(fabric.Fast, at(0, fill('x', 4*blockSize))))
	}, func(r *rig, opened *fabric.DriveReport) {
		if n := bytes.Count(r.read(fabric.Fast, 0, 4*blockSize), []byte("x")); n != 4*blockSize && (n != 0 || opened != nil) {
			t.Fatalf("%d bytes of the write are left", n)
		}
	})
}

func TestBulkBytesLeftByAKilledProcessAreDurableOnceRead(t *testing.T) {
	disk, data := newFakeDisk(1), fill('x', 16*blockSize)
	killBeforeSync(t, disk, write(fabric.Bulk, at(0, data)))
	for range 2 {
		r := onFakes(t, calm, disk)
		r.expectBytes(fabric.Bulk, 0, []byte(data))
		disk.cutPower()
		r.stop()
	}
}

func TestRecordsBeyondDamageAreNeverReplayed(t *testing.T) {
	disk := newFakeDisk(1)
	r := onFakes(t, calm, disk)
	for _, s := range []string{"one", "two", "bad"} {
		r.expect(nil, write(fabric.Fast, at(0, s)))
	}
	disk.kill()
	r.stop()
	log := disk.names[logName]
	second := clone(log.cache[dataStart/blockSize+2])
	second[recordHeaderSize] ^= 1
	log.cache[dataStart/blockSize+2] = second

	r = onFakes(t, calm, disk)
	r.expectBytes(fabric.Fast, 0, []byte("one"))
	for _, s := range []string{"new", "end"} { // up to where the stale record lies
		r.expect(nil, write(fabric.Fast, at(0, s)))
	}
	disk.kill()
	r.stop()
	onFakes(t, calm, disk).expectBytes(fabric.Fast, 0, []byte("end"))
}

func FuzzDecodePatches(f *testing.F) {
	f.Add(appendPatches(nil, []fabric.Patch{at(7, "data"), {Offset: 9, Zeros: 1 << 20}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		patches, _ := decodePatches(body, testDriveSize)
		if s := spanOf(patches...); s.lo < 0 || s.hi > testDriveSize {
			t.Fatalf("patches reach %v", s)
		}
	})
}
