package main

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// starve puts a front-end on one core, beside a busy loop that gets about fifteen times as much of it.
func (r *run) starve(fe *node) (mend func()) {
	var all, one unix.CPUSet
	insist(unix.SchedGetaffinity(0, &all))
	core := 0
	for i, word := range all {
		if word != 0 {
			core = 64*i + bits.Len64(uint64(word)) - 1
		}
	}
	one.Set(core)
	set := func(cores *unix.CPUSet, nice int) {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", fe.cmd.Process.Pid))
		for _, thread := range threads {
			id, _ := strconv.Atoi(filepath.Base(thread))
			unix.SchedSetaffinity(id, cores)
			unix.Setpriority(unix.PRIO_PROCESS, id, nice)
		}
	}
	hog := exec.Command("taskset", "-c", fmt.Sprint(core), "sh", "-c", "while :; do :; done")
	insist(hog.Start())
	set(&one, 12)
	return r.fault("front-end starved of CPU", []*node{fe}, func() {
		hog.Process.Kill()
		hog.Wait()
		set(&all, 0)
	})
}

// writeAhead sends all the WRITEs of a file before it reads any answer, as Linux does, and sends those that got none again.
func (c *client) writeAhead(h handle, data []byte, next func() *node) bool {
	type call struct {
		op   *Op
		wire []byte
	}
	open := map[uint32]call{}
	for at := 0; at < len(data); at += MiB {
		what, args := writeCall(h, int64(at), data[at:min(at+MiB, len(data))], fileSync)
		wire := c.encode(what, args)
		open[c.xid] = call{c.begin("nfs " + what + ", sent ahead"), wire}
	}
	began := c.now()
	for ; len(open) > 0; time.Sleep(10 * time.Millisecond) {
		if !c.expect("P28 P35", c.now()-began < persistence, "a client that kept trying got no answer", c.last) {
			return false
		}
		fe := next()
		k, err := c.connect(fe, nfsPort)
		if err != nil {
			continue
		}
		var wires net.Buffers
		for _, o := range open {
			wires, o.op.Tries = append(wires, o.wire), append(o.op.Tries, Try{Node: fe.name, Sent: c.now()})
		}
		k.SetDeadline(time.Now().Add(c.patience))
		sent := make(chan bool)
		go func() { wires.WriteTo(k); close(sent) }()
		for range len(open) {
			var d decoder
			if d, err = k.record(); err != nil {
				break
			}
			head := d
			xid := head.u32()
			o, ok := open[xid]
			if !c.expect("P308", ok, "an answer to a call that is not open", c.last) {
				return false
			}
			t := &o.op.Tries[len(o.op.Tries)-1]
			t.End, t.Answered, o.op.End = c.now(), true, c.now()
			answer := d.results()
			if c.conclude(o.op, answer); busy(answer) {
				continue
			} else if delete(open, xid); !c.judged(answer) {
				c.drop(fe, nfsPort, false)
				return false
			}
		}
		if err != nil {
			c.tally("connections ended among WRITEs")
			c.drop(fe, nfsPort, false)
		}
		<-sent
	}
	c.expect("P28 P35", c.now()-began < persistence+lastTry, "a client that kept trying got its answers too late", c.last)
	return true
}

// saveAhead writes a large file by writeAhead.
func (l *load) saveAhead(c *client, next func() *node) {
	key, size := fmt.Sprintf("ledger/%s-%d", c.name, l.versions.Add(1)), int64(3+c.rng.IntN(4))*MiB+c.rng.Int64N(KiB)
	h, err := c.create(l.ledger, key[len("ledger/"):], unchecked)
	if !c.judged(err) {
		return
	}
	data := object(key, size)
	if c.spanning("nfs save "+key, func() error {
		if !c.writeAhead(h, data[:len(data)-unless(c.plant && c.rng.IntN(10) == 0, 0, MiB)], next) {
			return errNoAnswer
		}
		return nil
	}) {
		c.last.Outcome = acked
		c.step(Step{Key: key, Sets: true, New: size})
		l.keep(key)
	}
}

// thin reads an old file, and deletes one if there are many.
func (l *load) thin(c *client, proves string) {
	l.booksMu.Lock()
	n := len(l.kept)
	l.booksMu.Unlock()
	if n > 120 {
		l.erase(c)
	} else if key := l.someKept(c, false); key != "" && c.rng.IntN(10) == 0 {
		l.reread(c, key).Proves = proves
	}
}

// shedding puts ranks behind a balancer that looks at /healthz, and makes one front-end after another slow.
func shedding(r *run) {
	r.up(shape{frontends: 5, frontend: []string{"--behind-balancer", "--shed-forcibly"}})
	r.mayRefuse.Store(true)
	k := r.count("shed_connections", "shed_returns")
	l := r.lightLoad()
	var health [5]atomic.Int32
	for i, fe := range r.frontends {
		go func() {
			for ; ; time.Sleep(200 * time.Millisecond) {
				health[i].Store(int32(fe.adminStatus("/healthz")))
			}
		}()
	}
	var turn, deals atomic.Int32
	// balanced keeps a client at its front-end for as long as its connection lasts.
	balanced := func(c *client, port string) *node {
		for try := 0; c.conns[net.JoinHostPort(c.pinned.ip, port)] == nil && try < 5; try++ {
			if i := int(turn.Add(1)) % 5; health[i].Load() == 200 {
				c.pinned = r.frontends[i]
				break
			}
		}
		return c.pinned
	}
	// The manual's rules need fellows that are busy, and more than a few slow hosts. So all links are limited, and the ranks never pause.
	limit := func(fe *node, rate string) {
		system("tc -n router qdisc replace dev %s root tbf rate %s burst 32k latency 200ms", fe.netns, rate)
	}
	for _, fe := range r.frontends {
		limit(fe, "120mbit")
	}
	for i := range 40 {
		c := r.client("rank").at(r.frontends[i%5]).failingOver(25*second, false)
		deal := int32(0)
		l.spawn(c, 1, func(c *client) {
			if now := deals.Load(); now != deal {
				c.drop(c.pinned, nfsPort, false)
				c.drop(c.pinned, s3Port, false)
				deal = now
			}
			if i%2 == 0 {
				balanced(c, nfsPort)
				l.saveAhead(c, func() *node { return balanced(c, nfsPort) })
				return
			}
			key, size := fmt.Sprintf("ledger/%s-%d", c.name, l.versions.Add(1)), 5*MiB+c.rng.Int64N(2*MiB)
			balanced(c, s3Port)
			c.numbers = true
			err := l.putInParts(c, key, size, version{})
			if c.numbers = false; err == nil {
				l.keep(key)
			}
		})
	}
	l.spawn(r.steady("thinner"), 20, func(c *client) { l.thin(c, "P306") })
	for range 2 {
		l.spawn(r.client("hasty").givingUp(0, true), 40, hastily(l.contend))
	}
	time.Sleep(8 * second)
	for round, fe := range some(r, r.frontends, 4) {
		i, other := slices.Index(r.frontends, fe), r.frontends[(slices.Index(r.frontends, fe)+1)%5]
		var mend func()
		if r.plant { // a fault is claimed that is not there
			mend = func() {}
		} else if round%2 == 0 {
			limit(fe, "32mbit")
			mend = r.fault("front-end throttled", []*node{fe}, func() { limit(fe, "120mbit") })
		} else {
			mend = r.starve(fe)
		}
		said404, stoodAside := false, false
		r.serving("P305", func() {
			for end := r.now() + 22*second; r.now() < end; time.Sleep(200 * time.Millisecond) {
				said404 = said404 || health[i].Load() == 404
				aside := 0
				for _, each := range r.frontends {
					if strings.Contains(each.metrics(), "\nshoal_shed_aside 1") {
						aside, stoodAside = aside+1, stoodAside || each == fe
					}
				}
				if aside > 1 {
					r.tally("moments with two front-ends aside")
				}
			}
			lasting(r.between(0, 2*second), pick(r, []func(string, ...*node) func(){r.kill, r.freeze})("front-end", other))
		})
		r.note("round %d: %s said 404: %v, and stood aside: %v", round, fe.name, said404, stoodAside)
		r.expect("P307", said404, "%s was far slower than the others for 22 s, and its /healthz never said 404", fe.name)
		r.expect("P309", stoodAside || round%2 == 0, "%s was short of CPU for 22 s, and did not stand aside", fe.name)
		if mend(); r.plant && round == 1 {
			mend = r.freeze("front-end", fe)
			time.Sleep(2 * second)
		}
		r.expect("P310", within(40*second, func() bool { return health[i].Load() == 200 }), "%s is well again, and its /healthz says %d", fe.name, health[i].Load())
		r.awaitServing(other)
		// A balancer moves nobody back, so the clients are dealt out afresh.
		deals.Add(1)
		time.Sleep(5 * second)
		if r.plant && round == 1 {
			mend()
			break
		}
	}
	for _, fe := range r.frontends {
		system("tc -n router qdisc del dev %s root", fe.netns)
	}
	r.empty(some(r, r.drives(), 2)...)
	l.finish("P306 P308")
	refusals := 0
	for _, op := range r.Ops {
		if op.Answer == "503 ServiceUnavailable" && strings.Contains(op.What, "partNumber") {
			refusals++
		}
	}
	r.note("%d parts were refused; %.0f hosts came straight back", refusals, k.sum("shed_returns"))
	k.reached("shed_connections")
}

// holders says which front-ends have each floating address on a device.
func (r *run) holders() map[string][]string {
	held := map[string][]string{}
	for _, fe := range r.frontends {
		var devices []struct{ Addr_info []struct{ Local string } }
		json.Unmarshal([]byte(system("ip -n %s -j -4 addr", fe.netns)), &devices)
		for _, d := range devices {
			for _, a := range d.Addr_info {
				if strings.HasPrefix(a.Local, "10.4.8.") {
					held[a.Local] = append(held[a.Local], fe.name)
				}
			}
		}
	}
	return held
}

// floating gives the clients only floating addresses. The first sixteen have NFS ranks, and the last four the mixed load.
func floating(r *run) {
	system(`ip link add lan type bridge; ip addr add 10.4.0.1/16 dev lan; ip link set lan up; ip route add local 10.4.1.0/24 dev lo`)
	r.up(shape{frontends: 4, frontend: []string{"--floating-interface", "lan", "--floating-check", "10.4.0.1"}, wire: func(i int, fe *node) {
		system(`ip link add %[1]s type veth peer name lan netns %[1]s; ip link set %[1]s master lan up
			ip -n %[1]s addr add 10.4.0.%[2]d/16 dev lan; ip -n %[1]s link set lan up`, fe.name, 10+i)
	}})
	r.mayRefuse.Store(true)
	k := r.count("floating_moves", "shed_connections")
	r.mustTool("address", "add", "10.4.8.1-10.4.8.20")
	var pool []*node
	for i := range 20 {
		pool = append(pool, &node{name: fmt.Sprint("10.4.8.", i+1), ip: fmt.Sprint("10.4.8.", i+1)})
	}
	settles := func(limit time.Duration) {
		var held map[string][]string
		r.expect("P311", within(limit, func() bool {
			held = r.holders()
			return !slices.ContainsFunc(pool, func(a *node) bool { return len(held[a.ip]) != 1 })
		}), "at %s, not every address has one holder: %v", seconds(r.now()), held)
	}
	if r.plant { // an address gets two holders
		system("ip -n fe0 addr add 10.4.8.1/32 dev lo; ip -n fe1 addr add 10.4.8.1/32 dev lo")
		settles(5 * second)
		system("ip -n fe0 addr del 10.4.8.1/32 dev lo; ip -n fe1 addr del 10.4.8.1/32 dev lo")
	}
	settles(20 * second)
	r.addresses, r.clientIP = pool[16:], func(n int32) net.IP { return net.IPv4(10, 4, 1, byte(1+n%250)) }
	l := r.startLoad()
	var lastAck [16]atomic.Int64
	var flatOut atomic.Bool
	for i, a := range pool[:16] {
		for rank := range 3 { // a front-end blames its clients if only a few are slow
			c := r.client("rank").failingOver(unless(rank == 0, 25*second, 10*second), false)
			c.targets = []*node{a}
			l.spawn(c, 1, func(c *client) {
				if !flatOut.Load() {
					if time.Sleep(3*second - r.now()%(3*second)); rank > 0 {
						return
					}
				}
				l.saveAhead(c, func() *node { return a })
			})
		}
		c := r.client("scribbler").failingOver(10*second, false)
		c.targets = []*node{a}
		l.spawn(c, 300, l.scribble)
		c = r.client("owner").failingOver(10*second, false)
		c.targets = []*node{a}
		l.spawn(c, 300, (&owner{}).act)
		c = r.client("prober").failingOver(500*time.Millisecond, false)
		c.targets = []*node{a}
		l.spawn(c, 200, func(c *client) {
			if flatOut.Load() { // a client that keeps connecting would hold its address in place
				return
			} else if l.readBlocks(c, l.files[0], 0, l.files[0].blocks, false).Outcome == acked {
				lastAck[i].Store(int64(r.now()))
			}
		})
	}
	l.spawn(r.steady("thinner"), 20, func(c *client) { l.thin(c, "P312") })
	// recovers requires every address to answer a call again while the fault lasts. The manual's times are 1.5 to 7 s.
	recovers := func(end func()) {
		time.Sleep(2 * second)
		began := r.now()
		r.expect("P313", within(unless(r.plant, 12*second, 0), func() bool {
			for i := range lastAck {
				if instant(lastAck[i].Load()) < began {
					return false
				}
			}
			return true
		}), "14 s after a front-end failed at %s, an address has not answered: %v", seconds(began-2*second), r.holders())
		end()
		r.awaitServing(r.frontends...)
		settles(20 * second)
		time.Sleep(4 * second)
	}
	time.Sleep(5 * second)
	slow := pick(r, r.frontends)
	count := func() (n int) {
		for _, names := range r.holders() {
			if slices.Contains(names, slow.name) {
				n++
			}
		}
		return n
	}
	before, earlier := count(), r.holders()
	for _, a := range pool[16:] {
		c := r.steady("keeper")
		c.targets = []*node{a}
		l.spawn(c, 200, func(c *client) { l.head(c, hotKeys[0]) })
	}
	time.Sleep(second)
	// A hand-over needs others that are busy, so their links are limited too.
	for _, fe := range r.frontends {
		system("tc qdisc replace dev %s root tbf rate %s burst 32k latency 200ms", fe.name, unless(fe == slow, "160mbit", "40mbit"))
	}
	flatOut.Store(true)
	mend := r.fault("front-end throttled", []*node{slow}, func() {
		flatOut.Store(false)
		for _, fe := range r.frontends {
			system("tc qdisc del dev %s root", fe.name)
		}
	})
	handed := within(40*second, func() bool { return count() < before })
	time.Sleep(15 * second)
	r.note("the slow front-end had %d addresses, and has %d", before, count())
	if r.plant { // addresses move that should not
		lasting(6*second, r.freeze("front-end", r.frontends[:3]...))
	}
	for _, a := range pool[16:] { // these have S3 connections
		r.expect("P314", slices.Equal(r.holders()[a.ip], earlier[a.ip]), "with no fault, %s has moved from %v to %v", a.ip, earlier[a.ip], r.holders()[a.ip])
	}
	restart := r.kill("front-end", r.frontends[(slices.Index(r.frontends, slow)+1)%4])
	mend()
	recovers(restart)
	r.shuffled(
		func() { recovers(r.kill("front-end", slow)) },
		func() { recovers(r.freeze("front-end", pick(r, r.frontends))) },
		func() { recovers(r.freeze("front-end", some(r, r.frontends, 2)...)) },
		func() { recovers(r.cut(pick(r, r.frontends), "enclosures", enclosureNet, bothWays)) },
		func() {
			fe := pick(r, r.frontends)
			system("ip link set %s down", fe.name)
			recovers(r.fault("front-end unplugged", []*node{fe}, func() { system("ip link set %s up", fe.name) }))
		},
		func() {
			fe := pick(r, r.frontends)
			r.stop(syscall.SIGTERM, fe)
			recovers(r.fault("front-end stopped", []*node{fe}, func() { r.start(fe) }))
		})
	l.finish("P312")
	k.reached("floating_moves")
	if !handed {
		panic(abort("the slow front-end handed no address over"))
	}
}
