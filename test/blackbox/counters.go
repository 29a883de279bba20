package main

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
)

// counters adds up some metrics of the front-ends, across their restarts. They are read once a second, so the sums are lower bounds.
type counters struct {
	*run
	mu         sync.Mutex
	sums, last map[string]float64
}

// count begins to follow the series whose lines contain one of the names.
func (r *run) count(names ...string) *counters {
	k := &counters{run: r, sums: map[string]float64{}, last: map[string]float64{}}
	for _, fe := range r.frontends {
		go func() {
			for ; ; time.Sleep(second) {
				for line := range strings.Lines(fe.metrics()) {
					k.take(fe, line, names)
				}
			}
		}()
	}
	return k
}

func (k *counters) take(fe *node, line string, names []string) {
	series, text, _ := strings.Cut(strings.TrimSpace(line), " ")
	value, err := strconv.ParseFloat(text, 64)
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, name := range names {
		if id := fe.name + series; err == nil && strings.Contains(series, name) {
			if value < k.last[id] {
				k.last[id] = 0
			}
			k.sums[name] += value - k.last[id]
			k.last[id] = value
		}
	}
}

func (k *counters) sum(name string) float64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sums[name]
}

// reached notes the sums. A part that has not reached its mechanism has shown nothing, which is TROUBLE.
func (k *counters) reached(names ...string) {
	for _, name := range names {
		k.note("%s: %.0f", name, k.sum(name))
		k.guard(func() {
			if k.sum(name) == 0 {
				panic(abort(fmt.Sprint(name, " stayed at 0, so the part did not reach what it is for")))
			}
		})
	}
}

// loseTwo empties any two drives of a healthy cluster. A planted violation takes one in each enclosure but the first.
func (r *run) loseTwo() {
	r.awaitHealthy("P35")
	if !r.plant {
		r.empty(some(r, r.drives(), 2)...)
		return
	}
	for _, d := range r.drives() {
		if d.enclosure != r.enclosures[0] {
			system("find %s -name shoal.bulk -exec sh -c 'fallocate -p -o 1MiB -l 1GiB $0' {} ';'", d.dir)
			r.damaged("robbed of its data", d)
		}
	}
}
