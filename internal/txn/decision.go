package txn

import (
	"bytes"
	"context"
	"errors"

	"shoal/internal/codec"
	"shoal/internal/tree"
)

// One of the leaves that a transaction writes gets no intents. It is written last,
// and that CAS is the commit. It leaves a decision with one of the leaf's records,
// the anchor, and each intent says which that is. So a transaction's outcome can
// be read from the anchor's leaf:
//
//   - If the decision is there, it has committed.
//   - If the barrier has been raised, it never will. That is how others abort it.
//   - Otherwise it is pending.
//
// A decision lists the keys that it has changed elsewhere. Whoever would write over
// it first resolves the intents on those. So a transaction whose decision has gone
// looks pending or aborted, but has no intent left for that to bear on.
type decision struct {
	id
	keys   [][]byte // in order
	record []byte   // the anchor's own, encoded, or nil
}

// maxDecidedKeys bounds the bytes of a decision's keys.
const maxDecidedKeys = 1400

// A decision and its record must fit in the tree.
const _ = uint(tree.MaxRecord - MaxKey - maxRecordSize - maxDecidedKeys - maxOverhead)

type outcome byte

const (
	pending outcome = iota
	committed
	aborted
)

func (d *decision) store() stored {
	return appendKeys(d.id.append(codec.Writer{tagDecision}), d.keys).Bytes(d.record)
}

func appendKeys(w codec.Writer, keys [][]byte) codec.Writer {
	w = w.Uint(uint64(len(keys)))
	for _, key := range keys {
		w = w.Bytes(key)
	}
	return w
}

// decisionIn returns the decision that s holds, or nil.
func decisionIn(key []byte, s stored) (*decision, error) {
	if len(s) == 0 || s[0] != tagDecision {
		return nil, nil
	}
	r := codec.NewReader(s[1:])
	d := &decision{id: readID(&r)}
	for range r.Count() {
		d.keys = append(d.keys, r.Bytes())
		r.Require(len(d.keys[len(d.keys)-1]) > 0)
	}
	d.record = orNil(r.Bytes())
	r.Require(len(d.keys) > 0)
	if err := r.End(); err != nil {
		return nil, inRecord(key, err)
	}
	return d, nil
}

func (o *owner) outcomeIn(leaf tree.Leaf) (outcome, error) {
	switch d, err := decisionIn(o.anchor, leaf.Get(o.anchor)); {
	case err != nil:
		return pending, err
	case d != nil && d.id == o.id:
		return committed, nil
	case leaf.Barrier() != o.barrier:
		return aborted, nil
	}
	return pending, nil
}

// outcome also returns the doublings of patience that a claim asks for, in the intent on its anchor.
func (db *DB) outcome(ctx context.Context, o *owner) (_ outcome, doublings uint64, _ error) {
	leaf, err := db.tree.Read(ctx, o.anchor)
	if err != nil {
		return pending, 0, err
	}
	if claim := o.claimIn(leaf); claim != nil {
		doublings = claim.aborts
	}
	result, err := o.outcomeIn(leaf)
	return result, doublings, err
}

// abort makes sure that a transaction has committed or never will, and says which.
func (db *DB) abort(ctx context.Context, o *owner) (outcome, error) {
	leaf, err := db.tree.Raise(ctx, o.anchor)
	if err != nil {
		return pending, err
	}
	return o.outcomeIn(leaf)
}

// isFinished reports whether this session knows that a transaction has no intents left.
func (db *DB) isFinished(t id) bool {
	_, unfinished := db.unfinished.Load(t)
	return t.session == db.session.ID() && !unfinished
}

// carryOut resolves whatever intents some decisions still have.
func (db *DB) carryOut(ctx context.Context, decisions []*decision) error {
	var parts []decision
	for _, d := range decisions {
		if db.isFinished(d.id) {
			continue
		}
		// Otherwise it would take a read of the first key's leaf to learn that they are apart.
		for from, to := range db.tree.Runs(d.keys) {
			parts = append(parts, decision{id: d.id, keys: d.keys[from:to]})
		}
	}
	errs := make([]error, len(parts))
	sideBySide(len(parts), func(i int) { errs[i] = db.resolve(ctx, parts[i].id, committed, parts[i].keys) })
	return errors.Join(errs...)
}

// forget drops the decision of a transaction that has no intents left.
func (db *DB) forget(ctx context.Context, anchor []byte, t id) error {
	return db.tree.ApplyInPassing(ctx, anchor, anchor, func(leaf tree.Leaf) ([]tree.Record, error) {
		d, err := decisionIn(anchor, leaf.Get(anchor))
		if d == nil || d.id != t {
			return nil, err
		}
		return []tree.Record{{Key: anchor, Value: store(bytes.Clone(d.record))}}, nil
	})
}

// tidyDecisions carries out and forgets the decisions among a leaf's records.
func (db *DB) tidyDecisions(ctx context.Context, records []Record) error {
	var anchors [][]byte
	var decisions []*decision
	for _, r := range records {
		if d, _ := decisionIn(r.Key, r.Value); d != nil { // A malformed one is left as it is.
			anchors = append(anchors, r.Key)
			decisions = append(decisions, d)
		}
	}
	if err := db.carryOut(ctx, decisions); err != nil {
		return err
	}
	errs := make([]error, len(anchors))
	sideBySide(len(anchors), func(i int) { errs[i] = db.forget(ctx, anchors[i], decisions[i].id) })
	return errors.Join(errs...)
}
