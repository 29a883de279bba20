package nfs

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"shoal/internal/fs"
	"shoal/internal/txn"
)

// One request reloads a table of exports that is older than exportsRefresh.
// The others go on using it, until it is older than exportsExpiry.
const (
	exportsRefresh = time.Second
	exportsExpiry  = 3 * time.Second
)

type exportTable struct {
	asOf   time.Time
	byPath []*export
	byID   map[exportID][]*export // the rules of one path
	// former has the versions of those that have lately been replaced. They admit nothing.
	former map[exportID][][]*export
}

// ruleFor returns the rule by which a client is judged, which may not admit it. It
// returns nil if there is no such export.
func (t *exportTable) ruleFor(id exportID, client netip.Addr) *export {
	return narrowestRule(t.byID[id], client)
}

func narrowestRule(rules []*export, client netip.Addr) (best *export) {
	for _, e := range rules {
		if best == nil || e.narrowest(client) > best.narrowest(client) {
			best = e
		}
	}
	return best
}

type exportCache struct {
	db    *txn.DB
	table atomic.Pointer[exportTable]
	// loading is a lock that a request can stop waiting for, when its connection closes.
	loading *semaphore.Weighted
}

// find returns a recent version of an export. Only a fresh table can say that
// there is none: the handle may come from a front-end that knew of it sooner.
func (c *exportCache) find(ctx context.Context, id exportID, client netip.Addr) (*export, error) {
	if t := c.table.Load(); t != nil && t.byID[id] != nil {
		age := time.Since(t.asOf)
		if age < exportsRefresh {
			return t.ruleFor(id, client), nil
		}
		if age < exportsExpiry {
			if !c.loading.TryAcquire(1) {
				return t.ruleFor(id, client), nil
			}
			c.loading.Release(1)
		}
	}
	t, err := c.fresh(ctx)
	if err != nil {
		return nil, err
	}
	if t.byID[id] == nil {
		return nil, fs.ErrStale
	}
	return t.ruleFor(id, client), nil
}

// fresh returns a table that was read after the call began. Callers share reads.
func (c *exportCache) fresh(ctx context.Context) (*exportTable, error) {
	asked := time.Now()
	if c.loading.Acquire(ctx, 1) != nil {
		return nil, context.Cause(ctx)
	}
	defer c.loading.Release(1)
	if t := c.table.Load(); t != nil && t.asOf.After(asked) {
		return t, nil
	}
	t := &exportTable{asOf: time.Now(), byID: map[exportID][]*export{}}
	var err error
	if t.byPath, err = loadExports(ctx, c.db); err != nil {
		return nil, err
	}
	if t.former, err = loadFormerExports(ctx, c.db); err != nil {
		return nil, err
	}
	for _, e := range t.byPath {
		t.byID[e.id] = append(t.byID[e.id], e)
	}
	c.table.Store(t)
	return t, nil
}
