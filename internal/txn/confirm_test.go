package txn

import (
	"errors"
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
		owner := &intent{id: p.rival.begin(ctx)}
		placeRemoval := func(key []byte) {
			remove := item{key: key, edit: func([]byte) ([]byte, error) { return nil, nil }}
			p.must((&Tx{db: p.rival, ctx: ctx}).apply(&batch{items: []item{remove}}, owner))
		}
		placeRemoval(inodeKey)
		p.db = p.withoutHints()
		p.read(func(tx *Tx) error {
			placeRemoval(nameKey)
			_, err := p.rival.decide(ctx, owner.id, committed, nil)
			p.must(err)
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
