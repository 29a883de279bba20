package fs

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// A retry must not be told that its condition has failed, if its own earlier attempt has made the change. So an
// attempt commits a receipt with its change, on the key's entry. But that goes where its directory goes, and lasts two
// minutes. So before an attempt commits, it also stores a note, whose key depends on nothing but the request:
//
//	key:   that of an entry of schema.NoInode, in the lane and with the name that the receipt gives
//	value: a tombstone that is dated from the end of its life. Its one op has the attempt's
//	       number, a time before its receipt's, and the directory that will have the receipt.
//
// A retry that finds no note, or a young one and no receipt, knows that nothing has been changed. One that finds an
// old note and no receipt cannot tell, and says so in place of a refusal.
//
// The note is written while the transaction checks its watches, and so takes no round trip of its own. A lasting receipt
// in the commit itself would be simpler, but would add a swap in series to every conditional change.

// noteLifetime is how far apart the attempts at one change may be.
const noteLifetime = Time(time.Hour)

// ErrOutcomeUnknown takes the place of a refusal that the request's own earlier attempt may have caused.
var ErrOutcomeUnknown = errors.New("an earlier attempt may have made the change, too long ago to tell")

func (a Attempt) noteKey() []byte {
	return schema.NoInode.LaneKey(uint16(a.Receipt%lanes), strconv.FormatUint(a.Receipt, 36))
}

// An attemptNote is what one attempt has stored as its note.
type attemptNote struct{ dir Ino }

// storeBefore makes tx wait for a note that the receipt will be in dir. It must follow any call of tx.First.
func (n *attemptNote) storeBefore(ctx context.Context, f *FS, tx *txn.Tx, a Attempt, dir Ino) {
	if a.Receipt == 0 || n.dir == dir || f.noGuards.Load() {
		return
	}
	tx.AlsoFirst(func() error {
		op := schema.Op{Id: a.Number, At: timeOf(txn.RequestOf(ctx).Cutoff()), Ino: dir}
		note := schema.Entry{Written: f.now() + noteLifetime, Ops: []schema.Op{op}}
		err := f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
			tx.Rewrite(a.noteKey(), func(old []byte) ([]byte, error) {
				if !a.isLatest(old) {
					return slices.Clone(old), nil
				}
				return note.Encode(), nil
			})
			return nil
		})
		if err == nil {
			n.dir = dir
		}
		return ignoring(err, ErrNoSpace) // A delete must be able to make room.
	})
}

// openKey is openWithoutID for the last name of a key. It returns errAlreadyDone if an earlier attempt has changed that.
func (m *mutation) openKey(dir Ino, name string) (*slot, error) {
	s, err := m.openWithoutID(dir, name)
	s.receipt = m.c.Attempt.Receipt
	if err != nil || m.c.Attempt.Number <= 1 {
		return s, err
	}
	if _, isRepeated := s.repeats(m.Tx, Caller{OpID: s.receipt}); isRepeated {
		m.repeatedIn = []Ino{dir}
		return s, errAlreadyDone
	}
	return s, nil
}

// keepMarkReceipt is for a change to a directory's own key, which has no entry. Its receipt goes beside the bucket.
func (f *FS) keepMarkReceipt(ctx context.Context, tx *txn.Tx, a Attempt, t trail) {
	if a.Receipt != 0 {
		recordOp(tx, t.bucket(), schema.Op{Id: a.Receipt, At: f.now()})
		new(attemptNote).storeBefore(ctx, f, tx, a, t.bucket())
	}
}

// An EarlierOutcome is what a retry has found out about the earlier attempts.
type EarlierOutcome struct {
	// IsDone says that one has changed the key. Made is the inode that it gave that name.
	IsDone bool
	Made   Ino
	// isUnknown says that one was about to, and that its receipt would have gone by now.
	isUnknown bool
}

// Doubt returns the error for a refusal that the change would have caused, had it been made. That may be nil.
func (o EarlierOutcome) Doubt(refusal error) error {
	if refusal != nil && o.isUnknown {
		return ErrOutcomeUnknown
	}
	return refusal
}

// doubting returns cond with Doubt applied to its refusals.
func (o EarlierOutcome) doubting(cond Condition) Condition {
	if cond == nil || !o.isUnknown {
		return cond
	}
	return func(current *Object) error { return o.Doubt(cond(current)) }
}

// RecallAttempt must follow VoidEarlierAttempts. Unlike openKey it also looks in the directories that the key no longer leads to.
func (f *FS) RecallAttempt(ctx context.Context, a Attempt, bucket, key string) (EarlierOutcome, error) {
	p, badKey := parsePath(bucket, key)
	if a.Number <= 1 || a.Receipt == 0 || badKey != nil {
		return EarlierOutcome{}, nil
	}
	ctx = txn.WithoutRequest(ctx)
	value, err := f.db.Get(ctx, a.noteKey())
	if err != nil {
		return EarlierOutcome{}, translate(err)
	}
	// An attempt may have had no room for a note, or have been served by an earlier build. Then the path must do.
	from, noted := Root, schema.DecodeEntry(value).Ops
	if len(noted) > 0 {
		from, p.dirs = noted[0].Ino, nil
	} else if p.name == "" {
		p.dirs = p.dirs[:1] // See keepMarkReceipt.
	}
	dir, made, err := f.seekReceipt(ctx, a.Receipt, from, p)
	if err != nil || dir == 0 {
		isOld := len(noted) > 0 && schema.Forgotten(noted[0].At, f.now()+Time(cluster.MaxClockSkew))
		return EarlierOutcome{isUnknown: isOld}, translate(err)
	}
	return EarlierOutcome{IsDone: true, Made: made}, ignoring(f.closeDirAgain(ctx, dir), ErrStale)
}

// seekReceipt follows the rest of a path from dir. It returns the directory that has the receipt, or 0.
func (f *FS) seekReceipt(ctx context.Context, receipt uint64, dir Ino, rest path) (in, made Ino, err error) {
	name := rest.name
	if len(rest.dirs) > 0 {
		name = rest.dirs[0]
	}
	var below []Ino
	err = f.run(ctx, func(tx *txn.Tx) error {
		in, below = 0, nil
		if len(rest.dirs) > 0 {
			for _, key := range f.bothKeys(dir, name) {
				if ino, kind := schema.DecodeTarget(tx.Get(key)); kind == Directory {
					below = append(below, ino)
				}
			}
			for _, pruned := range schema.DecodeEntry(tx.Get(f.prunedKey(dir, name))).Ops {
				below = append(below, pruned.Ino)
			}
			return nil
		}
		if value := tx.Get(dir.Numbered(schema.OpRecord, receipt)); value != nil {
			in, made = dir, schema.DecodeEntry(value).Ino
		}
		for _, key := range f.bothKeys(dir, name) {
			for _, o := range schema.DecodeEntry(tx.Get(key)).Ops {
				if o.Id == receipt {
					in, made = dir, o.Ino
				}
			}
		}
		return nil
	})
	slices.Sort(below)
	for _, next := range slices.Compact(below) {
		if in == 0 && err == nil {
			in, made, err = f.seekReceipt(ctx, receipt, next, rest.from(1))
		}
	}
	return in, made, err
}
