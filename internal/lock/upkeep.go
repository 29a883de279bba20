package lock

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/keyspace"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

const (
	// LeaseTerm is how long a lease lasts without being renewed. Its locks go
	// within two looks after that.
	LeaseTerm = 20 * time.Second
	// lookInterval is the least time between two looks at the leases.
	lookInterval = 2 * time.Second

	// sweepInterval is the time between two sweeps of the accounts.
	sweepInterval = time.Minute
	// accountLifetime is how long an account that holds nothing is kept, for the sake of
	// its ids and tickets. Its stamps stay for as long as they can refuse anything.
	accountLifetime = txn.StampLifetime
	// sweepBatch accounts are deleted at once, so that neighbours share a CAS.
	sweepBatch = 256
)

// Tend ends the leases that are not renewed and deletes old accounts and senders, until ctx ends.
// Every front-end runs it, and each task falls to one of them.
func (m *Manager) Tend(ctx context.Context) {
	var tasks sync.WaitGroup
	var silences map[ClientID]silence
	tasks.Go(func() {
		m.repeat(ctx, "end leases", lookInterval, func() (err error) {
			silences, err = m.endSilentLeases(ctx, silences)
			return err
		})
	})
	m.repeat(ctx, "sweep locks", sweepInterval, func() error { return cmp.Or(m.sweepAccounts(ctx), m.sweepSenders(ctx)) })
	tasks.Wait()
}

func (m *Manager) repeat(ctx context.Context, name string, interval time.Duration, task func() error) {
	for pace.Sleep(ctx, interval) == nil {
		if err := task(); err != nil && ctx.Err() == nil {
			m.session.Logger().Error("upkeep failed, and will be tried again", "task", name, "error", err)
		}
	}
}

func (m *Manager) ownsTask(kind byte) bool {
	return m.session.Owns(uint64(keyspace.Locks)<<8 | uint64(kind))
}

// A silence counts the looks in a row that have found a lease as it was.
type silence struct {
	lease lease
	looks int
}

// endSilentLeases takes one look at the leases, and returns their silences.
//
// It counts looks, and reads no clock. While the cluster is down or stalled no mount can
// renew its lease, but neither can a look be taken. So an outage costs nobody their locks.
func (m *Manager) endSilentLeases(ctx context.Context, before map[ClientID]silence) (map[ClientID]silence, error) {
	if !m.ownsTask(leaseRecord) {
		return nil, nil
	}
	silences := map[ClientID]silence{}
	prefix := []byte{keyspace.Locks, leaseRecord}
	err := m.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		id, s := ClientID(key[len(prefix):]), silence{lease: decodeLease(value)}
		if last, wasSeen := before[id]; wasSeen && last.lease == s.lease {
			s.looks = last.looks + 1
		}
		silences[id] = s
		return true
	})
	if err != nil {
		return nil, err
	}
	var endings errgroup.Group
	endings.SetLimit(maxReleases)
	for id, s := range silences {
		if s.lease.isLive && s.looks < int(LeaseTerm/lookInterval) {
			continue
		}
		endings.Go(func() error {
			ended, err := m.endLeaseIf(ctx, id, func(now lease) bool { return now == s.lease })
			if ended && s.lease.isLive {
				m.session.Logger().Info("a mount's lease has run out, and any locks that it held are released", "client", id)
			}
			return err
		})
	}
	return silences, endings.Wait()
}

func (m *Manager) sweepAccounts(ctx context.Context) error {
	if !m.ownsTask(accountRecord) {
		return nil
	}
	ctx = txn.WithoutRequest(ctx)
	oldest := m.session.Now().Add(-accountLifetime)
	var deletes errgroup.Group
	deletes.SetLimit(sweepBatch)
	prefix := []byte{keyspace.Locks, accountRecord}
	err := m.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		a := decodeAccount(value)
		if !a.used.Before(oldest) {
			return true
		}
		// One that counts holdings stays, but its ids and tickets are as stale as any.
		var next []byte
		if a.holdings != 0 {
			a.answers, a.tickets = nil, nil
			next = a.encode()
		}
		if !bytes.Equal(next, value) {
			key, value = slices.Clone(key), slices.Clone(value) // They would keep their whole leaf.
			deletes.Go(func() error { return m.replaceIfUnchanged(ctx, key, value, next) })
		}
		return true
	})
	return cmp.Or(deletes.Wait(), err)
}

func (m *Manager) replaceIfUnchanged(ctx context.Context, key, value, next []byte) error {
	return m.db.Run(ctx, func(tx *txn.Tx) error {
		if bytes.Equal(tx.Get(key), value) {
			tx.Put(key, next)
		}
		return nil
	})
}
