package txn

import (
	"context"
	"errors"
)

// A Staged transaction has placed its intents, and goes on only when it is told to.
// It lets the tests outside this package choose the very moment of a commit.
type Staged struct {
	tx       *Tx
	decision batch
}

// Stage puts an intent to set each key to its value, except the last, which is the
// anchor. It returns nil if another transaction is in the way.
func (db *DB) Stage(ctx context.Context, keys, values [][]byte) (*Staged, error) {
	tx := &Tx{db: db, under: db.session.Map(), ctx: ctx}
	if err := tx.refresh(keys); err != nil {
		return nil, err
	}
	for i, key := range keys {
		tx.Put(key, values[i])
	}
	last := len(keys) - 1
	own := &owner{id: id{db.session.ID(), db.serials.Add(1)}, anchor: keys[last], barrier: tx.items[last].barrier}
	db.unfinished.Store(own.id, pending)
	for i := range last {
		if err := tx.apply(&batch{items: tx.items[i : i+1], intents: own}); err != nil {
			return nil, unlessBeaten(err)
		}
	}
	return &Staged{tx, batch{items: tx.items[last:], decides: &decision{id: own.id, keys: keys[:last]}}}, nil
}

// Decide commits, unless the transaction has been aborted. It leaves the intents in place.
func (s *Staged) Decide() (committed bool, _ error) {
	err := s.tx.apply(&s.decision)
	return err == nil, unlessBeaten(err)
}

func unlessBeaten(err error) error {
	var b *blocked
	if errors.Is(err, errRetry) || errors.As(err, &b) {
		return nil
	}
	return err
}
