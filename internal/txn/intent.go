package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/tree"
)

// A stored record is a value or an intent. Numbers are varints.
//
//	| 0 | value |
//	| 1 | session | slot | serial | aborts | len | old value | len | new value |
type stored = []byte

const (
	tagValue = iota
	tagIntent

	maxIntentOverhead = 32
)

// An id names one attempt at a transaction.
type id struct {
	session cluster.SessionID
	slot    uint32 // which of the session's decision records it uses
	serial  uint64
}

type intent struct {
	id
	aborts   uint64 // how often others have aborted the transaction
	old, new []byte
}

func store(value []byte) stored {
	if value == nil {
		return nil
	}
	if len(value) == 0 || len(value) > MaxValue {
		panic(fmt.Sprintf("txn: a value of %d bytes", len(value)))
	}
	return append(append(make(stored, 0, 1+len(value)), tagValue), value...)
}

func (in intent) store() stored {
	if len(in.new) > MaxValue {
		panic(fmt.Sprintf("txn: a value of %d bytes", len(in.new)))
	}
	return make(codec.Writer, 0, maxIntentOverhead+len(in.old)+len(in.new)).Byte(tagIntent).
		Uint(uint64(in.session)).Uint(uint64(in.slot)).Uint(in.serial).Uint(in.aborts).Bytes(in.old).Bytes(in.new)
}

// parse returns the value that s holds, or else its intent.
func parse(s stored) (value []byte, in *intent) {
	if s == nil {
		return nil, nil
	}
	if s[0] == tagValue {
		return s[1:], nil
	}
	r := codec.NewReader(s[1:])
	return nil, &intent{
		id:     id{cluster.SessionID(r.Uint()), uint32(r.Uint()), r.Uint()},
		aborts: r.Uint(), old: orNil(r.Bytes()), new: orNil(r.Bytes()),
	}
}

func isIntent(s stored) bool { return s != nil && s[0] == tagIntent }

func orNil(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return b
}

// plain is parse, but sees through the intents of this session's own commits.
func (db *DB) plain(s stored) ([]byte, *intent) {
	value, in := parse(s)
	if in != nil && in.session == db.session.ID() {
		if _, ok := db.committed.Load(in.id); ok {
			return in.new, nil
		}
	}
	return value, in
}

// A decision record holds the outcome of the last transaction decided in its
// slot, and if that committed, the keys that it changed:
//
//	| Transactions | session | slot |  ->  | serial | outcome | len | key | ...
//
// Serials only grow. An owner reuses a slot only once it has resolved every
// intent of the slot's last transaction.
type decision struct {
	serial  uint64
	outcome outcome
	keys    [][]byte
}

type outcome byte

const (
	pending outcome = iota
	committed
	// aborted also stands for a transaction whose slot has been reused. If that
	// one committed, it has no intents left to undo.
	aborted
)

func decisionsOf(s cluster.SessionID) []byte {
	return binary.BigEndian.AppendUint32([]byte{keyspace.Transactions}, uint32(s))
}

func decisionOwner(key []byte) (cluster.SessionID, bool) {
	if len(key) < 5 || key[0] != keyspace.Transactions {
		return 0, false
	}
	return cluster.SessionID(binary.BigEndian.Uint32(key[1:])), true
}

func (t id) key() []byte { return binary.BigEndian.AppendUint32(decisionsOf(t.session), t.slot) }

func (d decision) store() stored { return store(d.encode()) }

func (d decision) encode() []byte {
	w := codec.Writer(nil).Uint(d.serial).Byte(byte(d.outcome))
	for _, key := range d.keys {
		w = w.Bytes(key)
	}
	return w
}

func parseDecision(s stored) (d decision) {
	value, _ := parse(s)
	r := codec.NewReader(value)
	d.serial, d.outcome = r.Uint(), outcome(r.Byte())
	for r.More() {
		d.keys = append(d.keys, r.Bytes())
	}
	return d
}

func (t id) outcomeIn(leaf tree.Leaf) outcome {
	switch d := parseDecision(leaf.Get(t.key())); {
	case d.serial < t.serial:
		return pending
	case d.serial == t.serial:
		return d.outcome
	}
	return aborted
}

func (db *DB) outcome(ctx context.Context, t id) (outcome, error) {
	leaf, err := db.tree.Read(ctx, t.key())
	if err != nil {
		return pending, err
	}
	return t.outcomeIn(leaf), nil
}

// decide proposes an outcome, and returns the one that stands.
func (db *DB) decide(ctx context.Context, t id, proposal outcome, keys [][]byte) (result outcome, err error) {
	key := t.key()
	err = db.tree.Apply(ctx, key, key, func(leaf tree.Leaf) ([]tree.Record, error) {
		if result = t.outcomeIn(leaf); result != pending {
			return nil, nil
		}
		result = proposal
		return []tree.Record{{Key: key, Value: decision{t.serial, proposal, keys}.store()}}, nil
	})
	return result, err
}

// resolve replaces t's intents on keys, which are in order, by their outcome.
func (db *DB) resolve(ctx context.Context, t id, o outcome, keys [][]byte) error {
	err := db.tree.Apply(ctx, keys[0], keys[len(keys)-1], func(leaf tree.Leaf) (changes []tree.Record, _ error) {
		for _, key := range keys {
			if _, in := parse(leaf.Get(key)); in != nil && in.id == t {
				value := in.old
				if o == committed {
					value = in.new
				}
				changes = append(changes, tree.Record{Key: key, Value: store(value)})
			}
		}
		return changes, nil
	})
	if errors.Is(err, tree.ErrApart) {
		half := len(keys) / 2
		return errors.Join(db.resolve(ctx, t, o, keys[:half]), db.resolve(ctx, t, o, keys[half:]))
	}
	return err
}

// valueOf returns the value of a record that was just read as s, without waiting.
func (db *DB) valueOf(ctx context.Context, key []byte, s stored) ([]byte, error) {
	return (&scan{db: db}).valueOf(ctx, key, s)
}

// A scan reads records that need only each have been current at some moment since
// it began. A transaction may have dozens of intents in a leaf, so it remembers
// what it has found out about each.
type scan struct {
	db *DB
	// sawCommit says of a transaction whether it had committed, or at some moment had not.
	sawCommit map[id]bool
	reread    *tree.Leaf // the last that had to be read again
}

func (sc *scan) valueOf(ctx context.Context, key []byte, s stored) ([]byte, error) {
	db := sc.db
	if isIntent(s) && sc.reread != nil && sc.reread.Covers(key) {
		s = sc.reread.Get(key)
	}
	for {
		value, in := db.plain(s)
		if in == nil {
			return value, nil
		}
		if saw, known := sc.sawCommit[in.id]; saw {
			return in.new, nil
		} else if known || bytes.Equal(in.old, in.new) {
			return in.old, nil
		}
		o, err := db.outcome(ctx, in.id)
		if err != nil {
			return nil, err
		}
		// It may have committed and been forgotten, unless its intent is still there.
		// But a pending one has not, unless its session was evicted, and no read that
		// saw such a decision deleted could have passed the guards under an earlier map.
		if o == aborted || o == pending && db.session.Map().Evicted(in.session) {
			leaf, err := db.tree.Read(ctx, key)
			if err != nil {
				return nil, err
			}
			if sc.reread = &leaf; !bytes.Equal(leaf.Get(key), s) {
				s = leaf.Get(key)
				continue
			}
		}
		if sc.sawCommit == nil {
			sc.sawCommit = make(map[id]bool)
		}
		sc.sawCommit[in.id] = o == committed
	}
}

// settledValueOf is valueOf, but treats an intent as a writer does.
func (db *DB) settledValueOf(ctx context.Context, key []byte, s stored) ([]byte, error) {
	for {
		value, in := parse(s)
		if in == nil {
			return value, nil
		}
		if err := db.clear(ctx, key, in); err != nil {
			return nil, err
		}
		leaf, err := db.tree.Settle(ctx, key)
		if err != nil {
			return nil, err
		}
		s = leaf.Get(key)
	}
}

// A writer waits for another's transaction for basePatience and minPolls, both
// doubled for each time that it has been aborted already. Otherwise a loaded
// cluster, where every round trip is slow, would finish none.
const (
	basePatience = 50 * time.Millisecond
	minPolls     = 4
	maxDoublings = 4
	firstPoll    = 250 * time.Microsecond
	maxPoll      = 8 * time.Millisecond
)

// clear removes another transaction's intent from key, aborting it if need be.
func (db *DB) clear(ctx context.Context, key []byte, in *intent) error {
	o, err := db.await(ctx, key, in)
	if err != nil || o == pending {
		return err
	}
	return db.resolve(ctx, in.id, o, [][]byte{key})
}

// await returns the outcome of the transaction whose intent is on key, aborting
// it if need be, or pending if the intent has gone.
func (db *DB) await(ctx context.Context, key []byte, in *intent) (outcome, error) {
	waitsTotal.Inc()
	doublings := min(in.aborts, maxDoublings)
	deadline := time.Now().Add(basePatience << doublings)
	for polls, poll := 0, firstPoll; ; polls, poll = polls+1, min(2*poll, maxPoll) {
		o, err := db.outcome(ctx, in.id)
		overdue := time.Now().After(deadline) && polls >= minPolls<<doublings
		if err == nil && o == pending && (overdue || db.session.Map().Evicted(in.session)) {
			abortsTotal.Inc()
			o, err = db.decide(ctx, in.id, aborted, nil)
		}
		if err != nil || o != pending {
			return o, err
		}
		time.Sleep(poll)
		// An owner that gives up withdraws its intents without a decision.
		leaf, err := db.tree.Read(ctx, key)
		if err != nil {
			return pending, err
		}
		if _, now := parse(leaf.Get(key)); now == nil || now.id != in.id {
			return pending, nil
		}
	}
}

// slots hands out this session's decision records.
type slots struct {
	sync.Mutex
	free   []uint32
	made   uint32
	serial uint64
}

func (db *DB) begin(ctx context.Context) id {
	s := &db.slots
	s.Lock()
	s.serial++
	t := id{db.session.ID(), s.made, s.serial}
	if n := len(s.free); n > 0 {
		t.slot, s.free = s.free[n-1], s.free[:n-1]
	} else {
		s.made++
	}
	s.Unlock()
	if t.serial == 1 {
		// All sessions' decisions would fit in one leaf, and every commit in
		// the cluster would contend for it. Failing here costs only speed.
		_ = db.Cut(ctx, decisionsOf(t.session))
	}
	return t
}

func (db *DB) end(t id) {
	db.committed.Delete(t)
	db.slots.Lock()
	db.slots.free = append(db.slots.free, t.slot)
	db.slots.Unlock()
}

// Sweep finishes the committed transactions of sessions that the sealed map m
// has evicted, and forgets their decisions.
func (db *DB) Sweep(ctx context.Context, m *cluster.Map) error {
	var failure error
	all := []byte{keyspace.Transactions}
	err := db.Scan(ctx, all, keyspace.End(all), func(key, value []byte) bool {
		owner, _ := decisionOwner(key)
		if !m.Evicted(owner) {
			return true
		}
		if d := parseDecision(store(value)); len(d.keys) > 0 {
			t := id{owner, binary.BigEndian.Uint32(key[5:]), d.serial}
			if failure = db.resolve(ctx, t, d.outcome, d.keys); failure != nil {
				return false
			}
		}
		failure = db.Run(ctx, func(tx *Tx) error {
			if bytes.Equal(tx.Get(key), value) {
				tx.Put(key, nil)
			}
			return nil
		})
		return failure == nil
	})
	return errors.Join(err, failure)
}
