package rpc

import "sync"

// maxIdleWorkers bounds the stacks that no call is paying for.
const maxIdleWorkers = 1024

// Workers are goroutines that outlive their calls, because a new one would grow
// its stack several times on the way down to the fabric. The last to go idle is
// the first to be used, while its stack is still in a cache.
type workers struct {
	mu   sync.Mutex
	idle []chan *slot
	era  int // a worker ends with the era in which it was started
}

func (w *workers) start(s *slot) {
	w.mu.Lock()
	if last := len(w.idle) - 1; last >= 0 {
		inbox := w.idle[last]
		w.idle = w.idle[:last]
		w.mu.Unlock()
		inbox <- s
		return
	}
	era := w.era
	w.mu.Unlock()
	go w.work(s, era)
}

func (w *workers) work(s *slot, era int) {
	for inbox := make(chan *slot, 1); s != nil; s = <-inbox {
		s.conn.run(s)
		if !w.rest(inbox, era) {
			return
		}
	}
}

func (w *workers) rest(inbox chan *slot, era int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if era != w.era || len(w.idle) == maxIdleWorkers {
		return false
	}
	w.idle = append(w.idle, inbox)
	return true
}

// dismiss ends the workers that exist now, so that an unused server leaves nothing behind.
func (w *workers) dismiss() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, inbox := range w.idle {
		close(inbox)
	}
	w.idle = nil
	w.era++
}
