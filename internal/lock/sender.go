package lock

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// Machines behind a NAT can have one address and one host name. Their xids still differ.
//
// A sender is Linux's NLM client for one server address, which all the machine's mounts of that
// address share. It starts its xids at random and counts them up, from one connection to the next.
// So the cluster lists how far each sender has counted. A new connection belongs to the sender
// whose count it continues, and to a new one if there is none.
//
// Asking whether the holder's connection is still alive would not do. Linux closes it after five
// idle minutes, and keeps its locks. See journal/bugs/edge8-one-name-behind-a-balancer.md.
const (
	// A sender's count is stored again before a call that is this far past it is served.
	xidsPerUpdate = 1 << 10
	// xidReach is how far from the stored count a sender's next connection may begin. It
	// allows for calls that were lost, and for old ones that are sent again.
	xidReach = 1 << 13

	// A connection also stores its sender's count if it has not done so for senderRefresh.
	senderRefresh = time.Minute
	// senderLifetime is how long a sender without locks stays listed after that. By then none
	// of its requests or tickets can still gain a lock.
	senderLifetime = senderRefresh + 2*accountLifetime

	// maxSenders bounds those that have one host name and come by the same addresses.
	maxSenders = 80
	_          = uint(txn.MaxValue - 2 - senderSize*maxSenders)

	maxKnownConnections = 1 << 16
)

// A clientConnection is a connection as used under one host name.
type clientConnection struct {
	client ClientID
	number uint64
}

func newKnownSenders() *otter.Cache[clientConnection, sender] {
	return otter.Must(&otter.Options[clientConnection, sender]{MaximumSize: maxKnownConnections})
}

// lead returns how far xid is ahead of the sender's count, which wraps round.
// Linux sends that count in its processor's byte order, so both are tried.
func (s sender) lead(xid uint32) int {
	bigEndian := int(int32(xid - s.xid))
	littleEndian := int(int32(bits.ReverseBytes32(xid) - bits.ReverseBytes32(s.xid)))
	if abs(bigEndian) < abs(littleEndian) {
		return bigEndian
	}
	return littleEndian
}

func (s sender) distance(xid uint32) int { return abs(s.lead(xid)) }

func abs(n int) int { return max(n, -n) }

// continuedBy returns the id of the sender whose count xid continues, or 0.
func (list senders) continuedBy(xid uint32) uint32 {
	if len(list) == 0 {
		return 0
	}
	nearest := slices.MinFunc(list, func(a, b sender) int { return cmp.Compare(a.distance(xid), b.distance(xid)) })
	if nearest.distance(xid) > xidReach {
		return 0
	}
	return nearest.id
}

// FollowSender keeps up with the count of a call's sender, and returns its id. That is 0
// if senders cannot be told apart. OwnerOf does this for the calls that get so far.
func (m *Manager) FollowSender(ctx context.Context, want Lock, from Origin) (id uint32, _ error) {
	if !from.CountsXIDs {
		return 0, nil
	}
	connection := clientConnection{want.Owner.Client, from.Connection}
	known, _ := m.knownSenders.GetIfPresent(connection)
	if known.lead(from.XID) < xidsPerUpdate && m.session.Now().Sub(known.used) < senderRefresh {
		return known.id, nil
	}
	if err := m.allowances.await(ctx, want.Address); err != nil {
		return 0, err
	}
	current, isListed, err := m.listSender(ctx, want, from, known.id)
	switch {
	case err != nil:
		return 0, translate(err)
	case isListed:
		m.knownSenders.Set(connection, current)
	case want.Mode != Unlocked:
		return 0, ErrTooMany
	}
	return current.id, nil
}

// listSender stores the count of the sender that has knownID, or finds the sender if that is 0.
// One for which there is no room still gets an id, under which it holds nothing.
func (m *Manager) listSender(ctx context.Context, want Lock, from Origin, knownID uint32) (current sender, isListed bool, _ error) {
	key := sendersKey(want.Owner.Client, from.wayChecksum())
	newID := uint32(m.session.Random()) | 1
	var cost int
	err := m.runInTurn(txn.WithoutRequest(ctx), key, func(tx *txn.Tx) error {
		list := decodeSenders(tx.Get(key))
		current = sender{id: cmp.Or(knownID, list.continuedBy(from.XID), newID), xid: from.XID, used: m.session.Now()}
		i := slices.IndexFunc(list, func(s sender) bool { return s.id == current.id })
		isListed = i >= 0 || (len(list) < maxSenders && m.hasRoom())
		switch {
		case !isListed:
			return nil
		case i < 0:
			list = append(list, current)
			cost = sendersKeySize + senderSize
		default:
			if list[i].lead(from.XID) < 0 {
				current.xid = list[i].xid // The call was held up, or sent again.
			}
			list[i] = current
		}
		tx.Put(key, list.encode())
		return nil
	})
	m.charge(want.Address, cost)
	return current, isListed, err
}

// sweepSenders forgets those that have long been silent, unless they hold locks.
func (m *Manager) sweepSenders(ctx context.Context) error {
	if !m.ownsTask(sendersRecord) {
		return nil
	}
	ctx = txn.WithoutRequest(ctx)
	oldest := m.session.Now().Add(-senderLifetime)
	holders := map[Owner]bool{} // by the owner that has the number 0
	err := m.scanHoldings(ctx, []byte{keyspace.Locks, fileRecord}, func(h *holding) bool {
		holders[Owner{Client: h.owner.Client}.within(h.owner.series())] = true
		return true
	})
	if err != nil {
		return err
	}
	var changes errgroup.Group
	changes.SetLimit(sweepBatch)
	prefix := []byte{keyspace.Locks, sendersRecord}
	err = m.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		first := Owner{Client: ClientID(key[len(prefix):])}
		list := decodeSenders(value)
		kept := slices.DeleteFunc(list, func(s sender) bool { return s.used.Before(oldest) && !holders[first.within(s.id)] })
		if len(kept) < len(list) {
			key, value = slices.Clone(key), slices.Clone(value)
			changes.Go(func() error { return m.replaceIfUnchanged(ctx, key, value, kept.encode()) })
		}
		return true
	})
	return cmp.Or(changes.Wait(), err)
}
