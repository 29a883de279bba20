// Package job shares long work, such as a walk of a whole tree, among the front-ends.
//
// The work is cut into ranges. A range has a cursor, which only its kind of job understands, and a Step takes
// that a little further. A step may fork its range: the rest then waits until all the forks are done. So a
// directory is left only after all that lies below it, whichever sessions have been there.
//
// A session works for a slice of about a second, in memory. Only what is left then becomes records, so a small
// job writes none. Any session may claim a record by compare-and-swap, work on it for a slice, and save it again.
//
// Invariants:
//
//  1. A range has one holder. A claim is taken away only from a session that has been evicted, and can write
//     no more. So a step may be repeated after a crash, but its first run cannot go on beside the second.
//  2. A range and its forks are saved in one transaction. A range goes in the one that tells its parent.
//     So the records always cover the work that is left, and each step is counted once.
//  3. No error crosses sessions. A range at which a front-end fails is referred to the caller of Do, who repeats it.
//  4. The ranges of a job that has been stopped are cleared away, and not done. So a session reads the header
//     after each claim, and never goes on with a range whose forks have only been cleared away.
//
// See journal/design/jobs.md.
package job

import (
	"context"
	"errors"
	"sync"

	"shoal/internal/cluster"
	"shoal/internal/keyspace"
	"shoal/internal/txn"
)

var (
	// ErrCancelled says that an operator has cancelled the job.
	ErrCancelled = errors.New("the job has been cancelled")
	// ErrRefer is for a Step that has found something which only the caller of Do can deal with.
	ErrRefer = errors.New("this range is for whoever began the job")
)

// A Kind names what a job does. Operators see it, and it is stored.
type Kind string

// A Job is some work that may be long. Calls of Do with the same Kind and Spec share one job.
type Job struct {
	Kind Kind
	// Spec is all that another session needs to do steps of it, in at most 900 bytes.
	Spec []byte
	// Subject tells operators what the job works on. It is called only if the job turns out to be long.
	Subject func() string
	// Start is the cursor of all the work. Like every cursor, it has 1 to MaxCursor bytes.
	Start []byte
	// Step is for the caller's own part of the work.
	Step Step
	// IsAttended stops the job when the caller's ctx or session ends. No other caller may share such a job.
	IsAttended bool
	// IsAlone keeps all the work with the caller, which then neither reads nor writes any record of a job.
	IsAlone bool
	// OverridesCancel begins the job even if it was cancelled less than CancelLasts ago.
	OverridesCancel bool
}

// A Step does a small part of a range, in well under a second. It must be safe to repeat, and
// is called from several goroutines.
type Step func(ctx context.Context, s *Slice, cursor []byte) (Progress, error)

// NothingLeft is the Step of a job whose purpose has gone.
func NothingLeft(context.Context, *Slice, []byte) (Progress, error) { return Progress{}, nil }

// Progress is what a step has done, and what it has left.
type Progress struct {
	Counts
	// Forks are the cursors of up to MaxForks new ranges.
	Forks [][]byte
	// Next is the cursor at which the range goes on once those are done, or nil at its end.
	Next []byte
}

// Bounds on a Progress.
const (
	MaxCursor = 1100
	MaxForks  = 48
)

// Counts add up what steps have done.
type Counts struct {
	Items, Bytes int64
	// Marks are flags that only the kind of job understands.
	Marks uint64
}

// Add takes in the counts of another step.
func (c *Counts) Add(other Counts) {
	c.Items += other.Items
	c.Bytes += other.Bytes
	c.Marks |= other.Marks
}

// A Result is what Do has come to.
type Result struct {
	Counts
	// WasShared says that other sessions may have done some of the work.
	WasShared bool
}

// An Opener returns the step of a job that another session has begun.
type Opener func(ctx context.Context, spec []byte) (Step, error)

// A Board is one session's access to the cluster's jobs.
type Board struct {
	session *cluster.Session
	db      *txn.DB
	hasRoom func() bool
	openers sync.Map // by Kind
}

// Open returns the board. While hasRoom is false no records are added, and each job stays with the sessions that have it.
func Open(s *cluster.Session, db *txn.DB, hasRoom func() bool) *Board {
	db.Expect(keyspace.Jobs, checkRecord)
	return &Board{session: s, db: db, hasRoom: hasRoom}
}

// Define lets Serve work on the jobs of a kind.
func (b *Board) Define(kind Kind, open Opener) { b.openers.Store(kind, open) }

func (b *Board) isEnabled() bool { return b.db.Has(cluster.Jobs) }

func (b *Board) maySave() bool { return b.isEnabled() && b.hasRoom() }

func (b *Board) transact(ctx context.Context, body func(*txn.Tx)) error {
	return b.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		body(tx)
		return nil
	})
}
