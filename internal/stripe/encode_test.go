package stripe

import (
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/crc32c"
	"shoal/internal/fabric"
)

func TestEncodingInPlaceAgreesWithTheGrid(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		seg := &segment{strips: make([]strip, minWidth+rng.IntN(maxWidth-minWidth+1))}
		c := columns{seg: seg}
		for range rng.IntN(len(seg.strips) - parityStrips) {
			c.skipped |= 1 << rng.IntN(len(seg.strips))
		}
		var sources [][]byte
		length := 0
		for range 1 + rng.IntN(12) {
			size := []int{1 + rng.IntN(100), 1 + rng.IntN(200*kib), fabric.PayloadSize, c.rowBytes()}[rng.IntN(4)]
			source := noise(rng.Uint64(), size)
			if rng.IntN(5) == 0 {
				source = fabric.Zeros(size)
			}
			sources = append(sources, source)
			length += size
		}
		first := rng.IntN(1000)
		g := newGrid(&cluster.Map{}, band{c, rowRange{first, first + divideUp(length, c.rowBytes())}})
		g.fill(sources)
		g.encode()
		parity := noise(seed, parityStrips*g.rows.count()*fabric.PayloadSize)
		for i, loan := range encodeInPlace(&cluster.Map{}, g.band, sources, parity) {
			want := g.blocks(c.used().nth(i), g.rows)
			if !bytes.Equal(fabric.Patch{Loan: loan}.CopyData(), want) || loan.Sum() != crc32c.Update(0, want) {
				t.Fatalf("seed %d: strip %d of %d differs", seed, i, len(seg.strips))
			}
		}
		g.free()
	}
}

func TestAWriterThatLeavesAndReusesItsMemorySpoilsNoStripe(t *testing.T) {
	scenario(t, clustertest.Options{}, func(r *rig) {
		f := r.join()
		f.create(mib)
		paused := f.host.PauseBefore(bulkWrite)
		leaving, staying := noise(1, 100*kib), noise(2, 100*kib)
		leaver := f.Gather(100, 0, leaving, mib)
		stayer := f.Gather(101, 0, staying, mib)
		stayer.Hurry()
		<-paused
		ended, end := context.WithCancel(r.ctx)
		end()
		if _, err := leaver.Wait(ended); err == nil {
			r.Fatal("a write that was never sent has succeeded")
		}
		clear(leaving)
		time.Sleep(time.Millisecond)
		f.host.Resume()

		written, err := stayer.Wait(r.ctx)
		r.must(err)
		defer written.Done()
		got := make([]byte, len(staying))
		r.must(f.Read(r.ctx, written.Pieces[0].Ref, got))
		if !bytes.Equal(got, staying) {
			r.Fatal("the write that stayed reads back as other bytes")
		}
	})
}
