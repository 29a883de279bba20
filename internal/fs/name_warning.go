package fs

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A Warning is a refusal that a client is to get once, whichever front-end it asks: that a name
// which it would create is taken. It is stored as the id of a request is, beside the directory,
// so every build can read it and sweeps it away. In place of an inode it has the refused call's id.
type Warning struct{ key []byte }

// Warn reports whether c's request is the one that is to be refused, or a copy of that. A client
// is warned afresh if the name has meant anything else in between, since it may have seen that.
func (f *FS) Warn(ctx context.Context, c Caller, client []byte, dir Ino, name string) (w Warning, isDue bool, _ error) {
	ctx = txn.WithoutRequest(ctx)
	err := f.run(ctx, func(tx *txn.Tx) error {
		key, _ := f.locate(tx, dir, name)
		to := schema.DecodeEntry(tx.Get(key)).Link
		id := xxhash.Sum64(codec.Writer(nil).Bytes(client).String(name).Word(uint64(to.Ino)).Word(to.LinkGeneration))
		w.key = dir.Numbered(schema.OpRecord, id|1)
		// The sweep may leave a warning for far longer than a second try can take.
		if given := schema.DecodeEntry(tx.Get(w.key)); !schema.Forgotten(given.Written, f.now()) {
			isDue = uint64(given.Ino) == c.OpID
			return nil
		}
		if f.onlyDeletes.Load() {
			return txn.ErrFull
		}
		isDue = true
		recordOp(tx, dir, schema.Op{Id: id | 1, At: f.now(), Ino: Ino(c.OpID)})
		if to.Ino != 0 {
			way := schema.Entry{Link: schema.Link{Ino: dir, LinkGeneration: id | 1}, Written: f.now()}
			tx.Rewrite(wayToWarning(client, to.Ino), func([]byte) ([]byte, error) { return way.Encode(), nil })
		}
		return nil
	})
	return w, isDue, err
}

// ForgetWarning has the client warned again the next time.
func (f *FS) ForgetWarning(ctx context.Context, w Warning) error {
	return f.putAll(ctx, []schema.Record{{Key: w.key}})
}

// wayToWarning is the key of a record beside a file, whose link has the directory and the id of the client's last warning of it.
func wayToWarning(client []byte, file Ino) []byte {
	return file.Numbered(schema.OpRecord, xxhash.Sum64(client)|1)
}

// ForgetWarningOf is ForgetWarning for the last warning that a client has had of a file, if there is one.
func (f *FS) ForgetWarningOf(ctx context.Context, client []byte, file Ino) error {
	ctx = txn.WithoutRequest(ctx)
	value, err := f.db.Get(ctx, wayToWarning(client, file))
	if err != nil || value == nil {
		return translate(err)
	}
	way := schema.DecodeEntry(value)
	return f.ForgetWarning(ctx, Warning{way.Ino.Numbered(schema.OpRecord, way.LinkGeneration)})
}
