package popular

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/stripe"
)

const kib, mib = 1 << 10, 1 << 20

func bytesAt(ref stripe.Ref) []byte {
	data := make([]byte, ref.Length)
	for i := range data {
		data[i] = byte(mix(mix(uint64(ref.Segment)<<8|uint64(ref.Row)) + uint64(ref.Offset) + uint64(i)))
	}
	return data
}

var errUnreadable = errors.New("unreadable")

// Fetches fail, hang and leave garbage, and readers give up. Nobody may see any of that but its own.
func TestEveryReadGetsItsBytesWithinTheLimit(t *testing.T) {
	type failing struct{}
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			const limit, stripeSize = 64 * kib, 3000
			var c *Cache
			c = NewCache(func(ctx context.Context, ref stripe.Ref, into []byte) error {
				copy(into, bytes.Repeat([]byte("garbage"), len(into)))
				if c.usedNow() > limit {
					t.Errorf("seed %d: the cache is over its limit", seed)
				}
				delays := []time.Duration{0, time.Millisecond, 5 * time.Millisecond, 2 * maxFetchJoined}
				time.Sleep(delays[mix(uint64(ref.Offset))%4])
				if ctx.Value(failing{}) != nil {
					return errUnreadable
				}
				copy(into, bytesAt(ref))
				return nil
			}, limit)
			var readers sync.WaitGroup
			for reader := range uint64(20) {
				readers.Go(func() {
					random := rand.New(rand.NewPCG(seed, reader))
					for range 100 {
						from := random.Uint32N(stripeSize)
						ref := stripe.Ref{Segment: stripe.SegmentID(random.IntN(2)), Row: random.Uint32N(2)}
						ref = between(ref, from, from+1+random.Uint32N(stripeSize-from)/(1+random.Uint32N(8)))
						ctx, mayFail := t.Context(), random.IntN(5) == 0
						var cancel context.CancelFunc = func() {}
						if mayFail {
							ctx, cancel = context.WithTimeout(context.WithValue(ctx, failing{}, true), time.Millisecond)
						}
						got := make([]byte, ref.Length)
						err := c.Read(ctx, ref, got)
						cancel()
						if err != nil && !mayFail || err == nil && !bytes.Equal(got, bytesAt(ref)) {
							t.Errorf("seed %d: %+v is read wrongly: %v", seed, ref, err)
						}
					}
				})
			}
			readers.Wait()
			time.Sleep(2 * lifetime)
			if used := c.usedNow(); used != 0 || len(c.byStripe) != 0 {
				t.Errorf("seed %d: an idle cache has %d bytes of %d stripes", seed, used, len(c.byStripe))
			}
		})
	}
}

func (c *Cache) usedNow() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

func TestAFetchThatHangsHoldsUpNoLaterReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fetches atomic.Int32
		woken := make(chan struct{})
		defer close(woken)
		c := NewCache(func(context.Context, stripe.Ref, []byte) error {
			if fetches.Add(1) == 1 {
				<-woken
			}
			return nil
		}, mib)
		read := func() { _ = c.Read(t.Context(), stripe.Ref{Length: kib}, make([]byte, kib)) }
		go read()
		time.Sleep(maxFetchJoined)
		read()
		read()
		if fetches.Load() != 2 {
			t.Errorf("three reads take %d fetches", fetches.Load())
		}
	})
}

func TestWhichFilesArePopular(t *testing.T) {
	// Each returns the share of its reads that were told that their file is popular.
	stream := func(f *Files, readers, files int, length int64) float64 {
		const size = 16 * mib
		var told, all float64
		for from := int64(0); from < size; from += length {
			for reader := range readers {
				if all++; f.Note(uint64(reader%files), size, from+int64(reader), from+int64(reader)+length) {
					told++
				}
			}
		}
		return told / all
	}
	epochs := func(f *Files, files uint64) float64 {
		const reads = 50_000
		random := rand.New(rand.NewPCG(1, 2))
		var told float64
		for range reads {
			time.Sleep(200 * time.Microsecond)
			if f.Note(random.Uint64N(files), 150*kib, 0, 150*kib) {
				told++
			}
		}
		return told / reads
	}
	synctest.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct{ share, least, most float64 }{
			"ranks with a file each":       {stream(new(Files), 25, 25, mib), 0, 0},
			"the same, in short reads":     {stream(new(Files), 25, 25, 4*kib), 0, 0},
			"two ranks to a file":          {stream(new(Files), 24, 12, mib), 0, 0},
			"ranks whose reads are askew":  {stream(new(Files), 25, 1, mib), 0.99, 1},
			"the same, in uneven lengths":  {stream(new(Files), 25, 1, 100_000), 0.98, 1},
			"a few small files":            {epochs(new(Files), 10), 0.99, 1},
			"a corpus of only 2,000 files": {epochs(new(Files), 2000), 0, 0.03},
		} {
			if c.share < c.least || c.share > c.most {
				t.Errorf("%s: %.3f of the reads are of popular files", name, c.share)
			}
		}
	})
}
