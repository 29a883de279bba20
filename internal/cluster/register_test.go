package cluster

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/pace"
	"shoal/test/testtier"
)

var registerSeeds = flag.Uint64("register-seeds", 25, "seeds for the register's check against its model")

// A model is the plain twin of the register: a list of maps, by epoch.
type model struct {
	t      *testing.T
	mu     sync.Mutex
	maps   map[uint64]*Map
	latest uint64
}

// learn checks that every front-end sees the same map in each epoch.
func (o *model) learn(m *Map) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known := o.maps[m.Epoch]; known != nil && !reflect.DeepEqual(known, m) {
		o.t.Errorf("two maps in epoch %d: %v and %v", m.Epoch, known.Sessions, m.Sessions)
	}
	o.maps[m.Epoch], o.latest = m, max(o.latest, m.Epoch)
}

func (o *model) epoch() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.latest
}

// checkDescent checks that each map was made from the one before.
func (o *model) checkDescent() {
	for epoch, m := range o.maps {
		if parent := o.maps[epoch-1]; parent != nil && m.Sessions[0].Name != author(parent) {
			o.t.Errorf("epoch %d was made from %q, not from the chosen %q", epoch, m.Sessions[0].Name, author(parent))
		}
	}
}

// signed returns a successor that names its parent's author, and its own.
func signed(base *Map, name string) *Map {
	next := base.nextEpoch()
	next.Sessions = []SessionInfo{{Name: author(base)}, {Name: name}}
	return next
}

func author(m *Map) string {
	if len(m.Sessions) == 0 {
		return "format"
	}
	return m.Sessions[1].Name
}

func sign(name string) edit {
	return func(base *Map) (*Map, error) {
		if author(base) == name {
			return nil, nil
		}
		return signed(base, name), nil
	}
}

// A bench is bare registers on a formatted world, with one drive per enclosure,
// so that a test can cut any witness off. Drives 0 to 6 are the first witnesses.
type bench struct {
	*testing.T
	*sim.World
	*model
	first *Map
	seed  uint64
}

func onBench(t *testing.T, seed uint64, script func(*bench)) {
	onBenchWith(t, sim.Options{Seed: seed}, script)
}

func onBenchWith(t *testing.T, o sim.Options, script func(*bench)) {
	o.Enclosures, o.Drives = 9, 1
	synctest.Test(t, func(t *testing.T) {
		b := &bench{T: t, World: sim.New(o), seed: o.Seed << 8}
		defer b.Close()
		b.model = &model{t: t, maps: make(map[uint64]*Map)}
		err := Format(t.Context(), b.NewHost(), FormatOptions{Enclosures: b.Addresses(), Seed: 1})
		if err == nil {
			b.first, err = discover(t.Context(), newLinks(b.NewHost()), newRNG(1), b.Addresses()[0], nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		b.first.Groups = nil // which only slow the test down
		for _, id := range b.first.Witnesses {
			_ = newLinks(b.NewHost()).port(b.first, id).install(b.first, func(header) error { return nil })
		}
		script(b)
		b.checkDescent()
	})
}

// register returns a new front-end, which cannot reach the given drives.
func (b *bench) register(cut ...int) (*register, *sim.Host) {
	host := b.NewHost()
	if len(cut) > 0 {
		host.Cut(cut...)
	}
	b.seed++
	return newRegister(newLinks(host), newRNG(b.seed), b.first, b.learn), host
}

func (b *bench) drive(id int) *sim.Drive { return b.Enclosure(id).Drive(0) }

func (b *bench) header(id int) header {
	return port{cluster: b.first.ID}.decodeHeader(b.drive(id).Peek(fabric.Fast, headerOffset, headerSize))
}

func (b *bench) try(r *register, apply edit) (*Map, error) {
	ctx, cancel := context.WithTimeout(b.Context(), 10*time.Second)
	defer cancel()
	return r.change(ctx, apply)
}

func (b *bench) must(r *register, apply edit) *Map {
	b.Helper()
	m, err := b.try(r, apply)
	if err != nil {
		b.Fatal(err)
	}
	return m
}

// carriesMap matches the CAS that offers a witness a map.
func carriesMap(_ int, op *fabric.Op) bool { return len(op.Patches) == 2 }

// halfAccept has a proposer die when only the given witnesses have accepted its map.
func (b *bench) halfAccept(apply edit, witnesses ...int) {
	r, host := b.register()
	paused := host.PauseBefore(carriesMap)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go r.change(ctx, apply)
	<-paused
	for id := range b.Enclosures() {
		if !slices.Contains(witnesses, id) {
			host.Cut(id)
		}
	}
	host.Resume()
	time.Sleep(100 * time.Millisecond)
	host.Kill()
}

func TestHalfAcceptedMapIsFinishedBeforeItIsUsed(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		b.halfAccept(sign("dead"), 0)
		reader, _ := b.register(5, 6)
		if m := b.must(reader, nil); author(m) != "dead" {
			b.Fatalf("the reader returned the map of %q", author(m))
		}
		// The reader may now take that epoch to the drives. A proposer that
		// cannot see witness 0 must not choose another map for it.
		proposer, _ := b.register(0)
		if m := b.must(proposer, sign("next")); m.Epoch != 3 {
			b.Errorf("the next map has epoch %d", m.Epoch)
		}
	})
}

func TestPausedProposerAdoptsTheMapAcceptedMeanwhile(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		slow, _ := b.register()
		v, err := slow.look(b.Context())
		b.halfAccept(sign("dead"), 0, 1, 2, 3)
		var m *Map
		for range 3 { // the first rounds are too low
			if m == nil {
				m, err = slow.propose(b.Context(), signed(v.chosen, "slow"), v.headers)
			}
		}
		if err != nil || author(m) != "dead" {
			b.Errorf("chose %+v, %v", m, err)
		}
	})
}

func TestEmptiedWitnessesDoNotVote(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		first, _ := b.register(5, 6)
		b.must(first, sign("first"))
		for id := range 3 {
			b.drive(id).Empty()
		}
		// With the three blank ones, 5 and 6 would be a quorum that never saw epoch 2.
		second, host := b.register(3, 4)
		if m, err := b.try(second, sign("second")); !errors.Is(err, ErrNoQuorum) {
			b.Errorf("got %+v, %v", m, err)
		}
		host.Heal()
		if _, err := b.try(second, sign("second")); !errors.Is(err, ErrNoQuorum) {
			b.Errorf("with four intact witnesses: %v", err)
		}
	})
}

func TestADeadlineInTheMidstOfALookKeepsTheReason(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		r, host := b.register()
		defer host.Resume()
		for id := range 3 {
			b.drive(id).Empty()
		}
		ctx, cancel := context.WithTimeout(b.Context(), 2*time.Second)
		defer cancel()
		// From then on a look waits, until the deadline cuts it short.
		time.AfterFunc(time.Second, host.Pause)
		if _, err := r.change(ctx, nil); !errors.Is(err, ErrNoQuorum) {
			b.Errorf("reading the map ended with %v", err)
		}
	})
}

func TestTwoOldWitnessesCannotHideAnEpoch(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		old := []sim.Snapshot{b.drive(0).Snapshot(), b.drive(1).Snapshot()}
		first, _ := b.register(5, 6)
		b.must(first, sign("first"))
		b.drive(0).RollBack(old[0])
		b.drive(1).RollBack(old[1])
		second, host := b.register(2, 3, 4)
		if m, err := b.try(second, nil); !errors.Is(err, ErrNoQuorum) {
			b.Errorf("from four witnesses: %+v, %v", m, err)
		}
		host.Heal()
		host.Cut(2, 3)
		if m := b.must(second, nil); author(m) != "first" {
			b.Errorf("read the map of %q", author(m))
		}
	})
}

func swapWitness(out int, in DriveID) edit {
	return func(base *Map) (*Map, error) {
		if slices.Contains(base.Witnesses, in) {
			return nil, nil
		}
		next := signed(base, fmt.Sprint("swap in ", in))
		next.FormerWitnesses, next.Witnesses[out] = base.Witnesses, in
		return next, nil
	}
}

func TestWitnessChangeNeedsQuorumsOfBothSets(t *testing.T) {
	// Drive 7 takes the place of drive 0, and only five drives get the offer.
	for name, cut := range map[string][]int{"only the old": {5, 6, 7}, "only the new": {0, 5, 6}} {
		onBench(t, 1, func(b *bench) {
			r, host := b.register()
			paused := host.PauseBefore(carriesMap)
			go func() {
				<-paused
				host.Cut(cut...)
				host.Resume()
			}()
			if _, err := b.try(r, swapWitness(0, 7)); err == nil || b.epoch() > 1 {
				b.Errorf("chosen by a quorum of %s witnesses", name)
			}
			host.Heal()
			b.must(r, swapWitness(0, 7))
		})
	}
}

// The proposer dies at each of its Ops in turn, and two other witnesses are emptied.
func TestAChangeOfWitnessThatIsCutShortSurvivesTwoDrives(t *testing.T) {
	testtier.Heavy(t)
	// The seed decides the order in which the witnesses are reached.
	for seed := range uint64(8) {
		cutShortAChangeOfWitness(t, seed)
	}
}

func cutShortAChangeOfWitness(t *testing.T, seed uint64) {
	for nth, caught := 1, true; caught; nth++ {
		onBench(t, seed, func(b *bench) {
			r, host := b.register()
			sent := 0
			paused := host.PauseAfter(func(int, *fabric.Op) bool {
				sent++
				return sent == nth
			})
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			go r.change(ctx, swapWitness(0, 7))
			select {
			case <-paused:
			case <-time.After(time.Second):
				caught = false
			}
			host.Kill()
			time.Sleep(time.Second)
			b.drive(1).Empty()
			b.drive(2).Empty()

			links := newLinks(b.NewHost())
			hint, err := discover(b.Context(), links, newRNG(1), b.Addresses()[3], nil)
			if err == nil {
				_, err = b.try(newRegister(links, newRNG(2), hint, b.learn), sign("cold start"))
			}
			if err != nil {
				b.Errorf("seed %d, after Op %d: %v", seed, nth, err)
			}
		})
	}
}

func TestStaleFrontEndFollowsTheWitnessesAsTheyMove(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		stale, _ := b.register()
		b.must(stale, nil)
		mover, _ := b.register()
		b.must(mover, swapWitness(0, 7))
		b.must(mover, swapWitness(1, 8))
		for id := range 3 {
			b.Enclosure(id).Kill()
		}
		if m := b.must(stale, sign("stale")); m.Epoch != 4 {
			b.Errorf("epoch %d", m.Epoch)
		}
	})
}

func TestRottenCopiesArePassedOverAndRewritten(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		b.drive(0).Flip(fabric.Fast, bodyOffset+20)
		b.drive(1).Flip(fabric.Fast, headerOffset+33)
		r, _ := b.register(6)
		if _, err := b.try(r, nil); !errors.Is(err, ErrNoQuorum) {
			b.Errorf("with two rotten and one out of reach: %v", err)
		}
		r, _ = b.register()
		b.must(r, sign("mender"))
		time.Sleep(time.Second)
		r, _ = b.register(2, 3)
		b.must(r, sign("after"))
	})
}

func TestProposersDoNotDuelForEverOnSlowWitnesses(t *testing.T) {
	const proposers = 40
	for _, latency := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
		onBenchWith(t, sim.Options{Seed: 1, Latency: latency}, func(b *bench) {
			// An epoch takes four round trips. Allow ten times that.
			ctx, cancel := context.WithTimeout(b.Context(), proposers*80*latency)
			defer cancel()
			var all sync.WaitGroup
			start := time.Now()
			for i := range proposers {
				r, _ := b.register()
				all.Go(func() { _, _ = r.change(ctx, sign(fmt.Sprint(i))) })
			}
			all.Wait()
			b.Logf("latency %v: %d epochs in %v", latency, b.epoch()-1, time.Since(start))
			if ctx.Err() != nil {
				b.Error("not all got their turn")
			}
		})
	}
}

// Proposers compete, and change the witnesses, while they are paused and cut
// off, messages are lost or late, and up to two witnesses at a time forget.
func TestRegisterAgainstModel(t *testing.T) {
	var epochs, forgotten uint64
	for seed := range *registerSeeds {
		onBench(t, seed, func(b *bench) {
			ctx, stop := context.WithTimeout(b.Context(), 3*time.Second)
			defer stop()
			var (
				proposers sync.WaitGroup
				hosts     []*sim.Host
			)
			for i := range uint64(4) {
				r, host := b.register()
				hosts = append(hosts, host)
				proposers.Go(func() { b.compete(ctx, r, i, rand.New(rand.NewPCG(seed, i))) })
			}
			forgotten += b.makeTrouble(ctx, hosts, rand.New(rand.NewPCG(seed, 99)))
			proposers.Wait()

			before := b.epoch()
			r, _ := b.register()
			r.guide = b.maps[before]
			if m := b.must(r, sign("last")); m.Epoch <= before {
				b.Errorf("went back from epoch %d to %d", before, m.Epoch)
			}
			epochs += b.epoch()
		})
		if t.Failed() {
			t.Fatalf("seed %d", seed)
		}
	}
	t.Logf("%d epochs; witnesses forgot %d times", epochs, forgotten)
}

func (b *bench) compete(ctx context.Context, r *register, id uint64, random *rand.Rand) {
	for n := 0; ctx.Err() == nil; n++ {
		name, before := fmt.Sprint(id, "/", n), b.epoch()
		apply := sign(name)
		switch random.IntN(4) {
		case 0:
			apply = nil
		case 1:
			apply = swapWitness(random.IntN(witnessCount), DriveID(random.IntN(len(b.first.Drives))))
		}
		if m, err := r.change(ctx, apply); err == nil && m.Epoch < before {
			b.Errorf("%s got epoch %d after epoch %d was known", name, m.Epoch, before)
		}
		_ = pace.Sleep(ctx, time.Duration(random.Int64N(int64(20*time.Millisecond))))
	}
}

// makeTrouble injects faults until ctx ends, and then repairs the network. It
// returns how often a witness forgot.
func (b *bench) makeTrouble(ctx context.Context, hosts []*sim.Host, random *rand.Rand) (forgotten uint64) {
	drives := len(b.first.Drives)
	snapshots := make(map[int]sim.Snapshot)
	forgetful := make(map[int]uint64) // until it holds a later epoch than this
	b.SetLoss(0.003)
	for pace.Sleep(ctx, time.Duration(random.Int64N(int64(8*time.Millisecond)))) == nil {
		for id, epoch := range forgetful {
			if h := b.header(id); h.past(epoch + 1) {
				delete(forgetful, id)
			}
		}
		host, id := hosts[random.IntN(len(hosts))], random.IntN(drives)
		switch random.IntN(12) {
		case 0:
			host.PauseAfter(carriesMap)
		case 1:
			host.PauseBefore(func(_ int, op *fabric.Op) bool { return op.Verb == fabric.CAS })
		case 2:
			host.Cut(id, random.IntN(drives))
		case 3:
			b.Enclosure(id).Server(0).Freeze()
		case 4, 5:
			snapshots[id] = b.drive(id).Snapshot()
		case 6:
			if _, already := forgetful[id]; !already && len(forgetful) == 2 {
				continue
			}
			// One more epoch may be chosen already, and another under way.
			forgetful[id] = b.epoch() + 1
			forgotten++
			if snapshot, ok := snapshots[id]; ok && random.IntN(3) > 0 {
				b.drive(id).RollBack(snapshot)
			} else if random.IntN(2) == 0 {
				b.drive(id).Empty()
			} else {
				b.drive(id).Flip(fabric.Fast, headerOffset+random.Int64N(headerSize))
			}
		default:
			host.Resume()
			host.Heal()
			b.Enclosure(id).Server(0).Thaw()
		}
	}
	b.SetLoss(0)
	for _, host := range hosts {
		host.Kill()
	}
	for _, e := range b.Enclosures() {
		e.Server(0).Thaw()
	}
	return forgotten
}

func FuzzReservedSpace(f *testing.F) {
	m := testMap(4, 3)
	body, _ := encodeMap(m)
	f.Add(body)
	f.Add(m.bootstrapRecord().Data)
	f.Add(beat{tick: tick{session: 1}, note: []byte("note")}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := decodeMap(data); err == nil {
			m.Tolerance()
		}
		// Forge the checksums, to get past them.
		padded := append(slices.Clone(data), make([]byte, beatSize)...)
		for _, size := range []int{max(len(data), 4), headerSize, beatSize} {
			le.PutUint32(padded, checksum(padded[4:size]))
			_, _ = decodeBootstrapRecord(padded[:size])
			port{}.decodeHeader(padded)
			decodeBeat(padded)
		}
	})
}

// A hungFabric never answers for the drives behind some servers, until ctx ends.
// Unlike those of a silent enclosure, their Ops do not begin to fail at once.
type hungFabric struct {
	fabric.Fabric
	ctx     context.Context
	servers []string
}

func (f hungFabric) Dial(servers []string) fabric.Link {
	if slices.Equal(servers, f.servers) {
		return hungLink{ctx: f.ctx}
	}
	return f.Fabric.Dial(servers)
}

type hungLink struct {
	deadLink
	ctx context.Context
}

func (l hungLink) Start(op *fabric.Op, done *sync.WaitGroup) {
	context.AfterFunc(l.ctx, func() { l.deadLink.Start(op, done) })
}

// Each proposer waits for the new witness. If it did so with a promise in hand, the
// others would take it for dead, and they would all displace each other for ever.
func TestAHungNewWitnessDoesNotSetProposersAgainstEachOther(t *testing.T) {
	onBench(t, 1, func(b *bench) {
		var proposers sync.WaitGroup
		for seed := range uint64(4) {
			links := newLinks(hungFabric{b.NewHost(), b.Context(), b.Addresses()[7]})
			r := newRegister(links, newRNG(seed), b.first, b.learn)
			proposers.Go(func() {
				if _, err := b.try(r, swapWitness(0, 7)); err != nil {
					b.Error(err)
				}
			})
		}
		proposers.Wait()
	})
}
