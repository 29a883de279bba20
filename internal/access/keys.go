// Package access keeps S3 access keys on the shared media.
//
// Invariant: Lookup never returns what was read more than lease ago, counted
// from the start of the read. Grant and Revoke wait out one lease after their
// commit, so when they return the change holds on every front-end, although no
// front-end has been told.
package access

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/former"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

const (
	lease = time.Second
	// renewAfter lets one request renew a lease while the others go on using it.
	renewAfter = lease / 2
	// leaseSlack allows for clocks that run at different rates.
	leaseSlack = lease / 50
)

// The expected failures.
var (
	ErrNoKey   = errors.New("no such access key")
	ErrExpired = fmt.Errorf("%w: it has expired", ErrNoKey)
	ErrExists  = errors.New("access key already exists")
	ErrInvalid = errors.New("invalid access key")
)

// Keys is one session's access to the keys.
type Keys struct {
	db     *txn.DB
	sealer cipher.AEAD
	// leases maps ids to *leased. It holds only keys that were found, so
	// requests with made-up ids cannot grow it.
	leases sync.Map
}

type leased struct {
	key      *Key
	since    time.Time
	renewing atomic.Bool
}

// Open returns the keys that db holds. Their secrets are sealed under clusterKey.
func Open(db *txn.DB, clusterKey []byte) *Keys {
	return &Keys{db: db, sealer: NewSealer(clusterKey, "shoal access key secrets")}
}

func recordKey(id string) []byte { return append([]byte{keyspace.AccessKeys}, id...) }

// CheckRecord returns an error unless the record of an access key decodes.
func CheckRecord(key, value []byte) error {
	_, _, err := decodeSealed(string(key[1:]), value)
	return err
}

// Lookup returns a key, which the caller must not change, or ErrNoKey.
func (ks *Keys) Lookup(ctx context.Context, id string) (*Key, error) {
	key, err := ks.read(ctx, id)
	if err == nil && !key.Expires.IsZero() && key.hasExpiredBy(ks.db.Now()) {
		return nil, ErrExpired
	}
	return key, err
}

// read is Lookup, whether or not the key has expired.
func (ks *Keys) read(ctx context.Context, id string) (*Key, error) {
	if found, ok := ks.leases.Load(id); ok {
		l := found.(*leased)
		if age := time.Since(l.since); age < renewAfter || age < lease && l.renewing.Swap(true) {
			return l.key, nil
		}
	}
	if !validID(id) {
		return nil, ErrNoKey
	}
	since := time.Now()
	record, changed, err := ks.db.GetStamped(ctx, recordKey(id))
	if err != nil {
		return nil, fmt.Errorf("read access key %s: %w", id, err)
	}
	key, err := decode(ks.sealer, strings.Clone(id), record)
	if err != nil {
		ks.leases.Delete(id)
		return nil, err
	}
	key.Changed = changed
	ks.leases.Store(key.ID, &leased{key: key, since: since})
	return key, nil
}

// formerSubject ends in a byte that no id has, so that it starts no other key's subject.
func formerSubject(id string) []byte { return append(recordKey(id), 0) }

// Former returns the versions of a key that have lately been changed or revoked, or have expired. They must admit no request.
func (ks *Keys) Former(ctx context.Context, id string) (versions []*Key, _ error) {
	if !validID(id) {
		return nil, nil
	}
	records, err := former.Recent(ctx, ks.db, formerSubject(id))
	if err != nil {
		return nil, fmt.Errorf("read the former rights of access key %s: %w", id, err)
	}
	for _, r := range records {
		// One that does not decode has let nothing in.
		if key, err := decode(ks.sealer, id, r.Value); err == nil {
			versions = append(versions, key)
		}
	}
	current, err := ks.read(ctx, id)
	if err != nil && !errors.Is(err, ErrNoKey) {
		return nil, err
	}
	if now := ks.db.Now(); err == nil && current.hasExpiredBy(now) && !current.hasExpiredBy(now.Add(-former.Lifetime)) {
		versions = append(versions, current)
	}
	return versions, nil
}

// Create stores k, with a random ID or Secret where it has none, and returns
// it. The key works on every front-end at once.
func (ks *Keys) Create(ctx context.Context, k Key) (Key, error) {
	if k.ID == Anonymous || k.Name == Anonymous {
		return Key{}, fmt.Errorf("%w: %s stands for requests with no signature; choose another name or id", ErrInvalid, Anonymous)
	}
	k.ID, k.Secret = cmp.Or(k.ID, randomID()), cmp.Or(k.Secret, randomSecret())
	k.Created = time.Now().UTC().Truncate(time.Second)
	record, err := k.encode(ks.sealer)
	if err != nil {
		return Key{}, err
	}
	err = ks.edit(ctx, k.ID, func(old []byte) ([]byte, error) {
		if old != nil {
			return nil, ErrExists
		}
		return record, nil
	})
	if err != nil {
		return Key{}, err
	}
	return k, nil
}

// List returns all keys in order of ID, without their secrets.
func (ks *Keys) List(ctx context.Context) ([]Key, error) {
	var keys []Key
	var malformed error
	prefix := recordKey("")
	err := ks.db.Scan(ctx, prefix, keyspace.End(prefix), func(at, record []byte) bool {
		var k *Key
		k, _, malformed = decodeSealed(string(at[len(prefix):]), record)
		if malformed != nil {
			return false
		}
		keys = append(keys, *k)
		return true
	})
	if err = cmp.Or(err, malformed); err != nil {
		return nil, fmt.Errorf("list access keys: %w", err)
	}
	return keys, nil
}

// Grant sets a key's rights in a scope; None withdraws the
// grant. It takes a second.
func (ks *Keys) Grant(ctx context.Context, id, scope string, rights Rights) error {
	return ks.editEverywhere(ctx, id, func(old []byte) ([]byte, error) {
		k, err := decode(ks.sealer, id, old)
		if id == Anonymous && errors.Is(err, ErrNoKey) {
			if old != nil {
				return nil, fmt.Errorf("%w: its grants were made under another cluster key; revoke it, and make them again", ErrNoKey)
			}
			k, err = newAnonymousKey(), nil
		}
		if err != nil {
			return nil, err
		}
		k.Grants[scope] = rights
		return k.encode(ks.sealer)
	})
}

// SetExpiry says when a key is to expire; the zero time means never. It takes a second.
func (ks *Keys) SetExpiry(ctx context.Context, id string, expires time.Time) error {
	return ks.editEverywhere(ctx, id, func(old []byte) ([]byte, error) {
		k, err := decode(ks.sealer, id, old)
		if err != nil {
			return nil, err
		}
		k.Expires = expires
		return k.encode(ks.sealer)
	})
}

// newAnonymousKey returns a key whose secret nobody will ever know.
func newAnonymousKey() *Key {
	return &Key{
		ID: Anonymous, Secret: randomSecret(), Name: "requests with no signature",
		UID: stranger, GID: stranger, Grants: map[string]Rights{}, Created: time.Now(),
	}
}

// Revoke deletes a key. It takes a second.
func (ks *Keys) Revoke(ctx context.Context, id string) error {
	return ks.editEverywhere(ctx, id, func(old []byte) ([]byte, error) {
		if old == nil {
			return nil, ErrNoKey
		}
		return nil, nil
	})
}

// editEverywhere changes a record, and returns once no front-end can be using the old one.
func (ks *Keys) editEverywhere(ctx context.Context, id string, change func(old []byte) ([]byte, error)) error {
	if err := ks.edit(ks.db.Stamping(ctx), id, change); err != nil {
		return err
	}
	select {
	case <-time.After(lease + leaseSlack):
		return nil
	case <-ctx.Done():
		return fmt.Errorf("access key %s was changed, but may work as before for %v: %w", id, lease, context.Cause(ctx))
	}
}

func (ks *Keys) edit(ctx context.Context, id string, change func(old []byte) ([]byte, error)) error {
	if !validID(id) {
		return ErrNoKey
	}
	err := former.Replace(ctx, ks.db, func(tx *txn.Tx) (former.Record, error) {
		old := former.Record{Subject: formerSubject(id), Value: tx.Get(recordKey(id))}
		tx.Edit(recordKey(id), change)
		return old, nil
	})
	if err != nil {
		return fmt.Errorf("key %s: %w", id, err)
	}
	return nil
}
