package txn

import (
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
