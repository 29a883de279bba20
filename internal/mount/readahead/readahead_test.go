package readahead

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/mount/memory"
)

const fileSize = 1 << 30

// A scene is a Reader of a file whose every byte follows from its offset and the generation.
type scene struct {
	*testing.T
	reader                       *Reader
	generation, fetched, fetches atomic.Int64
}

func fill(p []byte, offset, generation int64) int {
	n := int(max(0, min(int64(len(p)), fileSize-offset)))
	for i := range n {
		at := offset + int64(i)
		p[i] = byte(at + at>>8 + at>>16 + generation)
	}
	return n
}

// run also checks that an idle reader gives back all its memory.
func run(t *testing.T, budgetBytes int64, test func(*scene)) {
	synctest.Test(t, func(t *testing.T) {
		s, budget := &scene{T: t}, memory.NewBudget(budgetBytes)
		s.reader = New(func(_ context.Context, offset int64, p []byte) (int, error) {
			s.fetched.Add(int64(len(p)))
			s.fetches.Add(1)
			n := fill(p, offset, s.generation.Load())
			time.Sleep(time.Millisecond)
			return n, nil
		}, budget)
		test(s)
		time.Sleep(3 * idleLimit)
		for range budgetBytes / memory.MaxBuffer {
			if budget.TryTake(memory.MaxBuffer) == nil {
				t.Fatal("an idle reader still holds memory")
			}
		}
	})
}

func (s *scene) read(offset int64, size int) {
	got, want := make([]byte, size), make([]byte, size)
	generation := s.generation.Load()
	loan, err := s.reader.Read(s.Context(), View{Generation: uint64(generation), Size: fileSize}, offset, got)
	if err != nil {
		s.Fatal(err)
	}
	defer loan.Release()
	if !bytes.Equal(loan.CopyTo(got), want[:fill(want, offset, generation)]) {
		s.Fatalf("a read of %d bytes at %d gives %d, which are wrong", size, offset, loan.Len)
	}
}

func TestReadsAreRightWhateverTheirPattern(t *testing.T) {
	run(t, 4<<20, func(s *scene) {
		random := rand.New(rand.NewPCG(1, 2))
		var offset int64
		for range 500 {
			switch random.IntN(20) {
			case 0:
				offset = fileSize - random.Int64N(8<<20)
			case 1:
				offset = max(0, offset+random.Int64N(200_000)-100_000)
			case 2:
				s.generation.Add(1)
			}
			size := 1 + random.IntN(1<<random.IntN(20))
			s.read(offset, size)
			offset += int64(size)
		}
	})
}

func TestTwoInterleavedRunsSeldomWait(t *testing.T) {
	run(t, 128<<20, func(s *scene) {
		const reads, size = 200, 32 << 10
		start := time.Now()
		for i := range int64(reads) {
			s.read(i*size, size)
			s.read(fileSize/2+i*size, size)
		}
		if waits := time.Since(start) / time.Millisecond; waits > 15 {
			t.Errorf("%d reads waited for %d round trips", 2*reads, waits)
		}
	})
}

func TestReadsAtAStrideSeldomWaitAndSkipTheGaps(t *testing.T) {
	run(t, 64<<20, func(s *scene) {
		const reads, size, stride = 200, 47_008, 4 * 47_008
		start := time.Now()
		for i := range int64(reads) {
			s.read(fileSize-(reads-i)*stride, size)
		}
		if waits := time.Since(start) / time.Millisecond; waits > 15 || s.fetched.Load() != reads*size {
			t.Errorf("%d reads waited for %d round trips, and fetched %d bytes", reads, waits, s.fetched.Load())
		}
	})
}

// The samples are not evenly spaced, or three of them might look like a stride.
func TestRandomSamplesFetchNothingMore(t *testing.T) {
	run(t, 64<<20, func(s *scene) {
		const samples, size = 50, 150_000
		for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(samples) {
			s.read(int64(i)*(fileSize/samples)+int64(i*i), size)
		}
		if s.fetched.Load() != samples*size || s.fetches.Load() != samples {
			t.Errorf("%d samples took %d fetches of %d bytes in all", samples, s.fetches.Load(), s.fetched.Load())
		}
	})
}

func TestManyThreadsOfOneDescriptorAreEachReadAheadOf(t *testing.T) {
	run(t, 256<<20, func(s *scene) {
		const threads, length, size = 24, 2 << 20, 32 << 10
		for offset := int64(0); offset < length; offset += size {
			for thread := range int64(threads) {
				s.read(thread*(thread+32)*(512<<10)+offset, size)
			}
		}
		if reads := int64(threads * length / size); s.fetches.Load() > reads/3 {
			s.Errorf("%d reads took %d fetches", reads, s.fetches.Load())
		}
	})
}
