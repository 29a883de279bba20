package pool

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// A restore would send hundreds of READs before the first answer could show which front-ends are slow, and samples
// would then wait behind them all. So bulk reads wait in the mount, and choose their front-end only when they go.
// As with TCP's slow start, the window widens while answers are prompt, and narrows while they are late.
const (
	minWindow, maxWindow = 12, 512
	// The window starts afresh after a pause of windowMemory.
	windowMemory = time.Second
	// A read gives up its place after placeLapse, so that a file which cannot be read holds up no other.
	placeLapse = 3 * time.Second
)

// A window bounds a mount's bulk reads in flight. Its zero value is ready, and safe for concurrent use.
type window struct {
	mu      sync.Mutex
	extra   float64 // places beyond minWindow
	taken   int
	leftAt  time.Time
	waiting map[Affinity]*list.List // of chan struct{}, each list in order
	turns   []Affinity              // the keys of waiting. They take turns, so no reader waits for all of another's read-ahead.
	// quickest is the least time that a read has taken. Only what one takes beyond that is spent in queues.
	quickest time.Duration
}

// enter waits for a place. The caller must call leave, unless ctx has ended.
func (w *window) enter(ctx context.Context, affinity Affinity) (leave func(isAnswered bool), err error) {
	if err := w.await(ctx, affinity); err != nil {
		return nil, err
	}
	began := time.Now()
	lapse := time.AfterFunc(placeLapse, func() { w.leave(placeLapse) })
	return func(isAnswered bool) {
		switch {
		case !lapse.Stop():
		case isAnswered:
			w.leave(max(time.Since(began), 1))
		default:
			w.leave(0)
		}
	}, nil
}

func (w *window) await(ctx context.Context, affinity Affinity) error {
	w.mu.Lock()
	if w.taken == 0 && time.Since(w.leftAt) > windowMemory {
		w.extra = 0
	}
	if w.hasRoom() {
		w.taken++
		w.mu.Unlock()
		return nil
	}
	admitted := make(chan struct{})
	queue := w.queueOf(affinity)
	place := queue.PushBack(admitted)
	w.mu.Unlock()

	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	select {
	case <-admitted:
		w.taken--
		w.admit()
	default:
		queue.Remove(place)
	}
	return context.Cause(ctx)
}

func (w *window) hasRoom() bool { return w.taken < minWindow+int(w.extra) }

func (w *window) queueOf(affinity Affinity) *list.List {
	if w.waiting == nil {
		w.waiting = map[Affinity]*list.List{}
	}
	if w.waiting[affinity] == nil {
		w.waiting[affinity] = list.New()
		w.turns = append(w.turns, affinity)
	}
	return w.waiting[affinity]
}

// leave gives back a place. took is 0 for a read that had no answer.
func (w *window) leave(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if took > 0 && (w.quickest == 0 || took < w.quickest) {
		w.quickest = took
	}
	switch {
	case took > w.quickest+lateAfter || took > overdueAfter:
		w.extra = max(w.extra-1, 0)
	case took > 0 && len(w.turns) > 0:
		w.extra = min(w.extra+0.5, maxWindow-minWindow)
	}
	w.taken--
	w.leftAt = time.Now()
	w.admit()
}

func (w *window) admit() {
	for w.hasRoom() && len(w.turns) > 0 {
		affinity := w.turns[0]
		w.turns = w.turns[1:]
		queue := w.waiting[affinity]
		if queue.Len() > 0 {
			close(queue.Remove(queue.Front()).(chan struct{}))
			w.taken++
		}
		if queue.Len() > 0 {
			w.turns = append(w.turns, affinity)
		} else {
			delete(w.waiting, affinity)
		}
	}
}
