package txn_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// A transaction that only reads must return a state that the records really had, at one
// instant between its start and its end. Here an adversary acts between any two of its
// reads of a page: it changes records, leaves intents, decides them, and splits and merges
// leaves. Every state is written down, so the answer can be checked exactly.
//
// Most faults of Tx.confirm have let records seem absent together. So the records are
// mostly absent, but while a reader is at work the adversary never lets them all be.
func TestAReaderSeesOneStateWhateverHappensBetweenItsReads(t *testing.T) {
	trials := 400
	if testtier.Quick() {
		trials = 40
	}
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		a := &adversary{World: w, random: random, writer: join(w), stager: join(w), present: state{}}
		for range 3 {
			a.readers = append(a.readers, join(w))
		}
		for range trials {
			reader := a.readers[random.IntN(len(a.readers))]
			a.mislead(reader)
			a.attack(reader)
		}
	})
}

// The reader reads watchedKeys. The others only share their leaves.
var (
	watchedKeys = []string{"b", "d", "f"}
	allKeys     = []string{"a", "b", "c", "d", "e", "f", "g"}
)

// A state is the value of each record that exists.
type state map[string][]byte

type adversary struct {
	*stack.World
	random         *rand.Rand
	writer, stager *frontend
	readers        []*frontend

	present state
	// staged would make these changes, if it is not nil.
	staged        *txn.Staged
	stagedChanges state

	// During an attack, the reader wants these keys, and history has every state so far.
	wanted  []string
	history []state
	log     []string
}

// mislead leaves the reader with hints of various ages.
func (a *adversary) mislead(reader *frontend) {
	a.wanted = nil
	a.log = nil
	if a.random.IntN(2) == 0 {
		a.write(state{"b": nil, "d": nil, "f": nil})
	}
	for range a.random.IntN(4) {
		_, err := reader.Get(reader.ctx, []byte(a.pick(allKeys, 1)[0]))
		a.Must(err)
		for range a.random.IntN(2) {
			a.act()
		}
	}
	if a.random.IntN(2) == 0 {
		time.Sleep(600 * time.Millisecond) // until parents have heard of the splits
		a.Must(reader.renewRoot())
	}
	a.wanted = a.pick(watchedKeys, 2+a.random.IntN(2))
	if a.hidesAll(nil) {
		a.write(state{a.wanted[a.random.IntN(len(a.wanted))]: number(1)})
	}
	for range a.random.IntN(3) {
		a.act()
	}
}

// attack runs one transaction, and interferes with it.
func (a *adversary) attack(reader *frontend) {
	a.history = []state{maps.Clone(a.present)}
	a.logf("the reader starts")
	bystander := a.pick(allKeys, 1)[0]
	peekAt := a.random.IntN(2 * len(a.wanted))
	watches := a.random.IntN(4) == 0
	seen := state{}
	done := make(chan error, 1)
	trap := a.trap(reader)
	go func() {
		done <- reader.Run(reader.ctx, func(tx *txn.Tx) error {
			for i, key := range a.wanted {
				seen[key] = read(tx, key, watches)
				if i == peekAt {
					tx.PeekExisting([]byte(bystander))
				}
			}
			return nil
		})
	}()

	const maxPauses = 8
	for pauses := 1; ; pauses++ {
		select {
		case <-trap:
			time.Sleep(10 * time.Millisecond) // for the reads that it has sent
			a.logf("the reader is paused")
			for range 1 + a.random.IntN(3) {
				a.act()
			}
			trap = nil
			if pauses < maxPauses {
				trap = a.trap(reader)
			}
			reader.host.Resume()
		case err := <-done:
			reader.host.Disarm()
			reader.host.Resume()
			a.Must(err)
			a.check(seen)
			return
		}
	}
}

func read(tx *txn.Tx, key string, watches bool) []byte {
	if !watches {
		return bytes.Clone(tx.Get([]byte(key)))
	}
	seen := bytes.Clone(tx.Peek([]byte(key)))
	tx.Watch([]byte(key), func(now []byte) bool { return bytes.Equal(now, seen) })
	return seen
}

// trap pauses the reader before one of its next few reads of a page.
func (a *adversary) trap(reader *frontend) <-chan struct{} {
	nth := sim.Nth(a.random.IntN(3)*cluster.Copies + 1)
	if len(a.history) > 1 || a.random.IntN(2) == 0 {
		nth = sim.Nth((1+a.random.IntN(2))*cluster.Copies + a.random.IntN(2))
	}
	return reader.host.PauseBefore(func(enclosure int, op *fabric.Op) bool { return !op.Urgent && nth(enclosure, op) })
}

func (a *adversary) check(seen state) {
	isAsSeen := func(s state) bool {
		return !slices.ContainsFunc(a.wanted, func(key string) bool { return !bytes.Equal(s[key], seen[key]) })
	}
	if !slices.ContainsFunc(a.history, isAsSeen) {
		a.Fatalf("the reader saw %v, but the records were only ever %v:\n%s", seen, a.history, strings.Join(a.log, "\n"))
	}
}

// act takes one random step.
func (a *adversary) act() {
	key := a.pick(allKeys, 1)[0]
	switch step := a.random.IntN(12); {
	case step == 0:
		a.logf("split at %s", key)
		a.Must(a.writer.Cut(a.writer.ctx, []byte(key)))
	case step <= 2:
		a.logf("merge the leaf of %s", key)
		a.Must(a.writer.mergeLeft(key))
	case step <= 4 && a.staged == nil:
		a.stage(a.chooseChanges())
	case step <= 6 && a.staged != nil:
		a.decide()
	case step == 7:
		a.logf("settle")
		a.Must(a.writer.Settle(a.writer.ctx, []byte("a"), []byte("z"), func(_, _ []byte) bool { return true }))
	default:
		a.write(a.chooseChanges())
	}
}

// chooseChanges mostly moves a record: it deletes those that exist, and makes one other.
func (a *adversary) chooseChanges() state {
	changes := state{}
	for _, key := range watchedKeys {
		if a.present[key] != nil && a.random.IntN(4) > 0 {
			changes[key] = nil
		}
	}
	keys := watchedKeys
	if a.random.IntN(4) == 0 {
		keys = allKeys
	}
	changes[a.pick(keys, 1)[0]] = number(1)
	return changes
}

func (a *adversary) write(changes state) {
	if a.hidesAll(changes) {
		return
	}
	a.logf("write %v", changes)
	a.Must(a.writer.Run(a.writer.ctx, func(tx *txn.Tx) error {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			tx.Put([]byte(key), changes[key])
		}
		return nil
	}))
	a.record(changes)
}

func (a *adversary) stage(changes state) {
	if a.random.IntN(2) == 0 {
		changes["g"] = number(1) // so that every watched key gets an intent
	}
	if len(changes) < 2 {
		return
	}
	var keys, values [][]byte
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		keys = append(keys, []byte(key))
		values = append(values, changes[key])
	}
	a.logf("stage %v", changes)
	var err error
	a.staged, err = a.stager.Stage(a.stager.ctx, keys, values)
	a.Must(err)
	a.stagedChanges = changes
}

func (a *adversary) decide() {
	if a.hidesAll(a.stagedChanges) {
		return
	}
	committed, err := a.staged.Decide()
	a.Must(err)
	a.logf("decide: committed is %v", committed)
	a.staged = nil
	if committed {
		a.record(a.stagedChanges)
	}
}

func (a *adversary) record(changes state) {
	maps.Copy(a.present, changes)
	a.history = append(a.history, maps.Clone(a.present))
}

// hidesAll reports whether the changes would leave none of the wanted records.
func (a *adversary) hidesAll(changes state) bool {
	next := maps.Clone(a.present)
	maps.Copy(next, changes)
	return len(a.wanted) > 0 && !slices.ContainsFunc(a.wanted, func(key string) bool { return next[key] != nil })
}

func (a *adversary) pick(keys []string, count int) []string {
	keys = slices.Clone(keys)
	a.random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:count]
}

func (a *adversary) logf(format string, args ...any) {
	a.log = append(a.log, fmt.Sprintf(format, args...))
}
