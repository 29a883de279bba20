package tcp

import "sync"

// A ledger holds the calls that a lane has sent. A tag is a place in it, and the
// place that was freed last is used next, while it is still in a cache.
type ledger struct {
	mu    sync.Mutex
	calls []call // the zero call where there is none
	free  []uint32
}

// reserve appends n unused tags.
func (l *ledger) reserve(tags []uint32, n int) []uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.free) < n {
		l.free = append(l.free, uint32(len(l.calls)))
		l.calls = append(l.calls, call{})
	}
	kept := len(l.free) - n
	tags, l.free = append(tags, l.free[kept:]...), l.free[:kept]
	return tags
}

func (l *ledger) enter(calls []call, tags []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, c := range calls {
		c.sent = true
		l.calls[tags[i]] = c
	}
}

func (l *ledger) take(tag uint32) (c call, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if uint64(tag) >= uint64(len(l.calls)) || l.calls[tag].op == nil {
		return call{}, false
	}
	c, l.calls[tag] = l.calls[tag], call{}
	l.free = append(l.free, tag)
	return c, true
}

// putBack is for a call whose reply was cut short, and so ended the lane.
func (l *ledger) putBack(c call) { l.enter([]call{c}, l.reserve(nil, 1)) }

// appendOpen appends the calls that have had no reply.
func (l *ledger) appendOpen(calls []call) []call {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.calls {
		if c.op != nil {
			calls = append(calls, c)
		}
	}
	return calls
}
