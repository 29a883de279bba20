package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"shoal/internal/pace"
)

const (
	firstPoll    = time.Millisecond
	slowestPoll  = 20 * time.Millisecond
	failurePoll  = time.Second
	gatherDepth  = 16
	failureNote  = "failed"
	maxNoteBytes = 1 << 30
)

// A team is the machines that run one benchmark. They meet through notes, which
// are files on the store under test, and need no common clock. All go through
// the same broadcasts and gathers in the same order, which numbers the notes:
//
//	7.all   what the leader broadcast at step 7
//	8.3     what machine 3 sent to the leader at step 8
//	failed  why some machine gave up
//
// A team of one touches no file.
type team struct {
	size, index int
	store       store
	dir         string
	patience    time.Duration
	step        int
}

func (t *team) leads() bool { return t.index == 0 }

// share returns how many of n things, dealt out in turn, are this machine's.
func (t *team) share(n int) int { return (n + t.size - 1 - t.index) / t.size }

// broadcast gives every machine the leader's *value.
func (t *team) broadcast(ctx context.Context, value any) error {
	t.step++
	switch name := fmt.Sprintf("%d.all", t.step); {
	case t.size == 1:
		return nil
	case t.leads():
		return writeNote(ctx, t.store, t.dir+"/"+name, value)
	default:
		return t.await(ctx, name, 0, value)
	}
}

// gather gives the leader every machine's value. The others do not wait, and
// get back only their own.
func gather[T any](ctx context.Context, t *team, value T) ([]T, error) {
	t.step++
	name := func(index int) string { return fmt.Sprintf("%d.%d", t.step, index) }
	if !t.leads() {
		return []T{value}, writeNote(ctx, t.store, t.dir+"/"+name(t.index), value)
	}
	values := make([]T, t.size)
	values[0] = value
	return values, inFlight(ctx, t.size-1, gatherDepth, func(ctx context.Context, i int) error {
		return t.await(ctx, name(i+1), i+1, &values[i+1])
	})
}

// barrier returns once every machine has called it.
func (t *team) barrier(ctx context.Context) error {
	if _, err := gather(ctx, t, true); err != nil {
		return err
	}
	return t.broadcast(ctx, new(bool))
}

// await polls for a note from a machine.
func (t *team) await(ctx context.Context, name string, from int, value any) error {
	start := time.Now()
	for pause, checked := firstPoll, start; ; pause = min(2*pause, slowestPoll) {
		if found, err := readNote(ctx, t.store, t.dir+"/"+name, value); found || err != nil {
			return err
		}
		if time.Since(checked) > failurePoll {
			var reason string
			if found, _ := readNote(ctx, t.store, t.dir+"/"+failureNote, &reason); found {
				return errors.New(reason)
			}
			checked = time.Now()
		}
		if time.Since(start) > t.patience {
			return fmt.Errorf("client %d did not come within %v; is it running, with the same --run-id?", from, t.patience)
		}
		if err := pace.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// giveUp tells the others, if it can, so that they need not wait.
func (t *team) giveUp(ctx context.Context, cause error) {
	if found, err := readNote(ctx, t.store, t.dir+"/"+failureNote, new(string)); !found && err == nil {
		writeNote(ctx, t.store, t.dir+"/"+failureNote, fmt.Sprintf("client %d failed: %v", t.index, cause))
	}
}

func writeNote(ctx context.Context, s store, path string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.publish(ctx, path, io.NewSectionReader(bytes.NewReader(text), 0, int64(len(text))))
}

func readNote(ctx context.Context, s store, path string, value any) (found bool, err error) {
	size, err := s.stat(ctx, path)
	if errors.Is(err, errMissing) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if size < 0 || size > maxNoteBytes {
		return false, wrong("%s has %d bytes", path, size)
	}
	text := make(memory, size)
	if err := s.read(ctx, path, size, span{0, size}, text); err != nil {
		return false, err
	}
	return true, failed("decode", path, json.Unmarshal(text, value))
}

// memory is a sink of fixed size.
type memory []byte

func (m memory) WriteAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > int64(len(m)) {
		return 0, wrong("more than %d bytes", len(m))
	}
	return copy(m[offset:], p), nil
}
