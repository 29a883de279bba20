package fs

import (
	"bytes"
	"context"
	"errors"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// An append is a write that commits with the inode, and only if the file still ends where the
// write begins. Stored bytes are labelled with their offset, so one that loses that race must
// store them again. Two things keep it from losing for ever, and nothing else depends on them:
//
//  1. A session makes the appends to one file one at a time, the oldest first.
//  2. An append that has lost to other sessions leaves a notice beside the inode. Younger
//     appends wait while that stands. It lapses by itself, in case its session is paused or lost.
//
// It would be simpler to raise the size first, and then to fill the gap. But readers would
// find zeros there, and for good if the front-end died in between.
const (
	// appendReceipts is the offset under which appends leave their receipts, since two copies of
	// one may choose different offsets. No write begins there, and its record is next to the inode.
	appendReceipts = MaxFileSize

	// lossesBeforeNotice is how many races an append loses before it asks the others to wait.
	lossesBeforeNotice = 2
	// A notice stands for shortestNotice, and twice the time of its append's last attempt.
	shortestNotice = 100 * time.Millisecond
	longestNotice  = 10 * time.Second
	// noticePoll is how often an append looks whether a notice still stands.
	noticePoll = 2 * time.Millisecond
)

var errEndMoved = errors.New("the file no longer ends where the append begins")

// Append stores data at the end of a file, in one piece.
func (f *FS) Append(ctx context.Context, c Caller, ino Ino, data []byte) (_ Delta, err error) {
	since := f.now()
	endTurn := f.keptTurns.resume(ino, c.Mount)
	if endTurn == nil {
		if endTurn, err = f.appends.Take(ctx, schema.NameIn{Dir: ino, Name: ""}, time.Now(), nil); err != nil {
			return Delta{}, err
		}
	}
	defer func() {
		if err == nil && c.AppendsMore {
			f.keptTurns.keep(ino, c, endTurn)
		} else {
			endTurn()
		}
	}()
	for losses := 1; ; losses++ {
		if err := f.awaitOlderAppends(ctx, ino, since); err != nil {
			return Delta{}, err
		}
		started := time.Now()
		attr, err := f.GetAttrFor(ctx, c, ino, MayWrite)
		if errors.Is(err, ErrStale) {
			return f.answerIfRepeated(ctx, c, ino, appendReceipts, 0, nil, err)
		}
		if err != nil {
			return Delta{}, err
		}
		delta, err := f.write(ctx, c, ino, attr.Size, data, true, nil)
		if !errors.Is(err, errEndMoved) {
			if losses > lossesBeforeNotice {
				f.putAppendNotice(ctx, ino, appendNotice{since: since})
			}
			return delta, err
		}
		if losses >= lossesBeforeNotice {
			life := min(shortestNotice+2*time.Since(started), longestNotice)
			f.putAppendNotice(ctx, ino, appendNotice{since: since, until: f.now() + Time(life)})
		}
	}
}

// An appendNotice is stored as the record of the request with the id 0, which none has. So every
// build can read it, and sweeps it away.
type appendNotice struct {
	since Time // when its append began
	until Time
}

func (n appendNotice) encode() []byte {
	return (&schema.Entry{Link: schema.Link{Ino: Ino(n.since)}, Written: n.until}).Encode()
}

func decodeAppendNotice(value []byte) appendNotice {
	e := schema.DecodeEntry(value)
	return appendNotice{since: Time(e.Ino), until: e.Written}
}

// holdsUp reports whether an append that began at the given time must wait. A notice that
// reaches too far was left before the cluster's clock was set back.
func (n appendNotice) holdsUp(since, now Time) bool {
	return n.since < since && now < n.until && n.until < now+Time(2*longestNotice)
}

func (f *FS) awaitOlderAppends(ctx context.Context, ino Ino, since Time) error {
	for {
		value, err := f.db.Get(ctx, ino.AppendNoticeKey())
		if err != nil || !decodeAppendNotice(value).holdsUp(since, f.now()) {
			return translate(err)
		}
		if err := pace.Sleep(ctx, noticePoll); err != nil {
			return err
		}
	}
}

// putAppendNotice replaces any notice but an older append's. One with no time to run withdraws
// its append's own. A failure costs only time, so it is not reported.
func (f *FS) putAppendNotice(ctx context.Context, ino Ino, notice appendNotice) {
	isWithdrawal := notice.until == 0
	_ = f.run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		tx.Rewrite(ino.AppendNoticeKey(), func(old []byte) ([]byte, error) {
			switch standing := decodeAppendNotice(old); {
			case isWithdrawal && standing.since == notice.since:
				return nil, nil
			case isWithdrawal || standing.holdsUp(notice.since, f.now()):
				return bytes.Clone(old), nil
			}
			return notice.encode(), nil
		})
		return nil
	})
}
