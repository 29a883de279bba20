// Package fsck checks a cluster from the bottom up: pages, the tree, the
// namespace, then data and its space. It is safe while the cluster serves.
package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"shoal/internal/access"
	"shoal/internal/cell"
	"shoal/internal/cluster"
	"shoal/internal/fs"
	"shoal/internal/keyspace"
	"shoal/internal/lock"
	"shoal/internal/pace"
	"shoal/internal/stripe"
	"shoal/internal/tree"
	"shoal/internal/txn"
)

// A Verdict sums up a report, or rates a problem.
type Verdict string

const (
	Clean Verdict = "clean"
	// Degraded: everything reads right, but from fewer copies than it should.
	// Front-ends mend that by themselves.
	Degraded Verdict = "degraded"
	// Unavailable: nothing is known to be lost, but some data needs drives that may return.
	Unavailable Verdict = "unavailable"
	// Damaged: something is lost, or an invariant is broken.
	Damaged Verdict = "damaged"
)

// verdicts has the worst last.
var verdicts = []Verdict{Clean, Degraded, Unavailable, Damaged}

// A Problem is one finding.
type Problem struct {
	Severity Verdict `json:"severity"`
	Fault    string  `json:"fault"`
	Path     string  `json:"path,omitempty"`
	Detail   string  `json:"detail"`
}

// A Report is the outcome of a check.
type Report struct {
	Verdict     Verdict `json:"verdict"`
	Pages       int64   `json:"pages"`
	Directories int64   `json:"directories"`
	Files       int64   `json:"files"`
	Bytes       int64   `json:"bytes"`
	// Lingering counts the deleted files that are kept for a while, since a native mount may have them open.
	Lingering      int64 `json:"lingering"`
	LingeringBytes int64 `json:"lingering_bytes"`
	// Versions counts the old values of records that are kept for snapshots.
	Versions int64 `json:"versions"`
	// Garbage counts the records of work in progress, or left for the sweep.
	Garbage  int64     `json:"garbage"`
	Repaired int       `json:"repaired"`
	Problems []Problem `json:"problems"`
}

// A Checker checks one cluster.
type Checker struct {
	Session *cluster.Session
	DB      *txn.DB
	Data    *stripe.Store
	FS      *fs.FS
	// Repair mends what it can. Without it the checker only does what any
	// reader does: finish an update, or replace a bad copy, that is in its way,
	// and have a drive that rots verified. It also settles the pages that it
	// relies on, which may rewrite their headers.
	Repair bool

	mu       sync.Mutex
	report   Report
	progress Progress
}

// Progress is how far a check has got.
type Progress struct {
	Unit     string // what the present stage counts
	Done, Of int    // Of is 0 if it is not known
}

func (p Progress) String() string {
	if p.Of == 0 {
		return fmt.Sprintf("%d %s", p.Done, p.Unit)
	}
	return fmt.Sprintf("%d of %d %s", p.Done, p.Of, p.Unit)
}

// Progress may be called while the check runs. It is zero until that begins.
func (c *Checker) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.progress
}

func (c *Checker) reach(p Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress = p
}

func (c *Checker) step() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.progress.Done++
}

const (
	// maxAudits bounds the pages being read at once, and maxTracts their ledgers.
	maxAudits = 512
	maxTracts = 32
	// maxRepairs bounds the rounds of repair. One repair can call for another. One that
	// changes a directory's entries also puts off that directory's own repair until the next round.
	maxRepairs = 5
)

// Run checks everything. An error means that the check could not be finished.
func (c *Checker) Run(ctx context.Context) (Report, error) {
	ctx = pace.WithHeadStart(ctx)
	c.report = Report{Verdict: Clean, Problems: []Problem{}}
	if err := c.checkPages(ctx); err != nil {
		return c.report, fmt.Errorf("check the metadata pages: %w", err)
	}
	if slices.ContainsFunc(c.report.Problems, func(p Problem) bool { return p.Fault == badNode }) {
		return c.report, nil // the layers above trust a page whose checksum is right
	}
	if slices.ContainsFunc(c.report.Problems, func(p Problem) bool { return p.Fault == unavailablePage }) {
		return c.report, nil // the layers above would take its records for lost
	}
	census, err := c.checkNamespace(ctx)
	if err == nil {
		err = c.checkOtherRecords(ctx)
	}
	if err == nil {
		err = c.checkUsage(ctx, census)
	}
	if err == nil {
		err = c.checkData(ctx, census)
	}
	if errors.Is(err, txn.ErrMalformed) {
		c.add(Problem{Severity: Damaged, Fault: badRecord, Detail: err.Error()})
	}
	if errors.Is(err, txn.ErrDamaged) || errors.Is(err, txn.ErrMalformed) {
		c.add(Problem{Severity: Damaged, Fault: "unfinished", Detail: "the rest could not be checked: " + err.Error()})
		err = nil
	}
	c.checkCopies()
	if err == nil && c.report.Verdict != Clean {
		// The front-ends learn of rot through the map. Failing that, the scrub finds it.
		_ = c.Session.Reconcile(ctx)
	}
	return c.report, err
}

func (c *Checker) add(p Problem) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Problems = append(c.report.Problems, p)
	if slices.Index(verdicts, p.Severity) > slices.Index(verdicts, c.report.Verdict) {
		c.report.Verdict = p.Severity
	}
}

const (
	badNode         = "bad-node"
	unavailablePage = "unavailable-page"
	badRecord       = string(fs.BadRecord)
)

func (c *Checker) checkPages(ctx context.Context) error {
	m := c.Session.Map()
	c.reach(Progress{Unit: "metadata pages"})
	var tracts, audits errgroup.Group
	tracts.SetLimit(maxTracts)
	audits.SetLimit(maxAudits)
	for id := range m.Groups {
		for _, t := range cell.Tracts(m, cluster.GroupID(id)) {
			tracts.Go(func() error {
				ledger, err := c.audit(ctx, t.Ledger)
				if err != nil || ledger == nil {
					return err
				}
				for _, a := range t.Written(ledger) {
					audits.Go(func() error { return c.checkNode(ctx, a) })
				}
				return nil
			})
		}
	}
	return cmp.Or(tracts.Wait(), audits.Wait())
}

// checkCopies reports the groups of pages whose lost copies have not been made anew. The
// audit of a page expects nothing of those. This comes last, because it may have been
// this check's own reads that first met an emptied drive, and so changed the map.
func (c *Checker) checkCopies() {
	short := 0
	for _, g := range c.Session.Map().Groups {
		copies := 0
		for _, member := range g.Members {
			if member.State != cluster.Wiped && !member.Recalled {
				copies++
			}
		}
		if copies < cluster.Copies {
			short++
		}
	}
	if short > 0 {
		detail := fmt.Sprintf("%d groups of metadata pages have fewer than %d copies", short, cluster.Copies)
		c.add(Problem{Severity: Degraded, Fault: "missing-copy", Detail: detail})
	}
}

// audit returns a cell's body, or nil if it is lost.
func (c *Checker) audit(ctx context.Context, a cell.Addr) ([]byte, error) {
	if err := c.DB.Foreground().YieldToRush(ctx); err != nil {
		return nil, err
	}
	body, bad, err := c.DB.Cells().Audit(ctx, a)
	c.step()
	switch {
	case errors.Is(err, cell.ErrDamaged) && mayReturn(c.Session.Map(), a):
		c.add(Problem{Severity: Unavailable, Fault: unavailablePage, Detail: fmt.Sprintf("%v needs a lost drive, so no file was checked", a)})
		return nil, nil
	case errors.Is(err, cell.ErrDamaged):
		c.add(Problem{Severity: Damaged, Fault: "lost-page", Detail: err.Error()})
		return nil, nil
	case err != nil || bad == 0:
	case c.Repair:
		_, err = c.DB.Cells().Scrub(ctx, a)
		c.count(func(r *Report) { r.Repaired++ })
	default:
		c.add(Problem{Severity: Degraded, Fault: "bad-copy", Detail: fmt.Sprintf("%v has %d bad copies", a, bad)})
	}
	return body, err
}

// mayReturn reports whether a drive that is away may have a sound copy of a page.
func mayReturn(m *cluster.Map, a cell.Addr) bool { return m.AwaitsDrive(m.Groups[a.Group()]) }

func (c *Checker) count(change func(*Report)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.report)
}

func (c *Checker) checkNode(ctx context.Context, a cell.Addr) error {
	body, err := c.audit(ctx, a)
	if err != nil || body == nil || cell.IsEmpty(body) {
		return err
	}
	c.count(func(r *Report) { r.Pages++ })
	err = tree.Inspect(body)
	if errors.Is(err, cluster.ErrFormatVersion) {
		return fmt.Errorf("%v: %w", a, err)
	}
	if err != nil {
		c.add(Problem{Severity: Damaged, Fault: badNode, Detail: fmt.Sprintf("%v: %v", a, err)})
	}
	return nil
}

func (c *Checker) checkNamespace(ctx context.Context) (*fs.Census, error) {
	for round := 0; ; round++ {
		c.reach(Progress{Unit: "records of the namespace"})
		census, err := c.FS.Check(ctx, func() {
			c.step()
			_ = c.DB.Foreground().YieldToRush(ctx) // The check watches ctx.
		})
		if err != nil {
			return nil, fmt.Errorf("check the namespace: %w", err)
		}
		// With records missing, what looks wrong may be all that is left of the truth.
		whole := !slices.ContainsFunc(census.Problems, func(p fs.Problem) bool {
			return p.Fault == fs.LostRecords || p.Fault == fs.BadRecord
		})
		before := c.report.Repaired
		if c.Repair && whole && round < maxRepairs {
			for _, p := range census.Problems {
				if repaired, err := c.FS.Repair(ctx, p); err != nil {
					return nil, fmt.Errorf("repair %s: %w", census.Path(p.Ino), err)
				} else if repaired {
					c.report.Repaired++
				}
			}
		}
		if c.report.Repaired > before {
			continue
		}
		for _, p := range census.Problems {
			problem := Problem{Severity: Damaged, Fault: string(p.Fault), Detail: p.Detail}
			if p.Ino != 0 {
				problem.Path = census.Path(p.Ino)
			}
			c.add(problem)
		}
		r := &c.report
		r.Directories, r.Files, r.Bytes, r.Garbage = census.Directories, census.Files, census.Bytes, census.Garbage
		r.Lingering, r.LingeringBytes = census.Lingering, census.LingeringBytes
		r.Versions = census.Versions
		return census, nil
	}
}

// checkOtherRecords decodes the records that neither the check of the namespace
// nor that of the data reads.
func (c *Checker) checkOtherRecords(ctx context.Context) error {
	locks := lock.Open(c.Session, c.DB, c.FS.HasRoom)
	err := locks.Check(ctx, func(file lock.File, problem string) {
		c.add(Problem{Severity: Damaged, Fault: "bad-locks", Detail: fmt.Sprintf("inode %d: %s", file, problem)})
	})
	if err != nil {
		return fmt.Errorf("check the locks: %w", err)
	}
	report := func(_ []byte, err error) {
		if errors.Is(err, txn.ErrMalformed) { // checkPages has reported the pages that are lost.
			c.add(Problem{Severity: Damaged, Fault: badRecord, Detail: err.Error()})
		}
	}
	for _, first := range []byte{keyspace.AccessKeys, keyspace.Settings, keyspace.ChangeMarks, keyspace.Uploads, keyspace.Snapshots, keyspace.SnapshotNotes, keyspace.Pins, keyspace.Locks, keyspace.WorkList, keyspace.Jobs} {
		prefix := []byte{first}
		err := c.DB.Salvage(ctx, prefix, keyspace.End(prefix), func(key, value []byte) bool {
			if first == keyspace.AccessKeys { // The DB itself knows the other formats.
				report(key, access.CheckRecord(key, value))
			}
			return true
		}, report)
		if err != nil {
			return fmt.Errorf("check the records under %q: %w", prefix, err)
		}
	}
	return nil
}

// checkUsage compares what the projects are said to use with their inodes.
func (c *Checker) checkUsage(ctx context.Context, census *fs.Census) error {
	ledger := c.FS.Ledger()
	problems, err := ledger.Check(ctx)
	if err != nil {
		return fmt.Errorf("check the usage of projects: %w", err)
	}
	for _, p := range problems {
		var repaired bool
		if c.Repair {
			if repaired, err = ledger.Repair(ctx, p); err != nil {
				return fmt.Errorf("repair the usage of a project: %w", err)
			}
		}
		if repaired {
			c.report.Repaired++
		} else {
			c.add(Problem{Damaged, "wrong-usage", census.Path(fs.Ino(p.Project)), p.Detail})
		}
	}
	return nil
}

func (c *Checker) checkData(ctx context.Context, census *fs.Census) error {
	problems, err := c.checkSegments(ctx)
	var files []fs.Ino
	for _, p := range problems {
		files = append(files, fs.Ino(p.Piece.File))
	}

	c.reach(Progress{Unit: "records, for the names of damaged files"})
	shared, sharedErr := c.findSharedFaults(ctx, problems)
	for _, s := range shared {
		files = append(files, s.clone)
	}
	err = cmp.Or(err, sharedErr, c.FS.FindNames(ctx, census, files, c.step))
	err = cmp.Or(err, c.addDataProblems(ctx, census, problems, shared))
	if err != nil {
		return fmt.Errorf("check the data: %w", err)
	}
	return nil
}

func severityOf(fault stripe.Fault) Verdict {
	switch fault {
	case stripe.Degraded:
		return Degraded
	case stripe.Unavailable:
		return Unavailable
	}
	return Damaged
}
