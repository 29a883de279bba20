package upkeep

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/internal/job"
	"shoal/internal/keyspace"
	"shoal/internal/project"
)

// A change shows in its project's total within 2 s and one period of recounts, and every front-end
// knows of that within refreshPeriod more. A front-end's death adds the wait for its eviction.
const (
	recountPeriod = 2 * time.Second
	refreshPeriod = project.RefreshPeriod
	removalPeriod = 2 * time.Second
	// recountSlot is the least time between the moments of two sessions. It is enough for a
	// transaction on a slow network, and makes the period longer beyond 50 front-ends.
	recountSlot = 40 * time.Millisecond
	// inheritPoll is how often the map, which is in memory, is looked at.
	inheritPoll = 250 * time.Millisecond
	// adoptionPeriod is long, because the command that adds a project normally finishes the work.
	// It is cut short by the end of any session, which may have been that command's, or its heir's.
	adoptionPeriod = 30 * time.Second

	// maxRemovals bounds the trees that one front-end takes apart at once, and
	// maxRemovalsListed those that it takes on before it looks again.
	maxRemovals       = 4
	maxRemovalsListed = 1024
)

// An accountant keeps the session's part in the accounts of projects.
type accountant struct {
	session *cluster.Session
	fs      *fs.FS
	// inheritedAt is the roster when it last looked for the marks of evicted sessions.
	inheritedAt roster
	// adoptedAt is when it last looked for adoptions, by which time endedSessions had ended.
	adoptedAt     time.Time
	endedSessions int
}

// A roster changes whenever a session joins or is evicted.
type roster struct {
	next cluster.SessionID
	live int
}

// refresh renews what the front-end knows of quotas and usage.
func (a *accountant) refresh(ctx context.Context) (time.Duration, error) {
	projects, err := a.fs.RefreshProjects(ctx)
	if err == nil && len(projects) > 0 {
		err = a.fs.PrepareLedger(ctx)
	}
	return refreshPeriod, err
}

// recount brings the totals up to date with the session's changes.
func (a *accountant) recount(ctx context.Context) (time.Duration, error) {
	err := a.fs.Ledger().RecountDue(ctx)
	// A checkpoint ends for all sessions at once, and they would all race for their
	// project's total. So each has its own moment in the period, by its seat.
	_, of, _ := a.session.Seat()
	return untilOwnMoment(a.session, max(recountPeriod, time.Duration(of)*recountSlot)), err
}

// untilOwnMoment spreads the sessions evenly over a period.
func untilOwnMoment(s *cluster.Session, period time.Duration) time.Duration {
	index, of, _ := s.Seat()
	mine := period * time.Duration(index) / time.Duration(of)
	sinceMine := time.Duration(s.Now().Add(-mine).UnixNano()) % period
	return period - sinceMine
}

// inherit has one session count what those that have been evicted may have changed.
func (a *accountant) inherit(ctx context.Context) (time.Duration, error) {
	m := a.session.Map()
	now := roster{m.NextSession, len(m.Sessions)}
	if now == a.inheritedAt || !a.session.Owns(uint64(keyspace.DirtyZones)) {
		return inheritPoll, nil
	}
	err := a.fs.InheritAccounts(ctx)
	if err == nil {
		a.inheritedAt = now
	}
	return inheritPoll, err
}

// A remover takes apart the session's share of the removed trees.
type remover struct {
	session *cluster.Session
	fs      *fs.FS
	workers errgroup.Group
	running sync.Map // by top
}

func newRemover(s *cluster.Session, fsys *fs.FS) *remover {
	r := &remover{session: s, fs: fsys}
	r.workers.SetLimit(maxRemovals)
	return r
}

// startNew does not wait for the trees, so that a large one holds up no others.
func (r *remover) startNew(ctx context.Context) (time.Duration, error) {
	var due []fs.Ino
	err := r.fs.Removals(ctx, func(top fs.Ino) bool {
		if _, isRunning := r.running.Load(top); !isRunning && r.session.Owns(uint64(top)) {
			due = append(due, top)
		}
		return len(due) < maxRemovalsListed
	})
	for _, top := range due {
		r.running.Store(top, true)
		r.workers.Go(func() error {
			defer r.running.Delete(top)
			if err := r.fs.FinishRemoval(ctx, top); err != nil && ctx.Err() == nil {
				r.session.Logger().Error("could not take a removed tree apart, and will try again", "inode", top, "error", err)
			}
			return nil
		})
	}
	return removalPeriod, err
}

// finishAdoptions resumes the work of a command that was adding a project, and died.
// It also clears up after the projects' removals.
func (a *accountant) finishAdoptions(ctx context.Context) (time.Duration, error) {
	m, projects := a.session.Map(), a.fs.Ledger().Remembered()
	ended := int(m.NextSession) - len(m.Sessions)
	// A session that has just begun has yet to read the projects.
	if len(projects) == 0 || (ended == a.endedSessions && time.Since(a.adoptedAt) < adoptionPeriod) {
		return refreshPeriod, nil
	}
	a.endedSessions = ended
	defer func() { a.adoptedAt = time.Now() }()
	var failures error
	for _, id := range projects {
		if a.session.Owns(uint64(id)) {
			if err := a.fs.Adopt(ctx, fs.Ino(id)); !errors.Is(err, job.ErrCancelled) {
				failures = errors.Join(failures, err)
			}
			failures = errors.Join(failures, a.fs.EndForewarning(ctx, fs.Ino(id)))
		}
	}
	return refreshPeriod, failures
}
