package admit

import (
	"context"
	"slices"
	"sync"
	"time"

	"shoal/internal/fs/schema"
)

// Turns make a session's renames onto one name, and the puts among them, go one at a time, the oldest first.
//
// They all conflict, so only one of them could win each round anyway. Tickets keep that order
// between sessions, and only the rename that has the turn watches them: see ../name_tickets.go.
//
// The appends to one file take turns likewise, under the empty name in that file.
type Turns struct {
	mu sync.Mutex
	// waiting has an entry for each name whose turn is taken, with the oldest waiter first.
	waiting map[schema.NameIn][]*turnWaiter
}

type turnWaiter struct {
	since  time.Time
	called chan struct{} // closed when the turn is its own
}

// Take waits for the turn at a name, and returns the function that ends it, however often it is called.
// If it has to wait, it first calls beforeWaiting, unless that is nil.
func (t *Turns) Take(ctx context.Context, name schema.NameIn, since time.Time, beforeWaiting func()) (end func(), _ error) {
	end = sync.OnceFunc(func() { t.pass(name) })
	w := t.join(name, since)
	if w == nil {
		return end, nil
	}
	if beforeWaiting != nil {
		beforeWaiting()
	}
	select {
	case <-w.called:
		return end, nil
	case <-ctx.Done():
	}
	if !t.leave(name, w) {
		end() // The turn has come meanwhile.
	}
	return nil, context.Cause(ctx)
}

// Yield is for the holder of a turn. It lets any older waiters have theirs first.
func (t *Turns) Yield(name schema.NameIn, since time.Time) {
	w := t.join(name, since)
	t.pass(name)
	<-w.called
}

// join returns nil if the turn was free.
func (t *Turns) join(name schema.NameIn, since time.Time) *turnWaiter {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting == nil {
		t.waiting = map[schema.NameIn][]*turnWaiter{}
	}
	queue, isTaken := t.waiting[name]
	if !isTaken {
		t.waiting[name] = nil
		return nil
	}
	w := &turnWaiter{since, make(chan struct{})}
	place := len(queue)
	for place > 0 && queue[place-1].since.After(since) {
		place--
	}
	t.waiting[name] = slices.Insert(queue, place, w)
	return w
}

// leave reports whether w was still waiting.
func (t *Turns) leave(name schema.NameIn, w *turnWaiter) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.waiting[name], w)
	if i >= 0 {
		t.waiting[name] = slices.Delete(t.waiting[name], i, i+1)
	}
	return i >= 0
}

func (t *Turns) pass(name schema.NameIn) {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.waiting[name]
	if len(queue) == 0 {
		delete(t.waiting, name)
		return
	}
	close(queue[0].called)
	t.waiting[name] = queue[1:]
}
