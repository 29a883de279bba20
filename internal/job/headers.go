package job

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

const (
	// CancelLasts is how long a job that has been cancelled is not begun again.
	CancelLasts = time.Hour
	// endLasts is how long the header of any other job stays after its end.
	endLasts = time.Minute
	// stopPoll is how often a long slice looks whether its job has been stopped.
	stopPoll = 2 * sliceTime
)

// ErrNotRunning refuses to cancel a job that has ended, or that there never was.
var ErrNotRunning = errors.New("no such job is running")

// readHeader returns nil if there is none.
func (b *Board) readHeader(ctx context.Context, id ID) (*header, error) {
	if !b.isEnabled() {
		return nil, nil
	}
	key := headerKey(id)
	value, err := b.db.Get(txn.WithoutRequest(ctx), key)
	if err != nil || value == nil {
		return nil, err
	}
	return decodeHeader(key, value)
}

func (b *Board) readHeaders(ctx context.Context) (headers []*header, _ error) {
	err := b.db.Scan(ctx, allHeaders, keyspace.End(allHeaders), func(key, value []byte) bool {
		h, _ := decodeHeader(key, value)
		headers = append(headers, h)
		return true
	})
	return headers, err
}

// editHeader fails with ErrNotRunning unless the run of h is still going on.
func editHeader(tx *txn.Tx, h *header, edit func(*header)) {
	key := headerKey(h.id)
	tx.Edit(key, func(old []byte) ([]byte, error) {
		found, err := decodeHeader(key, old)
		if err != nil || found.run != h.run || found.hasEnded() {
			return nil, ErrNotRunning
		}
		edit(found)
		return found.encode(), nil
	})
}

// stop has each session leave a job at the end of its slice. The first verdict stands.
func (b *Board) stop(ctx context.Context, h *header, v verdict, reason string) error {
	return b.transact(ctx, func(tx *txn.Tx) {
		editHeader(tx, h, func(h *header) {
			if h.verdict == unstopped {
				h.verdict, h.reason = v, reason
			}
		})
	})
}

var errStopped = errors.New("the job has been stopped")

// requireUnstopped returns errStopped if the run of h has been stopped.
func (b *Board) requireUnstopped(ctx context.Context, h *header) error {
	var err error
	current := h
	if h.verdict == unstopped {
		current, err = b.readHeader(ctx, h.id)
	}
	if current != nil && current.run == h.run && current.verdict != unstopped {
		return errStopped
	}
	return err
}

// untilStopped interrupts some work, and returns errStopped, if the run of h is stopped meanwhile.
// That is for a slice which outlasts its time, as one does for as long as there is no room to save it.
func (b *Board) untilStopped(parent context.Context, h *header, work func(context.Context) error) error {
	ctx, interrupt := context.WithCancelCause(parent)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer interrupt(nil)
	watcher.Go(func() {
		for pace.Sleep(ctx, stopPoll) == nil {
			if errors.Is(b.requireUnstopped(ctx, h), errStopped) {
				interrupt(errStopped)
			}
		}
	})
	err := work(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errStopped) {
		return errStopped
	}
	return err
}

// Cancel stops a job, and returns once it has ended. The caller of Do then gets ErrCancelled, and so does any other for CancelLasts.
func (b *Board) Cancel(ctx context.Context, id ID) (Status, error) {
	h, err := b.readHeader(ctx, id)
	if err != nil || h == nil {
		return Status{}, cmp.Or(err, ErrNotRunning)
	}
	ended, err := b.stopAndClear(ctx, h, cancelled, "")
	if err != nil || ended == nil {
		return Status{}, cmp.Or(err, ErrNotRunning)
	}
	return ended.status(), nil
}

// stopAndClear is stop, and returns what attend does.
func (b *Board) stopAndClear(ctx context.Context, h *header, v verdict, reason string) (*header, error) {
	if err := b.stop(ctx, h, v, reason); err != nil {
		return nil, err
	}
	return b.newWorker(ctx).attend(ctx, NothingLeft, h)
}

// Tend stops the jobs whose attendants have gone, and forgets those that ended long ago. One session should call it, though several may.
func (b *Board) Tend(ctx context.Context) error {
	if !b.isEnabled() {
		return nil
	}
	headers, err := b.readHeaders(ctx)
	for _, h := range headers {
		isOrphan := h.attendant != 0 && b.session.Map().Evicted(h.attendant)
		isAwaited := h.attendant != 0 && !isOrphan
		lasts := endLasts
		if h.verdict == cancelled || isAwaited { // An outage may keep its caller from seeing the end.
			lasts = CancelLasts
		}
		switch {
		case !h.hasEnded() && isOrphan && h.verdict == unstopped:
			if stopErr := b.stop(ctx, h, failed, "the command that began it has ended"); !errors.Is(stopErr, ErrNotRunning) {
				err = errors.Join(err, stopErr)
			}
		case h.hasEnded() && b.session.Now().Sub(h.ended) > lasts:
			err = errors.Join(err, b.forget(ctx, h))
		}
	}
	return err
}

// forget deletes the records of a run that has ended.
func (b *Board) forget(ctx context.Context, h *header) error {
	if err := b.dropMemos(ctx, h); err != nil {
		return err
	}
	key := headerKey(h.id)
	err := b.transact(ctx, func(tx *txn.Tx) {
		tx.Edit(key, func(old []byte) ([]byte, error) {
			if found, err := decodeHeader(key, old); err == nil && found.run != h.run {
				return old, nil
			}
			return nil, nil
		})
	})
	for _, prefix := range [][]byte{h.prefix(rangeRecord), h.prefix(memoRecord)} {
		if err == nil {
			err = b.db.MergeEmpty(ctx, prefix, keyspace.End(prefix))
		}
	}
	return err
}

// A State is how a job stands.
type State string

const (
	Running   State = "running"
	Stopping  State = "stopping"
	Done      State = "done"
	Cancelled State = "cancelled"
	Failed    State = "failed"
)

// A Status describes a job that has records.
type Status struct {
	ID      ID
	Kind    Kind
	Subject string
	State   State
	// Reason is why it has failed.
	Reason       string
	Began, Ended time.Time
	// Counts are those that have been saved. While the job runs they may be a little off, since they are not read at one instant.
	Counts
	// Ranges counts those that are left, and Workers the sessions that hold any.
	Ranges, Workers int
}

// List returns the jobs that are running or have lately ended, the oldest first.
func (b *Board) List(ctx context.Context) (list []Status, _ error) {
	headers, err := b.readHeaders(ctx)
	if err != nil {
		return nil, err
	}
	for _, h := range headers {
		status := h.status()
		holders := map[cluster.SessionID]bool{}
		err := b.scanRanges(ctx, h, func(s *savedRange) bool {
			status.Add(s.counts)
			status.Ranges++
			if !isFree(s.holder, b.session.Map()) {
				holders[s.holder] = true
			}
			return true
		})
		if err != nil {
			return nil, err
		}
		status.Workers = len(holders)
		list = append(list, status)
	}
	slices.SortFunc(list, func(a, b Status) int { return a.Began.Compare(b.Began) })
	return list, nil
}

func (h *header) status() Status {
	return Status{ID: h.id, Kind: h.kind, Subject: h.subject, State: h.state(), Reason: h.reason, Began: h.began, Ended: h.ended, Counts: h.counts}
}

func (h *header) state() State {
	switch {
	case h.hasEnded():
		return [...]State{unstopped: Done, cancelled: Cancelled, failed: Failed}[h.verdict]
	case h.verdict != unstopped:
		return Stopping
	}
	return Running
}
