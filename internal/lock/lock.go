// Package lock keeps clients' advisory locks on ranges of files, with the rules of
// POSIX. They are records of the tree, so any front-end serves them, and the loss
// of a front-end loses none. See format.go for the records.
//
// Invariants:
//
//   - No two owners hold overlapping ranges of a file unless both ranges are shared.
//     Every change to a file's locks also changes its summary, and a lock is granted
//     only by a commit which finds the summary as it was when the rivals were read.
//   - A request takes effect at most once, and never after a later one of the same
//     client for the same file. Each is written into that client's account of the file,
//     even if it is denied. A copy that is sent again finds its id there, and one that a
//     paused front-end carries out late finds a newer stamp.
//   - A lock outlives neither its client's lease nor its client's reboot: see client.go.
//
// Nothing here is read by I/O that takes no lock.
package lock

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/maypok86/otter/v2"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

// Limits. An owner's ranges on one file must also fit in a record, as 60 always do.
const (
	MaxOwnersPerFile          = 1 << 16
	MaxOwnersPerFileAndClient = 1 << 10
)

var (
	// ErrTooMany refuses a change that would pass a limit, or that there is no room for.
	ErrTooMany = errors.New("no room for more locks")
	// ErrLeaseEnded means that a mount has lost all the locks that it took under a lease.
	ErrLeaseEnded = txn.ErrGuardBroken
)

// A File is the number of an inode.
type File uint64

// An Owner is what holds locks: a process, or an open file. Its locks never conflict
// with each other. A new one replaces whatever part of the old ones it overlaps.
type Owner struct {
	Client ClientID
	Number uint64 // chosen by the client
}

// A Lock is a range of a file that an owner holds, or wants.
type Lock struct {
	File  File
	Owner Owner
	Range
	Holder
}

// A Holder describes a lock's owner.
type Holder struct {
	Host    string // as the client names itself; at most MaxHost bytes are kept
	Address string
	PID     uint32
	// Boot grows each time that a client without a lease restarts. See Manager.Rebooted.
	Boot uint32
	// Since is when the owner took its first lock on the file. A request leaves it out.
	Since time.Time
}

// MaxHost is the length of the longest host name that Linux allows.
const MaxHost = 64

// A Request says which call of a client asks for a change.
type Request struct {
	txn.Arrival
	// ID is the same in every retransmission of the call, and different for every other call.
	ID uint64
}

// A Manager is one session's access to the locks. It keeps only hints and waiters.
type Manager struct {
	session *cluster.Session
	db      *txn.DB
	hasRoom func() bool
	queues  queues
	turns   turns
	shares  shares

	allowances   allowances
	knownSenders *otter.Cache[clientConnection, sender] // as each was last stored
}

// Open returns the locks of a cluster. New locks are refused while hasRoom returns false.
func Open(s *cluster.Session, db *txn.DB, hasRoom func() bool) *Manager {
	db.Expect(keyspace.Locks, checkRecord)
	db.Declare(keyspace.Locks, txn.Region{Unit: summaryKeySize})
	return &Manager{
		session: s, db: db, hasRoom: hasRoom, queues: newQueues(), turns: turns{byAccount: map[string]*turn{}},
		shares:     shares{limit: MaxBytesPerAddress, grown: map[string]int{}},
		allowances: allowances{bytesPerSecond: accountBytesPerSecond, roomOneIn: roomOneIn, earned: map[string]time.Time{}, debtors: map[string]int{}},

		knownSenders: newKnownSenders(),
	}
}

// Test returns a lock that is in the way of want, or nil if there is none.
func (m *Manager) Test(ctx context.Context, want Lock) (*Lock, error) {
	var conflict *Lock
	err := m.scanHoldings(ctx, holdingPrefix(want.File), func(h *holding) bool {
		conflict = h.conflictWith(want)
		return conflict == nil
	})
	return conflict, err
}

// Set gives want's owner the range in want's mode, which may be Unlocked. It returns
// false, and changes no lock, if another owner's is in the way.
func (m *Manager) Set(ctx context.Context, r Request, want Lock) (granted bool, _ error) {
	return m.answer(ctx, r, want, func(tx *txn.Tx, a *account) (bool, error) { return m.set(ctx, tx, a, want) })
}

// SetOrReserve is Set, but a denial leaves a ticket with which Claim can take the lock later.
func (m *Manager) SetOrReserve(ctx context.Context, r Request, want Lock) (granted bool, _ error) {
	return m.answer(ctx, r, want, func(tx *txn.Tx, a *account) (bool, error) {
		granted, err := m.set(ctx, tx, a, want)
		if !granted {
			a.addTicket(ticketFor(want))
		}
		return granted, err
	})
}

// Cancel withdraws the ticket for want. It returns false if it comes too late,
// because the owner holds that lock.
func (m *Manager) Cancel(ctx context.Context, r Request, want Lock) (inTime bool, _ error) {
	nothing := want
	nothing.Mode = Unlocked
	return m.answer(ctx, r, nothing, func(tx *txn.Tx, a *account) (bool, error) {
		a.removeTicket(ticketFor(want))
		return !isHeld(tx, want), nil
	})
}

func isHeld(tx *txn.Tx, want Lock) bool {
	return decodeHolding(want.File, want.Owner, tx.Get(holdingKey(want.File, want.Owner))).ranges.cover(want.Range)
}

// The reasons why there is no ticket to claim.
var (
	ErrNotWanted   = errors.New("the lock is no longer waited for")
	ErrAlreadyHeld = errors.New("the lock has been granted already")
)

// Claim takes a lock for which SetOrReserve left a ticket, if nothing is in its way now.
// It needs no stamp however late it is, since the ticket shows that the client still waits.
func (m *Manager) Claim(ctx context.Context, want Lock) (granted bool, _ error) {
	key := accountKey(want.Owner.Client, want.File)
	if m.hasUsedItsShare(want.Address) {
		return false, ErrTooMany
	}
	var a account
	err := m.runInTurn(txn.WithoutRequest(ctx), key, func(tx *txn.Tx) (err error) {
		a = decodeAccount(tx.Get(key))
		switch {
		case decodeHolding(want.File, want.Owner, tx.Get(holdingKey(want.File, want.Owner))).Boot > want.Boot:
			return ErrNotWanted // The waiter has died in a reboot, and a new process has its number.
		case a.hasTicket(ticketFor(want)):
		case isHeld(tx, want):
			return ErrAlreadyHeld
		default:
			return ErrNotWanted
		}
		if granted, err = m.set(ctx, tx, &a, want); granted {
			tx.Put(key, a.encode())
		}
		return err
	})
	if err == nil {
		m.shares.note(want.Address, a.grown)
	}
	return granted && err == nil, translate(err)
}

// answer is the one way in for a client's request. It calls decide unless the request
// has been answered before, and commits the verdict together with what decide wrote.
func (m *Manager) answer(ctx context.Context, r Request, want Lock, decide func(*txn.Tx, *account) (bool, error)) (verdict bool, _ error) {
	key := accountKey(want.Owner.Client, want.File)
	if err := m.allowances.await(ctx, want.Address); err != nil {
		return false, err
	}
	takes := want.Mode != Unlocked
	isOverShare := takes && m.hasUsedItsShare(want.Address)
	var a account
	var cost int
	r.Guard = nil // watchClient does that work, at less cost.
	err := m.runInTurn(txn.WithRequest(ctx, m.db.NewRequest(r.Arrival)), key, func(tx *txn.Tx) (err error) {
		if err := watchClient(tx, want.Owner.Client); err != nil {
			tx.LeaveNoTrace() // A lease never comes back, so this answer is final as it is.
			return err
		}
		old := tx.Get(key)
		a = decodeAccount(old)
		var isRepeat bool
		if verdict, isRepeat = a.verdictOf(r.ID); isRepeat {
			return nil
		}
		if isOverShare || (!m.hasRoom() && (takes || old == nil)) {
			tx.TraceOnlyExisting()
			if takes {
				return ErrTooMany
			}
			verdict = true // A client with no account has nothing to give up.
			return nil
		}
		if verdict, err = decide(tx, &a); err != nil {
			return err
		}
		a.remember(r.ID, verdict, m.session.Now())
		a.boot = max(a.boot, want.Boot)
		next := a.encode()
		cost = costOf(old, next)
		tx.Put(key, next)
		return nil
	})
	m.charge(want.Address, cost) // even after an error, whose change may have been made
	if err != nil {
		return false, translate(err)
	}
	m.shares.note(want.Address, a.grown)
	if verdict {
		m.queues.nudge(want.File)
	}
	return verdict, nil
}

// set adds a change of locks to a transaction, unless another owner's lock is in the way.
// The caller must write the account.
func (m *Manager) set(ctx context.Context, tx *txn.Tx, a *account, want Lock) (granted bool, _ error) {
	key := holdingKey(want.File, want.Owner)
	seen := decodeSummary(tx.Peek(summaryKey(want.File)))
	old := decodeHolding(want.File, want.Owner, tx.Peek(key))

	// The counts in the summary often show that there can be no conflict. Thousands of
	// readers then need not read each other's locks, nor start again for each other.
	isClear := func(now summary) bool { return now.without(old.ranges).admits(want.Mode) }
	if !isClear(seen) {
		// A denial needs no check at the commit: the rival held its lock during this call.
		if conflict, err := m.Test(ctx, want); conflict != nil || err != nil {
			return false, err
		}
		isClear = func(now summary) bool { return now.version == seen.version }
	}

	next := old
	if want.Mode != Unlocked {
		if old.Boot < want.Boot {
			// Owners are numbered afresh at each boot, and its report may be yet to come.
			// That would spare the dead owner's ranges, if they got the new number.
			next.ranges = nil
		}
		a.removeTicket(ticketFor(want))
		next.Holder = want.Holder
		next.Since = old.Since
		if len(next.ranges) == 0 {
			next.Since = m.session.Now()
		}
	} else {
		// The UNLOCK of a waiter that was killed may pass its CANCEL. Nobody would release a lock that was claimed in between.
		for _, mode := range [...]Mode{Shared, Exclusive} {
			awaited := want
			awaited.Mode = mode
			a.removeTicket(ticketFor(awaited))
		}
	}
	next.ranges = next.ranges.With(want.Range)
	return true, m.replaceHolding(tx, a, old, next, isClear)
}

// replaceHolding is the only writer of holdings, and keeps their counts in the account
// and the summary right. The transaction starts again unless isClear holds of the
// summary at the commit.
func (m *Manager) replaceHolding(tx *txn.Tx, a *account, old, next holding, isClear func(summary) bool) error {
	key := holdingKey(old.file, old.owner)
	value := next.encode()
	if bytes.Equal(tx.Get(key), value) {
		return nil
	}
	a.grown += next.size() - old.size()
	a.holdings += next.ranges.count() - old.ranges.count()
	if len(value) > txn.MaxValue || a.holdings > MaxOwnersPerFileAndClient {
		return ErrTooMany
	}
	// Neither record gets a stamp. The summary's would let clients overtake each other.
	tx.Rewrite(key, func(current []byte) ([]byte, error) {
		if !bytes.Equal(current, old.encode()) {
			return nil, txn.Retry() // The caller may only have peeked at it.
		}
		return value, nil
	})
	firstVersion := m.session.Random()
	tx.Rewrite(summaryKey(old.file), func(current []byte) ([]byte, error) {
		s := decodeSummary(current)
		if !isClear(s) {
			return nil, txn.Retry()
		}
		if current == nil {
			s.version = firstVersion // A summary that comes back must not repeat a version.
		}
		s = s.without(old.ranges).with(next.ranges)
		s.version++
		switch {
		case s.owners > MaxOwnersPerFile:
			return nil, ErrTooMany
		case !s.isPossible():
			return nil, fmt.Errorf("the summary of the locks on inode %d counts too few: %w", old.file, txn.ErrMalformed)
		}
		return s.encode(), nil
	})
	return nil
}

// List visits the locks on a file, or on all files if that is 0, until visit returns false.
func (m *Manager) List(ctx context.Context, file File, visit func(Lock) bool) error {
	prefix := []byte{keyspace.Locks, fileRecord}
	if file != 0 {
		prefix = holdingPrefix(file)
	}
	return m.scanHoldings(ctx, prefix, func(h *holding) bool {
		for _, r := range h.ranges {
			if !visit(h.lock(r)) {
				return false
			}
		}
		return true
	})
}

// scanHoldings visits the holdings whose keys start with prefix. Each was current at
// some moment during the call.
func (m *Manager) scanHoldings(ctx context.Context, prefix []byte, visit func(*holding) bool) error {
	return m.db.Scan(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
		if len(key) == summaryKeySize {
			return true
		}
		file, owner := parseHoldingKey(key)
		h := decodeHolding(file, owner, value)
		return visit(&h)
	})
}

func translate(err error) error {
	if errors.Is(err, txn.ErrFull) {
		return fmt.Errorf("%w: %w", ErrTooMany, err)
	}
	return err
}
