package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

func crowd(r *run) {
	r.up(shape{frontends: 4, format: []string{"--buffer-size", "12MiB"}})
	l := r.prepareLoad()
	r.smallWrites()
	r.oneDirectory()
	r.rivals()
	r.oneName(l)
	r.pauseWhileBufferFills(l)
	r.awaitHealthy("P35")
	r.fsck()
}

func sortedEntries(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int { return strings.Compare(a.name, b.name) })
	return entries
}

func names(entries []entry) (list []string) {
	for _, e := range sortedEntries(entries) {
		list = append(list, e.name)
	}
	return list
}

// received is how many bytes the router has passed to a node.
func received(n *node) int64 {
	return must(strconv.ParseInt(strings.TrimSpace(system("ip netns exec router cat /sys/class/net/%s/statistics/tx_bytes", n.name)), 10, 64))
}

// smallWrites overwrites pages of a large file. To read, modify and write a stripe, a front-end would fetch at least the old data and two parities.
func (r *run) smallWrites() {
	const n, size = 100, 4 * KiB
	fe := r.frontends[0]
	c, want := r.client("patcher").at(fe), content("patched", 0, 32*MiB)
	h := must(c.writeFile(r.top, "patched", want))
	fetched := int64(len(want))
	for batch := range 8 { // the least counts, since upkeep adds to some
		before := received(fe)
		for i := range n {
			off := c.rng.IntN(len(want)/size) * size
			copy(want[off:], content("patch", int64(batch*n+i), size))
			insist(c.writeSync(h, int64(off), want[off:off+size]))
		}
		fetched = min(fetched, (received(fe)-before)/n-size)
	}
	r.note("for each write of 4 KiB, its front-end received %d bytes more", fetched)
	r.expect("P16", fetched < 3*size, "a front-end fetches %d bytes for each write of 4 KiB", fetched)
	bad := differ(must(c.at(r.frontends[1]).readAll(h)), want)
	r.expect("P5", bad == "", "the patched file has %s", bad, c.last)
}

// oneDirectory has a crowd create files in directories of their own, and then in one, while a front-end dies.
func (r *run) oneDirectory() {
	const writers = 300
	c := r.client("lister")
	shared := must(c.mkdir(r.top, "checkpoint"))
	var mu sync.Mutex
	var made []string
	storm := func(round int, apart bool, fault func()) float64 {
		var count atomic.Int64
		began := time.Now()
		r.together(writers+1, func(i int) {
			if i == writers {
				fault()
				return
			}
			c, dir := r.client("rank").at(r.frontends[i%len(r.frontends)]).failingOver(8*second, false), shared
			if apart {
				dir = must(c.mkdir(r.top, c.name))
			}
			for n := 0; time.Since(began) < 4*second && n < 100; n++ {
				name := fmt.Sprint("shard", round, "-", i, "-", n)
				_, err := c.create(dir, name, guarded)
				if count.Add(1); r.expect("P15 P36", err == nil, "a create in a crowd fails", c.last) && !apart {
					mu.Lock()
					made = append(made, name)
					mu.Unlock()
				}
				c.at(c.from)
			}
		})
		return float64(count.Load()) / time.Since(began).Seconds()
	}
	apart, together := storm(0, true, func() {}), storm(1, false, func() {})
	r.note("%d writers created %.0f files a second in directories of their own, and %.0f in one", writers, apart, together)
	r.expect("P15", together > apart/4, "one directory takes %.0f creates a second, and separate ones %.0f", together, apart)
	storm(2, false, func() {
		time.Sleep(second)
		lasting(second, r.kill("front-end", pick(r, r.frontends)))
	})
	r.awaitServing(r.frontends...)
	slices.Sort(made)
	listed := names(must(c.readdir(shared, 32*KiB)))
	r.expect("P15 P51", slices.Equal(listed, made), "%d files were created, and READDIRPLUS lists %d", len(made), len(listed))
	listed = names(must(c.list(bucket+"/checkpoint/", "/", 1000)))
	r.expect("P15 P51", slices.EqualFunc(listed, made, func(key, name string) bool { return key == "checkpoint/"+name }), "%d files were created, and S3 lists %d", len(made), len(listed))
}

// rivals race for one name in each of the ways that must have one winner.
func (r *run) rivals() {
	const n = 8
	var cs []*client
	for i := range n {
		cs = append(cs, r.client("rival").at(r.frontends[i%len(r.frontends)]))
	}
	for round := range 180 {
		s := cs[0].newScene(fmt.Sprint("rivals", round))
		var winners atomic.Int32
		r.together(n, func(i int) {
			c, err := cs[i], error(nil)
			switch way := []int{round % 6, c.rng.IntN(4)}[round/6%2]; way {
			case 0:
				_, err = c.create(s.dir, "n", exclusive)
			case 1:
				_, err = c.mkdir(s.dir, "n")
			case 2:
				err = c.link(s.spare, s.dir, "n")
			case 3:
				err = c.ask("PUT", s.key+"n", []byte(c.name), "If-None-Match: *")
			case 4:
				err = c.rename(s.dir, "f", s.sub, c.name)
			case 5: // each would put the other's directory inside its own
				if m, _ := c.lookup(s.dir, "m"); i%2 == 0 {
					err = c.rename(s.dir, "m", s.sub, "m")
				} else if err = status("NOENT"); m.handle != "" {
					err = c.rename(s.dir, "d", m.handle, "d")
				}
			}
			if err == nil {
				winners.Add(1)
			}
		})
		a := []any{winners.Load()}
		for _, c := range cs {
			a = append(a, c.last)
		}
		r.expect("P43 P57", winners.Load() == 1, "a race for one name has %d winners", a...)
	}
}

// oneName has many clients rename onto one name, as every rank that publishes "latest" would. None may starve.
func (r *run) oneName(l *load) {
	const writers = 64
	slowest := make([]*Op, writers)
	var refusals atomic.Int32
	deadline := time.Now().Add(20 * second)
	r.together(writers+2, func(i int) {
		c := r.client("publisher").at(r.frontends[i%len(r.frontends)])
		for n := 0; time.Now().Before(deadline); n++ {
			if i >= writers {
				data, err := c.get(bucket + "/hot/k0-0")
				if n > 0 && c.judged(err) {
					c.whole("hot/k0-0", int64(len(data)), data, c.last)
				}
				r.expect("P6", !missing(err), "a name that is only ever replaced is missing", c.last)
				continue
			}
			size := 1 + l.versions.Add(1)%400
			must(c.writeFile(l.staging, c.name, object("hot/k0-0", size)))
			r.expect("P28", c.rename(l.staging, c.name, l.hot, "k0-0") == nil, "a rename onto a busy name fails", c.last)
			if refusals.Add(int32(len(c.last.Tries) - 1)); slowest[i] == nil || took(c.last) > took(slowest[i]) {
				slowest[i] = c.last
			}
		}
	})
	worst := slices.MaxFunc(slices.DeleteFunc(slowest, func(op *Op) bool { return op == nil }), func(a, b *Op) int { return int(took(a) - took(b)) })
	r.note("of %d clients that rename onto one name, the slowest took %s s and %d tries; %d tries were refused in all", writers, seconds(took(worst)), len(worst.Tries), refusals.Load())
	r.expectDespite("X21", "P28", took(worst) < longestGap, "a rename onto a busy name starved, while others got through", worst)
}

func took(op *Op) time.Duration { return op.End - op.Start }

// pauseWhileBufferFills is the third failure at scale of the requirements.
func (r *run) pauseWhileBufferFills(l *load) {
	for i := range 12 {
		l.spawn(l.client("redoer").givingUp(0, i%2 == 0), 0, l.redoer())
		l.spawn(l.patient("flooder"), 0, func(c *client) {
			if l.deposit(c, 30*KiB+c.rng.Int64N(30*KiB)) == nil && c.rng.IntN(10) > 0 {
				l.erase(c)
			}
		})
	}
	l.spawn(l.patient("scribbler"), 2, l.scribble)
	l.spawn(l.patient("scanner"), 2, l.scan)
	time.Sleep(second)
	thaw := r.freeze("front-end", r.frontends[:2]...)
	r.serving("P17 P30", func() { time.Sleep(15 * second) })
	out, _ := r.tool("status")
	for line := range strings.Lines(out) {
		if strings.HasPrefix(line, "Buffer") {
			r.note("after a pause of 15 s: %s", strings.Join(strings.Fields(line), " "))
		}
	}
	thaw()
	time.Sleep(3 * second)
	l.stop()
	l.verify("P17")
}
