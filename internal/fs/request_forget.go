package fs

import (
	"context"
	"slices"
	"time"

	"shoal/internal/fs/schema"
	"shoal/internal/txn"
)

// The id of a request, on an entry or in a receipt, is needed for schema.TombstoneTTL. If the front-end that
// wrote it may have died before it could answer, it is needed for a day: see cluster.Session.MayBeUnanswered.
// Whatever drops an id must ask here.

// mayForget reports whether the id of a change that was made at t may be dropped.
func (f *FS) mayForget(t, now Time) bool {
	return schema.Forgotten(t, now) && !f.session.MayBeUnanswered(t.Std(), t.Std())
}

// mayForgetUpTo is mayForget for every time up to latest, which is 0 if there is none.
func (f *FS) mayForgetUpTo(latest, now Time) bool {
	return latest == 0 || schema.Forgotten(latest, now) && !f.session.MayBeUnanswered(time.Time{}, latest.Std())
}

// rememberedOps returns those of an entry's ops that are still needed.
func (f *FS) rememberedOps(e *schema.Entry, now Time) []schema.Op {
	return slices.DeleteFunc(slices.Clone(e.Ops), func(o schema.Op) bool { return f.mayForget(o.At, now) })
}

// keepsIDsBriefly reports whether the sweep keeps no id, and no attempt's note, for longer than schema.TombstoneTTL.
// Otherwise front-ends that kept dying, or a storm of conditional changes, could fill the metadata with them.
// It begins before writers are refused, since the sweep stops as soon as it has brought the fill below its limit.
func (f *FS) keepsIDsBriefly() bool { return f.noLocks.Load() || f.tight.Load() }

// maySweepEntry reports whether an entry, or a record of that form, is a tombstone or an id that may go.
func (f *FS) maySweepEntry(r txn.Record, now Time) bool {
	dir, kind, _ := schema.ParseKey(r.Key)
	e := schema.DecodeEntry(r.Value)
	isName := kind == schema.EntryRecord && e.Ino != 0
	isNote := kind == schema.EntryRecord && dir == schema.NoInode
	switch {
	case isNote && f.keepsIDsBriefly():
		return schema.Forgotten(e.Written-noteLifetime, now)
	case isName || !schema.Forgotten(e.Written, now):
		return false
	case f.keepsIDsBriefly():
		return true
	case kind == schema.OpRecord:
		return f.mayForget(e.Written, now)
	}
	return len(f.rememberedOps(&e, now)) == 0 && f.mayForgetUpTo(e.Spilled, now)
}

// sweepReceipts reports whether a record of receipts may go.
func (f *FS) sweepReceipts(ctx context.Context, r txn.Record, now Time) (mayGo bool) {
	all := schema.DecodeReceipts(r.Value)
	if !schema.Forgotten(all.Latest(), now) {
		return false
	}
	isNeeded := func(r schema.Receipt) bool { return !f.mayForget(r.At, now) }
	mayGo = f.keepsIDsBriefly() || !slices.ContainsFunc(all.List, isNeeded) && f.mayForgetUpTo(all.Spilled, now)
	ino, kind, _ := schema.ParseKey(r.Key)
	if kind != schema.ChunkRecord || !all.EndsUnfinished() {
		return mayGo
	}
	// Its writer was lost between the two steps, and the write has not been sent again.
	if f.announceWrite(ctx, ino, 0) != nil {
		return false
	}
	if !mayGo {
		// If this fails, the next pass only moves the ctime once more.
		_ = f.noteAnnounced(ctx, &halfWrites{ids: map[string]uint64{string(r.Key): all.Last().Id}})
	}
	return mayGo
}
