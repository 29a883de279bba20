package txn_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/fabric/sim"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// The keys that start with "v" have a history. A value that starts with "-" is like a tombstone.
var firstKept, endKept = []byte("v"), []byte("w")

func isKept(_, value []byte) bool { return value[0] != '-' }

func (f *frontend) keepingHistory() *frontend {
	f.KeepHistory(firstKept[0], txn.History{Keeps: isKept})
	return f
}

// contents are values by key. In a change, "" deletes.
type contents map[string]string

func (c contents) String() string {
	var short []string
	for _, key := range slices.Sorted(maps.Keys(c)) {
		short = append(short, fmt.Sprintf("%q=%s", key, strings.TrimRight(c[key], ".")))
	}
	return strings.Join(short, " ")
}

func (c contents) putIn(tx *txn.Tx) {
	for key, value := range c {
		if value == "" {
			tx.Put([]byte(key), nil)
		} else {
			tx.Put([]byte(key), []byte(value))
		}
	}
}

func (f *frontend) change(c contents) error {
	return f.Run(f.ctx, func(tx *txn.Tx) error {
		c.putIn(tx)
		return nil
	})
}

func (f *frontend) contents(ctx context.Context) (contents, error) {
	all := contents{}
	return all, f.Scan(ctx, firstKept, endKept, all.add)
}

func (c contents) add(key, value []byte) bool {
	if value != nil {
		c[string(key)] += string(value) // A key that is visited twice gets a wrong value.
	}
	return true
}

func mustCut(w *stack.World, f *frontend) context.Context {
	cut, err := f.session.MakeCut(w.Context())
	w.Must(err)
	return txn.AsOf(w.Context(), cut)
}

func expectContents(w *stack.World, ctx context.Context, f *frontend, want contents) {
	w.Helper()
	got, err := f.contents(ctx)
	w.Must(err)
	if !maps.Equal(got, want) {
		w.Errorf("as of %d, got %v, want %v", txn.CutOf(ctx), got, want)
	}
}

// A chain is a series of changes, each of which begins when the last has been acked, through any front-end.
type chain struct {
	keys []string
	// turn guards the rest. A bubble's clock stops for one who waits for a mutex.
	turn    chan struct{}
	unacked contents // the latest change, or nil

	mu     sync.Mutex
	states []contents // after each change that has begun
	acked  atomic.Int64
}

func newChain(name int) *chain {
	c := &chain{turn: make(chan struct{}, 1), states: []contents{{}}}
	for _, letter := range "abc" {
		// The second is like a chunk's receipts, which lie between it and its versions.
		key := fmt.Sprintf("v%c%d", letter, name)
		c.keys = append(c.keys, key, key+"\x00")
	}
	return c
}

func (c *chain) begun() []contents {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.states
}

func (c *chain) begin(random *rand.Rand) contents {
	c.mu.Lock()
	defer c.mu.Unlock()
	change, next := contents{}, maps.Clone(c.states[len(c.states)-1])
	for range 1 + random.IntN(3) {
		key := c.keys[random.IntN(len(c.keys))]
		value := fmt.Sprint(len(c.states), strings.Repeat(".", random.IntN(txn.MaxValue-8)))
		delete(next, key)
		switch choice := random.IntN(6); {
		case choice == 0:
			value = ""
		case choice == 1 || strings.HasSuffix(key, "\x00"):
			value = "-" + value
		default:
			next[key] = value
		}
		change[key] = value
	}
	c.states = append(c.states, next)
	return change
}

// extend makes the next change, or repeats one whose front-end has died.
func (c *chain) extend(f *frontend, random *rand.Rand) error {
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	if c.unacked == nil {
		c.unacked = c.begin(random)
	} else if err := f.Fence(f.ctx, firstKept, endKept, contents{}.add); err != nil {
		return err
	}
	claims := random.IntN(4) == 0
	err := f.Run(f.ctx, func(tx *txn.Tx) error {
		if claims {
			tx.CommitWhileYoung()
		}
		c.unacked.putIn(tx)
		return nil
	})
	if err == nil {
		c.unacked = nil
		c.acked.Add(1)
	}
	return err
}

// An album holds what each snapshot showed when it was first read.
type album struct {
	mu    sync.Mutex
	shown map[uint64]contents
}

func (a *album) check(cut uint64, got contents) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if was, ok := a.shown[cut]; ok && !maps.Equal(was, got) {
		return fmt.Errorf("cut %d showed %v, and now %v", cut, was, got)
	}
	a.shown[cut] = got
	return nil
}

func (a *album) cuts() []uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Sorted(maps.Keys(a.shown))
}

type photographer struct {
	*frontend
	chains []*chain
	album  *album
}

func (p photographer) Step(_ int, random *rand.Rand) error {
	c := p.chains[random.IntN(len(p.chains))]
	switch choice, cuts := random.IntN(40), p.album.cuts(); {
	case choice == 0:
		return p.tidy()
	case choice < 3:
		return p.takeSnapshot(random)
	case choice < 7:
		return p.Cut(p.ctx, []byte(c.keys[random.IntN(len(c.keys))]))
	case choice < 14 && len(cuts) > 0:
		_, err := p.look(cuts[random.IntN(len(cuts))], random)
		return err
	}
	return c.extend(p.frontend, random)
}

func (p photographer) takeSnapshot(random *rand.Rand) error {
	acked := make([]int64, len(p.chains))
	for i, c := range p.chains {
		acked[i] = c.acked.Load()
	}
	cut, err := p.session.MakeCut(p.ctx)
	if err != nil {
		return err
	}
	allowed := make([][]contents, len(p.chains))
	for i, c := range p.chains {
		allowed[i] = c.begun()[acked[i]:]
	}
	all, err := p.look(cut, random)
	if err != nil {
		return err
	}
	for i, c := range p.chains {
		got := maps.Clone(all)
		maps.DeleteFunc(got, func(key, _ string) bool { return !slices.Contains(c.keys, key) })
		if !slices.ContainsFunc(allowed[i], func(state contents) bool { return maps.Equal(state, got) }) {
			return fmt.Errorf("cut %d shows %v, which is none of %v", cut, got, allowed[i])
		}
	}
	return nil
}

// look reads a snapshot in one of the ways that there are, and checks that it has not changed.
func (p photographer) look(cut uint64, random *rand.Rand) (got contents, err error) {
	var keys [][]byte
	for _, c := range p.chains {
		for _, key := range c.keys {
			keys = append(keys, []byte(key))
		}
	}
	ctx := txn.AsOf(p.ctx, cut)
	if random.IntN(3) == 0 {
		ctx = txn.Afresh(ctx)
	}
	got = contents{}
	switch random.IntN(5) {
	case 0:
		got, err = p.contents(ctx)
	case 1:
		err = p.Salvage(ctx, firstKept, endKept, got.add, func(from []byte, err error) { got[string(from)] = err.Error() })
	case 2:
		err = p.Run(ctx, func(tx *txn.Tx) error {
			for _, key := range keys {
				got.add(key, tx.Get(key))
			}
			return nil
		})
	case 3:
		err = p.SettleVersions(ctx, firstKept, endKept, func(v txn.Version) bool {
			if v.IsSeenBy(cut) && isKept(v.Key, v.Value) {
				got[string(v.Key)] = string(v.Value)
			}
			return true
		})
	default:
		view := p.View(ctx)
		err = view.Prefetch(keys)
		for _, key := range keys {
			value, failure := view.Get(key)
			got.add(key, value)
			err = errors.Join(err, failure)
		}
	}
	if err != nil {
		return nil, err
	}
	return got, p.album.check(cut, got)
}

func TestEverySnapshotIsAPrefixOfEveryChainAndNeverChanges(t *testing.T) {
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		chains := []*chain{newChain(0), newChain(1), newChain(2)}
		album := &album{shown: map[uint64]contents{}}
		w.Storm(random, func(s *cluster.Session) (stack.Layer, error) {
			f, err := open(s)
			if err != nil {
				return nil, err
			}
			return photographer{f.keepingHistory(), chains, album}, nil
		})
		if len(album.cuts()) == 0 {
			w.Error("no snapshot was taken")
		}
		last := photographer{join(w).keepingHistory(), chains, album}
		for _, cut := range album.cuts() {
			_, err := last.look(cut, random)
			w.Must(err)
		}
	})
}

func TestATransactionThatIsPausedAcrossACutLiesOnOneSideOfIt(t *testing.T) {
	before, after := contents{"va": "old", "vb": "old"}, contents{"va": "new", "vc": "new"}
	for _, kind := range []string{"one leaf", "two leaves", "a claim"} {
		for step, pause := range stack.EveryPause() {
			stack.Run(t, clustertest.Options{}, func(w *stack.World) {
				writer, reader := join(w).keepingHistory(), join(w).keepingHistory()
				if kind != "one leaf" {
					w.Must(writer.Cut(w.Context(), []byte("vc")))
				}
				w.Must(reader.change(before))
				writing := pause(writer.host, func() error {
					return writer.Run(w.Context(), func(tx *txn.Tx) error {
						if kind == "a claim" {
							tx.CommitWhileYoung()
						}
						contents{"va": "new", "vb": "", "vc": "new"}.putIn(tx)
						return nil
					})
				})
				then := mustCut(w, reader)
				first, err := reader.contents(then)
				w.Must(err)
				if !maps.Equal(first, after) && (!maps.Equal(first, before) || !writing.Caught) {
					w.Errorf("%s, paused at step %d: the snapshot shows %v", kind, step, first)
				}
				w.Must(writing.Wake())
				expectContents(w, txn.Afresh(then), reader, first)
				expectContents(w, then, writer, first)
				expectContents(w, w.Context(), reader, after)
			})
		}
	}
}

// The writer has heard of the announcement, and neither it nor its leaf's drives need have heard of the cut.
func TestAChangeThatBeginsAfterACutIsNotInIt(t *testing.T) {
	for seed := range uint64(16) {
		stack.Run(t, clustertest.Options{Seed: seed, Enclosures: 8}, func(w *stack.World) {
			taker, writer := join(w).keepingHistory(), join(w).keepingHistory()
			w.Must(writer.Cut(w.Context(), firstKept)) // The root shares drives with the map.
			var cut uint64
			sealing := taker.host.PauseBefore(func(int, *fabric.Op) bool { return taker.session.Map().CutIsAnnounced() })
			cutting := stack.Interrupt(taker.host, sealing, func() (err error) {
				cut, err = taker.session.MakeCut(w.Context())
				return err
			})
			if m, err := writer.session.Refresh(w.Context()); err != nil || !m.CutIsAnnounced() {
				w.Fatalf("the writer has not heard of the announcement: %v", err)
			}
			w.Must(writer.change(contents{"va": "early"}))
			w.Must(cutting.Wake())
			w.Must(writer.change(contents{"va": "late"}))
			expectContents(w, txn.AsOf(w.Context(), cut), taker, contents{"va": "early"})
		})
	}
}

func withHistory(t *testing.T, test func(w *stack.World, a, b *frontend)) {
	stack.Run(t, clustertest.Options{}, func(w *stack.World) {
		test(w, join(w).keepingHistory(), join(w).keepingHistory())
	})
}

// The reader's hint of the leaf beyond the fence is from before the version was made.
func TestAVersionBeyondAFenceIsFound(t *testing.T) {
	withHistory(t, func(w *stack.World, writer, reader *frontend) {
		fence := []byte("va\x00")
		w.Must(errors.Join(writer.change(contents{"va": "old", "vb": "old"}), writer.Cut(w.Context(), fence)))
		then := mustCut(w, reader)
		_, err := reader.Get(then, []byte("vb"))
		w.Must(errors.Join(err, writer.change(contents{"va": ""}), writer.Cut(w.Context(), fence)))
		expectContents(w, then, reader, contents{"va": "old", "vb": "old"})
	})
}

// The cleaner would free the bytes of a value that it had found neither in the record nor among its versions.
func TestAValueThatBecomesAVersionDuringASurveyIsFound(t *testing.T) {
	for step, pause := range stack.EveryPause() {
		withHistory(t, func(w *stack.World, writer, surveyor *frontend) {
			w.Must(errors.Join(writer.Cut(w.Context(), []byte("vb")), writer.change(contents{"va": "old"})))
			time.Sleep(time.Second) // The split has been posted.
			// This leaves an intent on the record that it only reads.
			reading := stack.Interrupt(writer.host, writer.host.PauseAfter(nthWrite(3)), func() error {
				return writer.Run(w.Context(), func(tx *txn.Tx) error {
					tx.Put([]byte("vb"), tx.Get([]byte("va")))
					return nil
				})
			})
			isFound := false
			surveying := pause(surveyor.host, func() error {
				return surveyor.SettleVersions(w.Context(), []byte("va"), []byte("vb"), func(v txn.Version) bool {
					isFound = string(v.Value) == "old"
					return !isFound
				})
			})
			w.Must(reading.Wake())
			mustCut(w, writer)
			w.Must(errors.Join(writer.change(contents{"va": "new"}), surveying.Wake()))
			if !isFound {
				w.Errorf("paused at step %d, it missed the value", step)
			}
		})
	}
}

func nthWrite(n int) sim.Match {
	nth := sim.Nth(n)
	return func(enclosure int, op *fabric.Op) bool { return isWrite(op) && nth(enclosure, op) }
}

func (f *frontend) versions(w *stack.World) (all []txn.Version) {
	w.Must(f.SettleVersions(f.ctx, firstKept, endKept, func(v txn.Version) bool {
		if v.Died != 0 {
			all = append(all, v)
		}
		return true
	}))
	return all
}

func TestOnlyTheFirstVisibleChangeAfterACutMakesAVersion(t *testing.T) {
	withHistory(t, func(w *stack.World, f, reader *frontend) {
		var made []string
		f.KeepHistory('v', txn.History{Keeps: isKept, Made: func(v txn.Version) { made = append(made, string(v.Key)) }})
		w.Must(f.change(contents{"vchanged": "1", "vmoved": "here", "vrenewed": "1", "vsame": "1", "vtombstone": "-1"}))
		then := mustCut(w, f)
		expectContents(w, then, reader, contents{"vchanged": "1", "vmoved": "here", "vrenewed": "1", "vsame": "1"})
		for _, value := range []string{"2", "3"} {
			w.Must(f.Run(f.ctx, func(tx *txn.Tx) error {
				tx.InPlace([]byte("vmoved"))
				tx.InPlace([]byte("vnew"))
				tx.Renew([]byte("vrenewed"))
				contents{"vchanged": value, "vmoved": "there", "vnew": value, "vsame": "1", "vtombstone": value}.putIn(tx)
				return nil
			}))
		}
		if want := []string{"vchanged", "vrenewed"}; !slices.Equal(made, want) || len(f.versions(w)) != len(want) {
			w.Errorf("it reported %q, and left %+v", made, f.versions(w))
		}
		expectContents(w, txn.Afresh(then), reader, contents{"vchanged": "1", "vmoved": "there", "vrenewed": "1", "vsame": "1"})
		var renewed txn.Version
		w.Must(f.SettleVersions(f.ctx, []byte("vrenewed"), []byte("vs"), func(v txn.Version) bool {
			renewed = v
			return false
		}))
		if renewed.Died != 0 || renewed.Born != txn.CutOf(then) {
			w.Errorf("the renewed record is %+v", renewed)
		}
	})
}

func TestVersionsThatFillManyLeavesCanBeReadEditedAndDropped(t *testing.T) {
	withHistory(t, func(w *stack.World, f, reader *frontend) {
		const count = 20
		valueOf := func(i int) string { return fmt.Sprint("n", i, strings.Repeat(".", txn.MaxValue-3)) }
		var cuts []context.Context
		for i := range count {
			w.Must(f.change(contents{"va": valueOf(i), "va\x00": "-" + valueOf(i)[1:]}))
			cuts = append(cuts, mustCut(w, f))
		}
		w.Must(f.change(contents{"va": "", "va\x00": ""}))
		were, err := f.EditVersions(f.ctx, f.versions(w), func(v txn.Version) ([]byte, error) { return bytes.ToUpper(v.Value), nil })
		if err != nil || len(were) != count || string(were[0].Value) != valueOf(count-1) {
			w.Fatalf("%d versions were edited: %v", len(were), err)
		}
		for i, then := range cuts {
			if got, err := reader.Get(then, []byte("va")); err != nil || string(got) != strings.ToUpper(valueOf(i)) {
				w.Errorf("snapshot %d has %.4q: %v", i, got, err)
			}
		}

		var scanned, salvaged, swept atomic.Int64
		counting := func(n *atomic.Int64) func(txn.Version) bool { return func(txn.Version) bool { return n.Add(1) > 0 } }
		w.Must(f.ScanVersions(f.ctx, firstKept, endKept, counting(&scanned)))
		w.Must(f.SalvageVersions(f.ctx, firstKept, endKept, counting(&salvaged), func(_ []byte, err error) { w.Error(err) }))
		w.Must(stack.EveryPage(f.session, f.Cells(), func(_ cell.Addr, page *cell.Page) error {
			swept.Add(int64(len(f.VersionsIn(page))))
			return nil
		}))
		if scanned.Load() != count || salvaged.Load() != count || swept.Load() != count {
			w.Errorf("of %d versions, a scan found %d, a salvage %d and a sweep %d", count, scanned.Load(), salvaged.Load(), swept.Load())
		}

		_, err = f.EditVersions(f.ctx, were, func(txn.Version) ([]byte, error) { return nil, nil })
		if left := f.versions(w); err != nil || len(left) > 0 {
			w.Errorf("%d versions are left: %v", len(left), err)
		}
	})
}

func TestAsOfACutOnlyRecordsWithoutAHistoryCanChange(t *testing.T) {
	withHistory(t, func(w *stack.World, f, _ *frontend) {
		w.Must(f.change(contents{"va": "old", "x": "old"}))
		then := mustCut(w, f)
		w.Must(f.change(contents{"va": "new", "x": "new"}))
		joinBoth := func(into string) error {
			return f.Run(then, func(tx *txn.Tx) error {
				tx.Put([]byte(into), slices.Concat(tx.Get([]byte("va")), tx.Get([]byte("x"))))
				return nil
			})
		}
		w.Must(joinBoth("y"))
		if got, err := f.Get(then, []byte("y")); err != nil || string(got) != "oldnew" {
			w.Errorf("got %q: %v", got, err)
		}
		if err := joinBoth("vb"); !errors.Is(err, txn.ErrReadOnly) {
			w.Errorf("a change to the snapshot got: %v", err)
		}
	})
}

func TestARewriteThatWouldNeedAVersionIsLeftToATransaction(t *testing.T) {
	withHistory(t, func(w *stack.World, f, _ *frontend) {
		w.Must(f.change(contents{"va": "old"}))
		mustCut(w, f)
		err := f.RewriteAndFence(f.ctx, []byte("va"), endKept, func([]byte) ([]byte, error) { return []byte("new"), nil })
		if !errors.Is(err, txn.ErrApart) {
			w.Errorf("got: %v", err)
		}
	})
}

func TestASnapshotIsReadAgainWithoutARoundTrip(t *testing.T) {
	withHistory(t, func(w *stack.World, f, reader *frontend) {
		want := contents{"va": "1", "vb": "2"}
		w.Must(errors.Join(f.change(want), f.Cut(f.ctx, []byte("vb"))))
		then := mustCut(w, f)
		w.Must(f.change(contents{"vb": ""}))
		expectContents(w, then, reader, want)
		began := time.Now()
		expectContents(w, then, reader, want)
		if took := time.Since(began); took > 0 {
			w.Errorf("it took %v of virtual time", took)
		}
	})
}
