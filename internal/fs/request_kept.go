package fs

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// When a job ends, thousands of connections each leave up to a thousand answers, and the next job's calls must
// be looked for among them. A record for each, beside its inode, would take a swap in nearly every leaf that the
// job has written, and a read before each new call. But a client numbers its calls in sequence. So the answers
// to a block of consecutive calls share a record, a client's blocks are neighbours, and one read serves many calls.
//
//	key:   | Inodes | schema.NoInode | 'a' | hash of the client: 37 bits | number of the call / 32: 27 bits |
//	value: an entry with an op for each answer, which has its id, the end of its life, and the inode that it made.
//	       Its Spilled is set if an answer has found it full, and has got a record of its own.
//
// Both kinds of record are stored as the id of a request is, but dated from the end of their life. So the sweep
// takes them in time. Without the feature LateResends, every answer gets a record of its own.

const (
	// AnswerLifetime is how long KeepAnswers keeps them.
	AnswerLifetime = cluster.ResendLimit
	// AnswerDelay is how long KeptAnswer may go on missing an answer that has been stored. Its receipt lasts far longer.
	AnswerDelay = 10 * time.Second

	blockBits     = 5
	blocksPerRead = 8
	// maxAnswersInBlock is more than a block's calls, since two clients may have one name and address.
	maxAnswersInBlock = 48
	maxAnswerSize     = 8 + 10 + 10
	_                 = uint(txn.MaxValue - 32 - maxAnswersInBlock*maxAnswerSize)
)

// An Answer says that a request has taken effect. It is kept if its client may not have heard that, and
// may send the request again after its receipt has gone.
type Answer struct {
	Call
	Made Ino // or 0
}

// A Call is a request that may have an Answer.
type Call struct {
	Ino  Ino    // that it is about
	OpID uint64 // see Caller
	// Client is a hash of its sender, and Number is the sender's for the call. All its copies must agree on both.
	Client uint64
	Number uint32
}

func (c Call) block() uint64 { return c.Client<<(32-blockBits) | uint64(c.Number>>blockBits) }

func blockKey(block uint64) []byte { return schema.NoInode.Numbered(schema.OpRecord, block) }

// ownKey is not the key of the request's receipt, which would replace the answer.
func (c Call) ownKey() []byte { return c.Ino.Numbered(schema.OpRecord, max(^c.OpID, 1)) }

// KeepAnswers stores answers. It fails with ErrNoSpace if the rest of the metadata's space is needed for deletes.
func (f *FS) KeepAnswers(ctx context.Context, answers []Answer) (err error) {
	if f.onlyDeletes.Load() {
		return ErrNoSpace
	}
	until := f.now() + Time(AnswerLifetime)
	if f.session.Map().Has(cluster.LateResends) {
		if answers, err = f.keepInBlocks(ctx, answers, until); err != nil {
			return err
		}
	}
	records := make([]schema.Record, len(answers))
	for i, a := range answers {
		entry := schema.Entry{Link: schema.Link{Ino: a.Made}, Written: until}
		records[i] = schema.Record{Key: a.ownKey(), Value: entry.Encode()}
	}
	slices.SortFunc(records, func(a, b schema.Record) int { return bytes.Compare(a.Key, b.Key) })
	records = slices.CompactFunc(records, func(a, b schema.Record) bool { return bytes.Equal(a.Key, b.Key) })
	return f.putAll(ctx, records)
}

// keepInBlocks returns the answers that have found their blocks full.
func (f *FS) keepInBlocks(ctx context.Context, answers []Answer, until Time) (spilled []Answer, _ error) {
	byBlock := map[uint64][]Answer{}
	for _, a := range answers {
		byBlock[a.block()] = append(byBlock[a.block()], a)
	}
	blocks := slices.Sorted(maps.Keys(byBlock))
	keys := make([][]byte, len(blocks))
	for i, block := range blocks {
		keys[i] = blockKey(block)
	}
	leftOver := make([][]Answer, len(blocks))
	err := f.byLeaf(ctx, keys, func(m *mutation, i int) error {
		m.Rewrite(keys[i], func(old []byte) ([]byte, error) {
			block := schema.DecodeEntry(old)
			leftOver[i] = addAnswers(&block, byBlock[blocks[i]], until)
			return block.Encode(), nil
		})
		return nil
	}, nil)
	return slices.Concat(leftOver...), err
}

// addAnswers returns those for which the block has no room.
func addAnswers(block *schema.Entry, answers []Answer, until Time) (leftOver []Answer) {
	block.Written = max(block.Written, until)
	block.Ops = slices.DeleteFunc(block.Ops, func(o schema.Op) bool { return o.At < until-Time(AnswerLifetime) })
	for _, a := range answers {
		op := schema.Op{Id: a.OpID, At: until, Ino: a.Made}
		if i := indexOfOp(block, a.OpID); i >= 0 {
			block.Ops[i] = op
		} else if len(block.Ops) < maxAnswersInBlock {
			block.Ops = append(block.Ops, op)
		} else {
			block.Spilled = block.Written
			leftOver = append(leftOver, a)
		}
	}
	return leftOver
}

func indexOfOp(e *schema.Entry, id uint64) int {
	return slices.IndexFunc(e.Ops, func(o schema.Op) bool { return o.Id == id })
}

// An AnswerCache has the blocks that were last read for one connection. Its zero value is ready for use.
type AnswerCache struct{ last atomic.Pointer[readBlocks] }

type readBlocks struct {
	first   uint64
	askedAt time.Time
	blocks  [blocksPerRead]schema.Entry
}

// KeptAnswer reports whether an answer to a call has been kept. It also returns the inode that it made.
func (f *FS) KeptAnswer(ctx context.Context, c Call, cache *AnswerCache) (made Ino, isKept bool, _ error) {
	ctx = txn.WithoutRequest(ctx)
	if m := f.session.Map(); m.Has(cluster.LateResends) {
		block, err := f.readBlock(ctx, c.block(), cache)
		if err != nil {
			return 0, false, err
		}
		if i := indexOfOp(block, c.OpID); i >= 0 {
			return block.Ops[i].Ino, true, nil
		}
		mayBeOlderThanBlocks := f.session.Now().Sub(m.LateResendsFrom) < AnswerLifetime
		if block.Spilled == 0 && !mayBeOlderThanBlocks {
			return 0, false, nil
		}
	}
	value, err := f.db.Get(ctx, c.ownKey())
	if err != nil || value == nil {
		return 0, false, translate(err)
	}
	return schema.DecodeEntry(value).Ino, true, nil
}

func (f *FS) readBlock(ctx context.Context, block uint64, cache *AnswerCache) (*schema.Entry, error) {
	first := block - block%blocksPerRead
	read := cache.last.Load()
	if read == nil || read.first != first || time.Since(read.askedAt) >= AnswerDelay {
		read = &readBlocks{first: first, askedAt: time.Now()}
		end := append(blockKey(first+blocksPerRead-1), 0)
		err := f.db.Scan(ctx, blockKey(first), end, func(key, value []byte) bool {
			read.blocks[schema.KeyNumber(key)-first] = schema.DecodeEntry(value)
			return true
		})
		if err != nil {
			return nil, translate(err)
		}
		cache.last.Store(read)
	}
	return &read.blocks[block-first], nil
}
