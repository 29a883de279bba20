package job

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

const (
	// memoPoll is how often a session looks whether another has finished a call of Once.
	memoPoll = 20 * time.Millisecond
	// memosAtOnce bounds those that one transaction writes or deletes.
	memosAtOnce = 32
)

// Once is for work that several ranges may come to, such as a file with several names. Of all the job's calls
// with one key, the first fixes the input. One at a time then calls do with that, until do has succeeded.
// All return that input and that result, which must not be empty.
func (s *Slice) Once(ctx context.Context, key, input string, do func(input string) (result string, _ error)) (firstInput, result string, _ error) {
	if s.header == nil {
		return s.onceInMemory(key, input, do)
	}
	record := s.header.prefix(memoRecord).String(key)
	m, err := s.claimMemo(ctx, record, input)
	if err != nil || m.result != "" {
		return m.input, m.result, err
	}
	m.holder = 0
	if result, err = do(m.input); err == nil {
		m.result = result
	}
	return m.input, m.result, cmp.Or(err, s.transact(s.session.Context(), func(tx *txn.Tx) { tx.Put(record, m.encode()) }))
}

// claimMemo returns a memo that has a result, or else that the session holds.
func (s *Slice) claimMemo(ctx context.Context, record []byte, input string) (m memo, _ error) {
	for {
		sealed, err := s.session.Seal(ctx)
		if err != nil {
			return m, err
		}
		err = s.transact(ctx, func(tx *txn.Tx) {
			tx.Edit(record, func(old []byte) ([]byte, error) {
				m = memo{input: input}
				if old != nil {
					m, _ = decodeMemo(old)
				}
				if m.result != "" || !isFree(m.holder, sealed) {
					return nil, errTaken
				}
				m.holder = s.session.ID()
				return m.encode(), nil
			})
		})
		if !errors.Is(err, errTaken) || m.result != "" {
			return m, ignoreTaken(err)
		}
		if err := pace.Sleep(ctx, memoPoll); err != nil {
			return m, err
		}
	}
}

// An unsavedMemo is one of a job that has no records. A failure ends such a job.
type unsavedMemo struct {
	memo
	isDone chan struct{}
	err    error
}

func (s *Slice) onceInMemory(key, input string, do func(string) (string, error)) (firstInput, result string, _ error) {
	found, isKnown := s.unsaved.LoadOrStore(key, &unsavedMemo{memo: memo{input: input}, isDone: make(chan struct{})})
	m := found.(*unsavedMemo)
	if !isKnown {
		m.result, m.err = do(input)
		close(m.isDone)
	}
	<-m.isDone
	return m.input, m.result, m.err
}

// saveMemos comes between two slices, when every call of Once has returned.
func (s *Slice) saveMemos(ctx context.Context, h *header) error {
	var records []txn.Record
	for key, m := range s.unsaved.Range {
		records = append(records, txn.Record{Key: h.prefix(memoRecord).String(key.(string)), Value: m.(*unsavedMemo).encode()})
	}
	slices.SortFunc(records, func(a, b txn.Record) int { return slices.Compare(a.Key, b.Key) })
	for some := range slices.Chunk(records, memosAtOnce) {
		if err := s.putAll(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (b *Board) putAll(ctx context.Context, records []txn.Record) error {
	return b.transact(ctx, func(tx *txn.Tx) {
		for _, r := range records {
			tx.Put(r.Key, r.Value)
		}
	})
}

func (b *Board) dropMemos(ctx context.Context, h *header) error {
	from := []byte(h.prefix(memoRecord))
	end := keyspace.End(from)
	for {
		var deletes []txn.Record
		err := b.db.Scan(ctx, from, end, func(key, _ []byte) bool {
			deletes = append(deletes, txn.Record{Key: key})
			return len(deletes) < memosAtOnce
		})
		if err != nil || deletes == nil {
			return err
		}
		if err := b.putAll(ctx, deletes); err != nil {
			return err
		}
		from = deletes[len(deletes)-1].Key
	}
}
