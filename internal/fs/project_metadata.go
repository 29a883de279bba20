package fs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"shoal/internal/fs/schema"
	"shoal/internal/keyspace"
	"shoal/internal/parallel"
	"shoal/internal/project"
	"shoal/internal/tree"
	"shoal/internal/txn"
)

// Empty files, directories, links, tags, and what renames and writes leave behind for two minutes, have
// no bytes, but all take room in the metadata. So a quota also bounds a project's part of that room:
//
//   - The project is entitled to the same part as its quota is of the cluster's capacity.
//   - Beyond that it may have maxExcess times the room that is still free. So it never takes the last.
//
// While room is short, each front-end draws records at random and looks up whose they are. Counters
// would cost every change something, and would miss some kinds of record. See journal/design/metadata-quotas.md.
const (
	maxExcess = 4
	// From notedExcess on, a project is near its limit, and operators are told.
	notedExcess = 3
	// The estimate rests on the latest sampleSize records. Each survey renews some, and fewer if there are many front-ends.
	sampleSize = 256
	leastDraws = 32
)

// ErrMetadataLimit is the ErrQuota of a project that has taken too much of the room for files.
var ErrMetadataLimit = fmt.Errorf("%w for its number of files and names, since the cluster's metadata is filling up", ErrQuota)

// A MetadataShare is a project's part of the cluster's room for files, from 0 to 1, and the most that it may have.
// It is zero unless the project is near that limit, or beyond it.
type MetadataShare struct {
	Part  float64 `json:"metadata_part"`
	Limit float64 `json:"metadata_limit"`
}

// IsHigh reports whether the project is near its limit, or beyond it.
func (s MetadataShare) IsHigh() bool { return s.Part > 0 }

func (s MetadataShare) isBeyondLimit() bool { return s.Part > s.Limit }

// A census is what a session knows of who has filled the metadata.
type census struct {
	high atomic.Pointer[map[Ino]MetadataShare]
	due  atomic.Pointer[Usage] // the latest, until it has been surveyed
	// traces paces the answers that change nothing, in all the projects that are beyond their limits.
	traces atomic.Pointer[rate.Limiter]

	surveying sync.Mutex
	owners    []Ino // of the records that were drawn, the oldest first
}

func (c *census) highShares() map[Ino]MetadataShare {
	if high := c.high.Load(); high != nil {
		return *high
	}
	return nil
}

// withinMetadataLimit applies to every change but a delete, since each leaves some record.
func (f *FS) withinMetadataLimit(id Ino) error {
	if f.census.highShares()[id].isBeyondLimit() {
		return ErrMetadataLimit
	}
	return nil
}

// paceTraces is for an answer that changes nothing, and so leaves a trace: see txn/trace.go. A team that
// is refused, and goes on to other names, could fill the metadata with those. It is told to try again instead.
func (f *FS) paceTraces() error {
	if traces := f.census.traces.Load(); traces != nil && !f.tight.Load() && !traces.Allow() {
		return ErrTooOld
	}
	return nil
}

func (f *FS) paceTracesIn(id Ino) error {
	if f.withinMetadataLimit(id) == nil {
		return nil
	}
	return f.paceTraces()
}

// paceRefusal is paceTraces for the outcome of a transaction that has opened names.
func (m *mutation) paceRefusal(err error) error {
	mayRestOnMissingName := errors.Is(err, ErrNotFound) || errors.Is(err, ErrCrossProject)
	if !mayRestOnMissingName || len(m.dirs) == 0 || !m.WouldLeaveTrace() {
		return err
	}
	return cmp.Or(m.f.paceTracesIn(m.dirs[len(m.dirs)-1].Project), err)
}

// allowTraces lets the traces of all front-ends take about a quarter of the room that is free.
func (f *FS) allowTraces(u *Usage) {
	const burst = 16
	perSecond := rate.Limit(float64(u.FreeFiles) / 4 / txn.StampLifetime.Seconds() / float64(f.countSessions()))
	f.census.traces.CompareAndSwap(nil, rate.NewLimiter(perSecond, burst))
	f.census.traces.Load().SetLimit(perSecond)
}

func (f *FS) countSessions() int { return max(len(f.session.Map().Sessions), 1) }

// SurveyMetadata finds the projects that have much of the metadata, if Usage has been called since it last did.
// It reads nothing while no project can have that much, or while the session knows of no quota.
func (f *FS) SurveyMetadata(ctx context.Context) error {
	c := &f.census
	if !c.surveying.TryLock() {
		return nil
	}
	defer c.surveying.Unlock()
	u := c.due.Swap(nil)
	if u == nil {
		return nil
	}
	free := float64(u.FreeFiles) / float64(max(u.Files, 1))
	used := 1 - free
	quotaOf := func(id project.ID) int64 { return f.ledger.Recall(id).Quota }
	hasQuota := func(id project.ID) bool { return quotaOf(id) > 0 }
	if used <= notedExcess*free || !slices.ContainsFunc(f.ledger.Remembered(), hasQuota) {
		c.owners = nil
		c.high.Store(nil)
		return nil
	}
	f.allowTraces(u)
	if err := f.renewSample(ctx); err != nil {
		return translate(err)
	}
	hits := map[Ino]int{}
	for _, id := range c.owners {
		hits[id]++
	}
	high := map[Ino]MetadataShare{}
	for id, count := range hits {
		entitled := float64(quotaOf(project.ID(id))) / float64(max(u.Bytes, 1))
		part := used * float64(count) / float64(len(c.owners))
		// As the room runs out, the limit comes closer to the entitlement than the sample can tell.
		isSurelyBeyondEntitlement := used*leastLikelyShare(count, len(c.owners)) > entitled
		if entitled > 0 && isSurelyBeyondEntitlement && part > entitled+notedExcess*free {
			high[id] = MetadataShare{Part: part, Limit: entitled + maxExcess*free}
		}
	}
	c.high.Store(&high)
	return nil
}

// leastLikelyShare returns a share that the true one is below in about one sample of 30,000.
// The arcsine of a share's root has the same standard error, whatever the share is.
func leastLikelyShare(hits, draws int) float64 {
	const standardErrors = 4
	angle := math.Asin(math.Sqrt(float64(hits) / float64(draws)))
	angle -= standardErrors / (2 * math.Sqrt(float64(draws)))
	return math.Pow(math.Sin(max(angle, 0)), 2)
}

func (f *FS) renewSample(ctx context.Context) error {
	c := &f.census
	pages, err := f.db.Cells().Sample(ctx, max(sampleSize-len(c.owners), sampleSize/f.countSessions(), leastDraws))
	if err != nil {
		return err
	}
	inos := make([]Ino, len(pages))
	for i, body := range pages {
		inos[i] = inodeOfKey(drawKey(tree.LeafRecords(body), f.session.Random()))
	}
	owners, err := f.projectsEverOf(ctx, inos)
	if err != nil {
		return err
	}
	c.owners = append(c.owners, owners...)
	c.owners = c.owners[max(len(c.owners)-sampleSize, 0):]
	return nil
}

// drawKey returns nil if there are no records. A record is as likely as it is long.
func drawKey(records []tree.Record, random uint64) []byte {
	sizeOf := func(r tree.Record) uint64 { return uint64(len(r.Key) + len(r.Value)) }
	var total uint64
	for _, r := range records {
		total += sizeOf(r)
	}
	at := random % max(total, 1)
	for _, r := range records {
		if at < sizeOf(r) {
			return r.Key
		}
		at -= sizeOf(r)
	}
	return nil
}

// inodeOfKey returns the inode that a record, or an old version of it, belongs to. It returns 0 if there is none.
func inodeOfKey(key []byte) (ino Ino) {
	switch {
	case len(key) >= schema.InodeKeySize && key[0] == keyspace.Inodes, len(key) >= schema.LaneKeySize && key[0] == keyspace.Lanes:
		ino, _, _ = schema.ParseKey(key)
	case schema.IsUploadKey(key):
		ino = schema.IDOfUpload(key)
	}
	return ino
}

// projectsEverOf returns the project of each inode, or 0. A deleted inode has that of its latest version,
// since it takes room for as long as a snapshot or a clone holds that. A part has that of its object.
func (f *FS) projectsEverOf(ctx context.Context, inos []Ino) ([]Ino, error) {
	const maxReaders = 16
	var mu sync.Mutex
	projects := map[Ino]Ino{}
	distinct := slices.Compact(slices.Sorted(slices.Values(inos)))
	err := parallel.Each(distinct, maxReaders, func(ino Ino) error {
		n, err := f.latestVersionOf(ctx, ino)
		if err == nil && n.Is(schema.IsPart) {
			n, err = f.latestVersionOf(ctx, n.Parent)
		}
		mu.Lock()
		defer mu.Unlock()
		projects[ino] = n.Project
		return err
	})
	owners := make([]Ino, len(inos))
	for i, ino := range inos {
		owners[i] = projects[ino]
	}
	return owners, err
}

// latestVersionOf returns the zero inode if nothing is left of it.
func (f *FS) latestVersionOf(ctx context.Context, ino Ino) (n schema.Inode, _ error) {
	if ino == 0 {
		return n, nil
	}
	err := f.db.ScanVersions(ctx, ino.Key(), append(ino.Key(), 1), func(v txn.Version) bool {
		n = schema.DecodeInode(ino, v.Value)
		return !n.Exists()
	})
	return n, err
}

// SurveyedProjects is Projects with their shares of the metadata, for a session that does no upkeep.
func (f *FS) SurveyedProjects(ctx context.Context) ([]Project, error) {
	projects, err := f.Projects(ctx)
	if err != nil || !slices.ContainsFunc(projects, func(p Project) bool { return p.Quota > 0 }) {
		return projects, err
	}
	f.surveyIfPossible(ctx)
	for i, p := range projects {
		projects[i].Metadata = f.census.highShares()[Ino(p.ID)]
	}
	return projects, nil
}

// surveyIfPossible gives up soon, since a page that is out of reach must not hold up the caller's own work.
func (f *FS) surveyIfPossible(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if f.measureIfDue(ctx) == nil {
		_ = f.SurveyMetadata(ctx)
	}
}
