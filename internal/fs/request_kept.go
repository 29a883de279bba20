package fs

import (
	"bytes"
	"context"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// AnswerLifetime is how long KeepAnswers keeps them.
const AnswerLifetime = 24 * time.Hour

// An Answer says that a request has taken effect. It is kept if its client may not have heard that, and
// may send the request again after its receipt has gone.
//
// It is stored as the id of a request is, but dated from the end of its life. So every build sweeps it away in time.
type Answer struct {
	Ino  Ino    // that the request was about
	OpID uint64 // see Caller
	Made Ino    // or 0
}

// answerKey is not the key of the request's own record, which would replace it.
func answerKey(ino Ino, opID uint64) []byte { return ino.Numbered(schema.OpRecord, max(^opID, 1)) }

// KeepAnswers stores answers. It fails with ErrNoSpace if the rest of the metadata's space is needed for deletes.
func (f *FS) KeepAnswers(ctx context.Context, answers []Answer) error {
	if f.onlyDeletes.Load() {
		return ErrNoSpace
	}
	records := make([]schema.Record, len(answers))
	for i, a := range answers {
		entry := schema.Entry{Link: schema.Link{Ino: a.Made}, Written: f.now() + Time(AnswerLifetime)}
		records[i] = schema.Record{Key: answerKey(a.Ino, a.OpID), Value: entry.Encode()}
	}
	slices.SortFunc(records, func(a, b schema.Record) int { return bytes.Compare(a.Key, b.Key) })
	records = slices.CompactFunc(records, func(a, b schema.Record) bool { return bytes.Equal(a.Key, b.Key) })
	return f.putAll(txn.WithoutRequest(ctx), records)
}

// KeptAnswer reports whether an answer to c's request has been kept. It also returns the inode that it made.
func (f *FS) KeptAnswer(ctx context.Context, c Caller, ino Ino) (made Ino, isKept bool, _ error) {
	value, err := f.db.Get(txn.WithoutRequest(ctx), answerKey(ino, c.OpID))
	if err != nil || value == nil {
		return 0, false, translate(err)
	}
	return schema.DecodeEntry(value).Ino, true, nil
}
