package md5lanes

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
)

func noise(n int) []byte {
	b := make([]byte, n)
	rand.NewChaCha8([32]byte{1}).Read(b)
	return b
}

func TestEveryLaneAgreesWithCryptoMD5(t *testing.T) {
	if best.lanes == 0 {
		t.Skip("this processor has no lanes")
	}
	for i, k := range kernels {
		t.Run(fmt.Sprint(i), func(t *testing.T) { checkEveryLane(t, k) })
	}
}

func checkEveryLane(t *testing.T, k kernel) {
	data := noise(1 << 16)
	for used := 1; used <= k.lanes; used++ {
		turn := &turn{kernel: k}
		stream := func(lane int) []byte { return data[101*lane:][:used*md5.BlockSize] }
		for lane := range used {
			turn.jobs = append(turn.jobs, &job{digest: new(Pool).New(), blocks: stream(lane)})
		}
		turn.take()
		for lane, j := range turn.jobs {
			if j.digest.Sum() != md5.Sum(stream(lane)) {
				t.Fatalf("lane %d of %d has the wrong sum", lane, used)
			}
		}
	}
}

func TestACrowdOfRaggedStreamsAgreesWithCryptoMD5(t *testing.T) {
	const onlookers = 1000 // They make it a crowd on any machine.
	var pool Pool
	pool.longStreams.Add(onlookers)
	data := noise(3 << 20)
	var streams sync.WaitGroup
	for seed := range uint64(40) {
		streams.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 0))
			stream := data[rng.IntN(len(data)):]
			d := pool.New()
			for rest := stream; len(rest) > 0; {
				n := min(len(rest), rng.IntN(3*minLongWrite)>>(12*rng.IntN(2)))
				d.Add(rest[:n])
				rest = rest[n:]
			}
			d.Close()
			if d.Sum() != md5.Sum(stream) {
				t.Errorf("the stream of seed %d has the wrong sum", seed)
			}
		})
	}
	streams.Wait()
	if left := pool.longStreams.Add(-onlookers); left != 0 {
		t.Errorf("%d closed streams are still counted", left)
	}
}

func BenchmarkStreams(b *testing.B) {
	const block = 1 << 20
	var pool Pool
	data := noise(480 * block)
	for _, count := range []int{1, 4, 16, 48} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				var streams sync.WaitGroup
				for i := range count {
					streams.Go(func() {
						d := pool.New()
						defer d.Close()
						for at := i * block; at < len(data); at += count * block {
							d.Add(data[at:][:block])
						}
					})
				}
				streams.Wait()
			}
		})
	}
}
