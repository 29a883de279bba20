package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/parallel"
)

// ErrDamaged means that the store has lost or changed something that a copy needs.
var ErrDamaged = errors.New("the copy is damaged")

const (
	// maxRequests bounds the small requests that are made at once, and maxUploads the packs that are on their way.
	maxRequests = 64
	maxUploads  = 8
	// maxBlob bounds a blob of data.
	maxBlob = 4 << 20
)

// A packID names an object of blobs that lie end to end.
type packID struct {
	// number is that of the copy for which it was written.
	number uint64
	// random keeps a run from overwriting the packs of one that is thought to be dead.
	random uint64
}

const packsPrefix = "packs/"

func packsOf(number uint64) string { return fmt.Sprintf("%s%010d/", packsPrefix, number) }

func (p packID) key() string { return fmt.Sprintf("%s%016x", packsOf(p.number), p.random) }

func (p packID) MarshalText() ([]byte, error) { return []byte(p.key()), nil }

func (p *packID) UnmarshalText(key []byte) error {
	if _, err := fmt.Sscanf(string(key), packsPrefix+"%d/%x", &p.number, &p.random); err != nil || p.key() != string(key) {
		return fmt.Errorf("%q is no pack's key", key)
	}
	return nil
}

// A blob is some bytes of a pack.
//
//	| number | random (8) | offset | length | XXH64 (8) |
type blob struct {
	pack           packID
	offset, length int64
	sum            uint64
}

func (b blob) appendTo(w codec.Writer) codec.Writer {
	return w.Uint(b.pack.number).Word(b.pack.random).Int(b.offset).Int(b.length).Word(b.sum)
}

func readBlob(r *codec.Reader) blob {
	b := blob{packID{r.Uint(), r.Word()}, r.Int(), r.Int(), r.Word()}
	r.Require(b.offset >= 0 && b.offset <= math.MaxInt32 && b.length > 0 && b.length <= maxBlob)
	return b
}

// A packer gathers blobs, and writes each pack once it is full. It is safe for concurrent use.
type packer struct {
	store    Store
	number   uint64
	packSize int
	// sent counts bytes.
	sent    *atomic.Int64
	uploads chan struct{} // a semaphore

	mu      sync.Mutex
	current packID
	bytes   []byte
}

func newPacker(store Store, number uint64, packSize int, sent *atomic.Int64) *packer {
	return &packer{store: store, number: number, packSize: packSize, sent: sent, uploads: make(chan struct{}, maxUploads)}
}

// add copies data. The blob can be read once flush has followed, unless any call has failed.
func (p *packer) add(ctx context.Context, data []byte) (blob, error) {
	b := blob{length: int64(len(data)), sum: xxhash.Sum64(data)}
	p.mu.Lock()
	if p.bytes == nil {
		p.current, p.bytes = packID{p.number, rand.Uint64()}, make([]byte, 0, p.packSize+len(data))
	}
	b.pack, b.offset = p.current, int64(len(p.bytes))
	p.bytes = append(p.bytes, data...)
	return b, p.writeAndUnlock(ctx, p.packSize)
}

// flush must not overlap a call of add.
func (p *packer) flush(ctx context.Context) error {
	p.mu.Lock()
	return p.writeAndUnlock(ctx, 1)
}

// writeAndUnlock writes the current pack, if that has at least so many bytes.
func (p *packer) writeAndUnlock(ctx context.Context, least int) error {
	if len(p.bytes) < least {
		p.mu.Unlock()
		return nil
	}
	id, full := p.current, p.bytes
	p.bytes = nil
	p.uploads <- struct{}{} // Until then no other pack is begun, which bounds the memory.
	defer func() { <-p.uploads }()
	p.mu.Unlock()
	p.sent.Add(int64(len(full)))
	return p.store.Put(ctx, id.key(), full)
}

// A damagedBlob is an ErrDamaged.
type damagedBlob struct {
	blob      blob
	isMissing bool
}

func (d *damagedBlob) Unwrap() error { return ErrDamaged }

func (d *damagedBlob) Error() string {
	if d.isMissing {
		return fmt.Sprintf("%v: %s is missing", ErrDamaged, d.blob.pack.key())
	}
	return fmt.Sprintf("%v: %s has other bytes at offset %d than were written", ErrDamaged, d.blob.pack.key(), d.blob.offset)
}

// readBlobs returns the bytes of some blobs, and checks them. Those that lie close together share a request.
func readBlobs(ctx context.Context, store Store, blobs []blob) (map[blob][]byte, error) {
	const maxGap = 64 << 10
	blobs = slices.Clone(blobs)
	slices.SortFunc(blobs, func(a, b blob) int {
		return cmp.Or(cmp.Compare(a.pack.number, b.pack.number), cmp.Compare(a.pack.random, b.pack.random), cmp.Compare(a.offset, b.offset))
	})
	var runs [][]blob
	for _, b := range slices.Compact(blobs) {
		if n := len(runs) - 1; n >= 0 {
			first, last := runs[n][0], runs[n][len(runs[n])-1]
			if b.pack == first.pack && b.offset <= last.end()+min(maxGap, 4*b.length) && b.end()-first.offset <= maxBlob {
				runs[n] = append(runs[n], b)
				continue
			}
		}
		runs = append(runs, []blob{b})
	}
	var mu sync.Mutex
	found := make(map[blob][]byte, len(blobs))
	return found, each(ctx, runs, maxRequests, func(ctx context.Context, run []blob) error {
		start := run[0].offset
		data, err := store.Get(ctx, run[0].pack.key(), start, run[len(run)-1].end()-start)
		if errors.Is(err, ErrNoKey) {
			return &damagedBlob{run[0], true}
		}
		if err != nil {
			return err
		}
		for _, b := range run {
			if b.end()-start > int64(len(data)) || xxhash.Sum64(data[b.offset-start:b.end()-start]) != b.sum {
				return &damagedBlob{b, false}
			}
			mu.Lock()
			found[b] = data[b.offset-start : b.end()-start]
			mu.Unlock()
		}
		return nil
	})
}

func (b blob) end() int64 { return b.offset + b.length }

// each is parallel.Each, but gives up the rest at the first failure, since each may take minutes against a store that is down.
func each[T any](ctx context.Context, items []T, limit int, do func(context.Context, T) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	_ = parallel.Each(items, limit, func(item T) error {
		if ctx.Err() != nil {
			return nil
		}
		if err := do(ctx, item); err != nil {
			fail(err)
		}
		return nil
	})
	return context.Cause(ctx)
}
