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
		if given := tx.Get(w.key); given != nil {
			isDue = uint64(schema.DecodeEntry(given).Ino) == c.OpID
			return nil
		}
		if f.onlyDeletes.Load() {
			return txn.ErrFull
		}
		isDue = true
		recordOp(tx, dir, schema.Op{Id: id | 1, At: f.now(), Ino: Ino(c.OpID)})
		return nil
	})
	return w, isDue, err
}

// ForgetWarning has the client warned again the next time.
func (f *FS) ForgetWarning(ctx context.Context, w Warning) error {
	return f.putAll(ctx, []schema.Record{{Key: w.key}})
}
