package project

import (
	"cmp"
	"context"
	"math"

	"shoal/internal/codec"
	"shoal/internal/txn"
)

// Deleted data still takes room while the trash, a snapshot or an open file holds it. That
// has a limit apart from the quota, so that a delete always lowers what counts towards the quota.

// Unlimited is the HeldLimit of a project that has a quota, but may hold any amount.
const Unlimited = math.MaxInt64

// HeldBytes is how much a project's trash, snapshots and lingering files hold.
func (p Project) HeldBytes() int64 {
	return wideSum{}.plus(p.TrashBytes).plus(p.InSnapshots).plus(p.LingeringBytes).clamped()
}

// MaxHeld returns the held bytes at which writers are refused, or 0 if they never are.
func (s Settings) MaxHeld() int64 {
	if s.HeldLimit == Unlimited {
		return 0
	}
	return cmp.Or(s.HeldLimit, s.Quota)
}

// HoldsTooMuch reports whether the project has reached its MaxHeld.
func (p Project) HoldsTooMuch() bool { return p.MaxHeld() > 0 && p.HeldBytes() >= p.MaxHeld() }

// IsFull reports whether the project has reached either of its limits on space.
func (p Project) IsFull() bool { return p.IsOverQuota() || p.HoldsTooMuch() }

// NoteSnapshots records what a project's snapshots have been found to hold.
func (l *Ledger) NoteSnapshots(ctx context.Context, id ID, bytes int64) error {
	return l.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		rewriteProject(tx, id, func(p *Project) { p.InSnapshots = bytes })
		return nil
	})
}

func (p Project) hasHeldPart() bool {
	return p.HeldLimit != 0 || p.InSnapshots != 0 || p.total.lingeringBytes != wideSum{}
}

func (p Project) appendHeldPart(w codec.Writer) codec.Writer {
	return w.Int(p.HeldLimit).Int(p.InSnapshots).Uint(p.total.lingeringBytes.low).Uint(p.total.lingeringBytes.high)
}

func (p *Project) readHeldPart(r *codec.Reader) {
	p.HeldLimit, p.InSnapshots = r.Int(), r.Int()
	p.total.lingeringBytes = wideSum{low: r.Uint(), high: r.Uint()}
	r.Require(min(p.HeldLimit, p.InSnapshots) >= 0)
}
