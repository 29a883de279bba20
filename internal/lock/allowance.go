package lock

import (
	"context"
	"maps"
	"sync"
	"time"

	"shoal/internal/cell"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// Every request leaves an account for some minutes, even if it is denied or releases nothing.
// An account does not name its address, so no census can count those. Instead each front-end
// limits the pace at which an address fills them, and their expiry does the rest.
//
// The first request for an account in each chargePeriod pays for all of it, and later ones for
// what they add. So an address cannot keep more accounts alive than it could have made afresh.
//
// An address that is in debt waits. Refusing it would be simpler, but an UNLOCK must be served.
const (
	// accountBytesPerSecond is about 500 new accounts.
	accountBytesPerSecond = 32 << 10
	// allowanceBurst is for how long an address can save up.
	allowanceBurst = time.Minute
	chargePeriod   = time.Minute
	// maxDebtors bounds the requests of one address that wait. Others are told to try again.
	maxDebtors = 64
	// An address can keep alive what it has saved up, and what it earns during this.
	accountSpan = accountLifetime + sweepInterval
	// Through all the front-ends together, that is at most one part in roomOneIn of the metadata,
	// unless the metadata is so small that one front-end's pace gives more.
	roomOneIn = 8
	// rebootCost is about the size of the stamp that the report of a reboot leaves.
	rebootCost = 64
)

type allowances struct {
	bytesPerSecond int   // accountBytesPerSecond, unless a test has changed it
	roomOneIn      int64 // likewise

	mu sync.Mutex
	// earned is when each address will have earned all that it has spent.
	earned  map[string]time.Time
	kept    int // of earned, when past times were last forgotten
	debtors map[string]int
}

// costOf returns what an account's change from old to next is charged.
func costOf(old, next []byte) int {
	periodOf := func(value []byte) time.Time { return decodeAccount(value).used.Truncate(chargePeriod) }
	if old == nil || !periodOf(old).Equal(periodOf(next)) {
		return accountKeySize + len(next)
	}
	return max(len(next)-len(old), 0)
}

// charge notes what an address has stored. It may be doing the same through every other front-end.
func (m *Manager) charge(address string, bytes int) {
	if bytes == 0 {
		return
	}
	clusterMap, frontends := m.session.Map(), 0
	for _, s := range clusterMap.Sessions {
		if !s.Tool {
			frontends++
		}
	}
	alone := m.allowances.bytesPerSecond
	room := cell.Count(clusterMap) * cell.Size / m.allowances.roomOneIn
	together := max(alone, int(room/int64((accountSpan+allowanceBurst)/time.Second)))
	bytesPerSecond := min(alone, max(together/max(frontends, 1), 1))
	m.allowances.spend(address, time.Duration(bytes)*time.Second/time.Duration(bytesPerSecond))
}

func (a *allowances) spend(address string, earningTime time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	if len(a.earned) > 2*a.kept {
		maps.DeleteFunc(a.earned, func(_ string, earned time.Time) bool { return earned.Before(now) })
		a.kept = len(a.earned)
	}
	earned := a.earned[address]
	if earned.Before(now) {
		earned = now
	}
	a.earned[address] = earned.Add(earningTime)
}

// await returns once an address has paid off the debt that it has now.
func (a *allowances) await(ctx context.Context, address string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	ahead := time.Until(a.earned[address])
	if ahead <= allowanceBurst {
		return nil
	}
	if a.debtors[address] >= maxDebtors {
		return txn.ErrTooOld
	}
	a.debtors[address]++
	a.mu.Unlock()
	err := pace.Sleep(ctx, ahead-allowanceBurst)
	a.mu.Lock()
	a.debtors[address]--
	if a.debtors[address] == 0 {
		delete(a.debtors, address)
	}
	return err
}

// AdmitReboot waits until an address may report a reboot, which it can do under any number of names.
func (m *Manager) AdmitReboot(ctx context.Context, address string) error {
	if err := m.allowances.await(ctx, address); err != nil {
		return err
	}
	m.charge(address, rebootCost)
	return nil
}
