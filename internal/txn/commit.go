package txn

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	"shoal/internal/tree"
)

// A batch is the part of a transaction that falls in one leaf.
type batch struct {
	items   []item // in key order
	watches []watch
	// changed lists the keys that the last call of changes gave a new value.
	changed [][]byte
}

func (b *batch) has(key []byte) bool {
	return slices.ContainsFunc(b.items, func(it item) bool { return bytes.Equal(it.key, key) })
}

// blocked is the error of a batch that met another transaction's intent.
type blocked struct {
	key []byte
	by  intent
}

func (*blocked) Error() string { return "record has another transaction's intent" }

func (tx *Tx) await(b *blocked) error {
	o, err := tx.db.await(tx.ctx, b.key, &b.by)
	if err != nil {
		return err
	}
	if tx.outcomes == nil {
		tx.outcomes = make(map[id]outcome)
	}
	tx.outcomes[b.by.id] = o
	return nil
}

func (tx *Tx) commit() error {
	slices.SortFunc(tx.items, func(a, b item) int { return bytes.Compare(a.key, b.key) })
	var batches []batch
	for rest := tx.items; len(rest) > 0; {
		n := 1
		for n < len(rest) && tx.Together(rest[0].key, rest[n].key) {
			n++
		}
		batches, rest = append(batches, batch{items: rest[:n]}), rest[n:]
	}
	var elsewhere []watch
	for _, w := range tx.watches {
		// A watch needs no read of its own if a lone CAS, or an intent on its
		// very record, can check it.
		i := slices.IndexFunc(batches, func(b batch) bool { return b.has(w.key) })
		if len(batches) == 1 && tx.Together(tx.items[0].key, w.key) {
			i = 0
		}
		if i >= 0 {
			batches[i].watches = append(batches[i].watches, w)
		} else {
			elsewhere = append(elsewhere, w)
		}
	}
	if tx.failure != nil {
		return tx.failure
	}
	if err := tx.getReady(elsewhere); err != nil {
		return err
	}

	var err error
	if len(batches) == 1 {
		err = tx.apply(&batches[0], nil)
	} else {
		err = tx.commitApart(batches)
	}
	if err == nil {
		return nil
	}
	if b := (*blocked)(nil); errors.As(err, &b) {
		tx.contended = true
		if err = tx.await(b); err == nil {
			err = errRetry
		}
	} else if !errors.Is(err, errRetry) && len(batches) > 1 {
		// An edit's refusal, like the body's, may rest on stale reads.
		tx.outdate()
		if unconfirmed := tx.confirmReads(); unconfirmed != nil {
			err = unconfirmed
		}
	}
	tx.leaves = tx.leaves[:0] // the failed CAS has left better hints
	return err
}

// getReady does the work that comes first, and checks watches beside it.
func (tx *Tx) getReady(watches []watch) error {
	if tx.first == nil {
		_, err := tx.confirm(watches, false)
		return err
	}
	if len(watches) == 0 {
		return tx.first()
	}
	checked := make(chan error, 1)
	go func() {
		_, err := tx.confirm(watches, false)
		checked <- err
	}()
	return cmp.Or(tx.first(), <-checked)
}

// apply writes a batch: its new values, or given an owner, intents to set them.
func (tx *Tx) apply(b *batch, owner *intent) error {
	first, last := b.items[0].key, b.items[len(b.items)-1].key
	err := tx.db.tree.Apply(tx.ctx, first, last, func(leaf tree.Leaf) ([]tree.Record, error) {
		return tx.changes(leaf, b, owner)
	})
	if errors.Is(err, tree.ErrApart) {
		return errRetry
	}
	return err
}

func (tx *Tx) changes(leaf tree.Leaf, b *batch, owner *intent) ([]tree.Record, error) {
	// Reading past an intent here would allow write skew: two directories could
	// each be moved into the other.
	valueOf := func(key []byte) ([]byte, error) {
		switch value, in := tx.db.plain(leaf.Get(key)); {
		case in == nil:
			return value, nil
		case tx.outcomes[in.id] == committed:
			return in.new, nil
		case tx.outcomes[in.id] == aborted:
			return in.old, nil
		default:
			return nil, &blocked{key, intent{id: in.id, aborts: in.aborts}}
		}
	}
	for _, w := range b.watches {
		if !leaf.Covers(w.key) {
			return nil, errRetry
		}
		if value, err := valueOf(w.key); err != nil {
			return nil, err
		} else if !w.holds(value) {
			return nil, errRetry
		}
	}
	changes := make([]tree.Record, len(b.items))
	for i, it := range b.items {
		old, err := valueOf(it.key)
		if err != nil {
			return nil, err
		}
		if it.barrier != leaf.Barrier() || it.read && !bytes.Equal(old, it.seen) {
			return nil, errRetry
		}
		changes[i] = tree.Record{Key: it.key, Value: old}
	}

	b.changed = b.changed[:0]
	writes := changes[:0]
	for i, it := range b.items {
		old := changes[i].Value
		value := old
		if it.edit != nil {
			var err error
			if value, err = it.edit(old); err != nil {
				return nil, err
			}
		}
		changed := !bytes.Equal(value, old)
		if changed {
			b.changed = append(b.changed, it.key)
		}
		if owner != nil {
			writes = append(writes, tree.Record{Key: it.key, Value: intent{owner.id, owner.aborts, old, value}.store()})
		} else if changed {
			writes = append(writes, tree.Record{Key: it.key, Value: store(value)})
		}
	}
	return writes, nil
}

// commitApart commits batches in several leaves.
func (tx *Tx) commitApart(batches []batch) error {
	apartTotal.Inc()
	db := tx.db
	owner := &intent{id: db.begin(tx.ctx), aborts: tx.aborts}
	placed, err := tx.place(batches, owner)
	var changed [][]byte
	for _, b := range batches {
		changed = append(changed, b.changed...)
	}
	slices.SortFunc(changed, bytes.Compare)
	if err == nil && len(decision{owner.serial, committed, changed}.encode()) > MaxValue {
		err = ErrTooLarge
	}
	if err == nil {
		var result outcome
		if result, err = db.decide(tx.ctx, owner.id, committed, changed); err == nil && result == aborted {
			tx.aborts++
			err = errRetry
		}
	}
	if err != nil {
		db.finish(owner.id, aborted, placed)
		return err
	}
	db.committed.Store(owner.id, true)
	go db.finish(owner.id, committed, placed)
	return nil
}

// place writes the intents, and returns the batches that now have them. At first
// it places all at once, and gives up if it meets another's.
func (tx *Tx) place(batches []batch, owner *intent) (placed []batch, err error) {
	if tx.contended {
		return tx.placeInTurn(batches, owner)
	}
	errs := make([]error, len(batches))
	sideBySide(len(batches), func(i int) { errs[i] = tx.apply(&batches[i], owner) })
	for i, failure := range errs {
		if failure == nil {
			placed = append(placed, batches[i])
		} else if !errors.Is(err, errRetry) {
			err = failure
		}
	}
	return placed, err
}

// placeInTurn goes in key order and waits, so that one of any two rivals gets
// through. But a batch that changed under the last attempt goes first, or it would
// again by the time its turn came. The batches that it has passed may not wait.
func (tx *Tx) placeInTurn(batches []batch, owner *intent) (placed []batch, err error) {
	passed := max(0, slices.IndexFunc(batches, func(b batch) bool { return b.has(tx.restless) }))
	restless := batches[passed]
	copy(batches[1:], batches[:passed])
	batches[0], tx.restless = restless, nil
	for i := 0; i < len(batches); {
		err := tx.apply(&batches[i], owner)
		switch b := (*blocked)(nil); {
		case err == nil:
			i++
		case errors.Is(err, errRetry):
			tx.restless = batches[i].items[0].key
		case errors.As(err, &b) && (i == 0 || i > passed):
			err = tx.await(b)
		}
		if err != nil {
			return batches[:i], err
		}
	}
	return batches, nil
}

// finish resolves a transaction's intents. If it cannot, the slot stays taken,
// so that whoever meets them can still find the decision.
func (db *DB) finish(t id, o outcome, batches []batch) {
	errs := make([]error, len(batches))
	sideBySide(len(batches), func(i int) {
		keys := make([][]byte, len(batches[i].items))
		for j, it := range batches[i].items {
			keys[j] = it.key
		}
		errs[i] = db.resolve(db.session.Context(), t, o, keys)
	})
	if errors.Join(errs...) == nil {
		db.end(t)
	}
}

func sideBySide(n int, do func(i int)) {
	var others sync.WaitGroup
	for i := 1; i < n; i++ {
		others.Go(func() { do(i) })
	}
	if n > 0 {
		do(0)
	}
	others.Wait()
}
