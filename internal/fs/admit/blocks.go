package admit

import (
	"cmp"
	"sync"
	"sync/atomic"

	"shoal/internal/fs/schema"
)

// Objects stream through blocks. While the front-end's budget lasts, a stream
// has several large ones in flight. Beyond it, a stream has one small one, so
// that slow clients can neither exhaust memory nor starve the rest.
const (
	LargeBlock  = 1 << 20
	smallBlock  = schema.ChunkSize
	maxLarge    = 192 // in use, in the whole front-end
	BlocksAhead = 8   // in one stream
)

// StreamMemory is what one stream can hold however many others there are. It is
// for the caller to bound the number of streams.
const StreamMemory = smallBlock

// The runtime keeps whatever contains a pool alive for two more collections. In a test, that would be a whole cluster.
var largeBlocks, smallBlocks sync.Pool

type Blocks struct {
	largeInUse atomic.Int64
	mostLarge  int // 0 means maxLarge
}

type Block struct{ Bytes []byte }

func (p *Blocks) Get(want int64) *Block {
	pool, size := &smallBlocks, smallBlock
	if want > smallBlock && p.largeInUse.Load() < int64(cmp.Or(p.mostLarge, maxLarge)) {
		p.largeInUse.Add(1)
		pool, size = &largeBlocks, LargeBlock
	}
	if b, ok := pool.Get().(*Block); ok {
		return b
	}
	return &Block{make([]byte, size)}
}

func (p *Blocks) Put(b *Block) {
	if b.IsLarge() {
		p.largeInUse.Add(-1)
		largeBlocks.Put(b)
	} else {
		smallBlocks.Put(b)
	}
}

func (b *Block) IsLarge() bool { return len(b.Bytes) == LargeBlock }

// Long transfers take turns, a block at a time. So those that the drives cannot
// keep up with wait here, where they hold no block and short ones pass them,
// rather than in the lanes and the drives' queues. Writes do so at a gate, and
// reads at a turnstile.
const LongTransfer = 512 << 10
