package history

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	// Lifetime is how long the cluster keeps a record, at least.
	Lifetime = 400 * 24 * time.Hour
	// maxDropped is how many expired records each write deletes, so that they go faster than they come.
	maxDropped = 4
)

// keyAt starts the keys of the records of one instant.
//
//	| History | nanoseconds (8) | id (8) |  ->  JSON
func keyAt(t time.Time) codec.Writer {
	if t.Unix() < 0 {
		t = time.Unix(0, 0)
	}
	return codec.Writer{keyspace.History}.Word(uint64(t.UnixNano()))
}

// Store writes a record into the cluster, in the place of any earlier one of its run.
// It returns as soon as ctx ends, although a write that is then in doubt may still land.
func Store(ctx context.Context, db *txn.DB, r Record) error {
	stored := make(chan error, 1)
	go func() { stored <- store(ctx, db, r) }() // A swap that is in doubt ends only with the session.
	select {
	case err := <-stored:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func store(ctx context.Context, db *txn.DB, r Record) error {
	if !db.Has(cluster.History) {
		return ErrNoFeature
	}
	ctx = txn.WithoutRequest(ctx)
	put := func(key, value []byte) error {
		return db.Run(ctx, func(tx *txn.Tx) error {
			tx.Put(key, value)
			return nil
		})
	}
	encoded, err := json.Marshal(r)
	if err == nil {
		err = put(keyAt(r.Time).Word(uint64(r.ID)), encoded)
	}
	if err != nil {
		return err
	}
	// What a failure leaves here goes with the next record.
	var expired [][]byte
	_ = db.Scan(ctx, []byte{keyspace.History}, keyAt(db.Now().Add(-Lifetime)), func(key, _ []byte) bool {
		expired = append(expired, append([]byte(nil), key...))
		return len(expired) < maxDropped
	})
	for _, key := range expired {
		_ = put(key, nil)
	}
	return nil
}

// Load returns the cluster's records from a time on. It returns those that it can read, even with an error.
func Load(ctx context.Context, db *txn.DB, since time.Time) (records []Record, failure error) {
	err := db.Scan(ctx, keyAt(since), keyspace.End([]byte{keyspace.History}), func(_, value []byte) bool {
		r, err := decode(value)
		if failure = cmp.Or(failure, err); err == nil {
			records = append(records, r)
		}
		return true
	})
	return records, cmp.Or(err, failure)
}
