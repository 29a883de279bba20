package enclosure

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/fabrictest"
)

// The slab of these tests does not begin or end at a block.
const testSlab, testSlabSize = 1<<20 + 100, 8 << 20

// lingering gives a drive just one turn at its wipes.
var lingering = timing{patrol: time.Hour, quiet: time.Hour, stalled: time.Hour, hung: time.Hour, punchRest: time.Hour}

func wipeOf(offset, length int64) *fabric.Op {
	return write(fabric.Fast, fabric.Patch{Offset: offset, Zeros: length})
}

// useSlab fills the slab and a margin round it, and returns what Fast then holds.
func (r *rig) useSlab() []byte {
	const end = 10 << 20
	for offset := int64(0); offset < end; offset += fabric.MaxFastWrite {
		r.expect(nil, write(fabric.Fast, at(offset, fill('o', fabric.MaxFastWrite))))
	}
	return []byte(fill('o', end))
}

func (r *rig) expectFast(want []byte) {
	r.Helper()
	for offset := 0; offset < len(want); offset += fabric.MaxTransfer {
		part := want[offset:min(offset+fabric.MaxTransfer, len(want))]
		got := r.read(fabric.Fast, int64(offset), len(part))
		if !bytes.Equal(got, part) {
			i := 0
			for got[i] == part[i] {
				i++
			}
			r.Fatalf("byte %d is %q, want %q", offset+i, got[i], part[i])
		}
	}
}

// slowPunches makes each punch outlast a turn, so that it is of one chunk.
func slowPunches(call, _ string) error {
	if call == "punch" {
		time.Sleep(2 * punchTurn)
	}
	return nil
}

func (r *rig) isWiping() bool {
	return r.slots[0].drive.Load().fast.wipes.within(span{0, 1 << 62}) != nil
}

// goRound writes as much as the log holds, beyond the slab.
func (r *rig) goRound() {
	for range minRingSize / fabric.MaxFastWrite {
		r.expect(nil, write(fabric.Fast, at(16<<20, fill('x', fabric.MaxFastWrite))))
	}
}

func TestADriveServesWhileItWipes(t *testing.T) {
	t.Parallel()
	disk := newFakeDisk(1)
	r := onFakes(t, lingering, disk)
	want := r.useSlab()
	taken := func() (pages int) {
		disk.locked(func() {
			for index := range disk.names[fastName].cache {
				if offset := index*blockSize - dataStart; offset >= testSlab && offset < testSlab+testSlabSize {
					pages++
				}
			}
		})
		return pages
	}
	disk.setIntercept(slowPunches)
	r.expect(nil, wipeOf(testSlab, testSlabSize))
	clear(want[testSlab:][:testSlabSize])

	const late = testSlab + testSlabSize - 5000
	r.raise(2)
	r.expect(nil, cas(fabric.Fast, at(late, "\x00"), at(late, "new")))
	copy(want[late:], "new")
	r.goRound()
	r.goRound()
	if taken() < testSlabSize/blockSize/2 {
		t.Error("writes have waited for the wipe")
	}
	r.expectFast(want)

	r.stop()
	disk.setIntercept(nil)
	r = onFakes(t, calm, disk)
	fabrictest.Eventually(t, "the space is freed", func() bool { return taken() <= 2*chunkSize/blockSize })
	r.expectFast(want)
}

// Wipes overlap each other and writes, while the log goes round. Processes die at random
// calls, while recovering too, and the power fails or not.
func TestACrashInTheMiddleOfAWipeBringsNothingBack(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random, disk := rand.New(rand.NewPCG(seed, 2)), newFakeDisk(seed)
			r := onFakes(t, calm, disk)
			want := r.useSlab()
			for round := range 6 {
				var unacked *fabric.Op
				slowCrashAfter(disk, 1+random.IntN(120))
				for i := 0; i < 30 && unacked == nil; i++ {
					offset := random.Int64N(int64(len(want)) - fabric.MaxFastWrite)
					op := write(fabric.Fast, at(offset, fill(byte(1+round*30+i), 1+random.IntN(1<<random.IntN(21)))))
					switch n := random.IntN(10); {
					case i == 0 && round%2 == 0:
						op = wipeOf(testSlab, testSlabSize)
					case n == 0:
						op = wipeOf(offset, 1+random.Int64N(1<<20))
					case n < 4:
						op = write(fabric.Fast, at(16<<20, fill('x', fabric.MaxFastWrite)))
					}
					if fabrictest.Do(r.link, op) == nil {
						overlay(want, 0, op.Patches)
					} else {
						unacked = op
					}
				}
				disk.kill()
				r.stop()
				for range 2 {
					if random.IntN(2) == 0 {
						disk.cutPower()
					}
					slowCrashAfter(disk, 1+random.IntN(40))
					if e, err := openFakes(calm, disk); err == nil {
						disk.kill()
						e.Close()
					}
				}

				disk.setIntercept(slowPunches)
				r = onFakes(t, calm, disk)
				if unacked != nil {
					s := spanOf(unacked.Patches...)
					landed := make([]byte, s.hi-s.lo)
					overlay(landed, s.lo, unacked.Patches)
					if s.hi <= int64(len(want)) && bytes.Equal(r.readLong(s), landed) {
						copy(want[s.lo:], landed)
					}
				}
				r.expectFast(want)
			}
		})
	}
}

func (r *rig) readLong(s span) (all []byte) {
	for ; s.lo < s.hi; s.lo += fabric.MaxTransfer {
		all = append(all, r.read(fabric.Fast, s.lo, int(min(s.hi-s.lo, fabric.MaxTransfer)))...)
	}
	return all
}

// slowCrashAfter is crashAfter with slow punches.
func slowCrashAfter(d *fakeDisk, n int) {
	crashAfter(d, n)
	d.locked(func() {
		crash := d.intercept
		d.intercept = func(call, name string) error { return errors.Join(slowPunches(call, name), crash(call, name)) }
	})
}

// stoppedInAWipe returns the disk of a drive that acked a wipe in epoch 1, and has since had
// checkpoints in epoch 2. Its power was cut before the wipe had got far.
func stoppedInAWipe(t *testing.T) (disk *fakeDisk, want []byte) {
	disk = newFakeDisk(1)
	r := onFakes(t, lingering, disk)
	want = r.useSlab()
	r.raise(1)
	disk.setIntercept(slowPunches)
	r.expect(nil, wipeOf(testSlab, testSlabSize))
	clear(want[testSlab:][:testSlabSize])
	r.raise(2)
	r.goRound()
	disk.cutPower()
	r.stop()
	return disk, want
}

func TestAnOpeningDoesNotWaitForAWipe(t *testing.T) {
	t.Parallel()
	disk, want := stoppedInAWipe(t)
	for range 3 {
		r := onFakes(t, lingering, disk)
		if !r.isWiping() {
			t.Error("the opening has waited for the wipe")
		}
		r.expectFast(want)
		if epoch := r.drive().Epoch; epoch != 2 {
			t.Errorf("it opens with epoch %d", epoch)
		}
		disk.cutPower()
		r.stop()
	}
}

func TestADriveWhoseLogHasLostAWipeDoesNotVouchForIt(t *testing.T) {
	t.Parallel()
	disk, _ := stoppedInAWipe(t)
	for index := range disk.names[logName].cache {
		if index*blockSize >= dataStart {
			disk.names[logName].cache[index] = nil
		}
	}
	r := onFakes(t, calm, disk)
	if r.read(fabric.Fast, testSlab+testSlabSize-1, 1)[0] != 0 && r.drive().Epoch > 1 {
		t.Errorf("old bytes are back, and the drive opens with epoch %d", r.drive().Epoch)
	}
}

func TestWritesAllOverAWipeLeaveFewRanges(t *testing.T) {
	t.Parallel()
	const chunks = 2*maxUnpunched + 100
	s := newStore(nil, slog.New(slog.DiscardHandler))
	s.fast.file, s.fast.size = nullFile{}, chunks*chunkSize
	must(t, s.fast.apply([]fabric.Patch{{Zeros: s.fast.size}}))
	for c := int64(0); c < chunks; c += 2 {
		must(t, s.fast.apply([]fabric.Patch{at(c*chunkSize, "x")}))
	}
	if size := s.fast.restatementSize(); len(s.fast.wipes.ranges) != maxUnpunched || size > minRingSize/8 {
		t.Errorf("%d ranges take %d bytes of the log", len(s.fast.wipes.ranges), size)
	}
}

// A nullFile keeps nothing.
type nullFile struct{ file }

func (nullFile) WriteAt(p []byte, _ int64) (int, error) { return len(p), nil }
func (nullFile) Punch(_, _ int64) error                 { return nil }

var wipeDir = flag.String("wipe-dir", "", "a directory in an XFS or ext4 with 40 GB free, in which to wipe a slab of the planned size")

// A slab of the capacity plan is filled to 85% as cells fill it, in many tracts side by side.
// Only one block of each chunk is written, so a loop device beneath it needs just 2 GB.
func TestAWipeOfThePlannedSizeHoldsUpNothingForASecond(t *testing.T) {
	if *wipeDir == "" {
		t.Skip("it needs -wipe-dir, and a quiet machine")
	}
	const (
		slab, slabSize = 6 << 20, 38_400_000_000 / chunkSize * chunkSize
		tractSize      = 256 << 20
		tracts         = slabSize / tractSize
	)
	o := testOptions(filepath.Join(*wipeDir, "drive"))
	o.DriveSize = 15_360_000_000_000
	t.Cleanup(func() { os.RemoveAll(o.Drives[0]) })
	e, err := Open(o)
	r := serve(t, e, err)
	random := rand.New(rand.NewPCG(1, 1))
	var reach [tracts]int64
	writePages := func(page string) {
		var patches []fabric.Patch
		for range 64 {
			if i := random.Int64N(tracts); reach[i] < tractSize {
				next := slab + i*tractSize + reach[i]
				patches = append(patches, at(next, page), at(next+chunkSize, page))
				reach[i] += 2 * chunkSize
			}
		}
		r.expect(nil, write(fabric.Fast, patches...))
	}
	otherTraffic := func() { r.expect(nil, write(fabric.Fast, at(slab+slabSize, fill(1, fabric.MaxFastWrite)))) }
	for range slabSize / 100 * 85 / (128 * chunkSize) {
		writePages("old")
	}
	for range 2 * maxRingSize / fabric.MaxFastWrite {
		otherTraffic()
	}

	began := time.Now()
	r.expect(nil, wipeOf(slab, slabSize))
	clear(reach[:])
	var waits []time.Duration
	for epoch := uint64(1); epoch == 1 || r.isWiping(); epoch++ {
		for _, request := range []func(){
			func() { r.raise(epoch) },
			func() { r.expectBytes(fabric.Fast, slab+random.Int64N(tracts)*tractSize+tractSize/2, []byte{0}) },
			func() { writePages("new") },
			otherTraffic,
		} {
			sent := time.Now()
			request()
			waits = append(waits, time.Since(sent))
		}
		time.Sleep(50 * time.Millisecond)
	}
	t.Logf("the wipe took %v, and the slowest of %d requests %v", time.Since(began), len(waits), slices.Max(waits))
	if slices.Max(waits) > time.Second {
		t.Fail()
	}
}
