package txn

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"
)

// The lock only ever exists together with the names. An edit meets it before the names' leaves take their intents.
func TestAnEditsRefusalAndTheAbsencesHoldAtOneInstant(t *testing.T) {
	for _, names := range [][][]byte{{inodeKey}, {inodeKey, nameKey}} {
		t.Run(fmt.Sprint(len(names)), func(t *testing.T) {
			withPair(t, func(p pair) {
				lockKey, lastKey := []byte("other"), []byte("y")
				p.must(p.db.tree.Cut(p.Context(), lockKey))
				p.must(p.db.tree.Cut(p.Context(), lastKey))
				time.Sleep(time.Second) // the splits are posted
				p.db = p.withoutHints()
				all, gone := append([][]byte{lockKey}, names...), make(chan struct{})
				for _, key := range append(all, lastKey) {
					_, err := p.db.Get(p.Context(), key) // which leaves a hint
					p.must(err)
				}
				removeAll := sync.OnceFunc(func() {
					go func() {
						p.set(nil, all...)
						close(gone)
					}()
				})
				p.must(p.db.Run(p.Context(), func(tx *Tx) error {
					for _, name := range names {
						if tx.Get(name) != nil {
							return nil
						}
						tx.Edit(name, func([]byte) ([]byte, error) { <-gone; return there, nil })
					}
					tx.Edit(lockKey, func(old []byte) ([]byte, error) {
						if old == nil {
							return there, nil
						}
						removeAll()
						return nil, errors.New("the lock exists without the names")
					})
					tx.Put(lastKey, there)
					if tx.IsFirstAttempt() {
						p.set(there, all...)
					}
					return nil
				}))
				removeAll()
				<-gone
			})
		})
	}
}

// refuseAmidAChange runs a transaction that finds no name, while the lock is held only together with the name. Just after
// the lock's edit has refused, the name goes, and the lock gets the value next. whenFree is the edit for that value.
func refuseAmidAChange(t *testing.T, next []byte, whenFree func(tx *Tx, key []byte) Edit) {
	errLocked := errors.New("the lock is held without the name")
	lockKey, lastKey := inodeKey, []byte("y")
	for changeAt := 1; changeAt <= 2; changeAt++ { // The first refusal may be of a hint.
		withPair(t, func(p pair) {
			p.must(p.db.tree.Cut(p.Context(), lastKey))
			time.Sleep(time.Second) // the split is posted
			p.set(there, lockKey)
			p.db = p.withoutHints()
			refusals := 0
			err := p.db.Run(p.Context(), func(tx *Tx) error {
				if tx.Get(nameKey) != nil {
					return nil
				}
				tx.contended = true // It then places its intents in order, and the name's never.
				edit := whenFree(tx, lockKey)
				tx.Edit(lockKey, func(old []byte) ([]byte, error) {
					if !bytes.Equal(old, there) {
						return edit(old)
					}
					if refusals++; refusals == changeAt {
						p.set(next, lockKey)
						p.set(nil, nameKey)
					}
					return nil, errLocked
				})
				tx.Put(nameKey, there)
				tx.Put(lastKey, there)
				if tx.IsFirstAttempt() {
					p.set(there, nameKey)
				}
				return nil
			})
			if err == errLocked {
				p.Error(err)
			}
		})
	}
}

func TestARefusalIsNotConfirmedByAnother(t *testing.T) {
	refuseAmidAChange(t, []byte("broken"), func(*Tx, []byte) Edit {
		return func([]byte) ([]byte, error) { return nil, errors.New("the lock is broken") }
	})
}

func TestARefusalIsNotConfirmedByAWishToStartAgain(t *testing.T) {
	refuseAmidAChange(t, []byte("free"), func(tx *Tx, key []byte) Edit {
		past := tx.Peek(key)
		return func(old []byte) ([]byte, error) {
			if !bytes.Equal(old, past) {
				return nil, Retry()
			}
			return old, nil
		}
	})
}

func TestTheEditOfARecordThatWasReadIsShownNoOtherValue(t *testing.T) {
	refuseAmidAChange(t, nil, func(tx *Tx, key []byte) Edit {
		read := tx.Get(key)
		return func(old []byte) ([]byte, error) {
			if !bytes.Equal(old, read) {
				t.Errorf("the transaction has read %q, and its edit is shown %q", read, old)
			}
			return old, nil
		}
	})
}

// An edit may count its calls, and give way after a few, as that of a contended directory does.
func TestARefusalOfAnUnchangedRecordStandsWhateverItsEditSaysLater(t *testing.T) {
	withPair(t, func(p pair) {
		p.set(there, inodeKey, nameKey)
		p.db = p.withoutHints()
		attempts := 0
		err := p.db.Run(p.Context(), func(tx *Tx) error {
			if attempts++; attempts > 10 {
				return errors.New("it does not end")
			}
			calls := 0
			tx.Edit(inodeKey, func([]byte) ([]byte, error) {
				calls++
				return nil, fmt.Errorf("%w, at call %d", errNoInode, calls)
			})
			tx.Put(nameKey, there)
			return nil
		})
		if !errors.Is(err, errNoInode) {
			p.Errorf("got %v", err)
		}
	})
}
