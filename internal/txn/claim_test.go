package txn_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric"
	"shoal/internal/tree"
	"shoal/internal/txn"
	"shoal/test/stack"
)

// A claimLog is what all the workers have seen. A register is some records, which hold a count and a gate.
type claimLog struct {
	sync.Mutex
	acked    uint64               // the latest gate that was acked
	versions map[[2]uint64]uint64 // (register, count) -> the gate under which it was made
	reads    [][3]uint64          // register, count, gate acked before the read
}

type claimer struct {
	*frontend
	log *claimLog
}

func claimPair(v []byte) (a, b uint64) {
	if v == nil {
		return
	}
	return binary.BigEndian.Uint64(v), binary.BigEndian.Uint64(v[8:])
}
func claimValue(a, b uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a), b)
}

var claimRegs = [][]string{{"a"}, {"c", "x"}, {"m", "n", "z"}}

func (p claimer) note(r int, v []byte) error {
	c, g := claimPair(v)
	p.log.Lock()
	defer p.log.Unlock()
	k := [2]uint64{uint64(r), c}
	if old, ok := p.log.versions[k]; ok && old != g {
		return fmt.Errorf("two versions %v", k)
	}
	p.log.versions[k] = g
	return nil
}

func (p claimer) Step(worker int, random *rand.Rand) error {
	r := random.IntN(len(claimRegs))
	keys := claimRegs[r]
	switch choice := random.IntN(40); {
	case choice < 2:
		return p.tidy()
	case choice < 7:
		return p.Cut(p.ctx, []byte{"bcghmnxz"[random.IntN(8)]})
	case choice < 20:
		var made []byte
		err := p.Run(p.ctx, func(tx *txn.Tx) error {
			seen := bytes.Clone(tx.Peek([]byte("g")))
			tx.HoldWatches()
			tx.Watch([]byte("g"), func(v []byte) bool { return bytes.Equal(v, seen) })
			g, _ := claimPair(seen)
			c, _ := claimPair(tx.Get([]byte(keys[0])))
			made = claimValue(c+1, g)
			for _, k := range keys {
				tx.Put([]byte(k), made)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return p.note(r, made)
	case choice < 28:
		var g uint64
		err := p.Run(p.ctx, func(tx *txn.Tx) error {
			g, _ = claimPair(tx.Get([]byte("g")))
			g++
			tx.HoldWatches()
			tx.Watch([]byte(keys[0]), func([]byte) bool { return true }) // a cycle of claims
			tx.Put([]byte("g"), claimValue(g, 0))
			return nil
		})
		if err != nil {
			return err
		}
		p.log.Lock()
		p.log.acked = max(p.log.acked, g)
		p.log.Unlock()
	}
	p.log.Lock()
	gate := p.log.acked
	var least uint64
	for k := range p.log.versions {
		if k[0] == uint64(r) {
			least = max(least, k[1])
		}
	}
	p.log.Unlock()
	var v []byte
	var err error
	switch key := []byte(keys[random.IntN(len(keys))]); random.IntN(3) {
	case 0:
		v, err = p.Get(p.ctx, key)
	case 1:
		err = p.Scan(p.ctx, []byte("a"), []byte("zz"), func(k, value []byte) bool {
			if bytes.Equal(k, key) {
				v = value
			}
			return true
		})
	default:
		err = p.Run(p.ctx, func(tx *txn.Tx) error {
			v = tx.Get(key)
			for _, k := range keys {
				if !bytes.Equal(tx.Get([]byte(k)), v) {
					return errors.New("the records of one change differ")
				}
			}
			return nil
		})
	}
	if err != nil {
		return err
	}
	c, _ := claimPair(v)
	if c < least {
		return errors.New("a read has gone back")
	}
	p.log.Lock()
	p.log.reads = append(p.log.reads, [3]uint64{uint64(r), c, gate})
	p.log.Unlock()
	return p.note(r, v)
}

// Changes that watch a gate are made in a storm, with splits, merges and sweeps. Once the gate has
// moved and a record has been read, no change that saw the old gate may follow.
// Reads must also be current and whole.
func TestNoClaimIsSeenToComeLate(t *testing.T) {
	stack.EverySeed(t, func(w *stack.World, random *rand.Rand) {
		log := &claimLog{versions: map[[2]uint64]uint64{}}
		w.Storm(random, func(s *cluster.Session) (stack.Layer, error) {
			f, err := open(s)
			return claimer{f, log}, err
		})
		for _, read := range log.reads {
			if g, ok := log.versions[[2]uint64{read[0], read[1] + 1}]; ok && g < read[2] {
				w.Fatalf("record %d was read at version %d under gate %d, and then changed under gate %d", read[0], read[1], read[2], g)
			}
		}
	})
}

func TestAClaimOnALeafWithoutRoomHoldsUpNoReader(t *testing.T) { readPastClaimWithoutRoom(t, false) }

func TestAReaderThatWaitsForAClaimGoesOnIfItsLeafLosesACopy(t *testing.T) {
	readPastClaimWithoutRoom(t, true)
}

// The owner is paused just before it decides. Its leaf then loses a copy, for which no host has room.
func readPastClaimWithoutRoom(t *testing.T, readerComesFirst bool) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		owner, reader := join(w), join(w)
		m, err := owner.session.Refresh(w.Context())
		w.Must(err)
		key, attempts := []byte("key"), 0
		w.Must(owner.Run(owner.ctx, func(tx *txn.Tx) error {
			tx.Put(key, []byte("old"))
			return nil
		}))
		time.Sleep(time.Second)

		// So small a tree is all in its root. The first swap of each member places the claim.
		var swaps atomic.Int32
		deciding := func(_ int, op *fabric.Op) bool {
			return op.Verb == fabric.CAS && len(op.Patches) > 0 && !op.Urgent && swaps.Add(1) == cluster.Copies+1
		}
		sleeper := stack.Interrupt(owner.host, owner.host.PauseBefore(deciding), func() error {
			return owner.Run(owner.ctx, func(tx *txn.Tx) error {
				attempts++
				tx.CommitWhileYoung()
				tx.Put(key, []byte("new"))
				return nil
			})
		})
		setFull := func(full bool) {
			for id := range m.Drives {
				w.Drive(m, cluster.DriveID(id)).SetFull(full)
			}
		}
		setFull(true)
		lose := w.Drive(m, m.Groups[cell.Root.Group()].Members[0].Drive).Lose
		patience := time.Second
		if readerComesFirst {
			patience = 3 * time.Second // The loss falls within the read.
			isAbort := func(_ int, op *fabric.Op) bool { return op.Verb == fabric.CAS && len(op.Patches) > 0 && !op.Urgent }
			aborting := reader.host.PauseBefore(isAbort)
			go func() {
				<-aborting
				lose()
				time.Sleep(time.Second / 2)
				reader.host.Resume()
			}()
		} else {
			lose()
			time.Sleep(time.Second)
		}

		ctx, cancel := context.WithTimeout(reader.ctx, patience)
		defer cancel()
		defer time.AfterFunc(4*time.Second, func() { reader.session.Abandon(context.DeadlineExceeded) }).Stop()
		if value, err := reader.Get(ctx, key); string(value) != "old" {
			w.Fatalf("the reader got %q, %v", value, err)
		}
		setFull(false)
		if err := sleeper.Wake(); err == nil && attempts == 1 {
			w.Error("the claim was decided, after a reader had passed it")
		}
	})
}

// The owner is paused just before it decides. Its leaf is then frozen for a merge, and the
// neighbour that must absorb it loses a copy, for which no host has room.
func TestAClaimInAMergeWithoutRoomHoldsUpNoReader(t *testing.T) {
	stack.Run(t, clustertest.Options{Seed: 1}, func(w *stack.World) {
		owner, merger := join(w), join(w)
		key, attempts := []byte("key"), 0
		w.Must(owner.Run(owner.ctx, func(tx *txn.Tx) error {
			tx.Put([]byte("a"), []byte("neighbour"))
			tx.Put(key, []byte("old"))
			return nil
		}))
		w.Must(owner.Cut(owner.ctx, []byte("z")))
		// Each session takes its cells from one group, so the two leaves are in different ones.
		w.Must(merger.Cut(merger.ctx, []byte("k")))
		time.Sleep(time.Second)
		m, err := owner.session.Refresh(w.Context())
		w.Must(err)
		_, err = owner.Get(owner.ctx, key) // Its first swap must not be from a stale hint.
		w.Must(err)

		afterOneSwap := func() func(int, *fabric.Op) bool {
			var swaps atomic.Int32
			return func(_ int, op *fabric.Op) bool {
				return op.Verb == fabric.CAS && len(op.Patches) > 0 && !op.Urgent && swaps.Add(1) == cluster.Copies+1
			}
		}
		sleeper := stack.Interrupt(owner.host, owner.host.PauseBefore(afterOneSwap()), func() error {
			return owner.Run(owner.ctx, func(tx *txn.Tx) error {
				attempts++
				tx.CommitWhileYoung()
				tx.Put(key, []byte("new"))
				return nil
			})
		})
		claimed, page := merger.leafWith(w, key)
		left, _ := merger.leafWith(w, []byte("a"))
		_, err = merger.Cells().Read(merger.ctx, claimed) // for the same reason
		w.Must(err)
		stack.Interrupt(merger.host, merger.host.PauseBefore(afterOneSwap()), func() error {
			return merger.Tidy(merger.ctx, m, claimed, page, func([]txn.Record) error { return nil })
		})
		merger.host.Kill()

		reader := join(w)
		setFull := func(full bool) {
			for id := range m.Drives {
				w.Drive(m, cluster.DriveID(id)).SetFull(full)
			}
		}
		setFull(true)
		onlyLeft := slices.DeleteFunc(slices.Clone(m.Groups[left.Group()].Members), func(x cluster.Member) bool {
			return slices.ContainsFunc(m.Groups[claimed.Group()].Members, func(y cluster.Member) bool { return y.Drive == x.Drive })
		})
		if len(onlyLeft) == 0 {
			w.Skip("by chance, both leaves are on the same drives")
		}
		w.Drive(m, onlyLeft[0].Drive).Lose()
		time.Sleep(time.Second)

		ctx, cancel := context.WithTimeout(reader.ctx, time.Second)
		defer cancel()
		if value, err := reader.Get(ctx, key); string(value) != "old" {
			w.Fatalf("the reader got %q, %v", value, err)
		}
		setFull(false)
		if err := sleeper.Wake(); err == nil && attempts == 1 {
			w.Error("the claim was decided, after a reader had passed it")
		}
	})
}

// leafWith returns the cell of the leaf that has a key.
func (f *frontend) leafWith(w *stack.World, key []byte) (addr cell.Addr, page *cell.Page) {
	w.Must(stack.EveryPage(f.session, f.Cells(), func(a cell.Addr, p *cell.Page) error {
		if slices.ContainsFunc(tree.LeafRecords(p.Body()), func(r tree.Record) bool { return bytes.Equal(r.Key, key) }) {
			addr, page = a, p
		}
		return nil
	}))
	return addr, page
}
