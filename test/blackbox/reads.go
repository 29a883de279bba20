package main

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"
)

// remembers is a planted violation: a reader now and then passes off its first answer about a key as its latest.
func (r *run) remembers(act func(*client)) func(*client) {
	first := map[string]Step{}
	return func(c *client) {
		act(c)
		for i, s := range c.last.Steps {
			if _, ok := first[s.Key]; !ok {
				first[s.Key] = s
			} else if r.plant && c.rng.IntN(50) == 0 {
				c.last.Steps[i] = first[s.Key]
			}
		}
	}
}

// popular has readers at two front-ends read the same places, while writers change those through any.
func popular(r *run) {
	r.up(r.stormy())
	k := r.count("fs_shared_read_bytes")
	l, c := r.lightLoad(), r.steady("setup")
	weights := &blockFile{name: "weights", blocks: 24, length: 192 * KiB, handle: must(c.create(r.top, "weights", guarded))}
	insist(c.save(weights.handle, 0, make([]byte, weights.blocks*weights.length), fileSync))
	l.files = append(l.files, &blockFile{name: weights.name, blocks: 5, length: weights.length, handle: weights.handle})
	for range 2 {
		l.spawn(l.patient("updater"), 100, func(c *client) { l.writeBlock(c, weights, c.rng.IntN(weights.blocks)) })
	}
	const model = "hot/k0"
	l.spawn(l.patient("publisher"), 600, func(c *client) { l.put(c, model, 2*MiB+l.versions.Add(1), version{}) })
	for i := range 10 {
		l.spawn(l.patient("rank").at(r.frontends[i%2]), 40, r.remembers(func(c *client) {
			if c.rng.IntN(8) == 0 {
				l.reread(c, model).Proves = "P320"
				return
			}
			first := c.rng.IntN(weights.blocks)
			l.readBlocks(c, weights, first, 1+c.rng.IntN(min(5, weights.blocks-first)), c.rng.IntN(3) == 0).Proves = "P320"
		}))
	}
	m := r.mount("mount")
	for range 3 {
		p := m.process()
		l.spawn(r.client("mounted"), 60, func(c *client) {
			block, got := c.rng.IntN(weights.blocks), Result{}
			err := c.call(fmt.Sprint("open and read block ", block), func() error {
				return p.using("weights", os.O_RDONLY|syscall.O_DIRECT, func(f file) (err error) {
					got, err = f.on(Call{Name: "pread", Off: int64(block * weights.length), Len: 4 * KiB})
					return err
				})
			})
			if c.judged(err, "TIMEDOUT") && c.expect("P320", len(got.Data) == 4*KiB, "a short read", c.last) {
				v, bad := valueOf(weights.key(block), got.Data)
				if c.last.Proves = "P320"; c.expect("P320", bad == "", "%s holds %s", weights.key(block), bad, c.last) {
					c.step(Step{Key: weights.key(block), Need: is, Old: v})
				}
			}
		})
	}
	// A stranger is shut out of a file whose bytes its front-end is sharing.
	secret := content("secret", 0, 2*MiB)
	h := must(c.writeFile(r.top, "secret", secret))
	stranger := r.steady("stranger").at(r.frontends[0]).as(1000)
	l.spawn(r.steady("keeper"), 300, func(c *client) {
		insist(c.chmod(h, 0o644))
		for range 5 {
			p, _, err := stranger.read(h, 0, MiB)
			c.expect("P321", err == nil && differ(p, secret[:MiB]) == "", "a public file gives %v", err, stranger.last)
		}
		insist(c.chmod(h, unless(r.plant, 0o600, 0o644)))
		_, _, err := stranger.read(h, 0, MiB)
		c.expect("P321", answered(err, "ACCES"), "a private file gives %v", err, c.last, stranger.last)
	})
	r.storms(m)
	l.finish("P320")
	k.reached("fs_shared_read_bytes")
}

// restack writes samples one at a time, and waits until they have been copied together.
func restack(r *run) {
	r.up(shape{enclosures: 6})
	k := r.count(`"restack"`, `"clean"`)
	l, c := r.prepareLoad(), r.steady("writer")
	var total int64
	for range 500 {
		size := 64*KiB + c.rng.Int64N(600*KiB)
		total += size
		insist(l.deposit(c, size))
	}
	// These lie among the samples, and are changed in place meanwhile.
	var labels []*blockFile
	for i := range 20 {
		f := &blockFile{name: fmt.Sprint("label", i), blocks: 100, length: 2 * KiB}
		f.handle = must(c.create(r.top, f.name, guarded))
		insist(c.writeSync(f.handle, 0, make([]byte, f.blocks*f.length)))
		labels = append(labels, f)
		insist(l.deposit(c, 100*KiB+int64(i)))
	}
	r.mustTool("project", "add", "/"+bucket)
	r.mustTool("snapshot", "create", "/"+bucket, "before")
	samples := slices.Clone(l.kept)
	l.spawn(l.patient("relabeller"), 300, func(c *client) {
		f := labels[c.rng.IntN(len(labels))]
		l.writeBlock(c, f, c.rng.IntN(4))
		l.readBlocks(c, f, 0, f.blocks, false).Proves = "P322"
	})
	l.spawn(l.patient("eraser"), 8000, func(c *client) { l.erase(c) })
	l.spawn(l.patient("loader"), 50, func(c *client) { l.reread(c, l.someKept(c, false)).Proves = "P322" })
	copied := func() float64 { return k.sum(`"restack"`) + k.sum(`"clean"`) }
	// A front-end fails as soon as it is seen to copy, until three have.
	for failed, before := 0, 0.0; !r.plant && r.now() < 13*time.Minute && (k.sum(`"restack"`) == 0 || r.now() < 370*second+stormSeconds()); time.Sleep(200 * time.Millisecond) {
		if now := copied(); now > before && r.now() > 4*time.Minute && failed < 3 {
			failed++
			lasting(r.between(second, 8*second), pick(r, []func(string, ...*node) func(){r.kill, r.freeze})("front-end", some(r, r.frontends, 2)...))
			r.awaitServing(r.frontends...)
		}
		before = copied()
	}
	r.note("of %d bytes of samples, %.0f had been restacked and %.0f cleaned at %s", total, k.sum(`"restack"`), k.sum(`"clean"`), seconds(r.now()))
	time.Sleep(unless(r.plant, 10*second, 0))
	r.loseTwo()
	l.verify("P4 P322")
	if r.plant {
		return
	}
	for _, key := range samples {
		data, err := c.readFile(r.top, ".snapshot/before/"+key)
		c.expect("P120 P322", err == nil && len(data) >= 64*KiB && differ(data, object(key, int64(len(data)))) == "", "the snapshot's %s is wrong: %v", key, err, c.last)
	}
	l.finish("P322")
	k.reached(`"restack"`)
}

// oneCopy leaves a front-end and its readers with a few enclosures, which the other front-ends cannot reach.
// Those replace the enclosures' copies and write on. Whatever the first still answers must be current.
func oneCopy(r *run) {
	r.up(shape{enclosures: 7, frontends: 4})
	l := r.startLoad()
	alone, rest := r.frontends[0], r.frontends[1:]
	for range 6 {
		l.spawn(r.client("lookout").at(alone).givingUp(400*time.Millisecond, false), 5, r.remembers(func(c *client) {
			if key := hotKeys[c.rng.IntN(8)]; c.rng.IntN(3) == 0 {
				l.scan(c)
			} else {
				e, err := c.lookup(l.hot, key[len("hot/"):])
				if err != nil || e.known {
					c.sawSize(key, e.size, err)
				}
			}
			c.last.Proves = "P315"
		}))
	}
	for round := range 6 {
		order := some(r, r.enclosures, len(r.enclosures))
		n := 1 + round%2
		var mends []func()
		thaw := func() {}
		if round%3 == 2 { // it sleeps through the replacement, and wakes with only the old copies in reach
			thaw = r.freeze("front-end", alone)
		}
		// In odd rounds it also reaches one enclosure of the other side, which makes three.
		for _, e := range order[n+round%2:] {
			mends = append(mends, r.cut(alone, "one enclosure", e.ip, bothWays))
		}
		for _, fe := range rest {
			for _, e := range order[:n] {
				mends = append(mends, r.cut(fe, "one enclosure", e.ip, bothWays))
			}
		}
		time.Sleep(5 * second)
		thaw()
		time.Sleep(3 * second)
		for _, mend := range mends {
			mend()
		}
		r.awaitServing(r.frontends...)
		r.awaitHealthy("P35 P315")
	}
	// The manual admits that this stops all requests. It must lose nothing, and end when one enclosure is back.
	r.mayFail.Store(true)
	three := some(r, r.enclosures, 3)
	var restarts []func()
	for _, e := range three {
		restarts = append(restarts, r.freeze("enclosure", e.node))
	}
	restarts = append(restarts, r.kill("front-end", alone))
	time.Sleep(8 * second)
	for _, restart := range restarts {
		restart()
	}
	r.awaitServing(r.frontends...)
	r.awaitHealthy("P316")
	l.finish("P315 P316")
}

// throng has every front-end change the same few pages: those of one young directory, and of one small file.
func throng(r *run) {
	r.up(shape{frontends: 6, enclosures: 4 + int(r.Seed/2%3), disks: true})
	r.mayRefuse.Store(true)
	k := r.count("cell_conflicts", "cell_swaps")
	l, c := r.lightLoad(), r.steady("setup")
	tally := &blockFile{name: "tally", blocks: 24, length: 32, handle: must(c.create(r.top, "tally", guarded))}
	insist(c.truncate(tally.handle, int64(tally.blocks*tally.length)))
	l.files = append(l.files, tally)
	for i := range 12 {
		fe := r.frontends[i%len(r.frontends)]
		l.spawn(l.patient("counter").at(fe), 8, func(c *client) {
			l.writeBlock(c, tally, 2*i+c.rng.IntN(2))
		})
		l.spawn(l.patient("creator").at(fe), 20, func(c *client) {
			if l.deposit(c, 1+c.rng.Int64N(200)); c.rng.IntN(3) > 0 {
				l.erase(c)
			}
		})
	}
	for range 3 {
		l.spawn(l.patient("watcher"), 20, r.remembers(func(c *client) { l.readBlocks(c, tally, 0, tally.blocks, false).Proves = "P317" }))
	}
	// Of the rivals for a new name, exactly one makes it.
	var rivals []*client
	for _, fe := range r.frontends {
		rivals = append(rivals, l.patient("rival").at(fe))
	}
	claims := must(c.mkdir(r.top, "claims"))
	l.spawn(r.client("starter"), 30, func(*client) {
		name, errs := fmt.Sprint("n", l.versions.Add(1)), make([]error, len(rivals))
		r.together(len(rivals), func(i int) {
			_, errs[i] = rivals[i].symlink(claims, name+unless(r.plant, "", fmt.Sprint(i)), rivals[i].name)
		})
		won, lost, ops := 0, 0, []any{}
		for i, err := range errs {
			if ops = append(ops, rivals[i].last); err == nil {
				won++
			} else if answered(err, "EXIST") {
				lost++
			}
		}
		r.expect("P318", won == 1 || won == 0 && lost < len(rivals), "%d rivals made one name", append([]any{won}, ops...)...)
	})
	for end := r.now() + stormSeconds(); r.now() < end; r.breathe() {
		if r.rng.IntN(2) == 0 {
			r.storm(nil)
		} else {
			mend := r.slowDisks(r.between(5*time.Millisecond, 60*time.Millisecond), some(r, r.drives(), 4)...)
			time.Sleep(r.between(second, 3*second))
			r.powerCut(some(r, r.enclosures, 1+r.rng.IntN(len(r.enclosures))), some(r, r.frontends, r.rng.IntN(len(r.frontends)))...)()
			mend()
		}
		r.awaitServing(r.frontends...)
		r.awaitHealthy("P35 P317")
	}
	r.empty(some(r, r.drives(), 2)...)
	l.finish("P4 P317")
	k.reached("cell_conflicts")
}
