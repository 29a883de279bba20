package main

import (
	"fmt"
	"path"
	"time"
)

// saveShard writes a large file as a rank of a checkpoint does, in aligned pieces of 1 MiB, and deletes an older file.
func (l *load) saveShard(c *client) {
	key, size := fmt.Sprintf("ledger/%s-%d", c.name, l.versions.Add(1)), int64(2+c.rng.IntN(7))*MiB+c.rng.Int64N(2)*c.rng.Int64N(MiB)
	var err error
	switch c.rng.IntN(4) {
	case 0:
		err = l.put(c, key, size, version{})
	case 1:
		err = l.putInParts(c, key, size, version{})
	default:
		var h handle
		if h, err = c.create(l.ledger, path.Base(key), unchecked); err == nil {
			for data, at := object(key, size), 0; at < len(data) && err == nil; at += MiB {
				err = c.writeSync(h, int64(at), data[at:min(at+MiB, len(data))])
			}
		}
		if c.judged(err) {
			c.step(Step{Key: key, Sets: true, New: size})
		}
	}
	if err == nil {
		l.keep(key)
	}
	l.booksMu.Lock()
	tooMany := len(l.kept) > 150
	l.booksMu.Unlock()
	if tooMany {
		l.erase(c)
	}
}

// ragged gives a third of ten enclosures slow links, and others every few seconds, so that stripes skip columns.
func ragged(r *run) {
	r.up(shape{enclosures: 10})
	r.mayRefuse.Store(true)
	k := r.count("stripe_skipped_bytes", "stripe_flat_bytes", "stripe_detour_bytes", "tree_moves")
	l := r.lightLoad()
	for range 8 {
		l.spawn(r.client("rank").failingOver(20*second, false), 400, l.saveShard)
	}
	for range 2 {
		l.spawn(r.client("restorer").failingOver(20*second, false), 200, func(c *client) {
			if key := l.someKept(c, false); key != "" {
				l.reread(c, key).Proves = "P301 P302"
			}
		})
	}
	unevenly := func(f func()) {
		var mends []func()
		for _, e := range some(r, r.enclosures, 1+r.rng.IntN(3)) {
			mends = append(mends, r.throttle("enclosure", e.node, pick(r, []string{"8mbit", "16mbit", "40mbit"})))
		}
		f()
		for _, mend := range mends {
			mend()
		}
	}
	for round := range 3 {
		for range 4 {
			fail := pick(r, []func(string, ...*node) func(){r.kill, r.freeze})
			r.serving("P300", func() {
				unevenly(func() {
					time.Sleep(r.between(3*second, 5*second))
					lasting(r.between(0, second), fail("front-end", pick(r, r.frontends)))
				})
			})
			r.awaitServing(r.frontends...)
		}
		if r.loseTwo(); round == 1 {
			unevenly(func() { l.verify("P4 P301") })
		} else {
			l.verify("P4 P301")
		}
		if r.plant {
			return
		}
	}
	l.finish("P301")
	k.reached("stripe_skipped_bytes", "stripe_flat_bytes")
	r.note("detours: %.0f bytes; pages moved: %.0f", k.sum("stripe_detour_bytes"), k.sum("tree_moves"))
}
