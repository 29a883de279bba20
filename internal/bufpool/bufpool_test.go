package bufpool

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"weak"
)

func TestABorrowedBufferIsNobodyElses(t *testing.T) {
	var borrowers sync.WaitGroup
	for id := range byte(4) {
		borrowers.Go(func() {
			rng := rand.New(rand.NewPCG(1, uint64(id)))
			for range 200 {
				n := 1 + rng.IntN(2*largeSize>>rng.IntN(22))
				b := Borrow(n)
				if len(*b) != n || cap(*b) != Size(n) || cap(*b) >= 2*n {
					t.Errorf("asked for %d bytes, and got %d of %d", n, len(*b), cap(*b))
				}
				mark := bytes.Repeat([]byte{id}, min(n, 64))
				copy(*b, mark)
				runtime.Gosched()
				if !bytes.HasPrefix(*b, mark) {
					t.Errorf("a buffer of %d bytes was lent twice", n)
				}
				Recycle(b)
			}
		})
	}
	borrowers.Wait()
}

func TestALargeSpareIsReusedUntilItIsCollected(t *testing.T) {
	pool := New([]int{largeSize}, func(size int) *[]byte { return new(make([]byte, size)) })
	first := pool.Get(1)
	pool.Put(largeSize, first)
	if pool.Get(largeSize) != first {
		t.Fatal("the spare was not reused")
	}
	pool.Put(largeSize, first)
	spare := weak.Make(first)
	runtime.GC()
	if spare.Value() != nil {
		t.Fatal("the pool keeps its spare from the collector")
	}
	if len(*pool.Get(1)) != largeSize {
		t.Fatal("a collected spare was not replaced")
	}
}
