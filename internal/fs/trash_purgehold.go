package fs

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/codec"
	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/pace"
)

// Where files keep being deleted, one is always about to expire. A restore chooses among those that had not
// expired when it began, and the sweep must take none of them before the plan keeps them. So an item is
// purged only PurgeDelay after it has expired, which is long enough for most plans. A restore that needs
// longer writes a hold, which spares those items for as long as its session lives.
//
// A hold is stored as a plan with no pieces, with the session in the place of the command.

// PurgeDelay is how long an item stays in the trash after it has expired.
const PurgeDelay = 2 * time.Second

// A purgeHold is a restore's claim on all that had not expired when it began.
type purgeHold struct {
	began Time
	// stored, if not 0, is the Time by which the hold had been written.
	stored atomic.Int64
	// release may be called more than once.
	release func()
}

func holdPrefix() codec.Writer { return codec.Writer{keyspace.Restores}.Word(0) }

func (f *FS) holdPurges(ctx context.Context) *purgeHold {
	choosing, stop := context.WithCancel(ctx)
	var holding sync.WaitGroup
	h := &purgeHold{began: f.now()}
	h.release = func() {
		stop()
		holding.Wait()
	}
	holding.Go(func() {
		if pace.Sleep(choosing, PurgeDelay/4) != nil || f.mayGrow() != nil {
			return
		}
		key := holdPrefix().Word(uint64(f.session.ID())).Word(uint64(h.began)).Word(0)
		if f.putAll(ctx, []schema.Record{{Key: key, Value: codec.Writer(nil).Uint(0).Uint(0)}}) == nil {
			h.stored.Store(int64(f.now()))
		}
		<-choosing.Done()
		_ = f.putAll(ctx, []schema.Record{{Key: key}}) // One that stays ends with the session.
	})
	return h
}

// safeSince returns a time such that the sweep has taken nothing, so far, which had not expired by then.
func (h *purgeHold) safeSince(now Time) Time {
	if stored := Time(h.stored.Load()); stored != 0 {
		return stored - Time(PurgeDelay)
	}
	return now - Time(PurgeDelay)
}

// isLiveHold reports whether the plan is the hold of a session that m has not evicted.
func (p storedPlan) isLiveHold(m *cluster.Map) bool {
	rest, isHold := bytes.CutPrefix(p.prefix, holdPrefix())
	return isHold && !m.Evicted(cluster.SessionID(binary.BigEndian.Uint64(rest)))
}
