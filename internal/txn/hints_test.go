package txn_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/tree"
	"shoal/internal/txn"
	"shoal/test/stack"
	"shoal/test/testtier"
)

// mergeLeft merges the leaf that holds key, if that exists, into its left neighbour.
func (f *frontend) mergeLeft(key string) error {
	m, err := f.session.Seal(f.ctx)
	if err != nil {
		return err
	}
	hasKey := func(r tree.Record) bool { return string(r.Key) == key }
	var merged atomic.Bool
	return stack.EveryPage(f.session, f.Cells(), func(a cell.Addr, page *cell.Page) error {
		// The scan may go on to find the key again, in the neighbour.
		if !slices.ContainsFunc(tree.LeafRecords(page.Body()), hasKey) || merged.Swap(true) {
			return nil
		}
		return f.Tidy(f.ctx, m, a, page, func([]txn.Record) error { return nil })
	})
}

// renewRoot lets f find the present leaves, and leaves its hints of them as they are.
func (f *frontend) renewRoot() error {
	_, err := f.Cells().Read(f.ctx, cell.Root)
	return err
}

// watch is get, with a watch in place of a read.
func watch(tx *txn.Tx, key string) int {
	seen := tx.Peek([]byte(key))
	tx.Watch([]byte(key), func(now []byte) bool { return bytes.Equal(now, seen) })
	return numberIn(seen)
}

// A hint from before a split still claims the keys that the split moved. Here a peek
// brings such a hint in, and a later read puts it out again before the commit. So the
// commit never finds it stale, and every attempt would be misled in the same way.
func TestAHintFromBeforeASplitDoesNotMisleadEveryAttempt(t *testing.T) {
	play(t, func(s *scene) {
		const peeked, moved, alsoMoved = "u", "x", "y"
		s.value(peeked) // b's hint of this leaf covers all three
		s.Must(s.a.Cut(s.Context(), []byte(moved)))
		s.Must(errors.Join(s.a.set(moved, 1), s.a.set(alsoMoved, 1)))
		time.Sleep(time.Second) // until the parent has heard of the split
		s.Must(s.b.renewRoot())

		attempts := 0
		s.Must(s.b.Run(s.b.ctx, func(tx *txn.Tx) error {
			attempts++
			if attempts > 3 {
				s.Fatal("the transaction keeps starting again, although nothing changes")
			}
			tx.Peek([]byte(moved))
			tx.Peek([]byte(peeked))
			tx.Get([]byte(moved))
			tx.PeekExisting([]byte(alsoMoved))
			return nil
		}))
	})
}

// Getting the leaf for one check may displace that of an earlier check. The earlier
// one must not then be judged by a hint that nothing has read again.
func TestACheckIsNeverJudgedByAHint(t *testing.T) {
	t.Run("a read", func(t *testing.T) { displaceTheLeafOfACheck(t, get, false) })
	t.Run("a writer's watch", func(t *testing.T) { displaceTheLeafOfACheck(t, watch, true) })
}

func displaceTheLeafOfACheck(t *testing.T, read func(*txn.Tx, string) int, writes bool) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		s := &scene{w, join(w), join(w)}
		cut := func(keys ...string) {
			for _, key := range keys {
				s.Must(s.a.Cut(s.Context(), []byte(key)))
			}
			time.Sleep(time.Second)
		}
		for _, key := range "acei" {
			s.Must(s.a.set(string(key), 1))
		}

		// Front-end b gathers hints of [,e), [e,i) and [i,), and later of [c,d).
		cut("e", "i")
		s.value("a")
		s.value("e")
		s.value("i")
		cut("c", "d")
		s.Must(s.b.renewRoot())
		s.value("c")

		// The leaves become [,c), [c,d), [d,f), [f,j) and [j,).
		cut("f", "j")
		s.Must(errors.Join(s.a.mergeLeft("e"), s.a.mergeLeft("i")))
		s.Must(errors.Join(s.a.set("z", 1), s.a.set("c", 2)))
		time.Sleep(time.Second)

		var c int
		s.Must(s.b.Run(s.b.ctx, func(tx *txn.Tx) error {
			read(tx, "a")
			c = read(tx, "c")
			read(tx, "e")
			read(tx, "i")
			tx.PeekExisting([]byte("z"))
			if writes {
				put(tx, "z", c)
			}
			return nil
		}))
		if c != 2 {
			s.Fatalf("read %d, a second after 2 was acked", c)
		}
	})
}

// One front-end splits, merges and writes. The others gather hints of all ages, and
// run transactions while nothing changes. Each must end, with the current values.
func TestStaleHintsNeitherMisleadNorHoldUp(t *testing.T) {
	rounds := 300
	if testtier.Quick() {
		rounds = 30
	}
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		c := &churn{World: w, random: random, writer: join(w), truth: map[string]int{}}
		for range 6 {
			c.readers = append(c.readers, join(w))
		}
		for round := 1; round <= rounds; round++ {
			for range 4 {
				c.change(round)
				time.Sleep(600 * time.Millisecond) // until parents have heard of it
				c.gatherAHint()
			}
			c.transact(round)
		}
	})
}

// A churn is a few records whose leaves keep changing.
type churn struct {
	*stack.World
	random  *rand.Rand
	writer  *frontend
	readers []*frontend
	truth   map[string]int
}

const churnedKeys = "abcdefghijkl"

func (c *churn) anyKey() string       { return string(churnedKeys[c.random.IntN(len(churnedKeys))]) }
func (c *churn) anyReader() *frontend { return c.readers[c.random.IntN(len(c.readers))] }

func (c *churn) change(round int) {
	switch key := c.anyKey(); c.random.IntN(4) {
	case 0:
		c.Must(c.writer.Cut(c.writer.ctx, []byte(key)))
	case 1:
		c.Must(c.writer.mergeLeft(key))
	default:
		c.truth[key] = round
		if c.random.IntN(4) == 0 {
			c.truth[key] = 0 // which deletes it
		}
		c.Must(c.writer.set(key, c.truth[key]))
	}
}

func (c *churn) gatherAHint() {
	reader := c.anyReader()
	_, err := reader.Get(reader.ctx, []byte(c.anyKey()))
	c.Must(err)
	if c.random.IntN(2) == 0 {
		c.Must(reader.renewRoot())
	}
}

// transact runs a random transaction, whose attempts differ only by what they read.
func (c *churn) transact(round int) {
	const maxAttempts = 40
	reader := c.anyReader()
	pathSeed := c.random.Uint64()
	steps := 2 + c.random.IntN(7)
	writes := c.random.IntN(3) == 0
	followsValues := c.random.IntN(2) == 0

	attempts := 0
	seen := map[string][]int{}
	var written string
	c.Must(reader.Run(reader.ctx, func(tx *txn.Tx) error {
		attempts++
		if attempts > maxAttempts {
			c.Fatalf("round %d: the transaction keeps starting again", round)
		}
		clear(seen)
		path := rand.New(rand.NewPCG(pathSeed, 0))
		shift := 0
		nextKey := func() string { return string(churnedKeys[(path.IntN(len(churnedKeys))+shift)%len(churnedKeys)]) }
		note := func(key string, value int) {
			seen[key] = append(seen[key], value)
			if followsValues {
				shift += value
			}
		}
		for range steps {
			switch key := nextKey(); path.IntN(5) {
			case 0:
				tx.Peek([]byte(key))
			case 1:
				tx.PeekExisting([]byte(key))
			case 2:
				note(key, watch(tx, key))
			default:
				note(key, get(tx, key))
			}
		}
		if writes {
			written = nextKey()
			put(tx, written, 1000+round)
		}
		return nil
	}))

	for key, values := range seen {
		if slices.ContainsFunc(values, func(n int) bool { return n != c.truth[key] }) {
			c.Fatalf("round %d: saw %v in %s, which holds %d", round, values, key, c.truth[key])
		}
	}
	if writes {
		c.truth[written] = 1000 + round
	}
}

// A leaf that is read for one check may since have absorbed the record of others,
// between two of its watches.
func TestTheWatchesOfOneRecordSeeOneValueAcrossAMerge(t *testing.T) {
	play(t, func(s *scene) {
		s.Must(s.a.Cut(s.Context(), []byte("x")))
		s.Must(errors.Join(s.a.set("y", 1), s.a.set("u", 1)))
		time.Sleep(time.Second)
		s.value("u") // b has a hint of [t,x)

		var shown []int
		note := func(value []byte) bool {
			shown = append(shown, numberIn(value))
			return true
		}
		anything := func([]byte) bool { return true }
		s.Must(s.b.Run(s.b.ctx, func(tx *txn.Tx) error {
			shown = nil
			tx.Peek([]byte("u"))
			tx.Watch([]byte("y"), note)
			tx.Watch([]byte("u"), anything)
			tx.Watch([]byte("w"), anything)
			tx.Watch([]byte("y"), note)
			if tx.IsFirstAttempt() { // the leaves become [t,v) and [v,)
				s.Must(s.a.Cut(s.Context(), []byte("v")))
				time.Sleep(time.Second)
				s.Must(s.a.mergeLeft("y"))
				s.Must(s.a.set("y", 2))
				time.Sleep(time.Second)
			}
			return nil
		}))
		if shown[0] != shown[1] {
			s.Errorf("two watches of one record were shown %v", shown)
		}
	})
}

// While c exists, u or y does. The reader finds c, and neither of the others. Their
// leaves then merge, so that a later read finds both absent at once, but only after c has gone.
func TestTwoAbsencesAreNotJoinedByAMerge(t *testing.T) {
	for reads := 1; reads <= 8; reads++ {
		t.Run(fmt.Sprint("before the first pass, paused after ", reads), func(t *testing.T) {
			readThreeRecords(t, get, func(s *scene, _ *txn.Tx) (stop func()) {
				s.Must(s.a.mergeLeft("z"))
				s.Must(errors.Join(s.a.set("y", 1), s.a.set("u", 0)))
				return s.removeAllAfter(reads)
			})
		})
	}
	t.Run("between the passes", func(t *testing.T) {
		readThreeRecords(t, watch, func(s *scene, tx *txn.Tx) func() {
			s.Must(errors.Join(s.a.set("y", 1), s.a.set("u", 0)))
			var stop func()
			tx.Watch([]byte("c"), func([]byte) bool { // This is the last check of the first pass.
				if stop == nil {
					s.Must(s.a.mergeLeft("z"))
					stop = s.removeAllAfter(1)
				}
				return true
			})
			return func() { stop() }
		})
	})
}

func (s *scene) removeAllAfter(reads int) (stop func()) {
	return txn.WhilePausedAfter(s.b.host, reads, func() { s.Must(errors.Join(s.a.set("c", 0), s.a.set("y", 0))) })
}

// readThreeRecords calls interfere at the end of the reader's first attempt.
func readThreeRecords(t *testing.T, read func(*txn.Tx, string) int, interfere func(*scene, *txn.Tx) (stop func())) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		s := &scene{w, join(w), join(w)}
		s.Must(s.a.Cut(s.Context(), []byte("m"), []byte("x")))
		s.Must(s.a.set("z", 1))
		time.Sleep(time.Second)
		s.Must(s.b.renewRoot())
		s.value("u") // b has a hint without u
		s.value("y")
		s.Must(errors.Join(s.a.set("u", 1), s.a.set("c", 1)))
		s.value("c")

		var c, u, y int
		var stop func()
		s.Must(s.b.Run(s.b.ctx, func(tx *txn.Tx) error {
			c = read(tx, "c")
			u = read(tx, "u")
			tx.PeekExisting([]byte("y")) // so that y's leaf is the latest
			y = read(tx, "y")
			if tx.IsFirstAttempt() {
				stop = interfere(s, tx)
			}
			return nil
		}))
		stop()
		if c != 0 && u == 0 && y == 0 {
			s.Error("c was found with neither u nor y, which never held")
		}
	})
}
