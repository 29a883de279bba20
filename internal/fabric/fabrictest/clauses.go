package fabrictest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"shoal/internal/fabric"
)

const (
	fast  = fabric.Fast
	bulk  = fabric.Bulk
	block = fabric.BulkBlock
)

var clauses = []struct {
	name  string
	check func(*subject)
}{
	{"ReadsWhatWasWritten", readsWhatWasWritten},
	{"ScattersBulkReads", scattersBulkReads},
	{"WritesLoans", writesLoans},
	{"ALoanIsRecalledWithoutWaiting", aLoanIsRecalledWithoutWaiting},
	{"PatchesApplyInOrder", patchesApplyInOrder},
	{"CompareAndSwap", compareAndSwap},
	{"OneWinnerAndWholeOps", oneWinnerAndWholeOps},
	{"Guards", guards},
	{"FirstWriterOwnsTheDrive", firstWriterOwnsTheDrive},
	{"OneOfManyOwnersWins", oneOfManyOwnersWins},
	{"RefusesMalformedOps", refusesMalformedOps},
	{"NewGenerationFencesBulk", newGenerationFencesBulk},
	{"NewEpochFencesBulk", func(s *subject) { newEpochFences(s, bulk) }},
	{"NewEpochFencesFast", func(s *subject) { newEpochFences(s, fast) }},
	{"AWriteLandsLate", aWriteLandsLate},
	{"NewGenerationFencesLateWrites", newGenerationFencesLateWrites},
	{"Restart", restart},
	{"ScratchLastsUntilARestart", scratchLastsUntilARestart},
	{"EmptiedDrive", emptiedDrive},
	{"KilledServer", func(s *subject) { failsOver(s, Process.Kill, Process.Restart) }},
	{"FrozenServer", func(s *subject) { failsOver(s, Process.Freeze, Process.Thaw) }},
	{"BothServersKilled", func(s *subject) { becomesUnreachable(s, Process.Kill, Process.Restart) }},
	{"BothServersFrozen", func(s *subject) { becomesUnreachable(s, Process.Freeze, Process.Thaw) }},
	{"Close", closing},
}

func word(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func readsWhatWasWritten(s *subject) {
	end := s.drive(0).Size
	for _, w := range []struct {
		space  fabric.Space
		offset int64
		length int
	}{
		{fast, 0, 1}, {fast, 4090, 20}, {fast, 70_001, fabric.MaxFastWrite}, {fast, end - 3, 3},
		{bulk, 0, block}, {bulk, block, 37 * block}, {bulk, end - fabric.MaxTransfer, fabric.MaxTransfer},
	} {
		s.expectBytes(w.space, w.offset, make([]byte, w.length))
		data := random(w.length)
		s.expect(nil, write(w.space, at(w.offset, data)))
		s.expectBytes(w.space, w.offset, data)

		other := read(w.space, w.offset, w.length)
		other.Slot, other.Urgent = 1, w.length <= block
		if s.expect(nil, other); !bytes.Equal(other.Into, make([]byte, w.length)) {
			s.Fatal("a write reached another drive")
		}
	}
}

func scattersBulkReads(s *subject) {
	data := random(fabric.MaxTransfer)
	s.expect(nil, write(bulk, at(0, data)))
	// Each pattern is the lengths of the pieces, which repeat until the read is as long as given.
	for _, c := range []struct {
		length  int
		pattern []int
	}{
		{block, []int{0, 1, 100}}, {17 * block, []int{block - 4, 4}}, {70 * block, []int{70 * block}},
		{fabric.MaxTransfer, []int{block - 4, 4, 0}},
	} {
		op := &fabric.Op{Space: bulk}
		for i, left := 0, c.length; left > 0; i++ {
			n := min(c.pattern[i%len(c.pattern)], left)
			op.Scatter = append(op.Scatter, make([]byte, n))
			left -= n
		}
		s.expect(nil, op)
		if !bytes.Equal(bytes.Join(op.Scatter, nil), data[:c.length]) {
			s.Fatalf("%d bytes were not scattered rightly in pieces of %v", c.length, c.pattern)
		}
		// A short reply must still get through after a long one.
		s.expectBytes(bulk, 0, data[:block])

		op.Guard = fabric.Guard{Incarnation: s.drive(0).Incarnation + 1}
		s.expect(fabric.ErrIncarnation, op)
	}
}

func patchesApplyInOrder(s *subject) {
	s.expect(nil, write(fast, at(0, []byte("aaaaaaaa")), at(2, []byte("bbbb")), fabric.Patch{Offset: 3, Zeros: 2}, at(4, []byte("c"))))
	s.expectBytes(fast, 0, []byte("aab\x00cbaa"))

	const far = 20 << 20
	s.expect(nil, write(fast, at(1<<20, []byte("mid")), at(far, []byte("xyz"))))
	s.expect(nil, write(fast, fabric.Patch{Offset: 1, Zeros: far}, at(2, []byte("d"))))
	s.expectBytes(fast, 0, []byte("a\x00d\x00"))
	s.expectBytes(fast, 1<<20, make([]byte, 3))
	s.expectBytes(fast, far, []byte("\x00yz"))
}

func compareAndSwap(s *subject) {
	s.expect(nil, cas(fast, at(0, word(0)), at(0, word(1)), at(100, []byte("first"))))

	loser := cas(fast, at(0, word(0)), at(0, word(2)), at(100, []byte("other")))
	loser.Offset, loser.Into = 100, make([]byte, 5)
	if s.expect(fabric.ErrMismatch, loser); string(loser.Into) != "first" {
		s.Fatalf("a mismatch revealed %q", loser.Into)
	}
	s.expectBytes(fast, 0, word(1))

	unchanged := cas(fast, at(0, word(1)))
	unchanged.Offset, unchanged.Into = 100, []byte("mine!")
	if s.expect(nil, unchanged); string(unchanged.Into) != "mine!" {
		s.Fatalf("a match overwrote Into with %q", unchanged.Into)
	}

	data := random(block)
	s.expect(nil, cas(bulk, at(0, word(1)), at(0, data)))
	refused := cas(bulk, at(0, word(0)), at(0, random(block)))
	refused.Into = make([]byte, block)
	if s.expect(fabric.ErrMismatch, refused); !bytes.Equal(refused.Into, data) {
		s.Fatal("a mismatch did not fill Into from Bulk")
	}
}

// Racers count up in a page that holds the count at both ends.
func oneWinnerAndWholeOps(s *subject) {
	const racers, winsEach, page = 8, 25, 8192
	var racing sync.WaitGroup
	for range racers {
		racing.Go(func() {
			for wins, seen := 0, uint64(0); wins < winsEach; {
				op := cas(fast, at(0, word(seen)), at(0, word(seen+1)), at(page-8, word(seen+1)))
				if op.Into = make([]byte, page); Do(s.link, op) == nil {
					wins, seen = wins+1, seen+1
					continue
				}
				now := binary.BigEndian.Uint64(op.Into)
				if op.Err != fabric.ErrMismatch || now <= seen || !bytes.Equal(op.Into[:8], op.Into[page-8:]) {
					s.Errorf("after %d: %v, revealing %x and %x", seen, op.Err, op.Into[:8], op.Into[page-8:])
					return
				}
				seen = now
			}
		})
	}
	racing.Wait()
	s.expectBytes(fast, 0, word(racers*winsEach))
}

func guards(s *subject) {
	incarnation := s.drive(0).Incarnation
	s.expect(nil, guarded(read(fast, 0, 0), 5, incarnation))
	s.expect(fabric.ErrIncarnation, guarded(read(fast, 0, 0), 9, incarnation+1))
	s.expect(fabric.ErrIncarnation, guarded(read(fast, 0, 0), 1, incarnation+1))
	for _, space := range []fabric.Space{fast, bulk} {
		s.expect(fabric.ErrStaleEpoch, guarded(write(space, at(0, random(block))), 4, incarnation))
		s.expect(fabric.ErrStaleEpoch, guarded(read(space, 0, block), 4, incarnation))
		s.expectBytes(space, 0, make([]byte, block))
	}
	s.expect(nil, guarded(write(bulk, at(0, random(block))), 6, incarnation))
	s.expect(fabric.ErrMismatch, guarded(cas(fast, at(0, word(1)), at(0, word(2))), 7, incarnation))
	if got := []uint64{s.drive(0).Epoch, s.drive(1).Epoch}; !slices.Equal(got, []uint64{7, 0}) {
		s.Fatalf("epochs are %v, want [7 0]", got)
	}
}

func refusesMalformedOps(s *subject) {
	size := s.drive(0).Size
	for _, op := range []*fabric.Op{
		{Verb: 9},
		{Slot: 200},
		{Space: fast, Scatter: [][]byte{word(0)}},
		{Space: bulk, Scatter: [][]byte{word(0)}, Into: word(0)},
		read(fast, -1, 1),
		read(fast, size, 1),
		read(bulk, 0, fabric.MaxTransfer+block),
		write(fast, at(0, word(1)), at(size-1, word(1))),
		write(fast, fabric.Patch{Offset: 1, Zeros: size}),
		write(fast, at(0, random(fabric.MaxFastWrite)), at(0, word(1))),
		write(bulk, at(1, random(block))),
		write(bulk, at(0, random(block-1))),
		write(bulk, at(0, random(block)), at(block, random(block))),
		cas(fast, at(0, make([]byte, fabric.MaxCompare+1))),
		cas(fast, at(size, word(0))),
		{Space: fabric.Scratch + 1},
		read(fabric.Scratch, size/fabric.ScratchShare, 1),
		write(fabric.Scratch, at(size/fabric.ScratchShare-1, word(1))),
		write(fabric.Scratch, fabric.Patch{Zeros: 8}),
		cas(fabric.Scratch, at(0, word(0)), at(0, word(1))),
	} {
		s.expect(fabric.ErrInvalid, op)
	}
	s.expectBytes(fast, 0, word(0))
}

// fences keeps writers busy, each on a range of its own, until fence shuts them
// out. What a range holds once fence has returned must never change.
func fences(s *subject, space fabric.Space, refusal error, prepare func(*fabric.Op), fence func()) {
	const writers, length = 16, 16 * block
	var (
		writing sync.WaitGroup
		landed  atomic.Int32
	)
	for i := range int64(writers) {
		writing.Go(func() {
			for {
				op := write(space, at(block+i*length, random(length)))
				if prepare(op); Do(s.link, op) != nil && !(op.MayLandLate && op.Err == fabric.ErrLandedLate) {
					if op.Err != refusal {
						s.Errorf("got %v, want %v", op.Err, refusal)
					}
					return
				}
				landed.Add(1)
			}
		})
	}
	Eventually(s, "writes land", func() bool { return landed.Load() > writers })
	fence()
	after := read(space, block, writers*length)
	s.expect(nil, after)
	writing.Wait()
	s.expectBytes(space, block, after.Into)
}

func newGenerationFencesBulk(s *subject) {
	fences(s, bulk, fabric.ErrMismatch,
		func(op *fabric.Op) { op.Verb, op.Compare = fabric.CAS, at(0, word(0)) },
		func() { s.expect(nil, write(fast, at(0, word(1)))) })
}

func newEpochFences(s *subject, space fabric.Space) {
	incarnation := s.drive(0).Incarnation
	fences(s, space, fabric.ErrStaleEpoch,
		func(op *fabric.Op) { guarded(op, 1, incarnation) },
		func() { s.expect(nil, guarded(read(fast, 0, 0), 2, incarnation)) })
}

func aWriteLandsLate(s *subject) {
	incarnation, data := s.drive(0).Incarnation, random(block)
	late := func(space fabric.Space, compared uint64, data []byte) *fabric.Op {
		op := write(space, at(block, data))
		op.Verb, op.Compare, op.MayLandLate = fabric.CAS, at(0, word(compared)), true
		return op
	}
	s.expect(nil, guarded(late(bulk, 0, random(block)), 5, incarnation))
	s.expect(fabric.ErrLandedLate, guarded(late(bulk, 0, data), 4, incarnation))

	// Nothing else gets past its guard.
	s.expect(fabric.ErrStaleEpoch, guarded(late(bulk, 1, random(block)), 4, incarnation))
	s.expect(fabric.ErrIncarnation, guarded(late(bulk, 0, random(block)), 4, incarnation+1))
	s.expect(fabric.ErrStaleEpoch, guarded(late(fast, 0, random(block)), 4, incarnation))
	for _, change := range []func(*fabric.Op){
		func(op *fabric.Op) { op.MayLandLate = false },
		func(op *fabric.Op) { op.Verb = fabric.Write },
		func(op *fabric.Op) { op.Compare = fabric.Patch{} },
	} {
		op := guarded(late(bulk, 0, random(block)), 4, incarnation)
		change(op)
		s.expect(fabric.ErrStaleEpoch, op)
	}

	s.rig.RestartEnclosure()
	if epoch := s.drive(0).Epoch; epoch != 5 {
		s.Fatalf("the epoch is %d, want 5", epoch)
	}
	s.expectBytes(bulk, block, data)
	s.expectBytes(fast, block, make([]byte, block))
}

func newGenerationFencesLateWrites(s *subject) {
	incarnation := s.drive(0).Incarnation
	fences(s, bulk, fabric.ErrStaleEpoch,
		func(op *fabric.Op) {
			op.Verb, op.Compare, op.MayLandLate = fabric.CAS, at(0, word(0)), true
			guarded(op, 1, incarnation)
		},
		func() {
			for epoch := range uint64(4) {
				s.expect(nil, guarded(read(fast, 0, 0), 2+epoch, incarnation))
			}
			s.expect(nil, write(fast, at(0, word(1))))
		})
}

func restart(s *subject) {
	before, data := s.drive(0), random(block)
	s.expect(nil, guarded(write(fast, at(7, data)), 3, before.Incarnation))
	s.expect(nil, write(bulk, at(block, data)))
	s.rig.RestartEnclosure()
	if after := s.drive(0); after.Media != before.Media || after.Incarnation == before.Incarnation || after.Epoch != 3 {
		s.Fatalf("was %+v, is %+v", before, after)
	}
	s.expect(fabric.ErrIncarnation, guarded(read(fast, 0, 0), 3, before.Incarnation))
	s.expectBytes(fast, 7, data)
	s.expectBytes(bulk, block, data)
}

func scratchLastsUntilARestart(s *subject) {
	before, data := s.drive(0), random(100)
	s.expect(nil, guarded(write(fabric.Scratch, at(block-7, data)), 3, before.Incarnation))
	s.expectBytes(fabric.Scratch, block-7, data)
	s.expectBytes(fast, block-7, word(0))
	if s.drive(0) != before {
		s.Fatal("a write to Scratch has changed the drive")
	}
	s.rig.RestartEnclosure()
	s.drive(0)
	s.expect(fabric.ErrIncarnation, guarded(read(fabric.Scratch, 0, 8), 3, before.Incarnation))
	s.expectBytes(fabric.Scratch, block-7, word(0))
}

func emptiedDrive(s *subject) {
	before, neighbour := s.drive(0), s.drive(1)
	s.expect(nil, write(fast, at(0, word(1))))
	s.rig.EmptyDrive(0)
	if Do(s.link, guarded(write(fast, at(0, word(2))), 1, before.Incarnation)) == nil {
		s.Fatal("an emptied drive acked a write")
	}
	if after := s.drive(0); after.Media == before.Media || after.Incarnation == before.Incarnation {
		s.Fatalf("was %+v, is %+v", before, after)
	}
	s.expectBytes(fast, 0, word(0))
	if s.drive(1) != neighbour {
		s.Fatal("another drive was disturbed")
	}
}

func failsOver(s *subject, hurt, heal func(Process)) {
	for i := range 2 {
		var ops []*fabric.Op
		for j := range int64(8) {
			ops = append(ops, write(fabric.Space(j%2), at((8*int64(i)+j)*block, random(block))))
		}
		s.drive(0)
		hurt(s.rig.Server(i))
		Do(s.link, ops...)
		for _, op := range ops {
			if op.Err != nil {
				s.Fatalf("without server %d: %v", i, op.Err)
			}
			s.expectBytes(op.Space, op.Patches[0].Offset, op.Patches[0].Data)
		}
		s.awaitReport("the server is missed", func(r fabric.Report) bool { return !r.Paths[i] && r.Paths[1-i] })
		heal(s.rig.Server(i))
		s.awaitReport("the server is back", func(r fabric.Report) bool { return r.Paths[i] })
	}
}

func becomesUnreachable(s *subject, hurt, heal func(Process)) {
	s.drive(0)
	hurt(s.rig.Server(0))
	hurt(s.rig.Server(1))
	s.expect(fabric.ErrUnreachable, read(fast, 0, 8))
	s.expect(fabric.ErrUnreachable, write(bulk, at(0, random(block))))
	if _, err := s.link.Probe(); err == nil {
		s.Fatal("a probe got through")
	}
	heal(s.rig.Server(1))
	Eventually(s, "the link recovers", func() bool { return Do(s.link, read(fast, 0, 8)) == nil })
}

func closing(s *subject) {
	s.drive(0)
	s.rig.Server(0).Freeze()
	s.rig.Server(1).Freeze()
	var done sync.WaitGroup
	done.Add(1)
	op := read(fast, 0, 8)
	s.link.Start(op, &done)
	s.link.Close()
	if done.Wait(); !errors.Is(op.Err, fabric.ErrUnreachable) {
		s.Fatalf("an Op in flight ended with %v", op.Err)
	}
	s.rig.Server(0).Thaw()
	s.expect(fabric.ErrUnreachable, read(fast, 0, 8))
}

func firstWriterOwnsTheDrive(s *subject) {
	const first, second = 11, 12
	s.expect(nil, owned(read(fast, 0, 1), second))
	s.expect(nil, write(fast, at(0, []byte("x"))))
	mismatching := owned(write(fast, at(0, []byte("y"))), second)
	mismatching.Verb, mismatching.Compare = fabric.CAS, at(0, []byte("z"))
	s.expect(fabric.ErrMismatch, mismatching)
	if owner := s.drive(0).Owner; owner != 0 {
		s.Fatalf("a read, a swap that failed, or a write with no owner, gave the drive to %d", owner)
	}
	s.expect(nil, owned(write(bulk, at(0, make([]byte, block))), first))

	for range 2 {
		d := s.drive(0)
		s.expect(fabric.ErrWrongOwner, owned(read(fast, 0, 1), second))
		s.expect(fabric.ErrWrongOwner, owned(write(bulk, at(0, random(block))), second))
		s.expect(fabric.ErrWrongOwner, owned(guarded(write(fast, at(0, []byte("y"))), 9, d.Incarnation), second))
		s.expect(nil, owned(read(fast, 0, 1), first))
		s.expectBytes(fast, 0, []byte("x"))
		s.expectBytes(bulk, 0, make([]byte, block))
		if now := s.drive(0); now.Owner != first || now.Epoch != 0 {
			s.Fatalf("the drive reports %+v", now)
		}
		s.rig.RestartEnclosure()
		s.awaitReport("the drive has restarted", func(r fabric.Report) bool { return r.Drives[0].Incarnation != d.Incarnation })
	}

	s.rig.EmptyDrive(0)
	s.awaitReport("the drive is nobody's", func(r fabric.Report) bool { return !r.Drives[0].Lost && r.Drives[0].Owner == 0 })
}

func oneOfManyOwnersWins(s *subject) {
	ops := make([]*fabric.Op, 20)
	for i := range ops {
		ops[i] = owned(write(fast, at(int64(i), []byte{1})), uint64(i+1))
	}
	_ = Do(s.link, ops...) // each outcome is checked below
	winner := s.drive(0).Owner
	for i, op := range ops {
		want := fabric.ErrWrongOwner
		landed := byte(0)
		if op.Owner == winner {
			want = nil
			landed = 1
		}
		if op.Err != want {
			s.Errorf("the drive is owner %d's, and owner %d got %v", winner, op.Owner, op.Err)
		}
		s.expectBytes(fast, int64(i), []byte{landed})
	}
}
