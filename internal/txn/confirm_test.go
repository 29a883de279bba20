package txn

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/cluster/clustertest"
	"shoal/internal/fabric/sim"
)

// A pair is a name and its inode, in different leaves. A rival only ever adds
// the inode before the name, and removes both at once, so nobody may see the
// name alone.
type pair struct {
	*testing.T
	db, rival *DB
	host      *sim.Host // of db
}

var inodeKey, nameKey, there = []byte("inode"), []byte("name"), []byte("there")

func withPair(t *testing.T, test func(pair)) {
	synctest.Test(t, func(t *testing.T) {
		p, world := pair{T: t}, clustertest.New(t, clustertest.Options{})
		for _, db := range []**DB{&p.rival, &p.db} {
			session, host := world.Join(t)
			p.host = host
			var err error
			*db, err = Open(t.Context(), session, 1<<20)
			p.must(err)
		}
		p.must(p.rival.tree.Cut(t.Context(), nameKey))
		_, err := p.db.Get(t.Context(), inodeKey) // which leaves a hint
		p.must(err)
		test(p)
	})
}

func (p pair) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p pair) set(value []byte, keys ...[]byte) {
	p.must(p.rival.Run(p.Context(), func(tx *Tx) error {
		for _, key := range keys {
			tx.Put(key, value)
		}
		return nil
	}))
	p.must(p.rival.Settle(p.Context(), inodeKey, []byte("z"), func(_, _ []byte) bool { return true }))
}

var errNoName, errNoInode = errors.New("no name"), errors.New("a name without its inode")

// read runs a transaction that gets the inode's leaf, then the name, and then
// calls finish. It must end by finding no name.
func (p pair) read(finish func(*Tx) error) {
	err := p.db.Run(p.Context(), func(tx *Tx) error {
		if tx.Together(inodeKey, nameKey) || tx.Get(nameKey) == nil {
			return errNoName
		}
		return finish(tx)
	})
	if err != errNoName {
		p.Errorf("got %v", err)
	}
}

func getInode(tx *Tx) error {
	if tx.Get(inodeKey) == nil {
		return errNoInode
	}
	return nil
}

func TestARefusalCountsOnlyIfTheReadsStillHold(t *testing.T) {
	withPair(t, func(p pair) {
		p.set(there, inodeKey, nameKey)
		p.read(func(tx *Tx) error {
			p.set(nil, inodeKey, nameKey)
			tx.contended = true // so intents are placed in order, and the edit comes first
			tx.Edit(inodeKey, func([]byte) ([]byte, error) { return nil, errNoInode })
			return nil
		})
	})
}

func TestARecordMayComeAndGoBetweenItsHintAndItsCheck(t *testing.T) {
	withPair(t, func(p pair) {
		p.set(there, inodeKey, nameKey)
		p.read(func(tx *Tx) error {
			p.set(nil, inodeKey, nameKey)
			return getInode(tx)
		})
	})
}

// A record that moves between two leaves can be absent from every read of either.
func TestARecordMayDodgeEveryCheck(t *testing.T) {
	withPair(t, func(p pair) {
		_, err := p.db.Get(p.Context(), nameKey)
		p.must(err)
		move := func(from, to []byte) {
			p.set(there, to)
			p.set(nil, from)
		}
		dodges := 0
		dodge := func() {
			if dodges++; dodges > 2 {
				return
			}
			move(inodeKey, nameKey)
			betweenLeaves := p.host.PauseBefore(sim.Nth(cluster.Copies + 1))
			go func() {
				<-betweenLeaves
				time.Sleep(10 * time.Millisecond)
				move(nameKey, inodeKey)
				p.host.Resume()
			}()
		}
		dodge()
		p.must(p.db.Run(p.Context(), func(tx *Tx) error {
			if tx.Peek(inodeKey) != nil || tx.Peek(nameKey) != nil {
				return nil
			}
			tx.Watch(inodeKey, func(value []byte) bool { return value == nil })
			tx.Watch(nameKey, func(value []byte) bool { dodge(); return value == nil })
			return errors.New("the record is in neither place")
		}))
	})
}

func TestAnIntentMayCommitAfterTheLastLeafWasRead(t *testing.T) {
	withPair(t, func(p pair) {
		ctx := p.Context()
		p.set(there, inodeKey, nameKey)
		own := &owner{id: id{p.rival.session.ID(), 1}, anchor: nameKey}
		remove := func(key []byte, b batch) {
			b.items = []item{{key: key, edit: func([]byte) ([]byte, error) { return nil, nil }}}
			p.must((&Tx{db: p.rival, under: p.rival.session.Map(), ctx: ctx}).apply(&b))
		}
		remove(inodeKey, batch{intents: own})
		p.db = p.withoutHints()
		p.read(func(tx *Tx) error {
			remove(nameKey, batch{decides: &decision{id: own.id, keys: [][]byte{inodeKey}}})
			return getInode(tx)
		})
	})
}

func (p pair) withoutHints() *DB {
	db, err := Open(p.Context(), p.db.session, 1<<20)
	p.must(err)
	return db
}

// Once its parent is known to have changed, no read of the right half passes
// through the hint of a leaf that has been split.
func TestTheHintOfASplitLeafIsRenewedWhicheverHalfIsCheckedFirst(t *testing.T) {
	withPair(t, func(p pair) {
		ctx, leftKey, farKey := p.Context(), []byte("a"), []byte("y")
		p.must(p.rival.tree.Cut(ctx, inodeKey))
		p.must(p.rival.tree.Cut(ctx, farKey))
		time.Sleep(time.Second) // the splits are posted
		_, err := p.db.Get(ctx, farKey)
		p.must(err)
		attempts := 0
		p.must(p.db.Run(ctx, func(tx *Tx) error {
			if attempts++; attempts > 2 {
				tx.Forget()
				return errors.New("the transaction keeps starting again")
			}
			tx.Peek(leftKey)
			tx.Get(inodeKey)
			tx.Get(leftKey)
			return nil
		}))
	})
}

// The other edits of a round go on to change the page in which an intent was met.
// A writer that then looked under the wrong anchor could take a commit for an abort.
func TestABlockedWriterKeepsNoPartOfThePage(t *testing.T) {
	withPair(t, func(p pair) {
		tx := &Tx{db: p.db, under: p.db.session.Map(), ctx: p.Context()}
		own := &owner{id: id{p.rival.session.ID(), 1}, anchor: nameKey}
		p.must(tx.apply(&batch{items: []item{{key: inodeKey}}, intents: own}))
		leaf, err := p.db.tree.Raise(p.Context(), inodeKey) // which returns a copy
		p.must(err)
		_, _, err = tx.current(leaf, inodeKey)
		clear(leaf.Get(inodeKey))
		var b *blocked
		if !errors.As(err, &b) || string(b.by.anchor) != string(nameKey) {
			t.Errorf("got %#v", err)
		}
	})
}

// answer runs body as the answer to a new request, so that it leaves a trace.
func (p pair) answer(body func(*Tx) error) (*Request, error) {
	request := p.db.NewRequest(Arrival{})
	return request, p.db.Run(WithRequest(p.Context(), request), body)
}

// An intent on the inode would make all its other writers wait, and for nothing.
func TestAnAnswerFromAStaleHintWritesNoIntent(t *testing.T) {
	withPair(t, func(p pair) {
		_, err := p.db.Get(p.Context(), nameKey) // which leaves a hint without the name
		p.must(err)
		p.set(there, nameKey)
		misled := false
		_, err = p.answer(func(tx *Tx) error {
			if tx.Get(nameKey) == nil {
				misled = true
				tx.TraceOn(inodeKey)
				return errNoName
			}
			tx.Put(nameKey, nil)
			return nil
		})
		p.must(err)
		if !misled {
			t.Fatal("the hint was not stale")
		}
		// Each commit that writes intents takes a serial number.
		if commits := p.db.serials.Load(); commits != 0 {
			t.Errorf("%d commits wrote intents", commits)
		}
	})
}

// Reads cannot show that two records were absent together while both their leaves
// keep changing. Intents can, so the trace must not wait for the leaves to rest.
func TestATraceOnAbsentRecordsInBusyLeavesGetsThrough(t *testing.T) {
	withPair(t, func(p pair) {
		attempts := 0
		request, err := p.answer(func(tx *Tx) error {
			if attempts++; attempts > 2*eagerAttempts {
				tx.Forget()
				return errors.New("the transaction keeps starting again")
			}
			tx.Stamp(inodeKey)
			tx.Stamp(nameKey)
			p.set([]byte{byte(attempts)}, []byte("inode's neighbour"), []byte("name's neighbour"))
			return nil
		})
		p.must(err)
		tx := &Tx{db: p.withoutHints(), ctx: p.Context(), request: request}
		if !tx.IsStamped(inodeKey) || !tx.IsStamped(nameKey) {
			t.Error("the answer left no trace")
		}
	})
}

// A record is always under one of two keys. The reader's hint is from before the split
// between them, so both seem to share a leaf, which would be consistent in itself.
// The reader is paused three times, and each time the record moves.
func TestARecordMayDodgeUnderAHintFromBeforeASplit(t *testing.T) {
	for schedule := range 27 {
		readsBetweenPauses := []int{1 + schedule%3, 1 + schedule/3%3, 1 + schedule/9}
		t.Run(fmt.Sprint(readsBetweenPauses), func(t *testing.T) {
			withPair(t, func(p pair) {
				left, right := []byte("a"), inodeKey
				p.must(p.rival.tree.Cut(p.Context(), right))
				p.set(there, right)
				time.Sleep(time.Second) // the split is posted

				stop := p.moveAtEachPause(right, left, readsBetweenPauses)
				defer stop()
				p.mustFindEither(left, right)
			})
		})
	}
}

// moveAtEachPause pauses the reader after each of the given numbers of reads, and
// meanwhile has the rival move a record to the other key.
func (p pair) moveAtEachPause(from, to []byte, reads []int) (stop func()) {
	stopped := make(chan struct{})
	paused := p.host.PauseBefore(sim.Nth(reads[0]*cluster.Copies + 1))
	var mover sync.WaitGroup
	mover.Go(func() {
		for i := range reads {
			select {
			case <-paused:
			case <-stopped:
				return
			}
			time.Sleep(10 * time.Millisecond)
			p.set(there, to)
			p.set(nil, from)
			from, to = to, from
			if i+1 < len(reads) {
				paused = p.host.PauseBefore(sim.Nth(reads[i+1] * cluster.Copies))
			}
			p.host.Resume()
		}
	})
	return func() {
		p.host.Disarm()
		close(stopped)
		mover.Wait()
	}
}

// A record is always under one of two keys of one leaf, and the reader's hint is from
// before it was made. The leaf that is read again has a pending intent on it. While the
// reader looks past that, the intent is withdrawn and the record moves.
func TestARecordMayDodgeBehindAnIntent(t *testing.T) {
	for reads := 1; reads <= 4; reads++ {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			withPair(t, func(p pair) {
				ctx, left, right := p.Context(), []byte("a"), inodeKey
				p.set(there, right)
				own := &owner{id: id{p.rival.session.ID(), 1000}, anchor: nameKey}
				remove := func([]byte) ([]byte, error) { return nil, nil }
				p.must((&Tx{db: p.rival, under: p.rival.session.Map(), ctx: ctx}).apply(&batch{items: []item{{key: right, edit: remove}}, intents: own}))

				stop := WhilePausedAfter(p.host, reads, func() {
					p.must(p.rival.resolve(ctx, own.id, aborted, [][]byte{right}))
					p.set(there, left)
					p.set(nil, right)
				})
				defer stop()
				p.mustFindEither(left, right)
			})
		})
	}
}

func (p pair) mustFindEither(left, right []byte) {
	p.must(p.db.Run(p.Context(), func(tx *Tx) error {
		atLeft := tx.Get(left)
		atRight := tx.Get(right)
		if atLeft == nil && atRight == nil {
			return errors.New("the record is in neither place")
		}
		return nil
	}))
}

// WhilePausedAfter pauses a host after so many reads of cells, and calls meanwhile,
// unless stop is called first. It is exported for the tests outside this package.
func WhilePausedAfter(host *sim.Host, reads int, meanwhile func()) (stop func()) {
	stopped := make(chan struct{})
	paused := host.PauseBefore(sim.Nth(reads*cluster.Copies + 1))
	var waiter sync.WaitGroup
	waiter.Go(func() {
		select {
		case <-paused:
			defer host.Resume()
			time.Sleep(10 * time.Millisecond)
			meanwhile()
		case <-stopped:
		}
	})
	return func() {
		host.Disarm()
		close(stopped)
		waiter.Wait()
	}
}

// plantDelete leaves an intent to delete inodeKey, as a rival that has stopped would.
// commit makes its decision, and leaves the intent unresolved.
func (p pair) plantDelete() (commit func()) {
	p.set(there, inodeKey)
	own := &owner{id: id{p.rival.session.ID(), 1000}, anchor: nameKey}
	remove := func([]byte) ([]byte, error) { return nil, nil }
	p.plant(batch{items: []item{{key: inodeKey, edit: remove}}, intents: own})
	return func() {
		p.plant(batch{items: []item{{key: nameKey}}, decides: &decision{id: own.id, keys: [][]byte{inodeKey}}})
	}
}

func (p pair) plant(b batch) {
	p.must((&Tx{db: p.rival, under: p.rival.session.Map(), ctx: p.Context()}).apply(&b))
}

// The reader finds both keys absent in an old hint, and then renews the leaf for another
// key. So the leaf is unchanged at the check, although its intent commits only after that.
func TestARecordMayDodgeBehindAnIntentInAnUnchangedLeaf(t *testing.T) {
	for reads := 1; reads <= 4; reads++ {
		t.Run(fmt.Sprint(reads), func(t *testing.T) {
			withPair(t, func(p pair) {
				left, right := []byte("a"), inodeKey
				commit := p.plantDelete()
				stop := WhilePausedAfter(p.host, reads, func() {
					p.must(p.rival.Run(p.Context(), func(tx *Tx) error {
						tx.Put(left, there)
						return nil
					}))
					commit()
				})
				defer stop()
				p.must(p.db.Run(p.Context(), func(tx *Tx) error {
					atLeft := tx.Get(left)
					atRight := tx.Get(right)
					tx.PeekExisting([]byte("b"))
					if atLeft == nil && atRight == nil {
						return errors.New("the record is in neither place")
					}
					return nil
				}))
			})
		})
	}
}

// Two absent records share a leaf with a neighbour that never rests. A writer that has
// stopped has left an intent on one of them.
func TestAReaderOfAbsentRecordsDoesNotWaitForAStoppedWriter(t *testing.T) {
	pending := func(edit Edit) func(pair) {
		return func(p pair) {
			own := &owner{id: id{p.rival.session.ID(), 1000}, anchor: nameKey}
			p.plant(batch{items: []item{{key: inodeKey, edit: edit}}, intents: own})
		}
	}
	for name, leaveIntent := range map[string]func(pair){
		"a pending create": pending(func([]byte) ([]byte, error) { return there, nil }),
		"a pending read":   pending(nil),
		"a committed delete": func(p pair) {
			commit := p.plantDelete()
			commit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p pair) {
				leaveIntent(p)
				attempts := 0
				p.must(p.db.Run(p.Context(), func(tx *Tx) error {
					attempts++
					if attempts > eagerAttempts {
						tx.Forget()
						return errors.New("the transaction keeps starting again")
					}
					tx.Get([]byte("a"))
					tx.Get(inodeKey)
					return p.rival.Run(p.Context(), func(neighbour *Tx) error {
						neighbour.Put([]byte("b"), fmt.Append(nil, attempts))
						return nil
					})
				}))
			})
		})
	}
}

func TestARefusalByTheWorkThatComesFirstRestsOnNoHint(t *testing.T) {
	withPair(t, func(p pair) {
		_, err := p.db.Get(p.Context(), nameKey) // which leaves a hint without the name
		p.must(err)
		p.set(there, nameKey)
		p.must(p.db.Run(p.Context(), func(tx *Tx) error {
			if tx.Get(nameKey) == nil {
				tx.First(func() error { return errNoName })
			}
			tx.Put(inodeKey, there)
			return nil
		}))
	})
}

// A commit that an edit refuses has itself changed the other leaves, by placing intents and withdrawing them.
// If that made their absent records look as if they had come and gone, no attempt could ever confirm them.
func TestAnEditsRefusalEndsATransactionThatFoundRecordsAbsentInTwoLeaves(t *testing.T) {
	for name, claims := range map[string]bool{"intents": false, "claim": true} {
		t.Run(name, func(t *testing.T) {
			withPair(t, func(p pair) {
				lastKey, errRefused := []byte("other"), errors.New("refused")
				p.must(p.db.tree.Cut(p.Context(), lastKey))
				err := p.db.Run(p.Context(), func(tx *Tx) error {
					if tx.attempt > eagerAttempts {
						return errors.New("it keeps starting again")
					}
					if claims {
						tx.CommitWhileYoung()
					}
					tx.Get(inodeKey)
					tx.Get(nameKey)
					tx.Edit(lastKey, func([]byte) ([]byte, error) { return nil, errRefused })
					return nil
				})
				if err != errRefused {
					p.Errorf("got %v", err)
				}
			})
		})
	}
}
