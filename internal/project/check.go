package project

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"shoal/internal/cluster"
	"shoal/internal/pace"
	"shoal/internal/txn"
)

// A Problem is a tally that differs from its inodes, or a total that differs from its tallies.
type Problem struct {
	Project ID
	Detail  string

	tally   tallyID
	isTotal bool
}

// A serving session corrects a tally within a few seconds. So a difference that
// checkLooks looks in a row have found just the same is not one that it is about to correct.
const (
	checkLooks    = 30
	checkInterval = time.Second
)

// Check compares the tallies with the inodes, and the totals with the tallies. It
// changes nothing, and is safe while the cluster serves.
func (l *Ledger) Check(ctx context.Context) ([]Problem, error) {
	projects, err := l.Refresh(ctx)
	if err != nil || len(projects) == 0 {
		return nil, err
	}
	problems, err := l.checkTotals(ctx, projects)
	if err != nil {
		return nil, err
	}
	wrong, err := l.checkTallies(ctx)
	for _, c := range wrong {
		detail := fmt.Sprintf("the inodes from %#x use %+v, but their tally says %+v", c.first, c.counted, c.stored)
		problems = append(problems, Problem{Project: c.project, Detail: detail, tally: c.tallyID})
	}
	return problems, err
}

func (l *Ledger) sumTallies(ctx context.Context) (map[ID]total, error) {
	sums := map[ID]total{}
	err := scanTallies(ctx, l.db.Scan, everyInode, func(t tallyID, u Usage) {
		sums[t.project] = sums[t.project].replacing(Usage{}, u)
	})
	return sums, err
}

// checkTotals is given the projects as they were before it began. The scan of the
// tallies is no snapshot, so it can judge only those that stay as they were throughout.
func (l *Ledger) checkTotals(ctx context.Context, before map[ID]Project) (problems []Problem, _ error) {
	sums, err := l.sumTallies(ctx)
	if err != nil {
		return nil, err
	}
	after, err := l.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(after)) {
		if p := after[id]; p == before[id] && p.total != sums[id] {
			detail := fmt.Sprintf("its tallies add up to %+v, but its total says %+v", sums[id].usage(), p.Usage)
			problems = append(problems, Problem{Project: id, Detail: detail, isTotal: true})
		}
	}
	return problems, nil
}

// checkTallies returns the corrections that are due, and that nobody is going to make.
func (l *Ledger) checkTallies(ctx context.Context) ([]correction, error) {
	suspects, err := l.allCorrections(ctx)
	for look := 0; look < checkLooks && len(suspects) > 0 && err == nil; look++ {
		if err = pace.Sleep(ctx, checkInterval); err == nil {
			suspects, err = l.lookAgain(ctx, suspects)
		}
	}
	if err != nil {
		return nil, err
	}
	return suspects, nil
}

// lookAgain returns the suspects that are as they were. It leaves out those in zones
// that a session has marked which does no upkeep, such as a tool's or a dead one.
// Their turn comes when the marks are inherited, and that may take any time.
func (l *Ledger) lookAgain(ctx context.Context, suspects []correction) (remaining []correction, _ error) {
	marks, err := l.readMarks(ctx)
	if err != nil {
		return nil, err
	}
	active := map[cluster.SessionID]bool{}
	for _, peer := range l.session.Peers() {
		active[peer.ID] = peer.Active
	}
	excused := map[zone]bool{}
	for _, m := range marks {
		excused[m.zone] = excused[m.zone] || !active[m.session]
	}
	for _, c := range suspects {
		if excused[zoneOf(c.first)] {
			continue
		}
		due, err := l.corrections(ctx, c.span())
		if err != nil {
			return nil, err
		}
		if slices.Contains(due, c) {
			remaining = append(remaining, c)
		}
	}
	return remaining, nil
}

// Repair mends a problem that Check found, unless the project is changing under it.
func (l *Ledger) Repair(ctx context.Context, p Problem) (repaired bool, _ error) {
	if p.isTotal {
		return l.repairTotal(ctx, p.Project)
	}
	if err := l.hold(zoneOf(p.tally.first)); err != nil {
		return false, err
	}
	l.Release(p.tally.first)
	err := l.Recount(ctx)
	return err == nil, err
}

func (l *Ledger) repairTotal(ctx context.Context, id ID) (repaired bool, _ error) {
	before, err := l.Get(ctx, id)
	if err != nil || before.ID == 0 {
		return false, err
	}
	sums, err := l.sumTallies(ctx)
	if err != nil {
		return false, err
	}
	err = l.db.Run(txn.WithoutRequest(ctx), func(tx *txn.Tx) error {
		p := decodeProject(id, tx.Get(id.key()))
		repaired = p == before
		if repaired {
			p.total = sums[id]
			tx.Put(id.key(), p.next())
		}
		return nil
	})
	return repaired && err == nil, err
}

// talliesAtOnce bounds the tallies that a check holds in memory.
const talliesAtOnce = 1 << 20

// allCorrections is corrections for every inode, one span at a time.
func (l *Ledger) allCorrections(ctx context.Context) (all []correction, _ error) {
	var ends []uint64
	var seen int
	err := scanTallies(ctx, l.db.Scan, everyInode, func(t tallyID, _ Usage) {
		seen++
		if seen%talliesAtOnce == 0 {
			ends = append(ends, t.first)
		}
	})
	if err != nil {
		return nil, err
	}
	from := everyInode.From
	for _, to := range append(ends, everyInode.To) {
		some, err := l.corrections(ctx, Span{from, to})
		if err != nil {
			return nil, err
		}
		all, from = append(all, some...), to
	}
	return all, nil
}
